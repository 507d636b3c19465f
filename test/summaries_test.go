package test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

// An intruder pads his line until it is too long to be taken.
func TestRefusalsAreInEverySummary(t *testing.T) {
	t.Parallel()
	c := labtest.Up(t, "padded", "plain")
	emitText(t, c, "padded", "before\n"+largestEntry+"y\nafter\n")
	emitText(t, c, "plain", "one\n")
	investigate(t, c, 0, []string{"audit"}, "padded  source", "refused entries", "hosts that need a look: 1", "0 damaged, but 1 had trouble")
	investigate(t, c, 0, []string{"rebuild", "--all", "--out", t.TempDir()}, "0 damaged, but 1 refused entries\n")
}

func TestAFolderThatIsResumedLearnsOfAPurge(t *testing.T) {
	t.Parallel()
	c := labtest.Up(t, "web-1", "web-2")
	emitText(t, c, "web-1", "kept\n")
	emitText(t, c, "web-1", "purged\n")
	emitText(t, c, "web-2", "one\n")
	dir := t.TempDir()
	args := []string{"rebuild", "web-1", "web-2", "--out", dir, "--format", "raw"}
	investigate(t, c, 0, args)
	purgeWeb1(t, c)
	investigate(t, c, 4, args, "1 hosts intact, 0 open, 0 incomplete, 1 damaged", "1 were kept from an earlier run", filepath.Join(dir, "earlier"))
	investigate(t, c, 4, args, "2 were kept from an earlier run")

	// The first attempt is now the only copy of what was purged.
	earlier, err := filepath.Glob(filepath.Join(dir, "earlier", "web-1@*", "entries.raw"))
	if err != nil || len(earlier) != 1 {
		t.Fatalf("the earlier attempts are %q (%v)", earlier, err)
	}
	if text, _ := os.ReadFile(earlier[0]); string(text) != "kept\npurged\n" {
		t.Errorf("the earlier attempt has %q", text)
	}
}

func TestAKeptVerdictThatTheServersCannotConfirmIsIncomplete(t *testing.T) {
	t.Parallel()
	c := labtest.Up(t, "web-1")
	emitText(t, c, "web-1", "one\n")
	dir := t.TempDir()
	args := []string{"rebuild", "web-1", "--out", dir, "--format", "raw"}
	investigate(t, c, 0, args)
	for n := range 7 {
		must(t, c.Stop(n))
	}
	investigate(t, c, 3, args, "0 hosts intact, 0 open, 1 incomplete")

	// What the first run got stays in its place, and counts again once the servers answer.
	for n := range 7 {
		must(t, c.Start(t.Context(), n))
	}
	must(t, c.WaitReady(t.Context(), cluster.All()...))
	investigate(t, c, 0, args, "1 hosts intact", "1 were kept from an earlier run")
}
