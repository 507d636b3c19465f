package store

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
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
