package repair

import (
	"context"
	"errors"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/catchup"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// pageOutlines is what the peers say that they hold of a page of epochs.
type pageOutlines struct {
	// page is as much of what was asked about as every answer covers.
	page            chain.Range
	asked, answered disperse.Set
	of              [disperse.Servers][]*chain.Outline
}

// askOutlines asks the peers that put some of a page in doubt for their outlines of it.
// The caller must release their memory.
func (v *visit) askOutlines(ctx context.Context, page chain.Range) (outlines *pageOutlines, release func(), err error) {
	rooms := v.firstRooms(page)
	for {
		reserved := 0
		for _, room := range rooms {
			reserved += room
		}
		if err := v.repairer.workload.reserve(ctx, v.memory.spans, reserved); err != nil {
			return nil, nil, err
		}
		outlines, needMoreRoom := v.askOutlinesWithin(ctx, page, rooms)
		if needMoreRoom == 0 {
			// The fetches take far longer than this has, and need only what has come.
			used := outlines.countSpans()
			v.memory.spans.Release(int64(reserved - used))
			return outlines, func() { v.memory.spans.Release(int64(used)) }, nil
		}
		v.memory.spans.Release(int64(reserved))
		for peer := range needMoreRoom.All() {
			rooms[peer] = mostSpans
		}
	}
}

// firstRooms returns how many spans are taken from each peer at first. A peer's list shows
// whether it has holes. A liar who claims some gets no more than an honest peer would.
func (v *visit) firstRooms(page chain.Range) (rooms [disperse.Servers]int) {
	epochs := min(catchup.Ranges{page}.Count(), catchup.PageEpochs)
	for peer := range v.pass.Doubters(page).All() {
		rooms[peer] = leastSpans + usualSpansOfEpoch*int(epochs)
		if v.pass.HasHoles(peer, page) {
			rooms[peer] += spansForHoles
		}
	}
	return rooms
}

// askOutlinesWithin takes at most so many spans from each peer. It returns either the
// outlines, or the peers that have to be asked again with more room.
func (v *visit) askOutlinesWithin(ctx context.Context, page chain.Range, rooms [disperse.Servers]int) (outlines *pageOutlines, needMoreRoom disperse.Set) {
	o := &pageOutlines{page: page, asked: v.pass.Doubters(page)}

	// The last three may be liars that never answer, so at first they are not waited
	// for. But they may also be three of the only four holders, so after a failure they are.
	enough := o.asked.Len()
	if !v.isRetry() {
		enough = max(disperse.Needed, enough-disperse.Liars)
	}

	var readers [disperse.Servers]outlineReader
	for peer := range o.asked.All() {
		readers[peer] = outlineReader{stream: v.stream, next: uint64(page.First), through: page.Last, room: rooms[peer]}
	}
	asker := v.newAsker(ctx, &wire.AskOutlines{Stream: v.stream, Epochs: page}, 0)
	asker.ask(o.asked, func(peer int, frame wire.Frame) error { return readers[peer].take(frame) })
	var outgrown disperse.Set
	for !asker.isOverdue() || o.answered.Len() < enough {
		what, peer := asker.next()
		if what == exhausted {
			break
		}
		if what == answered && readers[peer].hasOutgrownRoom {
			outgrown = outgrown.With(peer)
		} else if what == answered {
			o.answered = o.answered.With(peer)
		}
	}
	asker.close()
	if outgrown != 0 && o.answered.Len() < enough {
		return nil, outgrown
	}

	// If answers were cut short, the page ends where the shortest does, and the pass
	// comes back for the rest. Liars could make every page one epoch long in that way.
	// So on a first try, up to three that were cut shorter count as not having answered.
	var ends []uint32
	for peer := range o.answered.All() {
		ends = append(ends, readers[peer].through)
	}
	slices.Sort(ends)
	if len(ends) > 0 {
		spare := max(0, len(ends)-enough)
		o.page.Last = ends[spare]
	}
	for peer := range o.answered.All() {
		if readers[peer].through < o.page.Last {
			o.answered &^= disperse.Set(0).With(peer)
		} else {
			o.of[peer] = readers[peer].outlines
		}
	}
	return o, 0
}

// An outlineReader takes one peer's outlines, for as long as they fit into one visit.
type outlineReader struct {
	stream  chain.Stream
	next    uint64 // the lowest epoch that may come next
	through uint32 // the epoch up to which the outlines are complete
	room    int    // for spans

	outlines        []*chain.Outline
	spans           int
	hasOutgrownRoom bool // and would get more if it were asked again
}

var errNotAskedFor = errors.New("lists what was not asked for")

func (r *outlineReader) take(frame wire.Frame) error {
	var listed wire.Listed
	if err := frame.Decode(&listed); err != nil {
		return err
	}
	outline := &listed.Outline
	inOrder := uint64(outline.Epoch) >= r.next && outline.Epoch <= r.through
	if listed.Stream != r.stream || !inOrder {
		return errNotAskedFor
	}
	r.next = uint64(outline.Epoch) + 1
	if len(outline.Spans) == 0 {
		return nil
	}

	fits := r.spans+len(outline.Spans) <= r.room
	if !fits && r.room < mostSpans {
		r.hasOutgrownRoom = true
		return wire.ErrEnough
	}
	isFull := len(r.outlines) == catchup.PageEpochs || !fits
	if isFull && len(r.outlines) > 0 {
		r.through = outline.Epoch - 1
		return wire.ErrEnough
	}
	if !fits {
		outline.Spans = foldSpans(outline.Spans, r.room)
	}
	r.spans += len(outline.Spans)
	r.outlines = append(r.outlines, outline)
	return nil
}

// foldSpans shortens an epoch's spans to so many. A saved batch may be in any of them, so none
// is dropped. The last ones become one span that covers all their indexes, and that no server
// holds. Those indexes are then fetched whole, and the outline never clears the peer's doubt.
func foldSpans(spans []chain.Span, most int) []chain.Span {
	folded := slices.Clone(spans[:most])
	rest := &folded[most-1]
	rest.Tip = chain.Hash{}
	for _, span := range spans[most:] {
		rest.Indexes.First = min(rest.Indexes.First, span.Indexes.First)
		rest.Indexes.Last = max(rest.Indexes.Last, span.Indexes.Last)
	}
	return folded
}

func (o *pageOutlines) countSpans() (spans int) {
	for _, outlines := range o.of {
		for _, outline := range outlines {
			spans += len(outline.Spans)
		}
	}
	return spans
}

// holders returns the peers that have something in the page.
func (o *pageOutlines) holders() disperse.Set {
	var holders disperse.Set
	for peer, outlines := range o.of {
		if len(outlines) > 0 {
			holders = holders.With(peer)
		}
	}
	return holders
}

// absent returns the epochs of the page of which a peer that answered holds nothing.
func (o *pageOutlines) absent(peer int) catchup.Ranges {
	var held []chain.Range
	for _, outline := range o.of[peer] {
		held = append(held, chain.Only(outline.Epoch))
	}
	return catchup.Ranges{o.page}.Without(catchup.RangesOf(held...))
}
