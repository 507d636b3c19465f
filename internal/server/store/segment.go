package store

import (
	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/server/store/frame"
	"github.com/shardwitness/shardwitness/internal/server/store/segment"
)

func (s *Store) sizeOf(f *file) (int64, error) {
	in, err := s.fs.Open(s.path(f), durable.Read)
	if isLoss(err) && f.retired.Load() {
		return 0, errRetired
	} else if isMissing(err) {
		s.loseFile(f)
		return 0, nil
	} else if isLoss(err) {
		f.failedReads.Add(1)
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer in.Close()
	return in.Size()
}

// layoutOf gives package segment the bytes of f. An index that cannot be read no longer names its stream.
func (s *Store) layoutOf(f *file) segment.File {
	return segment.File{
		ID:      f.id,
		Read:    func(buf []byte, offset int64) ([]byte, error) { return s.readAt(f, buf, offset, durable.Read) },
		Damaged: func(mark int64) { s.report(f, mark, lossOfAnything) },
	}
}

func (s *Store) readDirectory(f *file, pace pacer) (d segment.Directory, err error) {
	size, err := s.sizeOf(f)
	if err != nil {
		return d, err
	}
	d, isSound, err := s.layoutOf(f).ReadDirectory(size)
	if isSound || err != nil {
		return d, err
	}
	d = segment.Directory{Size: size, Salvaged: true}
	d.Clusters, err = salvage(s.sweep(f, pace, nil), f.id, size)
	return d, err
}

// salvage searches a segment for its indexes, each of which it returns as a cluster.
func salvage(in *sweep, ownID uint64, size int64) (found []frame.Extent, err error) {
	for at := int64(0); at+frame.HeaderSize < size; {
		if at+frame.HeaderSize > in.at.End() || at < in.at.Offset {
			_, err = in.get(frame.Extent{Offset: at, Length: sweepSize})
		}
		b := frame.Extent{Offset: at, Length: sweepSize}.Within(in.bytes, in.at.Offset)
		if err != nil {
			return nil, err
		} else if len(b) < frame.HeaderSize {
			at = in.at.End()
			continue
		}
		r := codec.NewReader(b)
		if id, n := r.U64(), int64(r.U32()); id != ownID || n > min(frame.MaxSize, size-at)-frame.HeaderSize {
			at += int64(min(frame.SkipDamage(b, ownID), len(b)-frame.HeaderSize+1))
		} else if b, err = in.get(frame.Extent{Offset: at, Length: frame.HeaderSize + n}); err != nil {
			return nil, err
		} else if kind, _, length := frame.Parse(b, ownID); frame.IsIndex(kind) {
			found, at = append(found, frame.Extent{Offset: at, Length: int64(length)}), at+int64(length)
		} else {
			at++
		}
	}
	return found, nil
}

// findIndexes is readDirectory for a caller who will read all of them, and so must hear if some may be missing.
func (s *Store) findIndexes(f *file, pace pacer) (segment.Directory, error) {
	d, err := s.readDirectory(f, pace)
	if err == nil && d.Salvaged {
		s.report(f, segment.UnknownMark, lossOfAnything)
	}
	return d, err
}

// eachIndex calls visit for every sound index of a segment, which is valid during the call only.
func (s *Store) eachIndex(f *file, pace pacer, visit func(*segment.Index, frame.Extent) error) (segment.Directory, error) {
	d, err := s.findIndexes(f, pace)
	if err != nil {
		return d, err
	}
	return d, s.layoutOf(f).EachIndex(d.Clusters, visit)
}
