package server

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// Many of these hashes begin alike, and so have one key.
func TestOpeningsFindWhatWasPutAndForgetWhatWasDropped(t *testing.T) {
	table, model := newOpenings(), map[chain.Hash]*opening{}
	for range 20_000 {
		hash := chain.Hash{0: byte(rand.N(200)), 31: byte(rand.N(4))}
		want := model[hash]
		if got := table.find(&hash); got != want && (got != nil || !want.epoch.dropped.Load()) {
			t.Fatalf("found %p for %v, want %p", got, hash, want)
		}
		if want != nil && rand.N(2) == 0 {
			want.epoch.dropped.Store(true)
		} else {
			model[hash] = &opening{hash: hash, epoch: new(epoch)}
			table.put(model[hash])
		}
	}
	for i := range 100_000 {
		o := &opening{hash: chain.Hash{byte(i), byte(i >> 8), byte(i >> 16), 1}, epoch: new(epoch)}
		table.put(o)
		o.epoch.dropped.Store(true)
	}
	if len(table.slots) > 4*len(model) {
		t.Fatalf("%d slots for at most %d openings", len(table.slots), len(model))
	}
}

func TestPrintsKeepEveryRivalOnce(t *testing.T) {
	var p prints
	model := map[uint32][]chain.Hash{}
	for range 20_000 {
		index, hash := 1+rand.N[uint32](chain.MaxEpochBatches), chain.Hash{byte(1 + rand.N(3))}
		held := slices.Contains(model[index], hash)
		if found, known := p.recall(index, hash); found != held || known != len(model[index]) {
			t.Fatalf("at %d: found is %v and %d are known, want %v and %d", index, found, known, held, len(model[index]))
		}
		if p.remember(index, hash); !held {
			model[index] = append(model[index], hash)
		}
	}
}
