package relay

import (
	"context"
	"crypto/ed25519"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/pipes"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

const starvedFor = 5 * leavingStep

// On the connections of a starvedListener each write arrives at once and returns late, as on a busy machine.
type starvedListener struct{ net.Listener }

func (l starvedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return starvedConn{conn}, err
}

type starvedConn struct{ net.Conn }

func (c starvedConn) Write(b []byte) (int, error) {
	n, err := c.Conn.Write(b)
	time.Sleep(starvedFor)
	return n, err
}

func TestARelayThatIsStoppedWhileItWelcomesAHostSendsItAway(t *testing.T) {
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
		})
		must(err)

		defer time.Sleep(starvedFor) // for the last write to return
		var running sync.WaitGroup
		defer running.Wait()
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		listener := starvedListener{network.Listen(listed.Address)}
		running.Go(func() { r.Serve(ctx, listener) })

		host := world.Enroll("web-1", 1)
		conn, _, err := wire.DialRelay(t.Context(), network.NewMachine(), world.Cluster, listed.Address, listed.Key, wire.AsEmitter(host.Key, host.Enrollment), wire.MaxWelcome)
		must(err)
		defer conn.Close()
		stop()
		must(conn.Expect(&wire.Leave{}))
		if frame, err := conn.Receive(); err == nil {
			t.Errorf("a frame of kind %d has followed", frame.Kind)
		}
	})
}
