package rebuild

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/proof"
)

// These tests plant rivals on honest servers, so they are of a cluster without agreement (R37).

// Of the seven servers that saved epoch 2, three forgot it and three are down.
// A rival that the rest took must not turn it into a gap (R20).
func TestAForkLosesNothingThatIsAwaited(t *testing.T) {
	s := unmarkedHost(t).epoch(chain.Stop)
	thief := s.thief().begin().batch(2, chain.Stop)
	s.epoch(chain.Stop).epochs[1].lacking = 0b1110000111
	s.silent = 0b1110000
	s.run(t, chain.Whole, nil).is(t, "incomplete; valid 1-6; unavailable 7-12")
	s.with(thief).run(t, numbers(8, 99), nil).is(t, "damaged; valid; fork 8-8; unavailable 9-12; 1 apart")
	s.begin()
	s.batch(3, chain.Stop, s.witnessed(s.epochs[2], s.Now))
	s.with(thief).run(t, numbers(9, 14), nil).is(t, "incomplete; valid 13-14; unavailable 9-12")
	s.silent, s.epochs[1].lacking = 0, 0b1111110111
	s.with(thief).run(t, numbers(9, 14), nil).is(t, "damaged; valid 13-14; gap 9-12")
}

// Receipts may be stale, so where they end is not where the loss ends (R22).
func TestDamageAtTheTailLeavesTheEndOpen(t *testing.T) {
	s := unmarkedHost(t).epoch(chain.Stop).begin().batch(3, chain.More)
	stale := s.lastSaved()
	s.batch(0, chain.More)
	empty := s.lastSaved()
	s.batch(3, chain.Stop)
	cut := s.without(at(2, 0))
	cut.run(t, chain.Whole, stale).is(t, "damaged; valid 1-6; truncated 7-9; open-end 10")
	cut.run(t, numbers(2, 9), stale).is(t, "damaged; valid 2-6; truncated 7-9")
	cut.run(t, chain.Whole, s.lastSaved()).is(t, "damaged; valid 1-6; truncated 7-12")
	s.without(at(2, 2), at(2, 3)).run(t, chain.Whole, empty).is(t, "damaged; valid 1-9; stopped 7; truncated 10; open-end 10")

	// One server still shows the stop, but nothing names the entries just before it.
	s.epochs[1].lacking = 0b1111111110
	s.run(t, chain.Whole, stale).is(t, "damaged; valid 1-6; truncated 7-9; open-end 10")

	s.epochs[1].lacking, s.epochs[1].rotten = 0, true
	s.run(t, chain.Whole, nil).is(t, "damaged; valid 1-6; stopped 7; altered 7-12")
	s.without(at(2, 3)).run(t, chain.Whole, nil).is(t, "damaged; valid 1-6; stopped 7; altered 7-9; open-end 10")
}

// The epochs before the fork's receipts were sealed while no server could be
// reached. The note is found however far on it is, and whatever the window (R21).
func TestALaterNoteSettlesAFork(t *testing.T) {
	for _, c := range []struct {
		distance int
		onRival  bool
	}{{1, false}, {2, false}, {40, false}, {3, true}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			w, listeners := listenWithoutAgreement(t)
			s := newScript(w, "web-1")
			s.Now = time.Now().Add(-time.Minute).UnixMicro()
			thief := s.epoch(chain.Turn).thief().epoch(chain.Turn)
			thief.epochs = thief.epochs[1:]
			s.epoch(chain.Turn)
			junk, note := s.witnessed(s.epochs[1], s.Now), s.witnessed(s.epochs[1], s.Now)
			junk.Witnessed[0].Receipts[0].Time++
			carrier := s
			if c.onRival {
				carrier = thief
			}
			for i := 1; i < c.distance; i++ {
				carrier.begin().batch(0, chain.Turn, junk)
			}
			carrier.begin().batch(0, chain.Stop, note)
			v := s.with(thief).serve(t, w.Cluster, listeners)

			sealed := time.UnixMicro(s.epochs[1].checkpoint.Time)
			v.outcome(t, Request{From: 8, To: 9}, nil).is(t, "damaged; valid 8-9; inserted 8-9; 2 apart")
			v.outcome(t, Request{Since: sealed, Until: sealed.Add(2 * time.Millisecond)}, nil).is(t, "damaged; valid 7-8; inserted 7-12; 2 apart")
			want := "damaged; valid 1-12; inserted 7-12; 6 apart"
			if c.onRival {
				want = "damaged; valid 1-12; inserted 7-12; inserted 13; open-end 13; 6 apart"
			}
			v.outcome(t, Request{}, nil).is(t, want)
		})
	}
}

// One batch carries the receipts of several forked epochs.
func TestOneLaterBatchSettlesManyForks(t *testing.T) {
	w, listeners := listenWithoutAgreement(t)
	s := newScript(w, "web-1")
	s.Now = time.Now().Add(-time.Minute).UnixMicro()
	thief := s.epoch(chain.Turn).thief()
	var notes chain.Notes
	for i := range 5 {
		thief.epoch(chain.Turn)
		s.epoch(chain.Turn)
		notes.Witnessed = append(notes.Witnessed, s.witnessed(s.epochs[i+1], s.Now).Witnessed...)
	}
	thief.epochs = thief.epochs[1:]
	v := s.epoch(chain.Turn).begin().batch(3, chain.Stop, notes).with(thief).serve(t, w.Cluster, listeners)
	v.outcome(t, Request{}, nil).is(t, "damaged; valid 1-45; inserted 7-36; 30 apart")
	v.outcome(t, Request{From: 20, To: 26}, nil).is(t, "damaged; valid 20-26; inserted 20-26; 7 apart")
}

// A host's memory is copied. The host crashes and writes on, and the copy then adds
// a batch to the epoch that has no close, with the numbers of saved entries (R21).
// The next test has the same history with the parts exchanged, so only the host's receipts file can settle it.
func TestWithoutAgreementACopyForksTheEpochAfterACrash(t *testing.T) {
	w, listeners := listenWithoutAgreement(t)
	s := newScript(w, "web-1")
	s.Now = time.Now().Add(-time.Minute).UnixMicro()
	s.dated(chain.More)
	copied := s.thief().batch(4, chain.More)
	unsaved := *s.thief().epoch(chain.Stop)
	s.dated(chain.Turn).dated(chain.Stop)
	s.with(copied).run(t, chain.Whole, nil).is(t, "damaged; valid 1-6 13-18; fork 7-12; 10 apart")

	// With fewer than four servers behind it, the batch is a header and no more.
	copied.epochs[0].lacking = 0b1111111000
	s.with(copied).run(t, chain.Whole, nil).is(t, "open; valid 1-18; rejected-share 7-10; open-end 7")

	// While a fourth server may yet supply it, it could be the one that was saved.
	awaited := s.with(copied)
	copied.epochs[0].lacking, awaited.silent = 0b1111110000, 0b1
	awaited.run(t, chain.Whole, nil).is(t, "incomplete; valid 1-6 13-18; unavailable 7; unavailable 7-12; unavailable 7-12; 6 apart")

	// Without seven receipts, a later epoch overrules nothing.
	copied.epochs[0].lacking = 0
	shown := s.with(copied).without(at(3, 0))
	shown.epochs[1] = unsaved.epochs[1]
	if o := shown.run(t, chain.Whole, nil); o.String() != "damaged; valid 1-10; inserted 7-12; open-end 11; 6 apart" {
		t.Errorf("an epoch that was not saved gives %v", o)
	}

	s.epochs[0].batches = append(s.epochs[0].batches, copied.epochs[0].batches...)
	o := s.serve(t, w.Cluster, listeners).outcome(t, Request{Receipts: s.lastSaved()[0].PEM(), TrustReceipts: true}, nil)
	o.is(t, "damaged; valid 1-18; inserted 7-10; open-end 7; 4 apart")
}

// The host saves 7 to 10 and dies. The thief has two epochs with seven receipts each, the first of them by a stale one (R36).
func TestASavedCheckpointDoesNotOverruleABatchThatMayHaveBeenSaved(t *testing.T) {
	s := unmarkedHost(t).dated(chain.More)
	thief := s.thief().dated(chain.Turn)
	s.batch(4, chain.More)
	s.with(thief).run(t, chain.Whole, nil).is(t, "damaged; valid 1-6; fork 7-12; open-end 13; 10 apart")

	thief.dated(chain.Stop)
	if o := s.with(thief).run(t, chain.Whole, nil); o.String() != "damaged; valid 1-6 13-18; fork 7-12; 10 apart" {
		t.Errorf("with one more epoch the rebuild gives %v", o)
	}
}

// The thief adds to an epoch that ended in a crash. He has also saved a checkpoint that follows a part
// of his addition, by a stale receipt. That must not stand in for the host's own, which starts lower.
func TestTheLowestSavedCheckpointContestsACopysBatches(t *testing.T) {
	world := unmarkedHost(t).World
	for range 8 { // checkpoints are in the order of their hashes
		s := newScript(world, "web-1").dated(chain.More)
		thief := s.thief().batch(2, chain.More)
		second := thief.thief().dated(chain.Stop)
		thief.batch(2, chain.More)
		s.dated(chain.Stop)
		s.with(thief).with(second).run(t, chain.Whole, nil).is(t, "damaged; valid 1-6; fork 7-14; open-end 15; 16 apart")
	}
}

// A copy adds to an epoch that ended in a crash. The epoch after it has no entries, and ends before its receipts
// come. They are sealed further on, and still keep the copy's batch from being valid.
func TestWithoutAgreementLateReceiptsOfAnEmptyEpochMakeAFork(t *testing.T) {
	for _, distance := range []int{1, 5} {
		t.Run(fmt.Sprint(distance, " epochs late"), func(t *testing.T) {
			w, listeners := listenWithoutAgreement(t)
			s := newScript(w, "web-1")
			s.Now = time.Now().Add(-time.Minute).UnixMicro()
			copied := s.dated(chain.More).thief().batch(4, chain.More)
			for range distance {
				s.begin().batch(0, chain.Turn)
			}
			s.begin()
			s.batch(3, chain.More, s.witnessed(s.epochs[1], s.Now))
			s.batch(3, chain.Stop, s.witnessed(s.epochs[distance+1], s.Now))

			// The servers hold the copy's batch beside the host's own, under one checkpoint.
			s.epochs[0].batches = append(s.epochs[0].batches, copied.epochs[0].batches...)
			v := s.serve(t, w.Cluster, listeners)
			v.outcome(t, Request{}, nil).is(t, "damaged; valid 1-6; fork 7-10; fork 7; fork 7-12; open-end 13; 10 apart")
			v.outcome(t, Request{From: 8, To: 9}, nil).is(t, "damaged; valid; fork 8-9; open-end 13; 4 apart")

			file := s.lastSaved()[0].PEM()
			v.outcome(t, Request{Receipts: file, TrustReceipts: true}, nil).is(t, "damaged; valid 1-12; inserted 7-10; open-end 7; 4 apart")
			v.outcome(t, Request{From: 8, To: 9, Receipts: file, TrustReceipts: true}, nil).is(t, "damaged; valid 8-9; inserted 8-9; 2 apart")
		})
	}
}

// A copy adds to two epochs that ended in a crash. The first addition claims the window too,
// so the walk begins there, and one of its steps ends with the second. The epoch after that
// must still be read, since only its checkpoint shows whose the numbers are (R21).
func TestAWindowThatEndsInACopysBatchIsCheckedAgainstTheNextEpoch(t *testing.T) {
	w, listeners := listenWithoutAgreement(t)
	s := newScript(w, "web-1")
	s.Now = time.Now().Add(-time.Minute).UnixMicro()
	decoy := s.dated(chain.More).thief()
	copied := s.dated(chain.Turn).dated(chain.More).thief()
	decoy.Now = copied.Now - 12_000
	decoy.batch(16, chain.More)
	since := time.UnixMicro(copied.Now + 2000)
	copied.batch(4, chain.Turn)
	s.dated(chain.Turn).dated(chain.Stop)
	s.epochs[0].batches = append(s.epochs[0].batches, decoy.epochs[0].batches...)
	s.epochs[2].batches = append(s.epochs[2].batches, copied.epochs[0].batches...)
	v := s.serve(t, w.Cluster, listeners)

	for name, request := range map[string]Request{
		"whole":     {},
		"by number": {From: 20, To: 21},
		"by time":   {Since: since, Until: since.Add(time.Millisecond)},
	} {
		o := v.outcome(t, request, nil)
		if slices.ContainsFunc(o.valid, isThiefs) {
			t.Errorf("%s, the copy's entries are valid: %v", name, o)
		}
		if !slices.ContainsFunc(o.apart, isThiefs) {
			t.Errorf("%s, the copy's entries are not set apart: %v", name, o)
		}
	}
}

func isThiefs(e Entry) bool { return bytes.HasPrefix(e.Data, []byte("thief")) }

// A copy of the host has filled the room for an epoch, so that the host's large batch is left shut and its own small rival is not.
func TestARivalDoesNotWinBecauseTheHostsBatchIsShut(t *testing.T) {
	s := unmarkedHost(t).begin().batch(3, chain.More)
	thief := s.thief().batch(3, chain.More)
	s.batch(3, chain.More)
	fold := func(receipts []*chain.LastSaved) *outcome {
		epochs := s.with(thief).signedEpochs()
		for _, b := range epochs[0].Branches[0].Batches {
			if b.Fingerprint == s.Tip.Batch {
				*b = proof.Batch{SignedHeader: b.SignedHeader, Lack: proof.Spoiled, Shut: true}
			}
		}
		o := s.trusting().fold(t, chain.Whole, receipts, 1, epochs)
		o.sameOffline(t, s.World.Cluster)
		return o
	}
	fold(nil).is(t, "damaged; valid 1-3; fork 4-6; open-end 7; 3 apart")
	fold(s.lastSaved()).is(t, "damaged; valid 1-3; inserted 4-6; altered 4-6; open-end 7; 3 apart")
}

// A host runs on for some epochs after its memory was copied. Its receipts file names only the last of those, and
// must still settle all that the copy has signed, even checkpoints that have seven receipts by a stale one (R21, R36).
func TestALaterReceiptsFileSettlesWhatACopyHasSigned(t *testing.T) {
	for name, c := range map[string]struct {
		sign func(thief *script)
		want string
	}{
		"a rival batch": {
			sign: func(thief *script) { thief.batch(2, chain.More) },
			want: "damaged; valid 1-33; inserted 7-8; 2 apart",
		},
		"a saved checkpoint that takes the numbers": {
			sign: func(thief *script) { thief.dated(chain.Stop) },
			want: "damaged; valid 1-33; inserted 7-12; 6 apart",
		},
		"three saved epochs after a close of its own": {
			sign: func(thief *script) { thief.batch(3, chain.Turn).dated(chain.Turn).dated(chain.Turn).dated(chain.Stop) },
			want: "damaged; valid 1-33; inserted 7-27; 21 apart",
		},
	} {
		for _, receiptsAreLate := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, with late receipts: %v", name, receiptsAreLate), func(t *testing.T) {
				w, listeners := listenWithoutAgreement(t)
				s := newScript(w, "web-1")
				s.Now = time.Now().Add(-time.Minute).UnixMicro()
				thief := s.dated(chain.More).thief()
				c.sign(thief)
				s.batch(3, chain.Turn)
				var late chain.Notes
				for range 3 {
					if receiptsAreLate {
						s.epoch(chain.Turn)
						late.Witnessed = append(late.Witnessed, s.witnessed(s.epochs[len(s.epochs)-1], s.Now).Witnessed...)
					} else {
						s.dated(chain.Turn)
					}
				}
				s.begin()
				s.batch(3, chain.More, late).batch(3, chain.Stop, s.witnessed(s.epochs[4], s.Now))
				file := s.lastSaved()[0].PEM()

				s.epochs[0].batches = append(s.epochs[0].batches, thief.epochs[0].batches...)
				s.epochs = append(s.epochs, thief.epochs[1:]...)
				v := s.serve(t, w.Cluster, listeners)
				v.outcome(t, Request{Receipts: file, TrustReceipts: true}, nil).is(t, c.want)
				for _, seq := range []uint64{8, 11, 20} {
					o := v.outcome(t, Request{From: seq, To: seq, Receipts: file, TrustReceipts: true}, nil)
					if len(o.valid) != 1 || string(o.valid[0].Data) != fmt.Sprint("entry ", seq) {
						t.Errorf("entry %d alone gives %v", seq, o)
					}
				}
			})
		}
	}
}

// The checkpoints are followed back in steps, and a thief's receipts for a far epoch must not end that early.
func TestAReceiptsFileSettlesAForkHundredsOfEpochsBefore(t *testing.T) {
	w, listeners := listenWithoutAgreement(t)
	s := newScript(w, "web-1")
	s.Now = time.Now().Add(-10 * time.Minute).UnixMicro()
	thief := s.dated(chain.More).thief().batch(2, chain.More)
	s.batch(3, chain.Turn).dated(chain.Turn)
	for range 270 {
		s.begin().batch(0, chain.Turn)
	}
	file := s.dated(chain.Stop).lastSaved()[0].PEM()
	far := s.thief()
	for range 270 {
		far.Begin()
	}
	file = append(file, far.dated(chain.Stop).lastSaved()[0].PEM()...)

	s.epochs[0].batches = append(s.epochs[0].batches, thief.epochs[0].batches...)
	v := s.serve(t, w.Cluster, listeners)
	v.outcome(t, Request{From: 7, To: 9, Receipts: file, TrustReceipts: true}, nil).is(t, "damaged; valid 7-9; inserted 7-8; 2 apart")
}

// The file of a stolen host may be the thief's. He can get receipts for an epoch that descends from whatever he
// likes, since servers compare only numbers. It must not help a rival of what was saved before the theft (P4, R21).
func TestAThiefsReceiptsFileDoesNotHelpARivalOfThePast(t *testing.T) {
	w, listeners := listenWithoutAgreement(t)
	s := newScript(w, "web-1")
	s.Now = time.Now().Add(-time.Minute).UnixMicro()
	thief := s.dated(chain.Turn).thief() // with a checkpoint key that an old disk has kept
	s.dated(chain.More)
	thief.epoch(chain.Turn).begin()
	thief.batch(0, chain.Stop, thief.witnessed(thief.epochs[2], thief.Now))
	file := thief.lastSaved()[0].PEM()
	thief.epochs = thief.epochs[1:]
	o := s.with(thief).serve(t, w.Cluster, listeners).outcome(t, Request{Receipts: file, TrustReceipts: true}, nil)
	o.is(t, "damaged; valid 1-12; inserted 7-12; gap 13; 6 apart")
}

// A host saves 7 to 9 after its memory was copied, and dies. The thief's rival is on four servers, of which one is honest.
// No server compares a batch with the one before it, so all seven receipts for his next batch are true (R9).
func besideAThiefsSavedBatch(t *testing.T) (s, thief *script) {
	s = unmarkedHost(t).dated(chain.More)
	thief = s.thief().batch(3, chain.More).batch(3, chain.More)
	return s.batch(3, chain.More), thief
}

// The investigator has joined a copy of the host's receipts file to the one that the thief has left on its disk.
func TestAThiefsReceiptsDoNotOverrideTheHostsInAJoinedFile(t *testing.T) {
	s, thief := besideAThiefsSavedBatch(t)
	both := s.with(thief)
	for _, file := range [][]*chain.LastSaved{
		slices.Concat(s.lastSaved(), thief.lastSaved()),
		slices.Concat(thief.lastSaved(), s.lastSaved()),
	} {
		both.trusting().run(t, numbers(1, 9), file).is(t, "damaged; valid 1-9; inserted 7-9; 3 apart")
		both.run(t, numbers(1, 9), file).is(t, "damaged; valid 1-6; fork 7-9; open-end 13; 6 apart")
	}
}

// As above, but the host has closed the epoch, and its file is of the next. Neither file names a rival, so it is a fork.
func TestJoinedFilesThatDescendFromTwoRivalsLeaveAFork(t *testing.T) {
	w, listeners := listenWithoutAgreement(t)
	s := newScript(w, "web-1")
	s.Now = time.Now().Add(-time.Minute).UnixMicro()
	thief := s.dated(chain.More).thief().batch(2, chain.More).batch(1, chain.More)
	hosts := s.batch(3, chain.Turn).dated(chain.Stop).lastSaved()[0].PEM()
	thiefs := thief.lastSaved()[0].PEM()
	s.epochs[0].batches = append(s.epochs[0].batches, thief.epochs[0].batches...)
	v := s.serve(t, w.Cluster, listeners)
	for _, file := range [][]byte{slices.Concat(hosts, thiefs), slices.Concat(thiefs, hosts)} {
		v.outcome(t, Request{Receipts: file, TrustReceipts: true}, nil).is(t, "damaged; valid 1-6 10-15; fork 7-9; 6 apart")
	}
}

func (o *outcome) hasNothingOfTheThiefs(t testing.TB) {
	t.Helper()
	if slices.ContainsFunc(o.valid, isThiefs) {
		t.Errorf("the thief's entries are valid: %v", o)
	}
}

// reports checks the verdict and all the findings, whichever entries are valid.
func (o *outcome) reports(t *testing.T, verdict Verdict, findings string) {
	t.Helper()
	if want := fmt.Sprintf("%s; valid%s; %s", verdict, ranges(o.valid), findings); o.String() != want {
		t.Errorf("\ngot  %v\nwant %s", o, want)
	}
}

// keepsThePast checks the six entries that the host has saved before the theft.
func (o *outcome) keepsThePast(t *testing.T) {
	t.Helper()
	if len(o.valid) < 6 || ranges(o.valid[:6]) != " 1-6" || slices.ContainsFunc(o.valid[:6], isThiefs) {
		t.Errorf("the host has saved 1 to 6 before the theft, and the rebuild gives %v", o)
	}
}

// warnsThatTheFileHasDecided is the least that has to hold if an investigator vouches for a file, whoever has left it.
func (o *outcome) warnsThatTheFileHasDecided(t *testing.T, findings string, validOrApart int) {
	t.Helper()
	o.reports(t, Damaged, findings)
	namesTheFile := func(f Finding) bool { return strings.Contains(f.Detail, "Only the receipts file") }
	if !slices.ContainsFunc(o.Findings, namesTheFile) || slices.ContainsFunc(o.apart, isThiefs) || len(o.valid)+len(o.apart) != validOrApart {
		t.Errorf("\ngot  %v\nwant %d entries, with the host's apart\nfindings: %+v", o, validOrApart, o.Findings)
	}
}

func TestWithoutAgreementAThiefsReceiptsFileDoesNotChooseHisRival(t *testing.T) {
	s, thief := besideAThiefsSavedBatch(t)
	s.with(thief).run(t, numbers(7, 9), nil).is(t, "damaged; valid; fork 7-9; open-end 13; 6 apart")
	s.with(thief).run(t, numbers(7, 9), thief.lastSaved()).is(t, "damaged; valid; fork 7-9; open-end 13; 6 apart")
	o := s.with(thief).trusting().run(t, numbers(7, 9), thief.lastSaved())
	o.warnsThatTheFileHasDecided(t, "inserted 7-9; 3 apart", 6)
}

// The thief's file is of a later epoch, which he has saved. It descends from his rival, and so stands for that too.
func TestWithoutAgreementAThiefsLaterReceiptsFileDoesNotChooseHisRival(t *testing.T) {
	w, listeners := listenWithoutAgreement(t)
	s := newScript(w, "web-1")
	s.Now = time.Now().Add(-time.Minute).UnixMicro()
	thief := s.dated(chain.More).thief().batch(3, chain.Turn).dated(chain.Stop)
	s.batch(3, chain.More)
	s.epochs[0].batches = append(s.epochs[0].batches, thief.epochs[0].batches...)
	s.epochs = append(s.epochs, thief.epochs[1])
	v := s.serve(t, w.Cluster, listeners)
	v.outcome(t, Request{From: 7, To: 9}, nil).is(t, "damaged; valid; fork 7-9; 6 apart")
	v.outcome(t, Request{From: 7, To: 9, Receipts: thief.lastSaved()[0].PEM()}, nil).is(t, "damaged; valid; fork 7-9; 6 apart")
	o := v.outcome(t, Request{From: 7, To: 9, Receipts: thief.lastSaved()[0].PEM(), TrustReceipts: true}, nil)
	o.warnsThatTheFileHasDecided(t, "inserted 7-9; 3 apart", 6)
}

// The thief's file names a batch that no server shows, with a stale receipt (R36). It takes the numbers of the epoch that
// the host saved after a crash, and whose receipts it sealed two epochs later.
func TestWithoutAgreementAThiefsReceiptsFileForksASavedEpoch(t *testing.T) {
	w, listeners := listenWithoutAgreement(t)
	s := newScript(w, "web-1")
	s.Now = time.Now().Add(-time.Minute).UnixMicro()
	file := s.dated(chain.More).thief().batch(2, chain.More).lastSaved()[0].PEM()
	s.epoch(chain.Turn).dated(chain.Turn).begin()
	s.batch(3, chain.More, s.witnessed(s.epochs[1], s.Now)).batch(3, chain.Stop, s.witnessed(s.epochs[3], s.Now))
	v := s.serve(t, w.Cluster, listeners)
	v.outcome(t, Request{}, nil).is(t, "open; valid 1-24; open-end 7")
	o := v.outcome(t, Request{Receipts: file, TrustReceipts: true}, nil)
	o.warnsThatTheFileHasDecided(t, "inserted 7-12; gap 7-12; 6 apart", 24)
	o.keepsThePast(t)
	o = v.outcome(t, Request{Receipts: file}, nil).is(t, "damaged; valid 1-6 13-24; fork 7-12; 6 apart")
	knownbug.Expect(t, "a thief's receipts file forks an unmarked epoch that was saved", func(t testing.TB) {
		if ranges(o.valid) != " 1-24" {
			t.Errorf("the host has saved 1 to 24, and the rebuild gives %v", o)
		}
	})
}

// The file is believed on the investigator's word, so a finding says when nothing else has decided between rivals.
func TestAFindingSaysThatTheReceiptsFileHasDecided(t *testing.T) {
	// Each history begins after entry 6, and returns what the thief has signed.
	histories := map[string]struct {
		write     func(s, thief *script) *script
		needsFile bool
	}{
		"two batches": {func(s, thief *script) *script {
			s.batch(3, chain.More)
			return thief.batch(3, chain.More).batch(3, chain.More)
		}, true},
		"two checkpoints without receipts": {func(s, thief *script) *script {
			s.epoch(chain.Stop)
			return thief.epoch(chain.Turn).epoch(chain.Stop)
		}, true},
		"two checkpoints with receipts": {func(s, thief *script) *script {
			s.dated(chain.Stop)
			return thief.dated(chain.Stop)
		}, true},
		"the host's batch and a saved checkpoint": {func(s, thief *script) *script {
			s.batch(3, chain.More)
			return thief.dated(chain.Stop)
		}, true},
		"the host's batch and a saved checkpoint, with a later file": {func(s, thief *script) *script {
			s.batch(3, chain.Turn).dated(chain.Turn).dated(chain.Stop)
			return thief.dated(chain.Stop)
		}, true},
		"a batch and the host's checkpoint": {func(s, thief *script) *script {
			s.dated(chain.Turn).dated(chain.Stop)
			return thief.batch(3, chain.More)
		}, true},
		"sealed receipts decide": {func(s, thief *script) *script {
			s.dated(chain.Stop)
			return thief.epoch(chain.Stop)
		}, false},
		"the earlier batch stands": {func(s, thief *script) *script {
			s.batch(3, chain.More)
			return thief.epoch(chain.Stop)
		}, false},
	}
	for name, history := range histories {
		t.Run(name, func(t *testing.T) {
			w, listeners := listenWithoutAgreement(t)
			s := newScript(w, "web-1")
			s.Now = time.Now().Add(-time.Minute).UnixMicro()
			thief := history.write(s, s.dated(chain.More).thief())
			file := s.lastSaved()[0].PEM()
			s.epochs[0].batches = append(s.epochs[0].batches, thief.epochs[0].batches...)
			slices.SortStableFunc(s.epochs[0].batches, func(a, b *chain.Batch) int { return int(a.Index) - int(b.Index) })
			s.epochs = append(s.epochs, thief.epochs[1:]...)
			v := s.serve(t, w.Cluster, listeners)

			without := v.outcome(t, Request{}, nil)
			isFork := func(f Finding) bool { return f.Kind == Fork }
			if slices.ContainsFunc(without.Findings, isFork) != history.needsFile {
				t.Fatalf("without the file: %v", without)
			}
			o := v.outcome(t, Request{Receipts: file, TrustReceipts: true}, nil)
			inserted := slices.DeleteFunc(slices.Clone(o.Findings), func(f Finding) bool { return f.Kind != Inserted })
			if len(inserted) == 0 || slices.ContainsFunc(o.valid, isThiefs) {
				t.Fatalf("with the file: %v", o)
			}
			for _, f := range inserted {
				if strings.Contains(f.Detail, "receipts file") != history.needsFile {
					t.Errorf("the finding from %d says: %s", f.First, f.Detail)
				}
			}
		})
	}
}

// A host saves 7 to 9 after its memory was copied, and dies. The thief forks that batch, and then saves an epoch
// at the same numbers. That takes no new disk, since servers compare an epoch only with its neighbours (R9).
func TestALaterEpochCannotTakeTheNumbersOfAFork(t *testing.T) {
	s := unmarkedHost(t).dated(chain.More)
	thief := s.thief()
	before := thief.Tip
	thief.batch(2, chain.More).begin()
	thief.Tip.NextSeq = before.NextSeq
	thief.dated(chain.Stop)
	s.batch(3, chain.More)
	shown := s.with(thief).without(at(2, 0))
	shown.run(t, chain.Whole, nil).is(t, "damaged; valid 1-6; fork 7-12; open-end 13; 11 apart")
	shown.run(t, numbers(9, 9), nil).is(t, "damaged; valid; fork 9-9; open-end 13; 2 apart")
}

// The thief's checkpoint has seven receipts, of which one is stale. The host has saved its own during an outage,
// and sealed those receipts only three epochs later. His must not end the search for them (R21, R36).
func TestAThiefsReceiptsDoNotEndTheSearchForTheHosts(t *testing.T) {
	w, listeners := listenWithoutAgreement(t)
	s := newScript(w, "web-1")
	s.Now = time.Now().Add(-time.Minute).UnixMicro()
	thief := s.dated(chain.Turn).thief().dated(chain.Stop)
	thief.epochs = thief.epochs[1:]
	var late chain.Notes
	for range 3 {
		s.epoch(chain.Turn)
		late.Witnessed = append(late.Witnessed, s.witnessed(s.epochs[len(s.epochs)-1], s.Now).Witnessed...)
	}
	s.begin()
	s.batch(3, chain.More, late).batch(3, chain.Stop, s.witnessed(s.epochs[4], s.Now))
	v := s.with(thief).serve(t, w.Cluster, listeners)
	v.outcome(t, Request{}, nil).is(t, "damaged; valid 1-6 13-30; fork 7-12; 12 apart")
	v.outcome(t, Request{From: 8, To: 8}, nil).is(t, "damaged; valid; fork 8-8; 2 apart")
}

// The thief has the keys of an epoch that the host had prepared, and a stale receipt for a rival of it. He fills a
// batch of the host's own branch with false receipts. They must not keep the true ones from being checked (R21).
func TestFalseReceiptsDoNotCrowdOutTheHosts(t *testing.T) {
	for _, isLate := range []bool{false, true} {
		t.Run(fmt.Sprint("sealed in the next epoch: ", isLate), func(t *testing.T) {
			w, listeners := listenWithoutAgreement(t)
			s := newScript(w, "web-1")
			s.Now = time.Now().Add(-time.Minute).UnixMicro()
			thief := s.dated(chain.Turn).thief().dated(chain.Stop)
			thief.epochs = thief.epochs[1:]
			s.begin()
			own, junk := s.witnessed(s.epochs[1], s.Now), s.witnessed(s.epochs[1], s.Now)
			junk.Witnessed[0].Receipts[0].Time++
			junk.Witnessed = slices.Repeat(junk.Witnessed, chain.MaxWitnessed)
			if isLate {
				s.batch(3, chain.Turn).begin()
			}
			flood := s.thief().batch(0, chain.More, junk)
			s.batch(3, chain.More).batch(3, chain.Stop, own)
			last := s.epochs[len(s.epochs)-1]
			last.batches = append(last.batches, flood.epochs[0].batches...)
			slices.SortStableFunc(last.batches, func(a, b *chain.Batch) int { return int(a.Index) - int(b.Index) })

			o := s.with(thief).serve(t, w.Cluster, listeners).outcome(t, Request{}, nil)
			for seq := uint64(7); seq < s.Tip.NextSeq; seq++ {
				if fault := o.faultAt(seq, false); fault != "" {
					t.Errorf("entry %d %s: %v", seq, fault, o)
				}
			}
		})
	}
}
