package sim

import (
	"math/rand/v2"
	"slices"

	"github.com/shardwitness/shardwitness/internal/lab/offers"
	"github.com/shardwitness/shardwitness/internal/protocol/parcel"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A packing is how a thief puts his batches into parcels (R46).
type packing int

const (
	// unpacked offers each batch by itself, as a direct host may.
	unpacked packing = iota
	// underOneRoot has one parcel for all that he has sealed, rivals and junk included. What he does not offer is bare.
	underOneRoot
	// atOnePlace has a parcel for each offer, so that rivals take the same place under different roots.
	atOnePlace
	// underManyRoots also repeats a batch within its parcel, and offers that in further parcels, which no other server gets.
	underManyRoots
)

var packings = []packing{unpacked, underOneRoot, underOneRoot, atOnePlace, underManyRoots}

// mintedRoots is more than a server should keep for one vote.
const mintedRoots = 10

// A shipment is what a thief sends on one connection.
type shipment struct {
	server   int
	slots    offers.Slots
	messages []wire.Message
	requests []*forgery // by their numbers, and nil at a bare place
}

// A place is a batch in a parcel, with the forgery that it carries. That is nil if it is bare.
type place struct {
	offers.Item
	carried *forgery
}

// pack returns what offers some forgeries to a server.
func (t *thief) pack(server int, forgeries branch) *shipment {
	s := &shipment{server: server}
	var batches []place
	for i := range forgeries {
		f := &forgeries[i]
		if f.batch == nil || t.packing == unpacked {
			s.addAlone(f)
		} else {
			batches = append(batches, place{offers.Item{Slot: s.slots.Of(f.batch.Checkpoint), Batch: f.batch}, f})
		}
	}
	if len(batches) == 0 {
		return s
	}
	switch t.packing {
	case underOneRoot:
		s.addParcels(t.amongAllSealed(batches))
	case atOnePlace:
		s.addParcels(batches)
	case underManyRoots:
		random := rand.New(rand.NewPCG(t.world.parcelDice.seed(), 0))
		last := batches[len(batches)-1]
		s.addParcels(append(batches, last))
		for range mintedRoots {
			s.addParcels([]place{{Item: offers.Filler(random)}, last})
		}
	}
	return s
}

// amongAllSealed returns a place for each batch that the thief has sealed, and then those of the offered ones that he has only copied.
func (t *thief) amongAllSealed(offered []place) (all []place) {
	for _, batch := range t.sealed {
		own := place{Item: offers.Item{Batch: batch, IsBare: true}}
		if i := slices.IndexFunc(offered, func(p place) bool { return p.Batch == batch }); i >= 0 {
			own = offered[i]
		}
		all = append(all, own)
	}
	for _, p := range offered {
		if !slices.Contains(t.sealed, p.Batch) {
			all = append(all, p)
		}
	}
	return all
}

func (s *shipment) addAlone(f *forgery) {
	s.messages = append(s.messages, f.offer(&s.slots, s.server))
	s.requests = append(s.requests, f)
}

func (s *shipment) addParcels(places []place) {
	for some := range slices.Chunk(places, parcel.MaxItems) {
		if !slices.ContainsFunc(some, func(p place) bool { return p.carried != nil }) {
			continue
		}
		var items []offers.Item
		for _, p := range some {
			items = append(items, p.Item)
			s.requests = append(s.requests, p.carried)
		}
		s.messages = append(s.messages, offers.Parcel(s.server, items...))
	}
}
