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

// segmentsOf returns a life's proven stretches and its findings, in the order of painting.
func segmentsOf(life rebuild.Life, findings []rebuild.Finding) (all []segment) {
	for _, s := range life.Proven {
		all = append(all, segment{
			look:  proven,
			title: "Proven: " + span(s.First, s.Last),
			first: s.First,
			next:  s.Last + 1,
			from:  earlier(s.FirstTime, s.LastTime),
			to:    later(s.FirstTime, s.LastTime),
		})
	}
	for _, f := range findings {
		words := wordsFor(f.Kind)
		if f.Life != life.Life || words.Look == note || f.First == 0 {
			continue
		}
		s := segment{
			look:  words.Look,
			title: words.Name + ": " + position(f),
			first: f.First,
			next:  max(f.First, f.LastMissing()+1),
			from:  f.Time,
		}
		if !f.Since.IsZero() || s.look == troubled {
			all = append(all, datedByItself(s, f))
		} else {
			all = append(all, datedByNeighbours(s, life.Proven))
		}
	}
	slices.SortStableFunc(all, func(a, b segment) int {
		return slices.Index(paintOrder, a.look) - slices.Index(paintOrder, b.look)
	})
	return all
}

// datedByNeighbours is for entries that are missing, and so have no times of their own.
// They lie between the proven entries on both sides.
func datedByNeighbours(s segment, proven []rebuild.Stretch) segment {
	after := sort.Search(len(proven), func(i int) bool { return proven[i].Last >= s.next })
	if s.from.IsZero() && after > 0 {
		s.from = proven[after-1].LastTime
	}
	s.to = s.from

	// An insertion takes no room in the true stream, so it is drawn as a moment.
	if s.look != inserted {
		s.endless = after == len(proven)
		if !s.endless && proven[after].First >= s.next {
			s.to = proven[after].FirstTime
		}
	}
	if s.from.IsZero() {
		s.from = s.to
	}
	if s.to.Before(s.from) { // the host's clock ran backwards
		s.from, s.to = s.to, s.from
	}
	return s
}

// datedByItself is for a stop or a crash, which has both its ends, and for a note,
// which is a moment. They can lie inside a stretch of entries that has no hole.
func datedByItself(s segment, f rebuild.Finding) segment {
	s.to = s.from
	if !f.Since.IsZero() {
		s.from = earlier(f.Since, f.Until)
		s.to = later(f.Since, f.Until)
		s.title += ", " + f.Length()
	}
	return s
}

// An extent is where a segment lies on a scale.
type extent struct {
	from, to float64
	runsOn   bool // past its known end
}

// A scale places a segment, if it can.
type scale func(segment) (x extent, placed bool)

func byNumber(s segment) (extent, bool) {
	return extent{from: float64(s.first), to: float64(s.next), runsOn: s.endless && s.next == s.first}, true
}

func byTime(s segment) (extent, bool) {
	x := extent{from: float64(s.from.UnixMicro()), to: float64(s.to.UnixMicro()), runsOn: s.endless}
	return x, !s.from.IsZero()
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
		x, placed := place(s)
		if !placed {
			continue
		}
		a.low = min(a.low, x.from)
		a.high = max(a.high, x.to)
		if x.runsOn {
			a.Margin = margin
		}
	}
	a.width = 100 - a.Margin
	return a
}

func timeAxis(segments []segment) axis {
	a := newAxis(segments, byTime)
	if a.low <= a.high {
		a.Start = stamp(time.UnixMicro(int64(a.low)))
		a.End = stamp(time.UnixMicro(int64(a.high)))
	}
	return a
}

func numberAxis(segments []segment) axis {
	a := newAxis(segments, byNumber)
	var first, next uint64 = math.MaxUint64, 0
	for _, s := range segments {
		first = min(first, s.first)
		next = max(next, s.next)
	}
	if first < next {
		a.Start = number(first)
		a.End = number(next - 1)
	}
	return a
}

func (a axis) percent(v float64) float64 {
	if a.high <= a.low {
		return 0
	}
	fraction := (v - a.low) / (a.high - a.low)
	return round(min(max(fraction, 0), 1) * a.width)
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
		x, placed := place(s)
		if !placed {
			continue
		}
		left := min(a.percent(x.from), 100-thinnest)
		right := a.percent(x.to)
		if x.runsOn {
			right = 100
		}
		right = min(max(right, left+thinnest), 100)
		if len(blocks) > 0 {
			last := &blocks[len(blocks)-1]
			touches := last.Left <= left && left <= last.Left+last.Width
			if touches && last.Look == s.look {
				last.Width = max(last.Width, round(right-last.Left))
				last.Title = "" // it would name only the first of them
				continue
			}
		}
		blocks = append(blocks, block{Look: s.look, Title: s.title, Left: left, Width: round(right - left)})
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
	t.ByNumber = t.Numbers.draw(segments, byNumber)
	t.ByTime = t.Times.draw(segments, byTime)
	var pins []pin
	for _, f := range rows {
		if f.Life == life.Life && f.First != 0 {
			pins = append(pins, pin{Look: f.Look, Number: f.Number, Left: t.Numbers.percent(float64(f.First))})
		}
	}
	slices.SortStableFunc(pins, func(a, b pin) int { return cmp.Compare(a.Left, b.Left) })

	// Of pins that would overlap, the worst is shown.
	digits := len(strconv.Itoa(len(rows)))
	pinWidth := pinDigit * float64(2+digits)
	for _, p := range pins {
		n := len(t.Pins)
		if n == 0 || p.Left-t.Pins[n-1].Left >= pinWidth {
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
