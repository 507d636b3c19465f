package server

import (
	"context"
	"slices"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server/commit"
	"github.com/shardwitness/shardwitness/internal/server/ledger"
	"github.com/shardwitness/shardwitness/internal/server/replay"
)

// A replayHolder is the server as package replay sees it: it implements [replay.Holder]. It stores by the
// way that repair does, and shares repair's turn with the pacer and its room in a commit.
type replayHolder struct{ repair *holder }

func (h *replayHolder) AwaitTerms(ctx context.Context) (replay.Terms, error) {
	cluster, followsSix, err := h.repair.server.repairer.AwaitFivePeers(ctx, inTouchFor)
	if err != nil {
		return replay.Terms{}, err
	}
	if followsSix {
		return replay.TermsWithSix(cluster), nil
	}
	return replay.TermsWithFive(cluster, h.now()), nil
}

// now is the date that a live offer would get.
func (h *replayHolder) now() int64 {
	s := h.repair.server
	return max(s.now(), s.repairer.TimeOfMostPeers())
}

func (h *replayHolder) Pay(work budget.Work) { h.repair.payWhenCalm(work) }

func (h *replayHolder) Holds(c *chain.Checkpoint) bool {
	h.repair.server.ledger.Verified(c.Stream()) // loads the epoch in which the server was stopped
	return h.repair.Remembers(c.Stream(), c.Epoch, new(c.Span()))
}

func (h *replayHolder) Check(c *chain.Checkpoint) error { return h.repair.Check(c) }

func (h *replayHolder) Lacks(c *chain.Checkpoint, share *chain.Share) bool {
	stream := c.Stream()
	if !h.repair.Keepable(stream).Has(c.Epoch) {
		return false
	}
	h.repair.PayForLookUp(stream)
	lack, err := h.repair.Lacking(stream, &chain.Outline{Epoch: c.Epoch, Spans: []chain.Span{share.Span()}})
	return err != nil || len(lack.Possible) > 0
}

// Store gathers short runs into chunks, each of which waits for room in a commit.
func (h *replayHolder) Store(runs []replay.Proven) (added int, isAll bool, err error) {
	s := h.repair.server
	now := h.now()
	isAll = true
	var lastGroup uint64
	var chunks []ledger.Repaired
	size := 0
	flush := func() error {
		refilled, err := h.repair.queueChunks(chunks, size)
		added += refilled.Records
		isAll = isAll && !refilled.WasCrowdedOut
		lastGroup = max(lastGroup, refilled.Group)
		s.counters.replayedEntries.Add(refilled.Entries)
		chunks, size = chunks[:0], 0
		return err
	}
	for _, run := range runs {
		if h.repair.CheckRoom(run.Checkpoint.Stream(), false) != nil {
			isAll = false
			continue
		}
		for shares := run.Shares; len(shares) > 0; {
			count, bytes := firstChunk(shares)
			chunks = append(chunks, ledger.Repaired{Checkpoint: run.Checkpoint, IsUnchecked: run.IsUnchecked, Shares: shares[:count], Received: run.Date(now)})
			size += commit.QueuedSize(bytes)
			shares = shares[count:]
			if size < repairChunk {
				continue
			}
			if err := flush(); err != nil {
				return added, false, err
			}
		}
	}
	if len(chunks) > 0 {
		if err := flush(); err != nil {
			return added, false, err
		}
	}
	if err := s.committer.AwaitDurable(lastGroup); err != nil {
		return added, false, err
	}
	return added, isAll && !slices.ContainsFunc(runs, h.wasPassedOver), nil
}

// wasPassedOver reports whether the ledger has refused a run since the server has lost its own copy of the checkpoint.
func (h *replayHolder) wasPassedOver(run replay.Proven) bool {
	return run.IsUnchecked && !h.Holds(run.Checkpoint) && h.Lacks(run.Checkpoint, &run.Shares[0])
}
