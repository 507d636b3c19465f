package catchup

import (
	"cmp"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// Ranges is a set of epoch numbers, or of indexes. Its ranges are in rising order,
// and neither overlap nor touch. The methods never change the set that they are
// called on.
type Ranges []chain.Range

// RangesOf returns the union of some ranges, which may come in any order.
func RangesOf(ranges ...chain.Range) Ranges {
	sorted := slices.Clone(ranges)
	slices.SortFunc(sorted, func(a, b chain.Range) int { return cmp.Compare(a.First, b.First) })

	var union Ranges
	for _, next := range sorted {
		if next.First > next.Last {
			continue
		}
		if len(union) > 0 {
			last := &union[len(union)-1]
			if uint64(next.First) <= uint64(last.Last)+1 {
				last.Last = max(last.Last, next.Last)
				continue
			}
		}
		union = append(union, next)
	}
	return union
}

// With returns the numbers that are in s or in one of the given ranges.
func (s Ranges) With(more ...chain.Range) Ranges {
	return RangesOf(slices.Concat(s, more)...)
}

// Without returns the numbers that are in s and not in other.
func (s Ranges) Without(other Ranges) Ranges {
	switch {
	case len(s) == 0 || len(other) == 0:
		return s
	case other.covers(s):
		return nil
	}
	return intersection(s, other.complement())
}

// Within returns the numbers that are in both s and other.
func (s Ranges) Within(other Ranges) Ranges {
	switch {
	case len(s) == 0 || len(other) == 0:
		return nil
	case other.covers(s):
		return s
	}
	return intersection(s, other)
}

// intersection goes through both sets once, side by side.
func intersection(a, b Ranges) Ranges {
	var both Ranges
	for len(a) > 0 && len(b) > 0 {
		if a[0].Overlaps(b[0]) {
			both = append(both, chain.Range{First: max(a[0].First, b[0].First), Last: min(a[0].Last, b[0].Last)})
		}
		if a[0].Last < b[0].Last {
			a = a[1:]
		} else {
			b = b[1:]
		}
	}
	return both
}

// covers reports whether the first range of s has all of other. Neither may be empty. Nearly
// all sets are a single range, and with this most operations on them allocate nothing.
func (s Ranges) covers(other Ranges) bool {
	hull := other.Hull()
	return s[0].First <= hull.First && hull.Last <= s[0].Last
}

func (s Ranges) complement() Ranges {
	var gaps Ranges
	next := uint64(0)
	for _, r := range s {
		if next < uint64(r.First) {
			gaps = append(gaps, chain.Range{First: uint32(next), Last: r.First - 1})
		}
		next = uint64(r.Last) + 1
	}
	if next <= uint64(chain.Everything.Last) {
		gaps = append(gaps, chain.Range{First: uint32(next), Last: chain.Everything.Last})
	}
	return gaps
}

// Has reports whether n is in s.
func (s Ranges) Has(n uint32) bool {
	return s.Overlaps(chain.Only(n))
}

// Overlaps reports whether s and r have a number in common.
func (s Ranges) Overlaps(r chain.Range) bool {
	return slices.ContainsFunc(s, r.Overlaps)
}

// Count returns how many numbers are in s.
func (s Ranges) Count() uint64 {
	var count uint64
	for _, r := range s {
		count += uint64(r.Last-r.First) + 1
	}
	return count
}

// Hull returns the smallest range that has all of s, which must not be empty.
func (s Ranges) Hull() chain.Range {
	return chain.Range{First: s[0].First, Last: s[len(s)-1].Last}
}

// coveredBy returns a set of at most so many ranges that has all of s. It leaves the widest gaps open.
func (s Ranges) coveredBy(most int) Ranges {
	if len(s) <= most {
		return s
	}
	hull := Ranges{s.Hull()}
	gaps := hull.Without(s)
	slices.SortStableFunc(gaps, func(a, b chain.Range) int { return cmp.Compare(b.Last-b.First, a.Last-a.First) })
	return hull.Without(RangesOf(gaps[:most-1]...))
}

// AtLeast returns the numbers that are in at least n of the sets. n must be positive.
func AtLeast(n int, sets ...Ranges) Ranges {
	common, members, areAllEqual := commonSet(sets)
	switch {
	case members < n:
		return nil
	case areAllEqual:
		return common
	}

	// An edge is a number at which one set begins or ceases to have members.
	type edge struct {
		at     uint64
		change int
	}
	edges := make([]edge, 0, 2*disperse.Servers)
	for _, set := range sets {
		for _, r := range set {
			edges = append(edges, edge{uint64(r.First), +1}, edge{uint64(r.Last) + 1, -1})
		}
	}
	// Beginnings sort first, so that ranges of the result that touch come out as one.
	slices.SortFunc(edges, func(a, b edge) int {
		return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(b.change, a.change))
	})

	var result Ranges
	var depth int
	var first uint64
	for _, e := range edges {
		wasInside := depth >= n
		depth += e.change
		isInside := depth >= n
		if isInside && !wasInside {
			first = e.at
		}
		if wasInside && !isInside && first < e.at {
			result = append(result, chain.Range{First: uint32(first), Last: uint32(e.at - 1)})
		}
	}
	return result
}

// commonSet counts the sets that are not empty, and returns one of them if they are all equal.
func commonSet(sets []Ranges) (common Ranges, count int, areAllEqual bool) {
	areAllEqual = true
	for _, set := range sets {
		if len(set) == 0 {
			continue
		}
		if count > 0 && !slices.Equal(set, common) {
			areAllEqual = false
		}
		common = set
		count++
	}
	return common, count, areAllEqual
}
