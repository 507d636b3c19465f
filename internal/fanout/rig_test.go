package fanout

import (
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/merkle"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A rig gives a dispatcher its events by hand, on a clock of its own.
type rig struct {
	t     *testing.T
	world *fixture.World
	d     *dispatcher
	now   time.Time
	ended []ending
}

// newRig returns a dispatcher that is connected to all ten servers.
func newRig(t *testing.T) *rig {
	r := &rig{t: t, world: fixture.New(), d: newDispatcher(), now: time.Unix(1e9, 0)}
	r.d.packs = true
	for server := range disperse.Servers {
		r.d.connected(server)
	}
	return r
}

func (r *rig) pass(d time.Duration) { r.now = r.now.Add(d) }

// endings returns how requests have ended since it was last called.
func (r *rig) endings() []ending {
	r.collect()
	taken := r.ended
	r.ended = nil
	return taken
}

func (r *rig) collect() { r.ended = append(r.ended, r.d.takeEffects().ended...) }

// A rigHost makes the requests of one stream.
type rigHost struct {
	rig        *rig
	host       *fixture.Host
	stream     *stream
	checkpoint *Checkpoint
	lastID     uint64
}

func (r *rig) newHost(name string) *rigHost {
	h := &rigHost{rig: r, host: r.world.Enroll(name, 1), stream: r.d.open(nil)}
	h.begin()
	return h
}

// begin opens an epoch, and does not offer its checkpoint.
func (h *rigHost) begin() {
	c := h.host.Begin()
	h.checkpoint = &Checkpoint{Hash: c.Hash(), Marked: true, Encoded: c.Append(nil)}
}

func (h *rigHost) nextID() uint64 {
	h.lastID++
	return h.lastID
}

func (h *rigHost) offerCheckpoint() {
	h.rig.d.offer(h.stream, h.nextID(), Offer{Checkpoint: h.checkpoint}, h.rig.now)
}

// offerBatch offers a batch with one entry of the given size.
func (h *rigHost) offerBatch(size int) *chain.Batch {
	if h.host.Epoch.Sealer.LastBatch() {
		h.begin()
	}
	batch := h.host.Batch(chain.More, make([]byte, size))
	h.rig.d.offer(h.stream, h.nextID(), Offer{Checkpoint: h.checkpoint, Batch: batch}, h.rig.now)
	return batch
}

func (h *rigHost) ask(servers disperse.Set) {
	h.rig.d.askHeld(h.stream, h.nextID(), h.checkpoint, servers, chain.WordNonce{}, h.rig.now)
}

// resend resends one server's shares of so many new batches.
func (h *rigHost) resend(server, batches int) {
	shares := make([]wire.OfferedShare, batches)
	for i := range shares {
		shares[i].Set(h.host.Batch(chain.More, make([]byte, 100)), server)
	}
	h.rig.d.resend(h.stream, h.nextID(), h.checkpoint, server, shares, h.rig.now)
}

// resendLarge is resend with shares of 64 KiB.
func (h *rigHost) resendLarge(server, batches int) {
	var share wire.OfferedShare
	share.Set(h.host.Batch(chain.More, make([]byte, 256<<10)), server)
	h.rig.d.resend(h.stream, h.nextID(), h.checkpoint, server, slices.Repeat([]wire.OfferedShare{share}, batches), h.rig.now)
}

// A written message is one that a server has been sent, with the number that it has there.
type written struct {
	message
	number uint64
	size   int
}

// write returns all that the dispatcher has for a server now.
func (r *rig) write(server int) (all []written) {
	c := r.d.links[server].connection
	for {
		number := c.open.next
		next := r.d.nextRound(server, nil, r.now)
		if len(next.messages) == 0 {
			return all
		}
		for _, m := range next.messages {
			s, isOpen := c.open.find(number)
			for !isOpen { // a place that its column does not carry
				number++
				s, isOpen = c.open.find(number)
			}
			all = append(all, written{message: m, number: number, size: int(s.size)})
			number++
		}
	}
}

func numbersOf(messages []written) (numbers []uint64) {
	for _, m := range messages {
		numbers = append(numbers, m.number)
	}
	return numbers
}

func bytesOf(messages []written) (bytes int) {
	for _, m := range messages {
		bytes += m.size
	}
	return bytes
}

// acknowledge has a server sign for some messages, as its real commit would.
func (r *rig) acknowledge(server int, messages ...written) {
	r.t.Helper()
	if len(messages) == 0 {
		return
	}
	wanted := r.mustAcknowledge(server, messages)
	if wanted.hashes != nil {
		r.d.receiptsChecked(server, r.sign(server, wanted.hashes), r.now)
	}
}

// mustAcknowledge returns the check that an acknowledgment of some messages asks for.
func (r *rig) mustAcknowledge(server int, messages []written) check {
	r.t.Helper()
	wanted, err := r.d.acknowledged(server, numbersOf(messages))
	if err != nil {
		r.t.Fatal(err)
	}
	return wanted
}

func (r *rig) sign(server int, hashes []chain.Hash) *quorum.Checked {
	return signAll(r.world, server, hashes)
}

func signAll(world *fixture.World, server int, hashes []chain.Hash) *quorum.Checked {
	cluster := world.Cluster
	tree := merkle.Build(hashes)
	commit := chain.Commit{Server: uint8(server), Size: uint32(len(hashes)), Keys: cluster.KeysDigest()}
	commit.Sign(cluster.ID(), tree.Root(), world.Servers[server].Link())
	checked, ok := quorum.Check(cluster, server, quorum.SignedCommit{Commit: commit}, slices.Clone(hashes))
	if !ok {
		panic("the rig's own receipt does not verify")
	}
	return checked
}

// serve has the servers below a number sign for all that they are sent.
func (r *rig) serve(servers int) {
	r.t.Helper()
	for server := range servers {
		for sent := r.write(server); len(sent) > 0; sent = r.write(server) {
			r.acknowledge(server, sent...)
		}
	}
}

func (r *rig) refuse(server int, code wire.Code, messages ...written) {
	r.t.Helper()
	for _, m := range messages {
		if err := r.d.refused(server, m.number, code, r.now); err != nil {
			r.t.Fatal(err)
		}
	}
}

func (r *rig) expectParts(messages []written, parts ...part) {
	r.t.Helper()
	if len(messages) != len(parts) {
		r.t.Fatalf("%d messages were sent, and %d are due", len(messages), len(parts))
	}
	for i, m := range messages {
		if m.part != parts[i] {
			r.t.Fatalf("message %d is of kind %d, not %d", i, m.part, parts[i])
		}
	}
}

func only(server int) disperse.Set { return disperse.Set(0).With(server) }
