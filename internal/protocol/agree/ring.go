package agree

import (
	"iter"

	"github.com/shardwitness/shardwitness/internal/tune/prefetch"
)

// A ring keeps the newest of some items, and finds them by their locators. An item goes when a newer one
// takes its place, or when it is the oldest and is dropped. It starts small, and its owner may double it up to a fixed room.
type ring[T any] struct {
	places []place[T] // a power of two of them
	newest uint64     // the serial number of the newest item, which never wraps around
	count  uint64

	// heads has the serial number of the newest item in each bucket. The salt is odd and secret, so
	// that nobody can choose locators that share a bucket.
	heads []uint64
	salt  uint64
}

type place[T any] struct {
	locator uint32
	older   uint64 // the serial number of the item before it in its bucket
	item    T
}

func newRing[T any](salt uint64) ring[T] {
	r := ring[T]{salt: salt | 1}
	r.allocate(smallestRing)
	return r
}

func (r *ring[T]) allocate(size int) {
	r.places = make([]place[T], size)
	r.heads = make([]uint64, bucketsPerPlace*size)
}

func (r *ring[T]) has(serial uint64) bool { return r.newest-serial < r.count }

func (r *ring[T]) at(serial uint64) *place[T] { return &r.places[int(serial)&(len(r.places)-1)] }

func (r *ring[T]) head(locator uint32) *uint64 {
	mixed := uint64(locator) * r.salt >> 32
	return &r.heads[mixed*uint64(len(r.heads))>>32]
}

// isFull reports whether the next add would take the place of the oldest item.
func (r *ring[T]) isFull() bool { return int(r.count) == len(r.places) }

// oldest and dropOldest are for a ring that is not empty.
func (r *ring[T]) oldest() *T { return &r.at(r.newest - r.count + 1).item }

func (r *ring[T]) dropOldest() {
	var none T
	*r.oldest() = none
	r.count--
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
	r.count = min(r.count+1, uint64(len(r.places)))
	head := r.head(locator)
	p := r.at(r.newest)
	p.locator = locator
	p.older = *head
	*head = r.newest
	return &p.item
}

// withLocator yields the items with a locator, newest first. It gives up after so many steps in their bucket.
func (r *ring[T]) withLocator(locator uint32, mostSteps int) iter.Seq[*T] {
	return func(yield func(*T) bool) {
		serial := *r.head(locator)
		for steps := 0; steps < mostSteps && r.has(serial); steps++ {
			p := r.at(serial)
			if p.locator == locator && !yield(&p.item) {
				return
			}
			serial = p.older
		}
	}
}

// warmHead and then warmItem have the processor load what a search for a locator will read.
func (r *ring[T]) warmHead(locator uint32) { prefetch.Value(r.head(locator)) }

func (r *ring[T]) warmItem(locator uint32) {
	if serial := *r.head(locator); r.has(serial) {
		prefetch.Value(r.at(serial))
	}
}
