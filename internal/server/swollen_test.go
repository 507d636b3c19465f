package server_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// answeringFetches returns the story of a server that is truthful about all but its batches.
func answeringFetches(answer func(*wire.Fetch) []wire.Message) *hostile.Story {
	instead := func(_ int, question wire.Message) []wire.Message {
		fetch, isFetch := question.(*wire.Fetch)
		if !isFetch || fetch.Indexes.Last == 0 {
			return nil
		}
		return answer(fetch)
	}
	return &hostile.Story{Instead: instead}
}

// overflowing returns the story of a liar whose answers never fit. It claims that they have
// got so many indexes beyond the first that was asked for.
func overflowing(beyond uint32) *hostile.Story {
	data := make([]byte, chain.MaxBatch/disperse.Needed)
	return answeringFetches(func(fetch *wire.Fetch) []wire.Message {
		junk := chain.Share{Data: data}
		junk.Header = chain.Header{Index: max(fetch.Indexes.First, 1) + beyond, FirstSeq: 1, Size: chain.MaxBatch}
		run := &wire.HeldRun{Epoch: fetch.Epochs.First, Run: chain.AppendRun(nil, []chain.Share{junk})}
		return slices.Repeat([]wire.Message{run}, chain.MaxCandidates+2)
	})
}

// largeBatches goes on with an epoch until it is most of the way to the largest size.
func largeBatches(h *fixture.Host) (batches []any) {
	for range 100 {
		batches = append(batches, h.Batch(chain.More, make([]byte, 110<<10)))
	}
	return batches
}

// Each of the four honest holders has two chains of rivals, which too few others have for repair.
// So what they have of the epoch never fits into one answer, however much has been repaired.
// Server 0 has a chain of its own, and so no hole that it could fill first.
func TestALiarWhoseAnswersNeverFitCannotKeepASwollenEpochFromRepair(t *testing.T) {
	for _, beyond := range []uint32{0, 1} {
		t.Run(fmt.Sprint("advancing by ", beyond), func(t *testing.T) {
			const liar = 9
			b := newBench(t)
			b.stories = map[int]*hostile.Story{liar: overflowing(beyond)}
			h := b.Enroll("web-1", 1)
			checkpoint := []any{h.Begin()}
			for _, pair := range [][]int{{3, 4}, {5, 6}} {
				b.plant(pair, slices.Concat(checkpoint, largeBatches(clone(h)), largeBatches(clone(h)))...)
			}
			b.plant(all[:1], slices.Concat(checkpoint, largeBatches(clone(h)))...)
			saved := slices.Concat(checkpoint, largeBatches(h))
			b.plant([]int{3, 4, 5, 6, liar}, saved...)

			b.start(0, 1, 3, 4, 5, 6, liar)
			b.ready(0)
			if n := b.missing(0, h.Stream(), saved); n > 0 {
				t.Errorf("the server lacks %d saved records, and says %+v", n, b.servers[0].Status())
			}
		})
	}
}

// One of four holders has never been heard out, so nothing shows that what is lacking is junk.
func TestAnAnswerThatNeverFitsLeavesItsStreamUnsettled(t *testing.T) {
	b := newBench(t)
	b.stories = map[int]*hostile.Story{9: overflowing(0)}
	h := b.Enroll("web-1", 1)
	b.plant(all[6:], epoch(h, 1, chain.More)...)
	b.start(all...)
	b.ready(0)
	for range 100 {
		if status := b.servers[0].Status(); status.Unsettled != 1 {
			t.Fatalf("the server says %+v", status)
		}
		time.Sleep(20 * time.Millisecond) // it may be ready before its pass has ended
	}
}

func TestPeersThatFailToFillAHoleAreNotAskedForTheWholeEpoch(t *testing.T) {
	const hole = 5
	var wasAskedForMore atomic.Bool
	failing := answeringFetches(func(fetch *wire.Fetch) []wire.Message {
		if fetch.Indexes != chain.Only(hole) {
			wasAskedForMore.Store(true)
		}
		return []wire.Message{&wire.HeldRun{Epoch: fetch.Epochs.First}}
	})
	b := newBench(t)
	b.stories = map[int]*hostile.Story{}
	for _, i := range all[1:] {
		b.stories[i] = failing
	}
	items := epoch(b.Enroll("web-1", 1), 10, chain.Stop)
	b.plant(all[1:], items...)
	b.plant(all[:1], slices.Concat(items[:hole], items[hole+1:])...)

	b.start(all...)
	b.ready(0) // it has tried and failed
	if wasAskedForMore.Load() {
		t.Error("the peers were asked for more than the hole")
	}
}

// Three liars and one honest server show a thief's checkpoint, and the liars never serve it. Four
// others hold a saved batch beyond a hole, under the true checkpoint, which server 0 has already.
// One of those fails at first. The next tries must still ask for the batch.
func TestACheckpointThatNobodyServesDoesNotHideASavedBatch(t *testing.T) {
	var hasRecovered atomic.Bool
	b := newBench(t)
	servingNothing := &hostile.Story{Instead: func(_ int, question wire.Message) []wire.Message {
		if _, isFetch := question.(*wire.Fetch); isFetch {
			return []wire.Message{}
		}
		return nil
	}}
	failing := &hostile.Story{Honest: true, Manner: func(q wire.Kind) hostile.Manner {
		if q == wire.KindFetch && !hasRecovered.Load() {
			return hostile.HangUp
		}
		return hostile.Prompt
	}}
	b.stories = map[int]*hostile.Story{3: failing, 7: servingNothing, 8: servingNothing, 9: servingNothing}
	h := b.Enroll("web-1", 1)
	rival := clone(h).Begin()
	items := epoch(h, 2, chain.More)
	checkpoint, saved := items[0], items[2]
	b.plant([]int{0, 2}, checkpoint)
	b.plant([]int{3, 4, 5, 6}, checkpoint, saved)
	b.plant([]int{1, 7, 8, 9}, rival)

	b.start(all...)
	b.ready(0) // it has tried and failed
	hasRecovered.Store(true)
	b.eventually("the server says that it lacks nothing saved", func() bool { return b.servers[0].Status().Unsettled == 0 })
	if b.missing(0, h.Stream(), []any{checkpoint, saved}) > 0 {
		t.Errorf("the server lacks a saved batch, and says %+v", b.servers[0].Status())
	}
}
