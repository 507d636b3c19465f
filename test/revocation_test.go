package test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/authority"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// countKeyShares asks one server for the key shares of web-1.
func countKeyShares(ctx context.Context, client *wire.Client, server int) (count int, err error) {
	question := &wire.Fetch{Stream: chain.Stream{Host: "web-1", Life: 1}, Epochs: chain.Everything, Want: wire.Checkpoints | wire.KeyShares}
	err = client.Ask(ctx, server, question, func(f wire.Frame) error {
		var held wire.HeldCheckpoint
		if f.Decode(&held) == nil && held.KeyShare != nil {
			count++
		}
		return nil
	})
	return count, err
}

// clusterWithKeyShares returns a cluster in which the servers have given a key
// share to the client, which keeps its connections to them.
func clusterWithKeyShares(t *testing.T, servers ...int) (*cluster.Cluster, *wire.Client) {
	c := labtest.Up(t, "web-1")
	if out := labtest.Emit(t, c, "web-1", strings.NewReader("secret\n")); out.Exit != 0 {
		t.Fatalf("emit: %s", out.Stderr)
	}
	client, err := c.Client()
	must(t, err)
	t.Cleanup(client.Close)
	for _, n := range servers {
		for count := 0; count == 0; {
			count, err = countKeyShares(t.Context(), client, n)
			must(t, err)
		}
	}
	return c, client
}

func TestAServerThatWakesFromAPauseHearsOfARevocationFirst(t *testing.T) {
	t.Parallel()
	paused := []int{1, 2, 3}
	c, client := clusterWithKeyShares(t, paused...)
	must(t, c.Pause(paused...))

	a, err := authority.Open(c.Authority())
	must(t, err)
	keys, err := a.Find(identity.Investigator, "investigator", 0)
	must(t, err)
	_, err = a.Revoke(keys...)
	must(t, err)
	out := labtest.Run(t, nil, c.Programs.Shardwitness(), "publish", "--cluster", a.ClusterPath(), "--identity", c.Host("web-1"), "--timeout", "5s")
	if out.Exit != 3 || !strings.Contains(string(out.Stderr), "servers 1, 2, 3 lack it") {
		t.Errorf("publish ended with %d:\n%s", out.Exit, out.Stderr)
	}

	if !strings.Contains(string(out.Stderr), "Servers 1, 2, 3 would still open key shares") {
		t.Errorf("publish does not say who would open key shares:\n%s", out.Stderr)
	}

	// The questions wait in the sockets, and are the first thing that the servers see.
	var asking sync.WaitGroup
	for _, n := range paused {
		asking.Go(func() {
			count, err := countKeyShares(t.Context(), client, n)
			if count > 0 || err == nil {
				t.Errorf("server %d gave %d key shares to a revoked investigator (%v)", n, count, err)
			}
		})
	}
	time.Sleep(200 * time.Millisecond)
	must(t, c.Resume(paused...))
	asking.Wait()
}

func TestAServerThatWakesAloneDoesNotWaitForEver(t *testing.T) {
	t.Parallel()
	c, client := clusterWithKeyShares(t, 0)
	must(t, c.Pause(cluster.All()...))
	time.Sleep(2 * time.Second)
	must(t, c.Resume(0))

	ctx, cancel := context.WithTimeoutCause(t.Context(), time.Minute, errors.New("it still waits for its peers"))
	defer cancel()
	count, err := countKeyShares(ctx, client, 0)
	if count == 0 || err != nil {
		t.Errorf("the server gave %d key shares (%v)", count, err)
	}
}
