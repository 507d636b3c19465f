package gather

import (
	"context"
	"time"

	"github.com/shardwitness/shardwitness/internal/chain"
	"github.com/shardwitness/shardwitness/internal/disperse"
	"github.com/shardwitness/shardwitness/rebuild/internal/judge"
)

// Once one server has delivered, the others get this much longer, and twice its
// time again, before the rest are asked too.
const (
	hedgeAfter = 100 * time.Millisecond
	hedgeBlind = 2 * time.Second // if none has delivered
)

// A chunk is a few epochs that are fetched together and judged by one goroutine.
type chunk struct {
	life    *life
	page    *page
	horizon uint32
	urgent  bool // everything waits for it, so it may overdraw the memory budget
	alone   bool // it is urgent and has one epoch: there is no smaller piece to fall back to
	court   judge.Court
	epochs  []*epoch // settled or not; those that did not fit are cut off the end

	began      time.Time
	late       bool
	deliveries chan *fetch
	fetches    []*fetch
	misleading disperse.Set // did what fewer than four others did, and it was wrong
	signed     bool         // something was
}

// An epoch is a case, and how far each server has got with it.
type epoch struct {
	*judge.Case
	number        uint32
	asked, flying disperse.Set
	fetched       disperse.Set
	cut           disperse.Set // sent more than a fetch may hold before finishing it
	states        [disperse.Servers]chain.State
	dossier       *judge.Dossier
}

// run settles the epochs, or as many of the first ones as fit into memory.
func (c *chunk) run(ctx context.Context, numbers []uint32) ([]*judge.Dossier, error) {
	c.court = judge.Court{Cluster: c.life.cluster, Stream: c.life.stream, Known: c.life.known.Load(),
		Evidence: c.life.Evidence, Sealed: c.life.Sealed, Eager: c.life.Witnessed, Arena: judge.NewArena()}
	for _, n := range numbers {
		c.epochs = append(c.epochs, &epoch{Case: c.court.NewCase(n), number: n})
	}
	ctx, cancel := context.WithCancel(ctx)
	defer c.finish()
	defer cancel()
	c.began, c.deliveries = time.Now(), make(chan *fetch)
	c.open(ctx)
	hedge := time.NewTimer(hedgeBlind)
	defer hedge.Stop()
	for timed := false; ; {
		changed := c.page.changed.next()
		if c.review(ctx) {
			break
		}
		select {
		case f := <-c.deliveries:
			if !timed && f.err == nil {
				timed = true
				hedge.Reset(hedgeAfter + 2*f.took)
			}
			c.take(f)
		case <-changed:
		case <-hedge.C:
			c.late = true
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
	dossiers := make([]*judge.Dossier, len(c.epochs))
	for i, e := range c.epochs {
		dossiers[i] = e.dossier
	}
	return dossiers, context.Cause(ctx) // after a cancellation, servers only seemed silent
}

// open asks the best servers for the epochs that enough of them claim.
func (c *chunk) open(ctx context.Context) {
	var holders, lacking disperse.Set
	var epochs []*epoch
	for _, e := range c.epochs {
		if x := c.page.extent(e.number); backed(x.holders) {
			holders, lacking, epochs = holders|x.holders, lacking|x.lacking, append(epochs, e)
		}
	}
	for server := range c.life.roster.choose(holders, lacking).All() {
		c.ask(ctx, server, epochs)
	}
}

// review judges what has come and asks for what is missing. It reports whether
// every epoch is settled.
func (c *chunk) review(ctx context.Context) (done bool) {
	listings, pending := c.page.snapshot()
	suspects, doubted := c.life.roster.suspect(0), c.life.roster.doubted()
	var asks [disperse.Servers][]*epoch
	done = true
	for i, e := range c.epochs {
		if e.dossier != nil {
			continue
		}
		if !c.late && e.flying != 0 && e.fetched.Len() < disperse.Needed && (e.fetched|e.flying).Len() >= disperse.Needed {
			done = false
			continue
		}
		e.Try(suspects, false)
		suspects |= e.Wrong
		poll := c.poll(e, &listings)
		poll.Doubted = doubted
		wanted := e.Wanted(poll)
		ask, wait := wanted&^e.asked&^pending, wanted&(e.flying|pending)
		if ask|wait == 0 {
			if wanted&e.cut != 0 && !c.alone {
				c.blame(e.cut)
				c.epochs = c.epochs[:i]
				break
			}
			suspects |= c.settle(e, poll, suspects)
			continue
		}
		done = false
		// Suspects are asked last: an honest outline that is on its way may make them needless.
		if !c.late && wait&e.flying != 0 && (e.fetched|e.flying).Len() >= disperse.Needed {
			continue
		} else if !c.late && (ask|wait)&^suspects != 0 {
			ask &^= suspects
		}
		if wait&pending != 0 {
			c.page.summon()
		}
		for server := range ask.All() {
			asks[server] = append(asks[server], e)
		}
	}
	c.life.roster.suspect(suspects)
	for server, epochs := range asks {
		if len(epochs) > 0 {
			c.ask(ctx, server, epochs)
		}
	}
	return done
}

func (c *chunk) poll(e *epoch, listings *[disperse.Servers]*listing) *judge.Poll {
	p := &judge.Poll{Fetched: e.fetched &^ e.Excess}
	for server, l := range listings {
		state := e.states[server]
		if o := l.at(e.number); o != nil {
			// What it was when it gave its outline is the least that it has been since.
			p.Outlines[server], p.Horizon, state = o, max(p.Horizon, o.Last()), l.state
		} else if e.asked.Has(server) {
			p.Horizon = chain.MaxEpochBatches
		}
		if state != chain.Starting {
			p.Usable = p.Usable.With(server)
		}
		if state == chain.Ready {
			p.Ready = p.Ready.With(server)
		}
	}
	p.Horizon = min(p.Horizon, c.horizon)
	return p
}

// settle closes a case, and returns the servers that it casts suspicion on.
func (c *chunk) settle(e *epoch, poll *judge.Poll, suspects disperse.Set) disperse.Set {
	e.Try(suspects, true)
	dossier, invented := e.Close(poll)
	e.dossier = dossier
	c.life.roster.charge(invented)
	suspects = e.Wrong | e.Excess | e.cut
	for server := range e.fetched.All() {
		if o := poll.Outlines[server]; o != nil && !e.Shown(server, o) {
			suspects = suspects.With(server)
		}
	}
	c.blame(suspects)
	c.signed = c.signed || len(dossier.Branches) > 0
	return suspects
}

// blame notes who was wrong about an epoch. If four were, the host may have been.
func (c *chunk) blame(servers disperse.Set) {
	if !backed(servers) {
		c.misleading |= servers
	}
}

// charge books the time that a delivery has wasted, if any.
func (c *chunk) charge(f *fetch) {
	r, e := c.life.roster, f.epochs[0]
	if c.misleading.Has(f.server) {
		r.mislead(f.server, f.period())
	}
	listed := c.page.listings[f.server].Load()
	if o := listed.at(e.number); !c.signed && e.dossier != nil && o != nil && o != &nothing {
		r.lose(f.server, listed.period)
		r.lose(f.server, f.period())
	}
}

// finish settles the servers' accounts, and gives back the memory that their answers took.
func (c *chunk) finish() {
	for _, f := range c.fetches {
		if f.taken {
			c.charge(f)
			f.free(c.life)
		} else {
			c.life.roster.timed(f.server, time.Since(f.began), false)
		}
	}
	if c.court.Known != nil {
		c.life.known.Store(c.court.Known)
	}
	c.epochs, c.fetches = nil, nil
}
