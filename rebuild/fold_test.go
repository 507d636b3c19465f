package rebuild

import (
	"maps"
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

func host(t *testing.T) *script {
	t.Parallel()
	return newScript(fixture.New(), "web-1")
}

// unmarkedHost is for the rules of unmarked epochs, in which honest servers can hold rivals (R37).
func unmarkedHost(t *testing.T) *script {
	t.Parallel()
	return newScript(fixture.NewWithoutAgreement(), "web-1")
}

// usual has entries 1 to 18, in three epochs.
func usual(t *testing.T) *script {
	return host(t).epoch(chain.Turn).epoch(chain.Turn).epoch(chain.Stop)
}

// Each of the 512 ways to lose checkpoints and batches, seen through windows by
// number and by time: every member is returned or is named, and nothing else is (P2).
func TestEveryLossIsNamedExactly(t *testing.T) {
	s := usual(t)
	s.silent, s.quick = 0b111, true
	timeOf := func(seq uint64) int64 { return s.epochs[(seq-1)/6].checkpoint.Time + 1000*int64((seq-1)%6+1) }
	for lost := range 1 << 9 {
		var hidden []chain.Position
		for i := range uint32(9) {
			if lost>>i&1 == 1 {
				hidden = append(hidden, at(i/3+1, i%3))
			}
		}
		shown := s.without(hidden...)
		signedEpochs := shown.signedEpochs()
		first, last := uint64(1+lost%7), uint64(8+lost%11)
		for _, w := range []chain.Window{numbers(first, last), times(timeOf(first), timeOf(last))} {
			// The statements name the last epoch that is shown, or none at all.
			for _, head := range []uint32{lastEpochOf(signedEpochs), 0} {
				shown.accountsFor(t, shown.fold(t, w, nil, head, signedEpochs), first, last, w.To == last, head != 0)
			}
		}
	}
}

// Without a horizon no header shows that a hole was saved, so an open end may lie before valid entries (R35).
func (s *script) accountsFor(t *testing.T, o *outcome, first, last uint64, exact, hasHorizon bool) {
	t.Helper()
	// These hosts seal no receipts, so only their word puts a loss before a window of time.
	isBreak := func(f Finding) bool { return isBrokenBefore(f) }
	lostBefore := slices.ContainsFunc(slices.Collect(maps.Keys(s.hidden)), func(p chain.Position) bool {
		return uint64(p.Epoch-1)*6+uint64(max(p.Index, 1))*3 < first
	})
	if slices.ContainsFunc(o.Findings, isBreak) && (exact || !lostBefore) || !exact && lostBefore && o.Verdict == Intact {
		t.Fatalf("window %d-%d, without %v: %v", first, last, s.hidden, o)
	}
	o.Findings = slices.DeleteFunc(o.Findings, isBreak)
	for seq := uint64(1); seq <= 18; seq++ {
		n := uint32(seq-1)/6 + 1
		member, there := first <= seq && seq <= last, !s.hidden[at(n, 0)] && !s.hidden[at(n, uint32(seq-1)%6/3+1)]
		returned := slices.ContainsFunc(o.valid, func(e Entry) bool { return e.Seq == seq })
		named := slices.ContainsFunc(o.Findings, func(f Finding) bool { return f.First <= seq && (seq <= f.Last || f.Kind == OpenEnd) })
		inGap := slices.ContainsFunc(o.Findings, func(f Finding) bool { return f.First <= seq && seq <= f.Last })
		calledMissing := inGap || named && hasHorizon
		if returned != (member && there) || member && !there && (!named || o.Verdict == Intact) || there && calledMissing || exact && !member && inGap {
			t.Fatalf("entry %d, window %d-%d, without %v: %v", seq, first, last, s.hidden, o)
		}
	}
	if len(s.hidden) == 0 && o.Verdict != Intact {
		t.Fatalf("nothing is lost, yet: %v", o)
	}
}

// For every set of silent servers: four give every entry, and only seven give a verdict (R18).
func TestEverySetOfSilentServers(t *testing.T) {
	s := host(t).begin().batch(2, chain.Stop)
	s.quick = true
	for s.silent = range disperse.Everyone {
		want := "intact; valid 1-2"
		if up := disperse.Servers - s.silent.Len(); up < disperse.Needed {
			want = "incomplete; valid; unavailable 1-2; unavailable 1"
		} else if up < disperse.Quorum {
			want = "incomplete; valid 1-2; unavailable 3"
		}
		s.fold(t, chain.Whole, nil, 1, s.signedEpochs()).is(t, want)
	}
}

func TestEnds(t *testing.T) {
	s := host(t).epoch(chain.Stop).epoch(chain.More).begin().batch(3, chain.More).batch(0, chain.Stop)
	s.run(t, chain.Whole, nil).is(t, "open; valid 1-15; stopped 7; open-end 13")
	s.run(t, numbers(2, 12), nil).is(t, "intact; valid 2-12; stopped 7")
	s.run(t, numbers(13, 14), nil).is(t, "open; valid 13-14; open-end 13")
	s.run(t, numbers(14, 99), nil).is(t, "intact; valid 14-15")

	saved := s.lastSaved()
	s.without(at(2, 0), at(3, 0)).run(t, chain.Whole, nil).is(t, "intact; valid 1-6")
	s.without(at(2, 0), at(3, 0)).run(t, chain.Whole, saved).is(t, "damaged; valid 1-6; truncated 7-15")
	s.without(at(2, 0), at(3, 0)).run(t, numbers(2, 5), saved).is(t, "intact; valid 2-5")
	s.without(at(3, 2)).run(t, numbers(14, 99), nil).is(t, "open; valid 14-15; open-end 16")
	s.without(at(3, 2)).run(t, numbers(14, 99), saved).is(t, "damaged; valid 14-15; truncated 16")
	s.silent = 0b1111
	s.without(at(2, 0), at(3, 0)).run(t, chain.Whole, saved).is(t, "incomplete; valid 1-6; unavailable 7-15; unavailable 7")
}

func TestSilenceIsProvenToo(t *testing.T) {
	s := host(t).epoch(chain.Turn).begin().batch(0, chain.Turn).epoch(chain.Stop)
	quiet := times(s.epochs[1].checkpoint.Time-10, s.epochs[1].checkpoint.Time+10)
	s.run(t, quiet, nil).is(t, "intact; valid")
	s.without(at(2, 0)).run(t, quiet, nil).is(t, "damaged; valid; gap 7")
	s.without(at(2, 1)).run(t, chain.Whole, nil).is(t, "damaged; valid 1-12; gap 7")
}

func TestLaterEpochsCannotReuseNumbers(t *testing.T) {
	s := host(t).epoch(chain.Turn).epoch(chain.More)
	thief, saved := s.thief(), s.lastSaved()
	thief.Tip.Batch, thief.Tip.NextSeq = s.epochs[1].batches[0].Fingerprint, 10 // a crash before the last batch
	thief.epoch(chain.Turn).epoch(chain.Stop)
	s.with(thief).run(t, chain.Whole, nil).is(t, "damaged; valid 1-12; inserted 10-15; open-end 13; inserted 16-21; 12 apart")
	// Ten servers can hide the true batch, but not from its receipts.
	s.with(thief).without(at(2, 2)).run(t, chain.Whole, saved).
		is(t, "damaged; valid 1-9; inserted 10-15; truncated 10-12; open-end 13; inserted 16-21; 12 apart")
}

func TestForks(t *testing.T) {
	s := host(t).epoch(chain.Turn).begin().batch(3, chain.More)
	thief := s.thief().batch(2, chain.More).batch(4, chain.More)
	s.batch(3, chain.More)
	s.with(thief).run(t, chain.Whole, nil).is(t, "damaged; valid 1-9; fork 10-15; open-end 16; 9 apart")
	s.with(thief).run(t, chain.Whole, s.lastSaved()).is(t, "damaged; valid 1-12; inserted 10-11; inserted 12-15; open-end 13; 6 apart")
	s.with(thief).run(t, numbers(2, 9), nil).is(t, "intact; valid 2-9")
}

func TestReceiptsChooseBetweenCheckpoints(t *testing.T) {
	s := host(t).epoch(chain.Turn)
	thief := s.thief().epoch(chain.Turn).epoch(chain.Turn).epoch(chain.Stop)
	s.epoch(chain.Turn).begin()
	s.with(thief).without(at(3, 0), at(4, 0)).run(t, chain.Whole, nil).is(t, "damaged; valid 1-6; fork 7-12; open-end 13; 12 apart")
	// Epoch 2 was too short to hold its own receipts.
	notes := s.witnessed(s.epochs[1], s.Now)
	notes.Witnessed = append(notes.Witnessed, s.witnessed(s.epochs[2], s.Now).Witnessed...)
	s.batch(3, chain.Stop, notes)
	s.with(thief).run(t, chain.Whole, nil).is(t, "damaged; valid 1-15; inserted 7-18; inserted 19-24; 18 apart")
}

// With the header key, a thief can sign an old ciphertext again under another
// parent, or junk in its place, and get receipts for what follows (P4).
func TestTheHeaderKeySpoilsNoEarlierBatch(t *testing.T) {
	s := host(t).epoch(chain.More)
	for _, c := range map[string]struct {
		change func(*chain.Header)
		want   string
	}{
		"a twin": {func(h *chain.Header) { h.Prev[0]++ }, "open; valid 1-6; open-end 7"},
		"junk":   {func(h *chain.Header) { h.Root[0]++ }, "damaged; valid 1-6; rejected-share 4-6; gap 7; open-end 7"},
	} {
		thief := s.thief()
		rival := *s.epochs[0].batches[1]
		c.change(&rival.Header)
		rival.Fingerprint = rival.Sum()
		rival.Signature = trust.Sign(thief.Epoch.Signer.Key, rival.Fingerprint[:])
		thief.epochs[0].batches, thief.Epoch.Signer.Prev = []*chain.Batch{&rival}, rival.Fingerprint
		thief.batch(0, chain.More)
		s.with(thief).run(t, chain.Whole, thief.lastSaved()).is(t, c.want)
	}
}

func TestClocks(t *testing.T) {
	s := host(t).begin()
	seen := s.Now + 5e6
	s.batch(3, chain.More, s.witnessed(s.epochs[0], seen)).batch(3, chain.Turn, chain.Notes{Refused: 4})
	window := times(s.Now-4000, s.Now-2000)
	s.Now -= 1e6 + 6000
	s.begin().batch(6, chain.Stop, s.witnessed(s.epochs[1], s.Now+3600e6))

	o := s.run(t, chain.Whole, nil).is(t, "intact; valid 1-12; refused 7; clock 7; clock 7-12")
	if o.valid[0].Witnessed.UnixMicro() != seen || o.Findings[0].Count != 4 {
		t.Errorf("witnessed at %v, and %+v", o.valid[0].Witnessed, o.Findings[0])
	}
	s.run(t, window, nil).is(t, "open; valid 2-4; open-end 8; clock 8-10; 3 apart")
}

// An investigator who is told "intact" concludes that the host said no more in that time.
func TestAWindowIsNotIntactIfLaterEntriesClaimIt(t *testing.T) {
	s := host(t).epoch(chain.Turn)
	window := times(s.Now+1, s.Now+30e6)
	s.Now += 40e6 // too small a step to be noticed by itself
	s.epoch(chain.Turn)
	s.Now -= 40e6
	s.epoch(chain.Stop)
	s.run(t, window, nil).is(t, "open; valid; open-end 13; clock 13-18; 6 apart")
	s.epochs[2].rotten = true
	s.run(t, window, nil).is(t, "open; valid; open-end 13")
}

// A clock that is put forward and left there ends a window early, and nothing comes back into it.
func TestAWindowThatEndsBeforeTheServersTimeSaysSo(t *testing.T) {
	s := host(t).begin()
	window := times(s.Now, s.Now+3600e6)
	s.batch(3, chain.More, s.witnessed(s.epochs[0], s.Now))
	s.Now += 2 * 3600e6
	s.batch(3, chain.Stop)
	s.run(t, window, nil).is(t, "open; valid 1-3; open-end 4; clock 4")
}

func TestSixReceiptsWitnessNothing(t *testing.T) {
	s := host(t).begin()
	notes := s.witnessed(s.epochs[0], s.Now)
	notes.Witnessed[0].Receipts[6] = notes.Witnessed[0].Receipts[0]
	if o := s.batch(1, chain.Stop, notes).run(t, chain.Whole, nil); !o.valid[0].Witnessed.IsZero() {
		t.Error("the entry has a witnessed time")
	}
}

// An audit passes over a tail as routine, so the open end of a crash must not be one.
func TestOnlyTheEndOfARunningHostIsATail(t *testing.T) {
	o := host(t).epoch(chain.More).epoch(chain.More).run(t, chain.Whole, nil).is(t, "open; valid 1-12; open-end 7; open-end 13")
	crash, tail := o.Findings[0], o.Findings[1]
	crash.Detail, tail.Detail = tail.Detail, crash.Detail
	if crash.IsTail() || !tail.IsTail() {
		t.Errorf("the crash is a tail: %v, and the end is one: %v", crash.IsTail(), tail.IsTail())
	}
}
