package server

import (
	"context"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/commit"
	"github.com/shardwitness/shardwitness/internal/server/ledger"
	"github.com/shardwitness/shardwitness/internal/server/replay"
)

// A replayHolder is the server as package replay sees it: it implements [replay.Holder]. It stores by the
// way that repair does, and shares repair's turn with the pacer and its room in a commit.
type replayHolder struct{ repair *holder }

func (h *replayHolder) AwaitCluster(ctx context.Context) (*trust.Cluster, error) {
	return h.repair.server.repairer.AwaitRecentFile(ctx, inTouchFor)
}

func (h *replayHolder) Pay(work budget.Work) { h.repair.payWhenCalm(work) }

func (h *replayHolder) Holds(c *chain.Checkpoint) bool {
	h.repair.server.ledger.Verified(c.Stream()) // loads the epoch in which the server was stopped
	return h.repair.Remembers(c.Stream(), c.Epoch, new(c.Span()))
}

func (h *replayHolder) Check(c *chain.Checkpoint) error { return h.repair.Check(c) }

// Store gathers short runs into chunks, each of which waits for room in a commit.
func (h *replayHolder) Store(runs []replay.Proven) (added int, err error) {
	s := h.repair.server
	now := max(s.now(), s.repairer.TimeOfMostPeers())
	var chunks []ledger.Repaired
	size := 0
	flush := func() error {
		refilled, err := h.repair.queueChunks(chunks, size)
		added += refilled.Records
		s.counters.replayedEntries.Add(refilled.Entries)
		chunks, size = chunks[:0], 0
		return err
	}
	for _, run := range runs {
		if h.repair.CheckRoom(run.Checkpoint.Stream(), false) != nil {
			continue // repair brings it once there is room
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
				return added, err
			}
		}
	}
	if len(chunks) > 0 {
		err = flush()
	}
	return added, err
}
