package rebuild

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A client is a wire.Client whose first questions use the connections of its refresh. That saves three round trips.
type client struct {
	*wire.Client
	calls atomic.Pointer[firstCalls] // nil before a refresh
}

// firstCalls are the handshakes of a refresh. The slower ones go on after it has returned.
type firstCalls struct {
	ended  [disperse.Servers]chan struct{}
	hangUp context.CancelFunc
	// addSpares calls each server a few times more, once.
	addSpares func()
	// dueAt is when three times as long has passed as the fourth server needs for a handshake and an answer.
	dueAt time.Time
}

// refresh takes in the cluster files of the first four servers that answer, of which one is honest (R34).
func (c *client) refresh(ctx context.Context) {
	began := time.Now()
	cluster := c.Cluster()
	calls := new(firstCalls)
	ctx, calls.hangUp = context.WithTimeout(ctx, refreshPatience)
	results := make(chan error, disperse.Servers)
	for server := range disperse.Servers {
		ended := make(chan struct{})
		calls.ended[server] = ended
		go func() {
			defer close(ended)
			results <- c.ConnectAhead(ctx, server)
		}()
	}
	for left, answered := disperse.Servers, 0; left > 0 && answered < disperse.Needed; left-- {
		if <-results == nil {
			answered++
		}
	}
	if c.Cluster() != cluster {
		calls.hangUp() // they may be to addresses that servers have left
	}
	calls.addSpares = sync.OnceFunc(func() {
		for server := range disperse.Servers {
			for range spareConnections {
				go c.ConnectAhead(ctx, server) // a question that finds no connection makes its own
			}
		}
	})
	// A handshake is three round trips, and an answer is one more.
	calls.dueAt = began.Add(4 * time.Since(began))
	c.calls.Store(calls)
}

// prepareForFetches has the connections for a host's first fetches made while its statements and outlines are on their way.
func (c *client) prepareForFetches() {
	if calls := c.calls.Load(); calls != nil {
		calls.addSpares()
	}
}

// answersDueAt returns gather.Job's ConnectedBy.
func (c *client) answersDueAt() time.Time {
	if calls := c.calls.Load(); calls != nil {
		return calls.dueAt
	}
	return time.Time{}
}

// Ask waits for a handshake that is under way, since a new one would end later.
func (c *client) Ask(ctx context.Context, server int, question wire.Message, each func(wire.Frame) error) error {
	if calls := c.calls.Load(); calls != nil {
		select {
		case <-calls.ended[server]:
		case <-ctx.Done():
		}
	}
	return c.Client.Ask(ctx, server, question, each)
}

// Close also ends those handshakes.
func (c *client) Close() {
	if calls := c.calls.Load(); calls != nil {
		calls.hangUp()
	}
	c.Client.Close()
}
