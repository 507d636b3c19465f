//go:build slow

package test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// enrollLinkKeyAsHost leaves a request for a new host name among those that the operator enrolls,
// with a link key that is also a server's or a relay's.
func enrollLinkKeyAsHost(t *testing.T, c *cluster.Cluster, key ed25519.PrivateKey) *wire.Credentials {
	request, err := json.Marshal(identity.Request{Role: identity.Host, Name: "web-new", Link: trust.PublicKey(key), Root: trust.Key{1}})
	must(t, err)
	out := labtest.Run(t, bytes.NewReader(request), c.Programs.Shardwitness(), "enroll", "--authority", c.Authority(), "-")
	if out.Exit != 0 {
		t.Fatalf("the authority refuses the request: %s", out.Stderr)
	}
	enrollments, err := identity.DecodeEnrollments(out.Stdout)
	must(t, err)
	return wire.AsEmitter(key, enrollments[0])
}

// hoardInTwoRoles calls some servers in two roles by turns, and keeps the connections of the first.
// It returns once each server has turned it away, or has let it in more often than it has room for
// callers. It goes on taking any place that becomes free, until the test ends.
func hoardInTwoRoles(t *testing.T, c *cluster.Cluster, kept, other *wire.Credentials, servers ...int) {
	ctx, cancel := context.WithCancel(t.Context())
	var callers, filling sync.WaitGroup
	t.Cleanup(func() {
		cancel()
		callers.Wait()
	})
	for _, n := range servers {
		filling.Add(1)
		isFull := sync.OnceFunc(filling.Done)
		callers.Go(func() {
			defer isFull()
			for calls := 0; ctx.Err() == nil; calls++ {
				if conn, _, err := wire.Dial(ctx, c.Trust, n, other); err == nil {
					conn.Close()
				}
				conn, _, err := wire.Dial(ctx, c.Trust, n, kept)
				if err != nil || calls > c.OpenFiles/2 {
					isFull()
					cluster.Sleep(ctx, 20*time.Millisecond)
				}
				if err == nil {
					stop := context.AfterFunc(ctx, func() { conn.Close() })
					callers.Go(func() {
						for err := error(nil); err == nil; {
							_, err = conn.Receive()
						}
						stop()
						conn.Close()
					})
				}
			}
		})
	}
	filling.Wait()
}

// R26. A key has one account in each of its roles, and keeps it. Otherwise each call begins a new one, a
// liar has any number of them with one connection each, and honest peers are turned away as their equals.
func TestALiarThatIsAlsoEnrolledAsAHostCannotKeepPeersOut(t *testing.T) {
	c := labtest.Create(t, "web-1")
	c.OpenFiles = budget.MinOpenFiles // only so that it takes fewer calls
	must(t, c.Up(t.Context()))
	liar, err := identity.Load(c.Identity(9))
	must(t, err)
	asHost := enrollLinkKeyAsHost(t, c, liar.Link())

	// Three servers are the intruder's, and say nothing. One honest server is restarted.
	must(t, c.Stop(7, 8, 9))
	must(t, c.Stop(0))
	hoardInTwoRoles(t, c, wire.AsServer(liar.Link()), asHost, 1)
	must(t, c.Start(t.Context(), 0))

	out := labtest.Emit(t, c, "web-1", strings.NewReader("entry\n"), "--timeout", "45s")
	if out.Exit != 0 {
		t.Errorf("all seven honest servers are up, and nothing is saved: emit exits with %d\n%s", out.Exit, out.Stderr)
	}
}

// R26, R29. The same with a relay's key, and no liar among the servers.
func TestARelayThatIsAlsoEnrolledAsAHostCannotKeepHostsOut(t *testing.T) {
	c := labtest.Create(t, "web-1")
	c.OpenFiles = budget.MinOpenFiles
	_, err := c.EnsureRelays(2)
	must(t, err)
	must(t, c.Up(t.Context()))
	hostile, err := identity.Load(c.RelayIdentity(0))
	must(t, err)
	asHost := enrollLinkKeyAsHost(t, c, hostile.Link())

	// The honest relay is restarted meanwhile.
	must(t, c.StopRelays(0, 1))
	hoardInTwoRoles(t, c, wire.AsRelay(hostile.Link()), asHost, 0, 1, 2, 3)
	must(t, c.StartRelays(t.Context(), "", 1))

	out := labtest.Emit(t, c, "web-1", strings.NewReader("entry\n"), "--timeout", "45s")
	if out.Exit != 0 {
		t.Errorf("all ten servers are up and honest, and nothing is saved: emit exits with %d\n%s", out.Exit, out.Stderr)
	}
}
