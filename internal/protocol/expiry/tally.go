package expiry

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// Why an answer does not count.
var (
	ErrNotSigned   = errors.New("its answer does not bear its signature")
	ErrOtherFile   = errors.New("it answers under another cluster file")
	ErrOtherDate   = errors.New("it answers for another date")
	ErrOtherMoment = errors.New("its answer is of another asking")
)

// A Tally counts the servers' consents, for one date, one cluster file and one moment. It holds
// sets of servers and not counts, so an answer that is there twice counts once.
type Tally struct {
	cluster *trust.Cluster
	date    time.Time
	moment  MomentID
	votes   map[Proposal][]vote
}

// A vote is all consents to one proposal that name the same things.
type vote struct {
	consent   Consent
	servers   disperse.Set
	firstSeqs [disperse.Servers]uint64
	clocks    []time.Time    // of those servers
	endings   []trust.Ending // that they name, if the proposal is whole
}

// NewTally returns a tally that has counted nothing.
func NewTally(cluster *trust.Cluster, date time.Time, moment MomentID) *Tally {
	return &Tally{cluster: cluster, date: date, moment: moment, votes: map[Proposal][]vote{}}
}

// Count adds an answer, or says why it is left out.
func (t *Tally) Count(a *Answer) error {
	switch {
	case a.ClusterFile != t.cluster.Digest():
		return ErrOtherFile
	case !a.Date.Equal(t.date):
		return ErrOtherDate
	case a.Moment != t.moment:
		return ErrOtherMoment
	case !a.isSigned(t.cluster):
		return ErrNotSigned
	}
	for _, consent := range a.Consents {
		t.countConsent(int(a.Server), consent, a.Clock)
	}
	return nil
}

// countConsent takes only a server's first consent to a proposal, so that a proposal has
// ten votes at most.
func (t *Tally) countConsent(server int, consent Consent, clock time.Time) {
	votes := t.votes[consent.Proposal]
	place := len(votes)
	for i := range votes {
		if votes[i].servers.Has(server) {
			return
		}
		if isSame(votes[i].consent, consent) {
			place = i
		}
	}
	if place == len(votes) {
		votes = append(votes, vote{consent: consent})
		t.votes[consent.Proposal] = votes
	}
	votes[place].servers = votes[place].servers.With(server)
	votes[place].firstSeqs[server] = consent.FirstSeq
	votes[place].clocks = append(votes[place].clocks, clock)
	votes[place].endings = append(votes[place].endings, trust.EndingIn(consent.Checkpoint))
}

// isSame compares two consents to one proposal.
//
// Honest servers need not agree on where and how a whole life ends, since its last batches may have
// reached too few of them to be saved or repaired. To ask them to would give liars a veto.
func isSame(a, b Consent) bool {
	if a.IsWhole() {
		a.FirstSeq, a.Checkpoint = b.FirstSeq, b.Checkpoint
	}
	return a == b
}

// Agreed returns the cut, still unsigned, if seven servers have given the same consent to
// a proposal. See [Walk] for why seven make it safe.
//
// None of the seven holds a rival of the checkpoint, and four are honest and will refuse
// one. So no rival is saved, then or later, and a rebuild may let the checkpoint beat them all.
//
// A whole life ends at the fourth highest of the seven's numbers. That lies between two honest
// ones. Three liars can make it the lowest of those, which falls short of the last saved entry if
// that signer lacks it. But the witness among the seven holds that entry and names its number. So
// the end is sure unless a signer names a higher one, and the cut says if one does.
// Its ending is the most that seven say, since only the witness is sure to know of a start after a stop.
//
// In a sighting, the cut's date is one by which seven servers had seen it, each by its own clock.
func (t *Tally) Agreed(p Proposal) (trust.Cut, bool) {
	v := t.winner(p)
	if v == nil {
		return trust.Cut{}, false
	}
	cut := trust.Cut{
		Host:       p.Stream.Host,
		Life:       p.Stream.Life,
		Enrollment: v.consent.Enrollment,
		Date:       t.date,
		Epoch:      p.Epoch,
		Checkpoint: v.consent.Checkpoint,
		FirstSeq:   quorum.BelievedValue(v.firstSeqs),
		PassedOver: p.PassesOver,

		ClusterFile: t.cluster.Digest(),
	}
	if t.date.Equal(SightingDate) {
		cut.Date = slices.SortedFunc(slices.Values(v.clocks), time.Time.Compare)[disperse.Quorum-1]
	}
	if p.IsWhole() {
		endings := slices.Sorted(slices.Values(v.endings))
		cut.Checkpoint = endings[len(endings)-disperse.Quorum].AsCheckpoint()
	}
	cut.EndIsUnsure = slices.Max(v.firstSeqs[:]) > cut.FirstSeq
	return cut, true
}

func (t *Tally) winner(p Proposal) *vote {
	votes := t.votes[p]
	for i := range votes {
		if votes[i].servers.Len() >= disperse.Quorum {
			return &votes[i]
		}
	}
	return nil
}

// Consenting returns the servers behind the largest vote for a proposal.
func (t *Tally) Consenting(p Proposal) disperse.Set {
	var largest disperse.Set
	for _, v := range t.votes[p] {
		if v.servers.Len() > largest.Len() {
			largest = v.servers
		}
	}
	return largest
}

// noteDissent names the servers that have signed something else than seven others have.
func (t *Tally) noteDissent(p Proposal, faults *Faults) {
	winner := t.winner(p)
	for _, v := range t.votes[p] {
		if v.servers == winner.servers {
			continue
		}
		for server := range v.servers.All() {
			faults.Note(server, fmt.Errorf("its answer for %s differs from that of seven others", p.Stream))
		}
	}
}

// Faults has, for each server, the first thing that was wrong with its answers, or nil.
type Faults [disperse.Servers]error

// Note records a fault, unless the server has one already.
func (f *Faults) Note(server int, fault error) {
	if f[server] == nil {
		f[server] = fault
	}
}
