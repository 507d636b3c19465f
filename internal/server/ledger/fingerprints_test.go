package ledger

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

func TestTheFingerprintTableKeepsEveryRivalOnce(t *testing.T) {
	var table fingerprintTable
	model := map[uint32][]chain.Hash{}
	for range 20_000 {
		index, hash := 1+rand.N[uint32](chain.MaxEpochBatches), chain.Hash{byte(1 + rand.N(3))}
		held := slices.Contains(model[index], hash)
		if found, known := table.has(index, hash), table.count(index); found != held || known != len(model[index]) {
			t.Fatalf("at %d: found is %v and %d are known, want %v and %d", index, found, known, held, len(model[index]))
		}
		table.add(&chain.SignedHeader{Header: chain.Header{Index: index}, Fingerprint: hash})
		if !held {
			model[index] = append(model[index], hash)
		}
	}
}
