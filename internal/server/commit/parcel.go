package commit

import (
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/parcel"
	"github.com/shardwitness/shardwitness/internal/tune/lanes"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file signs for the secured items of a parcel together (R46).
//
// A part's tree has only the names of answers that were given to SignSoon, and zeros, which are nobody's name.
// A parcel's own root stands in for it only if that is so of all its places. So the server signs for
// nothing that a carrier has made up, and for no item because of its neighbours.

// A Parcel is one arrival of a parcel, on one connection. Its exported fields are set before any item is entered.
//
// It does not have the names, so an item that waits keeps none of its neighbours' memory.
type Parcel struct {
	Root    chain.Hash // as this server has computed it
	Places  parcel.Set // all that it has, carried or not
	FirstID uint64     // of the request in place 0

	// lastPart is where among its connection's parts it last was. The lock of those guards it.
	lastPart int
}

// PlaceOf returns the place of the request with a given ID.
func (p *Parcel) PlaceOf(id uint64) int { return int(id - p.FirstID) }

// A securedPart has those items of a parcel that wait for the next signature.
type securedPart struct {
	of    *Parcel
	items parcel.Set
	last  int32 // the index of the one that was added last, among the items of its list
}

// A securedItem is one of those. Room for 64 names in each part would let a carrier take 2 KiB for every answer.
type securedItem struct {
	name    chain.Hash
	place   uint8
	earlier int32 // the index of the one before it in its part, if there is one
}

func (l *answerList) addToPart(answer *Answer) {
	p := answer.Parcel
	if p.lastPart >= len(l.parts) || l.parts[p.lastPart].of != p {
		p.lastPart = len(l.parts)
		l.parts = append(l.parts, securedPart{of: p})
	}
	part := &l.parts[p.lastPart]
	place := p.PlaceOf(answer.ID)
	part.items = part.items.With(place)
	l.items = append(l.items, securedItem{name: answer.Hash, place: uint8(place), earlier: part.last})
	part.last = int32(len(l.items) - 1)
}

// rootOf returns the root of the tree that has only the names of one of a list's parts.
func (s *signer) rootOf(h *lanes.Hasher, list *answerList, part *securedPart) chain.Hash {
	if part.items == part.of.Places {
		return part.of.Root
	}
	at := part.last
	for range part.items.Len() {
		item := &list.items[at]
		s.partNames[item.place] = item.name
		at = item.earlier
	}
	return s.partTree.Build(h, s.partNames[:], part.items)
}

// signParts signs one tree for the parts of as many lists as it can hold, until all have their ParcelAck queued.
func (s *signer) signParts(lists []*answerList, load uint8) {
	for len(lists) > 0 {
		count := s.collectRoots(lists)
		cluster := s.config.Cluster() // as in signAndAnswer
		ack := wire.ParcelAck{Commit: s.signLeaves(cluster, parcel.MaxItems, load), Parts: s.parts}
		for _, list := range lists[:count] {
			if len(list.parts) > 0 {
				list.to.queueFile(cluster)
				s.queueParcelAck(list, &ack)
			}
		}
		s.parts = ack.Parts
		lists = lists[count:]
	}
}

// collectRoots makes leaves of the parts of as many lists as fit into one tree, and says how many.
func (s *signer) collectRoots(lists []*answerList) (count int) {
	h := lanes.Get()
	defer h.Close()
	s.leaves = s.leaves[:0]
	for _, list := range lists {
		if len(s.leaves)+len(list.parts) > wire.MaxSignedParts {
			break
		}
		for i := range list.parts {
			s.leaves = append(s.leaves, s.rootOf(h, list, &list.parts[i]))
		}
		count++
	}
	return count
}

// queueParcelAck is for a list whose roots begin at ack.First, and moves that past them.
func (s *signer) queueParcelAck(list *answerList, ack *wire.ParcelAck) {
	ack.Parts = ack.Parts[:0]
	for i := range list.parts {
		ack.Parts = append(ack.Parts, wire.SignedPart{ID: list.parts[i].of.FirstID, Items: list.parts[i].items})
	}
	first := int(ack.First)
	ack.Proof = s.tree.AppendProof(ack.Proof[:0], first, first+len(ack.Parts))
	list.to.Queue(ack)
	ack.First += uint32(len(ack.Parts))
}
