package gather

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/judge"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A chunk is a few epochs that are fetched together and judged by one goroutine. It ends
// early, at the first epoch that cannot be settled within its limits.
type chunk struct {
	life    *life
	page    *page
	horizon uint32 // see judge.Poll
	limit   int64  // how far it may fill the job's account
	slice   *slice // nil unless it is about a part of one epoch

	court      judge.Court
	courtSize  int64    // what the court has taken from the account
	epochs     []*epoch // settled or not; those that it gives up are cut off the end
	deliveries chan *fetch
	fetches    []*fetch
	late       bool // the first choice of servers has had its time

	misleading disperse.Set // did what fewer than four others did, and it was wrong
	anySigned  bool
}

// An epoch is a case, and how far each server has got with it.
type epoch struct {
	*judge.Case
	number  uint32
	dossier *judge.Dossier // once it is settled
	givenUp bool

	asked, flying disperse.Set
	fetched       disperse.Set // have sent all that they have of it
	unfinished    disperse.Set // stopped short of that, and would send more if asked for less
	tooLong       disperse.Set // of those: sent more than one answer or one case may hold
	states        [disperse.Servers]chain.State
}

// A result is the epochs that a chunk has settled, which are the first few or all.
type result struct {
	dossiers []*judge.Dossier
	lease    *lease
	sliced   bool

	// If there are no dossiers, these say why the first epoch was given up.
	noRoom  bool
	tooLong disperse.Set
	reached [disperse.Servers]uint32 // for those in tooLong: their answers are complete below this index
}

// run settles the epochs, or as many of the first ones as it can.
func (c *chunk) run(ctx context.Context, numbers []uint32) (result, error) {
	l := c.life
	c.court = judge.Court{Cluster: l.cluster, Stream: l.stream, Known: l.known.Load(),
		Evidence: l.Evidence, Sealed: l.Sealed, Eager: l.Witnessed, Arena: l.account.newArena(), Room: c.takeRoom}
	for _, number := range numbers {
		e := &epoch{Case: c.court.NewCase(number), number: number}
		if c.slice != nil {
			e.Restrict(c.slice.indexes)
		}
		c.epochs = append(c.epochs, e)
	}
	first := c.epochs[0]

	err := c.gather(ctx)
	c.finish()
	r := result{lease: &lease{account: l.account, size: c.courtSize, arena: c.court.Arena, users: 1}}
	if err != nil {
		r.lease.release()
		return result{}, err
	}
	for _, e := range c.epochs {
		r.dossiers = append(r.dossiers, e.dossier)
	}
	if len(r.dossiers) == 0 {
		r.lease.release()
		tooLong := first.tooLong & first.unfinished
		return result{noRoom: first.Starved || first.unfinished == 0, tooLong: tooLong, reached: first.Reached}, nil
	}
	return r, nil
}

func (c *chunk) takeRoom(size int) bool {
	if !c.life.account.take(int64(size), c.limit) {
		return false
	}
	c.courtSize += int64(size)
	return true
}

// gather asks and judges until every epoch is settled or given up.
func (c *chunk) gather(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c.deliveries = make(chan *fetch)
	c.askFirstChoice(ctx)
	hedge := time.NewTimer(hedgeBlind)
	defer hedge.Stop()
	for anyDelivered := false; ; {
		changed := c.page.changed.next()
		if c.review(ctx) {
			return context.Cause(ctx) // after a cancellation, servers only seemed silent
		}
		select {
		case f := <-c.deliveries:
			if !anyDelivered && f.err == nil {
				anyDelivered = true
				hedge.Reset(hedgeAfter + 2*f.took)
			}
			c.take(f)
		case <-changed:
		case <-hedge.C:
			c.late = true
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// askFirstChoice asks the best servers for the epochs that enough of them claim.
func (c *chunk) askFirstChoice(ctx context.Context) {
	caught := c.life.roster.caughtServers()
	var holders, lacking disperse.Set
	var epochs []*epoch
	for _, e := range c.epochs {
		x := c.page.extent(e.number)
		if backed(x.holders &^ caught) {
			holders |= x.holders
			lacking |= x.lacking
			epochs = append(epochs, e)
		}
	}
	holders &^= c.life.roster.doubted() | c.slice.barredServers()
	for server := range c.life.roster.choose(holders, lacking).All() {
		c.ask(ctx, server, epochs)
	}
}

func (c *chunk) ask(ctx context.Context, server int, epochs []*epoch) {
	l, page, deliveries := c.life, c.page, c.deliveries
	question := &wire.Fetch{
		Stream:  l.stream,
		Epochs:  chain.Range{First: epochs[0].number, Last: epochs[len(epochs)-1].number},
		Indexes: chain.Everything,
		Parts:   wire.Checkpoints | wire.Headers,
	}
	if !l.Sealed {
		question.Parts |= wire.KeyShares | wire.Data
	}
	if c.slice != nil {
		question.Indexes = c.slice.indexes
	}
	for _, e := range epochs {
		e.asked = e.asked.With(server)
		e.flying = e.flying.With(server)
	}
	f := &fetch{server: server, epochs: epochs, question: question, began: time.Now(), account: l.account, limit: c.limit}
	c.fetches = append(c.fetches, f)
	go func() {
		f.run(ctx, l, page)
		// Our own lack of room is nobody's fault. Whether an answer should have been
		// too long shows only beside the others.
		blameless := f.err == nil || errors.Is(f.err, errNoRoom) || errors.Is(f.err, errTooMuch)
		if !blameless && ctx.Err() == nil {
			l.waste(only(server), f.began)
		}
		select {
		case deliveries <- f:
		case <-ctx.Done():
			f.free()
		}
	}()
}

// take adds a delivery to the cases. Even an answer that broke off is worth
// having, since what is in it proves itself.
func (c *chunk) take(f *fetch) {
	f.taken = true
	for _, p := range f.pieces {
		c.addPiece(f, p)
	}
	for _, e := range f.epochs {
		e.flying &^= only(f.server)
		c.noteEnd(f, e)
	}
	took := f.took
	if f.err != nil && !f.stoppedShort() {
		took = max(took, hedgeBlind)
	}
	if !errors.Is(f.err, errNoRoom) {
		c.life.roster.timed(f.server, took, f.err == nil)
	}
}

func (c *chunk) addPiece(f *fetch, p piece) {
	i, listed := slices.BinarySearchFunc(f.epochs, p.epoch, func(e *epoch, n uint32) int { return cmp.Compare(e.number, n) })
	e := f.epochs[min(i, len(f.epochs)-1)]
	switch {
	case e.dossier != nil || e.givenUp:
	case !f.question.Epochs.Has(p.epoch):
		e.AddJunk(f.server)
	case !listed: // it lies between two that are wanted
	case p.checkpoint:
		e.AddCheckpoint(f.server, p.bytes, p.keyShare)
	default:
		e.AddRun(f.server, p.bytes)
	}
}

// noteEnd works out what the end of an answer means for one of its epochs.
func (c *chunk) noteEnd(f *fetch, e *epoch) {
	server := only(f.server)
	whole := f.err == nil || f.stoppedShort() && e.number < f.reached
	if whole && !e.Excess.Has(f.server) {
		e.fetched |= server
		e.states[f.server] = f.state
		return
	}
	if !whole && !f.stoppedShort() {
		return // it failed
	}
	if errors.Is(f.err, errNoRoom) {
		c.giveUp(e) // asking more servers would only make it worse
		return
	}
	if e.Excess.Has(f.server) || errors.Is(f.err, errTooMuch) {
		e.tooLong |= server
	}
	// Where no smaller question is left, or the server has sent what no honest one
	// does, the answer has simply failed.
	if e.Liars.Has(f.server) || c.slice.indivisible() {
		return
	}
	e.unfinished |= server
	if backed(e.unfinished) {
		c.giveUp(e) // the others will do no better
	}
}

// giveUp ends the chunk before e, unless e is settled.
func (c *chunk) giveUp(e *epoch) {
	i := slices.Index(c.epochs, e)
	if i < 0 || e.dossier != nil {
		return
	}
	for _, later := range c.epochs[i:] {
		later.givenUp = true
	}
	c.epochs = c.epochs[:i]
}

// review judges what has come and asks for what is missing. It reports whether
// every epoch is settled.
func (c *chunk) review(ctx context.Context) (done bool) {
	got, pending := c.page.snapshot()
	suspects := c.life.roster.suspected()
	// A server that has failed to give a statement is down, and could not count among
	// the seven anyway. Like a doubted one, it is asked only for shares that are missing.
	v := c.life.panel.view(0)
	doubted := c.life.roster.doubted() | disperse.Everyone&^v.spoke&^v.pending
	var asks [disperse.Servers][]*epoch
	done = true
	for _, e := range c.epochs {
		if e.dossier != nil {
			continue
		}
		enoughAsked := (e.fetched | e.flying).Len() >= disperse.Needed
		if !c.late && enoughAsked && e.fetched.Len() < disperse.Needed {
			done = false
			continue
		}

		e.Try(suspects, false)
		suspects |= e.Wrong
		poll := c.poll(e, &got, doubted)
		wanted := e.Wanted(poll) &^ c.slice.barredServers()
		ask := wanted &^ e.asked &^ pending
		wait := wanted & (e.flying | pending)
		if ask|wait == 0 || e.Starved {
			if !c.settle(e, poll, wanted, suspects) {
				c.giveUp(e)
				break
			}
			suspects |= c.life.roster.suspected()
			continue
		}

		done = false
		if !c.late && enoughAsked && wait&e.flying != 0 {
			continue
		}
		// Suspects are asked last: an honest outline that is on its way may make them needless.
		if !c.late && (ask|wait)&^suspects != 0 {
			ask &^= suspects
		}
		// The doubted are asked only when everyone else has had their say, however long that takes.
		if (ask|wait)&^doubted != 0 {
			ask &^= doubted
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

// poll sums up what the servers have said of an epoch.
func (c *chunk) poll(e *epoch, got *listings, doubted disperse.Set) *judge.Poll {
	p := &judge.Poll{Fetched: e.fetched, Doubted: doubted}
	for server, l := range got {
		state := e.states[server]
		if l.covers(e.number) {
			state = l.state // what it was when it gave its outline is the least that it has been since
		} else if e.asked.Has(server) {
			p.Horizon = chain.MaxEpochBatches
		}
		if state != chain.Starting {
			p.Usable = p.Usable.With(server)
		}
		if state == chain.Ready {
			p.Ready = p.Ready.With(server)
		}

		if h := l.at(e.number); h != nil {
			p.Horizon = max(p.Horizon, h.lastIndex)
			// A slice cannot be compared with the outline of a whole epoch.
			if !h.tangled && c.slice == nil {
				p.Outlines[server] = &h.outline
			}
		} else if l.covers(e.number) {
			p.Outlines[server] = &noOutline
		}
	}
	p.Horizon = min(p.Horizon, c.horizon)
	return p
}

// noOutline is that of a server which holds nothing of an epoch.
var noOutline chain.Outline

// settle closes a case for which nothing more can be asked. It reports false if the
// epoch has to be tried again instead, with more room or with a smaller question.
func (c *chunk) settle(e *epoch, poll *judge.Poll, wanted, suspects disperse.Set) bool {
	if e.Starved {
		return false
	}
	if wanted&e.unfinished != 0 {
		c.blame(e.tooLong)
		return false
	}
	e.Try(suspects, true)
	if e.Starved {
		return false
	}
	e.dossier = e.Close(poll)
	c.slice.count(e.Case)
	c.anySigned = c.anySigned || len(e.dossier.Branches) > 0

	wrong := e.Wrong | e.tooLong
	for server := range e.fetched.All() {
		if o := poll.Outlines[server]; o != nil && !e.Shown(server, o) {
			wrong = wrong.With(server)
		}
	}
	c.life.roster.suspect(wrong)
	c.blame(wrong)
	return true
}

// blame notes who was wrong about an epoch. If four were, the host may have been.
func (c *chunk) blame(servers disperse.Set) {
	if !backed(servers) {
		c.misleading |= servers
	}
}

// finish settles the servers' accounts, and gives back the memory that their answers took.
//
// A misleading answer is charged until now, and not only until it came. It may have come at
// once, and been full of bad signatures, which take far longer to check than to make.
func (c *chunk) finish() {
	for _, f := range c.fetches {
		if !f.taken {
			c.life.roster.timed(f.server, time.Since(f.began), false)
			continue
		}
		first := f.epochs[0]
		listed := c.page.listings[f.server].Load()
		listedInVain := !c.anySigned && first.dossier != nil && listed.at(first.number) != nil
		if listedInVain {
			c.life.waste(only(f.server), listed.began)
		} else if c.misleading.Has(f.server) {
			c.life.waste(only(f.server), f.began)
		}
		f.free()
	}
	if c.court.Known != nil {
		c.life.known.Store(c.court.Known)
	}
}
