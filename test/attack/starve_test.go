//go:build slow

package attack

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A thief has left 64 epochs of badly signed batches. One liar claims them too, and answers fetches
// of that host late and at too great a length. Server 9 has an empty disk. It must refill another
// host about as fast as without them, and become ready (R24, R26).
//
// Only in an unmarked epoch does repair check those signatures, and so fetch the same batches again and again.
func TestOneThiefAndOneLiarCannotStarveRepair(t *testing.T) {
	t.Parallel()
	underBothRules(t, testOneThiefAndOneLiarCannotStarveRepair)
}

func testOneThiefAndOneLiarCannotStarveRepair(t *testing.T, r rules) {
	liar, others := servers(0), everyone&^servers(9)
	onSimulatedTime(t, r, liar, func(t *testing.T, s *site) {
		s.probation = time.Nanosecond
		thief := s.host("a-thief")
		large, small := filler(720<<10, 0), filler(disperse.Unit, 0)
		var junk []*part
		for range 64 {
			last := thief.begin()
			junk = append(junk, last)
			for i := range 30 {
				if i == 0 {
					last = after(last, large, 40_000, nil)
				} else {
					last = after(last, small, 0, nil)
				}
				junk = append(junk, last)
			}
			thief.Tip.Batch, thief.Tip.NextSeq = last.hash(), last.batch.NextSeq()
		}
		h := s.host("honest")
		for range 640 {
			h.begin()
			h.batch(1, chain.Turn)
		}
		s.put(t, others, junk...)
		s.put(t, others, h.parts...)

		var isLying atomic.Bool
		answer := overlong(junk[0])
		s.tellPeers(liar, thief.name(), &hostile.Story{Instead: func(_ int, question wire.Message) []wire.Message {
			if q, isFetch := question.(*wire.Fetch); isFetch && q.Indexes.Last > 0 && isLying.Load() {
				time.Sleep(1500 * time.Millisecond)
				return answer
			}
			return nil
		}})
		s.start(t, others)
		s.waitReady(t, others)
		s.hearLiarsFirst(liar)

		refill := func(limit time.Duration) (honestAfter, readyAfter time.Duration, held uint64) {
			began := time.Now()
			s.wipe(t, 9)
			for time.Since(began) < limit && (honestAfter == 0 || readyAfter == 0) {
				time.Sleep(200 * time.Millisecond)
				if honestAfter == 0 {
					if held = uint64(len(s.shares(t, 9, h.Stream()))); held == 640 {
						honestAfter = time.Since(began)
					}
				}
				if readyAfter == 0 && s.nodes[9].Status().State == chain.Ready {
					readyAfter = time.Since(began)
				}
			}
			return honestAfter, readyAfter, held
		}
		usualHonest, usualReady, _ := refill(patience)
		t.Logf("while nobody lies, the honest host is back after %v, and the server is ready after %v", usualHonest, usualReady)
		isLying.Store(true)
		limit := time.Minute + 3*max(usualHonest, usualReady)
		honestAfter, readyAfter, held := refill(limit)
		t.Logf("with the liar: %v and %v", honestAfter, readyAfter)
		if honestAfter == 0 || honestAfter > 10*time.Second+3*usualHonest {
			t.Errorf("the honest host has waited for the thief's: %d of its 640 epochs are back", held)
		}
		if readyAfter == 0 {
			t.Errorf("after %v the server is not ready", limit)
		}
	})
}

// Server 9 has an empty disk, and lacks over a million entries that are far too old to be in any spool.
// That their host is writing must not make it wait for the host to resend them.
func TestAServerDoesNotWaitForAHostThatHasNothingToResend(t *testing.T) {
	onSimulatedTime(t, marked, 0, func(t *testing.T, s *site) {
		s.probation = time.Nanosecond
		h := s.host("busy")
		codeword := filler(1<<20, 0)
		for range 2 {
			last := h.begin()
			for range 10 {
				last = after(last, codeword, 55_000, h.Epoch.Signer.Key)
				h.parts = append(h.parts, last)
			}
			h.Tip.Batch, h.Tip.NextSeq = last.hash(), last.batch.NextSeq()
		}
		s.put(t, everyone&^servers(9), h.parts...)
		h.sent = len(h.parts)
		var firstFetch atomic.Int64
		var hasWritten atomic.Bool
		s.tellPeers(everyone, h.name(), &hostile.Story{Honest: true, Manner: func(q wire.Kind) hostile.Manner {
			if !hasWritten.Load() {
				return hostile.HangUp // the sweep has not reached this host yet
			}
			if q == wire.KindFetch {
				firstFetch.CompareAndSwap(0, time.Now().UnixNano())
			}
			return hostile.Prompt
		}})
		s.start(t, everyone)
		h.begin()
		h.save(t)
		time.Sleep(100 * time.Millisecond)
		began := time.Now()
		hasWritten.Store(true)
		eventually(t, "repair has begun", func() bool { return firstFetch.Load() != 0 })
		if waited := time.Unix(0, firstFetch.Load()).Sub(began); waited > 5*time.Second {
			t.Errorf("repair began only after %v", waited)
		}
	})
}
