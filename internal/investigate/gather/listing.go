package gather

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/fetch"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A listing is what one server says that it holds of some epochs.
type listing struct {
	state    chain.State // that of the server's statement, unless the answer has lowered it
	began    time.Time
	took     time.Duration // from the beginning of its page
	through  uint32        // it is complete up to this epoch; 0 if the server gave nothing
	holdings []holding     // by epoch
	isAway   bool          // its server has gone away since its statement

	spareSpans int // that may still be kept
	bytes      int
}

// A holding is what a server says that it holds of one epoch.
type holding struct {
	outline chain.Outline
	// tooManySpans means that the outline had too many spans to keep, as a thief can arrange.
	// It then tells nothing, and its server has to be asked for what it has.
	tooManySpans bool

	parts, entries int
	lastIndex      uint32
}

// covers reports whether the listing got as far as an epoch. A nil one has not come yet.
func (l *listing) covers(epoch uint32) bool { return l != nil && epoch <= l.through }

// at returns what is listed of an epoch, or nil if nothing is.
func (l *listing) at(epoch uint32) *holding {
	if !l.covers(epoch) {
		return nil
	}
	i, found := slices.BinarySearchFunc(l.holdings, epoch, func(h holding, n uint32) int { return cmp.Compare(h.outline.Epoch, n) })
	if !found {
		return nil
	}
	return &l.holdings[i]
}

// denies reports whether the server has said that it holds nothing of an epoch.
func (l *listing) denies(epoch uint32) bool { return l.covers(epoch) && l.at(epoch) == nil }

// add keeps the next outline.
func (l *listing) add(o chain.Outline) {
	h := holding{outline: o, lastIndex: o.Last()}
	for i := range o.Spans {
		span := &o.Spans[i]
		h.parts += int(span.Indexes.Last-span.Indexes.First) + 1
		h.entries += int(span.NextSeq - span.FirstSeq)
	}
	spare := len(o.Spans) - 1
	if spare <= l.spareSpans {
		l.spareSpans -= spare
	} else {
		h.tooManySpans = true
		h.outline.Spans = nil
	}
	l.holdings = append(l.holdings, h)
	l.through = o.Epoch
}

// listingWidth returns how many epochs one server may list for one page.
func (l *lifeReader) listingWidth() int {
	if !l.account.isOpen.Load() {
		return firstPageWidth
	}
	return pageWidth * usualJobs / max(l.account.among(), usualJobs)
}

// list asks a server for its outlines of some epochs.
func (l *lifeReader) list(ctx context.Context, p *page, server int, epochs chain.Range) *listing {
	state, spoke := l.statements.state(ctx, server)
	if !spoke || ctx.Err() != nil {
		return &listing{}
	}
	began := time.Now()
	var got *listing
	var err error
	tryAgain(ctx, func() bool {
		got = &listing{state: state, began: began, spareSpans: maxSpareSpans * p.width / pageWidth}
		tryBegan := time.Now()
		err = l.receiveListing(ctx, server, epochs, p.width, got)
		got.isAway = state != chain.Starting && l.gatherer.looksAway(tryBegan, got.state, err)
		l.noteTimeout(p, server, began, err)
		// An answer that ran out of time is good as far as it got. Asking for the same
		// again would only meet the same epochs, which a thief has made slow to list.
		madeProgress := errors.Is(err, fetch.ErrSlow) && len(got.holdings) > 0
		return fetch.MayPass(err) && !madeProgress
	})
	if err != nil && ctx.Err() == nil {
		l.challenger.waste(only(server), began)
	}
	if fetch.IsJunk(err) {
		return &listing{}
	}
	return got
}

func (l *lifeReader) receiveListing(ctx context.Context, server int, epochs chain.Range, width int, into *listing) error {
	brokenOff := false
	question := &wire.AskOutlines{Stream: l.stream, Epochs: epochs, Assumed: into.state}
	err := l.asker.askForList(ctx, server, question, 0, func(f wire.Frame) error {
		if f.Kind == wire.KindMark {
			return lowerState(&into.state, f)
		}
		var m wire.Listed
		if err := f.Decode(&m); err != nil {
			return err
		}
		inOrder := epochs.Has(m.Outline.Epoch) && m.Outline.Epoch > into.through
		if m.Stream != l.stream || !inOrder || len(m.Outline.Spans) == 0 {
			return fetch.ErrJunk
		}
		if len(into.holdings) == width || into.bytes > maxListBytes {
			into.through = m.Outline.Epoch - 1
			brokenOff = true
			return wire.ErrEnough
		}
		into.bytes += len(f.Body)
		into.add(m.Outline)
		return nil
	})
	if err == nil && !brokenOff {
		into.through = epochs.Last
	}
	return err
}

// lowerState takes a server's word that it has lost something, or has started again, since its
// statement. What its answer leaves out is then no denial by a ready server (R24).
func lowerState(state *chain.State, f wire.Frame) error {
	var mark wire.Mark
	if err := f.Decode(&mark); err != nil {
		return err
	}
	if mark.State >= *state {
		return fetch.ErrJunk
	}
	*state = mark.State
	return nil
}
