package catchup

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// Promise 42. Each second a thief gives six peers one more epoch that nobody can rebuild. Those peers
// answer at once, so repair takes no time at all. The siege allows a server 16 s to be behind in nothing.
func TestAThiefsFragmentsCannotKeepAServerBehind(t *testing.T) {
	b := newBench(t)
	b.listAt(peers(0, 8), b.now)
	failAllVisits := func() {
		for len(b.visits) > 0 {
			visit := b.takeVisit()
			page, _ := visit.Pass.NextPage(nil)
			b.handBack(visit, Page{Epochs: page, IsConclusive: true})
		}
	}

	var levelAt, longestBehind time.Duration
	for epoch := uint32(1); epoch <= 120; epoch++ {
		fragments := chain.Stretch{Epochs: chain.Range{First: 1, Last: epoch}, Tip: chain.Hash{byte(epoch)}, FirstSeq: 1, NextSeq: 1}
		b.listAt(peers(0, 5), b.now, fragments)
		b.listAt(peers(6, 8), b.now)
		for range time.Second / firstRest {
			b.wait(firstRest)
			failAllVisits()
			if b.View().BehindEntries == 0 {
				levelAt = b.now
			}
			longestBehind = max(longestBehind, b.now-levelAt)
		}
		if v := b.View(); v.State != chain.Ready || v.StateFor("another") != chain.Ready {
			t.Fatalf("the thief has kept it from being ready for other hosts: %+v", v)
		}
	}
	if longestBehind > 16*time.Second {
		t.Errorf("it was behind for %v on end", longestBehind)
	}

	for range 2 * longestRest / firstRest {
		b.wait(firstRest)
		failAllVisits()
	}
	if v := b.View(); v.BehindEntries != 0 || v.Unsettled != 0 {
		t.Errorf("the thief has stopped, and it still says %+v", v)
	}
}
