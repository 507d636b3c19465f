// Package parcel has the tree by which servers agree on, and sign for, up to 64 records at once (R46).
//
// A parcel is a list of items, each at its place. A carrier sends each server a column of it: that
// server's shares of the items which the column carries, and a few hashes that stand for all others.
package parcel

import (
	"iter"
	"math/bits"
)

// A parcel has at most MaxItems items, and its tree always has that many leaves.
const (
	MaxItems = 1 << Height
	Height   = 6
)

// A Set is some of a parcel's items, by their places.
type Set uint64

// First returns the set of the first n places.
func First(n int) Set { return ^Set(0) >> (MaxItems - n) }

// Has reports whether a place is in s.
func (s Set) Has(place int) bool { return s>>place&1 == 1 }

// With returns s and one more place.
func (s Set) With(place int) Set { return s | 1<<place }

// Len returns the number of places in s.
func (s Set) Len() int { return bits.OnesCount64(uint64(s)) }

// All yields the places of s in order.
func (s Set) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for rest := uint64(s); rest != 0; rest &= rest - 1 {
			if !yield(bits.TrailingZeros64(rest)) {
				return
			}
		}
	}
}
