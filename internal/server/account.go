package server

import (
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/server/lost"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file gathers what a server tells its operator of itself (R24). All of it comes from memory.

// Status returns the server's view of itself.
//
// An operator who reads "ready" may take the next server out. So the server is not ready
// while it has files that may be copies, however well they compare with its peers'. Those that it has
// only not read since a boot leave it ready, and show in UnverifiedBytes.
func (s *Server) Status() wire.Status {
	// These come first. Damage that is found meanwhile then shows in them or in repair's status.
	unverified := s.store.Unverified()
	if s.store.MayHoldMore() {
		unverified = max(unverified, 1)
	}
	unread := s.store.Unread()
	mayLackUnseen := s.mayLackUnseen()
	status := s.repairer.Status()
	if mayLackUnseen {
		status.Unsettled = max(status.Unsettled, 1)
	}
	status.UnverifiedBytes = uint64(unverified + unread)
	cannotWrite := s.writeFault() != ""
	cannotVouch := unverified > 0 || cannotWrite
	if status.State == chain.Ready && cannotVouch {
		status.State = chain.CatchingUp
	}
	free, total := s.store.Space()
	cluster := s.Cluster()
	status.ClusterVersion = cluster.Version
	status.ClusterDigest = cluster.Digest()
	status.Time = s.now()
	status.DiskFree = uint64(free)
	status.DiskTotal = uint64(total)
	status.DiskFull = s.store.Full() || cannotWrite
	census := s.ledger.LastCensus()
	status.HostsAtAllowance = uint64(census.AtAllowance)
	status.HostsHeldBack = uint64(census.HeldBack)
	return status
}

// IsKnownToLack reports whether a server says that it lacks saved entries, and not merely that it cannot rule that out.
//
// What it has tried and failed to get is only a doubt, unless its host has called it saved: three liars can claim a batch
// that was never saved, and withhold it. So is what it has erased, since it cannot tell which hosts a quiet hold covers.
// BehindEntries counts doubts too, so that shows a lack only with a time to go, which a server gives once repair has really
// brought something. And if it has been level within some time, what it lacks is as new as what any server may be fetching.
func IsKnownToLack(status wire.Status, account wire.Account, levelWithin time.Duration) bool {
	isFetching := status.BehindEntries > 0 && status.TimeToGo > 0
	lacksOldEntries := (isFetching || account.CannotFetch) && account.LevelAgo > levelWithin
	return lacksOldEntries || account.Lost > 0 || account.AwaitsFiles || account.LacksKeys
}

// mayLackUnseen reports whether the server may lack something that no comparison with its peers would show.
func (s *Server) mayLackUnseen() bool {
	return s.orders.HasPurgedWhatIsHeld() || s.mayHoldUnopenable() || s.mayAwaitObject() || s.store.MayHoldMore()
}

// writeFault says what keeps the server from writing, apart from a lack of room.
func (s *Server) writeFault() string {
	switch {
	case s.store.IsReadOnly():
		return "its data folder is read-only"
	case s.diskHangs.Load():
		return "its disk hangs"
	case s.store.Full():
		return "" // that explains the other two
	case s.voter.CannotWrite():
		return "it cannot write its votes"
	case s.probe.hasFailed.Load():
		return "it cannot write to its data folder"
	}
	return ""
}

// Account returns what an operator needs besides Status and Voting.
func (s *Server) Account() wire.Account { return s.accountFor(func(string) bool { return true }) }

// accountFor names only a host that the caller may see.
func (s *Server) accountFor(maySee func(host string) bool) wire.Account {
	found := s.lost.Findings()
	account := wire.Account{
		LevelAgo:     max(ageOf(s.repairer.LevelAt()), ageOf(found.LevelAt)),
		AwaitsFiles:  s.mayAwaitObject(),
		Lost:         uint64(len(found.Lost)),
		ErasedOnHold: uint64(s.repairer.ErasedOnHold(s.store.IsCutSuspended)),
		UncheckedFor: s.store.UncheckedFor(),
		WroteAgo:     wire.Never,
		WriteFault:   s.writeFault(),
		LacksKeys:    s.holdsUnopenable.Load(),
		CannotFetch:  s.lost.CannotFetch(),
		RefusesReads: s.config.IsReadLogBroken != nil && s.config.IsReadLogBroken(),
	}
	if s.mayLackUnseen() || s.repairer.IsFaulty() {
		account.LevelAgo = wire.Never
	}
	if i := slices.IndexFunc(found.Lost, func(h lost.Hole) bool { return maySee(h.Stream.Host) }); i >= 0 {
		account.FirstLost = found.Lost[i].String()
	}
	if wroteAt := s.probe.wroteAt.Load(); wroteAt != nil {
		account.WroteAgo = ageOf(*wroteAt)
	}
	for peer := range disperse.Servers {
		if s.router.IsDetoured(peer) {
			account.Detoured = account.Detoured.With(peer)
		}
	}
	return account
}

func ageOf(then time.Time) time.Duration {
	if then.IsZero() {
		return wire.Never
	}
	return time.Since(then)
}

func (r *response) account(q *wire.AskAccount) error {
	r.isPressing = true
	if q.TryDisk {
		r.server.probe.request()
	}
	account := r.server.accountFor(r.to.maySee)
	return r.send(&account, 0)
}
