package commit

import (
	"context"

	"github.com/shardwitness/shardwitness/internal/budget"
)

// AwaitRoom waits until a caller may queue more. A flood therefore waits in its own socket.
func (c *Committer) AwaitRoom(ctx context.Context, caller *budget.Account) error {
	c.await(func() bool {
		hasRoom := caller.Queued() < maxQueuedByCaller && c.open.bytes() < c.config.MaxQueued
		return hasRoom || ctx.Err() != nil
	})
	if c.stopped.Load() {
		return ErrStopped
	}
	return ctx.Err()
}

// HasRoomForBackfill reports whether the next commit can take more of that.
func (c *Committer) HasRoomForBackfill() bool { return c.open.backfillBytes.Load() < maxQueuedBackfill }

// LastDurable returns the number of the newest group that is synced.
func (c *Committer) LastDurable() uint64 { return c.lastDurable.Load() }

// IsDurable reports whether a group, and so every group before it, is synced.
func (c *Committer) IsDurable(group uint64) bool { return group <= c.lastDurable.Load() }

// AwaitDurable returns once a group is synced. On a full disk that takes as long as
// it takes someone to make room.
func (c *Committer) AwaitDurable(group uint64) error {
	reached := c.await(func() bool { return c.IsDurable(group) })
	if !reached {
		return ErrStopped
	}
	return nil
}

// ReleaseAfter gives the room for a large offer back to the budget once a group is durable.
func (c *Committer) ReleaseAfter(group uint64, bulk int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.IsDurable(group) {
		c.config.Budget.Committed(bulk)
		return
	}
	c.reservations = append(c.reservations, reservation{group: group, bulk: bulk})
}

func (c *Committer) markDurable(group uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lastDurable.Store(group)

	var released int64
	remaining := c.reservations[:0]
	for _, r := range c.reservations {
		if r.group <= group {
			released += r.bulk
		} else {
			remaining = append(remaining, r)
		}
	}
	c.reservations = remaining
	if released > 0 {
		c.config.Budget.Committed(released)
	}
	c.progress.Broadcast()
}

// await reports whether something came true before the committer stopped.
func (c *Committer) await(isReached func() bool) bool {
	if isReached() {
		return true
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for !isReached() {
		if c.stopped.Load() {
			return false
		}
		c.progress.Wait()
	}
	return true
}

func (c *Committer) wakeWaiters() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.progress.Broadcast()
}
