package test

import (
	"strings"
	"testing"

	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

// 'grant' and 'enroll' add up a repeated --hosts or --new-life. 'hold' must do so too, or refuse.
func TestAHoldLeavesOutNoHostThatWasNamed(t *testing.T) {
	t.Parallel()
	c := labtest.Create(t, "web-1", "web-2")
	out := labtest.Run(t, nil, c.Programs.Shardwitness(), "hold", "--authority", c.Authority(), "case-17", "--hosts", "web-1", "--hosts", "web-2", "--yes")
	if out.Exit != 0 {
		return
	}
	file, err := identity.LoadCluster(fileOf(c.Authority()))
	must(t, err)
	for _, host := range []string{"web-1", "web-2"} {
		isHeld := false
		for _, hold := range file.Holds {
			isHeld = isHeld || hold.Covers(host)
		}
		if !isHeld {
			t.Errorf("hold exits with 0, and nothing keeps %s from expiring", host)
		}
	}
}

// A life that begins after a hold's period is cut as usual (R33). An operator who is told otherwise would not keep it.
func TestAHoldWithAnEndDoesNotPromiseToKeepLaterLives(t *testing.T) {
	t.Parallel()
	c := labtest.Create(t, "web-1")
	hold := func(args ...string) string {
		args = append([]string{"hold", "--authority", c.Authority(), "--hosts", "web-1", "--yes"}, args...)
		out := labtest.Run(t, nil, c.Programs.Shardwitness(), args...)
		if out.Exit != 0 {
			t.Fatalf("hold exits with %d: %s", out.Exit, out.Stderr)
		}
		return string(out.Stderr)
	}
	const keepsAll, keepsPeriod = "Nothing of theirs from its start on expires", "A life that begins after its end expires as usual"
	if said := hold("open"); !strings.Contains(said, keepsAll) || strings.Contains(said, keepsPeriod) {
		t.Errorf("a hold without an end says: %s", said)
	}
	if said := hold("ended", "--until", "2026-01-01T00:00:00Z"); strings.Contains(said, keepsAll) || !strings.Contains(said, keepsPeriod) {
		t.Errorf("a hold with an end says: %s", said)
	}
}
