package repair

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/catchup"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// A payingHolder holds nothing, and counts the stretches that are paid for.
type payingHolder struct {
	Holder
	paid int
}

func (*payingHolder) Stretches(chain.Stream) ([]chain.Stretch, error) { return nil, nil }
func (*payingHolder) Tallies(chain.Stream) []chain.Tally              { return nil }
func (*payingHolder) Keepable(chain.Stream) chain.Range               { return chain.Everything }
func (*payingHolder) Cut(chain.Stream) *trust.Cut                     { return nil }
func (h *payingHolder) PayForComparing(stretches int)                 { h.paid += stretches }

// R16. A server votes while it is starting, so there are live writes to give way to.
func TestListsGiveWayToLiveWritesOnlyOnceTheServerIsPastStarting(t *testing.T) {
	for state, want := range map[chain.State]int{chain.Starting: 0, chain.CatchingUp: payEvery} {
		holder := new(payingHolder)
		r := &Repairer{holder: holder}
		r.published.Store(&publication{view: &catchup.View{State: state}})
		f := newFollower(r, 1, 1, 0)
		for range payEvery {
			if _, err := f.compare(chain.Stream{}, []chain.Stretch{{Epochs: chain.Only(1)}}); err != nil {
				t.Fatal(err)
			}
		}
		if holder.paid != want {
			t.Errorf("while it is %v, it pays for %d stretches", state, holder.paid)
		}
	}
}
