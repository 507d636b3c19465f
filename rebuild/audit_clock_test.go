package rebuild

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// Promise 27. The clock never runs backwards.
func TestAnAuditListsAWrongClockInsideItsPeriod(t *testing.T) {
	t.Parallel()
	const wrongBy = 3 * time.Hour
	for name, c := range map[string]struct {
		play    func(*script)
		isWrong bool
	}{
		"a clock that is behind, and is put right in a stop": {func(s *script) {
			s.datedBy(wrongBy, chain.Turn).datedBy(wrongBy, chain.Stop).wait(wrongBy.Microseconds())
		}, true},
		"a clock that is put right in an epoch": {func(s *script) {
			s.begin().batch(3, chain.More, s.witnessed(s.epochs[len(s.epochs)-1], s.Now+wrongBy.Microseconds()))
			s.wait(wrongBy.Microseconds())
			s.batch(3, chain.Stop)
		}, true},
		"a clock that is ahead until a long stop": {func(s *script) { s.datedBy(-wrongBy, chain.Stop) }, true},
		"an idle host in an outage": {func(s *script) {
			s.begin().wait(wrongBy.Microseconds())
			s.batch(3, chain.Stop, s.witnessed(s.epochs[len(s.epochs)-1], s.Now))
		}, false},
	} {
		s := newScript(fixture.New(), "web-1").longAheadBy(0, 8)
		since := s.Now
		s.longAheadBy(0, 8).dated(chain.Stop).wait(2 * wrongBy.Microseconds())
		c.play(s)
		s.longAheadBy(0, 8)
		servers := &spread{script: s, dateOf: func(_ int, e *epoch) int64 { return e.batches[len(e.batches)-1].MaxTime + e.seenAfter }}
		if report := servers.audit(t, since, chain.Whole.Until); c.isWrong != (report.Count(Clock) > 0) {
			t.Errorf("%s: the audit finds %+v", name, report.Findings)
		}
	}
}

func TestAnAuditWithoutAPeriodListsAClockThatStaysBehind(t *testing.T) {
	t.Parallel()
	s := newScript(fixture.New(), "web-1").datedBy(time.Hour, chain.Turn).datedBy(time.Hour, chain.Stop)
	servers := &spread{script: s, dateOf: func(_ int, e *epoch) int64 { return e.checkpoint.Time + e.seenAfter }}
	report := servers.audit(t, chain.Whole.Since, chain.Whole.Until)
	if report.Count(Clock) == 0 {
		t.Errorf("the audit finds %+v", report.Findings)
	}
}
