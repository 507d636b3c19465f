package test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

// Seven servers are up, and the investigator's cluster file has an old address for one of them (R34).
func TestAnOldClusterFileDoesNotHideAServerThatHasMoved(t *testing.T) {
	t.Parallel()
	c := labtest.Up(t, "web-1")
	emitText(t, c, "web-1", "an entry\n")
	run := func(args ...string) {
		t.Helper()
		if out := labtest.Run(t, nil, c.Programs.Shardwitness(), args...); out.Exit != 0 {
			t.Errorf("%v exits with %d: %s", args, out.Exit, out.Stderr)
		}
	}

	signed, old := filepath.Join(c.Authority(), "cluster.json"), filepath.Join(t.TempDir(), "old.json")
	run("move", "--authority", c.Authority(), "9", "127.0.0.1:1")
	file, err := os.ReadFile(signed)
	must(t, err)
	must(t, os.WriteFile(old, file, 0o644))
	run("move", "--authority", c.Authority(), "9", c.Address(9))
	run("publish", "--cluster", signed, "--identity", c.Investigator())
	must(t, c.WaitReady(t.Context(), 3, 4, 5, 6, 7, 8, 9))
	must(t, c.Stop(0, 1, 2))

	answers := filepath.Join(t.TempDir(), "answers")
	for _, command := range [][]string{{"rebuild", "web-1"}, {"hosts"}, {"audit"}, {"expire", "ask", "--out", answers}} {
		run(append(command, "--cluster", old, "--identity", c.Investigator())...)
	}
}
