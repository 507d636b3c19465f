package catchup

import (
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// orderOfPages plays a refill of 256 epochs, of which one may be junk. It returns where each page began, until one has failed for good.
func orderOfPages(junk uint32) (firsts []uint32) {
	var claims [disperse.Servers]*Claim
	for peer := range disperse.Needed {
		claims[peer] = &Claim{Stretches: []chain.Stretch{chainOf(1, 256)}, Doubts: Ranges{{First: 1, Last: 256}}}
	}
	pass := newPass(web, claims, peers(0, 8))
	for !pass.isStuck() {
		page, found := pass.NextNewestPage()
		end := pass.EndNewestPage
		if !found {
			page, found = pass.NextPage(nil)
			end = pass.EndPage
		}
		if !found {
			break
		}
		firsts = append(firsts, page.First)
		for peer := range disperse.Needed {
			pass.ClearAbsent(peer, Ranges{page}.Without(Ranges{chain.Only(junk)}))
		}
		end(Page{Epochs: page, Fetched: true, IsConclusive: true})
	}
	return slices.Compact(firsts)
}

func TestARefillGoesNewestFirst(t *testing.T) {
	if order := orderOfPages(0); !slices.Equal(order, []uint32{193, 129, 65, 1}) {
		t.Errorf("its pages began at %v", order)
	}
}

// R24. A thief's junk must not excuse what the true host has saved before it.
func TestNewJunkCountsAsTriedOnlyAfterAllThatIsOlder(t *testing.T) {
	if order := orderOfPages(200); !slices.Equal(order, []uint32{193, 1, 65, 129, 200}) {
		t.Errorf("its pages began at %v", order)
	}
}
