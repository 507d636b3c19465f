package orders

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

var web = chain.Stream{Host: "web-1", Life: 1}

func TestThreePeersAndAPublisherConfirmNoDisputedOrder(t *testing.T) {
	var d disputes
	for range 2 {
		for _, from := range []Source{{peer: 0}, {peer: 1}, {peer: 2}, Publisher(nil)} {
			if d.confirm(from, web, 5) {
				t.Fatalf("it is confirmed by %d", from.peer)
			}
		}
	}
	if d.confirm(Source{peer: 3}, chain.Stream{Host: "web-1", Life: 2}, 5) {
		t.Error("the peers' word on one life counts for another")
	}
	if !d.confirm(Source{peer: 3}, web, 5) {
		t.Error("four peers are not enough")
	}
}

// Honest peers may have different orders of one life. The lowest of four must get through, and only that.
func TestAHigherOrderVouchesForALowerOne(t *testing.T) {
	var d disputes
	first := Source{peer: 0}
	d.confirm(first, web, 5)
	if !d.isRepeated(first, web, 5) || d.isRepeated(first, web, 6) || d.isRepeated(Source{peer: 1}, web, 5) {
		t.Error("only the same peer's same order is a repeat")
	}
	for peer := 1; peer <= 3; peer++ {
		if d.confirm(Source{peer: peer}, web, 7) {
			t.Fatal("a lower order vouches for a higher one")
		}
	}
	if d.isRepeated(first, web, 5) || !d.confirm(first, web, 5) {
		t.Error("the lower order is not taken when it is shown again")
	}
	if highest := d.highestShown(web); highest != 7 {
		t.Errorf("the highest order has epoch %d", highest)
	}
}
