package relay

import (
	"context"
	"crypto/ed25519"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/pipes"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// R26. The flood has a turn for each of its addresses, and the host goes ahead with its pass.
func TestHandshakesFromThousandsOfAddressesDoNotHoldUpANewHostAtARelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		must := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		world, network := fixture.New(), new(pipes.Network)
		_, key, err := ed25519.GenerateKey(nil)
		must(err)
		listed := trust.Relay{Name: "r0", Address: "r0:7410", Site: "a", Key: trust.PublicKey(key)}
		world.Cluster.Relays = []trust.Relay{listed}
		must(world.Cluster.Sign(world.Authority))
		machine := network.NewMachine()
		must(durable.WriteFile(machine.FS, "/cluster.json", world.Cluster.Marshal()))
		r, err := Open(Config{
			Identity:    &identity.Identity{Role: identity.Relay, Name: listed.Name, Keys: []identity.Generation{{Sign: key}}},
			ClusterFile: "/cluster.json",
			Machine:     machine,
			Limits:      budget.Limits{OpenFiles: 20_000, Memory: 8 << 30, Cores: 8},
		})
		must(err)

		var running sync.WaitGroup
		defer running.Wait()
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		listener := network.Listen(listed.Address)
		running.Go(func() { r.Serve(ctx, listener) })
		for n := range 3000 {
			running.Go(func() {
				for ctx.Err() == nil {
					call, hangUp := context.WithCancelCause(ctx)
					stranger := r.budget.Arrive(&net.TCPAddr{IP: net.IPv4(10, 0, byte(n>>8), byte(n))}, hangUp)
					stranger.Greet(call, budget.Holder{}) // its handshake fails in any case
					time.Sleep(10 * time.Millisecond)
					stranger.Close()
				}
			})
		}
		time.Sleep(5 * time.Second)

		host, began := world.Enroll("web-1", 1), time.Now()
		conn, _, err := wire.DialRelay(ctx, network.NewMachine(), world.Cluster, listed.Address, listed.Key, wire.AsEmitter(host.Key, host.Enrollment), wire.MaxWelcome)
		must(err)
		conn.Close()
		if waited := time.Since(began); waited > time.Second {
			t.Errorf("the host has waited for %v", waited)
		}
	})
}
