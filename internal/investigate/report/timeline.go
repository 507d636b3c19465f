package report

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"strconv"
	"time"

	"github.com/shardwitness/shardwitness/rebuild"
)

// Widths, in percent of a bar.
const (
	thinnest = 0.4 // one entry in millions must still be seen
	margin   = 6   // kept free for what has no known end
	pinDigit = 1.5 // a pin takes two of these, and one for each digit
)

// A look is how a stretch is drawn, and the name of its style.
type look string

const (
	proven   look = "proven"
	expired  look = "expired"
	stopped  look = "stopped"
	troubled look = "stopped source"
	open     look = "open"
	waiting  look = "incomplete"
	missing  look = "damaged"
	inserted look = "damaged inserted"
	note     look = "note" // has a pin, but is not drawn
)

// paintOrder puts the worse over the better.
var paintOrder = []look{expired, proven, stopped, troubled, open, waiting, inserted, missing}

// A segment is a stretch of one life, by number and by the host's time.
type segment struct {
	look        look
	title       string
	first, next uint64
	from, to    time.Time // zero if nothing near it is proven
	endless     bool      // nothing is proven after it
}

// segmentsOf dates each finding by the proven entries on both sides of it.
func segmentsOf(life rebuild.Life, findings []rebuild.Finding) (all []segment) {
	for _, s := range life.Proven {
		all = append(all, segment{look: proven, title: "Proven: " + span(s.First, s.Last), first: s.First, next: s.Last + 1,
			from: earlier(s.FirstTime, s.LastTime), to: later(s.FirstTime, s.LastTime)})
	}
	for _, f := range findings {
		words := wordsFor(f.Kind)
		if f.Life != life.Life || words.Look == note || f.First == 0 {
			continue
		}
		s := segment{look: words.Look, title: words.Name + ": " + position(f), first: f.First, next: max(f.First, f.Last+1), from: f.Time}
		if !f.Since.IsZero() || s.look == troubled {
			all = append(all, datedByItself(s, f))
			continue
		}
		after := sort.Search(len(life.Proven), func(i int) bool { return life.Proven[i].Last >= s.next })
		if s.from.IsZero() && after > 0 {
			s.from = life.Proven[after-1].LastTime
		}
		s.to, s.endless = s.from, after == len(life.Proven) && s.look != inserted
		if after < len(life.Proven) && life.Proven[after].First >= s.next && s.look != inserted {
			s.to = life.Proven[after].FirstTime
		}
		if s.from.IsZero() {
			s.from = s.to
		}
		s.from, s.to = earlier(s.from, s.to), later(s.from, s.to)
		all = append(all, s)
	}
	slices.SortStableFunc(all, func(a, b segment) int {
		return slices.Index(paintOrder, a.look) - slices.Index(paintOrder, b.look)
	})
	return all
}

// datedByItself is for a stop or a crash, which has both its ends, and for a note,
// which is a moment. They can lie inside a stretch of entries that has no hole.
func datedByItself(s segment, f rebuild.Finding) segment {
	s.to = s.from
	if !f.Since.IsZero() {
		s.from, s.to = earlier(f.Since, f.Until), later(f.Since, f.Until)
		s.title += ", " + f.Length()
	}
	return s
}

// A scale places a segment, and says whether it runs on past its known end.
type scale func(segment) (from, to float64, runsOn, placed bool)

func byNumber(s segment) (from, to float64, runsOn, placed bool) {
	return float64(s.first), float64(s.next), s.endless && s.next == s.first, true
}

func byTime(s segment) (from, to float64, runsOn, placed bool) {
	return float64(s.from.UnixMicro()), float64(s.to.UnixMicro()), s.endless, !s.from.IsZero()
}

// An axis maps numbers or times to percent.
type axis struct {
	low, high, width float64
	Start, End       string
	Margin           float64
}

func newAxis(segments []segment, place scale) axis {
	a := axis{low: math.Inf(1), high: math.Inf(-1)}
	for _, s := range segments {
		if from, to, runsOn, placed := place(s); placed {
			a.low, a.high = min(a.low, from), max(a.high, to)
			if runsOn {
				a.Margin = margin
			}
		}
	}
	a.width = 100 - a.Margin
	return a
}

func timeAxis(segments []segment) axis {
	a := newAxis(segments, byTime)
	if a.low <= a.high {
		a.Start, a.End = stamp(time.UnixMicro(int64(a.low))), stamp(time.UnixMicro(int64(a.high)))
	}
	return a
}

func numberAxis(segments []segment) axis {
	a := newAxis(segments, byNumber)
	first, next := uint64(math.MaxUint64), uint64(0)
	for _, s := range segments {
		first, next = min(first, s.first), max(next, s.next)
	}
	if first < next {
		a.Start, a.End = number(first), number(next-1)
	}
	return a
}

func (a axis) percent(v float64) float64 {
	if a.high <= a.low {
		return 0
	}
	return math.Round(min(max((v-a.low)/(a.high-a.low), 0), 1)*a.width*100) / 100
}

// A block is a rectangle on a bar.
type block struct {
	Look        look
	Title       string
	Left, Width float64
}

// draw joins neighbours that look the same and touch, which bounds the blocks
// of a bar however many findings there are.
func (a axis) draw(segments []segment, place scale) (blocks []block) {
	for _, s := range segments {
		from, to, runsOn, placed := place(s)
		if !placed {
			continue
		}
		left, right := min(a.percent(from), 100-thinnest), a.percent(to)
		if runsOn {
			right = 100
		}
		right = min(max(right, left+thinnest), 100)
		if n := len(blocks); n > 0 {
			if last := &blocks[n-1]; last.Look == s.look && last.Left <= left && left <= last.Left+last.Width {
				last.Width, last.Title = max(last.Width, round(right-last.Left)), ""
				continue
			}
		}
		blocks = append(blocks, block{s.look, s.title, left, round(right - left)})
	}
	return blocks
}

func round(v float64) float64 { return math.Round(v*100) / 100 }

// A pin marks where a numbered finding is, and any too close to tell from it.
type pin struct {
	Look   look
	Number int
	More   bool
	Left   float64
}

// A timeline is one life, drawn twice.
type timeline struct {
	rebuild.Life
	Pins             []pin
	Numbers, Times   axis
	ByNumber, ByTime []block
}

func newTimeline(life rebuild.Life, segments []segment, rows []finding) timeline {
	t := timeline{Life: life, Numbers: numberAxis(segments), Times: timeAxis(segments)}
	t.ByNumber, t.ByTime = t.Numbers.draw(segments, byNumber), t.Times.draw(segments, byTime)
	var pins []pin
	for _, f := range rows {
		if f.Life == life.Life && f.First != 0 {
			pins = append(pins, pin{Look: f.Look, Number: f.Number, Left: t.Numbers.percent(float64(f.First))})
		}
	}
	slices.SortStableFunc(pins, func(a, b pin) int { return cmp.Compare(a.Left, b.Left) })
	for _, p := range pins {
		n := len(t.Pins)
		if n == 0 || p.Left-t.Pins[n-1].Left >= pinDigit*float64(2+len(strconv.Itoa(len(rows)))) {
			t.Pins = append(t.Pins, p)
			continue
		}
		if slices.Index(paintOrder, p.Look) > slices.Index(paintOrder, t.Pins[n-1].Look) {
			t.Pins[n-1] = p
		}
		t.Pins[n-1].More = true
	}
	return t
}
