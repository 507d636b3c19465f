package server

import (
	"slices"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/conflict"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// maxOverlapChecks bounds the signatures checked for one overlapping checkpoint.
const maxOverlapChecks = 16

// maxEpochsCompared bounds the epochs on either side of a bid in which a rival is
// looked for. A thief can leave thousands that would each have to be read.
//
// What an emitter reports as saved needs only the nearest. It has saved every epoch
// before its own, so whatever takes its numbers is a rival to a neighbour in its chain.
const maxEpochsCompared = 8

// rivalOf returns what this server holds against a bid in epoch e, or nil (R9).
// Where repair has brought in two candidates, both lose: the server cannot tell
// which of them it acknowledged before its disk was lost.
func (s *stream) rivalOf(e *epoch, bid *wire.Bid) (*wire.Rival, error) {
	part := bid.Part()
	for i := range e.outline.Spans {
		span := &e.outline.Spans[i]
		if conflict.Between(conflict.LastOf(e.outline.Epoch, span), part) == conflict.TwoCheckpoints {
			return s.exhibit(e, span.Checkpoint, nil)
		}
	}
	index := bid.Position.Index
	switch n := e.candidates(index); {
	case n == 0:
		return s.rivalForNumbers(bid)
	case n == 1:
		same, err := s.holds(e, bid.Checkpoint, index, bid.Hash)
		if err != nil {
			return nil, err
		}
		if same {
			return s.rivalForNumbers(bid)
		}
	}
	if err := s.committer.wait(e.group); err != nil {
		return nil, err
	}
	var other *chain.SignedHeader
	err := s.readHeaders(e, chain.Only(index), func(h *chain.SignedHeader) {
		if conflict.Between(conflict.OfBatch(e.outline.Epoch, h), part) == conflict.TwoBatches {
			other = new(*h)
		}
	})
	if err != nil {
		return nil, err
	}
	if other == nil {
		same, err := s.holds(e, bid.Checkpoint, index, bid.Hash)
		if err != nil {
			return nil, err
		}
		if same {
			return s.rivalForNumbers(bid)
		}
		return nil, errLost
	}
	return s.exhibit(e, bid.Checkpoint, other)
}

var errLost = refuse(wire.CodeLater, "what this server held at that position is being repaired")

// rivalForNumbers returns a part of another epoch that has the bid's sequence numbers.
//
// It is asked also of a bid that is held already. Holding something does not show that
// it once passed this test: repair keeps whatever four peers serve (R15), and an offer
// is stored while its peer check is still to come (R16).
func (s *stream) rivalForNumbers(bid *wire.Bid) (*wire.Rival, error) {
	isCheckpoint := bid.Position.Index == 0
	if isCheckpoint {
		rival, err := s.overlapped(bid)
		if rival != nil || err != nil {
			return rival, err
		}
	}
	return s.overrun(bid)
}

// overlapped finds a validly signed part of an earlier epoch that has used the
// sequence numbers at which a new checkpoint starts.
//
// In one chain the nearest epoch has the highest numbers. But repair may have brought
// in a thief's epoch with lower ones, so the stretches say whether to look behind it.
func (s *stream) overlapped(bid *wire.Bid) (*wire.Rival, error) {
	below := bid.Position.Epoch
	for range maxEpochsCompared {
		e, err := s.before(below)
		if e == nil || err != nil {
			return nil, err
		}
		rival, err := s.overlappedIn(e, bid)
		if rival != nil || err != nil {
			return rival, err
		}
		stretches, err := s.store.Stretches(s.id)
		if err != nil {
			return nil, err
		}
		suspect, found := conflict.EarlierSuspect(stretches, e.outline.Epoch, bid.Part())
		if !found {
			break
		}
		below = suspect + 1
	}
	return nil, nil
}

// overlappedIn is overlapped for one earlier epoch.
func (s *stream) overlappedIn(e *epoch, bid *wire.Bid) (*wire.Rival, error) {
	for _, span := range slices.Clone(e.outline.Spans) {
		if !conflict.Rivals(conflict.LastOf(e.outline.Epoch, &span), bid.Part()) {
			continue
		}
		c, err := s.readCheckpoint(e, span.Checkpoint)
		if c == nil || err != nil {
			return nil, orLost(err)
		}
		if conflict.Rivals(conflict.OfCheckpoint(c.Epoch, span.Checkpoint, c.FirstSeq), bid.Part()) {
			return &wire.Rival{Checkpoint: c.Append(nil)}, nil
		}
		// Headers come in unverified, on a ticket. A thief's badly signed ones
		// follow the true ones, so the earliest are tried.
		var found *chain.SignedHeader
		checks := 0
		err = s.readHeaders(e, span.Indexes, func(h *chain.SignedHeader) {
			if found == nil && conflict.Rivals(conflict.OfBatch(c.Epoch, h), bid.Part()) && checks < maxOverlapChecks {
				if checks++; h.SignedUnder(c, span.Checkpoint) {
					found = new(*h)
				}
			}
		})
		s.spent(budget.Work(checks) * signatureWork)
		if found != nil || err != nil {
			return &wire.Rival{Checkpoint: c.Append(nil), Header: found}, err
		}
	}
	return nil, nil
}

// overrun finds a later checkpoint whose sequence numbers a bid runs into. A host
// resumed from a memory snapshot writes such batches, and since the lower epoch
// wins, they would displace entries that were saved.
func (s *stream) overrun(bid *wire.Bid) (*wire.Rival, error) {
	above := bid.Position.Epoch
	for range maxEpochsCompared {
		e, err := s.after(above)
		if e == nil || err != nil {
			return nil, err
		}
		for _, span := range e.outline.Spans {
			checkpoint := conflict.OfCheckpoint(e.outline.Epoch, span.Checkpoint, span.FirstSeq)
			if span.Indexes.First == 0 && conflict.Rivals(checkpoint, bid.Part()) {
				return s.exhibit(e, span.Checkpoint, nil)
			}
		}
		// The usual case when an emitter resends, which must stay cheap.
		if e.outline.Epoch == s.last {
			break
		}
		stretches, err := s.store.Stretches(s.id)
		if err != nil {
			return nil, err
		}
		suspect, found := conflict.LaterSuspect(stretches, e.outline.Epoch, bid.Part())
		if !found {
			break
		}
		above = suspect - 1
	}
	return nil, nil
}

func (s *stream) exhibit(e *epoch, checkpoint chain.Hash, header *chain.SignedHeader) (*wire.Rival, error) {
	c, err := s.readCheckpoint(e, checkpoint)
	if c == nil || err != nil {
		return nil, orLost(err)
	}
	return &wire.Rival{Checkpoint: c.Append(nil), Header: header}, nil
}

func orLost(err error) error {
	if err == nil {
		return errLost
	}
	return err
}

// refute answers a peer that is catching up and wants to know if it may
// acknowledge a bid. It also returns the work that that took.
func (l *ledger) refute(bid *wire.Bid) (rival *wire.Rival, work budget.Work, err error) {
	s := l.find(bid.Stream)
	if s == nil {
		return nil, 0, nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	before := s.work()
	e, err := s.peek(bid.Position.Epoch)
	if err == nil {
		rival, err = s.rivalOf(e, bid)
	}
	if err == error(errLost) {
		err = nil
	}
	return rival, s.work() - before, err
}
