package test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

// emitText has a host seal and save some lines.
func emitText(t *testing.T, c *cluster.Cluster, host, lines string) {
	t.Helper()
	if out := labtest.Emit(t, c, host, strings.NewReader(lines)); out.Exit != 0 {
		t.Fatalf("emit exited with %d: %s", out.Exit, out.Stderr)
	}
}

// emitAhead has a host whose clock is ahead seal and save one entry.
func emitAhead(t *testing.T, c *cluster.Cluster, host string, ahead time.Duration, entry string) {
	t.Helper()
	now := func() time.Time { return time.Now().Add(ahead) }
	e, err := emitter.Open(t.Context(), emitter.Config{ClusterFile: c.File(), Identities: []string{c.Host(host)}, Now: now})
	must(t, err)
	_, err = e.Hosts()[0].Append([]byte(entry))
	must(t, errors.Join(err, e.Close(t.Context())))
}

// For one run of the host, its clock and the servers' are past the end of the investigator's grant (R28).
func TestEntriesOutsideAGrantAreNoGap(t *testing.T) {
	t.Parallel()
	c := labtest.Up(t, "web-1")
	setClocks := func(offset time.Duration) {
		must(t, c.Down())
		for _, n := range cluster.All() {
			must(t, c.SetTrouble(n, cluster.Trouble{ClockOffset: offset}))
		}
		must(t, c.Up(t.Context()))
	}
	grantFor := func(days string) {
		request := filepath.Join(c.Investigator(), "request.json")
		grant := labtest.Run(t, nil, c.Programs.Shardwitness(), "grant", "--authority", c.Authority(), "--hosts", "web-1", "--days", days, request)
		file := filepath.Join(t.TempDir(), "grant.pem")
		must(t, os.WriteFile(file, grant.Stdout, 0o600))
		investigate(t, c, 0, []string{"install", file})
	}
	emitText(t, c, "web-1", "before\n")
	grantFor("40")
	setClocks(30 * 24 * time.Hour)
	emitAhead(t, c, "web-1", 30*24*time.Hour, "during")
	setClocks(0)
	emitText(t, c, "web-1", "after\n")
	investigate(t, c, 0, []string{"rebuild", "web-1"}, "intact, 3 entries proven")

	grantFor("14")
	evidence := filepath.Join(t.TempDir(), "evidence")
	investigate(t, c, 3, []string{"rebuild", "web-1", "--evidence", evidence}, "unavailable: life 1, 2 to 2", "a grant that ends later", "incomplete, 2 entries proven")
	if out := labtest.Run(t, nil, c.Programs.Shardwitness(), "verify", "--cluster", c.File(), evidence); out.Exit != 3 {
		t.Errorf("verify exited with %d: %s", out.Exit, out.Stderr)
	}
}
