package outbound

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/host/spool"
	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/merkle"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/wire"
)

const testCache = 4 << 20

// A rig plays the hosts, the servers and the clock of one Outbox. The receipts are real.
type rig struct {
	t     *testing.T
	world *fixture.World
	box   *Outbox
	now   time.Time

	hosts   []rigHost
	made    uint64 // items, from which their fingerprints are made
	settled []Settled
	putOff  []PutOff
}

type rigHost struct {
	checkpoint *Checkpoint
	index      uint32
	pace       Pace
}

// newRig returns a rig whose hosts have written epoch 1 in an earlier run, and whose
// servers are all connected.
func newRig(t *testing.T, world *fixture.World, hosts int) *rig {
	r := &rig{t: t, world: world, box: New(hosts, testCache), now: time.Unix(1e9, 0), hosts: make([]rigHost, hosts)}
	for host := range hosts {
		r.box.Resumed(host, 1)
		r.hosts[host].pace.AllowedRate = 64 << 10
	}
	for server := range disperse.Servers {
		r.box.Connected(server, r.now)
	}
	return r
}

func (r *rig) spool(it *Item, shares *chain.Batch) *Item {
	it.InSpool = true
	it.Place = spool.Place{File: 1}
	r.box.Spooled(it, shares, r.hosts[it.Host].pace, r.now)
	return it
}

func (r *rig) newHash() (hash chain.Hash) {
	r.made++
	binary.BigEndian.PutUint64(hash[:], r.made)
	return hash
}

// checkpoint spools a checkpoint whose key is not erased yet, unless it is of epoch 1.
func (r *rig) checkpoint(host int, epoch uint32) *Item {
	h := &r.hosts[host]
	h.checkpoint = &Checkpoint{Epoch: epoch, Hash: r.newHash(), Encoded: make([]byte, 2000)}
	h.index = 0
	it := &Item{Host: host, Checkpoint: h.checkpoint}
	it.Header.Fingerprint = h.checkpoint.Hash
	return r.spool(it, nil)
}

// open begins the first epoch of this run.
func (r *rig) open(host int) *Item {
	it := r.checkpoint(host, 2)
	r.box.KeyErased(host, 2, r.now)
	return it
}

func (r *rig) batch(host int, size uint32) *Item {
	h := &r.hosts[host]
	h.index++
	it := &Item{Host: host, Checkpoint: h.checkpoint, Cost: int64(size)}
	it.Header.Index = h.index
	it.Header.Size = size
	it.Header.Fingerprint = r.newHash()
	return r.spool(it, new(chain.Batch))
}

// offers returns all that a server would be sent now, if it answered nothing.
func (r *rig) offers(server int) (all []Offer) {
	for {
		round := r.box.NextOffers(server, nil, r.now)
		if len(round.Offers) == 0 {
			return all
		}
		all = append(all, round.Offers...)
	}
}

func idsOf(offers []Offer) (ids []uint64) {
	for _, offer := range offers {
		ids = append(ids, offer.ID)
	}
	return ids
}

// acknowledge has a server sign honestly for some offers.
func (r *rig) acknowledge(server int, offers ...Offer) {
	r.t.Helper()
	check, err := r.box.Acknowledged(server, idsOf(offers), 0, r.now)
	if err != nil {
		r.t.Fatal(err)
	}
	if check.Hashes != nil {
		r.box.ReceiptsChecked(server, r.sign(server, check.Hashes), r.now)
	}
	r.takeEffects()
}

func (r *rig) sign(server int, hashes []chain.Hash) *quorum.Checked {
	commit := chain.Commit{Server: uint8(server), Size: uint32(len(hashes))}
	commit.Sign(r.world.Cluster.ID(), merkle.Build(hashes).Root(), r.world.Servers[server].Link())
	checked, ok := quorum.Check(r.world.Cluster, server, quorum.SignedCommit{Commit: commit}, hashes)
	if !ok {
		r.t.Fatal("an honest commit does not pass")
	}
	return checked
}

// save has servers 0 to 6 acknowledge whatever they are offered.
func (r *rig) save() {
	for server := range disperse.Quorum {
		for offers := r.offers(server); len(offers) > 0; offers = r.offers(server) {
			r.acknowledge(server, offers...)
		}
	}
}

func (r *rig) refuse(server int, code wire.Code, offers ...Offer) {
	r.t.Helper()
	for _, offer := range offers {
		_, err := r.box.Refused(server, offer.ID, code, r.now)
		if err != nil {
			r.t.Fatal(err)
		}
	}
	r.takeEffects()
}

func (r *rig) takeEffects() Effects {
	effects := r.box.TakeEffects()
	r.settled = append(r.settled, effects.Settled...)
	r.putOff = append(r.putOff, effects.PutOff...)
	return effects
}

func (r *rig) pass(d time.Duration) { r.now = r.now.Add(d) }

func (r *rig) expectOffers(got []Offer, priority wire.Priority, want ...*Item) {
	r.t.Helper()
	if len(got) != len(want) {
		r.t.Fatalf("%d offers, want %d", len(got), len(want))
	}
	for i, offer := range got {
		if offer.hash() != want[i].Header.Fingerprint || offer.Priority() != priority {
			r.t.Fatalf("offer %d is for %v with priority %d, want %v with %d", i, offer.Item.Position(), offer.Priority(), want[i].Position(), priority)
		}
	}
}

func (r *rig) expectSaved(want ...*Item) {
	r.t.Helper()
	if len(r.settled) != len(want) {
		r.t.Fatalf("%d items are settled, want %d", len(r.settled), len(want))
	}
	for i, settled := range r.settled {
		if settled.Item != want[i] || !settled.Saved {
			r.t.Fatalf("item %d is %v (saved: %v), want %v", i, settled.Item.Position(), settled.Saved, want[i].Position())
		}
	}
}
