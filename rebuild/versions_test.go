package rebuild

import (
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// rekeyed returns a world in which every server has new keys.
func rekeyed(t *testing.T, old *fixture.World) *fixture.World {
	fresh := fixture.New()
	fresh.Authority = old.Authority
	next := old.Cluster.Successor()
	for i := range next.Servers {
		keys := fresh.Cluster.Servers[i].Current()
		keys.Since = next.Version
		next.Servers[i].Keys = append(next.Servers[i].Keys, keys)
		fresh.Servers[i].Keys = []identity.Generation{fresh.Servers[i].Keys[0]}
	}
	check(t, next.Sign(old.Authority))
	fresh.Cluster = next
	return fresh
}

// Seven servers were taken and re-keyed, one after another, before the host was. The
// thief names the cluster file of those days, and signs receipts with the retired keys.
func TestRetiredKeysCannotMakeARivalLookSaved(t *testing.T) {
	t.Parallel()
	retired := fixture.New()
	host := newScript(rekeyed(t, retired), "web-1").epoch(chain.Turn)
	thief := host.thief()
	thief.World = retired
	thief.begin()
	thief.batch(3, chain.Stop, thief.witnessed(thief.epochs[1], thief.Now))

	unsaved := host.thief()
	unsaved.says = "entry"
	host.begin()
	host.batch(3, chain.Stop, host.witnessed(host.epochs[1], host.Now))

	const want = "damaged; valid 1-9; inserted 7-9; 3 apart"
	host.with(thief).run(t, chain.Whole, nil).is(t, want)
	host.with(thief).run(t, chain.Whole, thief.lastSaved()).is(t, want)

	// Nor do they win against a checkpoint without receipts, or date one that has no rival.
	before := *host
	before.epochs = host.epochs[:1]
	before.with(unsaved.begin().batch(3, chain.Stop)).with(thief).run(t, chain.Whole, nil).is(t, "damaged; valid 1-6; fork 7-9; open-end 10; 6 apart")
	for _, e := range before.with(thief).run(t, chain.Whole, nil).valid {
		if !e.Witnessed.IsZero() {
			t.Errorf("entry %d passes as witnessed", e.Seq)
		}
	}
}

// The servers were re-keyed in version 2, and a restored authority gave that number out again
// with the old keys. After the join, a thief has those sign for a rival.
func TestAJoinDoesNotLetRetiredKeysMakeARivalLookSaved(t *testing.T) {
	t.Parallel()
	retired := fixture.New()
	running := rekeyed(t, retired)
	forgetful := retired.Cluster.Successor()
	check(t, forgetful.Sign(retired.Authority))
	retired.Cluster = forgetful

	host := newScript(running, "web-1").dated(chain.Turn)
	thief := host.thief()
	thief.World = retired
	thief.dated(chain.Stop)
	host.dated(chain.Stop)

	joined, err := trust.Join(forgetful, running.Cluster, running.Cluster.Digest().Short())
	check(t, err)
	check(t, joined.Sign(running.Authority))
	running.Cluster = joined
	host.with(thief).run(t, chain.Whole, nil).is(t, "damaged; valid 1-12; inserted 7-12; 6 apart")
}

// A window begins with an epoch that names the new keys. The thief's receipts file, which retired
// keys have signed, names a rival of it, and his next epoch names the old cluster file.
func TestAWindowTakesItsVersionFromItsFirstEpoch(t *testing.T) {
	t.Parallel()
	retired := fixture.New()
	running := rekeyed(t, retired)
	host := newScript(running, "web-1").dated(chain.Turn)
	thief := host.thief()
	thief.World = retired
	forged := thief.dated(chain.Turn).lastSaved()

	host.epoch(chain.Turn)
	host.World = retired
	host.dated(chain.Stop)
	host.World = running

	window := numbers(13, 18)
	fromTheStart := host.run(t, window, forged).is(t, "intact; valid 13-18")
	fromTheMiddle := host.without(at(1, 0)).run(t, window, forged).is(t, "intact; valid 13-18")
	for _, e := range slices.Concat(fromTheStart.valid, fromTheMiddle.valid) {
		if !e.Witnessed.IsZero() {
			t.Errorf("entry %d passes as witnessed", e.Seq)
		}
	}
}

// The host was enrolled after the re-keying, and stolen before its first epoch. So no honest checkpoint names the new keys.
func TestRetiredKeysCannotDateALifeWithoutAnHonestEpoch(t *testing.T) {
	t.Parallel()
	retired := fixture.New()
	running := rekeyed(t, retired)
	thief := newScript(running, "web-1")
	thief.Enrollment.NeededVersion = running.Cluster.NeededVersion("web-1")
	check(t, thief.Enrollment.Sign(running.Cluster, running.Authority))
	thief.World = retired
	thief.dated(chain.Stop)
	thief.World = running
	o := thief.run(t, chain.Whole, nil).is(t, "intact; valid 1-6")
	if !o.valid[0].Witnessed.IsZero() {
		t.Error("the thief's entries pass as witnessed")
	}
}

// The host was enrolled before the re-keying. Servers consent to no cut beyond its last honest epoch.
func TestRetiredKeysCannotDateALifeThatIsCutAtItsLastHonestEpoch(t *testing.T) {
	t.Parallel()
	retired := fixture.New()
	running := rekeyed(t, retired)
	thief := newScript(running, "web-1").dated(chain.Turn).dated(chain.Turn)
	thief.World = retired
	thief.dated(chain.Stop)
	thief.World = running
	cut := thief.showing(thief.cutAt(2), oneServer).without(at(1, 0))
	for _, e := range cut.run(t, chain.Whole, nil).is(t, "intact; valid 7-18; expired 1-6").valid {
		if isHonest := e.Seq <= 12; e.Witnessed.IsZero() == isHonest {
			t.Errorf("entry %d has the witnessed time %v", e.Seq, e.Witnessed)
		}
	}
}

// Servers consent to a cut at any checkpoint that names the re-keying. The thief has signed one whose
// key shares do not fit together, which no server can see. The honest epochs have then all expired.
func TestRetiredKeysCannotDateALifeThatIsCutAtACheckpointWhichDoesNotOpen(t *testing.T) {
	t.Parallel()
	retired := fixture.New()
	running := rekeyed(t, retired)
	thief := newScript(running, "web-1").dated(chain.Turn)
	rival := thief.thief()
	thief.begin()
	for i := range thief.epochs[1].keyShares {
		thief.epochs[1].keyShares[i][0]++
	}
	thief.World, rival.World = retired, retired
	thief.dated(chain.Turn).dated(chain.Stop)
	thief.World = running

	// One liar shows another checkpoint of that epoch, which names the old version.
	shownByOne := rival.begin().epochs[1]
	shownByOne.lacking = disperse.Everyone &^ oneServer
	thief.epochs = append(thief.epochs, shownByOne)

	cut := thief.showing(thief.cutAt(2), oneServer).without(at(1, 0))
	for _, window := range []chain.Window{chain.Whole, numbers(14, 15)} {
		o := cut.run(t, window, nil)
		if len(o.valid) == 0 || !o.valid[0].Witnessed.IsZero() {
			t.Errorf("the thief's entries are missing, or pass as witnessed: %v", o)
		}
	}
}
