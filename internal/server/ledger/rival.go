package ledger

import (
	"slices"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/conflict"
	"github.com/shardwitness/shardwitness/internal/server/price"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// rivalOf returns what this server holds against a bid in epoch e, or nil (R9).
// Where repair has brought in two candidates, both lose: the server cannot tell
// which of them it acknowledged before its disk was lost.
func (s *StreamState) rivalOf(e *EpochState, part *conflict.Part, bill *budget.Work) (*wire.Rival, error) {
	for i := range e.outline.Spans {
		span := &e.outline.Spans[i]
		if conflict.Between(conflict.LastOf(e.outline.Epoch, span), *part) == conflict.TwoCheckpoints {
			return s.exhibit(e, span.Checkpoint, nil, bill)
		}
	}
	index := part.Position.Index
	switch n := e.candidates(index); {
	case n == 0:
		return s.rivalForNumbers(part, bill)
	case n == 1:
		same, err := s.holds(e, part.Checkpoint, index, part.Hash, bill)
		if err != nil {
			return nil, err
		}
		if same {
			return s.rivalForNumbers(part, bill)
		}
	}
	if err := s.ledger.committer.AwaitDurable(e.lastGroup); err != nil {
		return nil, err
	}
	var other *chain.SignedHeader
	err := s.readHeaders(e.number(), chain.Only(index), bill, func(h *chain.SignedHeader) {
		if conflict.Between(conflict.OfBatch(e.outline.Epoch, h), *part) == conflict.TwoBatches {
			other = new(*h)
		}
	})
	if err != nil {
		return nil, err
	}
	if other == nil {
		same, err := s.holds(e, part.Checkpoint, index, part.Hash, bill)
		if err != nil {
			return nil, err
		}
		if same {
			return s.rivalForNumbers(part, bill)
		}
		return nil, errLost
	}
	return s.exhibit(e, part.Checkpoint, other, bill)
}

var errLost = &wire.Error{Code: wire.CodeLater, Text: "what this server held at that position is being repaired"}

// rivalForNumbers returns a part of another epoch that has the bid's sequence numbers.
//
// It is asked also of a bid that is held already. Holding something does not show that
// it once passed this test: repair keeps whatever four peers serve (R15), and an offer
// is stored while its peer check is still to come (R16).
func (s *StreamState) rivalForNumbers(part *conflict.Part, bill *budget.Work) (*wire.Rival, error) {
	isCheckpoint := part.Position.Index == 0
	if isCheckpoint {
		rival, err := s.overlapped(part, bill)
		if rival != nil || err != nil {
			return rival, err
		}
	}
	return s.overrun(part, bill)
}

// overlapped finds a validly signed part of an earlier epoch that has used the
// sequence numbers at which a new checkpoint starts.
//
// In one chain the nearest epoch has the highest numbers. But repair may have brought
// in a thief's epoch with lower ones, so the stretches say whether to look behind it.
func (s *StreamState) overlapped(part *conflict.Part, bill *budget.Work) (*wire.Rival, error) {
	below := part.Position.Epoch
	for range maxEpochsCompared {
		e, err := s.nearestBefore(below, bill)
		if e == nil || err != nil {
			return nil, err
		}
		rival, err := s.overlappedIn(e, part, bill)
		if rival != nil || err != nil {
			return rival, err
		}
		stretches, err := s.ledger.store.Stretches(s.id)
		if err != nil {
			return nil, err
		}
		suspect, found := conflict.EarlierSuspect(stretches, e.outline.Epoch, *part)
		if !found {
			break
		}
		below = suspect + 1
	}
	return nil, nil
}

// overlappedIn is overlapped for one earlier epoch.
func (s *StreamState) overlappedIn(e *EpochState, part *conflict.Part, bill *budget.Work) (*wire.Rival, error) {
	for _, span := range slices.Clone(e.outline.Spans) {
		if !conflict.Rivals(conflict.LastOf(e.outline.Epoch, &span), *part) {
			continue
		}
		c, err := s.heldCheckpoint(e, span.Checkpoint, bill)
		if c == nil || err != nil {
			return nil, orLost(err)
		}
		if conflict.Rivals(conflict.OfCheckpoint(c.Epoch, span.Checkpoint, c.FirstSeq), *part) {
			return &wire.Rival{Checkpoint: c.Append(nil)}, nil
		}
		// Headers come in unverified, on a ticket. A thief's badly signed ones
		// follow the true ones, so the earliest are tried.
		var found *chain.SignedHeader
		checks := 0
		err = s.readHeaders(e.number(), span.Indexes, bill, func(h *chain.SignedHeader) {
			if found == nil && conflict.Rivals(conflict.OfBatch(c.Epoch, h), *part) && checks < maxOverlapChecks {
				if checks++; h.SignedUnder(c, span.Checkpoint) {
					found = new(*h)
				}
			}
		})
		*bill += budget.Work(checks) * price.Signature
		if found != nil || err != nil {
			return &wire.Rival{Checkpoint: c.Append(nil), Header: found}, err
		}
	}
	return nil, nil
}

// overrun finds a later checkpoint whose sequence numbers a bid runs into. A host
// resumed from a memory snapshot writes such batches, and since the lower epoch
// wins, they would displace entries that were saved.
func (s *StreamState) overrun(part *conflict.Part, bill *budget.Work) (*wire.Rival, error) {
	above := part.Position.Epoch
	for range maxEpochsCompared {
		e, err := s.nearestAfter(above, bill)
		if e == nil || err != nil {
			return nil, err
		}
		for _, span := range e.outline.Spans {
			checkpoint := conflict.OfCheckpoint(e.outline.Epoch, span.Checkpoint, span.FirstSeq)
			if span.Indexes.First == 0 && conflict.Rivals(checkpoint, *part) {
				return s.exhibit(e, span.Checkpoint, nil, bill)
			}
		}
		// The usual case when an emitter resends, which must stay cheap.
		if e.outline.Epoch == s.highestEpoch {
			break
		}
		stretches, err := s.ledger.store.Stretches(s.id)
		if err != nil {
			return nil, err
		}
		suspect, found := conflict.LaterSuspect(stretches, e.outline.Epoch, *part)
		if !found {
			break
		}
		above = suspect - 1
	}
	return nil, nil
}

func (s *StreamState) exhibit(e *EpochState, checkpoint chain.Hash, header *chain.SignedHeader, bill *budget.Work) (*wire.Rival, error) {
	c, err := s.heldCheckpoint(e, checkpoint, bill)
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

// heldCheckpoint returns one of e's checkpoints, or nil if the disk has lost it.
func (s *StreamState) heldCheckpoint(e *EpochState, hash chain.Hash, bill *budget.Work) (*chain.Checkpoint, error) {
	if newest := s.verified.Load(); newest != nil && newest.Hash() == hash {
		return newest, nil
	}
	if err := s.ledger.committer.AwaitDurable(e.lastGroup); err != nil {
		return nil, err
	}
	return s.readCheckpoint(e.number(), hash, bill)
}

// RivalOf answers a peer that is catching up, and wants to know if it may give a receipt (R16).
func (l *Ledger) RivalOf(id chain.Stream, part conflict.Part, bill *budget.Work) (*wire.Rival, error) {
	s := l.find(id)
	if s == nil {
		return nil, nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	e, err := s.lookUp(part.Position.Epoch, bill)
	if err != nil {
		return nil, err
	}
	rival, err := s.rivalOf(e, &part, bill)
	if err == error(errLost) {
		return nil, nil
	}
	return rival, err
}
