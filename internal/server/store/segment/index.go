package segment

import (
	"cmp"
	"math"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/store/frame"
)

const (
	// ChapterBits makes a chapter 256 consecutive epochs. No index reaches across two, so
	// finding an epoch is one seek, even after repair has filled in old ones.
	ChapterBits = 8

	// MaxRun is the most that one damaged byte can cost, unless a single
	// share is larger.
	MaxRun = 64 << 10
)

// ChapterOf returns the chapter that has an epoch.
func ChapterOf(epoch uint32) uint32 { return epoch >> ChapterBits }

// EpochsOf returns the epochs of a chapter.
func EpochsOf(chapter uint32) chain.Range {
	return chain.Range{First: chapter << ChapterBits, Last: chapter<<ChapterBits | (1<<ChapterBits - 1)}
}

// A Piece is one checkpoint or one run of shares.
type Piece struct {
	Epoch    uint32
	Received int64      // of its newest share
	Span     chain.Span // of a checkpoint, its LinkedSpan

	// Enrollment is that of a checkpoint in a segment. It is nil in a log, and in an index of the first kind.
	Enrollment *trust.Digest

	Extents []frame.Extent // in a segment, its block; in a log, a frame for each record
	Sum     uint32         // of the block in a segment
	Size    int64          // of the extents together
}

// LeastPieceSize is the fewest bytes that a piece takes in an index.
const LeastPieceSize = 80

// IsCheckpoint tells a checkpoint from a run.
func (p *Piece) IsCheckpoint() bool { return p.Span.Indexes.First == 0 }

// EnrollmentOf returns nil for a block that is no checkpoint.
func EnrollmentOf(block []byte) *trust.Digest {
	checkpoint, err := chain.ParseCheckpoint(block)
	if err != nil {
		return nil
	}
	return new(checkpoint.Enrollment.Digest())
}

// An Index lists the pieces that one file holds of one chapter of one stream.
type Index struct {
	Stream  chain.Stream
	Written int64 // no piece was appended later
	Pieces  []Piece
}

// Chapter returns that of all its pieces.
func (x *Index) Chapter() uint32 { return ChapterOf(x.Pieces[0].Epoch) }

// Compare gives the order of indexes in a segment.
func (x *Index) Compare(y *Index) int {
	return cmp.Or(x.Stream.Compare(y.Stream), cmp.Compare(x.Chapter(), y.Chapter()))
}

func (x *Index) AppendFrame(b []byte, id uint64) []byte {
	start := len(b)
	b = x.Stream.Append(frame.Begin(b, id, frame.Index))
	b = codec.Uvarint(codec.I64(b, x.Written), len(x.Pieces))
	for i := range x.Pieces {
		p := &x.Pieces[i]
		b = p.Span.AppendLinked(codec.Varint(codec.Uvarint(b, p.Epoch), x.Written-p.Received))
		b = codec.U32(frame.AppendExtents(b, p.Extents), p.Sum)
		if p.IsCheckpoint() {
			b = appendEnrollment(b, p.Enrollment)
		}
	}
	return frame.End(b, start)
}

func appendEnrollment(b []byte, enrollment *trust.Digest) []byte {
	b = codec.Bool(b, enrollment != nil)
	if enrollment == nil {
		return b
	}
	return append(b, enrollment[:]...)
}

func readEnrollment(r *codec.Reader) *trust.Digest {
	if !r.Bool() {
		return nil
	}
	enrollment := new(trust.Digest)
	r.Fill(enrollment[:])
	return enrollment
}

// ParseIndex decodes the frame at the front of b, which was read from the file with that id.
func ParseIndex(b []byte, id uint64) (*Index, error) { return new(Index).parse(b, id) }

// parse is ParseIndex in the memory that x already has.
func (x *Index) parse(b []byte, id uint64) (*Index, error) {
	r, n, err := x.BeginParsing(b, id)
	if err != nil {
		return nil, err
	}
	x.Pieces = slices.Grow(x.Pieces[:0], n)[:n]
	for i := range x.Pieces {
		r.Next(&x.Pieces[i])
	}
	if !r.IsSound() {
		return nil, frame.ErrDamaged
	}
	return x, nil
}

// An IndexReader decodes the pieces of an index one by one.
type IndexReader struct {
	fields  *codec.Reader
	kind    byte
	written int64
	read    int    // pieces so far
	chapter uint32 // of the first
}

// BeginParsing reads all of x but its pieces, and returns their number.
func (x *Index) BeginParsing(b []byte, id uint64) (_ IndexReader, pieces int, err error) {
	kind, fields, _ := frame.Parse(b, id)
	if !frame.IsIndex(kind) {
		return IndexReader{}, 0, frame.ErrDamaged
	}
	r := codec.NewReader(fields)
	x.Stream.Read(r)
	x.Written = r.I64()
	return IndexReader{fields: r, kind: kind, written: x.Written}, r.Count(frame.MaxSize, LeastPieceSize), nil
}

// Next decodes a piece into p, and into the memory of its extents.
func (x *IndexReader) Next(p *Piece) {
	r := x.fields
	p.Epoch, p.Received = uint32(r.Uvarint(math.MaxUint32)), x.written-r.Varint()
	p.Span.ReadLinked(r)
	p.Extents, p.Sum, p.Size = frame.ReadExtents(r, p.Extents), r.U32(), 0
	p.Enrollment = nil
	if p.IsCheckpoint() && x.kind == frame.Index {
		p.Enrollment = readEnrollment(r)
	}
	for _, e := range p.Extents {
		p.Size += e.Length
	}
	if x.read == 0 {
		x.chapter = ChapterOf(p.Epoch)
	}
	x.read++
	if len(p.Extents) == 0 || ChapterOf(p.Epoch) != x.chapter {
		r.Fail()
	}
}

// IsSound reports, after the last piece, whether the index was well formed.
func (x *IndexReader) IsSound() bool { return x.fields.Done() == nil && x.read > 0 }
