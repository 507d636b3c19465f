package rebuild

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/verdict"
)

// glitch seals an epoch of six entries, of which three are dated a day ahead.
func (s *script) glitch() *script {
	s.begin()
	s.batch(0, chain.More, s.witnessed(s.epochs[len(s.epochs)-1], s.Now)).wait(24 * hour)
	s.batch(3, chain.More).wait(-24 * hour)
	return s.batch(3, chain.Turn)
}

func TestAFutureTimeDoesNotEmptyLaterWindows(t *testing.T) {
	s, serve := auditedHost(t)
	s.glitch()
	for range 20 {
		s.dated(chain.Turn)
	}
	since := s.Now + 1
	until := s.dated(chain.Turn).Now
	s.dated(chain.Turn).glitch().dated(chain.Stop)
	v := serve()
	v.outcome(t, Request{Since: verdict.TimeOf(since), Until: verdict.TimeOf(until)}, nil).is(t, "intact; valid 139-144")

	// A window after the last stop is open for that reason alone.
	late := Request{Since: verdict.TimeOf(s.Now + minute), Until: verdict.TimeOf(s.Now + 2*minute)}
	v.outcome(t, late, nil).is(t, "open; valid; stopped 163; open-end 163")
}

func TestAFutureTimeDoesNotKeepLaterAuditsOpen(t *testing.T) {
	s, serve := auditedHost(t)
	s.glitch().dated(chain.Turn).dated(chain.Turn)
	since := verdict.TimeOf(s.Now + 1)
	until := verdict.TimeOf(s.dated(chain.Turn).Now)
	s.dated(chain.Turn).dated(chain.Stop)
	v := serve()
	if o := v.outcome(t, Request{Since: since, Until: until}, nil); o.Verdict != Intact {
		t.Fatalf("the rebuild is %v", o)
	}
	report, err := v.Audit(t.Context(), "web-1", since, until)
	check(t, err)
	if report.Verdict != Unbroken {
		t.Errorf("the audit is %s: %+v", report.Verdict, report.Findings)
	}
}

func TestAFutureTimeInALifeThatHasEndedDoesNotKeepLaterWindowsOpen(t *testing.T) {
	windowAfter := func(lead int64, obeyedBy int) *outcome {
		old := newScript(fixture.New(), "web-1").dated(chain.More)
		old.wait(lead)
		old.batch(3, chain.More).wait(-lead)
		old.batch(3, chain.Stop).revoke(t, firstLife)
		young := old.nextLife(old.Now + minute).obeyedBy(obeyedBy).dated(chain.Turn).dated(chain.Turn)
		since := young.Now + 1
		until := young.dated(chain.Turn).Now
		return old.runLives(t, times(since, until), young.dated(chain.Turn).dated(chain.Stop))
	}
	const want = "intact; valid 13-18"
	windowAfter(0, 7).is(t, want)
	windowAfter(24*hour, 7).is(t, want)
	if o := windowAfter(24*hour, 6); o.Verdict != Open {
		t.Errorf("the old life could still save in the window, which is %v", o)
	}
}

// In each case the clock has passed a window, and is then put back to before it for one epoch.
func TestAClockThatIsPutBackDoesNotEnterAnOldWindow(t *testing.T) {
	for name, c := range map[string]struct {
		lead     int64 // of the host's clock, from the start
		isEmpty  bool
		receipts func(s *script, since int64) chain.Notes
		want     string
	}{
		"the servers see it after the window": {0, true,
			func(s *script, since int64) chain.Notes { return s.witnessed(s.epochs[2], since+minute) },
			"open; valid; open-end 10; clock 10-15; 6 apart"},
		"three liars date it before the window": {0, true,
			func(s *script, since int64) chain.Notes { return s.shaded(s.epochs[2], since+minute, -hour) },
			"open; valid; open-end 10; clock 10-15; 6 apart"},
		"the thief alters the receipts' times": {0, true,
			func(s *script, since int64) chain.Notes {
				notes := s.witnessed(s.epochs[2], since+minute)
				for i := range notes.Witnessed[0].Receipts {
					notes.Witnessed[0].Receipts[i].Time = since - second
				}
				return notes
			},
			"open; valid; open-end 10; clock 10-15; 6 apart"},
		"a fast clock has put entries into the window": {minute, false,
			func(s *script, since int64) chain.Notes { return s.witnessed(s.epochs[2], since-second) },
			"open; valid 4-6; open-end 10; clock 10-15; 6 apart"},
	} {
		t.Run(name, func(t *testing.T) {
			s := host(t).begin()
			s.later = time.Hour
			s.batch(3, chain.More, s.witnessed(s.epochs[0], s.Now-c.lead))
			since := s.Now + 1
			if c.isEmpty {
				s.wait(6 * second)
			}
			s.batch(3, chain.Turn).wait(6 * second)
			s.begin().batch(0, chain.Turn) // the thief keeps its receipts out
			s.Now = since - 2*second
			s.begin().batch(3, chain.Turn, c.receipts(s, since)).epoch(chain.Stop)
			s.run(t, times(since, since+5*second), nil).is(t, c.want)
		})
	}
}

// The emitter comes back with a clock that is a day ahead, and that is put right within its first epoch.
func TestACrashOrAStopThatEndsAtAFutureTimeIsNotInLaterWindows(t *testing.T) {
	for name, end := range map[string]chain.End{"a crash": chain.More, "a stop": chain.Stop} {
		t.Run(name, func(t *testing.T) {
			s := host(t).dated(end)
			s.wait(24 * hour)
			s.begin().wait(-24 * hour)
			s.batch(3, chain.Turn, s.witnessed(s.epochs[1], s.Now))
			since := s.dated(chain.Turn).Now + 1
			until := s.dated(chain.Turn).Now
			s.dated(chain.Turn).dated(chain.Stop)
			s.run(t, times(since, until), nil).is(t, "intact; valid 16-21")

			// The servers saw the emitter's return inside this window.
			began := s.epochs[0].batches[1].MaxTime + 1
			if o := s.run(t, times(began, until), nil); o.NotRecording.Crashes+o.NotRecording.Stops != 1 {
				t.Errorf("a window around the interruption gives %v", o)
			}
		})
	}
}

func TestAnAuditIsNotOpenForAFutureTimeThatReceiptsRefute(t *testing.T) {
	s, serve := auditedHost(t)
	s.glitch()
	for range 5 {
		s.dated(chain.Turn)
	}
	since := s.Now + 1
	until := s.dated(chain.Turn).Now
	s.dated(chain.Turn).dated(chain.Stop)
	serve().bothSay(t, verdict.TimeOf(since), verdict.TimeOf(until), Intact)
}
