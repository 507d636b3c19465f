package server

import (
	"net"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/ledger"
	"github.com/shardwitness/shardwitness/internal/server/repair"
)

// AgreeToAllVotes does what the echoes of six peers would, for each offer that waits with a synced vote or a synced record.
func (s *Server) AgreeToAllVotes() {
	if s.ledger.WaitingBytes() > 0 {
		s.ledger.NoteAgreed(slices.DeleteFunc(s.ledger.Filed(), func(b ledger.Ballot) bool { return !b.IsWaiting() || !b.IsVoted() }))
		s.ledger.NoteSecured(s.ledger.Unsecured())
	}
}

// HasQueued reports whether a record has been agreed and is on its way to the disk, or is there already.
// It is for a server that has no other open vote.
func (s *Server) HasQueued(record agree.Vote) bool {
	return s.ledger.Has(&record, new(budget.Work)) != agree.Lacks && s.ledger.CountOpenVotes() == 0
}

// CutsDigest returns what the server names when it asks its peers for their cuts.
func (s *Server) CutsDigest() trust.Digest { return s.store.Cuts().Digest }

// RemoteBytes returns how much the server has moved to its remote store.
func (s *Server) RemoteBytes() int64 { return s.store.Stats().RemoteBytes }

// DamagedFiles returns how many files the server has found damaged or deleted.
func (s *Server) DamagedFiles() int64 { return s.store.Stats().Damaged }

// RepairedEntries returns how many entries repair has stored, whether or not the store shows them.
func (s *Server) RepairedEntries() uint64 { return s.counters.repairedEntries.Load() }

// StoredEntries returns how many entries the server has stored since its start.
func (s *Server) StoredEntries() uint64 { return s.counters.entries.Load() }

// KeepRepaired ends a fetch that has brought a checkpoint, and returns how many records were stored.
func (s *Server) KeepRepaired(c *chain.Checkpoint) (int, error) {
	kept, err := newHolder(s).Keep(repair.Rebuilt{Checkpoint: c})
	return kept.Records, err
}

// CheckAndKeep is KeepRepaired after the checks of R8.
func (s *Server) CheckAndKeep(c *chain.Checkpoint) error {
	if err := newHolder(s).Check(c); err != nil {
		return err
	}
	_, err := s.KeepRepaired(c)
	return err
}

// StopAwaitingUnsaved does at once what a question about the stream would set off.
func (s *Server) StopAwaitingUnsaved(id chain.Stream) { s.stopAwaitingUnsaved(id) }

// HasRepairToDo goes by the comparison with the peers alone.
func (s *Server) HasRepairToDo() bool { return !s.repairer.IsLevel() }

// LookForCut does for one life what the two rounds of the asking do, whether or not the
// server is ready. It returns the epoch that it consents to, and the price of it all.
func (s *Server) LookForCut(id chain.Stream, date time.Time) (epoch uint32, bill budget.Work, err error) {
	charge := func(work budget.Work) error {
		bill += work
		return nil
	}
	q := &inquiry{server: s, cluster: s.Cluster(), date: date, now: s.config.Now(), charge: charge}
	reach, err := q.reachIn(id)
	if err != nil {
		return 0, 0, err
	}
	consents, err := q.consentsTo([]expiry.Proposal{{Stream: id, Epoch: reach.Unbroken}})
	if len(consents) == 0 {
		return 0, 0, err
	}
	return consents[0].Epoch, bill, nil
}

// NoteLive has the server take it that live writes have brought so many bytes, which have queued for so long.
func (s *Server) NoteLive(bytes int, backlog time.Duration) { s.link.NoteLive(bytes, backlog) }

// ReceivedAt returns the date of a stream's newest epoch.
func (s *Server) ReceivedAt(id chain.Stream) time.Time {
	newest, err := s.store.ReadNewest(id)
	if newest == nil || err != nil {
		return time.Time{}
	}
	return time.UnixMicro(newest.Outline.Received)
}

// FallBehind has the server read no offers until the result is called.
func (s *Server) FallBehind() (catchUp func()) {
	const offers = 1 << 24
	s.ledger.AddToBacklog(offers)
	return func() { s.ledger.AddToBacklog(-offers) }
}

func (s *Server) waitingForRoom() []*admittedConn {
	return slices.DeleteFunc(s.connections.all(), func(c *admittedConn) bool { return !c.awaitsRoom.Load() })
}

// CountWaiting returns how many connections have offers, and wait for room.
func (s *Server) CountWaiting() int { return len(s.waitingForRoom()) }

// IsWaitingFor reports whether the connection from an address is among those.
func (s *Server) IsWaitingFor(caller net.Addr) bool {
	return slices.ContainsFunc(s.waitingForRoom(), func(c *admittedConn) bool { return c.conn.RemoteAddr().String() == caller.String() })
}

// CountOverdue does at once what the server does from time to time for its metric.
func (s *Server) CountOverdue() (int64, error) {
	return s.countOverdue(func(budget.Work) error { return nil })
}
