package server

import (
	"math/rand/v2"
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// Many of these hashes begin alike, and so have one key.
func TestTheCheckpointTableFindsWhatWasPutAndForgetsWhatIsObsolete(t *testing.T) {
	obsolete := map[*acceptedCheckpoint]bool{}
	table := newCheckpointTable(func(c *acceptedCheckpoint) bool { return obsolete[c] })
	model := map[chain.Hash]*acceptedCheckpoint{}
	for range 20_000 {
		hash := chain.Hash{0: byte(rand.N(200)), 31: byte(rand.N(4))}
		want := model[hash]
		if got := table.find(&hash); got != want && (got != nil || !obsolete[want]) {
			t.Fatalf("found %p for %v, want %p", got, hash, want)
		}
		if want != nil && rand.N(2) == 0 {
			obsolete[want] = true
		} else {
			model[hash] = &acceptedCheckpoint{hash: hash}
			table.put(model[hash])
		}
	}
	for i := range 100_000 {
		c := &acceptedCheckpoint{hash: chain.Hash{byte(i), byte(i >> 8), byte(i >> 16), 1}}
		table.put(c)
		obsolete[c] = true
	}
	if len(table.slots) > 4*len(model) {
		t.Fatalf("%d slots for at most %d checkpoints", len(table.slots), len(model))
	}
}
