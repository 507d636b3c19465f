package gather

import (
	"testing"
	"testing/synctest"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// Nine images are old, and the one that has the last epoch is on a slow disk.
func TestTheSlowestImageIsHeardOnItsEnd(t *testing.T) {
	t.Parallel()
	slowly := func(c conduct) conduct { return after(patience/4, c) }
	synctest.Test(t, func(t *testing.T) {
		r := newStream(3).newTrial(group{9, holdsOnly(2)}, group{1, slowly(honest)})
		g := New(r, patience)
		defer g.Close()
		g.HearsAll = true
		job := Job{Host: "web-1", Window: chain.Whole, Among: 1, Expect: func(uint64) {}}
		if _, err := g.Run(t.Context(), job, r); err != nil || r.signedEnds == 0 {
			t.Errorf("%d signed ends, and the error is %v", r.signedEnds, err)
		}
	})
	synctest.Test(t, func(t *testing.T) {
		old, newest := on(wire.KindAskHeads, listsThrough(2), honest), on(wire.KindAskHeads, listsThrough(3), honest)
		g := New(newStream(3).newTrial(group{9, old}, group{1, slowly(newest)}), patience)
		defer g.Close()
		g.HearsAll = true
		ends, _, err := g.ListStreams(t.Context(), func(string) bool { return true })
		if err != nil || len(ends) != 1 || ends[0].Epoch != 3 {
			t.Errorf("a census finds %+v, and the error is %v", ends, err)
		}
	})
}
