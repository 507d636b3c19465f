package segment

import (
	"io"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/server/store/frame"
)

// A File is a segment's bytes, as far as they can be read.
type File struct {
	ID uint64
	// Read returns the bytes at an offset that fill buf, or as many as there are.
	Read func(buf []byte, offset int64) ([]byte, error)
	// Damaged is told of each index that cannot be read, by its IndexMark, or else of UnknownMark.
	Damaged func(mark int64)
}

// UnknownMark is for damage that has no place, such as a missing directory. The mark of a damaged block is its offset.
const UnknownMark = -1

// IndexMark returns the mark of a damaged index.
func IndexMark(offset int64) int64 { return UnknownMark - 1 - offset }

// A Directory lists a segment's clusters.
type Directory struct {
	Size, RemoteSize, Since int64
	Clusters                []frame.Extent
	Salvaged                bool // some indexes may be missing
}

// Trailer returns where the trailer is in a segment of some size.
func Trailer(size int64) frame.Extent {
	return frame.Extent{Offset: max(0, size-TrailerSize), Length: TrailerSize}
}

// ReadDirectory reports whether a segment of some size has a sound directory, and returns it.
func (f File) ReadDirectory(size int64) (d Directory, isSound bool, err error) {
	d.Size = size
	b, err := f.Read(make([]byte, TrailerSize), Trailer(size).Offset)
	if err != nil {
		return d, false, err
	}
	r := frame.Fields(b, f.ID, frame.Trailer)
	at := frame.Extent{Offset: r.I64(), Length: r.I64()}
	if r.Done() != nil || at.Offset < 0 || at.Length <= 0 || at.Length > size-at.Offset {
		return d, false, nil
	}
	if b, err = f.Read(make([]byte, at.Length), at.Offset); err != nil {
		return d, false, err
	}
	r = frame.Fields(b, f.ID, frame.Directory)
	d.Since, d.RemoteSize, d.Clusters = r.I64(), r.I64(), frame.ReadExtents(r, nil)
	return d, r.Done() == nil, nil
}

// A Cursor reads a segment's indexes in order.
type Cursor struct {
	Index *Index // the current one, which the next overwrites; nil at the end
	At    frame.Extent

	file     File
	clusters []frame.Extent
	cluster  []byte // the memory for each in turn
	rest     []byte // of the current one
	offset   int64  // of rest
	room     Index
}

// Cursor returns one that is before the first index of some clusters.
func (f File) Cursor(clusters []frame.Extent) *Cursor { return &Cursor{file: f, clusters: clusters} }

// EachIndex calls visit for every sound index of some clusters, which is valid during the call only.
func (f File) EachIndex(clusters []frame.Extent, visit func(*Index, frame.Extent) error) error {
	c := f.Cursor(clusters)
	for {
		err := c.Next()
		if err == io.EOF {
			return nil
		}
		if err != nil {
			return err
		}
		if err := visit(c.Index, c.At); err != nil {
			return err
		}
	}
}

// Next moves to the next sound index, and returns io.EOF after the last.
func (c *Cursor) Next() (err error) {
	for c.Index = nil; c.Index == nil; {
		if len(c.rest) == 0 {
			if len(c.clusters) == 0 {
				return io.EOF
			}
			at := c.clusters[0]
			c.cluster = slices.Grow(c.cluster[:0], int(at.Length))[:at.Length]
			if c.rest, err = c.file.Read(c.cluster, at.Offset); err != nil {
				return err
			} else if int64(len(c.rest)) < at.Length {
				c.file.Damaged(UnknownMark)
			}
			c.offset, c.clusters = at.Offset, c.clusters[1:]
			continue
		}
		_, _, size := frame.Parse(c.rest, c.file.ID)
		if x, err := c.room.parse(c.rest, c.file.ID); err == nil {
			c.Index = x
		} else {
			c.file.Damaged(IndexMark(c.offset))
			// The report of one index does not cover the next, if that is hit too.
			r := codec.NewReader(c.rest)
			size = frame.SkipDamage(c.rest, c.file.ID)
			if r.U64(); int(r.U32())+frame.HeaderSize != size {
				c.file.Damaged(UnknownMark)
			}
		}
		c.At = frame.Extent{Offset: c.offset, Length: int64(size)}
		c.rest, c.offset = c.rest[size:], c.At.End()
	}
	return nil
}
