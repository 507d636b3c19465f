package outbound

import (
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// behindAStop returns a rig whose earlier run has left a backlog and a stop. Only the first batch of that has been saved since.
func behindAStop(t *testing.T) (r *rig, saved *Item) {
	r = newRig(t, 1, 0)
	r.box.Connected(r.box.main)
	r.checkpoint(0, 1)
	saved = r.batch(0, 100)
	r.saveAndVouch(r.requests(r.box.main)...)
	if r.box.Oldest(0) != nil {
		t.Fatal("the first batch is not saved")
	}
	r.settled = nil

	r.batch(0, 100)
	stop := r.newBatch(0, 100)
	stop.Header.End = chain.Stop
	r.spool(stop, nil)
	r.requests(r.box.main)
	return r, saved
}

// saveAndVouch answers some offers, and then the challenges that follow.
func (r *rig) saveAndVouch(offers ...Request) {
	r.save(r.box.main, offers...)
	r.pass(2 * challengeSpacing)
	for _, request := range r.requests(r.box.main) {
		if request.Kind == Challenge {
			r.vouch(r.box.main, request)
		}
	}
}

func (r *rig) carrierFor(at chain.Position) *Item {
	it := r.newBatch(0, 100)
	it.CarriesReceipts = at
	return r.spool(it, nil)
}

func (r *rig) offers() []Request {
	return slices.DeleteFunc(r.requests(r.box.main), func(q Request) bool { return q.Kind != Offer })
}

// R11. A rebuild needs every carrier, and finds them by the checkpoints. So whichever is saved last, nothing after it counts before.
func TestACarrierCountsOnlyWithAllCarriersAndCheckpointsBeforeIt(t *testing.T) {
	t.Parallel()
	for last := range 4 {
		r, saved := behindAStop(t)
		second := r.open(0, 2)
		r.batch(0, 100)
		third := r.open(0, 3)
		forCheckpoint := r.carrierFor(chain.Position{Epoch: 1})
		r.batch(0, 100)
		forBatch := r.carrierFor(saved.Position())

		offers := r.offers()
		r.expectOffers(offers, second, third, forCheckpoint, forBatch)
		r.save(r.box.main, slices.Concat(offers[:last], offers[last+1:])...)
		if offers[last].Item == forBatch {
			r.expectSaved(forCheckpoint)
		} else {
			r.expectSaved()
		}
		r.save(r.box.main, offers[last])
		r.expectSaved(forCheckpoint, forBatch)
		if slices.ContainsFunc(r.settled, func(s Settled) bool { return !s.OnlyAsCarrier }) {
			t.Errorf("a carrier is settled before its turn: %+v", r.settled)
		}
	}
}

// R6 and R36 hold for a carrier as for any batch.
func TestACarrierThatGoesAheadNeedsAnErasedKeyAndFreshReceipts(t *testing.T) {
	t.Parallel()
	r, saved := behindAStop(t)
	checkpoint := r.checkpoint(0, 2)
	carrier := r.carrierFor(saved.Position())
	r.expectOffers(r.offers())
	r.box.KeyErased(0, 2, r.now)
	offers := r.offers()
	r.expectOffers(offers, checkpoint, carrier)

	r.save(r.box.main, offers[0])
	r.pass(11 * time.Second)
	r.save(r.box.main, offers[1])
	r.expectSaved()
	for _, challenge := range r.requests(r.box.main) {
		r.vouch(r.box.main, challenge)
	}
	r.expectSaved(carrier)
}

func TestACarrierDoesNotGoAheadOfTheBatchThatItIsFor(t *testing.T) {
	t.Parallel()
	r, _ := behindAStop(t)
	r.open(0, 2)
	r.carrierFor(r.box.Oldest(0).Position())
	r.expectOffers(r.offers())
}
