package rebuild

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/verdict"
)

// auditShouldBeOpen shows an open bug: a rebuild of the period is open, and its audit is not.
func (v *Investigator) auditShouldBeOpen(t *testing.T, since, until int64, bug string) {
	t.Helper()
	req := Request{Since: verdict.TimeOf(since), Until: verdict.TimeOf(until)}
	if o := v.outcome(t, req, nil); o.Verdict != Open {
		t.Fatalf("the rebuild is %v", o)
	}
	report, err := v.Audit(t.Context(), "web-1", req.Since, req.Until)
	check(t, err)

	knownbug.Expect(t, bug, func(t testing.TB) {
		if report.Verdict != Open {
			t.Errorf("the audit is %s: %+v", report.Verdict, report.Findings)
		}
	})
}

func TestAThiefWhoHoldsBackLastBatchesCannotHideHisLeadFromAnAudit(t *testing.T) {
	s, serve := auditedHost(t)
	since := s.aheadBy(time.Hour, 3).Now
	until := s.aheadBy(time.Hour, 8).Now - 3500_000
	for _, e := range s.epochs {
		e.seenAfter = 0 // its last batch comes at the time that it claims
	}
	serve().auditShouldBeOpen(t, since, until, "the servers date an epoch by its newest part")
}

func TestAnAuditSeesACrashThatIsDatedAFewSecondsEarly(t *testing.T) {
	s, serve := auditedHost(t)
	since := s.dated(chain.More).aheadBy(-8*time.Second, 5).Now + 500_000
	until := s.aheadBy(-8*time.Second, 8).Now - 3500_000
	serve().auditShouldBeOpen(t, since, until, "a lag of under ten seconds is no sign")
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
	passes := func(liars disperse.Set) bool {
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
		return servers.ask(t, window, true).Verdict == Intact && !servers.needsRebuild
	}
	if passes(0) {
		t.Fatal("the audit misses the clock although nobody lies")
	}
	isHidden := passes(0b111)

	knownbug.Expect(t, "it takes four servers' dates to give a sign", func(t testing.TB) {
		if isHidden {
			t.Error("the audit is intact, and asks for no rebuild")
		}
	})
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

			knownbug.Expect(t, "only a checkpoint's own receipts set its interruption aside", func(t testing.TB) {
				o.is(t, "intact; valid 16-21")
			})
		})
	}
}
