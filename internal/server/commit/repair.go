package commit

import (
	"context"

	"github.com/shardwitness/shardwitness/internal/server/store"
)

// This file is what repair needs beside Add.

// AddRun is Add for shares that nobody is owed an answer for.
func (c *Committer) AddRun(run *store.Run) (group uint64) {
	totals := Totals{Records: len(run.Shares)}
	for i := range run.Shares {
		totals.Entries += int(run.Shares[i].Count)
		totals.ShareBytes += len(run.Shares[i].Data)
	}
	o := c.open

	// Epochs are spread over the shards, and each keeps its order.
	shard := &o.shards[Lanes+run.Shares[0].Checkpoint[0]%repairShards]
	shard.mu.Lock()
	defer shard.mu.Unlock()
	shard.open.records.AddRun(run)
	shard.count(totals)
	o.grow(shard, int64(run.Size()), false)
	return o.number
}

// AwaitClosed returns once nothing more can be added to a group.
func (c *Committer) AwaitClosed(group uint64) error {
	return c.await(context.Background(), func() bool { return group <= c.lastClosed.Load() })
}
