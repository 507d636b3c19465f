package rebuild

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// These tests plant rivals on honest servers, so they are of a cluster without agreement (R37).

// withRivalsOnOneServer returns a host that has saved entries 1 to 24, and a copy of it whose rivals of
// the last three epochs have reached only server 0. Three liars say nothing, so those rivals are awaited.
func withRivalsOnOneServer(t *testing.T) (own *script, servers *spread) {
	own = unmarkedHost(t).dated(chain.Turn)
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
	servers.receiptsFile, servers.trustsReceipts = own.lastSaved(), true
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
func TestWithoutAgreementAThiefsFileDoesNotChooseAgainstACheckpointThatIsAwaited(t *testing.T) {
	own := unmarkedHost(t).dated(chain.Turn)
	thief := own.thief().dated(chain.Turn).dated(chain.Turn).dated(chain.Stop)
	own.dated(chain.Turn).dated(chain.Turn).dated(chain.Stop)
	thief.epochs = thief.epochs[1:]
	for _, e := range own.epochs[1:] {
		e.lacking = 0b0001111110
	}
	shown := own.with(thief)
	shown.silent = 0b1110000000
	slices.SortStableFunc(shown.epochs, func(a, b *epoch) int { return int(a.checkpoint.Epoch) - int(b.checkpoint.Epoch) })
	o := (&spread{script: shown.trusting(), receiptsFile: thief.lastSaved()}).ask(t, chain.Whole, false)
	namesTheFile := func(f Finding) bool { return strings.Contains(f.Detail, "Only the receipts file") }
	if o.Verdict != Incomplete || !slices.ContainsFunc(o.Findings, namesTheFile) {
		t.Errorf("the rebuild gives %v, which is not what it gives for the twin: %+v", o, o.Findings)
	}
	o.keepsThePast(t)

	o = (&spread{script: shown, receiptsFile: thief.lastSaved()}).ask(t, chain.Whole, false)
	if o.Verdict != Incomplete {
		t.Errorf("the host's epochs are awaited, and the rebuild gives %v", o)
	}
	o.keepsThePast(t)
	o.hasNothingOfTheThiefs(t)
}

// R20. The host's batch is on four honest servers, of which one is away. One liar shows a thief's rival of it, which
// nobody can supply. The two are sorted by their fingerprints, so the history is played until both orders are all but sure.
func TestARivalThatNobodyHoldsDoesNotMakeAnAwaitedBatchAGap(t *testing.T) {
	world := unmarkedHost(t).World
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
	s := unmarkedHost(t).dated(chain.Turn)
	thief := s.thief().dated(chain.Stop)
	s.dated(chain.Turn).dated(chain.Stop)
	onFourServers(s.epochs[1])
	file := slices.Concat(thief.lastSaved(), s.lastSaved())
	s.epochs = slices.Insert(s.epochs, 2, thief.epochs[1])
	s.silent = 0b1
	for _, s := range s.trustingOrNot() {
		o := (&spread{script: s, receiptsFile: file}).ask(t, chain.Whole, false)
		if ranges(o.valid) != " 1-6 13-18" {
			t.Errorf("the rebuild gives %v", o)
		}
	}
}

func TestSilentLiarsCanHaveOldEntriesFromAfterATheftSetApart(t *testing.T) {
	_, servers := withRivalsOnOneServer(t)
	o := servers.ask(t, chain.Whole, false)
	if len(o.valid) < 6 || ranges(o.valid[:6]) != " 1-6" || slices.ContainsFunc(o.valid, isThiefs) {
		t.Errorf("the host has saved 1 to 6 before the theft, and the rebuild gives %v", o)
	}
	if len(o.valid) != 6 || o.Apart != 18 || o.Verdict != Incomplete {
		t.Errorf("all else comes apart until the servers answer, and the rebuild gives %v", o)
	}
}

// P2 and R21. Only liars show a thief's long batch, and the host's own at that index is awaited. His must not make an insertion of the
// host's next epoch, or his own would stand alone. The host does not crash, and the thief needs no receipt.
func TestAnUnopenedBatchDoesNotClearTheWayForAThiefsEpoch(t *testing.T) {
	world := unmarkedHost(t).World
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

// R20. One liar shows only the second of a thief's batches, which starts inside the host's third.
func TestARivalThatStartsInsideAnAwaitedBatchDoesNotMakeItAGap(t *testing.T) {
	before := unmarkedHost(t).dated(chain.More)
	own, thief := before.thief(), before.thief()
	own.says = before.says
	own.batch(1, chain.More).batch(1, chain.More).batch(10, chain.Turn).dated(chain.Stop)
	onFourServers(own.epochs[0])
	rivals := thief.batch(9, chain.More).batch(1, chain.More).epochs[0]
	rivals.batches, rivals.lacking = rivals.batches[1:], 0b0111111111
	shown := before.with(own).with(thief)
	shown.silent = 0b1
	o := (&spread{script: shown}).ask(t, chain.Whole, false)
	o.is(t, "incomplete; valid 1-6 19-24; unavailable 7-18")
	o.sameOffline(t, before.World.Cluster)
}

// R20. The host's close and its next epoch are awaited. Two copies fork at a later index, and at numbers of that epoch.
func TestAForkDoesNotMakeTheNextAwaitedEpochAGap(t *testing.T) {
	before := unmarkedHost(t).dated(chain.More)
	own := before.thief()
	own.says = before.says
	onFourServers(own.batch(1, chain.Turn).dated(chain.Stop).epochs...)
	shown := before.with(own)
	for entries := range 2 {
		thief := before.thief().batch(4, chain.More).batch(1+entries, chain.More)
		thief.epochs[0].batches = thief.epochs[0].batches[1:]
		shown = shown.with(thief)
	}
	shown.silent = 0b1
	if o := shown.run(t, chain.Whole, nil); lostAmong(o, 7, 14) != nil {
		t.Errorf("7 to 13 are awaited, and the rebuild gives %v", o)
	}
}

// lostAmong returns a finding that calls one of some numbers lost, or nil.
func lostAmong(o *outcome, first, next uint64) *Finding {
	for i, f := range o.Findings {
		isLoss := f.Kind == Gap || f.Kind == Truncated || f.Kind == Altered
		if isLoss && max(f.First, first) < min(f.Last+1, next) {
			return &o.Findings[i]
		}
	}
	return nil
}

// R20. A host saves on after its memory was copied twice, and does not crash. Server 0 is away, and any of the host's later epochs may
// be on only four servers. The copies' batches have any lengths, and any number of servers show any of them.
func TestNoAwaitedNumberIsCalledLost(t *testing.T) {
	world := unmarkedHost(t).World
	for seed := range uint64(100) {
		dice := rand.New(rand.NewPCG(seed, 2))
		before := newScript(world, "web-1").dated(chain.More)
		before.quick, before.silent = seed%10 != 0, 0b1
		own := before.thief()
		own.says = before.says
		own.goOnAtAnyLength(dice)
		onFourServers(own.epochs[:1+dice.IntN(len(own.epochs))]...)
		shown := before.with(own.dated(chain.Stop))
		for range 2 {
			thief := before.thief()
			thief.goOnAtAnyLength(dice)
			for _, e := range thief.epochs {
				e.batches = slices.DeleteFunc(e.batches, func(*chain.Batch) bool { return dice.IntN(2) == 0 })
				e.lacking = []disperse.Set{0b0111111111, 0b0001111111, 0b0001101111}[dice.IntN(3)]
			}
			thief.epochs = thief.epochs[:1+dice.IntN(len(thief.epochs))]
			shown = shown.with(thief)
		}
		for i, file := range [][]*chain.LastSaved{nil, own.lastSaved(), own.lastSaved()} {
			shown.trustsReceipts = i == 1
			epochs := shown.signedEpochs()
			o := shown.fold(t, chain.Whole, file, lastEpochOf(epochs), epochs)
			if !shown.quick {
				o.sameOffline(t, world.Cluster)
			}
			for _, e := range own.epochs {
				for _, b := range e.batches {
					if e.lacking != 0 && lostAmong(o, b.FirstSeq, b.NextSeq()) != nil {
						t.Fatalf("seed %d: %d to %d are awaited, and the rebuild gives %v", seed, b.FirstSeq, b.NextSeq()-1, o)
					}
				}
			}
		}
	}
}

// goOnAtAnyLength closes the open epoch after some more batches, and may add another.
func (s *script) goOnAtAnyLength(dice *rand.Rand) {
	finishEpoch := func() {
		for range dice.IntN(4) {
			s.batch(dice.IntN(10), chain.More)
		}
		s.batch(dice.IntN(10), chain.Turn)
	}
	finishEpoch()
	if dice.IntN(2) == 0 {
		s.dated(chain.More)
		finishEpoch()
	}
}

// P1, P3 and R21. A thief's checkpoints are on one server, and name a parent that nobody has. No host can have saved anything under those.
func TestAnAwaitedCheckpointWithoutAParentWithholdsNothing(t *testing.T) {
	own := unmarkedHost(t).dated(chain.Turn)
	thief := own.thief()
	own.dated(chain.Turn).dated(chain.Stop)
	for range 2 {
		thief.Tip.Checkpoint = chain.Hash{1}
		thief.epoch(chain.Turn).epochs[len(thief.epochs)-1].lacking = 0b1111111110
	}
	thief.epochs = thief.epochs[1:]
	shown := own.with(thief)
	expect := func(silent disperse.Set, valid string, apart int) {
		shown.silent = silent
		o := shown.run(t, chain.Whole, nil)
		if o.Verdict != Incomplete || ranges(o.valid) != valid || len(o.apart) != apart || slices.ContainsFunc(o.valid, isThiefs) {
			t.Errorf("the host has saved 1 to 18, servers %010b are silent, and the rebuild gives %v", silent, o)
		}
	}
	expect(0b1110000000, " 1-18", 0)

	// Four servers are too few to show that there is no parent, or to make any unmarked entry valid.
	expect(0b1111110000, "", 18)
}

// P2 and R21. The parent of the host's awaited checkpoint has lost to a thief's batch and epoch. It is no orphan, and still withholds his.
func TestAnAwaitedCheckpointWhoseParentHasLostStillWithholds(t *testing.T) {
	before := unmarkedHost(t).dated(chain.More)
	own, thief := before.thief(), before.thief()
	own.says = before.says
	onFourServers(own.dated(chain.Turn).dated(chain.Stop).epochs...)
	thief.batch(3, chain.Turn).begin()
	thief.batch(0, chain.Turn, thief.witnessed(thief.epochs[1], thief.Now)).dated(chain.Stop)
	shown := before.with(own).with(thief)
	shown.silent = 0b1
	if o := shown.run(t, numbers(10, 18), nil); len(o.valid) > 0 {
		t.Errorf("the host has saved 10 to 18, and the rebuild gives %v", o)
	}
}

// P2 and R21. The twins that keep a rebuild from returning what opens, whether it reaches seven servers or four. In each pair the servers give
// the same answers. In one history the host has saved the epoch that opens. In the other it has saved its rival, and the epoch is a thief's.
func TestAnAwaitedRivalLooksTheSameWhoeverSignedIt(t *testing.T) {
	world := unmarkedHost(t).World
	for name, writeRival := range map[string]func(*script){
		"a checkpoint": func(s *script) { s.dated(chain.Stop) },
		"a batch":      func(s *script) { s.batch(3, chain.More) },
	} {
		for _, silent := range []disperse.Set{0b1110000000, 0b1111110000} {
			play := func(hostOpens bool) *outcome {
				before := newScript(world, "web-1").dated(chain.More)
				opens, rival := before.thief(), before.thief()
				if hostOpens {
					opens.says = before.says
				} else {
					rival.says = before.says
				}
				opens.dated(chain.Stop)
				writeRival(rival)
				for _, e := range rival.epochs {
					e.lacking = 0b0001111110
				}
				shown := before.with(opens).with(rival)
				shown.silent = silent
				return shown.run(t, chain.Whole, nil)
			}
			one, twin := play(true), play(false)
			if ranges(one.valid) != ranges(twin.valid) || slices.ContainsFunc(twin.valid, isThiefs) {
				t.Errorf("%s, and servers %010b are silent: one history gives %v, and its twin %v", name, silent, one, twin)
			}
		}
	}
}

// P2 and R21. All four honest holders of one of the host's epochs are away, and a thief's empty rival of it is accepted.
// Server 4 shows the host's next checkpoint. That is no orphan, since fewer than seven servers have denied its parent.
func TestAnAwaitedCheckpointWhoseParentMayBeAwayStillWithholds(t *testing.T) {
	own := unmarkedHost(t).dated(chain.Turn)
	thief := own.thief().begin()
	thief.batch(0, chain.Turn, thief.witnessed(thief.epochs[1], thief.Now)).dated(chain.Stop)
	own.dated(chain.Turn).dated(chain.Stop)
	onFourServers(own.epochs[1])
	own.epochs[2].lacking = 0b1111100001
	shown := own.with(thief)
	shown.silent = 0b1111
	if o := shown.run(t, chain.Whole, nil); o.Verdict != Incomplete || len(o.valid) > 0 {
		t.Errorf("the host has saved 7 to 18, and the rebuild gives %v", o)
	}
}

// All four honest holders of the host's epoch are away. Three liars deny it and serve a thief's, as does one honest server.
func TestAThiefsOldEpochIsNotValidWhileEveryHonestHolderOfTheHostsIsAway(t *testing.T) {
	own := unmarkedHost(t).dated(chain.Turn)
	thief := own.thief().dated(chain.Stop)
	thief.epochs = thief.epochs[1:]
	own.dated(chain.Stop)
	onFourServers(own.epochs[1])
	shown := own.with(thief)
	shown.silent = 0b1111
	shown.run(t, chain.Whole, nil).is(t, "incomplete; valid; unavailable 1-12; unavailable 13; 12 apart")
	shown.run(t, numbers(7, 9), nil).hasNothingOfTheThiefs(t)
}

// Promise 4. Any four servers give an honest host's old entries apart, and seven give them as valid. Marked ones need only four.
func TestOldEntriesAreValidOnlyOnTheWordOfSeven(t *testing.T) {
	s := unmarkedHost(t).dated(chain.Turn).switching().dated(chain.Stop)
	for away := range disperse.Servers - disperse.Needed + 1 {
		s.silent = disperse.Set(1)<<away - 1
		o := s.run(t, chain.Whole, nil)
		if away <= disperse.Liars {
			o.is(t, "intact; valid 1-12")
			continue
		}
		o.is(t, "incomplete; valid 7-12; unavailable 1-6; unavailable 13; 6 apart")
		for i, e := range o.apart {
			if e.Seq != uint64(i+1) || isThiefs(e) {
				t.Errorf("entry %d comes apart as %+v", i+1, e)
			}
		}
	}
}

// P2 and R21. Two copies fork at numbers above the start of the host's next epoch. That epoch takes nothing that was accepted, so it
// is no insertion, and a thief's rival of it does not stand alone. Server 0 is away, and the host does not crash.
func TestAForkAtHigherNumbersDoesNotClearTheWayForAThiefsEpoch(t *testing.T) {
	world := unmarkedHost(t).World
	for name, fork := range map[string]func(thief *script, entries int){
		"of batches": func(thief *script, entries int) { thief.batch(entries, chain.Turn).begin().batch(0, chain.Turn) },
		"of checkpoints": func(thief *script, entries int) {
			thief.begin()
			thief.batch(entries, chain.Turn, thief.witnessed(thief.epochs[1], thief.Now))
		},
	} {
		before := newScript(world, "web-1").dated(chain.More)
		own, thief, other := before.thief(), before.thief(), before.thief()
		own.says = before.says
		own.batch(1, chain.Turn).begin().batch(1, chain.Turn, own.witnessed(own.epochs[1], own.Now))
		onFourServers(own.epochs...)
		own.dated(chain.Stop)
		for i, copied := range []*script{thief, other} {
			fork(copied.batch(3, chain.More), 1+i)
			copied.epochs[0].batches = copied.epochs[0].batches[1:]
		}
		thief.Tip.NextSeq = 13
		shown := before.with(own).with(thief.dated(chain.Stop)).with(other)
		shown.silent = 0b1
		if o := shown.run(t, chain.Whole, nil); slices.ContainsFunc(o.valid, isThiefs) || ranges(o.valid) != " 1-6" {
			t.Errorf("the host has saved 7 to 14, and with a fork %s the rebuild gives %v", name, o)
		}
	}
}

// P2 and R21. The host's receipts file is from the end of an epoch, and the batch that it names is awaited. A liar shows a longer rival
// of that. It must not make an insertion of the host's next epoch, or a thief's later one would stand alone. Nobody crashes.
func TestARivalOfTheBatchInTheReceiptsFileDoesNotClearTheWayForAThiefsEpoch(t *testing.T) {
	before := unmarkedHost(t).dated(chain.More)
	own, thief := before.thief(), before.thief()
	own.says = before.says
	file := own.batch(1, chain.Turn).lastSaved()
	onFourServers(own.epochs[0])
	own.dated(chain.Stop)
	thief.batch(2, chain.Turn).begin().dated(chain.Stop)
	thief.epochs = slices.Delete(thief.epochs, 1, 2)
	thief.epochs[0].lacking = 0b0111111111
	shown := before.with(own).with(thief)
	shown.silent = 0b1
	for _, shown := range shown.trustingOrNot() {
		if o := shown.run(t, chain.Whole, file); slices.ContainsFunc(o.valid, isThiefs) || ranges(o.valid) != " 1-6 8-13" {
			t.Errorf("the host has saved 1 to 13, of which 7 is awaited, and the rebuild gives %v", o)
		}
	}
}

// P1 and R20. A copy adds two batches to an epoch that ended in a crash, and the servers show only the second.
// The host's next epoch has the numbers of the first, and all ten servers hold that. So they are part of the fork, and no gap.
func TestAThiefsBatchAtHigherNumbersDoesNotMakeASavedEpochAGap(t *testing.T) {
	own := unmarkedHost(t).dated(chain.More)
	thief := own.thief().batch(3, chain.More).batch(1, chain.More)
	thief.epochs[0].batches = thief.epochs[0].batches[1:]
	shown := own.dated(chain.Stop).with(thief)
	for _, w := range []chain.Window{chain.Whole, numbers(7, 8)} {
		o := shown.run(t, w, nil)
		for seq := uint64(7); seq <= min(12, w.To); seq++ {
			if fault := o.faultAt(seq, false); fault != "" || lostAmong(o, seq, seq+1) != nil {
				t.Errorf("entry %d was saved, and the rebuild gives %v", seq, o)
			}
		}
	}
}

// R20. The host's checkpoint is awaited, and two copies' rivals of it fork at higher numbers. The host's next epoch lies before those.
func TestAForkOfCheckpointsDoesNotMakeAGapOfWhatFollowsAnAwaitedOne(t *testing.T) {
	own := unmarkedHost(t).dated(chain.Turn)
	copies := []*script{own.thief(), own.thief()}
	onFourServers(own.dated(chain.Turn).dated(chain.Stop).epochs[1])
	shown := own
	for _, thief := range copies {
		thief.Tip.NextSeq = 20
		shown = shown.with(thief.dated(chain.Stop))
	}
	shown.silent = 0b1
	if o := shown.run(t, chain.Whole, nil); lostAmong(o, 7, 19) != nil || ranges(o.valid) != " 1-6" {
		t.Errorf("the host has saved 7 to 18, and the rebuild gives %v", o)
	}
}
