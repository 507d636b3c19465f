package ledger

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server/store"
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

// Only memory can tell a repeat of such a batch from its rival.
func TestAFingerprintIsForgottenOnlyOnceItsBatchIsDurable(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b := openBench(t, store.Options{})
		host := b.world.Enroll("web-1", 1)
		e := b.mustEnter(host.Stream(), checkpointOffer(host.Begin()))
		first := host.Batch(chain.More, []byte("an entry"))
		b.mustEnter(host.Stream(), shareOffer(e, first))
		for range 4 * fingerprintsPerPage {
			b.mustEnter(host.Stream(), shareOffer(e, host.Batch(chain.More, []byte("an entry"))))
		}
		isKnownAfterAWhile := func() bool {
			time.Sleep(time.Second)
			b.Sweep(b.t.Context(), math.MaxInt64)
			time.Sleep(keepFingerprints)
			b.Sweep(b.t.Context(), math.MaxInt64)
			return e.fingerprints.has(1, first.Fingerprint)
		}
		if !isKnownAfterAWhile() {
			t.Fatal("it is forgotten before the commit")
		}

		b.startCommitting()
		time.Sleep(time.Second)
		if isKnownAfterAWhile() {
			t.Fatal("it is kept after the commit")
		}
		repeat := shareOffer(e, first)
		repeat.Vote.Stream = host.Stream()
		if _, err := b.Stream(host.Stream()).EnterAtOnce(repeat, b.newBurst(), nil); err != ErrWouldWait {
			t.Errorf("an old offer is not set aside: %v", err)
		}
		b.mustEnter(host.Stream(), repeat)
		if !e.fingerprints.knowsAll(chain.Range{First: 1, Last: fingerprintsPerPage}) {
			t.Error("the next old offers would each read the disk again")
		}
	})
}
