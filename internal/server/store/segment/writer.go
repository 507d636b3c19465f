package segment

import (
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/server/store/frame"
)

// A segment is blocks in order of stream and position, with the indexes of
// the blocks so far in a cluster now and then. Clusters keep the indexes of
// neighbouring streams in the same pages, and let a merge read them in turn.
const (
	ClusterSize  = 64 << 10 // bytes of indexes
	clusterEvery = 8 << 20  // bytes of blocks
	TrailerSize  = frame.HeaderSize + 1 + 8 + 8
)

// A Writer writes one segment, front to back.
type Writer struct {
	id  uint64
	out *Output

	cluster  []byte
	clusters []frame.Extent
	index    Index
	extents  []frame.Extent // of the index's pieces

	// The run that may still grow.
	open   Piece // its Size is that of the runs that it is made of, or 0 if there is none
	joined chain.RunJoiner

	indexes   *Writer                                             // or nil; see AlsoIndexIn
	showBlock func(stream chain.Stream, p *Piece, parts [][]byte) // or nil
}

// NewWriter returns a writer that calls pace after each write of up to chunk bytes.
func NewWriter(id uint64, out Sink, chunk int64, pace func(bytes int, took time.Duration) error) *Writer {
	return &Writer{id: id, out: NewOutput(out, chunk, pace)}
}

// AlsoIndexIn has each index added to a second file too.
func (w *Writer) AlsoIndexIn(indexes *Writer) { w.indexes = indexes }

// ShowBlocksTo has a function called with each piece, and the parts of its block. It must keep neither.
func (w *Writer) ShowBlocksTo(show func(stream chain.Stream, p *Piece, parts [][]byte)) {
	w.showBlock = show
}

// IsEmpty reports whether no index has been added.
func (w *Writer) IsEmpty() bool { return len(w.clusters) == 0 && len(w.cluster) == 0 }

// Close closes the file. It is for a segment that has failed too.
func (w *Writer) Close() error { return w.out.Close() }

// Size returns how many bytes have been written.
func (w *Writer) Size() int64 { return w.out.size }

// BeginChapter comes before the pieces of one chapter of one stream.
func (w *Writer) BeginChapter(stream chain.Stream, written int64) {
	w.index = Index{Stream: stream, Written: written, Pieces: w.index.Pieces[:0]}
	w.extents = w.extents[:0]
}

// Add writes a piece, and joins short runs into long ones. Next is the piece that follows in its epoch, or nil.
func (w *Writer) Add(p *Piece, block []byte, next *Piece) {
	if w.extend(p, block) {
		return
	}
	w.endRun()
	if next == nil || !joinable(p, next, len(block)+int(next.Size)) {
		w.addBlock(*p, block)
		return
	}
	w.open = *p
	w.open.Size = 0
	w.join(block)
}

// EndEpoch comes after the pieces of each epoch. It returns the first failure so far.
func (w *Writer) EndEpoch() error {
	w.endRun()
	return w.out.err
}

// EndChapter writes the index of the pieces since BeginChapter.
func (w *Writer) EndChapter() error { return w.AddIndex(&w.index) }

// AddIndex writes an index as it is. Its blocks may be in another file.
func (w *Writer) AddIndex(x *Index) error {
	if len(x.Pieces) == 0 {
		return w.out.err
	}
	if w.indexes != nil {
		w.out.fail(w.indexes.AddIndex(x))
	}
	w.cluster = x.AppendFrame(w.cluster, w.id)
	var last frame.Extent
	if n := len(w.clusters); n > 0 {
		last = w.clusters[n-1]
	}
	if len(w.cluster) >= ClusterSize || w.out.offset()-last.End() >= clusterEvery {
		w.endCluster()
	}
	return w.out.err
}

func joinable(p, next *Piece, size int) bool {
	span := p.Span
	return !p.IsCheckpoint() && p.Epoch == next.Epoch && size <= MaxRun && span.Join(&next.Span)
}

// extend adds a run to the open one, if it follows it and there is room.
func (w *Writer) extend(p *Piece, block []byte) bool {
	if w.open.Size == 0 || !joinable(&w.open, p, int(w.open.Size)+len(block)) {
		return false
	}
	w.open.Span.Join(&p.Span)
	w.open.Received = max(w.open.Received, p.Received)
	w.join(block)
	return true
}

func (w *Writer) join(run []byte) {
	w.open.Size += int64(len(run))
	w.out.fail(w.joined.Add(run))
}

func (w *Writer) endRun() {
	if w.open.Size == 0 {
		return
	}
	parts := w.joined.Take()
	w.addBlock(w.open, parts[:]...)
	w.open.Size = 0
}

// addBlock writes the block of a piece. A run's may come in parts.
func (w *Writer) addBlock(p Piece, parts ...[]byte) {
	at := frame.Extent{Offset: w.out.offset()}
	p.Sum = 0
	for _, part := range parts {
		at.Length += w.out.Write(part).Length
		p.Sum = frame.ExtendChecksum(p.Sum, part)
	}
	w.extents = append(w.extents, at)
	p.Extents = w.extents[len(w.extents)-1:]
	if p.IsCheckpoint() && p.Enrollment == nil {
		p.Enrollment = EnrollmentOf(parts[0])
	}
	w.index.Pieces = append(w.index.Pieces, p)
	if w.showBlock != nil {
		w.showBlock(w.index.Stream, &w.index.Pieces[len(w.index.Pieces)-1], slices.Clone(parts))
	}
}

func (w *Writer) endCluster() {
	if len(w.cluster) > 0 {
		w.clusters, w.cluster = append(w.clusters, w.out.Write(w.cluster)), w.cluster[:0]
	}
}

// Finish writes the directory, and the trailer that ends the last block.
func (w *Writer) Finish(since, remoteSize int64) error {
	w.endCluster()
	b := codec.I64(codec.I64(frame.Begin(nil, w.id, frame.Directory), since), remoteSize)
	b = frame.AppendExtents(b, w.clusters)
	directory := w.out.Write(frame.End(b, 0))
	w.out.Write(make([]byte, frame.AlignUp(w.out.offset()+TrailerSize)-TrailerSize-w.out.offset()))
	w.out.Write(frame.End(codec.I64(codec.I64(frame.Begin(nil, w.id, frame.Trailer), directory.Offset), directory.Length), 0))
	return w.out.End()
}
