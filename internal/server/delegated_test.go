package server_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/machine"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server"
	"github.com/shardwitness/shardwitness/internal/server/store"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// These tests are of R44. Server 9 is the one that is repaired.
const taker = 9

// A meteredMachine counts the bytes of the answers to its calls.
type meteredMachine struct {
	machine.Machine
	received atomic.Int64
}

type meteredConn struct {
	net.Conn
	received *atomic.Int64
}

func (m *meteredMachine) Dial(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
	conn, err := m.Machine.Dial(ctx, dialer, address)
	if err != nil {
		return nil, err
	}
	return meteredConn{Conn: conn, received: &m.received}, nil
}

func (c meteredConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.received.Add(int64(n))
	return n, err
}

// add has some servers hold an epoch.
func (p *past) add(h *fixture.Host, servers []int, checkpoint *chain.Checkpoint, batches ...*chain.Batch) {
	for _, i := range servers {
		record := store.Record{Stream: h.Stream(), Epoch: checkpoint.Epoch, Received: h.Now}
		opening := record
		opening.Checkpoint = checkpoint
		p.records[i] = append(p.records[i], opening)
		for _, batch := range batches {
			record.Share = fixture.ShareOf(batch, i)
			p.records[i] = append(p.records[i], record)
		}
	}
}

// A missedEpoch is one that some peers hold, and the taker does not.
type missedEpoch struct {
	checkpoint *chain.Checkpoint
	batches    []*chain.Batch
}

// missed has one epoch of each of some hosts.
type missed map[chain.Stream]missedEpoch

// miss seals so many batches of five entries for each host.
func (p *past) miss(holders []int, hosts, batches, entrySize int) missed {
	epochs := missed{}
	for i := range hosts {
		h := p.b.Enroll(fmt.Sprint("web-", i), 1)
		e := missedEpoch{checkpoint: h.Begin()}
		for range batches {
			e.batches = append(e.batches, h.Batch(chain.More, slices.Repeat([][]byte{make([]byte, entrySize)}, 5)...))
		}
		p.add(h, holders, e.checkpoint, e.batches...)
		epochs[h.Stream()] = e
	}
	return epochs
}

// takeBack starts the taker, and checks that it comes to hold its very shares. It returns the bytes that it has received for each of theirs.
func (b *bench) takeBack(epochs missed) (receivedForByte float64) {
	b.t.Helper()
	metered := &meteredMachine{Machine: b.machine}
	b.tune = func(_ int, c *server.Config) { c.Machine = metered }
	b.start(taker)
	b.level(taker)
	received := metered.received.Load()

	restored := 0
	for stream, e := range epochs {
		items := []any{e.checkpoint}
		for _, batch := range e.batches {
			items = append(items, batch)
		}
		if n := b.missing(taker, stream, items); n > 0 {
			b.t.Errorf("it is level, and %d records of %v are wrong or missing", n, stream)
		}
		restored += len(e.checkpoint.Append(nil)) + len(chain.AppendRun(nil, e.pieceFor(taker).shares))
	}
	return float64(received) / float64(restored)
}

// A forgedPiece is a whole epoch as a maker would send it, for a liar to change.
type forgedPiece struct {
	checkpoint chain.Checkpoint
	shares     []chain.Share
	paths      []chain.Hash
}

func (e missedEpoch) pieceFor(server int) *forgedPiece {
	piece := &forgedPiece{checkpoint: *e.checkpoint}
	for _, batch := range e.batches {
		share := fixture.ShareOf(batch, server)
		share.Data = bytes.Clone(share.Data)
		piece.shares = append(piece.shares, share)
		piece.paths = batch.Codeword.AppendPath(piece.paths, server)
	}
	return piece
}

func TestARefillReceivesLittleMoreThanItRestores(t *testing.T) {
	for name, c := range map[string]struct {
		holders                   []int
		hosts, batches, entrySize int
	}{
		"a fleet's epochs":     {all[:taker], 4, 600, 300},
		"an epoch of 3 pieces": {all[:taker], 1, 400, 3000},
		"only four holders":    {all[2:6], 2, 200, 1000},
	} {
		t.Run(name, func(t *testing.T) {
			onSimulatedTime(t, func(t *testing.T, b *bench) {
				p := &past{b: b}
				epochs := p.miss(c.holders, c.hosts, c.batches, c.entrySize)
				b.stories = map[int]*hostile.Story{}
				for _, i := range all[:taker] {
					if !slices.Contains(c.holders, i) {
						b.stories[i] = denyingAll // or it would be a holder once it has caught up
					}
				}
				p.start(all[:taker]...)
				if received := b.takeBack(epochs); received > 1.3 {
					t.Errorf("it has received %.2f bytes for each", received)
				}
			})
		})
	}
}

// A fleet's holes are a few kilobytes each, and so is a checkpoint.
func TestAMakerLeavesOutTheCheckpointThatTheTakerHolds(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		p := &past{b: b}
		epochs := p.miss(all, 1, 600, 300)
		p.records[taker] = p.records[taker][:2]
		var excepted atomic.Bool
		b.stories = map[int]*hostile.Story{}
		for _, i := range all[:taker] {
			b.stories[i] = &hostile.Story{Instead: func(_ int, question wire.Message) []wire.Message {
				if q, isFetch := question.(*wire.Fetch); isFetch && q.Want == wire.Made {
					excepted.Store(slices.Contains(q.Except, chain.Only(0)))
				}
				return nil
			}}
		}
		p.start(all[:taker]...)
		if received := b.takeBack(epochs); received > 2 || !excepted.Load() {
			t.Errorf("it has received %.2f bytes for each, and declined the checkpoint: %v", received, excepted.Load())
		}
		for stream := range epochs {
			question := &wire.Fetch{Stream: stream, Epochs: chain.Only(1), Indexes: chain.Only(2), Want: wire.Made, Except: []chain.Range{chain.Only(0)}}
			var made wire.MadePiece
			err := b.operator().Ask(t.Context(), 1, question, func(frame wire.Frame) error { return frame.Decode(&made) })
			if err != nil || len(made.Checkpoint) > 0 || len(made.Paths) == 0 {
				t.Errorf("a piece comes with %d bytes of checkpoint, and %d hashes (%v)", len(made.Checkpoint), len(made.Paths), err)
			}
		}
	})
}

var denyingAll = &hostile.Story{Instead: func(_ int, question wire.Message) []wire.Message {
	if slices.Contains([]wire.Kind{wire.KindAskStretches, wire.KindAskOutlines, wire.KindFetch}, question.Kind()) {
		return []wire.Message{}
	}
	return nil
}}

// The three liars are asked first. They give the sum of what they have forged, make that, and serve it to other makers.
func TestLyingMakersOnlyWasteTime(t *testing.T) {
	forgeries := map[string]func(*forgedPiece, missedEpoch){
		"a share":                    func(p *forgedPiece, _ missedEpoch) { p.shares[50].Data[7]++ },
		"a signature":                func(p *forgedPiece, _ missedEpoch) { p.shares[50].Signature[7]++ },
		"the checkpoint's signature": func(p *forgedPiece, _ missedEpoch) { p.checkpoint.Signature[7]++ },
		"another server's shares":    func(p *forgedPiece, e missedEpoch) { *p = *e.pieceFor(8) },
		"only the first half":        func(p *forgedPiece, _ missedEpoch) { p.shares = p.shares[:50] },
		"no paths":                   func(p *forgedPiece, _ missedEpoch) { p.paths = nil },
		"no data": func(p *forgedPiece, _ missedEpoch) {
			for i := range p.shares {
				p.shares[i].Data = nil
			}
		},
	}
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		p := &past{b: b}
		epochs := p.miss(all[:taker], 1, 100, 300)
		var forgery atomic.Value
		var forged atomic.Int64
		story := &hostile.Story{Instead: func(liar int, question wire.Message) []wire.Message {
			q, isFetch := question.(*wire.Fetch)
			if !isFetch {
				return nil
			}
			e := epochs[q.Stream]
			piece := e.pieceFor(liar)
			if q.Want == wire.Made {
				piece = e.pieceFor(taker)
			}
			forgeries[forgery.Load().(string)](piece, e)
			run := chain.AppendRun(nil, piece.shares)
			switch {
			case q.Want == wire.Made:
				forged.Add(1)
				return []wire.Message{&wire.MadePiece{Checkpoint: piece.checkpoint.Append(nil), Paths: piece.paths, Run: run}}
			case q.Want&wire.Sum != 0:
				return []wire.Message{&wire.PieceSum{PieceSum: chain.SumOfPiece(piece.shares)}}
			}
			return []wire.Message{&wire.HeldRun{Epoch: 1, Run: run}}
		}}
		b.stories = map[int]*hostile.Story{0: story, 1: story, 2: story}
		for _, honest := range all[3:taker] {
			b.stories[honest] = &hostile.Story{Honest: true, Delay: time.Millisecond}
		}
		p.start(all[:taker]...)
		for name := range forgeries {
			forgery.Store(name)
			b.dir = "/forging " + name // so the taker has an empty disk
			b.takeBack(epochs)
			b.stop(taker)
			if forged.Swap(0) == 0 {
				t.Error("the test cannot tell: no liar was asked to make a piece")
			}
			if t.Failed() {
				t.Fatalf("the liars have forged %s", name)
			}
		}
	})
}

// A liar that fails at once must not draw all the pieces to itself, and one that hangs must not keep them.
func TestThreeLiarsCannotTurnDelegationOff(t *testing.T) {
	for name, delay := range map[string]time.Duration{"they refuse": 0, "they hang": 30 * time.Second} {
		t.Run(name, func(t *testing.T) {
			onSimulatedTime(t, func(t *testing.T, b *bench) {
				p := &past{b: b}
				epochs := p.miss(all[:taker], 16, 100, 1000)
				story := &hostile.Story{Instead: func(_ int, question wire.Message) []wire.Message {
					if question.Kind() != wire.KindFetch {
						return nil
					}
					select {
					case <-time.After(delay):
					case <-t.Context().Done():
					}
					return []wire.Message{}
				}}
				b.stories = map[int]*hostile.Story{0: story, 1: story, 2: story}
				p.start(all[:taker]...)
				began := time.Now()
				if received := b.takeBack(epochs); received > 1.3 || time.Since(began) > 20*time.Second {
					t.Errorf("it has received %.2f bytes for each, in %v", received, time.Since(began))
				}
			})
		})
	}
}

// R37. In an unmarked epoch, four honest servers may hold a thief's copy whose signature is worthless.
func TestNoPieceOfAnUnmarkedEpochIsSummedOrMade(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		p := &past{b: b.withOldHosts()}
		epochs := p.miss(all[:taker], 1, 100, 300)
		p.start(all[:taker]...)
		for stream := range epochs {
			for _, want := range []wire.Contents{wire.Headers | wire.Sum, wire.Made} {
				question := &wire.Fetch{Stream: stream, Epochs: chain.Only(1), Indexes: chain.Range{First: 1, Last: 100}, Want: want}
				_ = b.operator().Ask(t.Context(), 1, question, func(frame wire.Frame) error { // it may refuse
					t.Errorf("it answers %d with a frame of kind %d", want, frame.Kind)
					return nil
				})
			}
		}
		b.takeBack(epochs)
	})
}

// R40. An investigator is held to its grant by each server whose share it gets.
func TestOnlyAServerHasSharesMadeForIt(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		b.start(0)
		client := wire.NewClientOn(b.machine, b.Cluster, wire.AsInvestigator(b.Investigator("*")))
		defer client.Close()
		question := &wire.Fetch{Stream: chain.Stream{Host: "web-1", Life: 1}, Epochs: chain.Only(1), Indexes: chain.Only(1), Want: wire.Made}
		err := client.Ask(t.Context(), 0, question, func(wire.Frame) error { return nil })
		if refusal, isRefusal := errors.AsType[*wire.Error](err); !isRefusal || refusal.Code != wire.CodeDenied {
			t.Errorf("it is told %v", err)
		}
	})
}
