package store

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// R24. Each window is one epoch's, and is awaited just if the lost disk had that epoch.
func TestWhetherAWindowIsAwaitedTakesOnlyAFewChapters(t *testing.T) {
	t.Parallel()
	r := newRack(t)
	name := r.host.stream
	for range 20 {
		r.append(r.host.epochs(epochsInChapter/2, 1))
	}
	spansHeld := func() map[uint32]chain.Span {
		spans := map[uint32]chain.Span{}
		must(t, r.store.Outlines(name, chain.Everything, func(o chain.Outline) error {
			spans[o.Epoch] = o.Spans[0]
			return nil
		}))
		return spans
	}
	all := spansHeld()

	counted := 0
	for _, d := range r.store.disks.all {
		r.mounts.Set(d.Path(), faultfs.Unmounted)
		must(t, r.store.lookAtDisk(d))
		held := spansHeld()
		hasBothEnds := held[1] == all[1] && held[r.host.epoch] == all[r.host.epoch]
		for epoch := uint32(1); epoch <= r.host.epoch; epoch += 37 {
			w := chain.Whole
			w.From, w.To = all[epoch].FirstSeq, all[epoch].NextSeq-1
			life, err := r.store.Locate(name, w, freeOfCharge)
			must(t, err)
			chapters := 0
			isAwaited, err := r.store.AwaitsFor(name, &life, w, func(e Effort) error {
				chapters += e.Chapters
				return nil
			})
			must(t, err)
			if isAwaited == (hasBothEnds && held[epoch] == all[epoch]) || chapters > 4 {
				t.Fatalf("without %s, epoch %d is awaited: %v, by %d chapters", d.Path(), epoch, isAwaited, chapters)
			}
			if !isAwaited {
				counted++
			}
		}
		r.mounts.Set(d.Path(), faultfs.None)
		must(t, r.store.lookAtDisk(d))
	}
	if counted == 0 {
		t.Error("the test cannot tell: each disk had one of the life's ends")
	}
}

// Promise 94. Each window is the last moment before an epoch begins, so no disk has anything of it.
func TestAWindowBetweenTwoEpochsIsNotAwaited(t *testing.T) {
	t.Parallel()
	r := newRack(t)
	name := r.host.stream
	for range 20 {
		r.append(r.host.epochs(epochsInChapter/2, 1))
	}
	var pauses []chain.Window
	must(t, r.store.Outlines(name, chain.Everything, func(o chain.Outline) error {
		if o.Epoch%37 == 0 {
			w := chain.Whole
			w.Since, w.Until = o.Spans[0].MinTime-1, o.Spans[0].MinTime-1
			pauses = append(pauses, w)
		}
		return nil
	}))

	awaited := 0
	for _, d := range r.store.disks.all {
		r.mounts.Set(d.Path(), faultfs.Unmounted)
		must(t, r.store.lookAtDisk(d))
		ends := 0
		must(t, r.store.Outlines(name, chain.Everything, func(o chain.Outline) error {
			if o.Epoch == 1 || o.Epoch == r.host.epoch {
				ends++
			}
			return nil
		}))
		for _, w := range pauses {
			life, err := r.store.Locate(name, w, freeOfCharge)
			must(t, err)
			isAwaited, err := r.store.AwaitsFor(name, &life, w, freeOfCharge)
			must(t, err)
			if isAwaited && ends == 2 {
				awaited++
			}
		}
		r.mounts.Set(d.Path(), faultfs.None)
		must(t, r.store.lookAtDisk(d))
	}
	knownbug.Expect(t, "a statement needs the first epoch after its window", func(t testing.TB) {
		if awaited > 0 {
			t.Errorf("%d windows are awaited, of which the lost disk had nothing", awaited)
		}
	})
}
