package gather

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/internal/fetch"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
)

// A page is the servers' outlines of some epochs. It is made as soon as seven
// are in, and late ones are still added until it is closed.
type page struct {
	epochs  chain.Range
	width   int            // the most epochs that one server may list
	listed  []uint32       // the epochs in it that may have been saved
	turnout quorum.Turnout // for the others
	began   time.Time
	took    time.Duration // to make it

	// ordinary has the epochs that an audit skims. It is set before any of the page is read.
	ordinary map[uint32]*chain.Span

	listings   [disperse.Servers]atomic.Pointer[listing]
	changed    signal
	close      context.CancelFunc
	askReserve context.CancelFunc // asks the servers that were held in reserve
	anySigned  bool               // among the epochs that have been passed on
}

// listings has nil for the servers whose answers are still to come.
type listings [disperse.Servers]*listing

// pages has a range listed, and passes each page on. Pages widen where epochs are
// sparse, so a last epoch that is far away, or invented, costs only a few of them.
// No page begins below the life's cut.
func (l *lifeReader) pages(ctx context.Context, epochs chain.Range, each func(*page) error) error {
	narrow := uint64(l.listingWidth())
	for width := narrow; ; {
		epochs.First = max(epochs.First, l.firstKept())
		if epochs.First > epochs.Last {
			return nil
		}
		last := min(uint64(epochs.First)+width-1, uint64(epochs.Last))
		p, err := l.makePage(ctx, chain.Range{First: epochs.First, Last: uint32(last)}, int(narrow))
		if err != nil {
			return err
		}
		if uint64(p.density(l.health.caughtServers())) > narrow/pageGrowth {
			width = narrow
		} else {
			width = min(width*pageGrowth, 1<<32)
		}
		epochs.First = p.epochs.Last + 1
		if err := each(p); err != nil {
			return err
		}
	}
}

// makePage makes the page that starts with the given epochs. It covers fewer if
// honest servers hold too many of them, or are too slow to list them all.
func (l *lifeReader) makePage(ctx context.Context, epochs chain.Range, width int) (*page, error) {
	wait := l.gatherer.waiting.begin()
	defer wait.end()
	outage := &outage{statements: l.statements}
	for {
		p, err := l.tryPage(ctx, epochs, width)
		if err != nil || p.turnout.ShowsAllSaved() {
			return p, err
		}
		got, _ := p.snapshot()
		answered := disperse.Everyone &^ got.shortOf(p.epochs.Last)
		if !outage.awaitReturn(ctx, got.away(), answered) {
			return p, context.Cause(ctx)
		}
		p.close()
	}
}

// away returns the servers that have gone away since their statements.
func (got *listings) away() (servers disperse.Set) {
	for server, l := range got {
		if l != nil && l.isAway {
			servers = servers.With(server)
		}
	}
	return servers
}

// tryPage makes a page of what the servers answer now.
func (l *lifeReader) tryPage(ctx context.Context, epochs chain.Range, width int) (*page, error) {
	p := &page{width: width}
	ctx, p.close = context.WithCancel(ctx)
	var reserveIsAsked context.Context
	reserveIsAsked, p.askReserve = context.WithCancel(ctx)
	hedge := time.AfterFunc(l.gatherer.grace(), p.askReserve)
	defer hedge.Stop()

	began := time.Now()
	p.began = began
	reserve := l.health.reserve()
	for server := range disperse.Servers {
		go func() {
			if reserve.Has(server) {
				<-reserveIsAsked.Done()
			}
			got := l.list(ctx, p, server, epochs)
			got.took = time.Since(began)
			p.listings[server].Store(got)
			p.changed.fire()
		}()
	}

	// Each of these begins a short wait, for answers that would be better to have than not.
	var waitForReady, waitForDoubted <-chan time.Time
	var waitedForReady, waitedForDoubted bool
	var slowestAnswer time.Duration
	pendingBefore := disperse.Everyone
	stragglers := l.asker.watchStragglers(began)
	for {
		changed := p.changed.next()
		got, pending := p.snapshot()
		p.epochs = chain.Range{First: epochs.First, Last: got.end(epochs, l.health.caughtServers())}
		p.turnout = got.turnout(p.epochs.Last)
		sevenHeard := p.turnout.ShowsAllSaved()
		// Doubt is safe as long as everyone else is heard out: see quorum.WhomToDoubt.
		awaited := pending | got.brokenOff(epochs.First, p.epochs.Last)
		onlyDoubtedLeft := awaited&^l.statements.notWorthWaitingFor(got.shortOf(p.epochs.Last)) == 0

		complete := pending == 0 || p.turnout.ProvesAbsence()
		doWithoutReady := sevenHeard && waitedForReady
		doWithoutDoubted := onlyDoubtedLeft && waitedForDoubted
		if complete || doWithoutReady || doWithoutDoubted {
			p.listed = got.union(p.epochs.Last)
			p.took = time.Since(began)
			l.health.lagged(pending)
			return p, context.Cause(ctx)
		}

		if pending != pendingBefore {
			pendingBefore = pending
			slowestAnswer = time.Since(began)
		}
		if pending&^reserve == 0 {
			p.askReserve()
		}
		if sevenHeard && waitForReady == nil {
			waitForReady = time.After(readyGrace)
		}
		if onlyDoubtedLeft && waitForDoubted == nil {
			waitForDoubted = time.After(l.gatherer.grace() + 2*slowestAnswer)
		}
		var lookAgain <-chan time.Time
		if !sevenHeard && !onlyDoubtedLeft {
			lookAgain = stragglers.watch(got.times(epochs.First), pending)
		}
		select {
		case <-changed:
		case <-lookAgain:
		case <-waitForReady:
			waitedForReady = true
		case <-waitForDoubted:
			waitedForDoubted = true
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
		stragglers.end()
	}
}

// noteTimeout charges a try that ran out of time, without waiting for the next tries. The
// server may be doubted now, and then nobody need wait for those unless shares are missing.
func (l *lifeReader) noteTimeout(p *page, server int, began time.Time, err error) {
	// To hang up just before each try ends is no better than to run out of time.
	isOurDoing := errors.Is(err, context.Canceled) || errors.Is(err, errNoRoom) || errors.Is(err, errTooMuch)
	if errors.Is(err, fetch.ErrSlow) || err != nil && !isOurDoing && time.Since(began) >= l.gatherer.patience {
		l.health.noteTimeout(server)
	}
	if errors.Is(err, fetch.ErrSlow) {
		l.challenger.waste(only(server), began)
		p.changed.fire()
	}
}

func (p *page) snapshot() (got listings, pending disperse.Set) {
	for server := range got {
		got[server] = p.listings[server].Load()
		if got[server] == nil {
			pending = pending.With(server)
		}
	}
	return got, pending
}

// end returns the last epoch of the page.
func (got *listings) end(asked chain.Range, caught disperse.Set) uint32 {
	var listers disperse.Set
	var ends [disperse.Servers]uint32
	for server, l := range got {
		if l.covers(asked.First) {
			listers = listers.With(server)
			ends[server] = l.through
		}
	}
	return quorum.ListedThrough(listers, ends, caught, asked.Last)
}

// times returns how long the listings took that get as far as an epoch.
func (got *listings) times(epoch uint32) (took []time.Duration) {
	for _, l := range got {
		if l.covers(epoch) {
			took = append(took, l.took)
		}
	}
	return took
}

// brokenOff returns the servers whose listings get to first, and not to last.
func (got *listings) brokenOff(first, last uint32) (servers disperse.Set) {
	for server, l := range got {
		if l.covers(first) && !l.covers(last) {
			servers = servers.With(server)
		}
	}
	return servers
}

// shortOf returns the servers whose listings do not get as far as an epoch, or have not come.
func (got *listings) shortOf(epoch uint32) (servers disperse.Set) {
	for server, l := range got {
		if !l.covers(epoch) {
			servers = servers.With(server)
		}
	}
	return servers
}

// turnout counts the servers whose listings get as far as an epoch.
func (got *listings) turnout(last uint32) (t quorum.Turnout) {
	for _, l := range got {
		if !l.covers(last) || l.state == chain.Starting {
			continue
		}
		t.Heard++
		if l.state == chain.Ready {
			t.Ready++
		}
	}
	return t
}

// union returns the listed epochs up to last, less those that seven ready servers do not have.
func (got *listings) union(last uint32) (epochs []uint32) {
	for _, l := range got {
		if l == nil {
			continue
		}
		for i := range l.holdings {
			if epoch := l.holdings[i].outline.Epoch; epoch <= last {
				epochs = append(epochs, epoch)
			}
		}
	}
	slices.Sort(epochs)
	return slices.DeleteFunc(slices.Compact(epochs), func(epoch uint32) bool {
		var deniers disperse.Set
		for server, l := range got {
			if l.denies(epoch) && l.state == chain.Ready {
				deniers = deniers.With(server)
			}
		}
		return quorum.RuledOut(deniers)
	})
}

// density returns the epochs in the fourth longest listing, which liars cannot inflate.
func (p *page) density(caught disperse.Set) int {
	var counts [disperse.Servers]int
	for server := range (p.listers() &^ caught).All() {
		counts[server] = len(p.listings[server].Load().holdings)
	}
	return quorum.BelievedValue(counts)
}

// listers returns the servers that have listed anything.
func (p *page) listers() (servers disperse.Set) {
	for server := range p.listings {
		if l := p.listings[server].Load(); l != nil && len(l.holdings) > 0 {
			servers = servers.With(server)
		}
	}
	return servers
}

// An extent is how much the servers say that they hold of an epoch.
type extent struct {
	holders        disperse.Set
	lacking        disperse.Set // hold less than the fourth fullest
	parts, entries int          // at the fourth fullest, which liars cannot inflate
	isOrdinary     bool         // only its checkpoint is to be read
}

func (p *page) extent(epoch uint32) (x extent) {
	var parts, entries [disperse.Servers]int
	for server := range p.listings {
		if h := p.listings[server].Load().at(epoch); h != nil {
			x.holders = x.holders.With(server)
			parts[server] = h.parts
			entries[server] = h.entries
		}
	}
	x.isOrdinary = p.ordinary[epoch] != nil
	x.parts = quorum.BelievedValue(parts)
	x.entries = quorum.BelievedValue(entries)
	for server, n := range parts {
		if n < x.parts {
			x.lacking = x.lacking.With(server)
		}
	}
	return x
}
