package chain

import (
	"cmp"
	"crypto/sha256"
	"math"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/codec"
)

// A stolen host can break its own chain as often as it likes. These bounds keep
// the summary of its stream small all the same, at the price of detail.
const (
	// MaxStretches is the most stretches that Holdings gives for one stream.
	MaxStretches = 128

	maxKeptSpans = 16 // of one epoch
	maxDoubts    = 8
)

// LinkedSpan is Span, but Prev names the end of the epoch before. That is the
// form in which Holdings takes a checkpoint.
func (c *Checkpoint) LinkedSpan() Span {
	span := c.Span()
	span.Prev = c.PrevBatch
	return span
}

// Holdings folds the spans that one server holds of one stream into stretches.
// The spans may come in any order. The zero value holds nothing.
//
// It forgets the inside of a chain, so it cannot follow every change: a span
// that falls there may be a copy or a rival. It then puts the epoch in doubt,
// as its owner does with epochs that have lost records. To end a doubt, the
// owner reads those epochs again, and calls Remove and then Put.
type Holdings struct {
	sections []section // in order, and apart
	doubts   []Range   // in order, and apart
	nextSeq  uint64    // the highest that was ever added

	room []Span // for the spans of a HoldingsCopy, and otherwise nil
}

// A section is one of three things:
//
//   - One epoch, with all its spans.
//   - A chain of several whole epochs, with the one span of the last.
//   - A digest in place of spans, where there was too much to keep.
type section struct {
	epochs            Range
	follows           Hash // what the first checkpoint names, if the section is whole
	firstSeq, nextSeq uint64
	spans             []Span

	// Only without spans:
	digest  Hash   // zero if it is not known
	index   uint32 // the highest in the last epoch
	entries uint64 // that were held when the spans were dropped, or have been added since
}

// Clone returns a copy that can be changed without changing h.
func (h *Holdings) Clone() *Holdings {
	if len(h.sections) == 1 && len(h.sections[0].spans) == 1 && len(h.doubts) == 0 {
		return h.cloneUnbroken()
	}
	clone := &Holdings{sections: slices.Clone(h.sections), doubts: slices.Clone(h.doubts), nextSeq: h.nextSeq}
	for i := range clone.sections {
		clone.sections[i].spans = slices.Clone(clone.sections[i].spans)
	}
	return clone
}

// cloneUnbroken is Clone for nearly all streams. It makes one object of three, since a server makes
// one for each stream every two seconds, and the collector's work goes by their number.
func (h *Holdings) cloneUnbroken() *Holdings {
	clone := &struct {
		Holdings
		section [1]section
		span    [1]Span
	}{section: [1]section(h.sections), span: [1]Span(h.sections[0].spans)}
	clone.section[0].spans = clone.span[:]
	clone.Holdings = Holdings{sections: clone.section[:], nextSeq: h.nextSeq}
	return &clone.Holdings
}

// A HoldingsCopy is memory for a copy of some holdings that is soon thrown away. A server makes one of each stream
// for each list that it reads or writes, which was a fifth of all its garbage.
type HoldingsCopy struct {
	holdings Holdings
	room     [roomyEpochs * roomOfEpoch]Span
}

// An honest stream has holes only in its last few epochs. One has a span more than is kept just before they are dropped.
const roomyEpochs, roomOfEpoch = 8, maxKeptSpans + 1

// Of is Clone, but what it returns is valid only until the next call. It takes nil for holdings that are empty.
func (c *HoldingsCopy) Of(h *Holdings) *Holdings {
	if h == nil {
		h = new(Holdings)
	}
	copied := &c.holdings
	copied.sections = append(copied.sections[:0], h.sections...)
	copied.doubts = append(copied.doubts[:0], h.doubts...)
	copied.nextSeq = h.nextSeq
	copied.room = c.room[:]
	for i := range slices.Backward(copied.sections) {
		if s := &copied.sections[i]; s.spans != nil {
			s.spans = copied.keep(s.spans...)
		}
	}
	return copied
}

// keep returns a copy of one epoch's spans, which may be added to.
func (h *Holdings) keep(spans ...Span) []Span {
	if len(h.room) == 0 {
		return slices.Clone(spans)
	}
	kept := h.room[:0:roomOfEpoch]
	h.room = h.room[roomOfEpoch:]
	return append(kept, spans...)
}

// Add takes in one more span of an epoch.
func (h *Holdings) Add(epoch uint32, span *Span) {
	h.nextSeq = max(h.nextSeq, span.NextSeq)
	if h.inDoubt(Only(epoch)) {
		return
	}
	at, found := h.find(epoch)
	if !found {
		h.insert(at, sectionOf(epoch, h.keep(*span)))
	} else if h.sections[at].add(epoch, span) {
		h.joinAround(at)
	} else {
		h.Doubt(Only(epoch))
	}
}

// Put takes in all that is held of an epoch that was removed, or never added.
// It keeps the outline's spans.
func (h *Holdings) Put(o Outline) {
	s := sectionOf(o.Epoch, o.Spans)
	h.nextSeq = max(h.nextSeq, s.nextSeq)
	if len(s.spans) > maxKeptSpans {
		s.dropSpans(s.sum())
	}
	at, found := h.find(o.Epoch)
	if found {
		h.sections[at].absorbUnknown(&s) // it is in a digest that Remove could not divide
	} else {
		h.insert(at, s)
	}
}

// Doubt notes that what is held of some epochs may have changed in any way.
func (h *Holdings) Doubt(epochs Range) {
	var apart []Range
	for _, g := range h.doubts {
		if widen(g).Overlaps(epochs) {
			epochs = epochs.Hull(g)
		} else {
			apart = append(apart, g)
		}
	}
	h.doubts = append(apart, epochs)
	slices.SortFunc(h.doubts, func(a, b Range) int { return cmp.Compare(a.First, b.First) })
	if len(h.doubts) <= maxDoubts {
		return
	}
	gapAfter := func(i int) uint32 { return h.doubts[i+1].First - h.doubts[i].Last }
	closest := 0
	for i := range len(h.doubts) - 1 {
		if gapAfter(i) < gapAfter(closest) {
			closest = i
		}
	}
	h.doubts[closest].Last = h.doubts[closest+1].Last
	h.doubts = slices.Delete(h.doubts, closest+1, closest+2)
}

// Doubts returns the epochs that are in doubt. The caller must not change them.
func (h *Holdings) Doubts() []Range { return h.doubts }

// Undigested returns the epochs whose digest is not known, or that no longer
// need one because there is room for their detail again. The owner can read them
// as it does to end a doubt, whenever it has the time.
func (h *Holdings) Undigested() (epochs []Range) {
	hasRoom := len(h.sections) <= MaxStretches/2
	for i := range h.sections {
		s := &h.sections[i]
		if s.spans != nil {
			continue
		}
		if s.digest == (Hash{}) || hasRoom && s.epochs.First < s.epochs.Last {
			epochs = append(epochs, s.epochs)
		}
	}
	return epochs
}

// Remove takes out some epochs, and the doubts that lie wholly among them.
//
// To divide a chain it needs the outlines of the epochs just before and just
// after. If one that it needs is not whole, the chain has lost more than was
// thought: Remove then changes nothing, and returns false.
func (h *Holdings) Remove(epochs Range, before, after Outline) bool {
	var kept []section
	for _, s := range h.sections {
		switch {
		case !s.epochs.Overlaps(epochs):
			kept = append(kept, s)
		case covers(epochs, s.epochs):
		case s.spans == nil:
			s.digest = Hash{}
			kept = append(kept, s)
		default:
			ends, ok := s.without(epochs, before, after)
			if !ok {
				return false
			}
			kept = append(kept, ends...)
		}
	}
	h.sections = kept
	h.doubts = slices.DeleteFunc(h.doubts, func(g Range) bool { return covers(epochs, g) })
	return true
}

// Expire takes out the epochs below firstKept.
func (h *Holdings) Expire(firstKept uint32) {
	h.sections = slices.DeleteFunc(h.sections, func(s section) bool { return s.epochs.Last < firstKept })
	if len(h.sections) > 0 && h.sections[0].epochs.First < firstKept {
		first := &h.sections[0]
		first.epochs.First, first.follows, first.digest = firstKept, Hash{}, Hash{}
		if first.spans != nil && first.epochs.Last == firstKept {
			*first = sectionOf(firstKept, first.spans)
		}
	}
	h.doubts = slices.DeleteFunc(h.doubts, func(g Range) bool { return g.Last < firstKept })
	if len(h.doubts) > 0 {
		h.doubts[0].First = max(h.doubts[0].First, firstKept)
	}
}

// Stretches returns the stretches of what is held. Of epochs in doubt, and of
// the chains that they are in, it says only that something may be held.
func (h *Holdings) Stretches() []Stretch {
	sections := h.sections
	if len(h.doubts) > 0 {
		sections = h.withDoubtsAsSections()
	}
	sections = fewEnough(sections)
	stretches := slices.Grow([]Stretch(nil), len(sections))
	for i := range sections {
		stretch := sections[i].stretch()
		if i > 0 && linked(&sections[i-1], &sections[i]) {
			last := &stretches[len(stretches)-1]
			stretch.Epochs.First, stretch.FirstSeq = last.Epochs.First, min(last.FirstSeq, stretch.FirstSeq)
			stretch.NextSeq = max(last.NextSeq, stretch.NextSeq)
			*last = stretch
		} else {
			stretches = append(stretches, stretch)
		}
	}
	return stretches
}

// fewEnough returns at most MaxStretches sections, by joining those in the middle into one of which
// nothing is known. Doubts and losses can leave more, and a peer would refuse the server's whole list.
func fewEnough(sections []section) []section {
	excess := len(sections) - MaxStretches
	if excess <= 0 {
		return sections
	}
	const middle = MaxStretches / 2
	joined := sections[middle]
	for i := middle + 1; i <= middle+excess; i++ {
		joined.absorbUnknown(&sections[i])
	}
	return slices.Concat(sections[:middle], []section{joined}, sections[middle+excess+1:])
}

// A Tally says how many entries are held among some sequence numbers.
type Tally struct {
	FirstSeq, NextSeq uint64
	Entries           uint64
}

// FullTally returns the tally of sequence numbers that are all held.
func FullTally(firstSeq, nextSeq uint64) Tally {
	return Tally{FirstSeq: firstSeq, NextSeq: nextSeq, Entries: nextSeq - min(firstSeq, nextSeq)}
}

// Tallies counts the entries that are held, so that a server can say how many it lacks. Rivals
// and copies count twice, and epochs in doubt count as they last were. Nothing else depends on it.
func (h *Holdings) Tallies() []Tally {
	var tallies []Tally
	for i := range h.sections {
		tallies = h.sections[i].appendTallies(tallies)
	}
	return tallies
}

func (s *section) appendTallies(tallies []Tally) []Tally {
	switch {
	case s.spans == nil:
		return append(tallies, Tally{FirstSeq: s.firstSeq, NextSeq: s.nextSeq, Entries: s.entries})
	case s.isWhole():
		return append(tallies, FullTally(s.firstSeq, s.nextSeq))
	}
	for i := range s.spans {
		tallies = append(tallies, FullTally(s.spans[i].FirstSeq, s.spans[i].NextSeq))
	}
	return tallies
}

func (s *section) countEntries() (entries uint64) {
	var room [maxKeptSpans + 1]Tally
	for _, tally := range s.appendTallies(room[:0]) {
		entries += tally.Entries
	}
	return entries
}

// WholeEpoch returns the span of an epoch, as an outline has it, if the epoch is whole and
// not in doubt. Of a chain only the last epoch's span is known.
func (h *Holdings) WholeEpoch(epoch uint32) (span Span, isKnown bool) {
	at, found := h.find(epoch)
	if !found || h.inDoubt(Only(epoch)) {
		return Span{}, false
	}
	s := &h.sections[at]
	if !s.isWhole() || s.epochs.Last != epoch {
		return Span{}, false
	}
	span = s.spans[0]
	span.Prev = Hash{}
	return span, true
}

func (h *Holdings) withDoubtsAsSections() []section {
	all := slices.Clone(h.sections)
	for _, g := range h.doubts {
		all = append(all, section{epochs: g, nextSeq: h.nextSeq})
	}
	slices.SortStableFunc(all, func(a, b section) int { return cmp.Compare(a.epochs.First, b.epochs.First) })
	apart := all[:1]
	for _, s := range all[1:] {
		if last := &apart[len(apart)-1]; last.epochs.Overlaps(s.epochs) {
			last.absorbUnknown(&s)
		} else {
			apart = append(apart, s)
		}
	}
	return apart
}

func (h *Holdings) inDoubt(epochs Range) bool {
	return slices.ContainsFunc(h.doubts, epochs.Overlaps)
}

// find returns the section that has an epoch, or else the place for one.
func (h *Holdings) find(epoch uint32) (at int, found bool) {
	at = len(h.sections)
	if at > 0 && h.sections[at-1].epochs.First <= epoch {
		if h.sections[at-1].epochs.Has(epoch) {
			return at - 1, true
		}
		return at, false
	}
	at, _ = slices.BinarySearchFunc(h.sections, epoch, func(s section, epoch uint32) int {
		return cmp.Compare(s.epochs.Last, epoch)
	})
	return at, at < len(h.sections) && h.sections[at].epochs.Has(epoch)
}

// insert adds a section. If that makes too many, two in the middle become one
// digest. The oldest and the newest keep their detail, since an honest stream
// has its long history at the one end and its head at the other.
func (h *Holdings) insert(at int, s section) {
	h.sections = slices.Insert(h.sections, at, s)
	h.joinAround(at)
	for len(h.sections) > MaxStretches {
		const middle = MaxStretches / 2
		h.sections[middle].absorb(&h.sections[middle+1])
		h.sections = slices.Delete(h.sections, middle+1, middle+2)
	}
}

// joinAround joins the chains near a section that has changed. The last epoch
// of a chain is left apart until the next one names its end. It may yet get a
// hole, and the chain would then have to end with the epoch before.
func (h *Holdings) joinAround(at int) {
	for i := min(at+1, len(h.sections)-1); i >= max(at-1, 1); i-- {
		before, s := &h.sections[i-1], &h.sections[i]
		named := i+1 < len(h.sections) && linked(s, &h.sections[i+1])
		if (named || s.isChain()) && linked(before, s) {
			before.epochs.Last, before.spans = s.epochs.Last, s.spans
			before.firstSeq, before.nextSeq = min(before.firstSeq, s.firstSeq), max(before.nextSeq, s.nextSeq)
			h.sections = slices.Delete(h.sections, i, i+1)
		}
	}
}

// linked reports whether two sections are whole, and make one chain. A
// checkpoint's hash covers the end that it names, so the tip of the second
// then commits to both.
//
// A thief's checkpoint can name the true end, and start at a number that is taken.
// That makes no chain, since expiry relies on numbers that never go back in one.
func linked(before, after *section) bool {
	if !before.isWhole() || !after.isWhole() {
		return false
	}
	end := &before.spans[0]
	return before.epochs.Last+1 == after.epochs.First && end.Tip == after.follows && end.NextSeq <= after.firstSeq
}

func sectionOf(epoch uint32, spans []Span) section {
	s := section{epochs: Only(epoch), follows: spans[0].Prev, spans: spans, firstSeq: math.MaxUint64}
	for i := range spans {
		s.firstSeq, s.nextSeq = min(s.firstSeq, spans[i].FirstSeq), max(s.nextSeq, spans[i].NextSeq)
	}
	return s
}

func isWhole(spans []Span) bool { return len(spans) == 1 && spans[0].Indexes.First == 0 }

func (s *section) isWhole() bool { return isWhole(s.spans) }

func (s *section) isChain() bool { return s.spans != nil && s.epochs.First < s.epochs.Last }

// add takes in a span of one of s's epochs, and reports whether it could.
func (s *section) add(epoch uint32, span *Span) bool {
	switch {
	case s.spans == nil:
		added := sectionOf(epoch, []Span{*span})
		s.absorbUnknown(&added)
		return true
	case epoch == s.epochs.Last && len(s.spans) == 1 && s.spans[0].Join(span):
		s.nextSeq = max(s.nextSeq, span.NextSeq)
		return true
	case s.isChain():
		return false
	}
	// Only the shares themselves tell a copy from a rival. And where there are
	// rivals already, the way that spans join would depend on their order.
	for i := range s.spans {
		hasRival := i > 0 && s.spans[i].Indexes.Overlaps(s.spans[i-1].Indexes)
		if hasRival || s.spans[i].Indexes.Overlaps(span.Indexes) {
			return false
		}
	}
	outline := Outline{Spans: s.spans}
	outline.Add(*span)
	*s = sectionOf(epoch, outline.Spans)
	if len(s.spans) > maxKeptSpans {
		s.dropSpans(Hash{})
	}
	return true
}

// without returns what is left of a chain on either side of some epochs.
func (s *section) without(epochs Range, before, after Outline) (ends []section, ok bool) {
	if s.epochs.First < epochs.First {
		if !isWhole(before.Spans) {
			return nil, false
		}
		lower := *s
		lower.epochs.Last, lower.spans, lower.nextSeq = before.Epoch, before.Spans, before.Spans[0].NextSeq
		ends = append(ends, lower)
	}
	if epochs.Last < s.epochs.Last {
		if !isWhole(after.Spans) {
			return nil, false
		}
		upper := *s
		upper.epochs.First, upper.follows, upper.firstSeq = after.Epoch, after.Spans[0].Prev, after.Spans[0].FirstSeq
		ends = append(ends, upper)
	}
	return ends, true
}

func (s *section) lastIndex() uint32 {
	if s.spans == nil {
		return s.index
	}
	outline := Outline{Spans: s.spans}
	return outline.Last()
}

// sum returns a digest of all that s holds, or zero if that is not known. Each
// span's tip commits to the span and, in a chain, to the epochs before it.
func (s *section) sum() Hash {
	if s.spans == nil {
		return s.digest
	}
	b := s.epochs.Append(append(make([]byte, 0, 1<<10), "shardwitness/2 held spans\x00"...))
	for i := range s.spans {
		b = append(s.spans[i].Indexes.Append(b), s.spans[i].Tip[:]...)
	}
	return sha256.Sum256(b)
}

func (s *section) dropSpans(digest Hash) {
	s.index = s.lastIndex()
	s.entries = s.countEntries()
	s.spans, s.follows, s.digest = nil, Hash{}, digest
}

// absorb makes s a digest of itself and the next section.
func (s *section) absorb(next *section) {
	first, second := s.sum(), next.sum()
	s.absorbUnknown(next)
	if first != (Hash{}) && second != (Hash{}) {
		s.digest = sha256.Sum256(slices.Concat([]byte("shardwitness/2 held sections\x00"), first[:], second[:]))
	}
}

// absorbUnknown makes s cover another section too, with a digest that is not known.
func (s *section) absorbUnknown(other *section) {
	s.dropSpans(Hash{})
	s.entries += other.countEntries()
	if other.epochs.Last > s.epochs.Last {
		s.index = other.lastIndex()
	} else if other.epochs.Last == s.epochs.Last {
		s.index = max(s.index, other.lastIndex())
	}
	s.epochs = s.epochs.Hull(other.epochs)
	s.firstSeq, s.nextSeq = min(s.firstSeq, other.firstSeq), max(s.nextSeq, other.nextSeq)
}

func (s *section) stretch() Stretch {
	stretch := Stretch{Epochs: s.epochs, Index: s.lastIndex(), FirstSeq: s.firstSeq, NextSeq: s.nextSeq}
	if s.isWhole() {
		stretch.Whole, stretch.Checkpoint, stretch.Tip = true, s.spans[0].Checkpoint, s.spans[0].Tip
	} else {
		stretch.Tip = s.sum()
	}
	return stretch
}

func covers(g, h Range) bool { return g.First <= h.First && h.Last <= g.Last }

// Hull returns the smallest range that covers g and h.
func (g Range) Hull(h Range) Range { return Range{min(g.First, h.First), max(g.Last, h.Last)} }

// widen returns g with the numbers next to it.
func widen(g Range) Range { return Range{max(g.First, 1) - 1, min(g.Last, math.MaxUint32-1) + 1} }

// AppendLinked is Append for a span that may have come from LinkedSpan.
func (s *Span) AppendLinked(b []byte) []byte {
	b = s.Append(b)
	if s.Indexes.First == 0 {
		b = append(b, s.Prev[:]...)
	}
	return b
}

// ReadLinked is the inverse of AppendLinked.
func (s *Span) ReadLinked(r *codec.Reader) {
	s.Read(r)
	if s.Indexes.First == 0 {
		r.Fill(s.Prev[:])
	}
}

// Append appends h's encoding, which is for a server's own disk.
func (h *Holdings) Append(b []byte) []byte {
	b = codec.Uvarint(codec.U64(b, h.nextSeq), len(h.doubts))
	for _, g := range h.doubts {
		b = g.Append(b)
	}
	b = codec.Uvarint(b, len(h.sections))
	for i := range h.sections {
		s := &h.sections[i]
		b = codec.U64(codec.U64(s.epochs.Append(b), s.firstSeq), s.nextSeq)
		b = codec.Uvarint(b, len(s.spans))
		if s.spans == nil {
			b = codec.U32(append(b, s.digest[:]...), s.index)
			b = codec.U64(b, s.entries)
			continue
		}
		b = append(b, s.follows[:]...)
		for j := range s.spans {
			b = s.spans[j].AppendLinked(b)
		}
	}
	return b
}

// Read decodes h into fresh memory.
func (h *Holdings) Read(r *codec.Reader) {
	*h = Holdings{nextSeq: r.U64()}
	h.doubts = make([]Range, r.Count(maxDoubts, 8))
	for i := range h.doubts {
		h.doubts[i].Read(r)
	}
	// Remove may leave more sections than insert does: one for each doubt.
	h.sections = make([]section, r.Count(math.MaxUint16, 57))
	for i := range h.sections {
		s := &h.sections[i]
		s.epochs.Read(r)
		s.firstSeq, s.nextSeq = r.U64(), r.U64()
		spans := r.Count(maxKeptSpans, 78)
		if spans == 0 {
			r.Fill(s.digest[:])
			s.index = r.U32()
			s.entries = r.U64()
			continue
		}
		r.Fill(s.follows[:])
		s.spans = make([]Span, spans)
		for j := range s.spans {
			s.spans[j].ReadLinked(r)
		}
	}
}
