package rebuild

import (
	"slices"
	"strings"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// withRivalsOnOneServer returns a host that has saved entries 1 to 24, and a copy of it whose rivals of
// the last three epochs have reached only server 0. Three liars say nothing, so those rivals are awaited.
func withRivalsOnOneServer(t *testing.T) (own *script, servers *spread) {
	own = host(t).dated(chain.Turn)
	thief := own.thief().epoch(chain.Turn).epoch(chain.Turn).epoch(chain.Stop)
	own.dated(chain.Turn).dated(chain.Turn).dated(chain.Stop)
	thief.epochs = thief.epochs[1:]
	for _, e := range thief.epochs {
		e.lacking = 0b1111111110
	}
	shown := own.with(thief)
	shown.silent = 0b1110000000
	slices.SortStableFunc(shown.epochs, func(a, b *epoch) int { return int(a.checkpoint.Epoch) - int(b.checkpoint.Epoch) })
	return own, &spread{script: shown}
}

// P1 and R21. Such rivals would lose to the file even if they had receipts, so there is nothing to wait for.
func TestAnAwaitedCheckpointWithholdsNothingThatTheReceiptsFileChooses(t *testing.T) {
	own, servers := withRivalsOnOneServer(t)
	servers.receiptsFile = own.lastSaved()
	o := servers.ask(t, chain.Whole, false)
	if ranges(o.valid) != " 1-24" || slices.ContainsFunc(o.valid, isThiefs) {
		t.Errorf("the host has saved 1 to 24, and the rebuild gives %v", o)
	}
	namesTheFile := func(f Finding) bool { return strings.Contains(f.Detail, "Only the receipts file") }
	if !slices.ContainsFunc(o.Findings, namesTheFile) {
		t.Errorf("no finding says that the file has decided: %+v", o.Findings)
	}
	o.sameOffline(t, own.World.Cluster)
}

// P2 and R21. The twin of that history, which looks the same to a rebuild. The three silent servers are honest, and with server 0 they
// hold what the host has saved. Three of the other six lie. The thief has stale receipts (R36), and the file is his.
func TestAThiefsFileDoesNotChooseAgainstACheckpointThatIsAwaited(t *testing.T) {
	own := host(t).dated(chain.Turn)
	thief := own.thief().dated(chain.Turn).dated(chain.Turn).dated(chain.Stop)
	own.dated(chain.Turn).dated(chain.Turn).dated(chain.Stop)
	thief.epochs = thief.epochs[1:]
	for _, e := range own.epochs[1:] {
		e.lacking = 0b0001111110
	}
	shown := own.with(thief)
	shown.silent = 0b1110000000
	slices.SortStableFunc(shown.epochs, func(a, b *epoch) int { return int(a.checkpoint.Epoch) - int(b.checkpoint.Epoch) })
	o := (&spread{script: shown, receiptsFile: thief.lastSaved()}).ask(t, chain.Whole, false)
	if o.Verdict == Intact {
		t.Errorf("the host's epochs are awaited, and the rebuild gives %v", o)
	}
	knownbug.Expect(t, "a thief's receipts file makes his epochs valid while the host's are awaited", func(t testing.TB) {
		if ranges(o.valid) != " 1-6" {
			t.Errorf("the thief has signed rivals of 7 to 24, and the rebuild gives %v", o)
		}
	})
}

// R20. The host's batch is on four honest servers, of which one is away. One liar shows a thief's rival of it, which
// nobody can supply. The two are sorted by their fingerprints, so the history is played until both orders are all but sure.
func TestARivalThatNobodyHoldsDoesNotMakeAnAwaitedBatchAGap(t *testing.T) {
	world := host(t).World
	for range 30 {
		before := newScript(world, "web-1").dated(chain.More)
		own, thief := before.thief(), before.thief()
		own.says = before.says
		own.batch(3, chain.Turn).dated(chain.Stop)
		own.epochs[0].lacking = 0b1111110000
		thief.batch(3, chain.Turn).epochs[0].lacking = 0b0111111111
		shown := before.with(own).with(thief)
		shown.silent = 0b1
		o := (&spread{script: shown}).ask(t, chain.Whole, false)
		isAwaited := func(f Finding) bool { return f.Kind == Unavailable && f.First == 7 && f.Last == 9 }
		if o.Verdict != Incomplete || !slices.ContainsFunc(o.Findings, isAwaited) {
			t.Fatalf("7 to 9 come back with the server that is away, and the rebuild gives %v", o)
		}
		o.sameOffline(t, world.Cluster)
	}
}

// The host's checkpoint is awaited, and a thief's receipts, which name his rival, have been joined to the host's later ones.
func TestACheckpointThatTheReceiptsFileDescendsFromIsStillAwaited(t *testing.T) {
	s := host(t).dated(chain.Turn)
	thief := s.thief().dated(chain.Stop)
	s.dated(chain.Turn).dated(chain.Stop)
	onFourServers(s.epochs[1])
	file := slices.Concat(thief.lastSaved(), s.lastSaved())
	s.epochs = slices.Insert(s.epochs, 2, thief.epochs[1])
	s.silent = 0b1
	o := (&spread{script: s, receiptsFile: file}).ask(t, chain.Whole, false)
	if ranges(o.valid) != " 1-6 13-18" {
		t.Errorf("the rebuild gives %v", o)
	}
}

func TestSilentLiarsDoNotWithholdWhatAHostSavesAfterATheft(t *testing.T) {
	_, servers := withRivalsOnOneServer(t)
	o := servers.ask(t, chain.Whole, false)
	if len(o.valid) < 6 || ranges(o.valid[:6]) != " 1-6" || slices.ContainsFunc(o.valid, isThiefs) {
		t.Errorf("the host has saved 1 to 6 before the theft, and the rebuild gives %v", o)
	}
	knownbug.Expect(t, "a thief's checkpoints on one server, and three silent liars, withhold what a host saves after the theft", func(t testing.TB) {
		if ranges(o.valid) != " 1-24" {
			t.Errorf("the host has saved 1 to 24, and the rebuild gives %v", o)
		}
	})
}

// P2 and R21. Only liars show a thief's long batch, and the host's own at that index is awaited. His must not make an insertion of the
// host's next epoch, or his own would stand alone. The host does not crash, and the thief needs no receipt.
func TestAnUnopenedBatchDoesNotClearTheWayForAThiefsEpoch(t *testing.T) {
	world := host(t).World
	for name, write := range map[string]func(own, thief *script){
		"the next epoch is awaited": func(own, thief *script) {
			onFourServers(own.dated(chain.Stop).epochs...)
			thief.epoch(chain.Stop)
		},
		"an empty epoch is awaited, and the one after it is saved": func(own, thief *script) {
			own.begin().batch(0, chain.Turn, own.witnessed(own.epochs[1], own.Now))
			onFourServers(own.epochs...)
			own.dated(chain.Stop)
			thief.begin().dated(chain.Stop)
			thief.epochs = slices.Delete(thief.epochs, 1, 2)
		},
	} {
		before := newScript(world, "web-1").dated(chain.More)
		own, thief := before.thief(), before.thief()
		own.says = before.says
		write(own.batch(3, chain.Turn), thief.batch(4, chain.Turn))
		shown := before.with(own).with(thief)
		shown.silent = 0b1
		for _, liars := range []disperse.Set{0b1110000000, 0b1000000000} {
			thief.epochs[0].lacking = disperse.Everyone &^ liars
			if o := shown.run(t, chain.Whole, nil); o.Verdict != Incomplete || ranges(o.valid) != " 1-6" {
				t.Errorf("%s, and servers %010b show the batch: the host has saved 1 to 15, and the rebuild gives %v", name, liars, o)
			}
		}
	}
}
