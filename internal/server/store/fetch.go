package store

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"slices"
	"syscall"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/server/store/frame"
	"github.com/shardwitness/shardwitness/internal/server/store/segment"
)

const (
	readGap      = 32 << 10  // reading over a gap this small is cheaper than another read
	ioChunk      = 512 << 10 // the most background I/O that a commit can find ahead of it, but see chunkFor
	chunksOfFile = 256
	sweepSize    = 1 << 20

	mostBadBlocks = 8 // that one read goes around
)

// chunkFor returns how much of a file is written or read in one call. Each call wakes several threads, which in a
// virtual machine costs as much as copying half a megabyte. Only a busy server has large logs, and it needs a quick disk anyway.
func chunkFor(size int64) int64 {
	return min(max(ioChunk, frame.AlignUp(size/chunksOfFile)), segment.LargestChunk)
}

var errRetired = errors.New("the file was replaced while it was being read")

// againIfRetired repeats a read until no file is replaced under it. It is for readers that
// cannot use walk. The read must look up its files anew: a file leaves the view before
// it is retired, so the next attempt finds the one that took its place.
func againIfRetired(read func() error) error {
	for {
		if err := read(); !errors.Is(err, errRetired) {
			return err
		}
	}
}

// isLoss tells bytes that are gone from a reason to try again later.
func isLoss(err error) bool {
	return errors.Is(err, io.EOF) || isMissing(err) || isUnreadable(err)
}

// isUnreadable reports whether the disk or the file system has failed a call. Readers take that
// for a loss, but it may pass: the bytes can still be there.
//
// Drives, controllers and file systems have many errors for that, such as ENODATA for a bad sector.
// So every error of the system counts, unless it is known to mean something else.
func isUnreadable(err error) bool {
	_, isOfTheSystem := errors.AsType[syscall.Errno](err)
	if !isOfTheSystem || isMissing(err) || durable.IsShortage(err) {
		return false
	}
	if call, ok := errors.AsType[*fs.PathError](err); ok && call.Op == "read" {
		return true
	}
	isRefused := errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) || durable.IsFull(err)
	return !isRefused
}

// readAt returns what can be read of f at an offset, in buf. Bytes that are
// lost make the result short or are zeros, so they fail their checksum like any others.
func (s *Store) readAt(f *file, buf []byte, offset int64, mode durable.Mode) ([]byte, error) {
	read := s.readCached
	if mode == durable.Direct {
		read = s.readDirect
	}
	n, err := read(f, buf, offset)
	switch {
	case err == nil:
	case f.retired.Load():
		return nil, errRetired
	case isMissing(err):
		s.loseFile(f)
	case durable.EndsWithinBlock(mode, n, err):
	case isUnreadable(err):
		f.failedReads.Add(1)
		n = readAroundBadBlocks(buf, offset, n, func(b []byte, at int64) (int, error) { return read(f, b, at) })
	case !isLoss(err):
		return nil, err
	}
	return buf[:n], nil
}

// readAroundBadBlocks finishes, block by block, a read that has failed after some bytes, and returns how far it has come.
// A disk fails all of a long read for one bad sector, and other hosts' shares lie beside that. What fails again
// is left as zeros. A drive may take seconds for each such block, so it gives up after a few.
func readAroundBadBlocks(buf []byte, offset int64, done int, read func([]byte, int64) (int, error)) (reached int) {
	reached = done
	for failures := 0; done < len(buf) && failures < mostBadBlocks; {
		at := offset + int64(done)
		block := buf[done:min(done+int(durable.Block-at%durable.Block), len(buf))]
		n, _ := read(block, at)
		if n > 0 {
			reached = done + n
		}
		if n < len(block) {
			clear(block[n:])
			failures++
		}
		done += len(block)
	}
	return reached
}

func (s *Store) readDirect(f *file, buf []byte, offset int64) (int, error) {
	in, err := s.fs.Open(s.path(f), durable.Direct)
	if err != nil {
		return 0, err
	}
	defer in.Close()
	return in.ReadAt(buf, offset)
}

// readBlocksAt is readAt for the bytes that pieces point to.
func (s *Store) readBlocksAt(f *file, buf []byte, offset int64, mode durable.Mode) ([]byte, error) {
	return s.readBlocksUntil(s.ctx, f, buf, offset, mode)
}

// readBlocksUntil is readBlocksAt, and stops waiting for the remote store when ctx ends.
func (s *Store) readBlocksUntil(ctx context.Context, f *file, buf []byte, offset int64, mode durable.Mode) ([]byte, error) {
	if f.onDisk {
		return s.readFromDisk(f, buf, offset, mode)
	}
	if f.readRetained(buf, offset) {
		return buf, nil
	}
	if !f.remote {
		return s.readAt(f, buf, offset, mode)
	}
	b, err := s.bucket.inVersion(f.versionID).readAt(ctx, f.object(), f.RemoteSize, buf, offset)
	if len(b) < len(buf) && f.retired.Load() {
		return nil, errRetired
	}
	if errors.Is(err, errNoObject) {
		// The read fails too. If it only came short, a rewrite would go on without these
		// blocks and then delete the object, which may be back by then.
		s.loseBlocks(f, 0)
	} else if err != nil && ctx.Err() == nil {
		f.notGiven.Store(&frame.Extent{Offset: offset, Length: int64(len(buf))})
	}
	if errors.Is(err, errRefused) {
		return nil, &refusedObject{error: err, file: f}
	}
	return b, err
}

// A refusedObject says of which segment the remote store has refused a read.
type refusedObject struct {
	error
	file *file
}

func (r *refusedObject) Unwrap() error { return r.error }

// A source gives the bytes of an extent, or as many as there are. They are
// valid until the next call.
type source func(*file, frame.Extent) ([]byte, error)

// readBlock is the source that reads each extent by itself.
func (s *Store) readBlock(f *file, e frame.Extent) ([]byte, error) {
	return s.readBlocksAt(f, make([]byte, e.Length), e.Offset, durable.Read)
}

func (s *Store) readExtent(f *file, e frame.Extent) ([]byte, error) {
	return s.readAt(f, make([]byte, e.Length), e.Offset, durable.Read)
}

// A haul reads many pieces with few long reads, through the page cache.
type haul struct {
	stretches map[*file][]stretch
	buf       []byte
}

// hauls saves each read the clearing of a megabyte, and the first touch of its pages.
var hauls spares[haul]

func (h *haul) release() {
	if h.stretches = nil; cap(h.buf) <= 4*readAhead {
		hauls.giveBack(h)
	}
}

type stretch struct {
	frame.Extent
	bytes []byte
}

func (s *Store) fetch(ctx context.Context, into *haul, pieces []piece) error {
	into.stretches = map[*file][]stretch{}
	for i := range pieces {
		for _, e := range pieces[i].Extents {
			into.stretches[pieces[i].file] = append(into.stretches[pieces[i].file], stretch{Extent: e})
		}
	}
	var total int64
	for f, wanted := range into.stretches {
		gap := int64(readGap)
		if f.isRetained() {
			gap = 0
		}
		into.stretches[f] = joinStretches(wanted, gap)
		for _, t := range into.stretches[f] {
			total += t.Length
		}
	}
	into.buf = slices.Grow(into.buf[:0], int(total))
	free := into.buf[:total]
	for f, stretches := range into.stretches {
		for i, t := range stretches {
			b, err := s.readBlocksUntil(ctx, f, free[:t.Length], t.Offset, durable.Read)
			if err != nil {
				return err
			}
			stretches[i].bytes, free = b, free[t.Length:]
		}
	}
	return nil
}

// joinStretches joins those that are at most gap apart, as long as the gaps at most double what is read.
func joinStretches(wanted []stretch, gap int64) []stretch {
	slices.SortFunc(wanted, func(a, b stretch) int { return cmp.Compare(a.Offset, b.Offset) })
	joined, slack := wanted[:1], int64(sweepSize)
	for _, t := range wanted[1:] {
		slack += t.Length
		if last := &joined[len(joined)-1]; t.Offset-last.End() <= min(gap, slack) {
			slack -= t.Offset - last.End()
			last.Length = max(last.End(), t.End()) - last.Offset
		} else {
			joined = append(joined, t)
		}
	}
	return joined
}

func (h *haul) get(f *file, e frame.Extent) ([]byte, error) {
	stretches := h.stretches[f]
	i, _ := slices.BinarySearchFunc(stretches, e.Offset, func(t stretch, offset int64) int { return cmp.Compare(t.Offset, offset+1) })
	return e.Within(stretches[i-1].bytes, stretches[i-1].Offset), nil
}

// A sweep reads one file from front to back, past the page cache: background
// work should see what the disk holds, and leave the cache to readers.
type sweep struct {
	file        *file
	read        func(*file, []byte, int64, durable.Mode) ([]byte, error)
	size, chunk int64
	pace        pacer
	buf         []byte
	at          frame.Extent // what was last asked of the disk
	bytes       []byte       // what there was of it
}

func (s *Store) sweep(f *file, pace pacer, buf []byte) *sweep {
	return &sweep{file: f, read: s.readAt, size: f.Size, chunk: min(chunkFor(f.Size), sweepSize), pace: pace, buf: buf}
}

// sweepBlocks sweeps the bytes that a segment's pieces point to.
func (s *Store) sweepBlocks(f *file, pace pacer) *sweep {
	if f.onDisk {
		return &sweep{file: f, read: s.readFromDisk, size: f.RemoteSize, chunk: sweepSize, pace: pace}
	}
	if !f.remote {
		return s.sweep(f, pace, nil)
	}
	return &sweep{file: f, read: s.readBlocksAt, size: f.RemoteSize, chunk: remoteChunk, pace: pace}
}

func (w *sweep) get(e frame.Extent) ([]byte, error) {
	if e.Offset < w.at.Offset || e.End() > w.at.End() {
		start := e.Offset &^ (durable.Block - 1)
		ahead := min(start+max(sweepSize, w.chunk), w.size)
		if err := w.load(frame.Extent{Offset: start, Length: frame.AlignUp(max(e.End(), ahead)) - start}); err != nil {
			return nil, err
		}
	}
	return e.Within(w.bytes, w.at.Offset), nil
}

func (w *sweep) load(e frame.Extent) error {
	if int64(len(w.buf)) < e.Length {
		w.buf = durable.Aligned(int(e.Length + e.Length/8))
	}
	w.at, w.bytes = frame.Extent{}, nil
	for done := int64(0); done < e.Length; done += w.chunk {
		began, chunk := time.Now(), w.buf[done:min(done+w.chunk, e.Length)]
		b, err := w.read(w.file, chunk, e.Offset+done, durable.Direct)
		if err == nil {
			err = w.pace(len(b), time.Since(began))
		}
		if err != nil {
			return err
		}
		clear(chunk[len(b):]) // a bad sector does not hide what follows it
		if len(b) > 0 {
			w.bytes = w.buf[:done+int64(len(b))]
		}
	}
	w.at = e
	return nil
}
