package attack

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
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

func TestAnAuditOpensOnlyTheEpochsAroundARestart(t *testing.T) {
	onSimulatedTime(t, marked, 0, func(t *testing.T, s *site) {
		s.startAll(t)
		dir, _ := s.enroll(t, "web")
		var stoppedIn uint32
		v := s.investigator(t)
		var seq uint64
		for run, minutes := range []int{5, 3} {
			w := s.writer(t, dir)
			for range minutes {
				seq++
				w.save(t, seq, seq)
				time.Sleep(time.Minute)
			}
			check(t, w.close(patient(t)))
			if run == 0 {
				census, err := v.Hosts(t.Context())
				check(t, err)
				stoppedIn = census.Heads[0].Epoch
				time.Sleep(10 * time.Second)
			}
		}

		// An epoch lasts a minute. Two minutes before the stop are rebuilt, half a minute after it, and an epoch for each edge.
		around := chain.Range{First: stoppedIn - 3, Last: stoppedIn + 2}
		var hasOpened atomic.Bool
		v.hears(everyone, &hostile.Story{Instead: func(_ int, question wire.Message) []wire.Message {
			if q, ok := question.(*wire.Fetch); ok && q.Want&wire.KeyShares != 0 {
				hasOpened.Store(true)
				if q.Epochs.First < around.First || q.Epochs.Last > around.Last {
					t.Errorf("the epochs %v are opened, which is more than %v", q.Epochs, around)
				}
			}
			return nil
		}})
		_, err := v.Audit(t.Context(), hostIn(dir).Host, time.Time{}, time.Time{})
		check(t, err)
		if !hasOpened.Load() {
			t.Error("no epoch is opened")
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
		knownbug.Expect(t, "an audit drops the damage that its rebuild of a restart finds", func(t testing.TB) {
			if audit.Verdict == rebuild.Unbroken {
				t.Error("the audit is unbroken")
			}
		})
	})
}
