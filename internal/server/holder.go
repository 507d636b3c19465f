package server

import (
	"fmt"
	"time"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/chain"
	"github.com/shardwitness/shardwitness/internal/repair"
	"github.com/shardwitness/shardwitness/internal/store"
	"github.com/shardwitness/shardwitness/internal/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// holder is the server as repair sees it.
type holder struct{ *Server }

func (h holder) Adopt(c *trust.Cluster)  { h.adopt(c) }
func (h holder) Sync() error             { return h.committer.wait(h.committer.add(nil, nil)) }
func (h holder) Damaged() []store.Damage { return h.store.Damaged() }
func (h holder) Healed(d store.Damage)   { h.store.Healed(d) }

// Paying fails only once the server has stopped, which repair sees for itself.
func (h holder) Worked(d time.Duration) {
	h.pacer.Pay(h.ctx, &h.comparing, budget.Work(d.Seconds()*float64(budget.Second)))
}

func (h holder) TakeTurn() {
	h.pacer.Pay(h.ctx, &h.filling, 2*fetching)
	// Emitters fill a hole for a quarter of what repair would.
	if h.pacer.BackfillIsArriving() {
		h.deferring.Lock()
		defer h.deferring.Unlock()
		if h.pacer.BackfillIsArriving() {
			time.Sleep(repairTurnTime) // never a stop: the backfill may be a thief's
		}
	}
}

func (h holder) Forget(d store.Damage) error {
	streams, epochs := h.ledger.all(), chain.Everything
	if d.Stream != (chain.Stream{}) {
		streams, epochs = nil, d.Epochs
		if s := h.ledger.find(d.Stream); s != nil {
			streams = append(streams, s)
		}
	}
	for _, s := range streams {
		if err := s.forget(epochs); err != nil {
			return err
		}
	}
	return nil
}

func (h holder) Lacks(listed *wire.Listed, exact bool) (lack repair.Lack, err error) {
	id, claim := listed.Stream, &listed.Outline
	if claim.Epoch < h.store.Floor(id) {
		return lack, nil // R14: expired data does not come back
	}
	s := h.ledger.find(id)
	if s == nil {
		return s.lacks(new(epoch), claim, exact)
	}
	s.mu.Lock()
	e, err := s.glance(claim.Epoch)
	if e == s.epochs[claim.Epoch] {
		defer s.mu.Unlock()
	} else {
		s.mu.Unlock() // it is a copy, and comparing may read the disk
	}
	if err != nil {
		return lack, err
	}
	return s.lacks(e, claim, exact)
}

func (s *stream) lacks(e *epoch, claim *chain.Outline, exact bool) (lack repair.Lack, err error) {
	for i := range claim.Spans {
		span := &claim.Spans[i]
		if gap, some := repair.Uncovered(&e.outline, span); some {
			lack.Add(span, gap)
		} else if !exact && i+1 < len(claim.Spans) {
			lack.Unsure = true
		} else if same, err := s.holdsAll(e, span); err != nil {
			return lack, err
		} else if !same {
			lack.Add(span, span.Indexes) // every position is filled, but with rivals
		}
	}
	return lack, nil
}

// holdsAll reports whether e has a span's last batch, and no break in the chain
// that leads back from there to the span's start.
func (s *stream) holdsAll(e *epoch, span *chain.Span) (bool, error) {
	held, err := s.holds(e, span.Checkpoint, span.Indexes.Last, span.Tip)
	for i := 0; i < len(e.outline.Spans) && held && err == nil; i++ {
		own := &e.outline.Spans[i]
		if first := own.Indexes.First; own.Checkpoint == span.Checkpoint && span.Indexes.First < first && first <= span.Indexes.Last {
			held, err = s.holds(e, own.Checkpoint, first-1, own.Prev)
		}
	}
	return held, err
}

func (h holder) Check(c *chain.Checkpoint) error {
	_, err := h.check(c)
	return err
}

func (h holder) Keep(c *chain.Checkpoint, shares []chain.Share, received int64) (entries uint64, err error) {
	if received == 0 || received > h.now() {
		received = h.now()
	}
	s := h.ledger.stream(c.Stream())
	for first := true; first || len(shares) > 0; first = false {
		if h.store.Full() {
			return entries, fmt.Errorf("keeping repaired shares: %w", store.ErrFull)
		}
		n, size := 0, 0
		for ; n < len(shares) && size < repairChunk; n++ {
			size += recordCost + len(shares[n].Data)
		}
		h.pacer.Pay(h.ctx, &h.filling, repairTimes*budget.Work(size))
		kept, err := h.keepChunk(s, c, shares[:n], size, received)
		if entries += kept; err != nil {
			return entries, err
		}
		shares = shares[n:]
	}
	return entries, nil
}

// keepChunk adds to one commit and waits for it. Few bytes may do so at a time,
// which bounds what repair adds to the wait of a live write.
func (h holder) keepChunk(s *stream, c *chain.Checkpoint, shares []chain.Share, size int, received int64) (uint64, error) {
	room := int64(min(size+recordCost, maxQueuedRepair))
	if err := h.repairing.Acquire(h.ctx, room); err != nil {
		return 0, err
	}
	defer h.repairing.Release(room)
	group, entries, err := s.refill(c, shares, received)
	if err != nil {
		return 0, err
	}
	h.counters.repaired.Add(entries)
	return entries, h.committer.wait(group)
}

// refill adds what is not held yet, beside any rivals (R15).
func (s *stream) refill(c *chain.Checkpoint, shares []chain.Share, received int64) (group, entries uint64, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	e, err := s.load(c.Epoch)
	if err != nil || c.Epoch < s.store.Floor(s.id) {
		return 0, 0, err
	}
	hash, now := c.Hash(), s.uptime()
	if !e.outline.Holds(hash, 0) {
		if e.candidates(0) >= chain.MaxCandidates {
			return 0, 0, nil
		}
		s.put(e, &store.Record{Checkpoint: c, Received: received}, nil, now)
	}
	for i := range shares {
		share := &shares[i]
		held, err := s.holds(e, hash, share.Index, share.Fingerprint)
		if err != nil {
			return 0, 0, err
		}
		if !held && e.candidates(share.Index) < chain.MaxCandidates {
			s.put(e, &store.Record{Share: *share, Received: received}, nil, now)
			entries += uint64(share.Count)
		}
	}
	return e.group, entries, nil
}
