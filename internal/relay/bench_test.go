package relay_test

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/lab/pipes"
	"github.com/shardwitness/shardwitness/internal/machine"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/relay"
	"github.com/shardwitness/shardwitness/internal/server"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// patience is generous: these tests are about what happens, not how fast.
const patience = 90 * time.Second

// A bench is one real relay and ten real servers, in this process. The hosts are played by
// hand, so that they can do what no emitter would.
type bench struct {
	*fixture.World
	t         *testing.T
	dir       string
	machine   machine.Machine
	listeners [disperse.Servers]net.Listener
	// peersVouch has the servers that start claim to have stored whatever a peer asks about. One then stores what it alone is sent.
	peersVouch bool

	relay     *relay.Relay
	stopRelay context.CancelFunc
	served    func() error // waits for what Serve returns
}

// newBench starts the relay, with so much memory, and no server.
func newBench(t *testing.T, memory int64) *bench {
	t.Parallel()
	b := &bench{t: t, dir: t.TempDir(), machine: machine.Real{}}
	b.startRelay(fixture.New, memory, func() (net.Listener, string) {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		b.must(err)
		t.Cleanup(func() { listener.Close() })
		return listener, listener.Addr().String()
	})
	return b
}

// onAFakeClock runs a test with a bench like that of newBench. On the real clock the relay hangs up on
// a server that is starved for four seconds, and tells its hosts when that returns.
func onAFakeClock(t *testing.T, memory int64, test func(*testing.T, *bench)) {
	onAFakeClockIn(t, fixture.New, memory, test)
}

func onAFakeClockIn(t *testing.T, newWorld func(addresses ...string) *fixture.World, memory int64, test func(*testing.T, *bench)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // for whatever is winding down
		network, listeners := new(pipes.Network), 0
		b := &bench{t: t, dir: "/", machine: network.NewMachine()}
		b.startRelay(newWorld, memory, func() (net.Listener, string) {
			listeners++
			address := fmt.Sprintf("10.0.0.%d:7400", listeners)
			return network.Listen(address), address
		})
		test(t, b)
	})
}

func (b *bench) startRelay(newWorld func(addresses ...string) *fixture.World, memory int64, listen func() (_ net.Listener, address string)) {
	addresses := make([]string, len(b.listeners))
	for i := range b.listeners {
		b.listeners[i], addresses[i] = listen()
	}
	b.World = newWorld(addresses...)

	listener, address := listen()
	public, key, err := ed25519.GenerateKey(nil)
	b.must(err)
	b.Cluster.Relays = []trust.Relay{{Name: "r0", Address: address, Site: "a", Key: trust.Key(public)}}
	b.must(b.Cluster.Sign(b.Authority))
	file := filepath.Join(b.dir, "cluster.json")
	b.must(durable.WriteFile(b.machine.Disk(), file, b.Cluster.Marshal()))

	id := &identity.Identity{Role: identity.Relay, Name: "r0", Keys: []identity.Generation{{Sign: key}}}
	b.relay, err = relay.Open(relay.Config{Identity: id, ClusterFile: file, Machine: b.machine, Now: sync.OnceValue(time.Now), Limits: budget.Limits{Memory: memory}})
	b.must(err)
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- b.relay.Serve(ctx, listener) }()
	b.stopRelay = cancel
	b.served = sync.OnceValue(func() error { return <-result })
	b.t.Cleanup(func() {
		cancel()
		b.served()
	})
}

func (b *bench) must(err error) {
	b.t.Helper()
	if err != nil {
		b.t.Fatal(err)
	}
}

// start starts servers. Until then their ports take calls and say nothing, as if they were paused.
func (b *bench) start(servers ...int) {
	for _, i := range servers {
		s, err := server.Open(server.Config{Cluster: b.Cluster, Identity: b.Servers[i], Data: filepath.Join(b.dir, strconv.Itoa(i)), Machine: b.machine})
		b.must(err)
		ctx, cancel := context.WithCancel(context.Background())
		var serving sync.WaitGroup
		serve := s.Serve
		if b.peersVouch {
			front := hostile.NewFrontOn(b.machine, s, b.Servers[i], new(hostile.Ring), func(*wire.Caller, string) *hostile.Story { return nil })
			front.Vouches = func(string) bool { return true }
			serve = front.Serve
		}
		serving.Go(func() { serve(ctx, b.listeners[i]) })
		b.t.Cleanup(func() {
			cancel()
			serving.Wait()
			s.Close()
		})
	}
}

// publish gives server 0 a changed cluster file, from which it spreads.
func (b *bench) publish(change func(*trust.Cluster)) *trust.Cluster {
	b.t.Helper()
	next := b.Cluster.Successor()
	change(next)
	b.must(next.Sign(b.Authority))
	conn, _, err := wire.DialFrom(b.t.Context(), b.machine, b.Cluster, 0, wire.AsInvestigator(b.Investigator("*")))
	b.must(err)
	defer conn.Close()
	b.must(conn.Send(&wire.ClusterFile{File: next.Marshal()}))
	b.must(conn.Expect(&wire.Done{}))
	return next
}

func (b *bench) eventually(what string, isDone func() bool) {
	b.t.Helper()
	deadline := time.Now().Add(patience)
	for !isDone() {
		if time.Now().After(deadline) {
			b.t.Fatalf("waited in vain until %s", what)
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func (b *bench) dial(credentials *wire.Credentials) (*wire.Conn, error) {
	listed := b.Cluster.Relays[0]
	conn, _, err := wire.DialRelay(b.t.Context(), b.machine, b.Cluster, listed.Address, listed.Key, credentials, wire.MaxWelcome)
	if err != nil {
		return nil, err
	}
	b.t.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(patience))
	return conn, nil
}

// A caller is a host with a connection to the relay. It uses slot 0 only.
type caller struct {
	*fixture.Host
	bench  *bench
	conn   *wire.Conn
	lastID uint64
}

func (b *bench) call(name string) *caller {
	b.t.Helper()
	c := &caller{Host: b.Enroll(name, 1), bench: b}
	c.connect()
	return c
}

func (c *caller) connect() {
	c.bench.t.Helper()
	var err error
	c.conn, err = c.bench.dial(wire.AsEmitter(c.Key, c.Enrollment))
	c.bench.must(err)
}

func (c *caller) nextID() uint64 {
	c.lastID++
	return c.lastID
}

func (c *caller) send(m wire.Message) {
	c.bench.t.Helper()
	c.bench.must(c.conn.Send(m))
}

func (c *caller) offerCheckpoint(checkpoint *chain.Checkpoint) {
	c.send(&wire.RelayCheckpoint{ID: c.nextID(), Checkpoint: checkpoint.Append(nil)})
}

func (c *caller) offerBatch(batch *chain.Batch) {
	c.send(&wire.RelayBatch{ID: c.nextID(), Header: batch.SignedHeader, Tickets: batch.Tickets, Ciphertext: batch.Codeword.Ciphertext()})
}

// receive returns the next frame, but for the news that a server has returned. The relay sends that
// to all hosts at any time, as when a server has been too slow to start for its first call.
func (c *caller) receive() (wire.Frame, error) {
	for {
		frame, err := c.conn.Receive()
		if err != nil || frame.Kind != wire.KindReturned {
			return frame, err
		}
	}
}

// expect passes over servers' refusals, which end nothing, and decodes the next frame.
func (c *caller) expect(m wire.Message) {
	c.bench.t.Helper()
	for {
		frame, err := c.receive()
		c.bench.must(err)
		if frame.Kind != wire.KindRelayRefusal {
			c.bench.must(frame.Decode(m))
			return
		}
	}
}

// expectSaved checks that the next answer has seven good receipts for a hash.
func (c *caller) expectSaved(hash chain.Hash) {
	c.bench.t.Helper()
	var saved wire.Saved
	c.expect(&saved)
	cluster := c.bench.Cluster
	_, isSaved := chain.Saved(cluster, cluster.Version, hash, saved.Receipts)
	if !isSaved || len(saved.Receipts) != disperse.Quorum {
		c.bench.t.Fatalf("the %d receipts for request %d do not show that it is saved", len(saved.Receipts), saved.ID)
	}
}

// open begins an epoch, and waits until its checkpoint is saved.
func (c *caller) open() *chain.Checkpoint {
	c.bench.t.Helper()
	checkpoint := c.Begin()
	c.offerCheckpoint(checkpoint)
	c.expectSaved(checkpoint.Hash())
	return checkpoint
}

// save waits until one more batch is saved.
func (c *caller) save() *chain.Batch {
	c.bench.t.Helper()
	batch := c.Batch(chain.More, []byte("an entry"))
	c.offerBatch(batch)
	c.expectSaved(batch.ReceiptHash(c.Epoch.Checkpoint.Marked))
	return batch
}

// expectHangUp checks that the relay ends the connection, and says nothing more.
func (c *caller) expectHangUp() {
	c.bench.t.Helper()
	frame, err := c.receive()
	if err == nil || os.IsTimeout(err) {
		c.bench.t.Fatalf("the connection goes on: frame %d, error %v", frame.Kind, err)
	}
}
