package fanout

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/parcel"
	"github.com/shardwitness/shardwitness/internal/tune/lanes"
	"github.com/shardwitness/shardwitness/internal/wire"
)

const testSpacing = 6 * time.Millisecond

// A packRig has the dispatcher's rounds written as frames, and reads those as the servers do.
type packRig struct {
	*rig
	hosts   []*rigHost
	readers [disperse.Servers]*frameReader
}

// newPackRig returns some hosts whose checkpoints are saved. Its clock is at the start of a beat.
func newPackRig(t *testing.T, hosts int) *packRig {
	r := &packRig{rig: newRig(t)}
	r.d.packer.beat = beat{origin: r.now, spacing: testSpacing}
	for server := range r.readers {
		r.readers[server] = newFrameReader(t, server)
	}
	for n := range hosts {
		h := r.newHost(fmt.Sprint("web-", n))
		h.offerCheckpoint()
		r.hosts = append(r.hosts, h)
	}
	var sent [disperse.Servers][]seenFrame
	for server := range sent {
		sent[server] = r.frames(server)
	}
	for server := range sent {
		r.sign(server, sent[server])
	}
	r.endings()
	return r
}

// A seenFrame is a frame as its server understands it.
type seenFrame struct {
	kind    wire.Kind
	root    chain.Hash // of a Parcel
	urgent  parcel.Set // likewise
	numbers []uint64
	names   []chain.Hash // of the checkpoint, or the shares
}

func (r *packRig) frames(server int) (all []seenFrame) {
	for {
		next := r.d.nextRound(server, nil, r.now)
		if len(next.messages) == 0 {
			return all
		}
		all = append(all, r.readers[server].read(&next)...)
	}
}

// sign has a server sign for the names that it has computed, under the numbers that it has counted.
func (r *packRig) sign(server int, frames []seenFrame) {
	r.t.Helper()
	for _, f := range frames {
		wanted, err := r.d.acknowledged(server, f.numbers)
		if err != nil {
			r.t.Fatal(err)
		}
		if wanted.hashes == nil {
			continue
		}
		if !slices.Equal(wanted.hashes, f.names) {
			r.t.Fatal("the server and the relay number the items differently")
		}
		r.d.receiptsChecked(server, r.rig.sign(server, f.names), r.now)
	}
}

func (r *packRig) expectSizes(frames []seenFrame, want ...int) {
	r.t.Helper()
	var got []int
	for _, f := range frames {
		got = append(got, len(f.numbers))
	}
	if !slices.Equal(got, want) {
		r.t.Fatalf("the frames carry %v, and should %v", got, want)
	}
}

type buffered struct {
	net.Conn
	*bytes.Buffer
}

func (b buffered) Read(p []byte) (int, error)  { return b.Buffer.Read(p) }
func (b buffered) Write(p []byte) (int, error) { return b.Buffer.Write(p) }

type frameReader struct {
	t       *testing.T
	encoder *encoder
	written *bytes.Buffer
	number  uint64
	slots   map[uint32]*readSlot
}

type readSlot struct {
	checkpoint chain.Hash
	trail      wire.Trail
}

func newFrameReader(t *testing.T, server int) *frameReader {
	written := new(bytes.Buffer)
	e := &encoder{conn: wire.NewConn(buffered{Buffer: written}), server: server}
	return &frameReader{t: t, encoder: e, written: written, slots: map[uint32]*readSlot{}}
}

func (r *frameReader) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *frameReader) read(next *round) (all []seenFrame) {
	r.must(r.encoder.queue(next))
	r.must(r.encoder.conn.Flush())
	conn := wire.NewConn(buffered{Buffer: r.written})
	conn.Limit = wire.MaxOffer
	for frame, err := conn.Receive(); err == nil; frame, err = conn.Receive() {
		all = append(all, r.readFrame(frame))
	}
	return all
}

func (r *frameReader) readFrame(frame wire.Frame) seenFrame {
	seen := seenFrame{kind: frame.Kind}
	switch frame.Kind {
	case wire.KindParcel:
		return r.readParcel(frame)
	case wire.KindOfferShares:
		var m wire.OfferShares
		r.must(frame.Decode(&m))
		seen.names = r.namesOf(m.Shares)
	case wire.KindOfferCheckpoint:
		var m wire.OfferCheckpoint
		r.must(frame.Decode(&m))
		checkpoint, err := chain.ParseCheckpoint(m.Checkpoint)
		r.must(err)
		r.slots[m.Slot] = &readSlot{checkpoint: checkpoint.Hash()}
		seen.names = []chain.Hash{checkpoint.Hash()}
	default:
		r.must(frame.Decode(new(wire.AskHeld)))
		seen.names = []chain.Hash{{}}
	}
	for range seen.names {
		seen.numbers = append(seen.numbers, r.number)
		r.number++
	}
	return seen
}

func (r *frameReader) readParcel(frame wire.Frame) seenFrame {
	var m wire.Parcel
	r.must(frame.Decode(&m))
	seen := seenFrame{kind: frame.Kind, urgent: m.Urgent, names: r.namesOf(m.Shares)}
	if len(seen.names) != m.Carried.Len() {
		r.t.Fatalf("a column of %d has %d shares", m.Carried.Len(), len(seen.names))
	}
	var names parcel.Names
	for place := range m.Carried.All() {
		names[place] = seen.names[len(seen.numbers)]
		seen.numbers = append(seen.numbers, r.number+uint64(place))
	}
	r.number += uint64(m.Size)
	h := lanes.Get()
	defer h.Close()
	seen.root = new(parcel.Tree).RootOf(h, names[:], &m.Column)
	return seen
}

func (r *frameReader) namesOf(shares []byte) (names []chain.Hash) {
	var share wire.OfferedShare
	for rest := codec.NewReader(shares); rest.Len() > 0; {
		number, follows := share.Read(rest, r.encoder.server)
		r.must(rest.Err())
		in := r.slots[number]
		if in == nil || !in.trail.Complete(&share, follows, in.checkpoint, r.encoder.server) {
			r.t.Fatal("a share cannot be named")
		}
		names = append(names, share.Share.Name())
	}
	return names
}

func TestTheBatchesOfOneBeatGoToAllServersAsOneParcel(t *testing.T) {
	t.Parallel()
	r := newPackRig(t, 5)
	for _, h := range r.hosts[:3] {
		h.offerBatch(100)
	}
	first := r.frames(0)
	r.expectSizes(first, 3)

	// These come between the writers of one beat. Not even urgency makes them a parcel of their own.
	r.hosts[3].offerBatch(100)
	urgent := r.hosts[4]
	r.d.offer(urgent.stream, urgent.nextID(), Offer{Checkpoint: urgent.checkpoint, Batch: urgent.host.Batch(chain.More), Urgent: true}, r.now)
	for server := 1; server < disperse.Servers; server++ {
		frames := r.frames(server)
		r.expectSizes(frames, 3)
		if frames[0].root != first[0].root {
			t.Errorf("server %d computes another root", server)
		}
	}
	if again := r.d.nextRound(9, nil, r.now).askAgainAt; again != r.now.Add(testSpacing) {
		t.Errorf("the writer asks again after %v", again.Sub(r.now))
	}
	r.pass(testSpacing)
	second := r.frames(9)
	r.expectSizes(second, 2)
	if second[0].urgent != 0b10 {
		t.Errorf("the places %b are urgent", second[0].urgent)
	}
}

func TestOnlyAMarkedBatchWithCompanyGoesInAParcel(t *testing.T) {
	t.Parallel()
	r := newPackRig(t, 2)
	r.hosts[0].checkpoint.Marked = false
	r.hosts[0].offerBatch(100)
	r.hosts[0].offerBatch(100)
	r.hosts[1].offerBatch(100)
	if frames := r.frames(0); len(frames) != 1 || frames[0].kind != wire.KindOfferShares {
		t.Errorf("they went as %+v", frames)
	}
}

// The backlog is of many rounds, and no round's end cuts a parcel.
func TestABacklogGoesInWholeParcels(t *testing.T) {
	t.Parallel()
	r := newPackRig(t, parcel.MaxItems)
	for range 10 {
		for _, h := range r.hosts {
			h.offerBatch(2000)
		}
	}
	r.expectSizes(r.frames(0), slices.Repeat([]int{parcel.MaxItems}, 10)...)
}

// After an outage each host brings more than a quiet one may have on its way, and so they take turns.
func TestLoudHostsThatTakeTurnsAreSentWholeParcels(t *testing.T) {
	t.Parallel()
	const batches = 1000
	r := newPackRig(t, 4)
	for range batches {
		for _, h := range r.hosts {
			h.offerBatch(100)
		}
	}
	frames := r.frames(0)
	if most := len(r.hosts) * (batches/parcel.MaxItems + 2); len(frames) > most {
		t.Errorf("they took %d frames, where %d will do", len(frames), most)
	}
}

// R26. If it could, one thief would make every host's batch cost the servers a parcel.
func TestAHostThatTurnsItsEpochsAndAsksCannotMakeOthersParcelsSmall(t *testing.T) {
	t.Parallel()
	r := newPackRig(t, 21)
	thief := r.hosts[20]
	var inOrder []chain.Hash
	for _, h := range r.hosts[:20] {
		h.offerBatch(100)
		inOrder = append(inOrder, thief.offerBatch(100).Name())
		thief.ask(disperse.Everyone)
		thief.begin()
		thief.offerCheckpoint()
		inOrder = append(inOrder, thief.checkpoint.Hash)
	}
	frames := r.frames(0)
	r.expectSizes(frames[:1], 21)

	var seen []chain.Hash
	for _, f := range frames {
		seen = append(seen, f.names...)
	}
	seen = slices.DeleteFunc(seen, func(name chain.Hash) bool { return !slices.Contains(inOrder, name) })
	if !slices.Equal(seen, inOrder) {
		t.Error("its own offers are out of order")
	}
}

func TestARefusedBatchHoldsUpNoOtherAndComesAgainUnderTheSameRoot(t *testing.T) {
	t.Parallel()
	r := newPackRig(t, 3)
	offerAll := func() {
		for _, h := range r.hosts {
			h.offerBatch(100)
		}
	}
	offerAll()
	first := r.frames(0)
	r.refuse(0, wire.CodeLater, written{number: first[0].numbers[1]})

	r.pass(testSpacing)
	offerAll()
	second := r.frames(0)
	r.expectSizes(second, 2)
	if whole := r.frames(1); whole[1].root != second[0].root {
		t.Error("a column that leaves a batch out has another root")
	}

	// Waiting causes no bytes, so only the refused host's batches come.
	r.pass(time.Minute)
	again := r.frames(0)
	r.expectSizes(again, 1)
	r.sign(0, again)
	again = append(again, r.frames(0)...)
	r.expectSizes(again, 1, 1)
	if again[0].root != first[0].root || again[1].root != second[0].root {
		t.Error("they come under other roots")
	}
}

func TestAServerThatConnectsAgainGetsTheCheckpointsAndThenTheSameParcel(t *testing.T) {
	t.Parallel()
	r := newPackRig(t, 3)
	for _, h := range r.hosts {
		h.offerBatch(100)
	}
	before := r.frames(0)
	r.d.disconnected(0)
	r.d.connected(0)
	r.readers[0] = newFrameReader(t, 0)
	after := r.frames(0)
	r.expectSizes(after, 1, 1, 1, 3)
	if after[3].root != before[0].root {
		t.Error("the parcel has another root")
	}
}

// Servers refuse, lag and hang up at random. However a batch reaches them, all must find it under one root.
func TestEveryServerFindsABatchUnderTheSameRoot(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		dice := rand.New(rand.NewPCG(seed, 0))
		r := newPackRig(t, 6)
		roots := map[chain.Hash]chain.Hash{}
		step := func(server int, misbehaves bool) {
			for _, f := range r.frames(server) {
				for i, name := range f.names {
					if root, isKnown := roots[name]; isKnown && root != f.root {
						t.Fatalf("seed %d: server %d finds a batch under another root", seed, server)
					}
					roots[name] = f.root
					if misbehaves && dice.IntN(4) == 0 {
						code := []wire.Code{wire.CodeLater, wire.CodeNeedCheckpoint}[dice.IntN(2)]
						r.refuse(server, code, written{number: f.numbers[i]})
					} else {
						r.sign(server, []seenFrame{{numbers: f.numbers[i : i+1], names: f.names[i : i+1]}})
					}
				}
			}
		}
		for range 300 {
			h, server := r.hosts[dice.IntN(len(r.hosts))], dice.IntN(disperse.Servers)
			switch dice.IntN(30) {
			case 0:
				h.begin()
				h.offerCheckpoint()
			case 1:
				r.d.disconnected(server)
				r.d.connected(server)
				r.readers[server] = newFrameReader(t, server)
			case 2, 3, 4, 5, 6, 7:
				step(server, true)
			default:
				h.offerBatch(1 << dice.IntN(17))
			}
			r.pass(time.Millisecond)
		}
		for range 100 {
			for server := range disperse.Servers {
				step(server, false)
			}
			r.pass(wakeRestedEvery)
		}
		if r.d.stats.OpenOffers > 0 || r.d.stats.Failed > 0 {
			t.Fatalf("seed %d: %d offers are open, and %d have failed", seed, r.d.stats.OpenOffers, r.d.stats.Failed)
		}
	}
}
