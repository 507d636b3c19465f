package emitter_test

import (
	"slices"
	"sync"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// An average host has five entries of 300 bytes in a batch. This counts only the ten shares of each
// batch, and its receipts have the shortest paths that there are, so real disks hold more.
func TestAnAverageHostsEntriesTakeAtMostFourTimesTheirSize(t *testing.T) {
	t.Parallel()
	const batches, perBatch, size = 20, 5, 300
	w := newWorld(t, "a")
	var mu sync.Mutex
	offered := map[chain.Hash]int{} // the size of each batch
	w.puppets(func(o *offer) answers {
		if o.header != nil {
			mu.Lock()
			offered[o.header.Sum()] = int(o.header.Size)
			mu.Unlock()
		}
		return honest(o)
	}, cluster.All()...)
	e := w.open(w.config("a"))
	for some := range slices.Chunk(entries("a", batches*perBatch, size), perBatch) {
		w.save(e.Hosts()[0], some...)
	}

	mu.Lock()
	defer mu.Unlock()
	stored := 0
	for _, ciphertext := range offered {
		stored += disperse.Expanded(ciphertext)
	}
	knownbug.Expect(t, "the receipts of small batches take an entry to more than four times its size", func(t testing.TB) {
		if written := batches * perBatch * size; stored > 4*written {
			t.Errorf("%d bytes of entries take %d in shares", written, stored)
		}
	})
}
