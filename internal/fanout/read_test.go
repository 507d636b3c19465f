package fanout

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A slowOwner takes a millisecond over each question's end.
type slowOwner struct {
	Owner
	told chan uint64
}

func (o slowOwner) Held(id uint64, _ []chain.Word) {
	time.Sleep(time.Millisecond)
	o.told <- id
}

func TestWhoeverReadsAServerDoesNotWaitWhileARelaysHostsAreTold(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const requests = 1000
		f := New(Config{TellsAside: true})
		f.do(func(d *dispatcher) { d.connected(0) })
		owner := slowOwner{told: make(chan uint64, requests)}
		for id := range uint64(requests) {
			f.Open(owner).AskHeld(id, new(Checkpoint), only(0), chain.WordNonce{})
		}

		began := time.Now()
		f.do(func(d *dispatcher) { d.disconnected(0) })
		if waited := time.Since(began); waited > 0 {
			t.Errorf("the event has waited %v for the owners", waited)
		}
		told := map[uint64]bool{}
		for range requests {
			told[<-owner.told] = true
		}
		if len(told) != requests {
			t.Errorf("%d different requests have ended", len(told))
		}
	})
}

// R26. A relay that is held back has few rounds, and those pay for few checks.
func TestAServerWaitsForUnpaidChecksOnlyIfItCausesThemQuickly(t *testing.T) {
	t.Parallel()
	const offers = 500
	world := fixture.New()
	waitsWith := func(gap time.Duration) (waited time.Duration) {
		synctest.Test(t, func(t *testing.T) {
			f := New(Config{Carrier: &lonelyHost{cluster: world.Cluster}})
			f.do(func(d *dispatcher) { d.connected(0) })
			for range offers {
				f.Open(nil).Offer(0, Offer{Checkpoint: new(Checkpoint)})
			}
			f.do(func(d *dispatcher) { d.nextRound(0, nil, time.Now()) })

			s := f.newSocket(0, nil)
			checked := signAll(world, 0, []chain.Hash{{}})
			passes := func(*trust.Cluster, []chain.Hash) (*quorum.Checked, bool) { return checked, true }
			for number := range uint64(offers) {
				time.Sleep(gap)
				began := time.Now()
				if err := s.takeReceipts(t.Context(), wire.Frame{}, []uint64{number}, passes); err != nil {
					t.Fatal(err)
				}
				waited += time.Since(began)
			}
		})
		return waited
	}
	if waited := waitsWith(2 * time.Millisecond); waited > 0 {
		t.Errorf("a server that signs twice in each of its beats has waited %v", waited)
	}
	if waited := waitsWith(0); waited < 350*time.Millisecond {
		t.Errorf("a server that causes %d checks at once has waited only %v", offers, waited)
	}
}
