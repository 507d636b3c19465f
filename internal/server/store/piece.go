package store

import (
	"bytes"
	"cmp"
	"iter"
	"math"
	"math/bits"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

const (
	// A chapter is 256 consecutive epochs. No index reaches across two, so
	// finding an epoch is one seek, even after repair has filled in old ones.
	chapterBits = 8

	// maxRun is the most that one damaged byte can cost, unless a single
	// share is larger.
	maxRun = 64 << 10
)

func chapterOf(epoch uint32) uint32 { return epoch >> chapterBits }

func epochsOf(chapter uint32) chain.Range {
	return chain.Range{First: chapter << chapterBits, Last: chapter<<chapterBits | (1<<chapterBits - 1)}
}

// A piece is one checkpoint or one run of shares.
type piece struct {
	epoch    uint32
	received int64      // of its newest share
	span     chain.Span // of a checkpoint, its LinkedSpan

	// enrollment is that of a checkpoint in a segment. It is nil in a log, and in an index of the first kind.
	enrollment *trust.Digest

	file    *file    // nil if it is in memory
	extents []extent // in a segment, its block; in a log, a frame for each record
	sum     uint32   // of the block in a segment
	size    int64    // of the extents together, or of the block in memory
	block   []byte   // if it is in memory
}

func (p *piece) isCheckpoint() bool { return p.span.Indexes.First == 0 }

// isLost reports whether p is known to be damaged, or to be no longer in its file.
func (p *piece) isLost() bool {
	if !p.file.hurt.Load() {
		return false
	}
	return p.file.isBad(p.extents[0].offset) || p.file.isCutAt(p.extents[len(p.extents)-1].end())
}

func comparePieces(a, b piece) int {
	if c := cmp.Or(cmp.Compare(a.epoch, b.epoch), cmp.Compare(a.span.Indexes.First, b.span.Indexes.First)); c != 0 {
		return c
	}
	return cmp.Or(bytes.Compare(a.span.Tip[:], b.span.Tip[:]), cmp.Compare(a.received, b.received))
}

// byEpoch splits sorted pieces into those of each epoch.
func byEpoch(pieces []piece) iter.Seq[[]piece] {
	return groups(pieces, func(p *piece) uint32 { return p.epoch })
}

// groups splits items wherever key changes.
func groups[T any](items []T, key func(*T) uint32) iter.Seq[[]T] {
	return func(yield func([]T) bool) {
		for rest := items; len(rest) > 0; {
			n := 1
			for n < len(rest) && key(&rest[n]) == key(&rest[0]) {
				n++
			}
			if !yield(rest[:n:n]) {
				return
			}
			rest = rest[n:]
		}
	}
}

// An index lists the pieces that one file holds of one chapter of one stream.
type index struct {
	stream  chain.Stream
	written int64 // no piece was appended later
	pieces  []piece
}

func (x *index) chapter() uint32 { return chapterOf(x.pieces[0].epoch) }

func (x *index) compare(y *index) int {
	return cmp.Or(x.stream.Compare(y.stream), cmp.Compare(x.chapter(), y.chapter()))
}

func (x *index) appendFrame(b []byte, id uint64) []byte {
	start := len(b)
	b = x.stream.Append(beginFrame(b, id, kindIndex))
	b = codec.Uvarint(codec.I64(b, x.written), len(x.pieces))
	for i := range x.pieces {
		p := &x.pieces[i]
		b = p.span.AppendLinked(codec.Varint(codec.Uvarint(b, p.epoch), x.written-p.received))
		b = codec.U32(appendExtents(b, p.extents), p.sum)
		if p.isCheckpoint() {
			b = appendEnrollment(b, p.enrollment)
		}
	}
	return endFrame(b, start)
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

// parseIndex decodes the frame at the front of b, which was read from f.
func parseIndex(b []byte, f *file) (*index, error) { return new(index).parse(b, f) }

// parse is parseIndex in the memory that x already has.
func (x *index) parse(b []byte, f *file) (*index, error) {
	r, n, err := x.beginParsing(b, f)
	if err != nil {
		return nil, err
	}
	x.pieces = slices.Grow(x.pieces[:0], n)[:n]
	for i := range x.pieces {
		r.next(&x.pieces[i])
	}
	if !r.isSound() {
		return nil, errDamaged
	}
	return x, nil
}

// An indexReader decodes the pieces of an index one by one.
type indexReader struct {
	fields  *codec.Reader
	kind    byte
	file    *file
	written int64
	read    int    // pieces so far
	chapter uint32 // of the first
}

// beginParsing reads all of x but its pieces, and returns their number.
func (x *index) beginParsing(b []byte, f *file) (_ indexReader, pieces int, err error) {
	kind, fields, _ := parseFrame(b, f.id)
	if !isIndex(kind) {
		return indexReader{}, 0, errDamaged
	}
	r := codec.NewReader(fields)
	x.stream.Read(r)
	x.written = r.I64()
	return indexReader{fields: r, kind: kind, file: f, written: x.written}, r.Count(maxFrame, leastPieceSize), nil
}

// next decodes a piece into p, and into the memory of its extents.
func (x *indexReader) next(p *piece) {
	r := x.fields
	p.file, p.epoch, p.received = x.file, uint32(r.Uvarint(math.MaxUint32)), x.written-r.Varint()
	p.span.ReadLinked(r)
	p.extents, p.sum, p.size = readExtents(r, p.extents), r.U32(), 0
	p.enrollment = nil
	if p.isCheckpoint() && x.kind == kindIndex {
		p.enrollment = readEnrollment(r)
	}
	for _, e := range p.extents {
		p.size += e.length
	}
	if x.read == 0 {
		x.chapter = chapterOf(p.epoch)
	}
	x.read++
	if len(p.extents) == 0 || chapterOf(p.epoch) != x.chapter {
		r.Fail()
	}
}

// isSound reports, after the last piece, whether the index was well formed.
func (x *indexReader) isSound() bool { return x.fields.Done() == nil && x.read > 0 }

// A summary says enough about pieces of one chapter that most questions need
// not read their index.
type summary struct {
	chapter           uint32
	epochs            [1 << chapterBits / 64]uint64 // a bit for each that is held
	firstSeq, nextSeq uint64
	minTime, maxTime  int64
	oldest, newest    int64 // times received
	written           int64
}

func summarize(pieces []piece, written int64) summary {
	var m summary
	for i := range pieces {
		m.add(pieces[i].epoch, &pieces[i].span, pieces[i].received, written)
	}
	return m
}

func (m *summary) add(epoch uint32, span *chain.Span, received, written int64) {
	one := summary{chapter: chapterOf(epoch), firstSeq: span.FirstSeq, nextSeq: span.NextSeq,
		minTime: span.MinTime, maxTime: span.MaxTime, oldest: received, newest: received, written: written}
	one.epochs[epoch/64%uint32(len(one.epochs))] = 1 << (epoch % 64)
	m.join(&one)
}

func (m *summary) isEmpty() bool { return m.epochs == [len(m.epochs)]uint64{} }

func (m *summary) join(n *summary) {
	if m.isEmpty() {
		*m = *n
		return
	}
	for i, word := range n.epochs {
		m.epochs[i] |= word
	}
	m.firstSeq, m.nextSeq = min(m.firstSeq, n.firstSeq), max(m.nextSeq, n.nextSeq)
	m.minTime, m.maxTime = min(m.minTime, n.minTime), max(m.maxTime, n.maxTime)
	m.oldest, m.newest, m.written = min(m.oldest, n.oldest), max(m.newest, n.newest), max(m.written, n.written)
}

// held returns the epochs of m that are in g, as ranges in order.
func (m *summary) held(g chain.Range) (held []chain.Range) {
	for i, word := range m.epochs {
		for word != 0 {
			skip := bits.TrailingZeros64(word)
			n := bits.TrailingZeros64(^(word >> skip))
			word &^= 1<<(skip+n) - 1
			first := m.chapter<<chapterBits + uint32(i*64+skip)
			if h := (chain.Range{First: first, Last: first + uint32(n-1)}); h.Overlaps(g) {
				held = addRange(held, intersect(g, h))
			}
		}
	}
	return held
}

// bounds returns the lowest and the highest epoch of m, which is not empty.
func (m *summary) bounds() (g chain.Range) {
	g.First = math.MaxUint32
	for i, word := range m.epochs {
		if base := m.chapter<<chapterBits + uint32(i*64); word != 0 {
			g = chain.Range{First: min(g.First, base+uint32(bits.TrailingZeros64(word))), Last: base + uint32(bits.Len64(word)-1)}
		}
	}
	return g
}

func intersect(g, h chain.Range) chain.Range {
	return chain.Range{First: max(g.First, h.First), Last: min(g.Last, h.Last)}
}

// addRange appends g, which starts no earlier than the last of ranges.
func addRange(ranges []chain.Range, g chain.Range) []chain.Range {
	if n := len(ranges); n > 0 && uint64(g.First) <= uint64(ranges[n-1].Last)+1 {
		ranges[n-1].Last = max(ranges[n-1].Last, g.Last)
		return ranges
	}
	return append(ranges, g)
}

// joinClosest closes the smallest gaps until at most limit ranges are left.
func joinClosest(ranges []chain.Range, limit int) []chain.Range {
	if len(ranges) <= limit {
		return ranges
	}
	after := make([]int, len(ranges)-1) // each gap, by the range that ends it
	for i := range after {
		after[i] = i + 1
	}
	gap := func(i int) uint32 { return ranges[i].First - ranges[i-1].Last }
	slices.SortStableFunc(after, func(i, j int) int { return cmp.Compare(gap(j), gap(i)) })
	kept := append(after[:limit-1], len(ranges))
	slices.Sort(kept)
	joined, from := make([]chain.Range, 0, limit), 0
	for _, to := range kept {
		joined, from = append(joined, chain.Range{First: ranges[from].First, Last: ranges[to-1].Last}), to
	}
	return joined
}
