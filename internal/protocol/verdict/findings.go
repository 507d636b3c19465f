package verdict

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/proof"
)

// findings collects a report's findings within its bounds, and keeps the verdict.
type findings struct {
	verdict  Verdict
	list     []Finding
	latest   map[Kind]int // indexes into list
	counts   map[class]int
	omitted  map[Kind]uint64
	troubles map[troubleClass]int   // of the Source findings in the list
	lasting  map[lastingTrouble]int // the index of the last finding of each
}

// A class is the findings that share a bound. Holes that may be on their way are open ends, like
// crashes, but have a bound of their own: a report that lacks them all would call the record sound.
type class struct {
	kind   Kind
	isHole bool
}

func newFindings() findings {
	return findings{
		verdict:  Intact,
		list:     []Finding{},
		latest:   map[Kind]int{},
		counts:   map[class]int{},
		omitted:  map[Kind]uint64{},
		troubles: map[troubleClass]int{},
		lasting:  map[lastingTrouble]int{},
	}
}

// add counts f in the verdict before anything else, so that no bound can hide damage.
func (s *findings) add(f Finding) {
	s.verdict = s.verdict.Worse(f.Kind.Verdict())

	isRemark := f.Kind.Verdict() == Intact && f.Kind != Stopped
	bound := MaxFindings
	if isRemark {
		bound = MaxRemarks
	}
	its := class{kind: f.Kind, isHole: f.MayBeOnItsWay()}
	full := s.counts[its] >= bound

	i, isNotFirst := s.latest[f.Kind]
	if isNotFirst && s.list[i].saysTheSameAs(&f) {
		last := &s.list[i]
		joinAnyway := full && isRemark
		if last.isContinuedBy(&f) || joinAnyway {
			last.Last = max(last.Last, f.Last)
			last.Count += f.Count
			return
		}
	}
	if full {
		s.omitted[f.Kind]++
		return
	}
	s.latest[f.Kind] = len(s.list)
	s.list = append(s.list, f)
	s.counts[its]++
}

// saysTheSameAs reports whether two findings of one kind differ only in their numbers.
// Stops and crashes never do, or an intruder could hide a long one among short ones.
func (f *Finding) saysTheSameAs(next *Finding) bool {
	return f.Life == next.Life && f.Detail == next.Detail && next.Since.IsZero()
}

// isContinuedBy reports whether two findings are about one point, or about ranges that touch.
func (f *Finding) isContinuedBy(next *Finding) bool {
	if f.Last == 0 || next.Last == 0 {
		return f.Last == next.Last && f.First == next.First
	}
	return f.First <= next.First && next.First <= max(f.Last+1, f.First)
}

func (s *findings) sorted() []Finding {
	slices.SortStableFunc(s.list, func(a, b Finding) int {
		return cmp.Or(cmp.Compare(a.Life, b.Life), cmp.Compare(a.First, b.First))
	})
	return s.list
}

// stretches collects the valid entries of a life.
type stretches []undatedStretch

// An undatedStretch has the receipts of its two ends. They are checked only at the end of
// the life, when it is known which entries are ends.
type undatedStretch struct {
	Stretch
	firstReceipts, lastReceipts *proof.Receipts
}

func (s *stretches) add(e *Entry, receipts *proof.Receipts) {
	continues := len(*s) > 0 && (*s)[len(*s)-1].Last+1 == e.Seq
	if !continues {
		if len(*s) == maxStretches {
			s.halve()
		}
		*s = append(*s, undatedStretch{Stretch: Stretch{First: e.Seq, FirstTime: e.Time}, firstReceipts: receipts})
	}
	last := &(*s)[len(*s)-1]
	last.Entries++
	last.Last = e.Seq
	last.LastTime = e.Time
	last.lastReceipts = receipts
}

// halve joins neighbours in pairs, across their holes.
func (s *stretches) halve() {
	all := *s
	for i := range len(all) / 2 {
		joined, second := all[2*i], all[2*i+1]
		joined.Entries += second.Entries
		joined.Last = second.Last
		joined.LastTime = second.LastTime
		joined.lastReceipts = second.lastReceipts
		all[i] = joined
	}
	*s = all[:len(all)/2]
}

func (s stretches) dated() []Stretch {
	dated := []Stretch{}
	for _, one := range s {
		one.FirstWitnessed = witnessed(one.firstReceipts)
		one.LastWitnessed = witnessed(one.lastReceipts)
		dated = append(dated, one.Stretch)
	}
	return dated
}

// witnessed returns the witnessed time (R23), or zero without seven good receipts.
func witnessed(receipts *proof.Receipts) time.Time {
	micros, saved := receipts.WitnessedTime()
	if !saved {
		return time.Time{}
	}
	return TimeOf(micros)
}
