package attack

import (
	"crypto/ed25519"
	"sync"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/offers"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/merkle"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A packer is a relay that leaves it to the test which server gets which parcel. It fails the test if
// a connection ends, if a request is answered twice, or if a receipt is not for just what it answers.
type packer struct {
	t       *testing.T
	cluster *trust.Cluster
	lines   [disperse.Servers]*line // nil where it has not called

	mu      sync.Mutex
	signers map[*part]disperse.Set
}

// A line is a packer's connection to one server.
type line struct {
	conn   *wire.Conn
	slots  offers.Slots
	bound  map[chain.Hash]bool
	nextID uint64
	open   map[uint64]*part // guarded by the packer's lock
}

// An item is one place of a parcel.
type item struct {
	part   *part
	isBare bool
}

func bare(p *part) item { return item{part: p, isBare: true} }

func carried(parts ...*part) (items []item) {
	for _, p := range parts {
		items = append(items, item{part: p})
	}
	return items
}

// relay lists a new relay, and connects it to some servers.
func (s *site) relay(t *testing.T, to disperse.Set) *packer {
	_, key, err := ed25519.GenerateKey(nil)
	check(t, err)
	name := unique("relay")
	s.amend(t, to, func(c *trust.Cluster) {
		c.Relays = append(c.Relays, trust.Relay{Name: name, Address: name + ":7000", Site: "site-0", Key: trust.PublicKey(key)})
	})
	r := &packer{t: t, cluster: s.Cluster, signers: map[*part]disperse.Set{}}
	var reading sync.WaitGroup
	t.Cleanup(reading.Wait)
	for server := range to.All() {
		conn, _, err := wire.DialFrom(t.Context(), s.office, s.Cluster, server, wire.AsRelay(key))
		check(t, err)
		t.Cleanup(func() { conn.Close() })
		r.lines[server] = &line{conn: conn, bound: map[chain.Hash]bool{}, open: map[uint64]*part{}}
		reading.Go(func() { r.read(server) })
	}
	return r
}

// send gives some servers their columns of a parcel, behind the checkpoints that they have not had.
func (r *packer) send(to disperse.Set, items ...item) {
	r.t.Helper()
	for server := range to.All() {
		l := r.lines[server]
		if l == nil {
			continue
		}
		var column []offers.Item
		for _, it := range items {
			if !it.isBare && !l.bound[it.part.batch.Checkpoint] {
				l.bound[it.part.batch.Checkpoint] = true
				r.number(l, item{part: &part{checkpoint: it.part.checkpoint}})
				check(r.t, l.conn.Queue(offers.Checkpoint(l.slots.Of(it.part.batch.Checkpoint), wire.Live, it.part.checkpoint)))
			}
			column = append(column, offers.Item{Slot: l.slots.Of(it.part.batch.Checkpoint), Batch: it.part.batch, IsBare: it.isBare})
		}
		r.number(l, items...)
		check(r.t, l.conn.Send(offers.Parcel(server, column...)))
	}
}

// ping keeps the connections from seeming dead.
func (r *packer) ping() {
	for _, l := range r.lines {
		if l != nil {
			check(r.t, l.conn.Send(&wire.Ping{}))
		}
	}
}

func (r *packer) number(l *line, items ...item) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, it := range items {
		if !it.isBare {
			l.open[l.nextID] = it.part
		}
		l.nextID++
	}
}

func (r *packer) read(server int) {
	for {
		frame, err := r.lines[server].conn.Receive()
		if err != nil {
			if r.t.Context().Err() == nil {
				r.t.Errorf("server %d has ended the connection: %v", server, err)
			}
			return
		}
		r.take(server, frame)
	}
}

func (r *packer) take(server int, frame wire.Frame) {
	r.mu.Lock()
	defer r.mu.Unlock()
	var refusal wire.Refusal
	if frame.Kind == wire.KindRefusal && frame.Decode(&refusal) == nil {
		r.close(server, refusal.ID)
	}
	receipts := offers.ReceiptsIn(frame)
	if receipts == nil {
		return
	}
	var hashes []chain.Hash
	for _, id := range receipts.IDs {
		p := r.close(server, id)
		if p == nil {
			return
		}
		hashes = append(hashes, p.receiptHash())
		r.signers[p] = r.signers[p].With(server)
	}
	tree, ok := merkle.Extend(int(receipts.Commit.Size), receipts.First, receipts.Leaves(hashes), receipts.Proof)
	if !ok || int(receipts.Commit.Server) != server || !receipts.Commit.Verify(r.cluster, 1, tree.Root()) {
		r.t.Errorf("server %d has not signed for just the requests %v, and zeros", server, receipts.IDs)
	}
}

func (r *packer) close(server int, id uint64) *part {
	open := r.lines[server].open
	p := open[id]
	if p == nil {
		r.t.Errorf("server %d answers request %d, which is not open", server, id)
	}
	delete(open, id)
	return p
}

func (r *packer) signersOf(p *part) disperse.Set {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.signers[p]
}

// expectReceipts demands them of some servers. If those are none, it demands that there be no receipt at all.
func (r *packer) expectReceipts(from disperse.Set, parts ...*part) {
	r.t.Helper()
	for i, p := range parts {
		if signers := r.signersOf(p); signers&from != from || from == 0 && signers != 0 {
			r.t.Errorf("batch %d has receipts from %010b, want %010b", i, signers, from)
		}
	}
}

func (r *packer) expectAllAnswered() {
	r.t.Helper()
	r.mu.Lock()
	defer r.mu.Unlock()
	for server, l := range r.lines {
		if l != nil && len(l.open) > 0 {
			r.t.Errorf("server %d has left %d requests unanswered", server, len(l.open))
		}
	}
}
