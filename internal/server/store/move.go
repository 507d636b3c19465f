package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"iter"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/server/store/frame"
	"github.com/shardwitness/shardwitness/internal/server/store/segment"
)

// This file moves segments out of the data folder, to a disk or to the remote store. Each read there costs
// milliseconds, so large segments are merged on the way, and the data folder does not have to write them again.
//
// The invariant: the old segments go only after all of the object has been read back, and its indexes are synced.
// Whatever a crash leaves of the object is a stray.

// A place keeps objects. It is one of the disks, or the remote store.
type place interface {
	// put stores all that a reader gives as f's object. That is about size bytes at most.
	put(f *file, from io.Reader, size int64) error
	// version describes the object as it is now.
	version(f *file) (version, error)
	// readBack gives all of the object in order, past any cache. It gives less if that is too short.
	readBack(f *file, each func(part []byte) error) error
	// blame notes that an object does not read back as it was written, and returns the error for that.
	blame() error
}

// A candidate is segments that would become one object.
type candidate struct {
	segments []*file
	isFinal  bool // waiting would make it no larger
}

// written returns when the newest of its records was appended.
func (c candidate) written() (latest int64) {
	for _, f := range c.segments {
		latest = max(latest, f.Written)
	}
	return latest
}

// candidates divides up the segments that can move, the oldest first.
func (s *Store) candidates() iter.Seq[candidate] {
	return func(yield func(candidate) bool) {
		for rest := s.view.Load().segments; len(rest) > 0; {
			c := s.firstCandidate(rest)
			rest = rest[len(c.segments):]
			if c.segments[0].isMovable() && !yield(c) {
				return
			}
		}
	}
}

func (s *Store) firstCandidate(segments []*file) candidate {
	rank := s.rank(segments[0])
	if rank != rankLarge || !segments[0].isMovable() {
		return candidate{segments: segments[:1], isFinal: rank == rankFinal}
	}
	group, isComplete := s.group(segments, s.opts.SegmentSize)
	for i, f := range group {
		if !f.isMovable() {
			return candidate{segments: group[:i]}
		}
	}
	if s.free.Load() < roomToMove(blockBytesOf(group)) {
		return candidate{segments: group[:1]} // a copy needs its room only at its end, so the ballast can hold that
	}
	return candidate{segments: group, isFinal: isComplete}
}

func blockBytesOf(segments []*file) (bytes int64) {
	for _, f := range segments {
		bytes += f.blockBytes()
	}
	return bytes
}

// successorOf returns a new segment whose name says that it replaces some neighbours.
func (s *Store) successorOf(old []*file) *file {
	f := s.newFile(old[0].first, old[len(old)-1].last, 0)
	for _, g := range old {
		f.generation = max(f.generation, g.generation+1)
	}
	return f
}

// isCopyOf reports whether a new segment has its blocks, sound or not, just where the one that it replaces had them.
func (f *file) isCopyOf(old []*file) bool { return f.isMoved() && len(old) == 1 }

// A move puts the moved segment f in the place of some that its caller has claimed.
type move struct {
	store *Store
	to    place
	f     *file
	old   []*file

	lastHeaders []byte // of an object in the remote store
}

// errNothingToMove means that all of some segments has expired or is purged.
var errNothingToMove = errors.New("nothing of the segments is wanted")

// run may also leave f unused without failing.
func (m *move) run() error {
	s := m.store
	s.moving.Store(m.f.id, true)
	defer s.moving.Delete(m.f.id)
	if m.f.isCopyOf(m.old) {
		return m.copy(m.old[0])
	}
	err := s.replaceBy(m.f, m.old, m.merge)
	if errors.Is(err, errNothingToMove) {
		return s.merge(m.old, s.behindRewriting())
	}
	return err
}

func (m *move) copy(old *file) (err error) {
	s := m.store
	if m.f.remote {
		m.lastHeaders, err = s.collectLastHeaders(old)
		if err != nil || old.hurt.Load() {
			return err // damage is mended first
		}
	}
	failedReads := old.failedReads.Load()
	err = m.sendCopy(old)
	if old.failedReads.Load() > failedReads {
		// The copy may have zeros for what was not read, and the comparison may have met the same
		// failure. The segment moves once it has been read whole, or mended.
		if v, _ := old.on(old.disk.Load()); v != nil {
			s.vouchFor(old, v, neverVerified)
		}
		return fmt.Errorf("%w: %s", errUnreadable, old.stem())
	}
	if err != nil {
		return err
	}
	if err := s.makeRoomToMove(); err != nil {
		return err
	}
	return s.replace(m.f, m.old, s.behindRewriting())
}

// sendCopy checks no block, and so reads the original once more, to compare the object with that.
func (m *move) sendCopy(old *file) error {
	s, pace := m.store, m.store.paceOn(old.disk.Load())
	m.f.RemoteSize = old.blockBytes()
	if err := m.to.put(m.f, &sweepReader{in: s.sweepBlocks(old, pace)}, m.f.RemoteSize); err != nil {
		return err
	}
	original, at := s.sweepBlocks(old, pace), int64(0)
	return m.readBack(func(part []byte) error {
		want, err := original.get(frame.Extent{Offset: at, Length: int64(len(part))})
		at += int64(len(part))
		if err == nil && !bytes.Equal(part, want) {
			return m.to.blame()
		}
		return err
	})
}

// readBack is needed although a remote store has checksums. Those show what it received, and not what it gives.
func (m *move) readBack(each func(part []byte) error) error {
	written, err := m.to.version(m.f) // before the reading, so that a change during it counts
	if err != nil {
		return err
	}
	m.f.ofObject.set(written, written)
	var size int64
	err = m.to.readBack(m.f, func(part []byte) error {
		size += int64(len(part))
		return each(part)
	})
	if err == nil && size != m.f.RemoteSize {
		return m.to.blame()
	}
	return err
}

// merge writes the object, and a second copy of its indexes to a path in the data folder.
func (m *move) merge(path string) error {
	s, f := m.store, m.f
	out, err := s.fs.Open(path, durable.Create|durable.Direct)
	if err != nil {
		return err
	}
	indexes := segment.NewWriter(f.id, out, ioChunk, s.behindRewriting())
	err = m.sendMerged(indexes)
	if err == nil {
		err = indexes.Finish(f.Since, f.RemoteSize)
	}
	f.Size = indexes.Size()
	return errors.Join(err, indexes.Close())
}

func (m *move) sendMerged(indexes *segment.Writer) error {
	s, f := m.store, m.f
	size := blockBytesOf(m.old)
	var headers *headersCollector
	if f.remote {
		var err error
		if headers, err = s.newHeadersCollector(m.old); err != nil {
			return err
		}
	}

	out := startUpload(func(from io.Reader) error { return m.to.put(f, from, size) })
	objectID := s.newFile(0, 0, 0).id // as if it were the copy of a segment
	w := segment.NewWriter(objectID, out, chunkFor(size), s.unpaced())
	w.AlsoIndexIn(indexes)
	if headers != nil {
		w.ShowBlocksTo(headers.add)
	}
	err := s.copySegments(w, m.old, s.behindRewriting())
	if err == nil && w.IsEmpty() {
		err = errNothingToMove
	}
	if err == nil {
		err = w.Finish(f.Since, 0)
	}
	if err := errors.Join(err, w.Close()); err != nil {
		return err
	}
	if headers != nil {
		m.lastHeaders = headers.finish()
	}

	f.RemoteSize = w.Size()
	var sum uint32
	err = m.readBack(func(part []byte) error {
		sum = frame.ExtendChecksum(sum, part)
		return s.sleep(0)
	})
	if err == nil && sum != out.sum {
		return m.to.blame()
	}
	return err
}

// An upload is a file whose bytes go to a place as they are written, from front to back. Unless it is synced, the place drops them.
type upload struct {
	pipe  *io.PipeWriter
	sum   uint32 // of all that was written
	ended chan struct{}
	err   error // of the place, once it has ended
}

func startUpload(put func(from io.Reader) error) *upload {
	from, to := io.Pipe()
	u := &upload{pipe: to, ended: make(chan struct{})}
	go func() {
		defer close(u.ended)
		u.err = put(from)
		from.CloseWithError(u.err)
	}()
	return u
}

func (u *upload) WriteAt(b []byte, _ int64) (int, error) {
	u.sum = frame.ExtendChecksum(u.sum, b)
	return u.pipe.Write(b)
}

func (u *upload) Sync() error {
	u.pipe.Close()
	<-u.ended
	return u.err
}

var errUploadGivenUp = errors.New("the upload was given up")

func (u *upload) Close() error {
	u.pipe.CloseWithError(errUploadGivenUp)
	<-u.ended
	return nil
}

// A sweepReader gives all of a file, and fails if that has been cut short.
type sweepReader struct {
	in     *sweep
	offset int64
}

var errCutShort = errors.New("a segment is shorter than it was written")

func (r *sweepReader) Read(p []byte) (int, error) {
	if r.offset >= r.in.size {
		return 0, io.EOF
	}
	b, err := r.in.get(frame.Extent{Offset: r.offset, Length: min(int64(len(p)), sweepSize, r.in.size-r.offset)})
	if r.offset += int64(len(b)); err == nil && len(b) == 0 && len(p) > 0 {
		err = errCutShort
	}
	return copy(p, b), err
}

// inheritDamagedBlocks is for the copy that a move has made. It has all the blocks of the original, at
// the same offsets, and so also those that have been found damaged since the move began.
func (f *file) inheritDamagedBlocks(original *file) {
	original.mu.RLock()
	defer original.mu.RUnlock()
	for mark := range original.bad {
		isOfBlock := mark > segment.UnknownMark
		if isOfBlock {
			f.mark(func() { f.addMark(mark) })
		}
	}
}

// copyIndexes writes the local part of a segment that has been copied to a place.
func (s *Store) copyIndexes(w *segment.Writer, old *file, pace pacer) error {
	_, err := s.eachIndex(old, pace, func(x *segment.Index, _ frame.Extent) error {
		return w.AddIndex(x)
	})
	return err
}
