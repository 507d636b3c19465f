package sim

import (
	"io"
	"strings"
	"testing"
	"time"
)

func TestAScheduleThatIsOnlyStarvedIsNotHung(t *testing.T) {
	const patience, needed = 3 * time.Minute, 16 * time.Second
	const inOneLook = patience / looksInPatience / 100 // a hundredth of a core
	var watch hangWatch
	for used := inOneLook; used < needed; used += inOneLook {
		if watch.isHung(used, patience, false) {
			t.Fatalf("it is hung after %v of processor time", used)
		}
	}
}

func TestAScheduleThatGetsNoCoreAtAllIsNotAsleep(t *testing.T) {
	var watch hangWatch
	for look := range 3 * looksInPatience {
		if watch.isHung(time.Millisecond, time.Second, true) {
			t.Fatalf("it is hung at look %d", look)
		}
	}
}

func TestAScheduleThatWaitsForTheDiskForGoodIsHung(t *testing.T) {
	const patience = 3 * time.Minute
	var watch hangWatch
	for look := range time.Duration(looksInPatience + 1) {
		if watch.isHung(time.Second, patience, waitsForTheMachine("SDS", look*patience/looksInPatience)) {
			return
		}
	}
	t.Errorf("it is not hung after %v", patience)
}

func TestAScheduleThatSpinsOrSleepsIsHung(t *testing.T) {
	t.Parallel()
	for name, script := range map[string]string{"spins": "while :; do :; done", "sleeps": "exec sleep 3600"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			command := func(uint64) []string { return []string{"sh", "-c", "ulimit -c 0; " + script} }
			runner := Runner{Command: command, Patience: 200 * time.Millisecond}
			report := runner.Play(t.Context(), 1, io.Discard)
			if report.Violation == nil || report.Violation.Rule != hangRule {
				t.Fatalf("the violation is %+v", report.Violation)
			}
			// A schedule that works hard may be getting on, and the runner cannot see its clock.
			if strings.Contains(report.Violation.Detail, "stood still") != (name == "sleeps") {
				t.Errorf("the report says that %s", report.Violation.Detail)
			}
		})
	}
}

func TestParseSeeds(t *testing.T) {
	for text, want := range map[string][2]uint64{"7": {7, 7}, "1-200": {1, 200}} {
		if first, last, err := ParseSeeds(text); err != nil || [2]uint64{first, last} != want {
			t.Errorf("%q gives %d to %d, and the error %v", text, first, last, err)
		}
	}
	for _, text := range []string{"", "-3", "5-", "9-8", "1-2-3"} {
		if _, _, err := ParseSeeds(text); err == nil {
			t.Errorf("%q was taken", text)
		}
	}
}
