package operate

import (
	"errors"
	"fmt"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/server"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file judges one server's answer. The table, the metrics and /readyz all go by it, so they cannot disagree.

// peersNeeded is how many peers' echoes make seven with a server's own (R9).
const peersNeeded = disperse.Quorum - 1

// A large fleet's lists are half a minute apart. A server that has missed a whole turn of them is no longer
// called ready. /readyz allows as long again for fetching what the lists have shown.
const (
	comparisonCountsFor = time.Minute
	levelCountsFor      = 2 * comparisonCountsFor
)

// ownAnswer returns what a server of this process would tell a survey.
func ownAnswer(s *server.Server) answer {
	return answer{Status: s.Status(), voting: s.Voting(), account: new(s.Account())}
}

// claims returns the server's account. For a survey that asks for none, it is what the status shows.
func (a answer) claims() wire.Account {
	if a.account != nil {
		return *a.account
	}
	if a.BehindEntries > 0 || a.Unsettled > 0 {
		return wire.Account{LevelAgo: wire.Never}
	}
	return wire.Account{LevelAgo: a.ComparedAgo}
}

// state returns the state that the operator is shown.
func (a answer) state() chain.State {
	if a.claims().AwaitsFiles || a.ComparedAgo > comparisonCountsFor {
		return min(a.State, chain.CatchingUp)
	}
	return a.State
}

// behindEntries counts at least one entry for each stream of which the server may lack saved ones.
// Its own figure leaves out what it cannot get, and "ready, behind in nothing" would then be untrue.
func (a answer) behindEntries() uint64 {
	claims := a.claims()
	behind := max(a.BehindEntries, a.Unsettled, claims.Lost)
	if claims.LevelAgo > levelCountsFor {
		return max(behind, 1)
	}
	return behind
}

var errRefusesReads = errors.New("refuses all reads, since it cannot write to its log: see to its standard error")

// checkHolds fails unless the server is known to hold all that was saved more than some time ago.
func (a answer) checkHolds(ago time.Duration) error {
	claims := a.claims()
	switch {
	case a.err != nil:
		return a.err
	case a.DiskFull: // it is falling behind, even before it has noticed
		return a.diskFault()
	case a.state() != chain.Ready:
		return errors.New(a.state().String())
	case claims.RefusesReads: // no rebuild could get at what it holds
		return errRefusesReads
	case claims.Lost > 0:
		return errors.New("it lacks saved entries that too few peers have")
	case claims.LevelAgo > ago, a.Unrepaired > 0 && a.Unsettled > 0:
		return errors.New("it may lack saved entries")
	}
	return nil
}

// standing is told for how long the command has waited.
func (a answer) standing(waited time.Duration) standing {
	switch {
	case a.isLevel(waited) && a.UnverifiedBytes == 0:
		return confirmed
	case a.err == nil && server.IsKnownToLack(a.Status, a.claims(), levelCountsFor):
		return lacking
	}
	return unconfirmed
}

// isLevel reports whether the server holds all that was saved, as far as its indexes show. One that is fetching
// something does so only for a command that has waited, and only if it holds all that was saved before the wait.
func (a answer) isLevel(waited time.Duration) bool {
	if a.behindEntries() > 0 {
		return waited > 0 && a.checkHolds(waited) == nil
	}
	return a.checkHolds(levelCountsFor) == nil
}

// checkVotes fails if the server would vote for no offer, or for few.
func (a answer) checkVotes() error {
	switch {
	case a.err != nil:
		return a.err
	case a.DiskFull:
		return a.diskFault()
	case a.State == chain.Starting:
		return errors.New(a.State.String())
	case holdsBackMost(&a.voting):
		return errors.New("it refuses most of its hosts for want of disk")
	}
	return nil
}

// checkWritable fails if the server can tell by itself that it gives no receipts.
func (a answer) checkWritable() error {
	if err := a.checkVotes(); err != nil {
		return err
	}
	if !a.voting.Waits {
		return errors.New("it takes no writes until it has a cluster file with the switch to agreement")
	}
	if a.voting.Hears.Len() < peersNeeded {
		return errors.New("it hears echoes from fewer than six peers")
	}
	return nil
}

// checkReady is the answer of /readyz. A tool that reads it may take the next server out.
func (a answer) checkReady() error {
	if err := a.checkHolds(levelCountsFor); err != nil {
		return err
	}
	return a.checkWritable()
}

// diskFault says why a server refuses all writes.
func (a answer) diskFault() error {
	switch {
	case a.account == nil:
		return errors.New("disk full: refusing writes (or the disk hangs, if its log says so)")
	case a.account.WriteFault != "":
		return fmt.Errorf("%s: refusing writes", a.account.WriteFault)
	}
	return errors.New("disk full: refusing writes")
}

// holdsBackMost reports whether a server turns most of its hosts away for want of disk. Hosts
// that write alike are all held back together, long before the disk counts as full (R27).
func holdsBackMost(v *wire.Voting) bool { return v.LivesHeldBack > v.LivesOffering/2 }
