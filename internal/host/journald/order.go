package journald

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"
)

// A writer is the program that has numbered some series: one journald, or the collector for one upload.
type writer struct {
	series []*series
	counts map[id]uint64 // the highest number that it is known to have given out in each boot
	next   *series       // whose turn it is, in a round
}

// recallCounts takes each boot's count from the stretch that has its latest record.
func (w *writer) recallCounts() {
	var all []stretch
	for _, s := range w.series {
		all = append(all, s.stretches...)
	}
	slices.SortFunc(all, func(a, b stretch) int {
		return cmp.Or(cmp.Compare(a.monotonic, b.monotonic), cmp.Compare(a.count, b.count))
	})
	clear(w.counts)
	for _, s := range all {
		w.counts[s.boot] = s.count
	}
}

// readDue takes the writers' records in the order of their dates, as far as each writer's own order allows.
func (r *Reader) readDue(ctx context.Context, until time.Time) (isBehind bool, _ error) {
	var busy []*writer
	for _, w := range r.writers {
		w.next = r.choose(w)
		if w.next != nil {
			busy = append(busy, w)
		}
	}
	for len(busy) > 0 {
		w := slices.MinFunc(busy, func(a, b *writer) int { return byDate(a.next, b.next) })
		if err := r.take(ctx, w.next); err != nil {
			return false, err
		}
		w.next = r.choose(w)
		if w.next == nil {
			busy = slices.DeleteFunc(busy, func(other *writer) bool { return other == w })
		}
		if ctx.Err() != nil || time.Now().After(until) {
			break
		}
	}
	return len(busy) > 0, nil
}

// byDate puts an original in memory before its copy.
func byDate(a, b *series) int {
	return cmp.Or(cmp.Compare(a.next.date, b.next.date), trueFirst(a.isInMemory, b.isInMemory), strings.Compare(a.key, b.key))
}

// choose returns the series that has the writer's earliest record, or nil if none is due.
//
// Within a boot that order is exact. Of two boots the dates may mislead, since a clock can be
// set back. So a record after a gap waits for those of other boots, behind which the gap's may be.
func (r *Reader) choose(w *writer) (chosen *series) {
	for _, s := range w.series {
		isOfChosenBoot := chosen != nil && s.next.boot == chosen.next.boot
		if isOfChosenBoot || !s.isDue() {
			continue
		}
		earliest := w.earliestOfBoot(s)
		if chosen == nil {
			chosen = earliest
			continue
		}
		isSeamless, wasSeamless := r.missingBeforeNext(earliest) == 0, r.missingBeforeNext(chosen) == 0
		if isSeamless && !wasSeamless || isSeamless == wasSeamless && byDate(earliest, chosen) < 0 {
			chosen = earliest
		}
	}
	return chosen
}

// earliestOfBoot returns the series whose next record was written first, of those that are in the same boot as s.
func (w *writer) earliestOfBoot(s *series) *series {
	for _, other := range w.series {
		if other.hasNext && other.next.boot == s.next.boot && other.comesBefore(s) && other.failure() == nil {
			s = other
		}
	}
	return s
}

func (s *series) comesBefore(other *series) bool {
	switch {
	case s.next.monotonic != other.next.monotonic:
		return s.next.monotonic < other.next.monotonic
	case s.isInMemory != other.isInMemory:
		return s.isInMemory // the original before its copy
	}
	return s.next.number < other.next.number
}
