//go:build slow

package test

import (
	"strings"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

// Seven servers are put back to an old disk. The other three are up, prompt and honest, and hold the host's
// second run with its signed stop, which shows that all of it was saved (R35). 'hosts' shows that stop.
//
// A rebuild waits only briefly for the last three servers. So that they are prompt, this test runs beside no other.
func TestALossThatThreeServersCanProveIsNotIntact(t *testing.T) {
	c := labtest.Up(t, "web-1")
	restart := func(meanwhile func(server int, name string) error) {
		must(t, c.Down())
		for n := range 7 {
			must(t, meanwhile(n, "first-run"))
		}
		must(t, c.Up(t.Context()))
	}
	emitText(t, c, "web-1", strings.Repeat("first run\n", 100))
	restart(c.Snapshot)
	emitText(t, c, "web-1", strings.Repeat("second run\n", 900))
	restart(c.Rollback)

	verdicts := map[string]int{}
	for range 20 {
		out := runAsInvestigator(t, c, "rebuild", "web-1")
		lines := strings.Split(strings.TrimSpace(string(out.Stderr)), "\n")
		if out.Exit != 4 {
			verdicts[lines[len(lines)-1]]++
		}
	}
	if len(verdicts) > 0 {
		t.Errorf("900 saved entries are lost, and of 20 rebuilds so many say: %v", verdicts)
	}
}
