package outbound

import (
	"errors"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// R11 and R29, for every set of servers. The route also repeats their receipts, and adds
// everyone's for another item.
func TestAnOutboxSavesOnSevenReceipts(t *testing.T) {
	t.Parallel()
	for signers := range disperse.Everyone + 1 {
		r := newRig(t, 1, 0)
		it := r.open(0, 2)
		other := r.batch(0, 256)
		receipts := append(receiptsFor(it, signers), receiptsFor(it, signers)...)
		receipts = append(receipts, receiptsFor(other, disperse.Everyone)...)
		err := r.box.Saved(r.box.main, r.requests(r.box.main)[0].ID, receipts, r.now)
		r.review()
		if signers.Len() < 7 {
			r.expectSaved()
			if !errors.Is(err, ErrProtocol) {
				t.Fatalf("with the receipts of %010b: %v", signers, err)
			}
			continue
		}
		r.expectSaved(it)
		if len(r.settled[0].Receipts) != signers.Len() {
			t.Fatalf("%d receipts are kept", len(r.settled[0].Receipts))
		}
	}
}

func TestABatchIsNotPassedOnBeforeItsCheckpoint(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 0)
	checkpoint, batch := r.open(0, 2), r.batch(0, 256)
	offers := r.requests(r.box.main)
	r.save(r.box.main, offers[1])
	r.expectSaved()
	r.save(r.box.main, offers[0])
	r.expectSaved(checkpoint, batch)
}

// R6.
func TestNothingIsOfferedBeforeItsKeyIsErased(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 3)
	checkpoint, batch := r.checkpoint(0, 2), r.batch(0, 256)
	r.checkpoint(0, 3)
	r.box.Ended(r.box.main, r.now)
	r.review()
	r.pass(time.Second)
	for route := range r.box.routes() {
		r.box.Connected(route)
		r.review()
		r.expectOffers(r.requests(route))
	}
	r.box.KeyErased(0, 2, r.now)
	if woken := r.box.Review(r.now).Wake; len(woken) != 2 {
		t.Errorf("%d routes are woken", len(woken))
	}
	r.expectOffers(r.requests(r.box.main), checkpoint, batch)
	r.expectOffers(r.requests(r.box.spare), checkpoint)
}

func TestOnlyACutMakesAHostGiveUp(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 0)
	old := r.checkpoint(0, 1)
	kept := r.open(0, 2)
	for range 3 {
		offers := r.requests(r.box.main)
		r.expectOffers(offers, old, kept)
		for _, offer := range offers {
			r.box.Failed(r.box.main, offer.ID, r.now)
			r.review()
		}
		r.expectOffers(r.requests(r.box.main))
		r.pass(longestRest)
	}
	r.expectSaved()
	r.box.Cut(0, &trust.Cut{Epoch: kept.Checkpoint.Epoch}, r.now)
	r.review()
	if len(r.settled) != 1 || r.settled[0].Item != old || r.settled[0].Saved {
		t.Fatalf("settled: %+v", r.settled)
	}
	r.expectOffers(r.requests(r.box.main), kept)
}

func TestAnAnswerCountsOnlyForARequestThatIsOpen(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 0)
	route := r.box.main
	it := r.open(0, 2)
	r.save(route, Request{ID: 1, Item: it}) // before it is written
	offer := r.requests(route)[0]
	r.save(route, Request{ID: 1 << 63, Item: it})
	r.box.Held(route, offer.ID, nil, r.now)
	if r.box.Resent(route, offer.ID, true, r.now) || r.box.Failed(route, offer.ID+1, r.now) {
		t.Error("an answer of the wrong kind, or with the wrong ID, closed a request")
	}
	r.expectSaved()
	r.save(route, offer, offer)
	r.expectSaved(it)
}

// R26.
func TestARouteThatGivesEverythingUpIsSentLittle(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 0)
	r.open(0, 2)
	r.saveAll() // which opens the whole window
	for range 1000 {
		r.batch(0, 64<<10)
	}
	const seconds = 60
	var sent int64
	for range seconds * 100 {
		for _, offer := range r.requests(r.box.main) {
			if offer.Kind == Offer {
				sent += offer.Item.offerSize()
			}
			r.box.Failed(r.box.main, offer.ID, r.now)
			r.review()
		}
		r.pass(10 * time.Millisecond)
	}
	if windows := sent / hostWindow; windows < 5 || windows > seconds/2+6 {
		t.Errorf("it was sent %d windows in %d s", windows, seconds)
	}
}

// R17.
func TestAFloodThatIsNotSavedLeavesAWindowToTheOtherHosts(t *testing.T) {
	t.Parallel()
	const loud, quiet = 0, 1
	r := newRig(t, 2, 0)
	r.open(loud, 2)
	r.open(quiet, 2)
	r.saveAll()
	r.hosts[loud].pace.Backlog = 2 * BulkAfter
	for range 1000 {
		r.batch(loud, 64<<10)
	}
	var shares int64
	for _, offer := range r.requests(r.box.main) {
		shares += offer.Item.SharesSize()
	}
	if shares > testCache+160<<10 || r.box.cached > testCache/2 {
		t.Errorf("the route has %d bytes of shares, and the cache %d", shares, r.box.cached)
	}
	first, second := r.batch(quiet, 256), r.batch(quiet, 256)
	r.expectOffers(r.requests(r.box.main), first, second)
}

// R27.
func TestItTakesFourFreshWordsToPutAHostOff(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 0)
	claim := func(servers ...uint8) {
		for _, server := range servers {
			r.box.OverAllowance(0, &chain.Word{Server: server, Time: 5, Kind: chain.WordOverAllowance}, r.now)
			r.review()
		}
	}
	claim(0, 1, 2, 2)
	if len(r.putOff) > 0 {
		t.Fatal("three servers were believed")
	}
	claim(3)
	if len(r.putOff) != 1 {
		t.Fatal("four servers were not believed")
	}
	r.pass(overAllowanceLasts)
	claim(0, 1, 2, 3)
	if len(r.putOff) != 1 {
		t.Fatal("the same words were believed again")
	}
}

func TestADenialCountsUntilSomethingIsSaved(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 0)
	r.open(0, 2)
	for _, server := range []int{7, 8, 9, 9} {
		if r.box.Denied(server, 0) {
			t.Fatal("three servers were believed")
		}
	}
	r.saveAll()
	for _, server := range []int{0, 1, 2} {
		if r.box.Denied(server, 0) {
			t.Fatal("a denial from before the save still counts")
		}
	}
	if !r.box.Denied(4, 0) {
		t.Fatal("four servers were not believed")
	}
}

func TestAHostThatStopsLeavesTheOthersGoing(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 0)
	route := r.box.main
	r.open(0, 2)
	r.batch(0, 256)
	other := r.open(1, 2)
	underWay := r.requests(route)
	r.batch(0, 256)
	if abandoned := r.box.Stop(0); len(abandoned) != 3 {
		t.Fatalf("%d items are abandoned", len(abandoned))
	}
	round := r.box.NextRequests(route, nil, r.now)
	if len(round.Requests) != 0 || len(round.StoppedHosts) != 1 {
		t.Fatalf("the route is sent %+v", round)
	}
	r.save(route, underWay...)
	r.expectSaved(other)
	if r.box.cached != 0 || route.openBytes != 0 || r.box.NextRunning(0) != 1 {
		t.Errorf("%d bytes of shares are kept, %d are open, and host %d would speak", r.box.cached, route.openBytes, r.box.NextRunning(0))
	}
}

// R35.
func TestAStopWaitsUntilAllBeforeItIsSaved(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 0)
	checkpoint := r.open(0, 2)
	first := r.batch(0, 256)
	second := r.batch(0, 256)
	stop := r.newBatch(0, 256)
	stop.Header.End = chain.Stop
	r.spool(stop, nil)
	nextRun := r.open(0, 3)

	offers := r.requests(r.box.main)
	r.expectOffers(offers, checkpoint, first, second)
	r.save(r.box.main, offers[0], offers[2])
	r.expectOffers(r.requests(r.box.main))
	r.save(r.box.main, offers[1])
	r.expectOffers(r.requests(r.box.main), stop, nextRun)
}

// R35.
func TestOnlySoManyEpochsAreOnTheirWay(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 0)
	r.open(0, 2)
	r.saveAll() // which opens the whole window
	var checkpoints []*Item
	for epoch := range uint32(chain.MaxUnsavedEpochs + 2) {
		checkpoints = append(checkpoints, r.open(0, epoch+3))
	}
	offers := r.requests(r.box.main)
	r.expectOffers(offers, checkpoints[:chain.MaxUnsavedEpochs]...)
	r.save(r.box.main, offers[0])
	r.expectOffers(r.requests(r.box.main), checkpoints[chain.MaxUnsavedEpochs])
}

func TestTheServersWordOnTheirLoadLapses(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 0)
	r.open(0, 2)
	r.saveAll()
	r.pass(loadLasts / 2)
	if load := r.box.Load(); load != testLoad {
		t.Errorf("just after a save, the load is %d", load)
	}
	r.pass(loadLasts)
	if load := r.box.Load(); load != 0 {
		t.Errorf("long after a save, the load is %d", load)
	}
}
