//go:build integration

package server_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server"
)

// Promise 42. Only this server had the last epoch, and it has lost that object. Three peers go down before it asks.
func TestALostUnsavedBatchSilencesNoServerWhileThreePeersAreDown(t *testing.T) {
	b := newBench(t)
	id := b.loseLastEpoch(all[:1], all[:1], oneDay)
	b.stop(all[7:]...)
	b.servers[0].StopAwaitingUnsaved(id)
	state := b.stateFor(0, "web-1")
	knownbug.Expect(t, "a statement cannot name what its server has lost, and count for all else", func(t testing.TB) {
		if state == chain.Starting {
			t.Error("its statements about the host do not count")
		}
	})
}

// Promise 42. Seven servers await the older part of a life that is full of holes. Server 9 holds all that they had.
func TestAServerThatHoldsAllOfAStreamWithManyHolesIsNotSaidToLackAny(t *testing.T) {
	const timeForLists = 8 * time.Second
	b := newBench(t)
	old, young := &past{b: b}, &past{b: b}
	h := b.Enroll("web-1", 1)
	for _, p := range []*past{old, young} {
		for range chain.MaxStretches + 20 {
			p.epoch(h, daysAgo(10), all)
			p.epoch(h, daysAgo(10), nil)
		}
	}
	b.loseObjects(old)
	for i := range all {
		young.write(i)
	}
	b.start(all...)
	b.ready(all...)

	for end := time.Now().Add(timeForLists); time.Now().Before(end) && !t.Failed(); time.Sleep(100 * time.Millisecond) {
		b.expectNoKnownLack(9)
	}
	knownbug.ExpectAtTimes(t, "a list has too few stretches for this stream", func(t testing.TB) {
		if !b.isWhole(9) {
			t.Error("a server that lacks nothing is unconfirmed")
		}
	})
	if s := b.servers[0]; !server.IsKnownToLack(s.Status(), s.Account(), time.Minute) {
		t.Errorf("a server that misses its objects says %+v", s.Account())
	}
}

// Promise 4. The bucket of one of four holders fails every read of the second of three objects.
func TestAnObjectThatFailsHidesNoOtherEpochFromRepair(t *testing.T) {
	b := newBench(t)
	h := b.Enroll("web-1", 1)
	for range 3 {
		b.plant(all, epoch(h, 1, chain.Turn)...)
	}
	failing := b.withFailingStore(http.StatusServiceUnavailable)
	b.start(all...)
	objects := b.awaitObjects(3)
	b.level(0)
	failing.Store(&objects[1])

	b.stop(all[4:]...)
	b.wipe(9)
	b.start(9)
	const readableEntries = 4
	b.eventually("the other two epochs are repaired", func() bool { return b.servers[9].RepairedEntries() == readableEntries })
}
