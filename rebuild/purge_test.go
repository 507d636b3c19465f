package rebuild

import (
	"math"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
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
func TestWithoutAgreementAPurgeLeavesAThiefsBatchUncontested(t *testing.T) {
	own := unmarkedHost(t).dated(chain.More)
	thief := own.thief().batch(3, chain.More)
	thief.epochs[0].lacking = 0b0001111110
	shown := own.dated(chain.Stop).with(thief)
	shown.run(t, numbers(7, 8), nil).is(t, "damaged; valid; fork 7-8; open-end 13; 4 apart")

	o := shown.without(at(2, 0)).purgedFrom(t, 2).run(t, numbers(7, 8), own.lastSaved())
	knownbug.Expect(t, "a purge makes a thief's unmarked batch valid", func(t testing.TB) {
		o.hasNothingOfTheThiefs(t)
		if o.Verdict == Intact {
			t.Errorf("the host's entries 7 and 8 are purged, and the rebuild gives %v", o)
		}
	})
	if whole := shown.without(at(2, 0)).purgedFrom(t, 2).run(t, chain.Whole, nil); whole.Verdict != Damaged {
		t.Errorf("the whole stream is to show the purge, and the rebuild gives %v", whole)
	}
}
