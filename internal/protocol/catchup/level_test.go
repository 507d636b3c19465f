package catchup

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

func TestTheLevelStaysBeforeWhatIsLacking(t *testing.T) {
	b := newBench(t)
	var level Level
	expect := func(want time.Duration, when string) {
		t.Helper()
		if got := level.Review(b.Tracker, b.View()); got != want {
			t.Fatalf("%s, the level is %v, want %v", when, got, want)
		}
	}
	b.wait(time.Second)
	b.list(peers(0, 2))
	b.list(peers(3, 5), web)
	b.wait(time.Minute)
	b.expect(chain.Ready, chain.CatchingUp, 1)
	expect(0, "while the other holders may be away")

	b.list(peers(0, 8))
	levelAt := b.now
	expect(levelAt, "with nothing in doubt")

	b.wait(time.Second)
	b.list(peers(0, 8), web)
	expect(levelAt, "with a new hole")
	b.failPass(false)
	expect(levelAt, "after a pass that has failed")

	b.step(FilesLost{})
	expect(0, "after a loss")
}

// As on a slow disk, newer lists show more before each pass has ended.
func TestTheLevelRisesAlthoughEveryViewIsUnsettled(t *testing.T) {
	b := newBench(t)
	b.list(peers(0, 8))
	var level Level
	b.wait(time.Second)
	b.listAt(peers(0, 8), b.now, chainOf(1, 1))
	for epoch := uint32(1); epoch < 10; epoch++ {
		visit := b.takeVisit()
		b.wait(time.Second)
		b.listAt(peers(0, 8), b.now, chainOf(epoch+1, epoch+1))
		for peer := range visit.Pass.Doubters(chain.Only(epoch)).All() {
			visit.Pass.Clear(peer, epoch, nil)
		}
		b.handBack(visit, Page{Epochs: chain.Only(epoch), Fetched: true})

		view := b.View()
		got := level.Review(b.Tracker, view)
		if view.Unsettled == 0 || epoch > 1 && got != b.now-time.Second {
			t.Fatalf("at %v the level is %v, with %d streams unsettled", b.now, got, view.Unsettled)
		}
	}
}
