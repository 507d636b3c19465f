package wal

import (
	"encoding/binary"
	"slices"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/server/store/frame"
	"github.com/shardwitness/shardwitness/internal/tune/prefetch"
)

const (
	closingSize = frame.HeaderSize + 1 + 8
	usualFrame  = 1 << 10
	// A group encodes records into buffers of at least leastBuffer, and keeps one of at most keptBuffer once it is committed.
	leastBuffer = 16 << 10
	keptBuffer  = 24 << 20

	// While a frame is copied, the front of a later one is fetched. The processor follows a longer frame by itself.
	framesAhead        = 4
	mostFetchedOfFrame = 2 << 10
)

// A Group gathers the records of one commit. Each is encoded while it is in the cache, and is
// copied once more: to the memory that the disk reads. The zero value is an empty group.
type Group struct {
	frames  [][]byte // their ids are filled in when the log is known
	entries []Entry  // one for each frame; so are their places
	bytes   int      // of all frames

	buffer []byte // has the latest of the frames that the group has encoded itself
}

// GroupOf returns a group with some records.
func GroupOf(records []Record) *Group {
	g := new(Group)
	for i := range records {
		g.Add(&records[i])
	}
	return g
}

// Len returns the number of records in g.
func (g *Group) Len() int { return len(g.entries) }

// Add copies a record into g.
func (g *Group) Add(r *Record) {
	start := g.makeRoom(FrameBound(r))
	g.buffer = AppendFrame(g.buffer, r)
	prefetch.ToWrite(g.buffer[len(g.buffer):min(len(g.buffer)+usualFrame, cap(g.buffer))])
	entry := EntryOf(r)
	g.Lend(g.buffer[start:], &entry)
}

// makeRoom returns where the buffer has room for a frame. A full buffer is not copied, since its frames stay where they are.
func (g *Group) makeRoom(size int) (start int) {
	if size > cap(g.buffer)-len(g.buffer) {
		g.buffer = make([]byte, 0, max(leastBuffer, size, min(2*cap(g.buffer), keptBuffer)))
	}
	return len(g.buffer)
}

// Lend adds a record that AppendFrame has encoded, without copying it. The frame must not change until g is
// committed or reset. The entry is the record's EntryOf, and is copied.
func (g *Group) Lend(encoded []byte, e *Entry) {
	g.frames = append(g.frames, encoded)
	g.entries = append(g.entries, *e)
	if number := e.Hint.Number(); number != 0 {
		added := &g.entries[len(g.entries)-1]
		added.Number, added.Stream, added.Hint = number, chain.Stream{}, nil // the collector then has nothing to follow
	}
	g.bytes += len(encoded)
}

// Absorb moves the records of another group to the end of g. Nothing may be added to the other until g is committed.
func (g *Group) Absorb(other *Group) {
	g.frames = append(g.frames, other.frames...)
	g.entries = append(g.entries, other.entries...)
	g.bytes += other.bytes
	other.Reset()
}

// Size returns how many bytes g takes in a log.
func (g *Group) Size() int { return int(frame.AlignUp(int64(g.bytes + closingSize))) }

// Encode returns what to write to a log, in memory of its own.
func (g *Group) Encode(id uint64, written int64) []byte {
	b := durable.Aligned(g.Size())
	g.EncodeIn(b, id, written)
	return b
}

// EncodeIn fills b, which has g's Size, with the records, a closing frame, and zeros to the end of the block,
// so that no later write touches a block with acknowledged bytes. It may be called again, for another log.
func (g *Group) EncodeIn(b []byte, id uint64, written int64) {
	at := 0
	for i, encoded := range g.frames {
		if i+framesAhead < len(g.frames) {
			later := g.frames[i+framesAhead]
			prefetch.ToRead(later[:min(len(later), mostFetchedOfFrame)])
		}
		copy(b[at:], encoded)
		binary.BigEndian.PutUint64(b[at:], id)
		g.entries[i].At = frame.Extent{Offset: int64(at), Length: int64(len(encoded))}
		at += len(encoded)
	}
	closed := frame.End(codec.I64(frame.Begin(b[:at], id, frame.Commit), written), at)
	clear(b[len(closed):])
}

// HandOver empties g, once it has been written, and returns its entries. It goes on in the memory of spare.
func (g *Group) HandOver(spare []Entry) []Entry {
	entries := g.entries
	g.entries = slices.Grow(spare[:0], len(entries))
	g.Reset()
	return entries
}

// Reset empties g, and keeps its memory.
func (g *Group) Reset() {
	clear(g.frames)
	*g = Group{frames: g.frames[:0], entries: g.entries[:0], buffer: g.buffer[:0]}
	if cap(g.buffer) > keptBuffer {
		g.buffer = nil
	}
}
