package attack

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/rebuild"
)

// Promises 21 and 27.
func TestAStopFromBeforeAGrantMakesNoAuditIncomplete(t *testing.T) {
	onSimulatedTime(t, marked, 0, func(t *testing.T, s *site) {
		s.startAll(t)
		dir, _ := s.enroll(t, "web")
		w := s.writer(t, dir)
		w.save(t, 1, 5)
		check(t, w.close(patient(t)))
		time.Sleep(time.Minute)
		since := time.Now().Truncate(time.Second)
		time.Sleep(4 * time.Minute)
		w = s.writer(t, dir)
		w.save(t, 6, 10)
		check(t, w.close(patient(t)))

		v := s.newNarrowInvestigator(t, trust.Narrowing{Since: since})
		defer v.Close()
		audit, err := v.Audit(t.Context(), hostIn(dir).Host, time.Time{}, time.Time{})
		check(t, err)
		lookBack, err := v.LookBack(t.Context(), hostIn(dir).Host, since.Add(-time.Hour))
		check(t, err)
		for _, report := range []*rebuild.Report{audit, lookBack} {
			saysSo := slices.ContainsFunc(report.Caveats, func(c string) bool { return strings.Contains(c, "both sides of a stop") })
			if report.Verdict != rebuild.Unbroken || !saysSo {
				t.Errorf("it is %s, with %v and %q", report.Verdict, report.Findings, report.Caveats)
			}
		}
	})
}

func TestAnAuditReportsTheDamageThatItMeetsAroundARestart(t *testing.T) {
	onSimulatedTime(t, marked, 0, func(t *testing.T, s *site) {
		s.startAll(t)
		dir, _ := s.enroll(t, "web")
		for seq := uint64(1); seq <= 2; seq++ {
			w := s.writer(t, dir)
			w.save(t, seq, seq)
			check(t, w.close(patient(t)))
			time.Sleep(5 * time.Second)
		}
		v := s.investigator(t).hears(everyone, &hostile.Story{Epoch: func(e *hostile.Epoch) {
			for i := range e.Checkpoints {
				e.Checkpoints[i].KeyShare = new(disperse.Secret)
			}
		}})
		rebuilt, err := v.Rebuild(t.Context(), hostIn(dir), func(rebuild.Entry) error { return nil })
		check(t, err)
		if rebuilt.Verdict != rebuild.Damaged {
			t.Fatalf("a rebuild is %s", rebuilt.Verdict)
		}
		audit, err := v.Audit(t.Context(), hostIn(dir).Host, time.Time{}, time.Time{})
		check(t, err)
		lookBack, err := v.LookBack(t.Context(), hostIn(dir).Host, time.Now().Add(-time.Hour))
		check(t, err)
		for _, report := range []*rebuild.Report{audit, lookBack} {
			if report.Verdict != rebuild.Damaged || report.Count(rebuild.Altered) != rebuilt.Count(rebuild.Altered) {
				t.Errorf("it is %s with %+v, and a rebuild has %+v", report.Verdict, report.Findings, rebuilt.Findings)
			}
		}
	})
}
