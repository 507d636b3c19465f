package segment

import (
	"math"
	"math/bits"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
)

// A Summary says enough about pieces of one chapter that most questions need
// not read their index.
type Summary struct {
	Chapter           uint32
	epochs            [1 << ChapterBits / 64]uint64 // a bit for each that is held
	FirstSeq, NextSeq uint64
	MinTime, MaxTime  int64
	Oldest, Newest    int64 // times received
	Written           int64
}

// Summary sums up all pieces of x.
func (x *Index) Summary() Summary {
	var m Summary
	for i := range x.Pieces {
		p := &x.Pieces[i]
		m.Add(p.Epoch, &p.Span, p.Received, x.Written)
	}
	return m
}

// Add takes in one piece.
func (m *Summary) Add(epoch uint32, span *chain.Span, received, written int64) {
	if m.isEmpty() {
		*m = Summary{Chapter: ChapterOf(epoch), FirstSeq: span.FirstSeq, NextSeq: span.NextSeq,
			MinTime: span.MinTime, MaxTime: span.MaxTime, Oldest: received, Newest: received, Written: written}
	}
	m.epochs[epoch/64%uint32(len(m.epochs))] |= 1 << (epoch % 64)
	m.FirstSeq, m.NextSeq = min(m.FirstSeq, span.FirstSeq), max(m.NextSeq, span.NextSeq)
	m.MinTime, m.MaxTime = min(m.MinTime, span.MinTime), max(m.MaxTime, span.MaxTime)
	m.Oldest, m.Newest, m.Written = min(m.Oldest, received), max(m.Newest, received), max(m.Written, written)
}

func (m *Summary) isEmpty() bool { return m.epochs == [len(m.epochs)]uint64{} }

// Join takes in another summary of the same chapter.
func (m *Summary) Join(n *Summary) {
	if m.isEmpty() {
		*m = *n
		return
	}
	for i, word := range n.epochs {
		m.epochs[i] |= word
	}
	m.FirstSeq, m.NextSeq = min(m.FirstSeq, n.FirstSeq), max(m.NextSeq, n.NextSeq)
	m.MinTime, m.MaxTime = min(m.MinTime, n.MinTime), max(m.MaxTime, n.MaxTime)
	m.Oldest, m.Newest, m.Written = min(m.Oldest, n.Oldest), max(m.Newest, n.Newest), max(m.Written, n.Written)
}

// Held returns the epochs of m that are in g, as ranges in order.
func (m *Summary) Held(g chain.Range) []chain.Range { return m.appendHeld(nil, g) }

func (m *Summary) appendHeld(held []chain.Range, g chain.Range) []chain.Range {
	for i, word := range m.epochs {
		for word != 0 {
			skip := bits.TrailingZeros64(word)
			n := bits.TrailingZeros64(^(word >> skip))
			word &^= 1<<(skip+n) - 1
			first := m.Chapter<<ChapterBits + uint32(i*64+skip)
			if h := (chain.Range{First: first, Last: first + uint32(n-1)}); h.Overlaps(g) {
				held = AddRange(held, chain.Range{First: max(g.First, h.First), Last: min(g.Last, h.Last)})
			}
		}
	}
	return held
}

// Bounds returns the lowest and the highest epoch of m, which is not empty.
func (m *Summary) Bounds() (g chain.Range) {
	g.First = math.MaxUint32
	for i, word := range m.epochs {
		if base := m.Chapter<<ChapterBits + uint32(i*64); word != 0 {
			g = chain.Range{First: min(g.First, base+uint32(bits.TrailingZeros64(word))), Last: base + uint32(bits.Len64(word)-1)}
		}
	}
	return g
}

// AddRange appends g, which starts no earlier than the last of ranges.
func AddRange(ranges []chain.Range, g chain.Range) []chain.Range {
	if n := len(ranges); n > 0 && uint64(g.First) <= uint64(ranges[n-1].Last)+1 {
		ranges[n-1].Last = max(ranges[n-1].Last, g.Last)
		return ranges
	}
	return append(ranges, g)
}

// Times returns those that expiry goes by.
func (m *Summary) Times() expiry.Times {
	return expiry.Times{FirstReceived: m.Oldest, LastReceived: m.Newest, FirstSealed: m.MinTime, LastSealed: m.MaxTime}
}

// Append encodes all of m but its chapter.
func (m *Summary) Append(b []byte) []byte {
	var room [4]chain.Range // enough for nearly all
	held := m.appendHeld(room[:0], chain.Everything)
	b = codec.Uvarint(b, len(held))
	for _, g := range held {
		b = append(b, byte(g.First), byte(g.Last))
	}
	b = codec.Uvarint(codec.Uvarint(b, m.FirstSeq), m.NextSeq-m.FirstSeq)
	b = codec.I64(b, m.Written)
	for _, t := range [...]int64{m.MinTime, m.MaxTime, m.Oldest, m.Newest} {
		b = codec.Varint(b, m.Written-t)
	}
	return b
}

// ReadSummary decodes what Append wrote.
func ReadSummary(r *codec.Reader, chapter uint32) (m Summary) {
	m.Chapter = chapter
	for range r.Count(1<<ChapterBits, 2) {
		for e, last := int(r.U8(255)), int(r.U8(255)); e <= last; e++ {
			m.epochs[e/64] |= 1 << (e % 64)
		}
	}
	m.FirstSeq = r.Uvarint(chain.MaxSeq)
	m.NextSeq, m.Written = m.FirstSeq+r.Uvarint(2*chain.MaxSeq), r.I64()
	for _, t := range [...]*int64{&m.MinTime, &m.MaxTime, &m.Oldest, &m.Newest} {
		*t = m.Written - r.Varint()
	}
	if m.isEmpty() {
		r.Fail()
	}
	return m
}

// Info is what is known of a segment without reading it.
type Info struct {
	Size, RemoteSize int64
	Pieces           uint64
	Since, Written   int64 // when its records were appended
	Oldest, Newest   int64 // when they were received
}

// Join takes in the pieces of another part of the segment.
func (n *Info) Join(part Info) {
	if part.Pieces == 0 {
		return
	}
	if n.Pieces == 0 {
		n.Oldest, n.Newest = part.Oldest, part.Newest
	}
	n.Pieces += part.Pieces
	n.Written, n.Oldest, n.Newest = max(n.Written, part.Written), min(n.Oldest, part.Oldest), max(n.Newest, part.Newest)
}
