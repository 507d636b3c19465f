package store

import (
	"bytes"
	"cmp"
	"iter"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server/store/segment"
)

// A piece is one checkpoint or one run of shares, and where it is.
type piece struct {
	segment.Piece
	file  *file  // nil if it is in memory
	block []byte // if it is in memory; Size is then its length
}

// appendPieces appends some that f lists.
func appendPieces(pieces []piece, f *file, listed []segment.Piece) []piece {
	pieces = slices.Grow(pieces, len(listed))
	for i := range listed {
		pieces = append(pieces, piece{Piece: listed[i], file: f})
	}
	return pieces
}

// hasLost reports whether a piece of f is known to be damaged, or to be no longer in it.
func (f *file) hasLost(p *segment.Piece) bool {
	if !f.hurt.Load() {
		return false
	}
	return f.isBad(p.Extents[0].Offset) || f.isCutAt(p.Extents[len(p.Extents)-1].End())
}

func comparePieces(a, b piece) int {
	if c := cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Span.Indexes.First, b.Span.Indexes.First)); c != 0 {
		return c
	}
	return cmp.Or(bytes.Compare(a.Span.Tip[:], b.Span.Tip[:]), cmp.Compare(a.Received, b.Received))
}

// byEpoch splits sorted pieces into those of each epoch.
func byEpoch(pieces []piece) iter.Seq[[]piece] {
	return groups(pieces, func(p *piece) uint32 { return p.Epoch })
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

func summarize(pieces []piece, written int64) segment.Summary {
	var m segment.Summary
	for i := range pieces {
		m.Add(pieces[i].Epoch, &pieces[i].Span, pieces[i].Received, written)
	}
	return m
}

func intersect(g, h chain.Range) chain.Range {
	return chain.Range{First: max(g.First, h.First), Last: min(g.Last, h.Last)}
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
