package store

import (
	"cmp"
	"errors"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/server/store/frame"
	"github.com/shardwitness/shardwitness/internal/server/store/segment"
)

// This file reads the indexes that are in an object itself. Their frames have the id of
// the segment of which it is a copy, and its name does not say which that was.

var errNoIndex = errors.New("both its beginning and its end are damaged, so nothing says what it has: delete it once 'status --wait' succeeds")

// layoutOfObject returns an id of zero if the trailer is damaged.
func (s *Store) layoutOfObject(f *file, damaged func(mark int64)) (segment.File, error) {
	read := func(buf []byte, offset int64) ([]byte, error) { return s.readBlocksAt(f, buf, offset, durable.Read) }
	object := segment.File{Read: read, Damaged: damaged}
	trailer, err := s.readBlock(f, segment.Trailer(f.RemoteSize))
	id := codec.NewReader(trailer).U64()
	if kind, _, _ := frame.Parse(trailer, id); kind == frame.Trailer {
		object.ID = id
	}
	return object, err
}

// eachIndexOfObject fails with frame.ErrDamaged unless it has read all of them.
func (s *Store) eachIndexOfObject(f *file, visit func(*segment.Index) error) (d segment.Directory, err error) {
	if f.RemoteSize == 0 {
		return d, frame.ErrDamaged
	}
	var damage error
	object, err := s.layoutOfObject(f, func(int64) { damage = frame.ErrDamaged })
	if err != nil {
		return d, err
	}
	d, isSound, err := object.ReadDirectory(f.RemoteSize)
	if !isSound {
		return segment.Directory{}, cmp.Or(err, frame.ErrDamaged)
	}
	err = object.EachIndex(d.Clusters, func(x *segment.Index, _ frame.Extent) error { return visit(x) })
	return d, cmp.Or(err, damage)
}

// eachSoundIndexOfObject searches for them if the directory is lost. It fails with errNoIndex if it cannot.
func (s *Store) eachSoundIndexOfObject(f *file, visit func(*segment.Index) error) (isDamaged bool, err error) {
	directory, err := s.eachIndexOfObject(f, visit)
	if !errors.Is(err, frame.ErrDamaged) {
		return false, err
	}
	if len(directory.Clusters) > 0 || f.RemoteSize == 0 {
		return true, nil
	}

	object, err := s.layoutOfObject(f, func(int64) {})
	if err != nil {
		return true, err
	}
	in := s.sweepBlocks(f, s.paceOn(f.disk.Load()))
	if object.ID == 0 {
		if object.ID, err = findFirstIndex(in); err != nil {
			return true, err
		}
	}
	clusters, err := salvage(in, object.ID, f.RemoteSize)
	if err != nil {
		return true, err
	}
	return true, object.EachIndex(clusters, func(x *segment.Index, _ frame.Extent) error { return visit(x) })
}

// findFirstIndex returns the id of a segment's first cluster.
func findFirstIndex(in *sweep) (id uint64, err error) {
	for at := int64(0); at < in.size; at++ {
		header, err := in.get(frame.Extent{Offset: at, Length: frame.HeaderSize + 1})
		if err != nil {
			return 0, err
		}
		if len(header) <= frame.HeaderSize || !frame.IsIndex(header[frame.HeaderSize]) {
			continue
		}
		id := codec.NewReader(header).U64()
		if isFirst, err := isFirstCluster(in, id, at); isFirst || err != nil {
			return id, err
		}
	}
	return 0, errNoIndex
}

// isFirstCluster reports whether the indexes at an offset list whole blocks that fill all the bytes before it.
//
// A host can plant a sound frame, with an id of its own, in a share. But a block says itself where it
// ends. So no whole blocks lead from the segment's beginning to a place inside one.
func isFirstCluster(in *sweep, id uint64, offset int64) (bool, error) {
	var filled int64
	for at := offset; filled < offset; {
		x, size, err := indexAt(in, id, at)
		if x == nil || err != nil {
			return false, err
		}
		for _, p := range x.Pieces {
			if p.Extents[0].Offset != filled || p.Extents[0].End() > offset {
				return false, nil
			}
			block, err := in.get(p.Extents[0])
			if err != nil || !isWholeBlock(block, p.IsCheckpoint()) {
				return false, err
			}
			filled = p.Extents[0].End()
		}
		at += size
	}
	return offset > 0, nil
}

// isWholeBlock refuses the front of a run, which would pass for a run without its data.
func isWholeBlock(block []byte, isCheckpoint bool) bool {
	records, err := parseBlock(block, isCheckpoint)
	return err == nil && len(records) > 0 && (isCheckpoint || len(records[0].Share.Data) > 0)
}

// indexAt returns nil unless a sound index begins at an offset.
func indexAt(in *sweep, id uint64, offset int64) (x *segment.Index, size int64, err error) {
	header, err := in.get(frame.Extent{Offset: offset, Length: frame.HeaderSize})
	if err != nil {
		return nil, 0, err
	}
	r := codec.NewReader(header)
	r.U64()
	size = frame.HeaderSize + int64(r.U32())
	if size > min(largestFirstIndex, in.size-offset) {
		return nil, 0, nil
	}
	encoded, err := in.get(frame.Extent{Offset: offset, Length: size})
	if err != nil {
		return nil, 0, err
	}
	x, damage := segment.ParseIndex(encoded, id)
	if damage != nil {
		return nil, 0, nil
	}
	return x, size, nil
}
