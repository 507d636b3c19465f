package catchup

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
)

// R36. Peer 0 gave its list with an empty disk. It is sound again, and peer 5 is the next fault.
// The three honest holders are not heard.
func TestAListDoesNotOutliveItsPeersFault(t *testing.T) {
	for name, endTerm := range map[string]func(*bench){
		"it names a new term": func(b *bench) { b.terms[0][0]++ },
		"it names none":       func(b *bench) { b.mute = peers(0, 0) },
	} {
		b := newBench(t)
		b.list(peers(0, 4))
		endTerm(b)
		b.wait(quorum.SecondWait)
		b.list(peers(5, 5))
		if v := b.View(); v.State == chain.Ready || !v.Unheard.Has(0) || !b.mayLack(web, savedAt) {
			t.Errorf("when %s, its list still counts: %+v", name, v)
		}
	}
}

func TestAListCountsForAsLongAsItsPeerStandsByIt(t *testing.T) {
	b := newBench(t)
	b.wait(longTime) // which these lists take to read
	b.listAt(peers(0, 5), 0)
	b.wait(longTime)
	if v := b.View(); v.State != chain.Ready || v.Unsettled != 0 {
		t.Fatalf("six peers stand by their lists, and it says %+v", v)
	}

	b.mute = peers(0, 0)
	b.wait(quorum.PeerFreshFor)
	if v := b.View(); v.State != chain.Ready || v.Unsettled == 0 {
		t.Errorf("five lists count, so it should be ready and out of the margin: %+v", v)
	}
	b.mute = 0
	b.wait(time.Second)
	if v := b.View(); v.Unsettled != 0 {
		t.Errorf("the sixth counts again, and it says %+v", v)
	}
}

// Peer 0 was a liar, and listed the truth. Its word that it had nothing, or its wrong shares, must not stand once it is sound.
func TestAPeersAnswersDoNotOutliveItsTerm(t *testing.T) {
	for name, answer := range map[string]func(*bench){
		"denied the epoch": func(b *bench) {
			visit := b.takeVisit()
			visit.Pass.ClearAbsent(0, Ranges{chain.Only(5)})
			b.handBack(visit, Page{Epochs: chain.Only(5), IsConclusive: true})
		},
		"served junk": func(b *bench) { b.failPass(true) },
	} {
		b := newBench(t)
		b.list(peers(4, 8))
		b.list(peers(0, 3), web)
		answer(b)
		b.list(peers(0, 0), web)
		if v := b.View(); v.Unsettled != 0 {
			t.Fatalf("a peer has %s, and it says %+v", name, v)
		}
		b.terms[0][0]++
		b.list(peers(0, 0), web)
		if v := b.View(); v.Unsettled != 1 {
			t.Errorf("a peer has %s in an earlier term, and it says %+v", name, v)
		}
	}
}

// A pass goes by the lists that it began with. That of peer 4 was from an empty disk.
func TestAPassSettlesNothingByAListOfAnEarlierTerm(t *testing.T) {
	b := newBench(t)
	b.list(peers(4, 8))
	b.list(peers(0, 3), web)
	visit := b.takeVisit()
	b.terms[4][0]++
	b.list(peers(4, 4), web)
	visit.Pass.ClearAbsent(0, Ranges{chain.Only(5)})
	b.handBack(visit, Page{Epochs: chain.Only(5), IsConclusive: true})
	if !b.mayLack(web, savedAt) {
		t.Error("four peers hold the epoch, and the stream is settled")
	}
}
