package rebuild

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// These tests are of R21 in a cluster that has agreement. No honest server holds a rival of what is saved, so only the three liars show one.

const (
	threeLiars = disperse.Set(0b0001110000) // among the seven that answer first
	oneAway    = disperse.Set(0b0000001000) // it makes whatever three liars show awaited
)

var agreedSeeds = flag.Int("histories", 60, "how many random histories with thieves to rebuild under agreement")

func markedHost(t *testing.T) *script {
	t.Parallel()
	return newScript(fixture.NewWith(true), "web-1")
}

// unmarking has a copy of a host leave its further epochs unmarked.
func (s *script) unmarking() *script {
	world, cluster := *s.World, *s.World.Cluster
	cluster.Agreement = false
	world.Cluster = &cluster
	s.World = &world
	return s
}

// besideLiars returns ten servers that have what a host has written, and of which three also show what thieves have.
func besideLiars(own *script, away disperse.Set, thieves ...*script) *spread {
	shown := own
	for _, thief := range thieves {
		for _, e := range thief.epochs {
			e.lacking = disperse.Everyone &^ threeLiars
		}
		shown = shown.with(thief)
	}
	shown.silent = away
	slices.SortStableFunc(shown.epochs, func(a, b *epoch) int { return int(a.checkpoint.Epoch) - int(b.checkpoint.Epoch) })
	return &spread{script: shown}
}

func TestAMarkedRecordThatOpensRulesOutItsRivals(t *testing.T) {
	world := markedHost(t).World
	for name, c := range map[string]struct {
		write func(own, thief *script) // from after entry 6, in the first epoch
		want  string
	}{
		"a batch at its position": {
			func(own, thief *script) { own.batch(3, chain.Stop); thief.batch(2, chain.More) },
			"intact; valid 1-9; rejected-share 7-8",
		},
		"a checkpoint of its epoch": {
			func(own, thief *script) { own.dated(chain.Stop); thief.dated(chain.Stop) },
			"open; valid 1-12; rejected-share 7; open-end 7",
		},
		"an unmarked checkpoint of its epoch": {
			func(own, thief *script) { own.dated(chain.Stop); thief.unmarking().dated(chain.Stop) },
			"open; valid 1-12; rejected-share 7; open-end 7",
		},
		"a long batch in the epoch that ended in a crash": {
			func(own, thief *script) { own.dated(chain.Turn).dated(chain.Stop); thief.batch(100, chain.More) },
			"open; valid 1-18; rejected-share 7-106; open-end 7",
		},
		"the same, when the next epoch has no receipts": {
			func(own, thief *script) { own.epoch(chain.Stop); thief.batch(100, chain.More) },
			"open; valid 1-12; rejected-share 7-106; open-end 7",
		},
		"a later epoch that takes its numbers": {
			func(own, thief *script) { own.batch(3, chain.Stop); thief.dated(chain.Stop) },
			"intact; valid 1-9; rejected-share 7",
		},
	} {
		t.Run(name, func(t *testing.T) {
			before := newScript(world, "web-1").dated(chain.More)
			own, thief := before.thief(), before.thief()
			own.says = before.says
			c.write(own, thief)
			own.epochs[0].batches = slices.Concat(before.epochs[0].batches, own.epochs[0].batches)
			for _, away := range []disperse.Set{0, oneAway} {
				servers := besideLiars(own, away, thief)
				o := servers.run(t, chain.Whole, nil).is(t, c.want)

				// A real reading asks the liars only if it needs them, so it may have no rival to report.
				rebuilt, audit := servers.ask(t, chain.Whole, false), servers.ask(t, chain.Whole, true)
				if rebuilt.Verdict != o.Verdict || len(rebuilt.valid) != len(o.valid) || audit.Verdict != o.Verdict {
					t.Errorf("a rebuild gives %v, and an audit %v", rebuilt, audit)
				}
				rebuilt.sameOffline(t, world.Cluster)
			}
		})
	}
}

// The window ends in the first epoch, so the evidence must itself show what rules the long batch out.
func TestTheEvidenceOfAWindowHasTheCheckpointThatRulesARivalOut(t *testing.T) {
	own := markedHost(t).dated(chain.More)
	thief := own.thief().batch(100, chain.More)
	own.dated(chain.Turn).dated(chain.Stop)
	servers := besideLiars(own, oneAway, thief)
	servers.ask(t, numbers(1, 6), false).is(t, "intact; valid 1-6").sameOffline(t, own.World.Cluster)
	servers.ask(t, numbers(13, 15), false).is(t, "intact; valid 13-15; rejected-share 13-15").sameOffline(t, own.World.Cluster)
}

// The host's third batch has reached no server that answers, and a thief's long one takes the numbers of its fourth.
func TestARivalAtAnEarlierIndexWithholdsNothingThatIsAgreed(t *testing.T) {
	own := markedHost(t).dated(chain.More)
	thief := own.thief().batch(100, chain.More)
	own.batch(3, chain.More).batch(3, chain.Stop)
	servers := besideLiars(own, 0b1111, thief)
	own.epochs[0].batches = slices.Delete(own.epochs[0].batches, 2, 3)
	if o := servers.run(t, chain.Whole, nil); ranges(o.valid) != " 1-6 10-12" || o.Verdict != Incomplete {
		t.Errorf("the host has saved 1 to 12, of which 7 to 9 are away, and the rebuild gives %v", o)
	}
}

// An honest server has a thief's rival from before the switch, and three liars make it open. One holder of the host's is away.
// What the host wrote there is marked or not, and either way it does not open.
func TestAnUnmarkedRecordRulesNothingOut(t *testing.T) {
	t.Parallel()
	for _, agreement := range []bool{false, true} {
		own := newScript(fixture.NewWith(agreement), "web-1").dated(chain.Turn)
		thief := own.thief().unmarking().dated(chain.Stop)
		thief.epochs = thief.epochs[1:]
		onFourServers(own.dated(chain.Stop).epochs[1])
		shown := own.with(thief)
		shown.silent = 0b1
		if o := shown.run(t, chain.Whole, nil); ranges(o.valid) != " 1-6" || o.Verdict != Incomplete {
			t.Errorf("the host has saved 7 to 12, with agreement %v, and the rebuild gives %v", agreement, o)
		}
	}
}

// Liars show a marked checkpoint that takes the numbers of an old batch, one of whose four holders is away.
func TestAMarkOnWhatDoesNotOpenCountsForNothing(t *testing.T) {
	t.Parallel()
	outcomes := map[bool]string{}
	for _, isMarked := range []bool{false, true} {
		own := newScript(fixture.NewWithoutAgreement(), "web-1").dated(chain.More)
		onFourServers(own.epochs[0])
		if isMarked {
			own.World.SwitchToAgreement()
		}
		thief := own.thief()
		thief.Tip.NextSeq = 4
		thief.dated(chain.Stop).epochs = thief.epochs[1:]
		outcomes[isMarked] = besideLiars(own, 0b1, thief).ask(t, chain.Whole, false).String()
	}
	if outcomes[true] != outcomes[false] {
		t.Errorf("with the mark the rebuild gives %s, and without it %s", outcomes[true], outcomes[false])
	}
}

// More than three servers have failed, so agreement shows nothing.
func TestTwoMarkedCheckpointsThatOpenAreAFork(t *testing.T) {
	own := markedHost(t).dated(chain.Turn)
	thief := own.thief().dated(chain.Stop)
	own.dated(chain.Stop).with(thief).run(t, chain.Whole, nil).is(t, "damaged; valid 1-6; fork 7-12; open-end 13; 12 apart")
}

// P1 and R21. A host crashes now and then, and is switched at any time up to the theft. Two thieves write what they like.
// Whatever the liars show of that, and whoever is away, four honest servers give back all that the host has saved.
func TestLiarsWithholdNothingThatIsMarked(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*agreedSeeds) {
		dice := rand.New(rand.NewPCG(seed, 3))
		own := newScript(fixture.NewWith(dice.IntN(2) == 0), "web-1").dated(chain.More)
		if !own.World.Cluster.Agreement {
			own.World.SwitchToAgreement()
			own.dated(chain.More)
		}
		thieves := []*script{own.thief(), own.thief().unmarking()}
		for _, thief := range thieves {
			thief.writeAnything(dice)
		}
		for range dice.IntN(3) {
			own.batch(dice.IntN(5), chain.More)
		}
		if dice.IntN(2) == 0 {
			own.batch(dice.IntN(5), chain.Turn)
		}
		own.dated(chain.Turn).dated(chain.Stop)

		away := []disperse.Set{0, oneAway, oneAway, 0b0111}[dice.IntN(4)]
		servers := besideLiars(own, away, thieves...)
		if dice.IntN(2) == 0 {
			servers.receiptsFile = own.lastSaved()
		}
		o := servers.ask(t, chain.Whole, false)
		if uint64(len(o.valid)) != own.Tip.NextSeq-1 || slices.ContainsFunc(o.valid, isThiefs) || len(o.apart) > 0 {
			t.Fatalf("seed %d: the host has saved 1 to %d, and the rebuild gives %v", seed, own.Tip.NextSeq-1, o)
		}
		o.sameOffline(t, own.World.Cluster)
	}
}

// writeAnything adds batches and epochs of any lengths, at any numbers, and leaves some of them out.
func (s *script) writeAnything(dice *rand.Rand) {
	for epoch := range 1 + dice.IntN(4) {
		if epoch > 0 {
			s.Tip.NextSeq = []uint64{s.Tip.NextSeq, 1 + dice.Uint64N(40)}[dice.IntN(2)]
			s.begin()
		}
		for range dice.IntN(4) {
			s.batch(dice.IntN(12), chain.More)
		}
		s.batch(dice.IntN(12), chain.End(dice.IntN(3)))
	}
	for _, e := range s.epochs {
		e.batches = slices.DeleteFunc(e.batches, func(*chain.Batch) bool { return dice.IntN(3) == 0 })
	}
}

// No server lies, and the holders and those that are down make four. A saved epoch that three liars deny
// would look the same. So the host is incomplete until one of those servers is back, and only then open.
func TestAnUnsavedBatchIsAwaitedOnlyWhileSilentServersCouldHaveIt(t *testing.T) {
	world := markedHost(t).World
	for _, c := range []struct{ holders, down disperse.Set }{{0b0001, 0b1110}, {0b0111, 0b1000}} {
		own := newScript(world, "web-1").dated(chain.Turn).begin().ahead(0, chain.More)
		own.epochs[1].lacking = disperse.Everyone &^ c.holders
		besideLiars(own, c.down).ask(t, chain.Whole, false).is(t, "incomplete; valid 1-6; unavailable 7-9")
		besideLiars(own, c.down&^oneAway).ask(t, chain.Whole, false).is(t, "open; valid 1-6; open-end 7")
	}
}
