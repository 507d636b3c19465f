package rebuild

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// These tests plant rivals on honest servers, so they are of a cluster without agreement (R37).

// onFourServers is for what a host has saved on servers 0 to 3 and on three liars, who deny it.
func onFourServers(epochs ...*epoch) {
	for _, e := range epochs {
		e.lacking = 0b1111110000
	}
}

const afterACrash = "a batch and the host's checkpoint"

// awaitedHistories returns histories in which a host has saved entries 7 to 9 after its memory was copied, and a thief
// has rivals of them. Server 0 is away, and without it the host's branch cannot be read, or cannot be shown to be saved.
func awaitedHistories(t *testing.T) map[string]*script {
	world := unmarkedHost(t).World
	histories := map[string]*script{}
	add := func(name string, write func(before, own, thief *script)) {
		before := newScript(world, "web-1").dated(chain.More)
		own, thief := before.thief(), before.thief()
		own.says = before.says
		write(before, own, thief)
		shown := before.with(own).with(thief)
		shown.silent = 0b1
		histories[name] = shown
	}
	add("two batches", func(_, own, thief *script) {
		onFourServers(own.batch(3, chain.More).epochs...)
		thief.batch(3, chain.Stop)
	})
	add("the host's batch and a saved checkpoint", func(_, own, thief *script) {
		onFourServers(own.batch(3, chain.More).epochs...)
		thief.dated(chain.Stop)
	})
	add("the host's whole epoch and a saved checkpoint", func(before, own, thief *script) {
		onFourServers(before.epochs...)
		onFourServers(own.batch(3, chain.More).epochs...)
		thief.dated(chain.Stop)
	})
	add("two saved checkpoints", func(_, own, thief *script) {
		onFourServers(own.dated(chain.Stop).epochs...)
		thief.dated(chain.Stop)
	})
	add(afterACrash, func(_, own, thief *script) {
		onFourServers(own.dated(chain.Stop).epochs...)
		thief.batch(6, chain.Stop)
	})
	add("the batch with the host's receipts", func(_, own, thief *script) {
		rest := own.begin().batch(3, chain.More).thief()
		onFourServers(rest.batch(0, chain.Stop, own.witnessed(own.epochs[1], own.Now)).epochs...)
		own.epochs = append(own.epochs, rest.epochs...)
		thief.dated(chain.Stop)
	})
	add("a fork, and a later epoch at the numbers of its awaited branch", func(_, own, thief *script) {
		other := thief.thief()
		onFourServers(own.batch(3, chain.More).epochs...)
		other.batch(0, chain.More)
		thief.batch(0, chain.More).begin().dated(chain.Stop)
		thief.epochs = append(slices.Delete(thief.epochs, 1, 2), other.epochs...)
	})
	return histories
}

// P2 and R21. Whatever is asked for, a rebuild must not present a thief's entries as final while the host's may yet come.
func TestARivalThatMayYetComeIsReportedInEveryWindow(t *testing.T) {
	for name, shown := range awaitedHistories(t) {
		t.Run(name, func(t *testing.T) {
			windows := []chain.Window{chain.Whole, numbers(7, 9), numbers(8, 8), numbers(9, 20)}
			for _, e := range shown.run(t, chain.Whole, nil).valid {
				if isThiefs(e) {
					windows = append(windows, times(e.Time.UnixMicro(), e.Time.UnixMicro()))
				}
			}
			for _, window := range windows {
				o := shown.run(t, window, nil)
				if !slices.ContainsFunc(o.Findings, isUnavailable) {
					t.Errorf("the window %v gives %v", window, o)
				}
			}

			// What was saved before the theft waits for nobody.
			if shown.epochs[0].lacking == 0 {
				shown.run(t, numbers(1, 6), nil).is(t, "intact; valid 1-6")
			}

			shown.silent = 0
			o := shown.run(t, numbers(7, 9), nil)
			if len(o.valid) > 0 || slices.ContainsFunc(o.Findings, isUnavailable) {
				t.Errorf("once the server is back, the rebuild gives %v", o)
			}
		})
	}
}

// P2 and R21. The thief's entries are exported apart, and what was saved before the theft waits for nobody.
func TestAThiefsRivalIsNotValidWhileAHolderOfTheHostsIsAway(t *testing.T) {
	for name, shown := range awaitedHistories(t) {
		if name == afterACrash {
			continue // see the next test
		}
		o := shown.run(t, numbers(7, 9), nil)
		if len(o.valid) > 0 || !slices.ContainsFunc(o.apart, isThiefs) {
			t.Errorf("%s: the host has saved 7 to 9, and the rebuild gives %v", name, o)
		}
		if shown.epochs[0].lacking == 0 && ranges(shown.run(t, chain.Whole, nil).valid[:6]) != " 1-6" {
			t.Errorf("%s: what was saved before the theft is not valid", name)
		}
	}
}

func TestWithoutAgreementAThiefsBatchPassesWhileTheEpochAfterACrashIsAwaited(t *testing.T) {
	o := awaitedHistories(t)[afterACrash].run(t, numbers(7, 9), nil)
	o.reports(t, Incomplete, "rejected-share 7; unavailable 7") // a rival of 7 to 9 may yet come
	knownbug.Expect(t, "a thief's unmarked batch is valid while the epoch after a crash is awaited", o.hasNothingOfTheThiefs)
}

// The thief leaves the index of the host's batch alone, and takes its numbers at the next.
func TestAThiefsBatchIsNotValidAtTheNumbersOfAnAwaitedOneBeforeIt(t *testing.T) {
	before := unmarkedHost(t).dated(chain.More)
	own, thief := before.thief(), before.thief()
	own.says = before.says
	onFourServers(own.batch(3, chain.More).epochs...)
	thief.batch(0, chain.More).batch(3, chain.Stop)
	thief.epochs[0].batches = thief.epochs[0].batches[1:]
	shown := before.with(own).with(thief)
	shown.run(t, numbers(1, 9), nil).is(t, "damaged; valid 1-9; inserted 7-9; 3 apart")
	shown.silent = 0b1
	shown.run(t, numbers(1, 9), nil).is(t, "incomplete; valid 1-6; unavailable 7-9; unavailable 7-9; 3 apart")
}

// The host's epoch opens, but its receipts are sealed in the next, and that is awaited.
func TestAThiefsEpochIsNotValidWhileTheHostsReceiptsAreAwaited(t *testing.T) {
	s := unmarkedHost(t).dated(chain.Turn)
	thief := s.thief().dated(chain.Stop)
	thief.epochs = thief.epochs[1:]
	s.epoch(chain.Turn).begin().batch(0, chain.Stop, s.witnessed(s.epochs[1], s.Now))
	onFourServers(s.epochs[2])
	s.epochs = slices.Insert(s.epochs, 2, thief.epochs...)
	s.silent = 0b1
	o := (&spread{script: s}).ask(t, chain.Whole, false)
	if o.Verdict != Incomplete || ranges(o.valid) != " 1-6" || o.Apart != 12 {
		t.Errorf("the rebuild gives %v", o)
	}
}

// P4. With the header key a thief signs rivals of what was saved before the theft. Three liars show them while three honest
// servers are away. He can copy the true stamp, or make one with the keys that he has, and neither withholds anything.
func TestNoAwaitedRivalWithholdsWhatWasSavedBeforeTheTheft(t *testing.T) {
	s := unmarkedHost(t).dated(chain.More)
	s.silent = 0b1110000
	later := s.thief().batch(3, chain.More).epochs[0].batches[0]
	for name, edit := range map[string]func(*chain.Batch){
		"other shares":   func(b *chain.Batch) { b.Codeword, b.Root = later.Codeword, later.Root },
		"other times":    func(b *chain.Batch) { b.MaxTime++ },
		"a close":        func(b *chain.Batch) { b.End = chain.Stop },
		"a later batch":  func(b *chain.Batch) { b.Codeword, b.Root, b.Stamp = later.Codeword, later.Root, later.Stamp },
		"another parent": func(b *chain.Batch) { b.Prev[0]++ },
		"another stamp":  func(b *chain.Batch) { b.Stamp[0]++ },
	} {
		thief := s.thief()
		for _, saved := range s.epochs[0].batches {
			rival := *saved
			edit(&rival)
			rival.Fingerprint = rival.Sum()
			rival.Signature = trust.Sign(thief.Epoch.Signer.Key, rival.Fingerprint[:])
			thief.epochs[0].batches = append(thief.epochs[0].batches, &rival)
		}
		for _, lacking := range []disperse.Set{0b0001111111, 0} {
			thief.epochs[0].lacking = lacking
			if o := s.with(thief).run(t, chain.Whole, nil); ranges(o.valid) != " 1-6" || len(o.apart) > 0 {
				t.Errorf("%s, which servers %010b lack: %v", name, lacking, o)
			}
		}
	}
}

// P2, P4 and R21. A host saves on after its memory was copied twice, and does not crash. Any of its later epochs may be
// on only four servers, of which one is away. No entry of a copy is valid at the number of one of the host's.
func TestNoCopyIsValidAtTheNumbersOfWhatIsAwaited(t *testing.T) {
	world := unmarkedHost(t).World
	endsInCrash := func(e *epoch) bool { return len(e.batches) == 0 || e.batches[len(e.batches)-1].End == chain.More }
	for seed := range uint64(150) {
		dice := rand.New(rand.NewPCG(seed, 1))
		before := newScript(world, "web-1").dated(chain.More)
		before.quick, before.silent = true, 0b1
		stolenAt := before.Tip.NextSeq
		own := before.thief()
		own.says = before.says
		own.goOn(dice, false, stolenAt)
		if slices.ContainsFunc(own.epochs[:len(own.epochs)-1], endsInCrash) {
			continue
		}
		for _, e := range own.epochs {
			if dice.IntN(3) > 0 {
				onFourServers(e)
			}
		}
		shown := before.with(own)
		for range 2 {
			thief := before.thief()
			thief.goOn(dice, true, stolenAt)
			for _, e := range thief.epochs {
				e.batches = slices.DeleteFunc(e.batches, func(*chain.Batch) bool { return dice.IntN(4) == 0 })
			}
			thief.epochs = slices.DeleteFunc(thief.epochs, func(*epoch) bool { return dice.IntN(4) == 0 })
			shown = shown.with(thief)
		}
		epochs := shown.signedEpochs()
		o := shown.fold(t, chain.Whole, nil, lastEpochOf(epochs), epochs)
		displaces := func(e Entry) bool { return isThiefs(e) && e.Seq < own.Tip.NextSeq }
		if len(o.valid) < 6 || ranges(o.valid[:6]) != " 1-6" || slices.ContainsFunc(o.valid, displaces) {
			t.Errorf("seed %d: the host has saved all below %d, and the rebuild gives %v", seed, own.Tip.NextSeq, o)
		}
	}
}

// afterACrashAndACopy returns a host that has crashed and saved entries 7 to 24 in three more epochs, and servers at which a thief has
// added entries to the epoch before the crash. The first of the three is on only four servers, of which server 0 is away.
func afterACrashAndACopy(world *fixture.World, added int) (files [][]*chain.LastSaved, servers *spread) {
	before := newScript(world, "web-1").dated(chain.More)
	own, thief := before.thief(), before.thief()
	own.says = before.says
	thief.batch(added, chain.More)
	for _, end := range []chain.End{chain.Turn, chain.Turn, chain.Stop} {
		files = append(files, own.dated(end).lastSaved())
	}
	onFourServers(own.epochs[1])
	shown := before.with(thief).with(own)
	shown.silent = 0b1
	return files, &spread{script: shown.trusting()}
}

// P2 and R21. The file may name the awaited epoch, or any that descends from it.
func TestTheReceiptsFileWithholdsAThiefsBatchWhileTheEpochAfterACrashIsAwaited(t *testing.T) {
	world := unmarkedHost(t).World
	for _, added := range []int{3, 6} {
		files, servers := afterACrashAndACopy(world, added)
		for i, file := range files {
			servers.receiptsFile, servers.silent = file, 0b1
			for window, valid := range map[chain.Window]string{chain.Whole: " 1-6 13-24", numbers(1, 6): " 1-6", numbers(8, 9): ""} {
				o := servers.ask(t, window, false)
				if ranges(o.valid) != valid || o.Verdict == Damaged {
					t.Errorf("%d entries added, file %d, window %v: the rebuild gives %v", added, i, window, o)
				}
				offline := new(outcome)
				report, err := verify(t.Context(), world.Cluster, &o.evidence, offline.each, nil)
				check(t, err)
				offline.Report = report
				if offline.String() != o.String() {
					t.Errorf("the rebuild gives %v, and its evidence %v", o, offline)
				}
			}
			servers.silent = 0
			if o := servers.ask(t, chain.Whole, false); ranges(o.valid) != " 1-24" || slices.ContainsFunc(o.valid, isThiefs) {
				t.Errorf("%d entries added, file %d: once the server is back, the rebuild gives %v", added, i, o)
			}
		}
	}
}

// R20. The thief's batch takes some of the numbers of the host's epoch, or all of them.
func TestTheAwaitedEpochAfterACrashIsNotAGap(t *testing.T) {
	world := unmarkedHost(t).World
	for _, added := range []int{3, 6} {
		_, servers := afterACrashAndACopy(world, added)
		if o := servers.ask(t, chain.Whole, false); o.Verdict != Incomplete {
			t.Errorf("7 to 12 are awaited, and the rebuild gives %v", o)
		}
	}

	// The host's epoch opens, and only the batch with its receipts is awaited.
	before := newScript(world, "web-1").dated(chain.More)
	own, thief := before.thief(), before.thief()
	own.says = before.says
	thief.batch(3, chain.More)
	own.epoch(chain.Turn).begin().batch(0, chain.Turn, own.witnessed(own.epochs[1], own.Now))
	onFourServers(own.epochs[2])
	shown := before.with(thief).with(own.dated(chain.Stop))
	shown.silent = 0b1
	if o := (&spread{script: shown}).ask(t, chain.Whole, false); lostAmong(o, 7, 13) != nil {
		t.Errorf("the receipts for 7 to 12 are awaited, and the rebuild gives %v", o)
	}
}

// P4. The twin of those histories: the batches are from before the theft, three liars show a thief's checkpoint at their numbers, and the file is
// his. It withholds them, but puts nothing in their place. They are valid without the file, and with it once the server that is away is back.
func TestAThiefsFileAndAnAwaitedCheckpointReplaceNothingFromBeforeTheTheft(t *testing.T) {
	before := unmarkedHost(t).dated(chain.More)
	thief := before.thief()
	thief.Tip.NextSeq = 4
	thief.epoch(chain.Turn).dated(chain.Stop)
	thief.epochs[1].lacking = 0b0001111111
	for _, shown := range before.with(thief).trustingOrNot() {
		servers := &spread{script: shown}
		rebuild := func(file []*chain.LastSaved, silent disperse.Set) *outcome {
			servers.receiptsFile, servers.silent = file, silent
			return servers.ask(t, numbers(1, 6), false)
		}
		for _, o := range []*outcome{rebuild(nil, 0b1), rebuild(thief.lastSaved(), 0)} {
			if ranges(o.valid) != " 1-6" || slices.ContainsFunc(o.valid, isThiefs) {
				t.Errorf("the host has saved 1 to 6 before the theft, and the rebuild gives %v", o)
			}
		}
		o := rebuild(thief.lastSaved(), 0b1)
		namesTheFile := func(f Finding) bool { return strings.Contains(f.Detail, "rebuild without it") }
		if o.Verdict != Incomplete || slices.ContainsFunc(o.valid, isThiefs) || !slices.ContainsFunc(o.Findings, namesTheFile) {
			t.Errorf("with the thief's file, the rebuild gives %v", o)
		}
		if ranges(o.valid) != " 1-3" {
			t.Errorf("only the batch that his checkpoint contests is to be withheld, and the rebuild gives %v", o)
		}
	}
}

// P2, P4 and R21. These are the histories of TestNoCopyIsValidAtTheNumbersOfWhatIsAwaited, but the host may crash, and the rebuild has its receipts file.
func TestWithTheReceiptsFileNoCopyIsValidAtTheNumbersOfWhatIsAwaited(t *testing.T) {
	world := unmarkedHost(t).World
	for seed := range uint64(50) {
		dice := rand.New(rand.NewPCG(seed, 1))
		before := newScript(world, "web-1").dated(chain.More)
		before.silent = 0b1
		stolenAt := before.Tip.NextSeq
		own := before.thief()
		own.says = before.says
		own.goOn(dice, false, stolenAt)
		for _, e := range own.epochs {
			if dice.IntN(3) > 0 {
				onFourServers(e)
			}
		}
		shown := before.with(own)
		for range 2 {
			thief := before.thief()
			thief.goOn(dice, true, stolenAt)
			for _, e := range thief.epochs {
				e.batches = slices.DeleteFunc(e.batches, func(*chain.Batch) bool { return dice.IntN(4) == 0 })
			}
			thief.epochs = slices.DeleteFunc(thief.epochs, func(*epoch) bool { return dice.IntN(4) == 0 })
			shown = shown.with(thief)
		}
		slices.SortStableFunc(shown.epochs, func(a, b *epoch) int { return int(a.checkpoint.Epoch) - int(b.checkpoint.Epoch) })
		for _, shown := range shown.trustingOrNot() {
			o := (&spread{script: shown, receiptsFile: own.lastSaved()}).ask(t, chain.Whole, false)
			displaces := func(e Entry) bool { return isThiefs(e) && e.Seq < own.Tip.NextSeq }
			if len(o.valid) < 6 || ranges(o.valid[:6]) != " 1-6" || slices.ContainsFunc(o.valid, displaces) {
				t.Errorf("seed %d: the host has saved all below %d, and the rebuild gives %v", seed, own.Tip.NextSeq, o)
			}
		}
	}
}
