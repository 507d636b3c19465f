package attack

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/rebuild"
)

// Promise 80.
func TestAProofOfAbsenceWaitsUntilAKilledHostDiffersFromAnIdleOne(t *testing.T) {
	onSimulatedTime(t, marked, 0, func(t *testing.T, s *site) {
		h := s.beginHistory(t, 0)
		idle, killed := h.newComputer(t, "web-idle"), h.newComputer(t, "web-killed")
		idle.start(t)
		killed.start(t)
		time.Sleep(10 * time.Second)
		since := time.Now()
		v := s.newInvestigator(t)
		defer v.Close()
		logOnBoth := func() {
			time.Sleep(3 * time.Second)
			idle.log(t, "stdin", "all is well")
			killed.log(t, "stdin", "all is well")
			time.Sleep(3 * time.Second)
		}

		logOnBoth()
		asked := time.Now()
		report, lines := ask(t, v, asking(since, time.Time{}, "mallory"))
		if report.Verdict != rebuild.Intact || len(report.BlindSpots) > 0 || report.Until.Before(asked.Add(-2*time.Second)) {
			t.Errorf("of idle hosts, the search at %v reaches %v: %s", asked, report.Until, lines)
		}

		logOnBoth()
		killed.crash()
		report, lines = ask(t, v, asking(since, time.Time{}, "mallory"))
		if report.Verdict != rebuild.Open || report.HostsCovered != 1 || report.BlindSpots[0].Host != killed.name {
			t.Errorf("a host that was just killed gives %s", lines)
		}

		// This one's last seal proves the window's end, which lies a second before the search.
		idle.log(t, "stdin", "all is well")
		time.Sleep(500 * time.Millisecond)
		idle.crash()
		alone := asking(since, time.Time{}, "mallory")
		alone.Hosts = []string{idle.name}
		if report, lines = ask(t, v, alone); report.Verdict != rebuild.Open {
			t.Errorf("a host that was killed just after a seal gives %s", lines)
		}
	})
}

func TestAClockThatIsAheadDoesNotShowThatAHostStillRuns(t *testing.T) {
	onSimulatedTime(t, marked, 0, func(t *testing.T, s *site) {
		web := s.beginHistory(t, 0).newComputer(t, "web")
		web.behind = -10 * time.Second
		web.start(t)
		time.Sleep(20 * time.Second)
		web.log(t, "stdin", "all is well")
		time.Sleep(2 * time.Second)
		web.crash()
		v := s.newInvestigator(t)
		defer v.Close()
		if report, lines := ask(t, v, asking(time.Now().Add(-5*time.Second), time.Time{}, "mallory")); report.Verdict != rebuild.Open {
			t.Errorf("a host that was just killed gives %s", lines)
		}
	})
}

func TestAHostThatStaysStoppedIsOpenEvenIfItIsSearchedAlone(t *testing.T) {
	onSimulatedTime(t, marked, 0, func(t *testing.T, s *site) {
		web := s.beginHistory(t, 0).newComputer(t, "web")
		beforeTheStop := time.Now()
		web.log(t, "stdin", "all is well")
		web.stop(t)
		v := s.newInvestigator(t)
		defer v.Close()

		time.Sleep(20 * time.Second)
		if report, lines := ask(t, v, asking(time.Now().Add(-5*time.Second), time.Time{}, "mallory")); report.Verdict != rebuild.Open {
			t.Errorf("a window that lies in the stop gives %s", lines)
		}
		time.Sleep(80 * time.Second)
		if report, lines := ask(t, v, asking(beforeTheStop, time.Time{}, "mallory")); report.Verdict != rebuild.Open {
			t.Errorf("a window that ends in the stop gives %s", lines)
		}
	})
}

// The same search is open once the ten minutes have passed, and must not be surer before.
func TestASenderThatMayStillBeDrainingAStopOpensASearch(t *testing.T) {
	onSimulatedTime(t, marked, 0, func(t *testing.T, s *site) {
		web := s.beginHistory(t, 0).newComputer(t, "web")
		since := time.Now()
		web.log(t, "relp :2514", "all is well")
		web.stop(t)
		time.Sleep(5 * time.Second)
		for range 25 {
			web.log(t, "relp :2514", "logged in the stop")
			time.Sleep(time.Second)
		}
		v := s.newInvestigator(t)
		defer v.Close()

		q := asking(since, since.Add(10*time.Second), "mallory")
		if report, lines := ask(t, v, q); report.Verdict != rebuild.Open {
			t.Errorf("while the sender goes on, the search gives %s", lines)
		}
		time.Sleep(95 * time.Second)
		if report, lines := ask(t, v, q); report.Verdict != rebuild.Intact {
			t.Errorf("once the sender has paused, the search gives %s", lines)
		}
	})
}
