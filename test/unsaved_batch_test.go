//go:build slow

package test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server/store"
)

// leaveUnsavedBatch returns a cluster whose host web-1 has saved ten entries, and has then ended for
// good with ten more that reached only the holders. The other servers are still down.
// So few servers would store nothing that they are offered, so those ten are put on their disks.
func leaveUnsavedBatch(t *testing.T, holders ...int) (c *cluster.Cluster, others []int) {
	c = labtest.Create(t, "web-1")
	must(t, c.Up(t.Context()))
	if out := labtest.Emit(t, c, "web-1", strings.NewReader(asLines(numberedEntries(0, 10))), "--timeout", "3m"); out.Exit != 0 {
		t.Fatalf("emit: exit %d\n%s", out.Exit, out.Stderr)
	}
	must(t, c.WaitReady(t.Context(), cluster.All()...))

	others = slices.DeleteFunc(cluster.All(), func(n int) bool { return slices.Contains(holders, n) })
	must(t, c.Stop(cluster.All()...))
	h := resumeHost(t, c, "web-1")
	checkpoint := h.Begin()
	batch := h.Batch(chain.More, slices.Repeat([][]byte{[]byte("unsaved")}, 10)...)
	for _, n := range holders {
		disk, err := store.Open(filepath.Join(c.Data(n), "store"), store.Options{Owner: store.OwnerOf(c.Trust.ID(), n)})
		must(t, err)
		opening := store.Record{Stream: h.Stream(), Epoch: checkpoint.Epoch, Received: h.Now, Checkpoint: checkpoint}
		share := store.Record{Stream: h.Stream(), Epoch: checkpoint.Epoch, Received: h.Now, Share: fixture.ShareOf(batch, n)}
		must(t, errors.Join(disk.Append([]store.Record{opening, share}), disk.Close()))
	}
	must(t, c.Start(t.Context(), holders...))
	return c, others
}

// resumeHost returns a host that goes on from where an emitter has stopped.
func resumeHost(t *testing.T, c *cluster.Cluster, name string) *fixture.Host {
	tree, err := identity.LoadTree(durable.OS, c.Host(name))
	must(t, err)
	file, err := os.ReadFile(filepath.Join(c.Host(name), "receipts.pem"))
	must(t, err)
	receipts, err := chain.ParseReceiptsFile(file)
	must(t, err)
	last := receipts[name][0]
	return &fixture.Host{
		World:      &fixture.World{Cluster: c.Trust},
		Enrollment: &last.Checkpoint.Enrollment,
		Tree:       tree,
		Tip:        chain.Tip{Checkpoint: last.Checkpoint.Hash(), Batch: last.Header.Fingerprint, NextSeq: last.Header.NextSeq()},
		Now:        time.Now().UnixMicro(),
	}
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
