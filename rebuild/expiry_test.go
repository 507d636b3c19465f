package rebuild

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/protocol/verdict"
)

const beyondRetention = 100 * 24 * time.Hour

// cutAt returns the authority's cut that keeps the given epoch, dated just after what is sealed so far.
func (s *script) cutAt(epoch uint32) *trust.Cut { return s.CutAt(s.epochs[epoch-1].checkpoint) }

// showing has the statements of some servers carry a cut.
func (s *script) showing(cut *trust.Cut, by disperse.Set) *script {
	t := *s
	t.cut = cut
	t.cutShownBy = by
	t.cutComesAfter = 0
	return &t
}

// showingMidway has a cut come in an answer, after an epoch has been passed on.
func (s *script) showingMidway(cut *trust.Cut, after uint32) *script {
	t := s.showing(cut, 0)
	t.cutComesAfter = after
	return t
}

const oneServer disperse.Set = 0b1

func TestOneCopyOfACutIsEnough(t *testing.T) {
	s := host(t).dated(chain.Turn).dated(chain.Turn).dated(chain.Stop)
	shown := s.showing(s.cutAt(2), oneServer)
	o := shown.without(at(1, 0)).run(t, chain.Whole, nil).is(t, "intact; valid 7-18; expired 1-6")
	if len(o.Cuts) != 1 || o.Cuts[0].Epoch != 2 || o.Cuts[0].FirstSeq != 7 {
		t.Errorf("the report lists the cuts %+v", o.Cuts)
	}

	// It makes no difference what servers still have below the cut.
	shown.run(t, chain.Whole, nil).is(t, "intact; valid 7-18; expired 1-6")
	shown.without(at(1, 1)).run(t, chain.Whole, nil).is(t, "intact; valid 7-18; expired 1-6")

	shown = shown.without(at(1, 0))
	shown.run(t, numbers(3, 4), nil).is(t, "intact; valid; expired 3-4")
	shown.run(t, numbers(5, 8), nil).is(t, "intact; valid 7-8; expired 5-6")
	shown.run(t, numbers(7, 8), nil).is(t, "intact; valid 7-8")
}

// Neither ten statements nor times that look old make a loss count as expiry.
func TestNothingButACutCountsAsExpiry(t *testing.T) {
	s := host(t).dated(chain.Turn).dated(chain.Turn).dated(chain.Stop)
	s.later = beyondRetention
	lost := s.without(at(1, 0))
	const want = "damaged; valid 7-18; gap 1-6"
	lost.run(t, chain.Whole, nil).is(t, want)

	raised := *s.cutAt(1)
	raised.Epoch, raised.Checkpoint, raised.FirstSeq = 2, s.epochs[1].checkpoint.Hash(), 7
	lost.showing(&raised, disperse.Everyone).run(t, chain.Whole, nil).is(t, want)

	foreign := *s.cutAt(2)
	other := fixture.New()
	check(t, foreign.Sign(other.Cluster, other.Authority))
	lost.showing(&foreign, disperse.Everyone).run(t, chain.Whole, nil).is(t, want)
}

func TestACutExplainsNothingAboveIt(t *testing.T) {
	s := host(t).dated(chain.Turn).dated(chain.Turn).dated(chain.Stop)
	shown := s.showing(s.cutAt(2), disperse.Everyone)
	shown.without(at(1, 0), at(2, 1)).run(t, chain.Whole, nil).is(t, "damaged; valid 10-18; expired 1-6; gap 7-9")
	shown.without(at(1, 0), at(2, 0)).run(t, chain.Whole, nil).is(t, "damaged; valid 13-18; expired 1-6; gap 7-12")

	nothing := shown.without(at(1, 0), at(2, 0), at(3, 0))
	nothing.run(t, chain.Whole, nil).is(t, "open; valid; expired 1-6; open-end 7")
	nothing.run(t, chain.Whole, s.lastSaved()).is(t, "damaged; valid; expired 1-6; truncated 7-18")
}

// An epoch without entries may hold a stop, or a note about an input.
func TestAnEmptyEpochAtACutIsMissed(t *testing.T) {
	s := host(t).epoch(chain.Turn).begin().batch(0, chain.Turn).epoch(chain.Stop)
	shown := s.showing(s.cutAt(2), oneServer).without(at(1, 0), at(2, 0))
	shown.run(t, chain.Whole, nil).is(t, "damaged; valid 7-12; expired 1-6; gap 7")
	// A rebuild from that very number has no need to read it.
	shown.run(t, numbers(7, 12), nil).is(t, "intact; valid 7-12")
}

// A thief who has kept the key of epoch 2 signs it again once it has expired. Three liars
// and a server that has since had a new disk serve it. It takes the numbers of entries
// that were saved today.
func TestARivalInAnExpiredPositionIsNotValid(t *testing.T) {
	s := host(t).dated(chain.Turn)
	thief := s.thief()
	thief.epochs = nil
	s.dated(chain.Turn).dated(chain.Turn)
	cut := s.cutAt(3)
	s.Now += beyondRetention.Microseconds()
	thief.Now = s.Now
	thief.begin().batch(20, chain.Turn)
	s.dated(chain.Stop)
	s.epochs = s.epochs[2:]

	shown := s.with(thief).showing(cut, 1<<9)
	thief.epochs[0].lacking = disperse.Everyone &^ 0b1111
	shown.run(t, chain.Whole, nil).is(t, "intact; valid 13-24; expired 1-12")
	// Receipts for it, which the thief leaves on the host, reserve no numbers either.
	shown.run(t, chain.Whole, thief.lastSaved()).is(t, "intact; valid 13-24; expired 1-12")
}

// The thief's epoch has seven receipts, from more liars than there should be, and the host's has none.
func TestTheCheckpointOfACutBeatsEveryRival(t *testing.T) {
	s := host(t).epoch(chain.Turn)
	thief := s.thief()
	thief.epochs = nil
	thief.dated(chain.Stop)
	s.epoch(chain.Stop)

	shown := s.with(thief).showing(s.cutAt(2), oneServer)
	const want = "damaged; valid 7-12; expired 1-6; inserted 7-12; 6 apart"
	shown.run(t, chain.Whole, nil).is(t, want)
	shown.run(t, chain.Whole, thief.lastSaved()).is(t, want)

	s.epochs[1].lacking = disperse.Everyone
	shown.run(t, chain.Whole, nil).is(t, "damaged; valid; expired 1-6; inserted 7-12; open-end 7; 6 apart")
}

// With all before it gone, the thief's epoch would otherwise be the beginning of the life.
func TestALaterEntryWithAnExpiredNumberIsAnInsertion(t *testing.T) {
	s := host(t).epoch(chain.Turn).epoch(chain.Turn)
	thief := s.thief()
	thief.epochs = nil
	thief.Tip = chain.Tip{NextSeq: 1}
	thief.dated(chain.Stop)

	shown := s.with(thief).showing(s.cutAt(2), oneServer)
	shown.without(at(1, 0), at(2, 0)).run(t, chain.Whole, nil).is(t, "damaged; valid; expired 1-6; inserted 1-6; open-end 7; 6 apart")
}

func TestACutThatComesMidway(t *testing.T) {
	s := host(t).dated(chain.Stop).dated(chain.Turn).dated(chain.Turn).dated(chain.Stop)
	s.without(at(2, 2)).showingMidway(s.cutAt(3), 1).run(t, chain.Whole, nil).is(t, "intact; valid 1-6 13-24; expired 7-12")
	// What was half deleted while it was being read is no gap.
	s.without(at(1, 2), at(2, 0)).showingMidway(s.cutAt(3), 1).run(t, chain.Whole, nil).is(t, "intact; valid 1-3 13-24; expired 4-12")
	// If nothing is missing yet, the chain goes on, and so does what it shows of stops.
	s.showingMidway(s.cutAt(2), 1).run(t, chain.Whole, nil).is(t, "intact; valid 1-24; stopped 7")
	s.showingMidway(s.cutAt(2), 3).run(t, chain.Whole, nil).is(t, "intact; valid 1-24; stopped 7")
	// A clean stop is not the end of a life that a cut shows to go on.
	s.without(at(2, 0), at(3, 0), at(4, 0)).showingMidway(s.cutAt(2), 1).run(t, chain.Whole, nil).is(t, "open; valid 1-6; open-end 7")
}

// The kept checkpoint claims to be months older than the entries before it. So it is the
// authority's date, and not that claim, which says whether a window has lost any.
func TestAWindowOfTimeGoesByTheDateOfTheCut(t *testing.T) {
	const months = 200 * 24 * time.Hour
	s := host(t).dated(chain.Turn)
	first := times(s.epochs[0].checkpoint.Time, s.Now)
	s.Now -= months.Microseconds()
	s.dated(chain.Turn)
	s.Now += months.Microseconds()
	cut := s.cutAt(2)
	s.Now += 5e6
	s.dated(chain.Turn).dated(chain.Stop)

	shown := s.showing(cut, oneServer).without(at(1, 0))
	if o := shown.run(t, first, nil); o.Count(Expired) != 1 {
		t.Errorf("all entries of the window have expired, yet: %v", o)
	}
	shown.run(t, since(s.epochs[3].checkpoint.Time), nil).is(t, "intact; valid 19-24")
}

// The emitter was stopped throughout the window. The cut takes the proof of that, and no entry.
func TestAWindowBeforeACutIsNeverIntactInSilence(t *testing.T) {
	s := host(t).begin().batch(0, chain.Stop)
	inTheStop := times(s.Now+hour, s.Now+2*hour)
	s.Now += 3 * hour
	s.begin().batch(0, chain.Turn)
	cut := s.cutAt(2)
	s.Now += 5e6
	s.dated(chain.Turn).dated(chain.Stop)
	s.run(t, inTheStop, nil).is(t, "open; valid; stopped 1; open-end 1")

	shown := s.showing(cut, oneServer).without(at(1, 0))
	shown.run(t, inTheStop, nil).is(t, "intact; valid; expired 1")
	shown.run(t, chain.Whole, nil).is(t, "intact; valid 1-12; expired 1")

	// Asking for later numbers as well does not make that time known.
	inTheStop.From = 5
	shown.run(t, inTheStop, nil).is(t, "intact; valid; expired 5")

	// A window that begins after the cut's date has lost nothing.
	shown.run(t, since(s.epochs[3].checkpoint.Time), nil).is(t, "intact; valid 7-12")
}

// The servers' clocks were slow, so the cut's date is months before the entries that it takes.
func TestACutThatIsDatedTooEarlyIsStillReported(t *testing.T) {
	const months = 60 * 24 * time.Hour
	s := host(t).dated(chain.Turn)
	first := times(s.epochs[0].checkpoint.Time, s.Now)
	s.Now += 5e6
	s.dated(chain.Turn)
	s.Now -= months.Microseconds()
	cut := s.cutAt(2)
	s.Now += months.Microseconds()
	s.dated(chain.Stop)

	shown := s.showing(cut, oneServer).without(at(1, 0))
	if o := shown.run(t, first, nil); o.Count(Expired) != 1 {
		t.Errorf("all entries of the window have expired, yet: %v", o)
	}
	shown.run(t, since(s.epochs[1].checkpoint.Time), nil).is(t, "intact; valid 7-18")
}

func TestALifeThatIsCutWhole(t *testing.T) {
	s := host(t).dated(chain.Turn).dated(chain.More)
	began := s.epochs[0].checkpoint.Time
	shown := s.showing(s.CutWhole(), oneServer)
	shown.run(t, chain.Whole, s.lastSaved()).is(t, "open; valid; expired 1-12; open-end 13")

	shown = shown.without(at(1, 0), at(2, 0))
	shown.run(t, chain.Whole, nil).is(t, "open; valid; expired 1-12; open-end 13")
	shown.run(t, times(began, s.Now), nil).is(t, "intact; valid; expired 1-12")
	// It must not pass for a host that was recording, and had nothing to say.
	shown.run(t, times(s.Now+hour, s.Now+2*hour), nil).is(t, "open; valid; stopped 13; open-end 13")
	shown.run(t, since(s.Now+hour), nil).is(t, "open; valid; stopped 13; open-end 13")

	// With registrars, such a cut has waited for the life's retirement.
	s.World.AddRegistrar("provisioning", "*")
	shown = shown.showing(s.CutWhole(), oneServer)
	shown.run(t, times(s.Now+hour, s.Now+2*hour), nil).is(t, "absent; valid; absent 0")
}

// Promises 121 and 122. A cut from before the first registrar has waited for no retirement.
func TestAFirstRegistrarMakesNoSilentHostAbsent(t *testing.T) {
	s := host(t).dated(chain.Turn).dated(chain.More)
	s.revoke(t, trust.Revocation{Hosts: []string{"web-1"}}) // or no server would consent
	shown := s.showing(s.CutWhole(), oneServer).without(at(1, 0), at(2, 0))
	window := times(s.Now+hour, s.Now+2*hour)
	if o := shown.run(t, window, nil); o.Verdict != Open {
		t.Fatalf("without a registrar, the window is %v", o)
	}

	s.World.AddRegistrar("provisioning", "*")
	shown.run(t, window, nil).is(t, "open; valid; stopped 13; open-end 13")

	// A cut that is signed from now on has waited for the retirement.
	shown.showing(s.CutWhole(), oneServer).run(t, window, nil).is(t, "absent; valid; absent 0")
}

func TestEvidenceWithAForgedCutIsRefused(t *testing.T) {
	s := host(t).dated(chain.Turn).dated(chain.Stop)
	raised := *s.cutAt(1)
	raised.Epoch++
	ofAnotherHost := newScript(s.World, "web-2").epoch(chain.Turn).epoch(chain.Stop).cutAt(2)

	for name, cut := range map[string]*trust.Cut{"raised": &raised, "of another host": ofAnotherHost} {
		var evidence bytes.Buffer
		r := &run{req: Request{Evidence: &evidence}, key: s.key, params: verdict.Parameters{Grant: s.grant, Now: s.Now}}
		check(t, r.Begin(s.World.Cluster, chain.Question{Host: "web-1", Window: chain.Whole}))
		check(t, r.evidence.write(recordCut, cut.Append))
		_, err := r.finish(0)
		check(t, err)

		_, err = verify(t.Context(), s.World.Cluster, &evidence, new(outcome).each, nil)
		if !errors.Is(err, ErrEvidence) || !errors.Is(err, verdict.ErrCut) {
			t.Errorf("a cut that is %s: %v", name, err)
		}
	}
}

// Twelve entries were saved, and the signers of the cut could agree only on six.
func TestAWholeCutWithAnUnsureEndAccountsForAllLaterNumbers(t *testing.T) {
	s := host(t).dated(chain.Turn).dated(chain.More)
	cut := s.CutWhole()
	cut.FirstSeq = 7
	cut.EndIsUnsure = true
	check(t, cut.Sign(s.World.Cluster, s.World.Authority))
	shown := s.showing(cut, oneServer).without(at(1, 0), at(2, 0))
	shown.run(t, chain.Whole, nil).is(t, "open; valid; expired 1-6; expired 7; open-end 7")
	shown.run(t, numbers(9, 12), nil).is(t, "open; valid; expired 9; open-end 9")
	shown.run(t, numbers(1, 3), nil).is(t, "intact; valid; expired 1-3")
}

// Promises 24 and 80. A rotated file rests through the second run, and the third finds other text in it.
func TestALogWhoseBookmarkHasExpiredIsNotCleared(t *testing.T) {
	marking := func(mark chain.Bookmark) chain.Notes {
		return chain.Notes{Later: chain.LaterNotes{Bookmarks: []chain.Bookmark{mark}}}
	}
	s := host(t).begin().batch(1, chain.Stop, marking(chain.Bookmark{File: 1, Lines: 5, Digest: 1})).dated(chain.Stop)
	s.begin().batch(1, chain.Stop, marking(chain.Bookmark{File: 1, Lines: 5, Digest: 2, Resumed: "follow app.log"}))

	findings := s.showing(s.cutAt(2), oneServer).without(at(1, 0)).run(t, chain.Whole, nil).Findings
	isUnchecked := func(f verdict.Finding) bool { return f.Cause == verdict.Unchecked && f.IsOfARewrittenFile() }
	if !slices.ContainsFunc(findings, isUnchecked) {
		t.Errorf("the findings are %+v", findings)
	}
}
