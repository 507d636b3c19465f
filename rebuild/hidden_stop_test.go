package rebuild

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// bootWithoutNetwork starts the host with a clock that is behind by lag. The clock is put right, and the first receipts come 130 s after the start.
func (s *script) bootWithoutNetwork(lag int64) *script {
	s.wait(-lag)
	s.begin().wait(lag + 130*second)
	return s.batch(0, chain.Turn, s.witnessed(s.epochs[len(s.epochs)-1], s.Now))
}

// Promise 26. A host is down for five minutes while it is reinstalled, and the window begins in that time.
func TestAWindowThatBeginsBetweenTwoLivesNamesTheStopDespiteAnOldClock(t *testing.T) {
	t.Parallel()
	window := func(lag int64) *outcome {
		old := newScript(fixture.New(), "web-1").dated(chain.Stop)
		young := old.nextLife(old.Now + 5*minute).bootWithoutNetwork(lag).dated(chain.Turn).dated(chain.Stop)
		return old.runLives(t, times(old.Now+4*minute, young.Now-1), young)
	}
	window(0).is(t, "intact; valid 1-11; stopped 7")
	o := window(hour)
	knownbug.Expect(t, "a new life's old clock hides the stop before it", func(t testing.TB) {
		if o.Verdict == Intact && o.NotRecording.Stops == 0 {
			t.Errorf("the window is %v", o)
		}
	})
}

// Promises 26 and 27. An emitter is stopped for five minutes, and the period begins in that time.
func TestAnAuditNamesAStopThatAnOldClockHasDatedBeforeItsPeriod(t *testing.T) {
	t.Parallel()
	audit := func(lag int64) *Report {
		s := newScript(fixture.New(), "web-1").dated(chain.Stop)
		stopped := s.wait(5 * minute)
		s.bootWithoutNetwork(lag).longAheadBy(0, 8)
		servers := &spread{script: s, dateOf: func(_ int, e *epoch) int64 { return e.batches[len(e.batches)-1].MaxTime }}
		return servers.audit(t, stopped+4*minute, s.Now-150*second)
	}
	if report := audit(0); report.NotRecording.Stops != 1 {
		t.Fatalf("with a right clock, the audit is %s: %+v", report.Verdict, report.Findings)
	}
	report := audit(hour)
	knownbug.Expect(t, "an audit lists stops by the times that the host claims", func(t testing.TB) {
		if report.NotRecording.Stops != 1 {
			t.Errorf("the audit is %s: %+v", report.Verdict, report.Findings)
		}
	})
}
