package server_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// Promise 42. All clocks are ahead when the servers first run, and are then set right.
func TestClocksThatWereAheadAtTheFirstStartEndNoGrantEarly(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		behind := b.clocksThatAreBehind()
		behind.Store(int64(-30 * oneDay))
		h, p := b.Enroll("web-1", 1), &past{b: b}
		p.epochs(h, 1)
		p.start(all...)
		time.Sleep(2 * time.Second) // for the servers to find that their clocks agree
		behind.Store(0)
		time.Sleep(10 * time.Second)

		client := wire.NewClientOn(b.machine, b.Cluster, wire.AsInvestigator(b.Investigator("*")))
		defer client.Close()
		opened, err := b.openedEpochs(client, h.Stream(), func() {})
		knownbug.Expect(t, "a steady time that began ahead never goes back", func(t testing.TB) {
			if len(opened) == 0 {
				t.Errorf("a grant that is in force opens nothing: %v", err)
			}
		})
	})
}

// Promise 42. A thief has left an epoch that cannot be repaired. Three liars answer late about it, and each answer ends a slice.
func TestLiarsWhoEndEachSliceLateCannotKeepAServerUnready(t *testing.T) {
	const limit = 3 * time.Minute
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		overflow := overflowing(1).Instead
		late := answeringFetches(func(fetch *wire.Fetch) []wire.Message {
			time.Sleep(1900 * time.Millisecond)
			return overflow(0, fetch)
		})
		b.stories = map[int]*hostile.Story{7: late, 8: late, 9: late}
		thief := b.Enroll("web-1", 1)
		junk := []any{thief.Begin()}
		for range 100 {
			junk = append(junk, unsignedBatch(thief))
		}
		b.plant(all[6:], junk...)
		b.tune = func(i int, c *server.Config) {
			if 0 < i && i < 6 {
				c.Store.Reserve = 1 << 60 // so that only one server fetches the junk
			}
		}

		began := time.Now()
		b.start(all...)
		for b.servers[0].Status().State != chain.Ready && time.Since(began) <= limit {
			time.Sleep(time.Second)
		}
		t.Log(time.Since(began))
		if time.Since(began) > limit {
			t.Errorf("the server is ready only after %v", time.Since(began))
		}
	})
}

// Three liars list invented streams without end. What that costs is bounded by the lists that are read, and the questions that follow.
func TestEndlessListsAreReadSeldomAndSetOffNoQuestions(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		var lists, questions atomic.Int64
		endless := &hostile.Story{Manner: func(q wire.Kind) hostile.Manner {
			if q != wire.KindAskStretches {
				return hostile.Prompt
			}
			lists.Add(1)
			return hostile.Babble
		}}
		counting := &hostile.Story{Honest: true, Manner: func(q wire.Kind) hostile.Manner {
			if q == wire.KindAskOutlines || q == wire.KindFetch {
				questions.Add(1)
			}
			return hostile.Prompt
		}}
		b.stories = map[int]*hostile.Story{1: counting, 7: endless, 8: endless, 9: endless}
		b.start(1, 7, 8, 9)
		time.Sleep(10 * time.Second) // a server that starts reads a few lists out of turn
		lists.Store(0)
		time.Sleep(30 * time.Second)
		const liars, readers = 3, 3
		if lists.Load() > 2*liars*readers || questions.Load() > 0 {
			t.Errorf("%d endless lists were read, and an honest server got %d questions about them", lists.Load(), questions.Load())
		}
		knownbug.Expect(t, "a list is read as often, however long it has been fruitless", func(t testing.TB) {
			if lists.Load() > liars*readers/2 {
				t.Errorf("%d fruitless lists were read again within half a minute", lists.Load())
			}
		})
	})
}
