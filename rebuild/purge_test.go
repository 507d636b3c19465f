package rebuild

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// purgedFrom returns the script in a cluster whose authority has purged it from an epoch on.
func (s *script) purgedFrom(t *testing.T, epoch uint32) *script {
	world, host, purged := *s.World, *s.Host, *s
	world.Cluster = world.Cluster.Successor()
	world.Cluster.Purges = []trust.Purge{{Host: s.Enrollment.Host, Life: 1, Enrollment: s.Enrollment.Digest(), FromEpoch: epoch, Ordered: time.Unix(2e9, 0).UTC()}}
	check(t, world.Cluster.Sign(world.Authority))
	host.World, purged.Host = &world, &host
	return &purged
}

func TestAPurgedRangeIsNeverIntact(t *testing.T) {
	t.Parallel()
	s := newScript(fixture.New(), "web-1").epoch(chain.Turn).epoch(chain.Stop).epoch(chain.Turn).epoch(chain.Stop)
	dropped := s.without(at(3, 0), at(4, 0))
	dropped.run(t, chain.Whole, nil).is(t, "intact; valid 1-12") // which is why the order is needed

	o := dropped.purgedFrom(t, 3).run(t, chain.Whole, nil).is(t, "damaged; valid 1-12; purged 13")
	if len(o.Purges) != 1 || o.Purges[0].FromEpoch != 3 || o.Lives[0].Stopped {
		t.Errorf("the report has the orders %+v, and the lives %+v", o.Purges, o.Lives)
	}

	// Neither receipts nor servers that still hold the epochs change the answer.
	dropped.purgedFrom(t, 3).run(t, chain.Whole, s.lastSaved()).is(t, "damaged; valid 1-12; purged 13")
	s.purgedFrom(t, 3).run(t, chain.Whole, nil).is(t, "damaged; valid 1-12; purged 13")

	dropped.purgedFrom(t, 3).run(t, numbers(10, 13), nil).is(t, "damaged; valid 10-12; purged 13")
	dropped.purgedFrom(t, 3).run(t, numbers(20, 22), nil).is(t, "damaged; valid; purged 20")
	dropped.purgedFrom(t, 3).run(t, times(s.Now, math.MaxInt64), nil).is(t, "damaged; valid; purged 13")
	s.without(at(1, 0), at(2, 0), at(3, 0), at(4, 0)).purgedFrom(t, 1).run(t, chain.Whole, nil).is(t, "damaged; valid; purged 1")

	// A range that ends before the purge is proven, and its report still shows the order.
	if o := dropped.purgedFrom(t, 3).run(t, numbers(1, 12), nil).is(t, "intact; valid 1-12"); len(o.Purges) != 1 {
		t.Error("the report does not show the order")
	}
}

func TestAPurgeTakesOnlyTheEnrollmentThatItNames(t *testing.T) {
	t.Parallel()
	w := fixture.New()
	saved := newScript(w, "web-1").dated(chain.Turn).dated(chain.Stop)
	refused := newScript(w, "web-1").epoch(chain.Stop)
	purged := refused.purgedFrom(t, 1).World.Cluster
	ofSaved := saved.purgedFrom(t, 1).World.Cluster

	w.Cluster = purged
	saved.run(t, chain.Whole, nil).is(t, "intact; valid 1-12")
	saved.with(refused).run(t, chain.Whole, nil).is(t, "intact; valid 1-12")

	// Liars cannot hide a purge by showing the enrollment that was never saved.
	w.Cluster = ofSaved
	refused.run(t, chain.Whole, nil).is(t, "damaged; valid 1-6; purged 7")
}

func TestAPurgeHidesNoOtherLoss(t *testing.T) {
	t.Parallel()
	s := newScript(fixture.New(), "web-1").epoch(chain.Turn).epoch(chain.Turn)
	receipts := s.lastSaved()
	s = s.epoch(chain.Stop).purgedFrom(t, 3)
	s.without(at(2, 0), at(3, 0)).run(t, chain.Whole, nil).is(t, "damaged; valid 1-6; open-end 7; purged 7")
	s.without(at(2, 2), at(3, 0)).run(t, chain.Whole, receipts).is(t, "damaged; valid 1-9; truncated 10-12; purged 10; open-end 13")
	s.without(at(1, 2), at(3, 0)).run(t, chain.Whole, nil).is(t, "damaged; valid 1-3 7-12; gap 4-6; purged 13")
}

// P2 and R27. A copy adds a batch to an epoch that ended in a crash, and three liars and one honest server hold it.
// Only the host's next epoch speaks against that batch, and the authority purges the life from there on.
func TestWithoutAgreementAPurgeDoesNotMakeAThiefsBatchValid(t *testing.T) {
	world := unmarkedHost(t).World
	for _, end := range []chain.End{chain.More, chain.Turn, chain.Stop} {
		own := newScript(world, "web-1").dated(chain.More)
		thief := own.thief().batch(3, end)
		thief.epochs[0].lacking = 0b0001111110
		shown := own.dated(chain.Stop).with(thief)
		shown.run(t, numbers(7, 8), nil).is(t, "damaged; valid; fork 7-8; open-end 13; 4 apart")

		for _, from := range []uint32{2, trust.Suspended} {
			purged := shown.without(at(2, 0)).purgedFrom(t, from)
			for _, file := range [][]*chain.LastSaved{nil, thief.lastSaved(), own.lastSaved()} {
				purged.run(t, numbers(7, 8), file).is(t, "damaged; valid; purged 7-8; purged 10; 2 apart")
			}
			whole := purged.run(t, chain.Whole, nil)
			if whole.Verdict != Damaged || len(whole.valid) > 0 || ranges(whole.apart) != " 1-9" {
				t.Errorf("all that is left is to be exported apart, and the rebuild gives %v", whole)
			}
		}
	}
}

// R27. The thief's entry claims a time after the window, in which the host has sealed entries that are now purged.
func TestAThiefsBatchBeforeAPurgeDoesNotEndAWindow(t *testing.T) {
	own := unmarkedHost(t).dated(chain.More)
	thief := own.thief()
	own.dated(chain.Stop)
	thief.Now = own.Now + 1000
	thief.batch(1, chain.More)
	window := times(own.epochs[1].checkpoint.Time, own.Now)
	own.with(thief).without(at(2, 0)).purgedFrom(t, 2).run(t, window, nil).is(t, "damaged; valid; purged 8")
}

// besidePurgedReceipts returns a host whose epoch 2 was sealed in an outage. The receipts of that are in epoch 4, which is purged.
func besidePurgedReceipts(t *testing.T, sign func(thief *script)) *script {
	own := newScript(fixture.NewWithoutAgreement(), "web-1").dated(chain.More)
	thief := own.thief()
	sign(thief)
	own.epoch(chain.Turn).epoch(chain.Turn).begin().batch(0, chain.Stop, own.witnessed(own.epochs[1], own.Now))
	return own.with(thief).without(at(4, 0)).purgedFrom(t, 4)
}

// P2 and R27. The host's checkpoint is kept, and no longer has the receipts with which it made a fork.
func TestAPurgeOfTheHostsReceiptsDoesNotMakeAThiefsRivalValid(t *testing.T) {
	for name, sign := range map[string]func(*script){
		"a batch":      func(thief *script) { thief.batch(3, chain.Turn) },
		"a checkpoint": func(thief *script) { thief.dated(chain.Turn) },
	} {
		t.Run(name, func(t *testing.T) {
			shown := besidePurgedReceipts(t, sign)
			shown.run(t, numbers(1, 6), nil).keepsThePast(t)
			o := shown.run(t, chain.Whole, nil)
			o.keepsThePast(t)
			o.hasNothingOfTheThiefs(t)
		})
	}
}

// An honest host's purge withholds one unmarked epoch at most, and none that receipts of its own settle.
func TestAPurgeWithholdsOnlyTheUnmarkedEpochBeforeIt(t *testing.T) {
	s := unmarkedHost(t).dated(chain.Turn).dated(chain.Turn)
	s.purgedFrom(t, 3).run(t, chain.Whole, nil).is(t, "damaged; valid 1-6; purged 7-12; purged 13; 6 apart")
	s.purgedFrom(t, 3).run(t, numbers(1, 6), nil).is(t, "intact; valid 1-6")
	s.purgedFrom(t, 3).trusting().run(t, chain.Whole, s.lastSaved()).is(t, "damaged; valid 1-12; purged 13")
	s.purgedFrom(t, 4).run(t, numbers(1, 12), nil).is(t, "intact; valid 1-12")
}

// P2 and R27. These are the histories of TestNoCopyDisplacesWhatItsHostHasSaved, purged from each epoch in turn.
func TestNoPurgeLetsACopyDisplaceWhatItsHostHasSaved(t *testing.T) {
	world := unmarkedHost(t).World
	for seed := range uint64(80) {
		dice := rand.New(rand.NewPCG(seed, 0))
		own := newScript(world, "web-1").dated(chain.More)
		own.quick = true
		stolenAt := own.Tip.NextSeq
		copies := []*script{own.thief(), own.thief()}
		own.goOn(dice, false, stolenAt)
		shown := own
		for _, thief := range copies {
			thief.goOn(dice, true, stolenAt)
			thief.epochs = slices.DeleteFunc(thief.epochs, func(*epoch) bool { return dice.IntN(4) == 0 })
			shown = shown.with(thief)
		}
		var dropped []chain.Position
		for from := uint32(5); from >= 2; from-- {
			dropped = append(dropped, at(from, 0))
			purged := shown.without(dropped...).purgedFrom(t, from)
			epochs := purged.signedEpochs()
			o := purged.fold(t, chain.Whole, nil, lastEpochOf(epochs), epochs)
			if slices.ContainsFunc(o.valid, func(e Entry) bool { return isThiefs(e) && e.Seq < own.Tip.NextSeq }) {
				t.Errorf("seed %d, purged from %d: the host has saved all below %d, and the rebuild gives %v", seed, from, own.Tip.NextSeq, o)
			}
		}
	}
}

// Six honest servers had carried out a purge from epoch 2 before a hold suspended it. The seventh had not, and has only the thief's epochs.
func TestWithoutAgreementASuspendedPurgeMakesNoThiefsEpochValid(t *testing.T) {
	own := unmarkedHost(t).dated(chain.Turn)
	thief := own.thief().dated(chain.Turn).dated(chain.Stop)
	onFourServers(thief.epochs...)
	o := own.with(thief).purgedFrom(t, trust.Suspended).run(t, numbers(7, 8), nil)
	o.is(t, "damaged; valid; purged 7-8; purged 19; 2 apart")
}
