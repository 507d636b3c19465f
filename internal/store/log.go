package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/shardwitness/shardwitness/internal/chain"
	"github.com/shardwitness/shardwitness/internal/codec"
	"github.com/shardwitness/shardwitness/internal/durable"
)

// recordOverhead bounds a record's frame, but for its host name and its
// checkpoint or share data.
const recordOverhead = frameHeader + 32 + chain.HeaderSize + 64

// A logWriter appends to the newest log.
type logWriter struct {
	mu       sync.Mutex
	file     *file
	out      durable.File
	previous int64 // the size of the log before, so that its truncation shows
	written  int64 // the time of the last commit; it never goes back
	buf      []byte
	ends     []int // of each record in buf

	due atomic.Int64 // when the log is old enough to rewrite, by elapsed; 0 while it is empty
}

// Append stores records with one write and one fsync, and then shows them to
// readers. After any error but ErrFull the store takes nothing more.
func (s *Store) Append(records []Record) error {
	w := &s.writer
	w.mu.Lock()
	defer w.mu.Unlock()
	if err := s.failure.Load(); err != nil {
		return *err
	} else if len(records) == 0 {
		return nil
	} else if s.free.Load() < s.reserve()/2 || s.view.Load().backlog() >= 2*s.opts.Backlog {
		return ErrFull
	}
	now := s.opts.Now().UnixMicro()
	w.written, records = max(w.written, now), s.redate(records, now)
	commit, offset := w.encode(records), w.file.log.size.Load()
	if err := w.write(commit, offset); errors.Is(err, ErrFull) {
		s.free.Store(0)
		return err
	} else if err != nil {
		err = fmt.Errorf("the log cannot be written; check the disk, then start the server again: %w", err)
		s.failure.Store(&err)
		return err
	}
	s.indexCommit(records, offset)
	size := w.file.log.size.Add(int64(len(commit)))
	s.free.Add(-int64(len(commit)))
	s.counts.logged.Add(int64(len(commit)))
	s.lastAppend.Store(int64(s.elapsed()))
	if offset == 0 {
		w.file.since = w.written
		// Servers that started together should not all rewrite together.
		w.due.Store(int64(s.elapsed() + s.opts.LogAge/2 + rand.N(s.opts.LogAge)))
	}
	if size >= s.opts.LogSize {
		wake(s.logFull)
	}
	return nil
}

// encode returns a commit: the records, a closing frame, and zeros to the end
// of the block, so that no later write touches a block with acknowledged bytes.
func (w *logWriter) encode(records []Record) []byte {
	need := recordOverhead + durable.Block
	for i := range records {
		need += recordOverhead + len(records[i].Stream.Host) + len(records[i].Share.Data)
		if records[i].Checkpoint != nil {
			need += chain.MaxCheckpoint
		}
	}
	if need > len(w.buf) {
		w.buf = durable.Aligned(need + need/2)
	}
	b := w.buf[:0]
	w.ends = w.ends[:0]
	for i := range records {
		b = appendRecord(b, w.file.id, &records[i])
		w.ends = append(w.ends, len(b))
	}
	b = endFrame(codec.I64(codec.I64(beginFrame(b, w.file.id, kindCommit), w.written), w.previous), len(b))
	padded := b[:alignUp(int64(len(b)))]
	clear(padded[len(b):])
	return padded
}

func alignUp(n int64) int64 { return (n + durable.Block - 1) &^ (durable.Block - 1) }

func (w *logWriter) write(commit []byte, offset int64) error {
	_, err := w.out.WriteAt(commit, offset)
	if errors.Is(err, syscall.ENOSPC) && w.out.Truncate(offset) == nil {
		return ErrFull
	} else if err != nil {
		return err
	}
	return w.out.Sync()
}

func (s *Store) indexCommit(records []Record, offset int64) {
	w := &s.writer
	w.file.log.mu.Lock()
	defer w.file.log.mu.Unlock()
	start := 0
	for i := range records {
		r := &records[i]
		st := s.streams.ensure(r.Stream)
		if st.partOf != w.file.id || st.part.chapter != chapterOf(r.Epoch) {
			st.part, st.partOf = w.file.log.part(st, chapterOf(r.Epoch)), w.file.id
		}
		st.part.add(w.file, r, extent{offset + int64(start), int64(w.ends[i] - start)}, w.written)
		raise(&st.last, r.Epoch)
		start = w.ends[i]
	}
}

func appendRecord(b []byte, id uint64, r *Record) []byte {
	start, kind := len(b), kindShare
	if r.Checkpoint != nil {
		kind = kindCheckpoint
	}
	b = codec.I64(codec.U32(r.Stream.Append(beginFrame(b, id, kind)), r.Epoch), r.Received)
	if r.Checkpoint != nil {
		return endFrame(r.Checkpoint.Append(b), start)
	}
	return endFrame(append(r.Share.SignedHeader.Append(b), r.Share.Data...), start)
}

// parseRecord decodes the fields of a record's frame. The data aliases them.
func parseRecord(kind byte, fields []byte) (rec Record, err error) {
	r := codec.NewReader(fields)
	rec.Stream.Read(r)
	rec.Epoch, rec.Received = r.U32(), r.I64()
	switch kind {
	case kindCheckpoint:
		rec.Checkpoint, err = chain.ParseCheckpoint(r.Rest())
	case kindShare:
		readShare(r, &rec.Share)
		rec.Share.Fingerprint = rec.Share.Sum()
	default:
		r.Fail()
	}
	return rec, errors.Join(err, r.Done())
}

// readShare leaves out the fingerprint, which rewriting can do without.
func readShare(r *codec.Reader, share *chain.Share) {
	share.ReadRootless(r)
	r.Fill(share.Root[:])
	r.Fill(share.Signature[:])
	share.Data = r.Rest()
}

// turnIfDue starts a new log if the current one is ready to be rewritten.
func (s *Store) turnIfDue() error {
	logs, now := s.view.Load().logs, s.elapsed()
	size, due := logs[len(logs)-1].log.size.Load(), time.Duration(s.writer.due.Load())
	idle := now - time.Duration(s.lastAppend.Load())
	if due == 0 || size < s.opts.LogSize && now < due && idle < s.opts.LogIdle {
		return nil
	}
	return s.turn()
}

// turn starts a new log, unless the last one is empty. The file is made first,
// so Append never waits for that.
func (s *Store) turn() error {
	logs := s.view.Load().logs
	if last := logs[len(logs)-1]; last.log.size.Load() > 0 {
		return s.startLog(last.last + 1)
	}
	return nil
}

func (s *Store) startLog(number uint64) error {
	f := newFile(number, number, 0)
	f.log = newLogIndex()
	out, err := s.fs.Open(s.path(f), durable.Create|durable.Direct)
	if err != nil {
		return err
	}
	if err := s.fs.SyncDir(filepath.Join(s.dir, logDir)); err != nil {
		return errors.Join(err, out.Close(), s.fs.Remove(s.path(f)))
	}
	w := &s.writer
	w.mu.Lock()
	old := w.out
	if w.file != nil {
		w.previous = w.file.log.size.Load()
	}
	w.file, w.out, w.buf = f, out, nil
	w.due.Store(0)
	s.publishLog(f)
	w.mu.Unlock()
	wake(s.logSealed)
	if old == nil {
		return nil
	}
	return old.Close()
}

// closeLog ends the log with an empty successor, whose name shows that it existed.
func (s *Store) closeLog() (err error) {
	w := &s.writer
	w.mu.Lock()
	failed := !s.failure.CompareAndSwap(nil, &ErrClosed)
	w.mu.Unlock()
	if !failed {
		err = errors.Join(s.turn(), s.indexLogs())
	}
	return errors.Join(err, w.out.Close())
}

// A logIndex says where a log's records are. It is all that is kept of them in memory.
type logIndex struct {
	size  atomic.Int64
	mu    sync.RWMutex
	parts map[*stream][]*logPart // by chapter

	saving sync.Mutex // held to write or to remove the copy on disk
	saved  bool
}

// A logPart is what one log holds of one chapter of one stream.
type logPart struct {
	summary
	pieces []piece // as they came
}

func newLogIndex() *logIndex { return &logIndex{parts: map[*stream][]*logPart{}} }

func (x *logIndex) part(st *stream, chapter uint32) *logPart {
	parts := x.parts[st]
	at, found := slices.BinarySearchFunc(parts, chapter, func(p *logPart, c uint32) int { return int(p.chapter) - int(c) })
	if !found {
		parts = slices.Insert(parts, at, &logPart{summary: summary{chapter: chapter}})
		x.parts[st] = parts
	}
	return parts[at]
}

func (p *logPart) add(f *file, r *Record, at extent, written int64) {
	span := r.Share.Span()
	if r.Checkpoint != nil {
		span = r.Checkpoint.Span()
	}
	p.summary.add(r.Epoch, &span, r.Received, written)
	// Live writes and repair interleave, so the run may not be the very last.
	for i := len(p.pieces) - 1; i >= max(0, len(p.pieces)-4); i-- {
		run := &p.pieces[i]
		if run.epoch == r.Epoch && !run.isCheckpoint() && run.size+at.length <= maxRun &&
			!f.isBad(run.extents[0].offset) && run.span.Join(&span) {
			run.extents, run.size, run.received = append(run.extents, at), run.size+at.length, max(run.received, r.Received)
			return
		}
	}
	p.pieces = append(p.pieces, piece{epoch: r.Epoch, received: r.Received, span: span,
		file: f, extents: append(make([]extent, 0, 8), at), size: at.length})
}

// indexes returns the parts of a log that is no longer appended to, in order.
func (x *logIndex) indexes() []*index {
	all := make([]*index, 0, len(x.parts))
	for st, parts := range x.parts {
		for _, p := range parts {
			all = append(all, &index{st.name, p.written, p.pieces})
		}
	}
	slices.SortFunc(all, (*index).compare)
	return all
}
