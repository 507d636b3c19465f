package fanout

import (
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/parcel"
)

// This file puts a relay's batches into parcels, on each of which the servers agree at once (R46).
//
// Servers count each other's echoes only under one root. So a batch gets its parcel and its place when it
// is offered, and keeps them for all servers and for every new attempt. That decides nothing about who is
// served: each connection's lines do, and a batch that has to wait follows in a later column (column.go).
//
// A parcel is cheapest if it is sent in one column. So batches that the lines will serve together share one:
// those of quiet streams that come in the same beat, or those that a loud stream has waiting.

// A packing is a parcel as its carrier knows it.
type packing struct {
	names    []chain.Hash
	size     int  // bytes of a column that carries all
	isClosed bool // it takes no more, so its names can be read between events
}

func (p *packing) hasRoomFor(r *request) bool {
	return !p.isClosed && len(p.names) < parcel.MaxItems && p.size+r.size <= parcelSize
}

func (p *packing) add(r *request) {
	r.parcel = p
	r.place = len(p.names)
	p.names = append(p.names, r.hash)
	p.size += r.size
}

// A packer gives each request its turn in the lines of quiet streams, and a batch its parcel.
type packer struct {
	turns uint64 // that have been given out

	// The parcel that quiet streams share, or nil. Its places have the turns from sharedTurn on, so that
	// no other request comes between them.
	shared     *packing
	sharedTurn uint64

	beat      beat
	closeFrom time.Time // when the shared parcel may be closed although it has room
}

// latest is what a stream remembers of its latest offer or question.
type latest struct {
	turn       uint64
	parcel     *packing
	checkpoint *Checkpoint
}

// admit takes an offer or a question, which is not yet among those that its stream has open.
//
// A stream's turns rise in the order of its requests, and its items in one parcel follow each other under
// one checkpoint. So a column overtakes nothing of its streams, and needs only one slot of each.
func (p *packer) admit(r *request) {
	s := r.stream
	follows := s.latest.parcel != nil && s.latest.checkpoint == r.checkpoint
	switch {
	case !r.mayBePacked:
		r.turn = p.takeTurns(1)
	case s.openBytes+r.size <= loudAfter && p.makeRoomInShared(r, follows):
		p.shared.add(r)
		r.turn = p.sharedTurn + uint64(r.place)
	default:
		own := s.latest.parcel
		if !follows || own == p.shared || !own.hasRoomFor(r) {
			own = new(packing)
		}
		own.add(r)
		r.turn = p.takeTurns(1)
	}
	s.latest = latest{turn: r.turn, parcel: r.parcel, checkpoint: r.checkpoint}
}

func (p *packer) takeTurns(count uint64) (first uint64) {
	first = p.turns + 1
	p.turns += count
	return first
}

// makeRoomInShared reports whether a batch can go into the shared parcel, and begins the next if that is full.
// A stream that has asked for something else since that was begun cannot. To close it for that stream's
// sake would let one thief make everyone's parcels small.
func (p *packer) makeRoomInShared(r *request, follows bool) bool {
	if p.shared != nil && p.shared.hasRoomFor(r) {
		last := &r.stream.latest
		return last.turn < p.sharedTurn || follows && last.parcel == p.shared
	}
	p.closeShared()
	p.shared = &packing{names: make([]chain.Hash, 0, parcel.MaxItems)}
	p.sharedTurn = p.takeTurns(parcel.MaxItems)
	return true
}

func (p *packer) closeShared() {
	if p.shared != nil {
		p.shared.isClosed = true
		p.shared = nil
	}
}

// closeIfDue closes the shared parcel for the first round of a beat. If each of the ten rounds
// did, the batches that come between them would make nine small parcels.
func (p *packer) closeIfDue(now time.Time) {
	if p.shared != nil && !now.Before(p.closeFrom) {
		p.closeShared()
		p.closeFrom = p.beat.after(now)
	}
}

// isFilling reports whether a request has to wait for the next beat. A stream's own parcel
// never waits, and is closed by the first column of it.
func (p *packer) isFilling(r *request) bool {
	return r != nil && r.parcel != nil && r.parcel == p.shared
}

// A beat spaces the writes to a server.
//
// All ten keep to one beat. Otherwise seven near servers could save a batch while the
// other three were still waiting for theirs, and those would then never be sent it.
type beat struct {
	origin  time.Time
	spacing time.Duration // zero if writes are not spaced
}

// after returns the first time after a write at which the next may follow.
func (b beat) after(written time.Time) time.Time {
	if b.spacing == 0 {
		return written
	}
	return b.origin.Add(written.Sub(b.origin).Truncate(b.spacing) + b.spacing)
}
