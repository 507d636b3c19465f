package ledger

import (
	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// A server does not vote for a checkpoint that leaves out a batch which the server holds (R7).
//
// A batch without entries takes no numbers, so it is no rival of a later checkpoint, and the two may both be agreed. But a
// host spools each batch before it offers that (R6), and its next checkpoint descends from all of them. So such a checkpoint
// is a copy's, as of a restored snapshot, and would break the chain for good. This is no part of the test for rivals:
// the batch can also come second, and repair stores both.

// passesOverABatch reports whether a checkpoint descends from an earlier record of the epoch before it than the last that is held.
func (s *StreamState) passesOverABatch(c *chain.Checkpoint, bill *budget.Work) (bool, error) {
	if c.Epoch == 1 {
		return false, nil
	}
	before, err := s.lookUpSpans(c.Epoch-1, bill)
	if err != nil || before.isEmpty() {
		return false, err
	}
	last := before.outline.Spans[len(before.outline.Spans)-1]
	mayHaveGoneOn := last.Checkpoint == c.PrevCheckpoint && last.NextSeq == c.FirstSeq && last.Tip != c.PrevBatch
	if !mayHaveGoneOn || last.Indexes.Last == 0 {
		return false, nil
	}
	if last.End != chain.More || last.Prev == c.PrevBatch || c.PrevBatch == c.PrevCheckpoint {
		return true, nil
	}

	// Usually the server has yet to store the checkpoint's own last batch. A quiet host has far fewer than a page of them in an epoch.
	before, err = s.load(c.Epoch-1, bill)
	if err != nil {
		return false, err
	}
	newest := chain.Range{First: max(last.Indexes.Last, fingerprintsPerPage) - fingerprintsPerPage + 1, Last: last.Indexes.Last}
	newest.First = max(newest.First, last.Indexes.First)
	if !before.fingerprints.knowsAll(newest) {
		if err := s.readFingerprints(before, newest, bill); err != nil {
			return false, err
		}
	}
	for index := newest.First; index < newest.Last; index++ {
		if before.fingerprints.has(index, c.PrevBatch) {
			return true, nil
		}
	}
	return false, nil
}
