package outbound

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/host/spool"
	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/merkle"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

const (
	testCache = 4 << 20
	mostItems = 1 << 14
	testLoad  = 200 // in every receipt

	firstSeven = disperse.Set(1<<disperse.Quorum - 1)
	lastThree  = disperse.Everyone &^ firstSeven
)

func hashOf(number int) (hash chain.Hash) {
	binary.BigEndian.PutUint64(hash[:], uint64(number))
	return hash
}

// These have one real commit of each server, over every hash that a rig makes, or over the names for those.
var (
	commitsOfHashes     = sync.OnceValue(func() [disperse.Servers]*quorum.Checked { return signAll(false, testLoad) })
	commitsOfNames      = sync.OnceValue(func() [disperse.Servers]*quorum.Checked { return signAll(true, testLoad) })
	commitsOfOverloaded = sync.OnceValue(func() [disperse.Servers]*quorum.Checked { return signAll(true, quorum.Overloaded) })
)

func signAll(isMarked bool, load uint8) (checked [disperse.Servers]*quorum.Checked) {
	world := fixture.New()
	hashes := make([]chain.Hash, mostItems)
	for number := range hashes {
		var header chain.SignedHeader
		header.Fingerprint = hashOf(number)
		hashes[number] = header.ReceiptHash(isMarked)
	}
	root := merkle.Build(hashes).Root()
	for server := range checked {
		commit := chain.Commit{Server: uint8(server), Size: mostItems, Load: load, Keys: world.Cluster.KeysDigest()}
		commit.Sign(world.Cluster.ID(), root, world.Servers[server].Link())
		checked[server], _ = quorum.Check(world.Cluster, server, quorum.SignedCommit{Commit: commit}, hashes)
	}
	return checked
}

func numberOf(it *Item) int { return int(binary.BigEndian.Uint64(it.Header.Fingerprint[:])) }

func receiptsFor(it *Item, signers disperse.Set) (receipts []quorum.Receipt) {
	commits := commitsOfHashes
	if it.Checkpoint.Marked && !it.IsCheckpoint() {
		commits = commitsOfNames
	}
	for server := range signers.All() {
		receipts = append(receipts, commits()[server].Receipt(numberOf(it)))
	}
	return receipts
}

// A rig plays the hosts and the clock of one Outbox. A test plays the routes.
type rig struct {
	t        *testing.T
	box      *Outbox
	now      time.Time
	reviewAt time.Time

	isUnmarked     bool // the epochs that it opens
	isOverloaded   bool // so the servers say in their receipts for batches
	isOverloadOver bool // and only relays still bring such receipts

	hosts   []rigHost
	made    int // items, from which their fingerprints are made
	relays  []trust.Relay
	opened  []*Route
	settled []Settled
	putOff  []PutOff
}

type rigHost struct {
	checkpoint *Checkpoint
	index      uint32
	pace       Pace
}

// newRig returns a rig whose hosts have written epoch 1 in an earlier run. Its relays are
// named r0, r1 and so on, in the order of preference. None is connected yet.
func newRig(t *testing.T, hosts, relays int) *rig {
	r := &rig{t: t, box: New(hosts, testCache, 1), now: time.Unix(1e9, 0), hosts: make([]rigHost, hosts)}
	for host := range hosts {
		r.box.Resumed(host, 1)
		r.hosts[host].pace.AllowedRate = 1 << 20
	}
	for n := range relays {
		r.relays = append(r.relays, trust.Relay{Name: fmt.Sprint("r", n), Key: trust.Key(hashOf(n + 1))})
	}
	r.box.RelaysListed(r.relays, r.now)
	r.review()
	return r
}

// review follows each event, as it does in the sender.
func (r *rig) review() {
	effects := r.box.Review(r.now)
	r.opened = append(r.opened, effects.Opened...)
	r.settled = append(r.settled, effects.Settled...)
	r.putOff = append(r.putOff, effects.PutOff...)
	r.reviewAt = effects.ReviewAt
}

// pass lets time go by. The Outbox is reviewed only when it has asked to be.
func (r *rig) pass(d time.Duration) {
	end := r.now.Add(d)
	for !r.reviewAt.IsZero() && !r.reviewAt.After(end) {
		r.now = r.reviewAt
		r.review()
	}
	r.now = end
}

func (r *rig) spool(it *Item, shares *chain.Batch) *Item {
	it.Made = r.now
	it.InSpool = true
	it.Place = spool.Place{File: 1}
	r.box.Spooled(it, shares, r.hosts[it.Host].pace, r.now)
	r.review()
	return it
}

func (r *rig) newHash() chain.Hash {
	r.made++
	return hashOf(r.made)
}

// checkpoint spools a checkpoint whose key is not erased yet, unless it is of epoch 1.
func (r *rig) checkpoint(host int, epoch uint32) *Item {
	h := &r.hosts[host]
	h.checkpoint = &Checkpoint{Epoch: epoch, Hash: r.newHash(), Marked: !r.isUnmarked, Encoded: make([]byte, 2000)}
	h.index = 0
	it := &Item{Host: host, Checkpoint: h.checkpoint}
	it.Header.Fingerprint = h.checkpoint.Hash
	return r.spool(it, nil)
}

// open begins an epoch of this run.
func (r *rig) open(host int, epoch uint32) *Item {
	it := r.checkpoint(host, epoch)
	r.box.KeyErased(host, epoch, r.now)
	r.review()
	return it
}

func (r *rig) newBatch(host int, size uint32) *Item {
	h := &r.hosts[host]
	h.index++
	it := &Item{Host: host, Checkpoint: h.checkpoint, Cost: int64(size)}
	it.Header.Index = h.index
	it.Header.Size = size
	it.Header.Fingerprint = r.newHash()
	return it
}

func (r *rig) batch(host int, size uint32) *Item {
	return r.spool(r.newBatch(host, size), new(chain.Batch))
}

// requests returns all that a route would be sent now, if it answered nothing.
func (r *rig) requests(route *Route) (all []Request) {
	for {
		round := r.box.NextRequests(route, nil, r.now)
		r.review()
		if len(round.Requests) == 0 {
			return all
		}
		all = append(all, round.Requests...)
	}
}

// save answers some offers with the receipts of servers 0 to 6.
func (r *rig) save(route *Route, offers ...Request) {
	r.t.Helper()
	for _, offer := range offers {
		receipts := receiptsFor(offer.Item, firstSeven)
		if r.isOverloaded && !offer.Item.IsCheckpoint() && !(r.isOverloadOver && route.IsDirect()) {
			for server := range receipts {
				receipts[server] = commitsOfOverloaded()[server].Receipt(numberOf(offer.Item))
			}
		}
		err := r.box.Saved(route, offer.ID, receipts, r.now)
		if err != nil {
			r.t.Fatal(err)
		}
		r.review()
	}
}

// saveAll has the main route save whatever it is offered.
func (r *rig) saveAll() {
	for offers := r.requests(r.box.main); len(offers) > 0; offers = r.requests(r.box.main) {
		r.save(r.box.main, offers...)
	}
}

func (r *rig) expectOffers(got []Request, want ...*Item) {
	r.t.Helper()
	isOfferOf := func(request Request, it *Item) bool { return request.Kind == Offer && request.Item == it }
	if !slices.EqualFunc(got, want, isOfferOf) {
		r.t.Fatalf("the %d requests are not the %d offers that are due: %+v", len(got), len(want), got)
	}
}

func (r *rig) expectSaved(want ...*Item) {
	r.t.Helper()
	isSaveOf := func(settled Settled, it *Item) bool { return settled.Saved && settled.Item == it }
	if !slices.EqualFunc(r.settled, want, isSaveOf) {
		r.t.Fatalf("the %d items that are settled are not the %d that should be saved: %+v", len(r.settled), len(want), r.settled)
	}
}
