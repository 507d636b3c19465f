package agree

import (
	"iter"

	"github.com/shardwitness/shardwitness/internal/tune/prefetch"
)

// A ring keeps the newest of some items, and finds them by their locators. Nothing is ever deleted: an item
// goes when a newer one takes its place. It starts small, and its owner may double it up to a fixed room.
type ring[T any] struct {
	places []place[T] // a power of two of them
	newest uint32     // the serial number of the newest item
	count  uint32

	// heads has the serial number of the newest item in each bucket. The salt is odd and secret, so
	// that nobody can choose locators that share a bucket.
	heads []uint32
	salt  uint64
}

type place[T any] struct {
	locator uint32
	older   uint32 // the serial number of the item before it in its bucket
	item    T
}

func newRing[T any](salt uint64) ring[T] {
	r := ring[T]{salt: salt | 1}
	r.allocate(smallestRing)
	return r
}

func (r *ring[T]) allocate(size int) {
	r.places = make([]place[T], size)
	r.heads = make([]uint32, bucketsPerPlace*size)
}

func (r *ring[T]) has(serial uint32) bool { return r.newest-serial < r.count }

func (r *ring[T]) at(serial uint32) *place[T] { return &r.places[int(serial)&(len(r.places)-1)] }

func (r *ring[T]) head(locator uint32) *uint32 {
	return &r.heads[bucketOf(locator, r.salt, len(r.heads))]
}

func bucketOf(locator uint32, salt uint64, buckets int) uint64 {
	mixed := uint64(locator) * salt >> 32
	return mixed * uint64(buckets) >> 32
}

// nextToGo returns the place that the next add would take from an item, or nil.
func (r *ring[T]) nextToGo() *place[T] {
	if int(r.count) < len(r.places) {
		return nil
	}
	return r.at(r.newest + 1)
}

// growWithin doubles the ring, and reports false if that would exceed a room.
func (r *ring[T]) growWithin(room int) bool {
	if 2*len(r.places) > room {
		return false
	}
	old := *r
	r.allocate(2 * len(old.places))
	r.newest -= r.count
	r.count = 0
	for range old.count {
		moved := old.at(r.newest + 1)
		*r.add(moved.locator) = moved.item
	}
	return true
}

// add returns the place for a new item, which the caller has to overwrite.
func (r *ring[T]) add(locator uint32) *T {
	r.newest++
	r.count = min(r.count+1, uint32(len(r.places)))
	head := r.head(locator)
	p := r.at(r.newest)
	p.locator = locator
	p.older = *head
	*head = r.newest
	return &p.item
}

// withLocator yields the items with a locator and their serial numbers, newest first. It gives up in a bucket that is too long.
func (r *ring[T]) withLocator(locator uint32) iter.Seq2[uint32, *T] {
	return func(yield func(uint32, *T) bool) {
		serial := *r.head(locator)
		for steps := 0; steps < longestBucket && r.has(serial); steps++ {
			p := r.at(serial)
			if p.locator == locator && !yield(serial, &p.item) {
				return
			}
			serial = p.older
		}
	}
}

// warmHeads and then warmItems have the processor load what a search for each of some locators will read.
func (r *ring[T]) warmHeads(locators []uint32) {
	if len(r.places) <= smallestRing {
		return
	}
	for _, locator := range locators {
		prefetch.Value(r.head(locator))
	}
}

func (r *ring[T]) warmItems(locators []uint32) {
	if len(r.places) <= smallestRing {
		return
	}
	for _, locator := range locators {
		if serial := *r.head(locator); r.has(serial) {
			prefetch.Value(r.at(serial))
		}
	}
}
