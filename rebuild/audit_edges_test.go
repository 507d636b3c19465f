package rebuild

import (
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/verdict"
)

func unreadableFor(seconds uint64) chain.Notes {
	return chain.Notes{Sources: []chain.SourceNote{{Trouble: chain.SourceUnreadable, Source: "app.log", Count: seconds}}}
}

// auditedHost returns a host that sealed two ordinary epochs a day ago, and what serves it once it has sealed more.
func auditedHost(t *testing.T) (s *script, serve func() *Investigator) {
	w, listeners := listen(t)
	s = newScript(w, "web-1")
	s.Now = time.Now().Add(-24 * time.Hour).UnixMicro()
	s.dated(chain.Turn).dated(chain.Turn)
	return s, func() *Investigator {
		v := s.serve(t, w.Cluster, listeners)
		v.awaitReady(t)
		return v
	}
}

// Each case seals the rest of a life, and returns the end of a period that begins before that.
func TestAnAuditIsNotIntactWhereARebuildIsOpen(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		rest func(*script) (until int64)
		want Verdict
	}{
		"a disk that is full at the end": {func(s *script) int64 {
			full := s.dated(chain.More).wait(55 * second)
			s.batch(3, chain.Turn, unreadableFor(55)).dated(chain.Stop)
			return full + 30*second
		}, Open},
		"a note in the epoch after the end": {func(s *script) int64 {
			full := s.dated(chain.More).wait(55 * second)
			s.batch(0, chain.Turn).dated(chain.More).batch(3, chain.Stop, unreadableFor(57))
			return full + 30*second
		}, Open},
		"a note just before the end": {func(s *script) int64 {
			noted := s.dated(chain.More).batch(3, chain.More, unreadableFor(0)).wait(20 * second)
			s.batch(3, chain.Turn).dated(chain.Stop)
			return noted + 10*second
		}, Open},
		"a later note that does not reach the end": {func(s *script) int64 {
			end := s.dated(chain.More).wait(55 * second)
			s.batch(3, chain.Turn, unreadableFor(10)).dated(chain.Stop)
			return end + second
		}, Intact},
		"a freeze, and a clock that is an hour ahead after it": {func(s *script) int64 {
			frozen := s.dated(chain.More).wait(hour)
			s.batch(0, chain.Stop).wait(30 * second)
			s.datedBy(-time.Hour, chain.Stop)
			return frozen + 15*second
		}, Open},
		"a freeze, and a clock that is a little ahead after it": {func(s *script) int64 {
			frozen := s.dated(chain.More).wait(30 * second)
			s.batch(0, chain.Stop).datedBy(-30*time.Second, chain.Stop)
			return frozen + 15*second
		}, Open},
		"a step ahead, some epochs before the end": {func(s *script) int64 {
			s.dated(chain.More).wait(90 * second)
			s.batch(3, chain.Turn).aheadBy(90*time.Second, 5)
			return s.Now - 1500_000
		}, Open},
		"a step back, out of the period": {func(s *script) int64 {
			s.stepped(0, -2*time.Hour, 0, 0, 0, 0)
			return s.Now - 1500_000
		}, Open},
		"a restart with an old clock, which is put right before the servers answer": {func(s *script) int64 {
			stopped := s.dated(chain.Stop).Now
			s.begin().wait(5 * minute)
			s.batch(0, chain.Turn, s.witnessed(s.epochs[3], s.Now)).dated(chain.Stop)
			return stopped + 3*minute
		}, Open},
		"an idle host's outage over the end": {func(s *script) int64 {
			began := s.begin().wait(20 * minute)
			s.batch(0, chain.Turn, s.witnessed(s.epochs[2], began)).dated(chain.Stop)
			return began + 10*minute
		}, Intact},
	} {
		t.Run(name, func(t *testing.T) {
			s, serve := auditedHost(t)
			since := verdict.TimeOf(s.Now)
			until := verdict.TimeOf(c.rest(s))
			serve().bothSay(t, since, until, c.want)
		})
	}
	t.Run("a crash that only the host's clock puts before the period", func(t *testing.T) {
		s, serve := auditedHost(t)
		s.dated(chain.More).datedBy(5*time.Second, chain.More)
		since := verdict.TimeOf(s.wait(10*second) + second)
		s.batch(3, chain.Turn).dated(chain.Turn).dated(chain.Stop)
		serve().bothSay(t, since, verdict.TimeOf(s.Now-1500_000), Open)
	})
}

// aheadBy seals some epochs with a clock that is ahead.
func (s *script) aheadBy(lead time.Duration, epochs int) *script {
	for range epochs {
		s.datedBy(-lead, chain.Turn)
	}
	return s
}

func (v *Investigator) bothSay(t *testing.T, since, until time.Time, want Verdict) {
	t.Helper()
	if o := v.outcome(t, Request{Since: since, Until: until}, nil); o.Verdict != want {
		t.Fatalf("the rebuild is %v, want %s", o, want)
	}
	report, err := v.Audit(t.Context(), "web-1", since, until)
	check(t, err)
	isNamed := slices.ContainsFunc(report.Findings, func(f Finding) bool { return f.Kind == OpenEnd && !f.IsTail() })
	if want = want.Worse(Unbroken); report.Verdict != want || isNamed != (want == Open) {
		t.Errorf("the audit is %s, want %s: %+v", report.Verdict, want, report.Findings)
	}
}

func TestAnUneventfulPeriodIsAuditedByHeadersAlone(t *testing.T) {
	s, serve := auditedHost(t)
	since := verdict.TimeOf(s.Now)
	s.dated(chain.More).batch(3, chain.Stop, unreadableFor(10)) // long before the end
	for range 4 {
		s.dated(chain.More).wait(58 * second)
		s.batch(3, chain.Turn)
	}
	audit := &run{req: Request{Host: "web-1", Since: since, Until: verdict.TimeOf(s.Now - 90*second)}, isAudit: true}
	report, err := serve().perform(t.Context(), audit)
	check(t, err)
	if from, isNeeded := audit.fold.RebuildFrom(); isNeeded || report.Verdict != Intact {
		t.Errorf("the audit is %s, and asks for a rebuild from %s", report.Verdict, from)
	}
}

// No time jumps in these lives, or only where any host's may. Each case returns a period.
func TestAnAuditSeesAWrongClockByTheServersDates(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		rest func(*script) (since, until int64)
		want Verdict
	}{
		"a clock that is steadily ahead": {func(s *script) (int64, int64) {
			since := s.aheadBy(time.Hour, 3).Now
			return since, s.aheadBy(time.Hour, 8).Now - 3500_000
		}, Open},
		"a clock that is steadily behind": {func(s *script) (int64, int64) {
			since := s.aheadBy(-3*time.Minute, 3).Now + 90*second
			for range 8 {
				s.datedBy(3*time.Minute, chain.More).wait(50 * second)
				s.batch(3, chain.Turn)
			}
			return since + 2*minute, s.Now - 90*second
		}, Open},
		"a clock that is steadily a little ahead": {func(s *script) (int64, int64) {
			since := s.aheadBy(30*time.Second, 5).Now
			return since, s.aheadBy(30*time.Second, 8).Now - 3500_000
		}, Intact},
		"a clock that was moved in a stop well before the end": {func(s *script) (int64, int64) {
			since := s.Now
			s.dated(chain.Stop).wait(hour)
			return since, s.longAheadBy(time.Hour, 5).Now - 90*second
		}, Open},
		"a clock that was moved a little in an empty epoch": {func(s *script) (int64, int64) {
			since := s.Now
			began := s.begin().wait(90 * second)
			s.batch(0, chain.Turn, s.witnessed(s.epochs[2], began))
			return since, s.longAheadBy(90*time.Second, 5).Now - 90*second
		}, Open},
		"a crash that a thief has dated several epochs early": {func(s *script) (int64, int64) {
			since := s.dated(chain.More).aheadBy(-time.Minute, 5).Now + 500_000
			return since, s.aheadBy(-time.Minute, 8).Now - 3500_000
		}, Open},
		"an old backlog that is far from both edges": {func(s *script) (int64, int64) {
			since := s.dated(chain.Turn).Now
			return since, s.dated(chain.Turn).aheadBy(-time.Minute, 2).longAheadBy(0, 5).Now - 90*second
		}, Intact},
	} {
		t.Run(name, func(t *testing.T) {
			s, serve := auditedHost(t)
			since, until := c.rest(s)
			serve().bothSay(t, verdict.TimeOf(since), verdict.TimeOf(until), c.want)
		})
	}
}

// longAheadBy is aheadBy, with epochs of nearly a minute.
func (s *script) longAheadBy(lead time.Duration, epochs int) *script {
	for range epochs {
		s.datedBy(-lead, chain.More).wait(55 * second)
		s.batch(3, chain.Turn)
	}
	return s
}
