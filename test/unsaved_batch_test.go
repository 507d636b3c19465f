//go:build slow

package test

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

// leaveUnsavedBatch returns a cluster whose host web-1 has saved ten entries, and has then ended for
// good with ten more that reached only the holders. The other servers are still down.
// The cluster has no agreement, or so few servers would store nothing.
func leaveUnsavedBatch(t *testing.T, holders ...int) (c *cluster.Cluster, others []int) {
	c = labtest.CreateWith(t, false, "web-1")
	must(t, c.Up(t.Context()))
	if out := labtest.Emit(t, c, "web-1", strings.NewReader(asLines(numberedEntries(0, 10))), "--timeout", "3m"); out.Exit != 0 {
		t.Fatalf("emit: exit %d\n%s", out.Exit, out.Stderr)
	}
	must(t, c.WaitReady(t.Context(), cluster.All()...))

	others = slices.DeleteFunc(cluster.All(), func(n int) bool { return slices.Contains(holders, n) })
	must(t, c.Stop(others...))
	if out := labtest.Emit(t, c, "web-1", strings.NewReader(asLines(numberedEntries(10, 20))), "--timeout", "3s"); out.Exit != 75 {
		t.Fatalf("emit without a quorum: exit %d\n%s", out.Exit, out.Stderr)
	}
	return c, others
}

// Promise 43. Seven honest servers are ready, and neither command needs a share from the other three.
func TestSlowLiarsCannotHoldUpAListOrAnAuditOverAnUnsavedBatch(t *testing.T) {
	t.Parallel()
	c, others := leaveUnsavedBatch(t, 1, 2, 3)
	must(t, c.Start(t.Context(), others...))
	must(t, c.WaitReady(t.Context(), cluster.All()...))
	must(t, c.StartHostile(t.Context(), "slow", 0, 6, 7))

	const patience = 30 * time.Second
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	commands := []string{"hosts", "audit"}
	wasKilled := make([]bool, len(commands))
	var running sync.WaitGroup
	for i, command := range commands {
		cmd := labtest.Command(ctx, c.Programs.Shardwitness(), command, "--cluster", c.File(), "--identity", c.Investigator())
		must(t, cmd.Start())
		running.Go(func() {
			cmd.Wait()
			wasKilled[i] = ctx.Err() != nil
		})
	}
	running.Wait()

	for i, command := range commands {
		if wasKilled[i] {
			t.Errorf("%s is still at work on twenty entries after %v", command, patience)
		}
	}
}

// Promise 42. The batch is on three liars and one honest server, so four peers claim it, and nobody can fetch it.
func TestLiarsWithAnUnsavedBatchCannotKeepHonestServersUnsettled(t *testing.T) {
	t.Parallel()
	c, others := leaveUnsavedBatch(t, 0, 1, 2, 3)
	must(t, c.StartHostile(t.Context(), "garbage", 0, 1, 2))
	must(t, c.Start(t.Context(), others...))

	out := runAsInvestigator(t, c, "status", "--wait", "45s")
	knownbug.Expect(t, "three liars and a dead host's unsaved batch keep honest servers unsettled", func(t testing.TB) {
		if out.Exit != 0 {
			t.Errorf("status --wait: exit %d\n%s%s", out.Exit, out.Stdout, out.Stderr)
		}
	})
}
