package server

import (
	"time"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/store"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A lifeAccount is what one stream may put on the disk (R27). It is guarded by the
// stream's lock.
type lifeAccount struct {
	budget.Life
	allowance budget.Allowance
	version   uint32 // of the cluster file that the allowance is from

	// When it was last refused for being over its allowance, or held back. Zero is never.
	overAt, heldBackAt time.Duration
}

// draw takes a new record from the allowance, and reports whether there was any left.
func (a *lifeAccount) draw(cluster *trust.Cluster, host string, now time.Duration, record *store.Record, backfill bool) bool {
	if a.version != cluster.Version {
		allowed := cluster.Allowance(host)
		a.allowance = budget.Allowance{PerSecond: allowed.BytesPerSecond, Burst: allowed.Burst}
		a.version = cluster.Version
	}
	return a.Draw(now, a.allowance, allowanceFor(record), backfill)
}

var (
	errDiskFull      = refuse(wire.CodeLater, "the disk is full, or has fallen too far behind")
	errHeldBack      = refuse(wire.CodeLater, "the disk is nearly full or falling behind, and this host has written more than most")
	errLiveFirst     = refuse(wire.CodeLater, "live writes come first")
	errOverAllowance = refuse(wire.CodeOverAllowance, "this host is writing more than its allowance in the cluster file")
)

// charge makes a stream pay for the first copy of one of its records, or says why it
// may not have it stored now. The stream is locked.
func (in *intake) charge(s *stream, record *store.Record, backfill bool) error {
	account := &s.account
	switch {
	case in.full:
		return errDiskFull
	case account.IsHeldBack(in.uptime, in.disk):
		if !isRecent(account.heldBackAt, in.uptime) {
			in.complainOf(s.id, "holding a host back, to leave what remains of the disk to others")
		}
		account.heldBackAt = in.uptime
		return errHeldBack
	case backfill && !in.backfill:
		return errLiveFirst
	case backfill && !account.TakeBackfillTurn(in.pacer, in.uptime, int64(recordCost+len(record.Share.Data))):
		return errLiveFirst
	}
	if account.draw(in.cluster, s.id.Host, in.uptime, record, backfill) {
		return nil
	}
	if backfill {
		return errLiveFirst // an honest host's backfill can get here, so it is no alarm
	}
	if !isRecent(account.overAt, in.uptime) {
		in.complainOf(s.id, "slowing a host that is over its allowance")
	}
	account.overAt = in.uptime
	return errOverAllowance
}

// complainOf tells the operator which host it is, since no metric names one.
func (s *Server) complainOf(id chain.Stream, message string) {
	s.log.Warn(message, "host", id.Host, "life", id.Life)
}

// isRecent reports whether a life that was refused at a time still counts as slowed.
func isRecent(at, now time.Duration) bool { return at != 0 && now-at < slowedFor }

// diskOf returns what a store can still take.
func diskOf(s *store.Store) budget.Disk {
	room := s.Room()
	return budget.Disk{
		Space:   budget.Room{Left: room.Space, Size: room.MostSpace},
		Backlog: budget.Room{Left: room.Backlog, Size: room.MostBacklog},
	}
}

// heldBack reports whether a stream must leave what remains of the disk to others.
func (l *ledger) heldBack(id chain.Stream) bool {
	s := l.find(id)
	if s == nil {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.account.IsHeldBack(l.uptime(), diskOf(l.store))
}
