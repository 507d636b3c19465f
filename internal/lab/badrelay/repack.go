package badrelay

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/shardwitness/shardwitness/internal/lab/offers"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/parcel"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A repacker offers one host's batches to the servers itself, in parcels that no honest relay would pack (R46).
// It has connections of its own, and is there before the real relay, and before the host's spare.
type repacker struct {
	front  *Front
	call   *call
	random *rand.Rand
	// withholds keeps the batches from the real relay. The host then needs another way, past all that we have left at the servers.
	withholds bool

	checkpoints [wire.HostSlots]*chain.Checkpoint
	previous    *chain.Batch
	lines       [disperse.Servers]chan errand
}

// An errand is some parcels for one server, all of one epoch.
type errand struct {
	checkpoint *chain.Checkpoint
	parcels    [][]offers.Item
}

// A packing makes, for each server, the parcels for a batch. The batch before it is of the same epoch, or is that very one.
type packing func(random *rand.Rand, batch, previous *chain.Batch) func(server int) [][]offers.Item

var packings = []packing{toldDifferently, minted, twiceInOne, besideJunk, keptFresh}

const (
	// mintedRoots is more than a server should keep for one vote.
	mintedRoots = 12
	// mostErrands bounds what waits for one server. Further ones are dropped.
	mostErrands = 64
	// largestRepacked keeps every parcel within a frame.
	largestRepacked = chain.MaxBatch / 8
)

func toAll(parcels ...[]offers.Item) func(int) [][]offers.Item {
	return func(int) [][]offers.Item { return parcels }
}

// toldDifferently gives each server a root of its own.
func toldDifferently(random *rand.Rand, batch, _ *chain.Batch) func(int) [][]offers.Item {
	return func(int) [][]offers.Item { return [][]offers.Item{{{Batch: batch}, offers.Filler(random)}} }
}

// minted gives each server many roots of its own, with the batch at any place.
func minted(random *rand.Rand, batch, _ *chain.Batch) func(int) [][]offers.Item {
	return func(int) (parcels [][]offers.Item) {
		for range mintedRoots {
			items := slices.Repeat([]offers.Item{offers.Filler(random)}, 2+random.IntN(parcel.MaxItems-1))
			items[random.IntN(len(items))] = offers.Item{Batch: batch}
			parcels = append(parcels, items)
		}
		return parcels
	}
}

func twiceInOne(_ *rand.Rand, batch, previous *chain.Batch) func(int) [][]offers.Item {
	return toAll([]offers.Item{{Batch: batch}, {Batch: previous}, {Batch: batch}})
}

// besideJunk puts two false copies with the true tickets before the batch: one with other shares, and one with another signature.
func besideJunk(_ *rand.Rand, batch, _ *chain.Batch) func(int) [][]offers.Item {
	otherShares, otherSignature := *batch, *batch
	otherShares.Codeword = disperse.Encode(make([]byte, batch.Size))
	otherSignature.Signature[0]++
	return toAll([]offers.Item{{Batch: &otherShares}, {Batch: &otherSignature}, {Batch: batch}})
}

// keptFresh gives the batch to three servers, and repeats its parcel to all with the batch bare.
func keptFresh(_ *rand.Rand, batch, previous *chain.Batch) func(int) [][]offers.Item {
	whole := []offers.Item{{Batch: previous}, {Batch: batch}}
	bare := []offers.Item{{Batch: previous}, {Batch: batch, IsBare: true}}
	return func(server int) [][]offers.Item {
		if server < disperse.Liars {
			return [][]offers.Item{whole, bare, bare}
		}
		return [][]offers.Item{bare, bare}
	}
}

func (r *repacker) replace(frame wire.Frame) []wire.Message {
	var binding wire.RelayCheckpoint
	if frame.Kind == wire.KindRelayCheckpoint && frame.Decode(&binding) == nil {
		r.checkpoints[binding.Slot], _ = chain.ParseCheckpoint(binding.Checkpoint) // the real relay answers a bad one
	}
	m := offers.BatchIn(frame)
	if m != nil && r.checkpoints[m.Slot] != nil && len(m.Ciphertext) <= largestRepacked {
		r.repack(r.checkpoints[m.Slot], m)
	}
	if m != nil && r.withholds {
		return nil
	}
	return []wire.Message{frame.Raw()}
}

// batchOf does what a relay does with a host's batch.
func batchOf(checkpoint *chain.Checkpoint, m *wire.RelayBatch) *chain.Batch {
	batch := &chain.Batch{SignedHeader: m.Header, Tickets: m.Tickets, Codeword: disperse.Encode(slices.Clone(m.Ciphertext))}
	batch.Checkpoint = checkpoint.Hash()
	batch.Root = batch.Codeword.Root()
	batch.Fingerprint = batch.Sum()
	return batch
}

func (r *repacker) repack(checkpoint *chain.Checkpoint, m *wire.RelayBatch) {
	batch := batchOf(checkpoint, m)
	if r.previous == nil || r.previous.Checkpoint != batch.Checkpoint {
		r.previous = batch
	}
	parcelsFor := oneOf(r.random, packings...)(r.random, batch, r.previous)
	r.previous = batch
	for server := range r.lines {
		if r.lines[server] == nil {
			errands := make(chan errand, mostErrands)
			r.lines[server] = errands
			r.call.tasks.Go(func() { r.front.runErrands(r.call.ctx, server, errands) })
		}
		select {
		case r.lines[server] <- errand{checkpoint, parcelsFor(server)}:
		default:
		}
	}
}

// runErrands calls a server whenever there is an errand and no connection, until ctx ends.
func (f *Front) runErrands(ctx context.Context, server int, errands <-chan errand) {
	for {
		select {
		case <-ctx.Done():
			return
		case first := <-errands:
			_ = f.runOnOneConnection(ctx, server, first, errands) // a liar has nobody to tell
		}
	}
}

func (f *Front) runOnOneConnection(ctx context.Context, server int, next errand, errands <-chan errand) error {
	conn, _, err := wire.DialFrom(ctx, f.starving, f.config.Cluster, server, f.me)
	if err != nil {
		return err
	}
	var reading sync.WaitGroup
	defer reading.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { conn.Close() })
	reading.Go(func() {
		defer cancel()
		for {
			if _, err := conn.Receive(); err != nil {
				return
			}
		}
	})

	var bound *chain.Checkpoint
	for {
		var messages []wire.Message
		if next.checkpoint != bound {
			bound = next.checkpoint
			messages = append(messages, offers.Checkpoint(0, wire.Live, bound))
		}
		for _, items := range next.parcels {
			messages = append(messages, offers.Parcel(server, items...))
		}
		for _, m := range messages {
			if err := conn.Send(m); err != nil {
				return err
			}
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case next = <-errands:
		}
	}
}
