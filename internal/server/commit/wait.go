package commit

import (
	"cmp"
	"context"

	"github.com/shardwitness/shardwitness/internal/budget"
)

// AwaitRoom waits until a caller may queue more. A flood therefore waits in its own socket.
func (c *Committer) AwaitRoom(ctx context.Context, caller *budget.Account) error {
	err := c.await(ctx, func() bool { return caller.Queued() < maxQueuedByCaller && c.open.bytes() < c.config.MaxQueued })
	if c.stopped.Load() {
		return ErrStopped
	}
	return cmp.Or(err, ctx.Err())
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
	return c.AwaitDurableFor(context.Background(), group)
}

// AwaitDurableFor is AwaitDurable on behalf of a connection, and ends with that.
func (c *Committer) AwaitDurableFor(ctx context.Context, group uint64) error {
	return c.await(ctx, func() bool { return c.IsDurable(group) })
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

// await waits until something has come true, the committer has stopped, or ctx has ended. The last must not wait for
// a commit: a connection that is evicted has been refunded, and holds its frames until its goroutine returns.
func (c *Committer) await(ctx context.Context, isReached func() bool) error {
	if isReached() {
		return nil
	}
	defer context.AfterFunc(ctx, c.wakeWaiters)()
	c.mu.Lock()
	defer c.mu.Unlock()
	for !isReached() {
		if c.stopped.Load() {
			return ErrStopped
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		c.progress.Wait()
	}
	return nil
}

func (c *Committer) wakeWaiters() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.progress.Broadcast()
}
