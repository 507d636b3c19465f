package repair

import (
	"context"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// untilTurnOf returns how long a server of a large fleet waits before it reads a peer's next list. That is
// at most longestListRest, in which each peer has one turn.
//
// Such a list has megabytes. Nine at once would fill the link and the processors for a tenth of a second.
func untilTurnOf(peer, self int, uptime time.Duration) time.Duration {
	place := time.Duration((peer - self + disperse.Servers) % disperse.Servers)
	return longestListRest - (uptime+place*longestListRest/disperse.Servers)%longestListRest
}

// listTurns keeps apart the lists that are read out of turn, as all nine are in a probation. It is safe for concurrent use.
type listTurns struct {
	mu     sync.Mutex
	freeAt time.Time
}

// await waits for a turn of some length, and reports whether ctx is still alive. A turn
// ends by the clock and not with its list, so a liar cannot keep it.
func (t *listTurns) await(ctx context.Context, length time.Duration) bool {
	t.mu.Lock()
	wait := max(time.Until(t.freeAt), 0)
	t.freeAt = time.Now().Add(wait + length)
	t.mu.Unlock()
	return sleep(ctx, wait)
}

// awaitTurn comes before each list but the first, and reports whether ctx is still alive. A long list
// also waits while live offers queue. It would add to their wait, and show little but what is in that queue.
func (f *follower) awaitTurn(ctx context.Context) bool {
	length := (f.listRest() - shortestListRest) / listsInRest
	return f.repairer.outlastBacklog(ctx) && f.repairer.listTurns.await(ctx, length)
}

// giveWayIfReady has work on a list wait while live writes are short of time. A server that is ready has done
// without that list so far. It takes no turn, or peers that kept failing would push those of the others ever further off.
func (f *follower) giveWayIfReady(ctx context.Context) bool {
	r := f.repairer
	for r.hasBacklog() && f.hasListed && r.State() == chain.Ready && sleep(ctx, backlogRest) {
	}
	return ctx.Err() == nil
}
