package store

import (
	"errors"
	"io"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
)

// A segment is blocks in order of stream and position, with the indexes of
// the blocks so far in a cluster now and then. Clusters keep the indexes of
// neighbouring streams in the same pages, and let a merge read them in turn.
const (
	clusterSize  = 64 << 10 // bytes of indexes
	clusterEvery = 8 << 20  // bytes of blocks
	trailerSize  = frameHeader + 1 + 8 + 8
)

// A segmentWriter writes one segment, front to back.
type segmentWriter struct {
	file *file
	out  durable.File
	pace pacer
	buf  []byte // aligned; what has not been written yet
	err  error

	cluster  []byte
	clusters []extent
	index    index

	// The run that may still grow.
	open   piece
	shares []chain.Share
	joined []byte
}

func (w *segmentWriter) offset() int64 { return w.file.size + int64(len(w.buf)) }

func (w *segmentWriter) write(b []byte) extent {
	at := extent{w.offset(), int64(len(b))}
	for len(b) > 0 {
		n := min(len(b), cap(w.buf)-len(w.buf))
		if w.buf, b = append(w.buf, b[:n]...), b[n:]; len(w.buf) == cap(w.buf) {
			w.flush()
		}
	}
	return at
}

func (w *segmentWriter) flush() {
	if w.err == nil && len(w.buf) > 0 {
		began := time.Now()
		if _, w.err = w.out.WriteAt(w.buf, w.file.size); w.err == nil {
			w.err = w.pace(len(w.buf), time.Since(began))
		}
	}
	w.file.size, w.buf = w.offset(), w.buf[:0]
}

// addEpoch writes what d can read of one epoch's tidied pieces, joining
// short runs into long ones.
func (w *segmentWriter) addEpoch(d *decoder, pieces []piece) error {
	for i := range pieces {
		p := &pieces[i]
		block, err := d.block(p)
		if err != nil {
			return err
		} else if block == nil {
			continue
		}
		if !w.extend(p, block) {
			w.endRun()
			if i+1 == len(pieces) || !joinable(p, &pieces[i+1], len(block)+int(pieces[i+1].size)) {
				w.addBlock(*p, block)
				continue
			}
			w.open, w.joined = *p, append(w.joined[:0], block...)
			w.open.extents = []extent{{0, int64(len(block))}}
		}
	}
	w.endRun()
	return w.err
}

func joinable(p, next *piece, size int) bool {
	span := p.span
	return !p.isCheckpoint() && p.epoch == next.epoch && size <= maxRun && span.Join(&next.span)
}

// extend adds a run to the open one, if it follows it and there is room.
func (w *segmentWriter) extend(p *piece, block []byte) bool {
	if len(w.joined) == 0 || !joinable(&w.open, p, len(w.joined)+len(block)) {
		return false
	}
	w.open.span.Join(&p.span)
	w.open.received = max(w.open.received, p.received)
	w.open.extents = append(w.open.extents, extent{int64(len(w.joined)), int64(len(block))})
	w.joined = append(w.joined, block...)
	return true
}

func (w *segmentWriter) endRun() {
	if len(w.joined) == 0 {
		return
	}
	w.shares = w.shares[:0]
	for _, e := range w.open.extents {
		var err error
		if w.shares, err = chain.ParseRun(w.shares, e.within(w.joined, 0)); err != nil {
			w.err = errors.Join(w.err, err)
		}
	}
	if w.err == nil {
		all := chain.AppendRun(w.joined, w.shares)
		w.addBlock(w.open, all[len(w.joined):])
		w.joined = all
	}
	w.joined = w.joined[:0]
}

func (w *segmentWriter) addBlock(p piece, block []byte) {
	p.extents, p.sum = []extent{w.write(block)}, checksum(block)
	if p.isCheckpoint() && p.enrollment == nil {
		p.enrollment = enrollmentOf(block)
	}
	p.block = nil // or the index would keep a whole chapter in memory
	w.index.pieces = append(w.index.pieces, p)
}

func (w *segmentWriter) endChapter() {
	if len(w.index.pieces) == 0 {
		return
	}
	w.cluster = w.index.appendFrame(w.cluster, w.file.id)
	var last extent
	if n := len(w.clusters); n > 0 {
		last = w.clusters[n-1]
	}
	if len(w.cluster) >= clusterSize || w.offset()-last.end() >= clusterEvery {
		w.endCluster()
	}
}

func (w *segmentWriter) endCluster() {
	if len(w.cluster) > 0 {
		w.clusters, w.cluster = append(w.clusters, w.write(w.cluster)), w.cluster[:0]
	}
}

// finish writes the directory, and the trailer that ends the last block.
func (w *segmentWriter) finish() error {
	w.endCluster()
	b := codec.I64(codec.I64(beginFrame(nil, w.file.id, kindDirectory), w.file.since), w.file.remoteSize)
	b = appendExtents(b, w.clusters)
	directory := w.write(endFrame(b, 0))
	w.write(make([]byte, alignUp(w.offset()+trailerSize)-trailerSize-w.offset()))
	w.write(endFrame(codec.I64(codec.I64(beginFrame(nil, w.file.id, kindTrailer), directory.offset), directory.length), 0))
	if w.flush(); w.err != nil {
		return w.err
	}
	return w.out.Sync()
}

// A directory lists a segment's clusters.
type directory struct {
	size, remoteSize, since int64
	clusters                []extent
	salvaged                bool // some indexes may be missing
}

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

func (s *Store) readDirectory(f *file, pace pacer) (d directory, err error) {
	if d.size, err = s.sizeOf(f); err != nil {
		return d, err
	}
	b, err := s.readExtent(f, extent{max(0, d.size-trailerSize), trailerSize})
	if err != nil {
		return d, err
	}
	r := frameFields(b, f.id, kindTrailer)
	if at := (extent{r.I64(), r.I64()}); r.Done() == nil && at.offset >= 0 && at.length > 0 && at.length <= d.size-at.offset {
		if b, err = s.readExtent(f, at); err != nil {
			return d, err
		}
		r = frameFields(b, f.id, kindDirectory)
		if d.since, d.remoteSize, d.clusters = r.I64(), r.I64(), readExtents(r, nil); r.Done() == nil {
			return d, nil
		}
	}
	d = directory{size: d.size, salvaged: true}
	d.clusters, err = s.salvage(f, d.size, pace)
	return d, err
}

// salvage searches a segment for its indexes, each of which it returns as a cluster.
func (s *Store) salvage(f *file, size int64, pace pacer) (found []extent, err error) {
	in := s.sweep(f, pace, nil)
	for at := int64(0); at+frameHeader < size; {
		if at+frameHeader > in.at.end() || at < in.at.offset {
			_, err = in.get(extent{at, sweepSize})
		}
		b := extent{at, sweepSize}.within(in.bytes, in.at.offset)
		if err != nil {
			return nil, err
		} else if len(b) < frameHeader {
			at = in.at.end()
			continue
		}
		r := codec.NewReader(b)
		if id, n := r.U64(), int64(r.U32()); id != f.id || n > min(maxFrame, size-at)-frameHeader {
			at += int64(min(skipDamage(b, f.id), len(b)-frameHeader+1))
		} else if b, err = in.get(extent{at, frameHeader + n}); err != nil {
			return nil, err
		} else if kind, _, length := parseFrame(b, f.id); isIndex(kind) {
			found, at = append(found, extent{at, int64(length)}), at+int64(length)
		} else {
			at++
		}
	}
	return found, nil
}

// A cursor reads a segment's indexes in order.
type cursor struct {
	store *Store
	file  *file
	directory
	rest   []byte // of the current cluster
	offset int64  // of rest

	index *index // the current one; nil at the end
	at    extent
	room  *index // if set, each index overwrites the one before here
}

// openCursor returns a cursor that is before the first index.
func (s *Store) openCursor(f *file, pace pacer) (*cursor, error) {
	d, err := s.readDirectory(f, pace)
	c := &cursor{store: s, file: f, directory: d}
	if err == nil && d.salvaged {
		c.lose(unknownMark)
	}
	return c, err
}

// lose reports an index whose stream cannot be read any more.
func (c *cursor) lose(mark int64) {
	c.store.report(c.file, mark, lossOfAnything)
}

// next moves to the next sound index, and returns io.EOF after the last.
func (c *cursor) next() (err error) {
	for c.index = nil; c.index == nil; {
		if len(c.rest) == 0 {
			if len(c.clusters) == 0 {
				return io.EOF
			}
			at := c.clusters[0]
			if c.rest, err = c.store.readExtent(c.file, at); err != nil {
				return err
			} else if int64(len(c.rest)) < at.length {
				c.lose(unknownMark)
			}
			c.offset, c.clusters = at.offset, c.clusters[1:]
			continue
		}
		_, _, size := parseFrame(c.rest, c.file.id)
		if x, err := c.parse(); err == nil {
			c.index = x
		} else {
			c.lose(indexMark(c.offset))
			// The report of one index does not cover the next, if that is hit too.
			r := codec.NewReader(c.rest)
			size = skipDamage(c.rest, c.file.id)
			if r.U64(); int(r.U32())+frameHeader != size {
				c.lose(unknownMark)
			}
		}
		c.at = extent{c.offset, int64(size)}
		c.rest, c.offset = c.rest[size:], c.at.end()
	}
	return nil
}

func (c *cursor) parse() (*index, error) {
	if c.room != nil {
		return c.room.parse(c.rest, c.file)
	}
	return parseIndex(c.rest, c.file)
}

// eachIndex calls visit for every sound index of a segment, which is valid during the call only.
func (s *Store) eachIndex(f *file, pace pacer, visit func(*index, extent) error) (directory, error) {
	c, err := s.openCursor(f, pace)
	for c.room = new(index); err == nil; {
		if err = c.next(); err == io.EOF {
			return c.directory, nil
		} else if err == nil {
			err = visit(c.index, c.at)
		}
	}
	return c.directory, err
}
