package ledger

import (
	"sync"
	"sync/atomic"

	"github.com/shardwitness/shardwitness/internal/server/store"
	"github.com/shardwitness/shardwitness/internal/tune/prefetch"
)

// This file is the memory of the offers that wait. Offers that come together are agreed together, so they
// lie side by side in a box. The processor then reads ahead by itself, and the collector gets no garbage.

// A box is used again once all its offers have ended.
type box struct {
	shelf   *shelf
	holders atomic.Int32 // its offers, its loans, and the desk that fills it

	// Only that desk uses these.
	offersUsed, dataUsed int

	offers [offersInBox]waitingOffer
	data   *[bytesInBox]byte
}

// A shelf has the boxes of one ledger.
//
// One offer that is never agreed keeps a whole box in use, so a thief could make them take far more than
// his offers do. Hence their number is bounded. Beyond that, offers get their memory from the collector.
type shelf struct {
	left  atomic.Int64
	spare sync.Pool
}

// take returns an empty box with one holder, or nil if all are in use.
func (s *shelf) take() *box {
	if s.left.Add(-1) < 0 {
		s.left.Add(1)
		return nil
	}
	b, isSpare := s.spare.Get().(*box)
	if !isSpare {
		b = &box{shelf: s, data: new([bytesInBox]byte)}
	}
	b.offersUsed = 0
	b.dataUsed = 0
	b.holders.Store(1)
	return b
}

// hold and release do nothing to a nil box.
func (b *box) hold() {
	if b != nil {
		b.holders.Add(1)
	}
}

func (b *box) release() {
	if b == nil {
		return
	}
	holders := b.holders.Add(-1)
	if holders == 0 {
		b.shelf.left.Add(1)
		b.shelf.spare.Put(b)
	}
}

func (b *box) hasRoomFor(bytes int) bool {
	return b != nil && b.offersUsed < len(b.offers) && b.dataUsed+bytes <= len(b.data)
}

// add is newWaitingOffer for a box that has the room.
func (b *box) add(record *store.Record) *waitingOffer {
	b.hold()
	w := &b.offers[b.offersUsed]
	w.box = b
	w.record.Encode(record, b.data[b.dataUsed:])
	b.offersUsed++
	b.dataUsed += len(w.record.Frame)

	prefetch.ToWrite(b.offers[b.offersUsed:min(b.offersUsed+1, len(b.offers))])
	prefetch.ToWrite(b.data[b.dataUsed:min(b.dataUsed+usualFrame, len(b.data))])
	return w
}

// newWaitingOffer returns an offer with a record's frame. The caller has to set all fields but record and box.
func (d *desk) newWaitingOffer(record *store.Record, from *shelf) *waitingOffer {
	bytes := store.FrameBound(record)
	if !d.box.hasRoomFor(bytes) && bytes <= bytesInBox {
		d.box.release()
		d.box = from.take()
	}
	if d.box.hasRoomFor(bytes) {
		return d.box.add(record)
	}
	w := new(waitingOffer)
	w.record.Encode(record, make([]byte, 0, bytes))
	return w
}

// A loan keeps a box in use until a commit is durable, since that reads frames from it.
type loan struct {
	box   *box
	group uint64
}

// lend takes a box, which may be nil. One loan does for all its offers that follow each other into one commit.
func (d *desk) lend(b *box, group uint64) {
	next := loan{box: b, group: group}
	if b == nil || len(d.loans) > 0 && d.loans[len(d.loans)-1] == next {
		return
	}
	b.hold()
	d.loans = append(d.loans, next)
}
