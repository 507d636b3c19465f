package attack

import (
	"context"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/seal"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A thief has all the keys of one host, and writes its stream as no emitter would.
type thief struct {
	*campaign
	id    *identity.Identity
	key   *wire.Credentials
	links map[target]*link

	// mu is for a kind in which several connections begin epochs of one host.
	mu   sync.Mutex
	tree *seal.Tree
	tip  chain.Tip

	// badCheckpoint is made once, and shared by all connections that offer it.
	badCheckpoint func() *chain.Checkpoint
}

// A link is a thief's connection to one target.
type link struct {
	conn    *wire.Conn
	opened  *chain.Checkpoint // the last that was offered on it
	retryAt time.Time
}

func newThief(c *campaign, id *identity.Identity) (*thief, error) {
	tree, err := identity.LoadTree(durable.OS, id.Dir)
	if err != nil {
		return nil, err
	}
	t := &thief{campaign: c, id: id, key: wire.AsEmitter(id.Link(), id.Enrollment), tree: tree, links: map[target]*link{}}
	t.badCheckpoint = sync.OnceValue(func() *chain.Checkpoint { return t.begin().Checkpoint })
	t.skipAhead()
	for _, to := range c.targets {
		t.links[to] = new(link)
	}
	return t, nil
}

// skipAhead moves on to sequence numbers that no earlier epoch can have used, so that
// the servers find nothing in the way of the next.
func (t *thief) skipAhead() {
	t.tip.NextSeq = 1 + uint64(t.tree.Next()-1)*chain.MaxEpochEntries
}

// finish saves which checkpoint keys are used up, so that a later attack goes on from there.
func (t *thief) finish() error {
	return identity.ImageOf(t.tree).Save(durable.OS, t.id.Dir)
}

// begin opens the next epoch.
func (t *thief) begin() *chain.Epoch {
	epoch, err := chain.PrepareEpoch(t.config.Cluster, t.id.Enrollment, t.tree.Next())
	must(err)
	must(epoch.Begin(t.tree, t.tip, time.Now().UnixMicro()))
	t.tip.Checkpoint = epoch.Checkpoint.Hash()
	t.tip.Batch = t.tip.Checkpoint
	return epoch
}

// beginApart opens an epoch that may be written while others are.
func (t *thief) beginApart() *chain.Epoch {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.skipAhead()
	return t.begin()
}

// seal makes a faultless batch of one entry.
func (t *thief) seal(epoch *chain.Epoch, entry []byte, end chain.End) *chain.Batch {
	now := time.Now().UnixMicro()
	epoch.Sealer.Append(now, entry)
	batch := epoch.Signer.Sign(epoch.Sealer.Cut(now, chain.Notes{}, end))
	t.tip.Batch, t.tip.NextSeq = batch.Fingerprint, batch.NextSeq()
	return batch
}

// offer sends batches to targets, behind their checkpoint if a connection has not had
// it yet. It waits for no answer, and offers nothing again that is lost or refused.
func (t *thief) offer(ctx context.Context, targets []target, priority wire.Priority, checkpoint *chain.Checkpoint, batches ...*chain.Batch) {
	t.offerFrames(ctx, targets, func(l *link, to target) []byte { return l.frames(to, priority, checkpoint, batches) })
}

func (t *thief) offerFrames(ctx context.Context, targets []target, framesFor func(*link, target) []byte) {
	reached := false
	for _, to := range targets {
		l := t.links[to]
		if !t.open(ctx, l, to) {
			continue
		}
		reached = true
		frames := framesFor(l, to)
		if !t.bytes.wait(ctx, len(frames)) {
			return
		}
		l.conn.SetWriteDeadline(time.Now().Add(stalledWrite))
		if _, err := l.conn.Write(frames); err != nil {
			l.conn.Close()
			l.conn, l.opened = nil, nil
		}
	}
	if !reached {
		sleep(ctx, maxRedialPause)
	}
}

// open reports whether l is connected, after trying if that is due.
func (t *thief) open(ctx context.Context, l *link, to target) bool {
	if l.conn != nil {
		return true
	}
	if time.Now().Before(l.retryAt) {
		return false
	}
	conn, err := t.greet(ctx, to, t.key)
	if err != nil {
		l.retryAt = time.Now().Add(maxRedialPause)
		return false
	}
	l.conn = conn
	go t.drain(conn)
	return true
}

// frames offers the checkpoint too, unless the connection has had it.
func (l *link) frames(to target, priority wire.Priority, checkpoint *chain.Checkpoint, batches []*chain.Batch) (frames []byte) {
	if l.opened != checkpoint {
		l.opened = checkpoint
		frames = to.appendCheckpoint(frames, priority, checkpoint)
	}
	return to.appendBatches(frames, priority, batches)
}
