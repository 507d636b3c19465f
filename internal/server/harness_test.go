package server_test

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/lab/offers"
	"github.com/shardwitness/shardwitness/internal/machine"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/merkle"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// patience is generous: these tests are about what happens, not how fast.
const patience = 90 * time.Second

// A bench is ten real servers in this process. Their ports stay bound while
// they are down, so that tests running side by side cannot take them.
type bench struct {
	*fixture.World
	t       testing.TB
	dir     string
	machine machine.Machine
	doors   [disperse.Servers]door
	servers [disperse.Servers]*server.Server
	stops   [disperse.Servers]func()
	tune    func(index int, c *server.Config)
	stories map[int]*hostile.Story // of the servers that lie
	changes stateChanges
	echoing [disperse.Servers]*echoing
}

// stateChanges is a log that only counts how often any server has changed its state.
type stateChanges struct{ atomic.Int64 }

func (c *stateChanges) Enabled(_ context.Context, l slog.Level) bool { return l == slog.LevelInfo }
func (c *stateChanges) WithAttrs([]slog.Attr) slog.Handler           { return c }
func (c *stateChanges) WithGroup(string) slog.Handler                { return c }

func (c *stateChanges) Handle(_ context.Context, r slog.Record) error {
	if r.Message == "state changed" {
		c.Add(1)
	}
	return nil
}

func newBench(t *testing.T) *bench {
	t.Parallel()
	return newSerialBench(t)
}

// withOldHosts is for a test of unmarked epochs, which an old spool or a thief can still bring (R37).
func (b *bench) withOldHosts() *bench {
	b.HasOldHosts = true
	return b
}

// underBothRules runs a test with marked and with unmarked epochs, for a promise that other code keeps in unmarked epochs.
func underBothRules(t *testing.T, test func(*testing.T, *bench)) {
	t.Parallel()
	t.Run("marked", func(t *testing.T) { test(t, newBench(t)) })
	t.Run("unmarked", func(t *testing.T) { test(t, newBench(t).withOldHosts()) })
}

// echoFor has the peers of a server echo and store whatever it votes for from now on, whether or not they run.
// So a test can offer a record to one server, and get its receipt. The tests of real echoes have no bench.
func (b *bench) echoFor(server int) {
	b.echoing[server].once.Do(func() { close(b.echoing[server].begun) })
}

// withRealEchoes takes that help away from a server that is down, for good.
func (b *bench) withRealEchoes(server int) {
	b.echoing[server] = &echoing{begun: make(chan struct{})}
	b.echoing[server].once.Do(func() {})
}

// sparingVotes keeps the files of votes off a disk that a test is going to stop. A record can
// then still be agreed, and wait for that disk.
type sparingVotes struct {
	durable.FS
	votes *faultfs.FS
}

func spareVotes(disk durable.FS) durable.FS { return sparingVotes{FS: disk, votes: faultfs.New()} }

func (d sparingVotes) Open(name string, mode durable.Mode) (durable.File, error) {
	if base := filepath.Base(name); strings.HasPrefix(base, "votes") {
		return d.votes.Open("/"+base, mode)
	}
	return d.FS.Open(name, mode)
}

func (d sparingVotes) Stat(name string) (durable.Info, error) {
	if base := filepath.Base(name); strings.HasPrefix(base, "votes") {
		return d.votes.Stat("/" + base)
	}
	return d.FS.Stat(name)
}

type echoing struct {
	once  sync.Once
	begun chan struct{}
}

func (e *echoing) run(ctx context.Context, s *server.Server) {
	select {
	case <-e.begun:
	case <-ctx.Done():
	}
	for ; ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
		s.AgreeToAllVotes()
	}
}

func emptyBench(t testing.TB, dir string, on machine.Machine) *bench {
	b := &bench{t: t, dir: dir, machine: on}
	for i := range b.echoing {
		b.echoing[i] = &echoing{begun: make(chan struct{})}
	}
	return b
}

func newSerialBench(t testing.TB) *bench {
	b := emptyBench(t, t.TempDir(), machine.Real{})
	var addresses []string
	for i := range b.doors {
		port := newPort(t)
		b.doors[i] = port
		addresses = append(addresses, port.address)
	}
	b.World = fixture.New(addresses...)
	t.Cleanup(func() { b.stop(all...) })
	return b
}

// onSimulatedTime runs a test on a clock that moves only while everything waits. It is for rules
// that name a time: no real machine promises to do anything within one.
func onSimulatedTime(t *testing.T, test func(*testing.T, *bench)) {
	t.Parallel()
	synctest.Test(t, withPipedBench(test))
}

// withPipedBench gives a test on a simulated clock its bench.
func withPipedBench(test func(*testing.T, *bench)) func(*testing.T) {
	return func(t *testing.T) {
		simulated := &pipedMachine{disk: faultfs.New(), doors: map[string]*pipeDoor{}}
		b := emptyBench(t, "/data", simulated)
		var addresses []string
		for i := range b.doors {
			addresses = append(addresses, fmt.Sprintf("10.0.0.%d:7400", i+1))
			simulated.doors[addresses[i]] = new(pipeDoor)
			b.doors[i] = simulated.doors[addresses[i]]
		}
		b.World = fixture.New(addresses...)
		t.Cleanup(func() {
			b.stop(all...)
			time.Sleep(time.Minute) // for whatever is winding down
		})
		test(t, b)
	}
}

// A pipedMachine has its disk and its network in memory.
type pipedMachine struct {
	machine.Real
	disk  *faultfs.FS
	doors map[string]*pipeDoor // by address
}

func (m *pipedMachine) Disk() durable.FS { return m.disk }

func (m *pipedMachine) ProcessorTime() time.Duration { return 0 }

func (m *pipedMachine) Dial(_ context.Context, _ *net.Dialer, address string) (net.Conn, error) {
	return m.doors[address].call()
}

// allow replaces the cluster's allowances. No server may have started.
func (b *bench) allow(allowances ...trust.Allowance) {
	b.Cluster.Allowances = allowances
	if err := b.Cluster.Sign(b.Authority); err != nil {
		b.t.Fatal(err)
	}
}

var all = []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}

func (b *bench) data(i int) string { return filepath.Join(b.dir, strconv.Itoa(i)) }

func (b *bench) start(servers ...int) {
	b.t.Helper()
	for _, i := range servers {
		config := server.Config{Cluster: b.Cluster, Identity: b.Servers[i], Data: b.data(i), Logger: slog.New(&b.changes), Machine: b.machine}
		config.Probation = time.Nanosecond // the hosts of these tests count receipts at once
		if b.tune != nil {
			b.tune(i, &config)
		}
		s, err := server.Open(config)
		if err != nil {
			b.t.Fatal(err)
		}
		ctx, cancel := context.WithCancel(context.Background())
		served := make(chan error, 1)
		serve := s.Serve
		if story := b.stories[i]; story != nil {
			script := func(*wire.Caller, string) *hostile.Story { return story }
			serve = hostile.NewFront(s, b.Servers[i], new(hostile.Ring), script).Serve
		}
		go b.echoing[i].run(ctx, s)
		listener := b.doors[i].open(ctx)
		go func() { served <- serve(ctx, listener) }()
		b.servers[i], b.stops[i] = s, func() { cancel(); listener.Close(); <-served; s.Close() }
	}
}

func (b *bench) stop(servers ...int) {
	for _, i := range servers {
		if b.stops[i] != nil {
			b.stops[i]()
			b.stops[i] = nil
		}
	}
}

func (b *bench) wipe(i int) {
	b.stop(i)
	if err := os.RemoveAll(b.data(i)); err != nil {
		b.t.Fatal(err)
	}
}

func (b *bench) eventually(what string, done func() bool) {
	b.t.Helper()
	for end := time.Now().Add(patience); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(end) {
			b.t.Fatalf("never happened: %s", what)
		}
	}
}

func (b *bench) ready(servers ...int) {
	b.t.Helper()
	for _, i := range servers {
		b.eventually("server "+strconv.Itoa(i)+" is ready", func() bool { return b.servers[i].Status().State == chain.Ready })
	}
}

// whileAllAreReady runs ask at a time when all servers that are up are ready from its start
// to its end. On a starved machine a server that was ready may lose touch with its peers, and
// rightly goes back to catching up. Only that, and never an answer, makes ask run again.
func (b *bench) whileAllAreReady(ask func()) {
	b.t.Helper()
	b.eventually("all servers stay ready while they are asked", func() bool {
		before := b.changes.Load()
		if !b.areAllReady() {
			return false
		}
		ask()
		return b.areAllReady() && b.changes.Load() == before
	})
}

func (b *bench) areAllReady() bool {
	for i, s := range b.servers {
		isUp := b.stops[i] != nil
		if isUp && s.Status().State != chain.Ready {
			return false
		}
	}
	return true
}

// A line is one host's connection to one server.
type line struct {
	b      *bench
	server int
	conn   *wire.Conn
	slots  offers.Slots
}

func (b *bench) dial(h *fixture.Host, server int) *line {
	b.t.Helper()
	b.echoFor(server)
	var conn *wire.Conn
	b.eventually("a connection", func() bool {
		conn, _, _ = wire.DialFrom(b.t.Context(), b.machine, b.Cluster, server, wire.AsEmitter(h.Key, h.Enrollment))
		return conn != nil
	})
	b.t.Cleanup(func() { conn.Close() })
	return &line{b: b, server: server, conn: conn}
}

func (l *line) offerOf(item any, p wire.Priority) (wire.Message, chain.Hash) {
	if c, ok := item.(*chain.Checkpoint); ok {
		return offers.Checkpoint(l.slots.Of(c.Hash()), p, c), c.Hash()
	}
	batch := item.(*chain.Batch)
	return offers.Batches(l.slots.Of(batch.Checkpoint), p, l.server, batch), batch.ReceiptHash(l.b.MarksEpochs())
}

// offer sends a checkpoint or a batch. It returns nil for a good receipt.
func (l *line) offer(item any) *wire.Refusal {
	l.b.t.Helper()
	return l.send(l.offerOf(item, wire.Urgent))
}

func (l *line) send(m wire.Message, hash chain.Hash) *wire.Refusal {
	t := l.b.t
	t.Helper()
	l.conn.SetDeadline(time.Now().Add(patience))
	if err := l.conn.Send(m); err != nil {
		t.Fatal(err)
	}
	f, err := l.conn.Receive()
	for err == nil && f.Kind == wire.KindClusterFile {
		f, err = l.conn.Receive()
	}
	if err != nil {
		t.Fatal(err)
	}
	if refusal := new(wire.Refusal); f.Decode(refusal) == nil {
		refusal.Rival.Checkpoint = bytes.Clone(refusal.Rival.Checkpoint)
		return refusal
	}
	var ack wire.Ack
	if err := f.Decode(&ack); err != nil {
		t.Fatal(err)
	}
	tree, ok := merkle.Extend(int(ack.Commit.Size), int(ack.First), []chain.Hash{hash}, ack.Proof)
	if !ok || int(ack.Commit.Server) != l.server || !ack.Commit.Verify(l.b.Cluster, l.b.Cluster.Version, tree.Root()) {
		t.Fatalf("server %d gave a bad receipt", l.server)
	}
	return nil
}

func (l *line) refuses(code wire.Code, item any) *wire.Refusal {
	l.b.t.Helper()
	refusal := l.offer(item)
	if refusal == nil || refusal.Reason.Code != code {
		l.b.t.Fatalf("server %d answered %+v, want a refusal with code %d", l.server, refusal, code)
	}
	return refusal
}

func (l *line) takes(items ...any) {
	l.b.t.Helper()
	for _, item := range items {
		if refusal := l.offer(item); refusal != nil {
			l.b.t.Fatalf("server %d refused: %s", l.server, refusal.Reason.Text)
		}
	}
}

func (b *bench) write(h *fixture.Host, servers []int, items ...any) {
	b.t.Helper()
	for _, i := range servers {
		l := b.dial(h, i)
		l.takes(items...)
		l.conn.Close()
	}
}

// epoch seals a whole epoch of n batches.
func epoch(h *fixture.Host, n int, end chain.End) []any {
	items := []any{h.Begin()}
	for i := range n {
		how := chain.More
		if i == n-1 {
			how = end
		}
		items = append(items, h.Batch(how, bytes.Repeat([]byte{byte(i)}, 700), []byte("entry")))
	}
	return items
}

// missing counts the items of which a server does not serve its own right share.
func (b *bench) missing(server int, stream chain.Stream, items []any) int {
	b.t.Helper()
	client := wire.NewClientOn(b.machine, b.Cluster, wire.AsInvestigator(b.Investigator("*")))
	defer client.Close()
	held := map[chain.Hash][]byte{}
	question := &wire.Fetch{Stream: stream, Epochs: chain.Everything, Indexes: chain.Everything, Want: wire.Checkpoints | wire.KeyShares | wire.Headers | wire.Data}
	client.Ask(b.t.Context(), server, question, func(f wire.Frame) error {
		var run wire.HeldRun
		var m wire.HeldCheckpoint
		if f.Decode(&run) == nil {
			shares, _ := chain.ParseRun(nil, run.Run)
			for _, s := range shares {
				held[s.Fingerprint] = append(s.Signature[:], s.Data...)
			}
		} else if f.Decode(&m) == nil && m.KeyShare != nil {
			if c, err := chain.ParseCheckpoint(m.Checkpoint); err == nil && c.IsKeyShare(server, m.KeyShare) {
				held[c.Hash()] = bytes.Clone(m.Checkpoint)
			}
		}
		return nil
	})
	n := 0
	for _, item := range items {
		switch v := item.(type) {
		case *chain.Checkpoint:
			if !bytes.Equal(held[v.Hash()], v.Append(nil)) {
				n++
			}
		case *chain.Batch:
			if !bytes.Equal(held[v.Fingerprint], append(v.Signature[:], v.Codeword.Share(server)...)) {
				n++
			}
		}
	}
	return n
}

// clone copies a host as a memory snapshot would.
func clone(h *fixture.Host) *fixture.Host {
	c := *h
	c.Tree = new(*h.Tree)
	if h.Epoch != nil {
		c.Epoch = new(*h.Epoch)
		c.Epoch.Signer.Key = bytes.Clone(h.Epoch.Signer.Key)
	}
	return &c
}
