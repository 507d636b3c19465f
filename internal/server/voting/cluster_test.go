package voting_test

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/offers"
	"github.com/shardwitness/shardwitness/internal/lab/pipes"
	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server"
	"github.com/shardwitness/shardwitness/internal/server/store"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A cluster is ten real servers with agreement, on a simulated clock.
type cluster struct {
	*fixture.World
	t       *testing.T
	network pipes.Network
	office  *pipes.Machine
	nodes   [disperse.Servers]node
	memory  int64 // of the servers that start from now on, if it is more than the least
}

type node struct {
	*server.Server
	disk *gatedDisk
	// halt stops it, and returns what it has died of, if anything.
	halt func() error
}

// A gatedDisk can hold up the syncs of the file of votes, or of all other files.
type gatedDisk struct {
	*faultfs.FS
	votes, records gate
}

type gate = atomic.Pointer[chan struct{}]

func (d *gatedDisk) Open(name string, mode durable.Mode) (durable.File, error) {
	file, err := d.FS.Open(name, mode)
	if err != nil {
		return nil, err
	}
	if strings.HasPrefix(filepath.Base(name), "votes") {
		return gatedFile{File: file, gate: &d.votes}, nil
	}
	return gatedFile{File: file, gate: &d.records}, nil
}

type gatedFile struct {
	durable.File
	gate *gate
}

func (f gatedFile) Sync() error {
	if gate := f.gate.Load(); gate != nil {
		<-*gate
	}
	return f.File.Sync()
}

func (c *cluster) holdSyncs(i int) (release func())   { return c.hold(&c.nodes[i].disk.votes) }
func (c *cluster) holdCommits(i int) (release func()) { return c.hold(&c.nodes[i].disk.records) }

func (c *cluster) hold(syncs *gate) (release func()) {
	gate := make(chan struct{})
	syncs.Store(&gate)
	release = sync.OnceFunc(func() { close(gate) })
	c.t.Cleanup(release)
	return release
}

// onCluster lets prepare, if there is one, change the first cluster file.
func onCluster(t *testing.T, prepare func(*trust.Cluster), test func(*testing.T, *cluster)) {
	t.Parallel()
	onClusterAlone(t, prepare, test)
}

// onClusterAlone is onCluster for a test that looks at the process's memory.
func onClusterAlone(t *testing.T, prepare func(*trust.Cluster), test func(*testing.T, *cluster)) {
	synctest.Test(t, func(t *testing.T) {
		var addresses []string
		for i := range disperse.Servers {
			addresses = append(addresses, fmt.Sprintf("server-%d:7000", i))
		}
		c := &cluster{World: fixture.NewWith(true, addresses...), t: t}
		c.office = c.network.NewMachine()
		if prepare != nil {
			prepare(c.Cluster)
			c.check(c.Cluster.Sign(c.Authority))
		}
		t.Cleanup(func() {
			for i := range c.nodes {
				c.check(c.nodes[i].halt())
			}
			time.Sleep(time.Hour) // for timers that outlive their owners
		})
		for i := range c.nodes {
			c.start(i, faultfs.New())
		}
		time.Sleep(2 * time.Second)
		test(t, c)
	})
}

func (c *cluster) check(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) start(i int, files *faultfs.FS) {
	disk := &gatedDisk{FS: files}
	s, err := server.Open(server.Config{
		Cluster: c.Cluster, Identity: c.Servers[i], Data: "/data", Machine: c.network.NewMachine(),
		Store: store.Options{FS: disk}, Limits: budget.Limits{Memory: max(c.memory, budget.MinMemory)},
	})
	c.check(err)
	listener := c.network.Listen(c.Cluster.Servers[i].Address)
	ctx, cancel := context.WithCancel(context.Background())
	served := make(chan error)
	go func() { served <- s.Serve(ctx, listener) }()
	c.nodes[i] = node{Server: s, disk: disk, halt: sync.OnceValue(func() error {
		cancel()
		return errors.Join(<-served, s.Close())
	})}
}

// cutPower starts a server again with only what it had synced.
func (c *cluster) cutPower(i int) {
	left := c.nodes[i].disk.Image(faultfs.LoseAll, 0)
	c.check(c.nodes[i].halt())
	c.start(i, left)
}

// publish gives all servers the next cluster file.
func (c *cluster) publish(change func(*trust.Cluster)) {
	next := c.Cluster.Successor()
	change(next)
	c.check(next.Sign(c.Authority))
	c.Cluster = next
	client := wire.NewClientOn(c.office, next, wire.AsInvestigator(c.Investigator("*")))
	defer client.Close()
	for i := range c.nodes {
		c.check(client.Ask(c.t.Context(), i, &wire.ClusterFile{File: next.Marshal()}, func(wire.Frame) error { return nil }))
	}
}

// standing asks a server about a vote, as its last peer would.
func (c *cluster) standing(i int, vote agree.Vote) agree.Standing {
	client := wire.NewClientOn(c.office, c.Cluster, wire.AsServer(c.Servers[9].Link()))
	defer client.Close()
	var answer wire.Standings
	c.check(client.AskOne(c.t.Context(), i, &wire.AskEchoes{Votes: []agree.Vote{vote}}, &answer))
	return answer.Standings[0]
}

// A carrier is a host's connection to one server. It counts the answers by what they say.
type carrier struct {
	conn   *wire.Conn
	server int

	mu         sync.Mutex
	answers    map[string]int
	parcelAcks []wire.ParcelAck
}

type carriers []*carrier

// dial connects a host to the servers from first to last.
func (c *cluster) dial(host *fixture.Host, first, last int) carriers {
	return c.dialAs(wire.AsEmitter(host.Key, host.Enrollment), first, last)
}

func (c *cluster) dialAs(me *wire.Credentials, first, last int) (all carriers) {
	for i := first; i <= last; i++ {
		conn, _, err := wire.DialFrom(c.t.Context(), c.office, c.Cluster, i, me)
		c.check(err)
		c.t.Cleanup(func() { conn.Close() })
		to := &carrier{conn: conn, server: i, answers: map[string]int{}}
		go to.readAnswers()
		all = append(all, to)
	}
	return all
}

func (to *carrier) readAnswers() {
	codes := map[wire.Code]string{
		wire.CodeLater: "later", wire.CodeRival: "rival", wire.CodeOverAllowance: "over", wire.CodeDenied: "denied",
		wire.CodeInvalid: "invalid", wire.CodeNeedCheckpoint: "checkpoint",
	}
	for frame, err := to.conn.Receive(); err == nil; frame, err = to.conn.Receive() {
		var ack wire.Ack
		var parcelAck wire.ParcelAck
		var kept wire.Kept
		var refusal wire.Refusal
		to.mu.Lock()
		switch {
		case frame.Decode(&ack) == nil:
			to.answers["receipt"] += len(ack.IDs)
		case frame.Decode(&parcelAck) == nil:
			to.answers["receipt"] += len(parcelAck.AppendIDs(nil))
			to.parcelAcks = append(to.parcelAcks, parcelAck)
		case frame.Decode(&kept) == nil:
			to.answers["kept"] += len(kept.IDs)
		case frame.Decode(&refusal) == nil:
			to.answers[codes[refusal.Reason.Code]]++
		}
		to.mu.Unlock()
	}
}

// offer returns once all is in the sockets. The checkpoint may be nil, if it has been offered before.
func (all carriers) offer(priority wire.Priority, checkpoint *chain.Checkpoint, batches ...*chain.Batch) {
	var sending sync.WaitGroup
	for _, to := range all {
		sending.Go(func() {
			if checkpoint != nil {
				to.conn.Queue(offers.Checkpoint(0, priority, checkpoint))
			}
			for _, batch := range batches {
				to.conn.Queue(offers.Batches(0, priority, to.server, batch))
			}
			to.conn.Flush()
		})
	}
	sending.Wait()
}

// expect waits for a time, and checks the answers that each carrier has got since the last call.
func (all carriers) expect(t testing.TB, after time.Duration, want string) {
	t.Helper()
	time.Sleep(after)
	for _, to := range all {
		to.mu.Lock()
		got := strings.TrimSuffix(strings.TrimPrefix(fmt.Sprint(to.answers), "map["), "]")
		clear(to.answers)
		to.mu.Unlock()
		if got != want {
			t.Fatalf("server %d has answered %q, want %q", to.server, got, want)
		}
	}
}

func batches(host *fixture.Host, count, size int) (made []*chain.Batch) {
	for range count {
		made = append(made, host.Batch(chain.More, make([]byte, size)))
	}
	return made
}

// rivalOf returns a copy of a batch with another signature, and tickets for that, as a thief would make it.
func (c *cluster) rivalOf(checkpoint *chain.Checkpoint, batch *chain.Batch) *chain.Batch {
	rival := *batch
	rival.Signature[0]++
	for i, identity := range c.Servers {
		_, secret, err := checkpoint.Unwrap(i, identity.Keys[0].Unwrap)
		c.check(err)
		rival.Tickets[i] = rival.Ticket(new(secret.Ratchet(0)))
	}
	return &rival
}
