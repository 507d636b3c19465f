package ledger

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/shardwitness/shardwitness/internal/tune/prefetch"
)

// This file is the memory of the offers that wait. Offers that come together are agreed together, so they
// lie side by side in a box. The processor then reads ahead by itself, and the collector gets no garbage.

// A box is used again once all its offers have ended.
type box struct {
	shelf   *shelf
	holders atomic.Int32 // its offers, their owed receipts, and the lane that fills it

	// The lock of that lane guards these.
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

func (b *box) hasRoomFor(share []byte) bool {
	return b != nil && b.offersUsed < len(b.offers) && b.dataUsed+len(share) <= len(b.data)
}

// add is newWaitingOffer for a box that has the room.
func (b *box) add(share []byte) *waitingOffer {
	b.hold()
	w := &b.offers[b.offersUsed]
	end := b.dataUsed + len(share)
	w.box = b
	w.data = b.data[b.dataUsed:end:end]
	copy(w.data, share)
	b.offersUsed++
	b.dataUsed = end

	prefetch.ToWrite(b.offers[b.offersUsed:min(b.offersUsed+1, len(b.offers))])
	prefetch.ToWrite(b.data[end:min(end+usualShare, len(b.data))])
	return w
}

// newWaitingOffer returns an offer with a copy of a share. The caller has to set all fields but box and data.
func (l *lane) newWaitingOffer(share []byte, from *shelf) *waitingOffer {
	w := l.addToBox(share, nil)
	if w == nil && len(share) <= bytesInBox {
		// Whoever allocates may have to help the collector first, so that is not done under the lock.
		if empty := from.take(); empty != nil {
			w = l.addToBox(share, empty)
		}
	}
	if w == nil {
		w = &waitingOffer{data: slices.Clone(share)}
	}
	return w
}

// addToBox returns nil if the lane's box has no room. If it is given an empty box, it goes on with that.
func (l *lane) addToBox(share []byte, empty *box) *waitingOffer {
	l.mu.Lock()
	defer l.mu.Unlock()
	if empty != nil {
		l.box.release()
		l.box = empty
	}
	if !l.box.hasRoomFor(share) {
		return nil
	}
	return l.box.add(share)
}
