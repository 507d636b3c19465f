package chain

import (
	"iter"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/shardwitness/shardwitness/internal/protocol/codec"
)

// Bounds on an origin, in bytes.
const (
	MaxOriginName   = 1024
	MaxOriginSender = 255
)

// An Origin is the route by which an entry reached the emitter (R38). It does not say who wrote
// the entry: whoever can write to a file, or to the daemon that does, has that file's name.
type Origin struct {
	Name   string // a file, a listener or a journal; empty if the entry has no source
	Sender string // what the kernel or the journal says of the other end; empty if nothing
}

// NewOrigin returns the nearest origin that a batch may carry.
func NewOrigin(name, sender string) Origin {
	return Origin{Name: fitText(name, MaxOriginName), Sender: fitText(sender, MaxOriginSender)}
}

// fitText replaces what cannot be printed, and takes the middle out of a text that is too long.
func fitText(text string, limit int) string {
	text = strings.Map(func(r rune) rune {
		if unicode.IsGraphic(r) {
			return r
		}
		return '?'
	}, text)
	if len(text) <= limit {
		return text
	}
	const ellipsis = "..."
	keep := (limit - len(ellipsis)) / 2
	return strings.ToValidUTF8(text[:keep]+ellipsis+text[len(text)-keep:], "")
}

// isOriginText reports whether a thief's choice of a name or a sender may be printed.
func isOriginText(text string) bool {
	return utf8.ValidString(text) && !strings.ContainsFunc(text, unicode.IsControl)
}

// Origins are those of a batch's entries. The zero value gives no entry a source.
type Origins struct {
	list []Origin
	runs []originRun // nil if all entries have the first origin
	size uint32      // the number of entries
}

// An originRun is so many entries in a row that have one origin of the list.
type originRun struct{ which, entries uint32 }

// Runs yields each origin with the number of entries in a row that have it, for a batch of so many entries.
func (o *Origins) Runs(entries int) iter.Seq2[Origin, int] {
	return func(yield func(Origin, int) bool) {
		switch {
		case entries == 0:
		case o.list == nil:
			yield(Origin{}, entries)
		case o.runs == nil:
			yield(o.list[0], entries)
		default:
			for _, run := range o.runs {
				if !yield(o.list[run.which], int(run.entries)) {
					return
				}
			}
		}
	}
}

func (o *Origins) append(b []byte) []byte {
	b = codec.Uvarint(b, len(o.list))
	for _, origin := range o.list {
		b = codec.Bytes(codec.Bytes(b, origin.Name), origin.Sender)
	}
	runs := o.runs
	if runs == nil {
		runs = []originRun{{0, o.size}}
	}
	b = codec.Uvarint(b, len(runs))
	for _, run := range runs {
		b = codec.Uvarint(codec.Uvarint(b, run.which), run.entries)
	}
	return b
}

// recentOrigins is the list of the last batch that was opened. The next usually has the same, and then shares it.
type recentOrigins []Origin

func readOrigins(r *codec.Reader, entries uint32, recent *recentOrigins) Origins {
	o := Origins{list: recent.read(r, entries), size: entries}
	runs := r.Count(int(entries), 2)
	if len(o.list) == 0 {
		r.Fail()
		return Origins{}
	}
	left := entries
	for range runs {
		run := originRun{which: uint32(r.Uvarint(uint64(len(o.list) - 1))), entries: uint32(r.Uvarint(uint64(left)))}
		left -= run.entries
		if run != (originRun{0, entries}) {
			o.runs = append(o.runs, run)
		}
		if run.entries == 0 {
			r.Fail()
		}
	}
	if left > 0 {
		r.Fail()
	}
	return o
}

// read decodes a list of origins. It never changes a list that it has returned.
func (recent *recentOrigins) read(r *codec.Reader, entries uint32) []Origin {
	count := r.Count(int(entries), 2)
	list := *recent
	isShared := len(list) >= count
	if !isShared {
		list = make([]Origin, count)
	}
	list = list[:count]
	for i := range list {
		name, sender := r.Bytes(MaxOriginName), r.Bytes(MaxOriginSender)
		if list[i].Name == string(name) && list[i].Sender == string(sender) {
			continue
		}
		if isShared {
			list, isShared = slices.Clone(list), false
		}
		list[i] = Origin{Name: string(name), Sender: string(sender)}
		if !isOriginText(list[i].Name) || !isOriginText(list[i].Sender) {
			r.Fail()
			return nil
		}
	}
	if !isShared {
		*recent = list
	}
	return list
}

// An OriginsWriter collects the origins of an open batch, entry by entry.
type OriginsWriter struct {
	Origins
	last  Origin            // of the last entry
	index map[Origin]uint32 // of a long list
	bytes int
}

// What the note takes, at most: its kind and three lengths with a first run of entries that have
// no source, the two lengths of an origin, and the two numbers of a run.
const (
	originsHead = 1 + 1 + 3*3 + 2 + runCost
	originCost  = 2 + 2
	runCost     = 3 + 3
)

// shortList is the longest list in which a search is faster than a map.
const shortList = 8

// FirstCost bounds what an origin adds to an empty batch.
func (o Origin) FirstCost() int {
	if o == (Origin{}) {
		return 0
	}
	return originsHead + o.cost() + runCost
}

func (o Origin) cost() int { return originCost + len(o.Name) + len(o.Sender) }

// Cost bounds what the origin of one more entry adds to the batch.
func (w *OriginsWriter) Cost(origin Origin) int {
	if origin == w.last {
		return 0
	}
	if w.list == nil {
		return origin.FirstCost()
	}
	if _, isListed := w.find(origin); isListed {
		return runCost
	}
	return origin.cost() + runCost
}

// Add takes the origin of the next entry.
func (w *OriginsWriter) Add(origin Origin) {
	if origin != w.last {
		w.beginRun(origin)
	}
	w.size++
	if w.runs != nil {
		w.runs[len(w.runs)-1].entries++
	}
}

// IsFull reports whether the batch must be cut before the next Add.
func (w *OriginsWriter) IsFull() bool { return w.bytes >= fullBatch }

func (w *OriginsWriter) beginRun(origin Origin) {
	w.bytes += w.Cost(origin)
	w.last = origin
	if w.size == 0 {
		w.list = []Origin{origin}
		return
	}
	if w.list == nil {
		w.list = []Origin{{}}
	}
	if w.runs == nil {
		w.runs = []originRun{{0, w.size}}
	}
	which, isListed := w.find(origin)
	if !isListed {
		which = w.enlist(origin)
	}
	w.runs = append(w.runs, originRun{which: which})
}

func (w *OriginsWriter) find(origin Origin) (which uint32, isListed bool) {
	if w.index != nil {
		which, isListed = w.index[origin]
		return which, isListed
	}
	i := slices.Index(w.list, origin)
	return uint32(i), i >= 0
}

func (w *OriginsWriter) enlist(origin Origin) (which uint32) {
	w.list = append(w.list, origin)
	if len(w.list) > shortList {
		if w.index == nil {
			w.index = map[Origin]uint32{}
		}
		for i := len(w.index); i < len(w.list); i++ {
			w.index[w.list[i]] = uint32(i)
		}
	}
	return uint32(len(w.list) - 1)
}
