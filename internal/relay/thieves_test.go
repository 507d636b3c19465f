//go:build slow

package relay_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/machine"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// answerOnlyPings puts a liar in a server's place. It reads all that it is sent, and keeps its connections alive.
func (b *bench) answerOnlyPings(server int) {
	credentials := wire.AsServer(b.Servers[server].Link())
	go func() {
		for {
			raw, err := b.listeners[server].Accept()
			if err != nil {
				return
			}
			go func() {
				defer raw.Close()
				conn, _, err := wire.Accept(raw, credentials)
				if err != nil || conn.Send(&wire.Welcome{State: chain.Ready}) != nil {
					return
				}
				for frame, err := conn.Receive(); err == nil; frame, err = conn.Receive() {
					if frame.Kind == wire.KindPing {
						conn.Send(&wire.Ping{})
					}
				}
			}()
		}
	}()
}

func liveHeap() int64 {
	runtime.GC()
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// R26. One server never answers, so the relay's connection to it goes on pointing to every stream that
// has ever had a request for it. A closed stream must not lead to its session, with its buffers.
func TestAHostThatHasHungUpTakesNoMemoryWhileAServerIsSilent(t *testing.T) {
	const liar, calls = 9, 300
	b := newBench(t, budget.MinMemory)
	b.answerOnlyPings(liar)
	b.eventually("the relay has the liar", func() bool { return b.relay.Stats().Connected.Has(liar) })

	thief := b.Enroll("thief", 1)
	checkpoint := thief.Begin().Append(nil)
	unfinished := make([]byte, chain.MaxBatch)
	binary.BigEndian.PutUint32(unfinished, chain.MaxBatch)
	listed := b.Cluster.Relays[0]
	before := liveHeap()
	for range calls {
		conn, _, err := wire.DialRelay(t.Context(), machine.Real{}, b.Cluster, listed.Address, listed.Key, wire.AsEmitter(thief.Key, thief.Enrollment), wire.MaxWelcome)
		b.must(err)
		b.must(conn.Send(&wire.RelayCheckpoint{ID: 1, Checkpoint: checkpoint}))
		_, err = conn.Write(unfinished)
		b.must(err)
		conn.Close()
		b.eventually("the relay has ended the session", func() bool { return b.relay.Stats().Hosts == 0 })
	}
	if grown := liveHeap() - before; grown > budget.MinMemory/2 {
		t.Errorf("no host is connected, and the relay counts %d bytes, but %d calls of one host have left %d MiB behind; its limit is %d MiB",
			b.relay.Stats().Memory, calls, grown>>20, budget.MinMemory>>20)
	}
}

// keepOpen keeps so many requests open until the test ends.
func (c *caller) keepOpen(open int, next func(id uint64) wire.Message) {
	ctx, stop := context.WithCancel(context.Background())
	var running sync.WaitGroup
	c.bench.t.Cleanup(func() {
		stop()
		c.conn.Close()
		running.Wait()
	})
	places := make(chan struct{}, open)
	running.Go(func() {
		for {
			select {
			case places <- struct{}{}:
			case <-ctx.Done():
				return
			}
			if c.conn.Send(next(c.nextID())) != nil {
				return
			}
		}
	})
	running.Go(func() {
		for frame, err := c.receive(); err == nil; frame, err = c.receive() {
			if frame.Kind != wire.KindRelayRefusal {
				<-places
			}
		}
	})
}

// spoiled returns a batch that no server takes.
func (c *caller) spoiled(size int) *chain.Batch {
	batch := c.Batch(chain.More, make([]byte, size))
	batch.Signature[0]++
	return batch
}

// R26 and R31. All hosts' resendings for a server share one window. A thief's must not
// fill that window, although the server keeps them until his fines are paid.
func TestOneStolenHostDoesNotHoldUpAnothersResending(t *testing.T) {
	onAFakeClock(t, 0, func(t *testing.T, b *bench) {
		const server = disperse.Servers - 1
		b.peersVouch = true
		b.start(0, 1, 2, 3, 4, 5, 6, 7, 8, 9)
		b.eventually("the relay has all ten", func() bool { return b.relay.Stats().Connected == disperse.Everyone })
		honest, thief := b.call("honest"), b.call("thief")
		honest.open()
		thief.open()
		resend := func() (took time.Duration, tookAll bool) {
			var share wire.OfferedShare
			share.Set(honest.Batch(chain.More, []byte("an entry")), server)
			began := time.Now()
			honest.send(&wire.Resend{ID: honest.nextID(), Server: server, Shares: new(wire.Trail).Append(nil, 0, &share)})
			var resent wire.Resent
			honest.expect(&resent)
			return time.Since(began), resent.TookAll
		}
		b.eventually("the server takes a resending", func() bool { _, tookAll := resend(); return tookAll })

		var junk wire.OfferedShare
		junk.Set(thief.spoiled(1), server)
		var shares []byte
		for range 15 {
			shares = new(wire.Trail).Append(shares, 0, &junk)
		}
		thief.keepOpen(1200, func(id uint64) wire.Message { return &wire.Resend{ID: id, Server: server, Shares: shares} })
		b.eventually("the thief's requests are open", func() bool { return b.relay.Stats().Memory > 16<<20 })

		for range 2 {
			if took, tookAll := resend(); !tookAll || took > 5*time.Second {
				t.Errorf("one share was answered after %v, and taken: %v", took, tookAll)
			}
		}
		// Taking turns alone would pass that. But in a full window, a turn comes only once the server has answered some junk.
		for range 3 {
			time.Sleep(5 * time.Second)
			if took, tookAll := resend(); !tookAll || took > 50*time.Millisecond {
				t.Errorf("one share has waited for the thief's: it was answered after %v, and taken: %v", took, tookAll)
			}
		}
	})
}

// R26. Once a few thieves hold the half that goes to whoever asks first, another host must take the room
// for one ordinary batch from them: its even share is smaller than that. The thieves can do the same at every relay.
func TestAFewStolenHostsLeaveAnotherRoomForOneBatch(t *testing.T) {
	b := newBench(t, budget.MinMemory)
	b.start(0, 1, 2, 3, 4, 5, 6, 7, 8, 9)
	for i := range 400 { // a fifth of the connections that docs/relays.md gives a relay
		b.call(fmt.Sprint("idle-", i))
	}
	honest := b.call("honest")
	honest.open()
	for i := range 3 {
		thief := b.call(fmt.Sprint("thief-", i))
		thief.open()
		junk := thief.spoiled(100 << 10)
		thief.keepOpen(86, func(id uint64) wire.Message {
			time.Sleep(5 * time.Millisecond)
			return &wire.RelayBatch{ID: id, Header: junk.SignedHeader, Tickets: junk.Tickets, Ciphertext: junk.Codeword.Ciphertext()}
		})
	}
	time.Sleep(5 * time.Second)

	batch := honest.Batch(chain.More, make([]byte, 256<<10))
	for range 20 {
		honest.offerBatch(batch)
		frame, err := honest.receive()
		for err == nil && frame.Kind == wire.KindRelayRefusal {
			frame, err = honest.receive()
		}
		b.must(err)
		if frame.Kind == wire.KindSaved {
			return
		}
		time.Sleep(250 * time.Millisecond)
	}
	t.Errorf("a host with nothing open was turned away twenty times in five seconds, with one full batch: %+v", b.relay.Stats())
}
