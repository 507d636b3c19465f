package ledger

import (
	"sync"
	"sync/atomic"

	"github.com/shardwitness/shardwitness/internal/server/store"
	"github.com/shardwitness/shardwitness/internal/tune/prefetch"
)

// This file is the memory of the records that wait. Those that come together are agreed together, so their
// frames lie side by side in a box. The processor then reads ahead by itself, and the collector gets no garbage.

// A box is used again once no offer and no commit needs any of its frames.
type box struct {
	shelf   *shelf
	holders atomic.Int32 // its offers, its loans, and the desk that fills it
	frames  []byte       // only that desk uses the slice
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
		b = &box{shelf: s, frames: make([]byte, 0, bytesInBox)}
	}
	b.frames = b.frames[:0]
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

func (b *box) hasRoomFor(bytes int) bool { return b != nil && len(b.frames)+bytes <= bytesInBox }

// encode returns a record's frame, and the box that it holds, if any.
func (d *desk) encode(record *store.Record, from *shelf) (frame []byte, in *box) {
	bytes := store.FrameBound(record)
	if !d.box.hasRoomFor(bytes) && bytes <= bytesInBox {
		d.box.release()
		d.box = from.take()
	}
	b := d.box
	if !b.hasRoomFor(bytes) {
		return store.AppendFrame(make([]byte, 0, bytes), record), nil
	}
	b.hold()
	start := len(b.frames)
	b.frames = store.AppendFrame(b.frames, record)
	end := len(b.frames)
	prefetch.ToWrite(b.frames[end:min(end+usualFrame, bytesInBox)])
	return b.frames[start:end:end], b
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
