package repair

import (
	"context"
	"sync/atomic"

	"github.com/shardwitness/shardwitness/internal/server/spare"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A throttle bounds the bytes that have been asked for and have not yet come. It is safe for concurrent use.
//
// The peers send no faster than the link can spare, however much is asked of them. But if that were more than
// comes in a second or two, every answer would seem overdue, and more peers would be asked in vain.
// One fetch may always be under way, so a small grant never stops repair.
type throttle struct {
	link  *spare.Link
	queue waitingLine
	asked atomic.Int64
}

func newThrottle(link *spare.Link) *throttle { return &throttle{link: link, queue: newWaitingLine()} }

// enter waits until so many more bytes may be asked for. Unless it fails, leave must follow.
//
// Thousands of fetches may be in line when a backlog begins, and would take their part of a full link for seconds. So they stop here.
func (t *throttle) enter(ctx context.Context, bytes int) error {
	if err := t.awaitRoom(ctx, bytes); err != nil {
		return err
	}
	err := t.link.OutlastBacklog(ctx)
	if err != nil {
		t.leave(bytes)
	}
	return err
}

func (t *throttle) awaitRoom(ctx context.Context, bytes int) error {
	return t.queue.await(ctx, func() bool {
		asked := int(t.asked.Load())
		if asked > 0 && asked+bytes > t.link.State().Window() {
			return false
		}
		t.asked.Add(int64(bytes))
		return true
	})
}

func (t *throttle) leave(bytes int) {
	t.asked.Add(-int64(bytes))
	t.queue.wake()
}

// A countedClient has the link count its answers.
type countedClient struct {
	*wire.Client
	link *spare.Link
}

func (c countedClient) Ask(ctx context.Context, server int, question wire.Message, each func(wire.Frame) error) error {
	return c.Client.Ask(c.link.Counting(ctx, server), server, question, each)
}
