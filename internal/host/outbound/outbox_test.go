package outbound

import (
	"errors"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// R11, for every set of servers that acknowledge while the others refuse.
func TestAnOutboxSavesOnSevenAcknowledgments(t *testing.T) {
	t.Parallel()
	world := fixture.New()
	var checked [disperse.Servers]*quorum.Checked // every rig's first item has the same hash
	for signers := range disperse.Everyone + 1 {
		r := newRig(t, world, 1)
		it := r.open(0)
		for server := range disperse.Servers {
			offers := r.offers(server)
			if !signers.Has(server) {
				r.refuse(server, wire.CodeExpired, offers...)
				continue
			}
			if checked[server] == nil {
				checked[server] = r.sign(server, []chain.Hash{it.Header.Fingerprint})
			}
			check, _ := r.box.Acknowledged(server, idsOf(offers), 0, r.now)
			if check.Hashes != nil {
				r.box.ReceiptsChecked(server, checked[server], r.now)
			}
		}
		r.takeEffects()
		if signers.Len() < 7 {
			r.expectSaved()
			continue
		}
		r.expectSaved(it)
		if len(r.settled[0].Receipts) != 7 {
			t.Fatalf("%d receipts are kept", len(r.settled[0].Receipts))
		}
	}
}

func TestABatchIsNotPassedOnBeforeItsCheckpoint(t *testing.T) {
	t.Parallel()
	r := newRig(t, fixture.New(), 1)
	checkpoint, batch := r.open(0), r.batch(0, 256)
	var first [disperse.Quorum]Offer
	for server := range first {
		offers := r.offers(server)
		first[server] = offers[0]
		r.acknowledge(server, offers[1])
	}
	r.expectSaved()
	for server, offer := range first {
		r.acknowledge(server, offer)
	}
	r.expectSaved(checkpoint, batch)
}

// R6.
func TestNothingIsOfferedBeforeItsKeyIsErased(t *testing.T) {
	t.Parallel()
	r := newRig(t, fixture.New(), 1)
	checkpoint, batch := r.checkpoint(0, 2), r.batch(0, 256)
	r.checkpoint(0, 3)
	r.box.Disconnected(1)
	r.box.Connected(1, r.now)
	r.expectOffers(r.offers(0), wire.Live)
	r.expectOffers(r.offers(1), wire.Live)
	r.takeEffects()
	r.box.KeyErased(0, 2, r.now)
	if woken := r.takeEffects().Wake; woken != disperse.Everyone {
		t.Errorf("the servers %010b are woken", woken)
	}
	r.expectOffers(r.offers(0), wire.Live, checkpoint, batch)
}

func TestOnlyACutMakesAHostGiveUp(t *testing.T) {
	t.Parallel()
	r := newRig(t, fixture.New(), 1)
	old := r.checkpoint(0, 1)
	kept := r.open(0)
	for server := range disperse.Servers {
		r.refuse(server, wire.CodeExpired, r.offers(server)...)
	}
	if len(r.settled) > 0 {
		t.Fatal("the servers' word was believed")
	}
	r.box.Cut(0, kept.Checkpoint.Epoch, r.now)
	r.takeEffects()
	if len(r.settled) != 1 || r.settled[0].Item != old || r.settled[0].Saved {
		t.Fatalf("settled: %+v", r.settled)
	}
}

func TestEveryAnswerHasToCloseAnOpenOffer(t *testing.T) {
	t.Parallel()
	r := newRig(t, fixture.New(), 1)
	r.open(0)
	acknowledge := func(server int, ids ...uint64) error {
		_, err := r.box.Acknowledged(server, ids, 0, r.now)
		return err
	}
	_, unknownRefusal := r.box.Refused(0, 0, wire.CodeLater, r.now)
	twice := r.offers(1)[0].ID
	for lie, err := range map[string]error{
		"a refusal of what was not offered": unknownRefusal,
		"one ID twice":                      acknowledge(1, twice, twice),
		"no ID":                             acknowledge(2),
		"a huge ID":                         acknowledge(3, 1<<63),
		"kept, for a live offer":            r.box.Kept(4, idsOf(r.offers(4)), r.now),
		"an echo without a ping":            r.box.Echoed(5),
	} {
		if !errors.Is(err, ErrProtocol) {
			t.Errorf("%s: %v", lie, err)
		}
	}
}

// R17.
func TestAReturningServerGetsLiveThenBulkThenBackfill(t *testing.T) {
	t.Parallel()
	const quiet, loud = 0, 1
	r := newRig(t, fixture.New(), 2)
	r.box.Disconnected(9)
	quietCheckpoint, loudCheckpoint, missed := r.open(quiet), r.open(loud), r.batch(quiet, 256)
	r.save()
	r.hosts[loud].pace.Backlog = 2 * BulkAfter
	flood, login := r.batch(loud, 256), r.batch(quiet, 256)

	r.box.Connected(9, r.now)
	offers := r.offers(9)
	r.expectOffers(offers[:4], wire.Live, quietCheckpoint, login, loudCheckpoint, flood)
	r.expectOffers(offers[4:], wire.Backfill, quietCheckpoint, loudCheckpoint, missed)
}

func TestAnItemIsRememberedUntilAllTenHoldIt(t *testing.T) {
	t.Parallel()
	r := newRig(t, fixture.New(), 1)
	r.open(0)
	r.save()
	for server := disperse.Quorum; server < disperse.Servers; server++ {
		if r.box.AwaitingBackfill(1) != 1 || !r.box.Stragglers().Has(server) {
			t.Fatalf("it is forgotten while server %d lacks it", server)
		}
		err := r.box.Kept(server, idsOf(r.offers(server)), r.now)
		if err != nil {
			t.Fatal(err)
		}
	}
	if r.box.AwaitingBackfill(1) != 0 || r.box.Stragglers() != 0 || r.box.files[0].items[0] != nil {
		t.Error("it is still remembered")
	}
}

// Server 8 reads and never answers. Server 9 does not even read.
func TestSilentServersMakeNothingGrow(t *testing.T) {
	t.Parallel()
	r := newRig(t, fixture.New(), 1)
	r.open(0)
	sent := 0
	for range 20 {
		for range 500 {
			r.batch(0, 8<<10)
		}
		if r.box.cached > testCache {
			t.Fatalf("%d bytes of shares are kept", r.box.cached)
		}
		for _, offer := range r.offers(8) {
			sent += offer.size()
		}
		r.save()
		r.pass(time.Second)
	}
	if len(r.settled) != 10_001 || r.box.cached != 0 {
		t.Fatalf("%d items are settled, and %d bytes of shares are kept", len(r.settled), r.box.cached)
	}
	if sent > windows[live]+windows[backfill] {
		t.Errorf("the server that never answers was sent %d bytes", sent)
	}
	if queued := r.box.routes[9].connection.queued(); queued > 2*500+queueSlack+1 {
		t.Errorf("%d items are queued for the server that never reads", queued)
	}
}

// R26. The liar also hangs up now and then, which gets it everything once more.
func TestAServerThatRefusesEverythingIsSentLittle(t *testing.T) {
	t.Parallel()
	r := newRig(t, fixture.New(), 1)
	r.open(0)
	const backlog = 100 * (16<<10 + offerOverhead)
	for range 100 {
		r.batch(0, 64<<10)
	}
	const seconds, connections = 60, 4
	sent := 0
	for step := 1; step < seconds*100; step++ {
		offers := r.offers(9)
		for _, offer := range offers {
			sent += offer.size()
		}
		r.refuse(9, wire.CodeLater, offers...)
		r.pass(10 * time.Millisecond)
		if step%(seconds*100/connections) == 0 {
			r.box.Disconnected(9)
			r.box.Connected(9, r.now)
		}
	}
	paidFor := seconds * (wasteRate + wasteRatePerHost)
	if sent < paidFor/2 || sent > paidFor+connections*backlog {
		t.Errorf("it was sent %d bytes, and has paid for %d", sent, paidFor)
	}
}

// R27.
func TestFourServersPutAHostOffAndGetItsOldestBatchFirst(t *testing.T) {
	t.Parallel()
	r := newRig(t, fixture.New(), 1)
	r.open(0)
	r.save()
	oldest := r.batch(0, 16<<10)
	r.batch(0, 16<<10)
	for server := range 4 {
		if len(r.putOff) > 0 {
			t.Fatalf("%d servers were believed", server)
		}
		offers := r.offers(server)
		r.refuse(server, wire.CodeOverAllowance, offers[1], offers[0])
	}
	if len(r.putOff) == 0 {
		t.Fatal("four servers were not believed")
	}
	r.batch(0, 256)
	r.pass(retryAfter)
	again := r.offers(0)
	r.expectOffers(again[len(again)-1:], wire.Live, oldest)
}

func TestADenialCountsUntilThatServerSigns(t *testing.T) {
	t.Parallel()
	r := newRig(t, fixture.New(), 1)
	r.open(0)
	for _, server := range []int{0, 1, 2, 2} {
		if r.box.Denied(server, 0) {
			t.Fatal("three servers were believed")
		}
	}
	r.acknowledge(0, r.offers(0)...)
	if r.box.Denied(3, 0) {
		t.Fatal("a server that has signed since still counts")
	}
	if !r.box.Denied(4, 0) {
		t.Fatal("four servers were not believed")
	}
}

func TestAHostThatStopsLeavesTheOthersGoing(t *testing.T) {
	t.Parallel()
	r := newRig(t, fixture.New(), 2)
	r.open(0)
	r.batch(0, 256)
	other := r.open(1)
	underWay := r.offers(0)
	if abandoned := r.box.Stop(0); len(abandoned) != 2 {
		t.Fatalf("%d items are abandoned", len(abandoned))
	}
	r.acknowledge(0, underWay...)
	r.save()
	r.expectSaved(other)
	r.expectOffers(r.offers(9), wire.Backfill, other)
	if r.box.cached != 0 || r.box.NextRunning(0) != 1 {
		t.Errorf("%d bytes of shares are kept, and host %d would speak", r.box.cached, r.box.NextRunning(0))
	}
}

func TestASilentServerIsPingedAndThenGivenUp(t *testing.T) {
	t.Parallel()
	r := newRig(t, fixture.New(), 1)
	r.open(0)
	r.offers(0)
	r.offers(1)
	r.box.Tick()
	for server := range 2 {
		if !r.box.NextOffers(server, nil, r.now).Ping {
			t.Fatalf("server %d is not pinged", server)
		}
	}
	err := r.box.Echoed(1)
	if err != nil {
		t.Fatal(err)
	}
	var dead disperse.Set
	for range ticksForAnEcho {
		dead = r.box.Tick()
	}
	if dead != disperse.Set(0).With(0) {
		t.Errorf("the servers %010b are given up", dead)
	}
}
