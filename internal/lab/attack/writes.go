package attack

import (
	"context"
	"crypto/rand"
	"iter"
	mathrand "math/rand/v2"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/offers"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// These attacks are a stolen host's. They spend a server's disk and processors.

// flood writes a faultless stream as fast as the rate allows, and heeds no backpressure.
func flood(ctx context.Context, t *thief) {
	t.writeStream(ctx, floodEntry, 0)
}

// joinCrowd writes a short entry now and then, as an ordinary host does. The harm is
// in numbers: each holds a connection to every target, and calls again when it is lost.
func joinCrowd(ctx context.Context, t *thief) {
	t.writeStream(ctx, 300, crowdEvery)
}

func (t *thief) writeStream(ctx context.Context, entrySize int, pause time.Duration) {
	entry := make([]byte, entrySize)
	for ctx.Err() == nil {
		epoch := t.begin()
		for end := chain.More; end == chain.More && sleep(ctx, pause); {
			if epoch.Sealer.LastBatch() {
				end = chain.Turn
			}
			t.offer(ctx, t.targets, wire.Live, epoch.Checkpoint, t.seal(epoch, entry, end))
		}
	}
}

// emptyEpochs opens one epoch after the other. Each costs a server public-key work
// and a place in its lists, and asks for a commit of its own.
func emptyEpochs(ctx context.Context, t *thief) {
	for ctx.Err() == nil {
		t.offer(ctx, t.targets, wire.Urgent, t.begin().Checkpoint)
	}
}

// fragments fills epochs with empty batches that have good tickets, but no signature,
// and of which none follows the one before. Servers take a ticket in place of the
// signature (R10), so each batch becomes a span of its own. One target in four is
// left out, and then finds thousands of holes that it can never fill. Most epochs
// are short, and have only odd indexes, so that a server has no neighbour to check
// a batch against, and no reason to turn it down.
func fragments(ctx context.Context, t *thief) {
	codeword := smallestCodeword()
	targets := t.targets[len(t.targets)/4:]
	if t.config.Cluster.Agreement {
		targets = t.targets // none would store them unless seven are offered them
	}
	for ctx.Err() == nil {
		epoch := t.begin()
		step, last := 2, 2*sparseFragments
		if epoch.Checkpoint.Epoch%denseEvery == 0 {
			step, last = 1, chain.MaxEpochBatches
		}
		for first := 1; first <= last && ctx.Err() == nil; first += step * burst {
			batches := make([]*chain.Batch, burst)
			for i := range batches {
				batches[i] = unsignedBatch(epoch, uint32(first+step*i), chain.Hash{}, codeword)
			}
			t.offer(ctx, targets, wire.Live, epoch.Checkpoint, batches...)
		}
	}
}

func smallestCodeword() *disperse.Codeword {
	junk := make([]byte, disperse.Unit)
	rand.Read(junk)
	return disperse.Encode(junk)
}

// unsignedBatch has no entries and no signature, but good tickets.
func unsignedBatch(epoch *chain.Epoch, index uint32, previous chain.Hash, codeword *disperse.Codeword) *chain.Batch {
	c := epoch.Checkpoint
	b := &chain.Batch{Codeword: codeword}
	b.Header = chain.Header{
		Checkpoint: epoch.Signer.Prev, // which is the checkpoint's hash, since nothing was signed
		Prev:       previous,
		Index:      index, FirstSeq: c.FirstSeq, MinTime: c.Time, MaxTime: c.Time,
		Size: disperse.Unit, Root: codeword.Root(),
	}
	b.Fingerprint = b.Sum()
	for server := range b.Tickets {
		b.Tickets[server] = b.Ticket(&epoch.Signer.Tickets[server])
	}
	return b
}

// tinyBatchesToAll fills epochs with the smallest batches that chain. A server's work
// goes by the batch, so this gets the most work out of it for a host's allowance.
func tinyBatchesToAll(ctx context.Context, t *thief) {
	for ctx.Err() == nil {
		epoch := t.beginApart()
		for batches := range tinyBatches(epoch) {
			if ctx.Err() != nil {
				return
			}
			t.offer(ctx, t.targets, wire.Live, epoch.Checkpoint, batches...)
		}
	}
}

// tinyBatchesToOne does the same on one of many connections, with epochs that no
// other server is given. With agreement those take all the places that their life has for
// votes, and it can then store nothing. So only half of the hosts do this.
func tinyBatchesToOne(ctx context.Context, c *caller) {
	t := oneOf(c.thieves[:(len(c.thieves)+1)/2])
	conn, err := c.greet(ctx, c.target, t.key)
	if err != nil {
		return
	}
	defer conn.Close()
	go c.drain(conn)
	l := &link{conn: conn}
	for {
		epoch := t.beginApart()
		for batches := range tinyBatches(epoch) {
			if !c.send(ctx, conn, l.frames(c.target, wire.Live, epoch.Checkpoint, batches)) {
				return
			}
		}
	}
}

// tinyBatches yields as many batches as an epoch may have, some at a time.
func tinyBatches(epoch *chain.Epoch) iter.Seq[[]*chain.Batch] {
	return func(yield func([]*chain.Batch) bool) {
		codeword := smallestCodeword()
		previous := epoch.Checkpoint.Hash()
		for first := 1; first <= chain.MaxEpochBatches; first += tinyBurst {
			batches := make([]*chain.Batch, tinyBurst)
			for i := range batches {
				batches[i] = unsignedBatch(epoch, uint32(first+i), previous, codeword)
				previous = batches[i].Fingerprint
			}
			if !yield(batches) {
				return
			}
		}
	}
}

// duplicates writes a few batches, and then offers them as backfill for ever. They take
// no room, but a server that leaves its holes to emitters while backfill comes would never repair.
func duplicates(ctx context.Context, t *thief) {
	epoch := t.begin()
	batches := make([]*chain.Batch, burst)
	for i := range batches {
		batches[i] = t.seal(epoch, make([]byte, 4<<10), chain.More)
	}
	t.offer(ctx, t.targets, wire.Live, epoch.Checkpoint, batches...)
	for ctx.Err() == nil {
		t.offer(ctx, t.targets, wire.Backfill, epoch.Checkpoint, batches...)
	}
}

// mintRoots offers two batches for ever, in parcels of which no two have the same root (R46). One is
// stored, and so costs no vote. The other has a rival at half of the servers, and waits in vain.
// Each server then echoes roots that none of its peers knows.
func mintRoots(ctx context.Context, t *thief) {
	epoch := t.begin()
	stored := t.seal(epoch, []byte("stored"), chain.More)
	t.offer(ctx, t.targets, wire.Live, epoch.Checkpoint, stored)
	twin := *epoch
	rivals := []*chain.Batch{t.seal(epoch, []byte("one version"), chain.More), t.seal(&twin, []byte("another version"), chain.More)}
	random := mathrand.New(mathrand.NewPCG(mathrand.Uint64(), 0))
	for ctx.Err() == nil {
		t.offerFrames(ctx, t.targets, func(l *link, to target) []byte {
			frames := l.frames(to, wire.Live, epoch.Checkpoint, []*chain.Batch{stored})
			if to.relay != nil {
				return frames // it packs for itself
			}
			for range burst {
				items := []offers.Item{{Batch: stored}, offers.Filler(random), {Batch: rivals[to.server%2]}}
				frames = wire.AppendFrame(frames, offers.Parcel(to.server, items...))
			}
			return frames
		})
	}
}

// swell gives two halves of the targets two versions of one batch, which repair then
// brings to all. Afterwards it adds as much to that epoch as a whole one may have,
// again and again, in the hope that the rival has made servers lose count.
func swell(ctx context.Context, t *thief) {
	epoch := t.begin()
	twin := *epoch
	half := len(t.targets) / 2
	t.offer(ctx, t.targets[:half], wire.Urgent, epoch.Checkpoint, t.seal(epoch, []byte("one version"), chain.More))
	t.offer(ctx, t.targets[half:], wire.Urgent, epoch.Checkpoint, t.seal(&twin, []byte("another version"), chain.More))

	// Once a later epoch has begun, servers soon drop this one from their memory.
	t.skipAhead()
	t.offer(ctx, t.targets, wire.Urgent, t.begin().Checkpoint)

	entry := make([]byte, chain.MaxEntry)
	for {
		for range chain.MaxEpochBytes/chain.MaxEntry - 1 {
			t.offer(ctx, t.targets, wire.Live, epoch.Checkpoint, t.seal(epoch, entry, chain.More))
		}
		if !sleep(ctx, swellRest) {
			return
		}
		for _, l := range t.links {
			l.opened = nil // so that the checkpoint is offered again
		}
	}
}

// offerBadCheckpoints offers checkpoints of which only the last of nine signatures is wrong.
func offerBadCheckpoints(ctx context.Context, c *caller) {
	t := oneOf(c.thieves)
	conn, err := c.greet(ctx, c.target, t.key)
	if err != nil {
		return
	}
	defer conn.Close()
	go c.drain(conn)
	for c.send(ctx, conn, badOffers(c.target, *t.badCheckpoint())) {
	}
}

// badOffers returns frames that all differ, so that remembering a refusal saves little.
func badOffers(to target, checkpoint chain.Checkpoint) (frames []byte) {
	for range burst {
		checkpoint.Time++
		frames = to.appendCheckpoint(frames, wire.Live, &checkpoint)
	}
	return frames
}
