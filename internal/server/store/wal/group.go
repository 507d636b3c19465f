package wal

import (
	"encoding/binary"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/server/store/frame"
	"github.com/shardwitness/shardwitness/internal/tune/prefetch"
)

const (
	// recordOverhead bounds a record's frame, but for its host name and its
	// checkpoint or share data.
	recordOverhead = frame.HeaderSize + 32 + chain.HeaderSize + 64
	// closingSize bounds what a commit adds to its records.
	closingSize = recordOverhead + durable.Block
	usualRecord = 1 << 10
	// The most memory that a group keeps once it is committed, or absorbed.
	keptGroup = 160 << 20
	keptPart  = 24 << 20
)

// A Group gathers the records of one commit. Each is encoded as it comes, while
// it is in the cache, into the memory that the disk will read. The zero value is
// an empty group.
type Group struct {
	frames  []byte  // aligned; their ids are filled in when the log is known
	entries []Entry // their offsets are within frames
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
	start := len(g.frames)
	need := start + recordOverhead + len(r.Stream.Host) + len(r.Share.Data) + closingSize
	if r.Checkpoint != nil {
		need += chain.MaxCheckpoint
	}
	g.grow(need)
	g.frames = appendRecord(g.frames, 0, r)
	g.entries = append(g.entries, entryOf(r, frame.Extent{Offset: int64(start), Length: int64(len(g.frames) - start)}))
	prefetch.ToWrite(g.frames[len(g.frames):min(len(g.frames)+usualRecord, cap(g.frames))])
	prefetch.ToWrite(g.entries[len(g.entries):min(len(g.entries)+1, cap(g.entries))])
}

func (g *Group) grow(need int) {
	if need > cap(g.frames) {
		g.frames = append(durable.Aligned(2 * need)[:0], g.frames...)
	}
}

// Absorb moves the records of another group to the end of g.
func (g *Group) Absorb(other *Group) {
	if other.Len() == 0 {
		return
	}
	start, first := len(g.frames), len(g.entries)
	g.grow(start + len(other.frames) + closingSize)
	g.frames, g.entries = append(g.frames, other.frames...), append(g.entries, other.entries...)
	for i := first; i < len(g.entries); i++ {
		g.entries[i].At.Offset += int64(start)
	}
	if other.frames, other.entries = other.frames[:0], other.entries[:0]; cap(other.frames) > keptPart {
		*other = Group{}
	}
}

// Encode returns what to write to a log: the records, a closing frame, and zeros to the
// end of the block, so that no later write touches a block with acknowledged bytes.
func (g *Group) Encode(id uint64, written int64) []byte {
	b := g.frames
	for i := range g.entries {
		binary.BigEndian.PutUint64(b[g.entries[i].At.Offset:], id)
	}
	b = frame.End(codec.I64(frame.Begin(b, id, frame.Commit), written), len(b))
	padded := b[:frame.AlignUp(int64(len(b)))]
	clear(padded[len(b):])
	return padded
}

// HandOver empties g, once it has been written, and returns its entries. It goes on in the memory of spare.
func (g *Group) HandOver(spare []Entry) []Entry {
	entries := g.entries
	g.entries, g.frames = spare[:0], g.frames[:0]
	if cap(g.frames) > keptGroup {
		*g = Group{}
	}
	return entries
}
