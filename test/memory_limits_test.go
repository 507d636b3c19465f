//go:build slow

package test

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
	"github.com/shardwitness/shardwitness/internal/lab/offers"
	"github.com/shardwitness/shardwitness/internal/machine"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A memoryRig is seven honest servers with a memory limit. Server 0 is the target, and 7 to 9 are the liars.
type memoryRig struct {
	*testing.T
	c     *cluster.Cluster
	world *fixture.World
}

func newMemoryRig(t *testing.T, limit int64) memoryRig {
	c := labtest.Create(t)
	c.MemoryLimit = limit
	must(t, c.Start(t.Context(), 0, 1, 2, 3, 4, 5, 6))
	must(t, c.WaitReady(t.Context(), 0, 1, 2, 3, 4, 5, 6))
	keys, err := identity.Load(c.Authority())
	must(t, err)
	return memoryRig{T: t, c: c, world: &fixture.World{Authority: keys.Link(), Cluster: c.Trust}}
}

// writer returns a function that offers the seven servers a checkpoint, if there is one, and some batches, and
// waits for the answers.
func (r memoryRig) writer(h *fixture.Host) func(slot uint32, c *chain.Checkpoint, batches ...*chain.Batch) error {
	var conns []*wire.Conn
	for server := range 7 {
		conn, _, err := wire.Dial(r.Context(), r.c.Trust, server, wire.AsEmitter(h.Key, h.Enrollment))
		must(r, err)
		r.Cleanup(func() { conn.Close() })
		conns = append(conns, conn)
	}
	return func(slot uint32, c *chain.Checkpoint, batches ...*chain.Batch) error {
		failures := make([]error, len(conns))
		var offering sync.WaitGroup
		for server, conn := range conns {
			offering.Go(func() { failures[server] = offerAndWait(conn, server, slot, c, batches) })
		}
		offering.Wait()
		return errors.Join(failures...)
	}
}

func offerAndWait(conn *wire.Conn, server int, slot uint32, c *chain.Checkpoint, batches []*chain.Batch) error {
	open := len(batches)
	if c != nil {
		open++
		conn.Queue(offers.Checkpoint(slot, wire.Live, c))
	}
	for _, batch := range batches {
		conn.Queue(offers.Batches(slot, wire.Live, server, batch))
	}
	conn.SetDeadline(time.Now().Add(time.Minute))
	err := conn.Flush()
	for open > 0 && err == nil {
		var ack wire.Ack
		err = conn.Expect(&ack)
		open -= len(ack.IDs)
	}
	return err
}

// askAtOnce has each caller ask one question again and again, on so many connections, while an honest host
// writes. It reads every answer. It ends early once the server is at twice its limit.
func (r memoryRig) askAtOnce(question wire.Part, connections int, callers ...*wire.Credentials) {
	r.askAllAtOnce([]wire.Message{question}, connections, callers...)
}

// askAllAtOnce is askAtOnce with the connections shared among several questions.
func (r memoryRig) askAllAtOnce(questions []wire.Message, connections int, callers ...*wire.Credentials) {
	pid, _ := r.c.PID(0)
	peak := func() int64 { return cluster.WatchPeakRSS(pid)() }
	before := peak()
	ctx, cancel := context.WithTimeout(r.Context(), 30*time.Second)
	defer cancel()
	var running sync.WaitGroup

	honest := r.world.Enroll("web-1", 1)
	write := r.writer(honest)
	must(r, write(0, honest.Begin()))
	running.Go(func() {
		for cluster.Sleep(ctx, 50*time.Millisecond) == nil && write(0, nil, honest.Batch(chain.More, []byte("entry"))) == nil {
		}
	})
	for _, caller := range callers {
		client := wire.NewClient(r.c.Trust, caller)
		defer client.Close()
		for n := range connections {
			question := questions[n%len(questions)]
			running.Go(func() {
				for cluster.Sleep(ctx, 100*time.Millisecond) == nil {
					client.Ask(ctx, 0, question, func(wire.Frame) error { return nil })
				}
			})
		}
	}
	for peak() < 2*r.c.MemoryLimit && cluster.Sleep(ctx, 50*time.Millisecond) == nil {
	}
	after := peak()
	cancel()
	r.c.Stop(0)
	running.Wait()
	r.Logf("the server had held %d MiB, and then held %d", before>>20, after>>20)
	if after > r.c.MemoryLimit {
		r.Errorf("questions took the server to %d MiB, with a limit of %d", after>>20, r.c.MemoryLimit>>20)
	}
}

func (r memoryRig) liars() (liars []*wire.Credentials) {
	for _, n := range []int{7, 8, 9} {
		id, err := identity.Load(r.c.Identity(n))
		must(r, err)
		liars = append(liars, wire.AsServer(id.Link()))
	}
	return liars
}

// fragments has a thief leave one chapter of epochs with 63 holes each. That takes about 5 MB of the disk.
func (r memoryRig) fragments() chain.Stream {
	thief := r.world.Enroll("stolen", 1)
	write := r.writer(thief)
	for range 255 {
		checkpoint := thief.Begin()
		var batches []*chain.Batch
		for range 63 {
			thief.Batch(chain.More)
			batches = append(batches, thief.Batch(chain.More))
		}
		must(r, write(0, checkpoint, batches...))
	}
	return thief.Stream()
}

// R26. Each question holds a whole chapter's index while its answer is paced, so only a few may be answered at once.
func TestLiarsCannotTakeAServerPastItsMemoryByAskingForOutlines(t *testing.T) {
	r := newMemoryRig(t, budget.MinMemory)
	r.askAtOnce(&wire.AskOutlines{Stream: r.fragments(), Epochs: chain.Everything}, 128, r.liars()...)
}

// R26. Each kind of read has places of its own, and a question of many parts may read several at once.
func TestLiarsCannotTakeAServerPastItsMemoryWithAllKindsOfQuestion(t *testing.T) {
	r := newMemoryRig(t, budget.MinMemory)
	list := &wire.AskOutlines{Stream: r.fragments(), Epochs: chain.Everything}
	manyLists := &wire.AskParts{Parts: slices.Repeat([]wire.Part{list}, 200)}
	fetch := &wire.Fetch{Stream: list.Stream, Epochs: chain.Everything, Indexes: chain.Everything, Want: wire.Headers | wire.Data}
	r.askAllAtOnce([]wire.Message{list, manyLists, fetch}, 120, r.liars()...)
}

// Outlines again, with a grant for one host, and no liar.
func TestAGrantCannotTakeAServerPastItsMemoryByAskingForOutlines(t *testing.T) {
	r := newMemoryRig(t, 2<<30)
	r.askAtOnce(&wire.AskOutlines{Stream: r.fragments(), Epochs: chain.Everything}, 2000, wire.AsInvestigator(r.world.Investigator("stolen")))
}

// R26. Each grant has places of its own, so all of them together need a bound too.
func TestManyGrantsCannotTakeAServerPastItsMemory(t *testing.T) {
	r := newMemoryRig(t, budget.MinMemory)
	list := &wire.AskOutlines{Stream: r.fragments(), Epochs: chain.Everything}
	manyLists := &wire.AskParts{Parts: slices.Repeat([]wire.Part{list}, 200)}
	fetch := &wire.Fetch{Stream: list.Stream, Epochs: chain.Everything, Indexes: chain.Everything, Want: wire.Headers | wire.Data}
	var grants []*wire.Credentials
	for range 40 {
		grants = append(grants, wire.AsInvestigator(r.world.Investigator("stolen")))
	}
	r.askAllAtOnce([]wire.Message{list, manyLists, fetch}, 12, grants...)
}

// No host is stolen: a loud one has filled its epochs.
func TestAGrantCannotTakeAServerPastItsMemoryByFetching(t *testing.T) {
	r := newMemoryRig(t, budget.MinMemory)
	loud := r.world.Enroll("db-1", 1)
	write := r.writer(loud)
	for range 4 {
		must(t, write(0, loud.Begin()))
		for range 15 {
			must(t, write(0, nil, loud.Batch(chain.More, make([]byte, chain.MaxEntry))))
		}
	}
	question := &wire.Fetch{Stream: loud.Stream(), Epochs: chain.Everything, Indexes: chain.Everything, Want: wire.Headers | wire.Data}
	r.askAtOnce(question, 1000, wire.AsInvestigator(r.world.Investigator("db-1")))
}

// answerOnlyPings stands in for a server. It reads all that it is sent.
func answerOnlyPings(t *testing.T, c *cluster.Cluster, server int) {
	id, err := identity.Load(c.Identity(server))
	must(t, err)
	listener, err := net.Listen("tcp", c.Address(server))
	must(t, err)
	t.Cleanup(func() { listener.Close() })
	serve := func(raw net.Conn) {
		defer raw.Close()
		conn, _, err := wire.Accept(raw, wire.AsServer(id.Link()))
		if err != nil {
			return
		}
		err = conn.Send(&wire.Welcome{State: chain.Ready, Version: c.Trust.Version})
		for err == nil {
			var frame wire.Frame
			if frame, err = conn.Receive(); frame.Kind == wire.KindPing {
				err = conn.Send(&wire.Ping{})
			}
		}
	}
	go func() {
		for raw, err := listener.Accept(); err == nil; raw, err = listener.Accept() {
			go serve(raw)
		}
	}()
}

// R26. What a server has not answered keeps its request in the relay's memory. That must not keep the
// session of a host that has hung up, since the budget has written that session off.
func TestOneLiarAndOneStolenHostCannotTakeARelayPastItsMemory(t *testing.T) {
	const limit = budget.MinMemory
	c := labtest.Create(t)
	_, err := c.EnsureRelays(1)
	must(t, err)
	answerOnlyPings(t, c, 9)
	must(t, c.Start(t.Context(), cluster.All()[:9]...))
	must(t, c.WaitReady(t.Context(), 0))

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	relay := labtest.Command(ctx, c.Programs.Shardwitness(), "relay", "--cluster", c.File(), "--identity", c.RelayIdentity(0), "--memory-limit", fmt.Sprint(limit))
	must(t, relay.Start())
	defer relay.Wait()
	defer cancel()

	keys, err := identity.Load(c.Authority())
	must(t, err)
	thief := (&fixture.World{Authority: keys.Link(), Cluster: c.Trust}).Enroll("stolen", 1)
	checkpoint := thief.Begin().Append(nil)
	unfinished := make([]byte, wire.MaxRelayRequest)
	binary.BigEndian.PutUint32(unfinished, wire.MaxRelayRequest)

	var peak int64
	calls, began := 0, time.Now()
	for ; ctx.Err() == nil && peak < 2*limit && calls < 1000; peak = max(peak, cluster.WatchPeakRSS(relay.Process.Pid)()) {
		listed := c.Trust.Relays[0]
		conn, _, err := wire.DialRelay(ctx, machine.Real{}, c.Trust, listed.Address, listed.Key, wire.AsEmitter(thief.Key, thief.Enrollment), wire.MaxWelcome)
		if err != nil {
			cluster.Sleep(ctx, 50*time.Millisecond)
			continue
		}
		calls++
		conn.SetDeadline(time.Now().Add(10 * time.Second))
		conn.Send(&wire.RelayCheckpoint{ID: 1, Checkpoint: checkpoint})
		conn.Receive()
		conn.Write(unfinished)
		conn.Conn.(interface{ CloseWrite() error }).CloseWrite()
		for err == nil {
			_, err = conn.Receive() // until the relay has hung up
		}
		conn.Close()
	}
	t.Logf("%d calls in %s took the relay to %d MiB", calls, time.Since(began).Round(time.Second), peak>>20)
	if calls == 0 {
		t.Fatal("the relay took no call")
	}
	if peak > limit {
		t.Errorf("the relay holds %d MiB, with a limit of %d and no host connected", peak>>20, limit>>20)
	}
}

// R29, R32: if all relays are hostile, hosts go direct. So the relays must not be able to take the
// memory that the servers have for hosts. The sizes are those of the guides for 1,000 hosts:
// 700 MiB for a server, and two relays in each of three sites.
func TestHostileRelaysCannotTakeTheRoomOfHostsThatGoDirect(t *testing.T) {
	c := labtest.Create(t, "web-1")
	c.MemoryLimit = 700 << 20
	relays, err := c.EnsureRelays(6)
	must(t, err)
	must(t, c.Start(t.Context(), cluster.All()...))
	must(t, c.WaitReady(t.Context(), cluster.All()...))

	// One offer in a high slot has a connection charged 2 MiB. It need not be valid.
	offer := offers.Checkpoint(wire.MaxSlots-1, wire.Live, fixture.New().Enroll("nobody", 1).Begin())
	for _, n := range relays {
		id, err := identity.Load(c.RelayIdentity(n))
		must(t, err)
		for server := range 4 {
			for range 14 {
				conn, _, err := wire.Dial(t.Context(), c.Trust, server, wire.AsRelay(id.Link()))
				if err != nil {
					continue
				}
				defer conn.Close()
				conn.SetDeadline(time.Now().Add(10 * time.Second))
				conn.Send(offer)
				conn.Receive()
			}
		}
	}

	out := labtest.Emit(t, c, "web-1", strings.NewReader("entry\n"), "--timeout", "60s")
	if out.Exit != 0 {
		t.Errorf("all ten servers are up and honest, and the only host saves nothing: emit exits with %d\n%s", out.Exit, out.Stderr)
	}
}
