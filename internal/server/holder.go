package server

import (
	"fmt"
	"time"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/protocol/catchup"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/repair"
	"github.com/shardwitness/shardwitness/internal/server/store"
)

// holder is the server as repair sees it.
type holder struct{ *Server }

func (h holder) Adopt(c *trust.Cluster) { h.adopt(c) }
func (h holder) StreamCount() int       { return h.store.StreamCount() }
func (h holder) Losses() uint64         { return h.store.Losses() }

func (h holder) Stretches(id chain.Stream) ([]chain.Stretch, error) {
	return h.store.Stretches(id)
}

// Keepable leaves out what has expired or is purged, so that repair does not bring
// it back (R14, R27).
func (h holder) Keepable(id chain.Stream) chain.Range { return h.store.Keepable(id) }

func (h holder) CheckRoom(id chain.Stream) error {
	if h.store.Full() {
		return store.ErrFull
	}
	// A thief that is held back here could otherwise write to four others, and have
	// repair bring it all in.
	if h.ledger.heldBack(id) {
		return repair.ErrHeldBack
	}
	return nil
}

// Paying fails only once the server has stopped, which repair sees for itself.
func (h holder) Worked(d time.Duration) {
	h.pacer.Pay(h.ctx, &h.comparing, budget.Work(d.Seconds()*float64(budget.Second)))
}

func (h holder) TakeTurn() {
	h.pacer.Pay(h.ctx, &h.filling, 2*fetching)
	h.pacer.YieldToBackfill(h.ctx)
}

func (h holder) ForgetLosses() error {
	for _, loss := range h.store.TakeLosses() {
		var streams []*stream
		if loss.Stream == (chain.Stream{}) {
			streams = h.ledger.all()
		} else if s := h.ledger.find(loss.Stream); s != nil {
			streams = []*stream{s}
		}
		for _, s := range streams {
			if err := s.forget(loss.Epochs); err != nil {
				return err // the server is stopping
			}
		}
	}
	return nil
}

func (h holder) Remembers(id chain.Stream, number uint32, span *chain.Span) bool {
	s := h.ledger.find(id)
	if s == nil {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	e := s.recall(number)
	return e != nil && e.remembers(span.Checkpoint, span.Indexes.Last, span.Tip)
}

func (h holder) Lacking(id chain.Stream, theirs *chain.Outline) (catchup.Ranges, error) {
	s := h.ledger.find(id)
	if s == nil {
		holdsNothing := func(chain.Hash, uint32, chain.Hash) (bool, error) { return false, nil }
		return catchup.Lacking(&chain.Outline{}, theirs, holdsNothing)
	}
	lacking, group, err := s.lacking(theirs)
	if err != nil {
		return nil, err
	}
	// The ledger also counts what is on its way to the disk.
	return lacking, h.committer.wait(group)
}

// lacking compares a peer's outline with the ledger's. It also returns the commit that
// has the epoch's newest record.
func (s *stream) lacking(theirs *chain.Outline) (lacking catchup.Ranges, group uint64, err error) {
	s.mu.Lock()
	e, err := s.glance(theirs.Epoch)
	isInUse := e == s.epochs[theirs.Epoch]
	if isInUse {
		defer s.mu.Unlock()
	} else {
		s.mu.Unlock() // e is a copy, and comparing may read the disk
	}
	if err != nil {
		return nil, 0, err
	}
	lacking, err = catchup.Lacking(&e.outline, theirs, func(checkpoint chain.Hash, index uint32, hash chain.Hash) (bool, error) {
		return s.holds(e, checkpoint, index, hash)
	})
	return lacking, e.group, err
}

func (h holder) Check(c *chain.Checkpoint) error {
	_, err := h.check(c)
	return err
}

func (h holder) Keep(c *chain.Checkpoint, shares []chain.Share, received int64) (repair.Kept, error) {
	if received == 0 || received > h.now() {
		received = h.now()
	}
	s := h.ledger.stream(c.Stream())
	var total repair.Kept
	for {
		if err := h.CheckRoom(s.id); err != nil {
			return total, fmt.Errorf("keeping repaired shares: %w", err)
		}
		count, size := 0, 0
		for count < len(shares) && size < repairChunk {
			size += recordCost + len(shares[count].Data)
			count++
		}
		h.pacer.Pay(h.ctx, &h.filling, repairTimes*budget.Work(size))
		kept, err := h.keepChunk(s, c, shares[:count], size, received)
		total.Records += kept.Records
		total.Entries += kept.Entries
		shares = shares[count:]
		if err != nil || len(shares) == 0 {
			return total, err
		}
	}
}

// keepChunk adds to one commit and waits for it. Few bytes may do so at a time,
// which bounds what repair adds to the wait of a live write.
func (h holder) keepChunk(s *stream, c *chain.Checkpoint, shares []chain.Share, size int, received int64) (repair.Kept, error) {
	room := int64(min(size+recordCost, maxQueuedRepair))
	if err := h.repairing.Acquire(h.ctx, room); err != nil {
		return repair.Kept{}, err
	}
	defer h.repairing.Release(room)
	group, kept, err := s.refill(c, shares, received)
	if err != nil {
		return repair.Kept{}, err
	}
	h.counters.repaired.Add(kept.Entries)
	return kept, h.committer.wait(group)
}

// refill adds what is not held yet, beside any rivals (R15), and returns the commit
// that it will be in.
func (s *stream) refill(c *chain.Checkpoint, shares []chain.Share, received int64) (group uint64, kept repair.Kept, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	e, err := s.load(c.Epoch)
	if err != nil || !s.store.Keepable(s.id).Has(c.Epoch) {
		return 0, kept, err
	}
	hash, now := c.Hash(), s.uptime()
	if !e.outline.Holds(hash, 0) {
		if e.candidates(0) >= chain.MaxCandidates {
			return 0, kept, nil
		}
		s.put(e, &store.Record{Checkpoint: c, Received: received, Repaired: true}, nil, now)
		kept.Records++
	}
	for i := range shares {
		share := &shares[i]
		held, err := s.holds(e, hash, share.Index, share.Fingerprint)
		if err != nil {
			return 0, kept, err
		}
		if !held && e.candidates(share.Index) < chain.MaxCandidates {
			s.put(e, &store.Record{Share: *share, Received: received, Repaired: true}, nil, now)
			kept.Records++
			kept.Entries += uint64(share.Count)
		}
	}
	return e.group, kept, nil
}
