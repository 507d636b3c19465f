package repair

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/catchup"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// This file says when a server that has just started may take offers (R16).
//
// It may have missed a revocation, a retirement or a cut. Any six peers include one of any four, so it first takes the
// orders of six. It need not wait for their lists of streams: no vote depends on those, and whatever it has
// lost makes it a fault until its probation ends (R36). A fleet's lists take seconds, in which saves would go without it.

// firstOrders has the peers whose orders have been taken since the start. It is safe for concurrent use.
type firstOrders struct {
	mu      sync.Mutex
	from    disperse.Set
	fromSix chan struct{} // closed once there are that many
}

func (o *firstOrders) note(peers disperse.Set) {
	o.mu.Lock()
	defer o.mu.Unlock()
	before := o.from.Len()
	o.from |= peers
	if before < catchup.Witnesses && o.from.Len() >= catchup.Witnesses {
		close(o.fromSix)
	}
}

func (o *firstOrders) areTaken() bool {
	select {
	case <-o.fromSix:
		return true
	default:
		return false
	}
}

// takeFirstOrders comes between a ping, which has brought the peer's cluster file and holds, and the peer's list.
//
// An empty disk leaves them until after the list. It needs the lists to tell a registrar's old
// lives from new ones (R49), and would check and put off a whole fleet's checkpoints meanwhile.
func (f *follower) takeFirstOrders(ctx context.Context) error {
	r := f.repairer
	if r.firstOrders.areTaken() || r.holder.StreamCount() == 0 {
		return nil
	}
	if err := f.takeOrders(ctx, map[chain.Stream]*catchup.Claim{}); err != nil {
		return err
	}
	r.adoptFiles()
	r.firstOrders.note(disperse.Set(0).With(f.peer))
	f.setHasOrders(true)
	return nil
}

// followedOrders counts, for each peer, the followers that have taken its orders and have kept in touch since.
// It counts because the follower of the last round may end after that of the next has begun.
type followedOrders [disperse.Servers]atomic.Int32

func (o *followedOrders) peers() (peers disperse.Set) {
	for peer := range o {
		if o[peer].Load() > 0 {
			peers = peers.With(peer)
		}
	}
	return peers
}

func (f *follower) setHasOrders(has bool) {
	count := &f.repairer.followed[f.peer]
	switch {
	case has && !f.hasOrders:
		count.Add(1)
	case !has && f.hasOrders:
		count.Add(-1)
	}
	f.hasOrders = has
}

// AwaitOrders reports whether the server has taken the orders of six peers, and waits a while for that if it has not.
func (r *Repairer) AwaitOrders(ctx context.Context, patience time.Duration) bool {
	r.pulse.beat() // all offers pass here
	if r.firstOrders.areTaken() {
		return true
	}
	select {
	case <-r.firstOrders.fromSix:
		return true
	case <-time.After(patience):
		return false
	case <-ctx.Done():
		return false
	}
}
