package attack

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/investigate/export"
	"github.com/shardwitness/shardwitness/internal/investigate/fleet"
	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
	"github.com/shardwitness/shardwitness/rebuild"
)

// A rebuild of a time window starts near that window, and does not read the
// epochs that own the low numbers. The thief puts a stepping stone just before
// the window, to make reused numbers look like the next ones (R21).
func TestReusedNumbersInALaterWindow(t *testing.T) {
	t.Parallel()
	s := unmarked.sharedSite(t, accomplices)
	// stone seals an empty epoch 3 that claims to start at firstSeq, for one laggard.
	stone := func(t *testing.T, f *theft, firstSeq uint64, laggard int) (*host, []*part) {
		thief := f.thief.clone(t)
		thief.Tip.NextSeq, thief.to = firstSeq, servers(laggard)
		thief.begin()
		thief.batch(0, chain.Turn)
		return thief, thief.offer(t)
	}
	// reuse seals entries 6-10 again in epoch 4, and returns their window.
	reuse := func(t *testing.T, thief *host) ([]*part, rebuild.Request) {
		thief.Tip.NextSeq, thief.to = 6, servers(9)
		thief.begin()
		b := thief.batch(perBatch, chain.Stop)
		return thief.offer(t), between(b, b)
	}
	serving := func(f *theft, stone, reused []*part) *hostile.Story {
		story := f.serving(slices.Concat(stone, reused)...)
		story.Statement = eachLife(func(l *chain.Life) {
			if l.Start == 0 {
				l.Start, l.Touched = 4, []chain.Range{chain.Only(4)}
			}
		}).Statement
		return story
	}
	refuted := func(t *testing.T, o *outcome) {
		t.Helper()
		if o.is(t, o.String()); len(o.valid) > 0 || o.Verdict != rebuild.Damaged {
			t.Errorf("got %v, want it damaged, with nothing valid", o)
		}
	}
	run(t, "servers disagree on where the stone starts", func(t *testing.T) {
		f := newTheft(t, s, "stone-twice", 0)
		thief, one := stone(t, f, 6, 7)
		_, other := stone(t, f, 7, 8)
		reused, window := reuse(t, thief)
		v := s.investigator(t).hears(holders, late)
		v.hears(servers(0, 1), serving(f, one, reused)).hears(servers(2), serving(f, other, reused))
		refuted(t, v.rebuild(t, window))
	})
	run(t, "the stone starts where it should, and does not open", func(t *testing.T) {
		f := newTheft(t, s, "stone-shut", 0)
		thief, shut := stone(t, f, 31, 7)
		reused, window := reuse(t, thief)
		story := serving(f, shut[:1], reused)
		story.Epoch = inEpoch(3, (*hostile.Epoch).SpoilKeyShare).Epoch
		refuted(t, s.investigator(t).hears(holders, late).hears(accomplices, story).rebuild(t, window))
	})
	run(t, "one stone is listed and another served", func(t *testing.T) {
		f := newTheft(t, s, "stone-swapped", 0)
		_, listed := stone(t, f, 31, 7)
		thief, served := stone(t, f, 6, 8)
		reused, window := reuse(t, thief)
		story := serving(f, served, reused)
		story.Instead = func(_ int, question wire.Message) []wire.Message {
			if q, ok := question.(*wire.AskOutlines); ok && q.Epochs.Last == 3 {
				return []wire.Message{&wire.Listed{Stream: q.Stream, Outline: chain.Outline{Epoch: 3, Spans: []chain.Span{listed[0].checkpoint.Span()}}}}
			}
			return nil
		}
		v := s.investigator(t).hears(holders, late).hears(accomplices, story).hears(servers(7), onlyFetches(hostile.HangUp))
		refuted(t, v.rebuild(t, window))
	})
}

// Entries that claim a time in an earlier window are not members of it, and leave it open (R23).
func TestThiefBackdates(t *testing.T) {
	underBothRules(t, testThiefBackdates)
}

func testThiefBackdates(t *testing.T, r rules) {
	t.Parallel()
	s := r.sharedSite(t, accomplices)
	f := newTheft(t, s, "backdate", 0)
	f.speakAsHost()
	window := between(f.victim.at(1, 2), f.victim.at(1, 3))
	f.thief.batch(0, chain.Turn)
	f.thief.Now = window.Since.UnixMicro()
	f.thief.epoch(t, 1, chain.Stop)
	f.thief.save(t)
	v := s.investigator(t)
	o := v.rebuild(t, window)
	if o.is(t, "open; valid 6-15; open-end 31-"); ranges(o.apart) != "31-35" {
		t.Errorf("listed apart: %q, want 31-35", ranges(o.apart))
	}
	o = v.rebuild(t, whole(f.victim))
	if o.is(t, "intact; valid 1-35"); !slices.ContainsFunc(o.found(rebuild.Clock), func(f rebuild.Finding) bool { return f.First == 31 }) {
		t.Errorf("nothing says that the clock runs backwards at 31: %+v", o.Findings)
	}
}

func TestAResumedRoundRebuildsAHostWhoseEntriesApartHaveChanged(t *testing.T) {
	t.Parallel()
	s := sharedSite(t, accomplices)
	f := newTheft(t, s, "resumed", 0)
	f.speakAsHost()
	window := between(f.victim.at(1, 2), f.victim.at(1, 3))
	f.thief.batch(0, chain.Turn)
	f.thief.Now = window.Since.UnixMicro()
	f.thief.epoch(t, 1, chain.Stop)
	f.thief.save(t)

	dir := t.TempDir()
	round := fleet.Round{Investigator: s.investigator(t).Investigator, Hosts: []string{f.victim.name()}, Jobs: 1, Progress: func(int, int) {}}
	run := func() (kept int) {
		summary, err := round.Rebuild(patient(t), dir, fleet.Order{Request: window, Format: export.Raw})
		check(t, err)
		return summary.Kept
	}
	run()
	if run() != 1 {
		t.Fatal("a host whose files are unchanged is not kept")
	}
	apart := filepath.Join(dir, "hosts", f.victim.name(), "apart.jsonl")
	check(t, os.Truncate(apart, 0))
	run()
	if text, _ := os.ReadFile(apart); len(text) == 0 {
		t.Error("the host is kept without its entries apart")
	}
}

func TestAWindowOfBothANumberAndATimeIsReadFromTheLater(t *testing.T) {
	onSimulatedTime(t, marked, 0, func(t *testing.T, s *site) {
		s.startAll(t)
		since := time.Now()
		time.Sleep(time.Second)
		h := s.host("web")
		for range 19 {
			h.epoch(t, 1, chain.Turn)
		}
		h.epoch(t, 1, chain.Stop)
		h.save(t)

		v := s.newInvestigator(t)
		defer v.Close()
		v.hears(everyone, &hostile.Story{Instead: func(_ int, question wire.Message) []wire.Message {
			if fetch, isFetch := question.(*wire.Fetch); isFetch && fetch.Epochs.First < 18 {
				t.Errorf("it has asked for the epochs %v", fetch.Epochs)
			}
			return nil
		}})
		v.rebuild(t, rebuild.Request{Host: h.name(), From: 93, Since: since}).is(t, "intact; valid 93-100")
	})
}
