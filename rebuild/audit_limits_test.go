package rebuild

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/investigate/gather"
	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/machine"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/verdict"
	"github.com/shardwitness/shardwitness/internal/wire"
)

func TestAThiefWhoHoldsBackLastBatchesCannotHideHisLeadFromAnAudit(t *testing.T) {
	s, serve := auditedHost(t)
	since := s.aheadBy(time.Hour, 3).Now
	until := s.aheadBy(time.Hour, 8).Now - 3500_000
	for _, e := range s.epochs {
		e.seenAfter = 0 // its last batch comes at the time that it claims
	}
	serve().bothSay(t, verdict.TimeOf(since), verdict.TimeOf(until), Open)
}

func TestAnAuditSeesACrashThatIsDatedAFewSecondsEarly(t *testing.T) {
	s, serve := auditedHost(t)
	since := s.dated(chain.More).aheadBy(-8*time.Second, 5).Now + 500_000
	until := s.aheadBy(-8*time.Second, 8).Now - 3500_000
	serve().bothSay(t, verdict.TimeOf(since), verdict.TimeOf(until), Open)
}

// The host's clock is an hour ahead. Three servers are down, and one of the other seven has missed the host's epochs.
func TestLiarsCannotHideAWrongClockFromAnAuditThatHearsThreeHonestHolders(t *testing.T) {
	s := host(t)
	since := s.aheadBy(time.Hour, 3).Now
	window := times(since, s.aheadBy(time.Hour, 8).Now-3500_000)
	for _, e := range s.epochs {
		e.lacking = 0b1000
	}
	s.silent = 0b1110000000
	for _, liars := range []disperse.Set{0, 0b111} {
		servers := &spread{script: s, dateOf: func(server int, e *epoch) int64 {
			claimed := e.batches[len(e.batches)-1].MaxTime
			if liars.Has(server) {
				return claimed
			}
			return claimed + e.seenAfter
		}}
		if o := servers.ask(t, window, false); o.Verdict != Open {
			t.Fatalf("the rebuild is %v", o)
		}
		if servers.ask(t, window, true); liars == 0 && !servers.needsRebuild {
			t.Error("the servers' dates give no sign although nobody lies")
		}
		if report := servers.audit(t, window.Since, window.Until); report.Verdict != Open {
			t.Errorf("with %d liars the audit is %s: %+v", liars.Len(), report.Verdict, report.Findings)
		}
	}
}

// audit performs a whole audit of a period, with the rebuilds that it calls for.
func (s *spread) audit(t *testing.T, since, until int64) (report *Report) {
	v := newInvestigator(machine.Real{}, s.World.Cluster, s.key, s.grant)
	defer v.client.Close()
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Second) // for the answers that nobody waited for
		time.Sleep(time.Until(verdict.TimeOf(s.Now)))
		v.made.Do(func() { v.gathers = gather.New(s, DefaultPatience) })
		defer v.gathers.Close()
		var start, end time.Time
		if since != chain.Whole.Since {
			start = verdict.TimeOf(since)
		}
		if until != chain.Whole.Until {
			end = verdict.TimeOf(until)
		}
		var err error
		report, err = v.Audit(t.Context(), "web-1", start, end)
		check(t, err)
	})
	return report
}

// The clock is moved ahead by a minute in a stop, and the servers' dates do not show it.
// The period's last moment alone is intact, as it is for any clock that is steadily a little wrong.
func TestAnAuditComparesTheClockAtBothEdges(t *testing.T) {
	s := host(t).dated(chain.Turn).dated(chain.Turn)
	since := s.Now
	s.dated(chain.Stop).wait(minute)
	until := s.longAheadBy(time.Minute, 8).Now - 150*second
	servers := &spread{script: s, dateOf: func(_ int, e *epoch) int64 { return e.batches[len(e.batches)-1].MaxTime }}
	for start, want := range map[int64]Verdict{since: Open, until: Intact} {
		if o := servers.ask(t, times(start, until), false); o.Verdict != want {
			t.Fatalf("the rebuild is %v, want %s", o, want)
		}
	}
	if report := servers.audit(t, since, until); report.Verdict != Open {
		t.Errorf("the audit is %s: %+v", report.Verdict, report.Findings)
	}
}

func TestAnAuditOfAPeriodThatBeginsInAStopIsUnbrokenIfItsEdgesCanBeRead(t *testing.T) {
	s := host(t).dated(chain.Stop)
	since := s.wait(10*minute) + minute
	until := s.longAheadBy(0, 8).Now - 150*second
	dateOf := func(_ int, e *epoch) int64 { return e.batches[len(e.batches)-1].MaxTime }
	opensEpochs := func(part wire.Part) bool {
		q, isFetch := part.(*wire.Fetch)
		return isFetch && q.Want&wire.KeyShares != 0
	}
	for servers, want := range map[*spread]Verdict{
		{script: s, dateOf: dateOf}:                     Unbroken,
		{script: s, dateOf: dateOf, isOut: opensEpochs}: Incomplete,
	} {
		if report := servers.audit(t, since, until); report.Verdict != want {
			t.Errorf("the audit is %s, want %s: %+v", report.Verdict, want, report.Findings)
		}
	}
}

// The emitter comes back with a clock that is a day ahead, and never seals that checkpoint's receipts.
func TestAnInterruptionWithoutReceiptsIsNotInLaterWindows(t *testing.T) {
	for name, end := range map[string]chain.End{"a crash": chain.More, "a stop": chain.Stop} {
		t.Run(name, func(t *testing.T) {
			s := host(t).dated(end)
			s.wait(24 * hour)
			s.begin().wait(-24 * hour)
			since := s.batch(3, chain.Turn).dated(chain.Turn).Now + 1
			until := s.dated(chain.Turn).Now
			s.dated(chain.Turn).dated(chain.Stop)
			o := s.run(t, times(since, until), nil)
			if got := ranges(o.valid); got != " 16-21" {
				t.Fatalf("the rebuild is %v", o)
			}
			o.is(t, "intact; valid 16-21")
		})
	}
}

func TestAnInterruptionWithoutReceiptsIsInTheWindowsThatItCovers(t *testing.T) {
	for end, want := range map[chain.End]string{chain.More: "open; valid; open-end 7", chain.Stop: "open; valid; stopped 7; open-end 7"} {
		s := newScript(fixture.New(), "web-1").dated(end)
		ended := s.wait(10 * minute)
		s.epoch(chain.Turn).dated(chain.Turn).dated(chain.Stop)
		o := s.run(t, times(ended+minute, ended+2*minute), nil).is(t, want)
		if o.NotRecording.Crashes+o.NotRecording.Stops != 1 {
			t.Errorf("the report has %+v", o.NotRecording)
		}
	}
}

func TestAnAuditTakesEdgesBetweenTwoMicroseconds(t *testing.T) {
	s, serve := auditedHost(t)
	since := verdict.TimeOf(s.Now).Add(time.Nanosecond)
	until := verdict.TimeOf(s.longAheadBy(0, 4).Now - 90*second).Add(time.Nanosecond)
	serve().bothSay(t, since, until, Intact)
}
