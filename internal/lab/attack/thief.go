package attack

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/offers"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/seal"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A thief has all the keys of one host, and writes its stream as no emitter would.
type thief struct {
	*campaign
	id    *identity.Identity
	key   *wire.Credentials
	links map[int]*link // by server

	// mu is for a kind in which several connections begin epochs of one host.
	mu   sync.Mutex
	tree *seal.Tree
	tip  chain.Tip

	// badOffers is made once, and shared by all connections that offer it.
	badOffers func() []byte
}

// A link is a thief's connection to one server.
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
	t := &thief{campaign: c, id: id, key: wire.AsEmitter(id.Link(), id.Enrollment), tree: tree, links: map[int]*link{}}
	t.badOffers = sync.OnceValue(t.makeBadOffers)
	t.skipAhead()
	for _, server := range c.targets {
		t.links[server] = new(link)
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

// offer sends batches to servers, behind their checkpoint if a connection has not had
// it yet. It waits for no answer, and offers nothing again that is lost or refused.
func (t *thief) offer(ctx context.Context, servers []int, priority wire.Priority, checkpoint *chain.Checkpoint, batches ...*chain.Batch) {
	reached := false
	for _, server := range servers {
		l := t.links[server]
		if !t.open(ctx, l, server) {
			continue
		}
		reached = true
		frames := l.frames(server, priority, checkpoint, batches)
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
func (t *thief) open(ctx context.Context, l *link, server int) bool {
	if l.conn != nil {
		return true
	}
	if time.Now().Before(l.retryAt) {
		return false
	}
	conn, err := t.greet(ctx, server, t.key)
	if err != nil {
		l.retryAt = time.Now().Add(maxRedialPause)
		return false
	}
	l.conn = conn
	go t.drain(conn)
	return true
}

// frames uses one slot for everything, and fills each frame with as many shares as fit.
func (l *link) frames(server int, priority wire.Priority, checkpoint *chain.Checkpoint, batches []*chain.Batch) (frames []byte) {
	if l.opened != checkpoint {
		l.opened = checkpoint
		frames = wire.AppendFrame(frames, offers.Checkpoint(0, priority, checkpoint))
	}
	if len(batches) == 0 {
		return frames
	}
	largest := slices.MaxFunc(batches, func(a, b *chain.Batch) int { return cmp.Compare(a.Size, b.Size) })
	perFrame := (wire.MaxOffer - 1) / (wire.MaxShareOverhead + int(largest.Size)/disperse.Needed)
	for some := range slices.Chunk(batches, perFrame) {
		frames = wire.AppendFrame(frames, offers.Batches(0, priority, server, some...))
	}
	return frames
}
