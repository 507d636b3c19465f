package check

import (
	"encoding/json"
	"errors"
	"math"
	"math/bits"
	"sync/atomic"
	"time"
)

// Buckets count microseconds: exactly at first, and then with 128 to each doubling.
const (
	precision = 7
	buckets   = 30 << precision
	infinite  = buckets - 1
)

// A Histogram counts times, to within 1%, and those that never ended. Observe
// may be called concurrently.
type Histogram struct{ counts [buckets]atomic.Uint64 }

// forever is the time to saved of an entry that was refused or never saved.
const forever time.Duration = math.MaxInt64

func bucketOf(d time.Duration) int {
	us := uint64(max(d.Microseconds(), 0))
	shift := max(bits.Len64(us)-precision-1, 0)
	return min(shift<<precision+int(us>>shift), infinite)
}

// upperMillis returns the longest time in a bucket, so that rounding never flatters.
func upperMillis(bucket int) float64 {
	shift := max(bucket>>precision-1, 0)
	return float64((bucket-shift<<precision+1)<<shift-1) / 1000
}

// Observe counts one time.
func (h *Histogram) Observe(d time.Duration) { h.counts[bucketOf(d)].Add(1) }

// Add counts all that other has counted.
func (h *Histogram) Add(other *Histogram) {
	for i := range h.counts {
		if n := other.counts[i].Load(); n > 0 {
			h.counts[i].Add(n)
		}
	}
}

// Count returns how many times were observed.
func (h *Histogram) Count() (n uint64) {
	for i := range h.counts {
		n += h.counts[i].Load()
	}
	return n
}

// Millis returns a quantile: -1 if it is infinite, and 0 if nothing was counted.
func (h *Histogram) Millis(q float64) float64 {
	rank, seen := uint64(math.Ceil(q*float64(h.Count()))), uint64(0)
	for i := range infinite {
		if seen += h.counts[i].Load(); seen >= rank {
			return upperMillis(i)
		}
	}
	return -1
}

// MarshalJSON lists the buckets in use: for each, its distance from the one before and its count.
func (h *Histogram) MarshalJSON() ([]byte, error) {
	list, last := []uint64{}, 0
	for i := range h.counts {
		if n := h.counts[i].Load(); n > 0 {
			list, last = append(list, uint64(i-last), n), i
		}
	}
	return json.Marshal(list)
}

// UnmarshalJSON is the inverse of MarshalJSON.
func (h *Histogram) UnmarshalJSON(text []byte) error {
	var list []uint64
	if err := json.Unmarshal(text, &list); err != nil {
		return err
	}
	for at := uint64(0); len(list) > 0; list = list[2:] {
		if len(list) == 1 || list[0] >= buckets-at {
			return errors.New("not a histogram")
		}
		at += list[0]
		h.counts[at].Add(list[1])
	}
	return nil
}
