package gather

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/internal/chain"
	"github.com/shardwitness/shardwitness/internal/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
	"github.com/shardwitness/shardwitness/rebuild/internal/judge"
)

const (
	pageWidth   = 2048    // epoch numbers asked about at once, where they are dense
	maxOutlines = 4096    // taken from one server for one page
	maxSpans    = 1 << 16 // the same
	// readyGrace is how long a page waits for seven ready servers once it has
	// seven usable ones. Only the ready can testify that something is absent.
	readyGrace = 100 * time.Millisecond
)

// A page is the servers' outlines of some epochs. It is made as soon as seven
// are in, and late ones are still added until it is closed.
type page struct {
	epochs   chain.Range
	listed   []uint32      // the epochs in it that may have been saved
	turnout  judge.Turnout // for the others
	dense    int           // epochs in the fourth longest listing, which liars cannot inflate
	listings [disperse.Servers]atomic.Pointer[listing]
	changed  signal
	close    context.CancelFunc
	summon   context.CancelFunc // asks the servers that were held in reserve
}

// A listing is one server's answer. It is complete for the epochs up to through.
type listing struct {
	state    chain.State
	through  uint32
	outlines []chain.Outline
	period   period
}

var nothing chain.Outline

// at returns the outline of an epoch, or nil if the server did not get that far.
func (l *listing) at(epoch uint32) *chain.Outline {
	if l == nil || epoch > l.through {
		return nil
	}
	if i, ok := slices.BinarySearchFunc(l.outlines, epoch, func(o chain.Outline, e uint32) int { return cmp.Compare(o.Epoch, e) }); ok {
		return &l.outlines[i]
	}
	return &nothing
}

func (l *life) list(ctx context.Context, server int, epochs chain.Range) *listing {
	state, ok := l.panel.state(ctx, server)
	if !ok || ctx.Err() != nil {
		return &listing{}
	}
	got, began, next, spans := &listing{state: state, through: epochs.Last}, time.Now(), uint64(epochs.First), 0
	err := l.roster.ask(ctx, server, &wire.AskOutlines{Stream: l.stream, Epochs: epochs}, func(f wire.Frame) error {
		var m wire.Listed
		if err := f.Decode(&m); err != nil {
			return err
		}
		o := m.Outline
		if m.Stream != l.stream || uint64(o.Epoch) < next || o.Epoch > epochs.Last || len(o.Spans) == 0 {
			return errJunk
		}
		if next, spans = uint64(o.Epoch)+1, spans+len(o.Spans); len(got.outlines) == maxOutlines || spans > maxSpans {
			got.through = max(o.Epoch, 1) - 1
			return wire.ErrEnough
		}
		got.outlines = append(got.outlines, o)
		return nil
	})
	if err != nil {
		return &listing{}
	}
	got.period = since(began)
	l.listing[server].Add(int64(time.Since(began)))
	return got
}

// survey makes the page that starts with the given epochs. It covers fewer if
// honest servers hold too many of them.
func (l *life) survey(ctx context.Context, epochs chain.Range) (*page, error) {
	p := new(page)
	ctx, p.close = context.WithCancel(ctx)
	reserve := l.roster.reserve()
	var summoned context.Context
	summoned, p.summon = context.WithCancel(ctx)
	defer time.AfterFunc(hedgeAfter, p.summon).Stop()
	for server := range disperse.Servers {
		go func() {
			if reserve.Has(server) {
				<-summoned.Done()
			}
			p.listings[server].Store(l.list(ctx, server, epochs))
			p.changed.fire()
		}()
	}
	var grace <-chan time.Time
	for late := false; ; {
		changed := p.changed.next()
		listings, pending := p.snapshot()
		p.tally(epochs, &listings)
		if pending == 0 || p.turnout.Ready >= disperse.Quorum || late && p.turnout.Heard >= disperse.Quorum {
			p.pick(&listings)
			l.roster.lagged(pending)
			return p, context.Cause(ctx)
		}
		if pending&^reserve == 0 {
			p.summon()
		}
		if grace == nil && p.turnout.Heard >= disperse.Quorum {
			grace = time.After(readyGrace)
		}
		select {
		case <-changed:
		case <-grace:
			late = true
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

func (p *page) snapshot() (listings [disperse.Servers]*listing, pending disperse.Set) {
	for server := range listings {
		if listings[server] = p.listings[server].Load(); listings[server] == nil {
			pending = pending.With(server)
		}
	}
	return listings, pending
}

// tally decides where the page ends, and counts those who got that far. Three
// liars cannot shorten it by flooding: they only stop counting.
func (p *page) tally(asked chain.Range, listings *[disperse.Servers]*listing) {
	var ends []uint32
	for _, l := range listings {
		if l != nil && l.through >= asked.First {
			ends = append(ends, l.through)
		}
	}
	p.epochs, p.turnout = asked, judge.Turnout{}
	if slices.Sort(ends); len(ends) > disperse.Liars {
		p.epochs.Last = ends[disperse.Liars]
	}
	for _, l := range listings {
		if l != nil && l.through >= p.epochs.Last && l.state != chain.Starting {
			p.turnout.Heard++
			if l.state == chain.Ready {
				p.turnout.Ready++
			}
		}
	}
}

// pick takes the union of the listed epochs, less those that seven servers do not have.
func (p *page) pick(listings *[disperse.Servers]*listing) {
	for _, l := range listings {
		for i := 0; l != nil && i < len(l.outlines) && l.outlines[i].Epoch <= p.epochs.Last; i++ {
			p.listed = append(p.listed, l.outlines[i].Epoch)
		}
	}
	slices.Sort(p.listed)
	p.listed = slices.DeleteFunc(slices.Compact(p.listed), func(epoch uint32) bool {
		without := 0
		for _, l := range listings {
			if l.at(epoch) == &nothing && l.state == chain.Ready {
				without++
			}
		}
		return without >= disperse.Quorum
	})
}

// An extent is how much the servers say that they hold of an epoch.
type extent struct {
	holders        disperse.Set
	lacking        disperse.Set // hold less than the fourth fullest
	parts, entries int          // at the fourth fullest, which liars cannot inflate
}

func (p *page) extent(epoch uint32) (x extent) {
	var parts, entries [disperse.Servers]int
	for server := range p.listings {
		if o := p.listings[server].Load().at(epoch); o != nil && o != &nothing {
			x.holders = x.holders.With(server)
			for i := range o.Spans {
				s := &o.Spans[i]
				parts[server] += int(s.Indexes.Last-s.Indexes.First) + 1
				entries[server] += int(s.NextSeq - s.FirstSeq)
			}
		}
	}
	x.parts, x.entries = fourthHighest(parts), fourthHighest(entries)
	for server, n := range parts {
		if n < x.parts {
			x.lacking = x.lacking.With(server)
		}
	}
	return x
}

func fourthHighest(values [disperse.Servers]int) int {
	slices.Sort(values[:])
	return values[disperse.Servers-disperse.Needed]
}

// pages surveys a range, and passes each page on. Pages widen where epochs are
// sparse, so a head that is far away, or invented, costs only a few of them.
func (l *life) pages(ctx context.Context, epochs chain.Range, each func(*page) error) error {
	for width := uint64(pageWidth); epochs.First <= epochs.Last; {
		p, err := l.survey(ctx, chain.Range{First: epochs.First, Last: uint32(min(uint64(epochs.First)+width-1, uint64(epochs.Last)))})
		if err != nil {
			return err
		}
		var counts [disperse.Servers]int
		for server := range counts {
			if got := p.listings[server].Load(); got != nil {
				counts[server] = len(got.outlines)
			}
		}
		p.dense = fourthHighest(counts)
		if width = min(width*64, 1<<32); p.dense > pageWidth/64 {
			width = pageWidth
		}
		epochs.First = p.epochs.Last + 1
		if err := each(p); err != nil {
			return err
		}
	}
	return nil
}
