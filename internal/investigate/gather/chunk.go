package gather

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/fetch"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/proof"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A chunk is a few epochs that are fetched together and proven by one goroutine. It ends
// early, at the first epoch that cannot be settled within its limits.
type chunk struct {
	reader          *lifeReader
	page            *page
	lastIndex       uint32 // see proof.Answers
	limit           int64  // how far it may fill the job's account
	slice           *slice // nil unless it is about a part of one epoch
	checkpointsOnly bool   // see skim
	isApart         bool   // see sweep.passOneByOne

	wait   *wait
	proven int // the most epochs that were proven at any time
	chunkTry
}

// A chunkTry is what a chunk forgets when it begins again, after an outage.
type chunkTry struct {
	prover     proof.Prover
	proverSize int64           // what the prover has taken from the account
	epochs     []*pendingEpoch // settled or not; those that it gives up are cut off the end
	deliveries chan *delivery
	asked      []*delivery
	hedge      *fetch.Hedge
	began      time.Time
	othersTook time.Duration // until the last whole answer of a server that is not doubted
	late       bool          // the first choice of servers has had its time

	previewedAt time.Time // see noteArrivals

	misleading   disperse.Set // did what fewer than four others did, and it was wrong
	missed       disperse.Set // were away when an epoch needed them
	failed       disperse.Set // have not finished an answer
	anySigned    bool
	wasTooSlow   bool         // an answer about several epochs has run out of time
	failedToRead disperse.Set // could not read all of several epochs
}

// A pendingEpoch is an assembly, and how far each server has got with it.
type pendingEpoch struct {
	*proof.Assembly
	number   uint32
	settled  *proof.SignedEpoch // nil until nothing more is to be asked
	givenUp  bool
	isProven bool // at some time it had something signed, and all of that was open

	asked, inFlight disperse.Set
	fetched         disperse.Set // have sent all that they have of it
	unfinished      disperse.Set // stopped short of that, and would send more if asked for less
	tooLong         disperse.Set // of those: sent more than one answer or one assembly may hold
	away            disperse.Set // see looksAway
	states          [disperse.Servers]chain.State
}

// A result is the epochs that a chunk has settled, which are the first few or all.
type result struct {
	epochs       []*proof.SignedEpoch
	lease        *lease
	sliced       bool
	wasTooSlow   bool         // so the other epochs are better asked for one by one
	failedToRead disperse.Set // and these servers may give them if they are

	// If there are no epochs, these say why the first epoch was given up.
	noRoom  bool
	tooLong disperse.Set
	reached [disperse.Servers]uint32 // for those in tooLong: their answers are complete below this index
}

// run settles the epochs, or as many of the first ones as it can.
func (c *chunk) run(ctx context.Context, numbers []uint32) (result, error) {
	c.wait = c.reader.gatherer.waiting.begin()
	defer c.wait.end()
	outage := &outage{statements: c.reader.statements}
	for {
		r, err := c.try(ctx, numbers)
		if err != nil || c.missed == 0 {
			return r, err
		}
		isBack := outage.awaitReturn(ctx, c.missed, c.missed&^c.failed)
		if !isBack && ctx.Err() == nil {
			return r, nil
		}
		r.lease.release()
		if ctx.Err() != nil {
			return result{}, context.Cause(ctx)
		}
		c.chunkTry = chunkTry{}
	}
}

// try is run with the servers that answer now.
func (c *chunk) try(ctx context.Context, numbers []uint32) (result, error) {
	l := c.reader
	c.prover = proof.Prover{
		Admits:         l.admission.admits,
		Cluster:        l.cluster,
		Stream:         l.stream,
		Known:          l.known.Load(),
		KeepCiphertext: l.job.KeepCiphertext,
		CheckReceipts:  l.job.CheckReceipts,
		HeadersOnly:    l.job.HeadersOnly,
		Arena:          newArena(l.weighAll(c.page, numbers) - int64(len(numbers))*epochCost),
		Room:           c.takeRoom,
	}
	for _, number := range numbers {
		e := &pendingEpoch{Assembly: c.prover.NewAssembly(number), number: number}
		if c.slice != nil {
			e.Restrict(c.slice.indexes)
		}
		c.epochs = append(c.epochs, e)
	}
	first := c.epochs[0]

	err := c.gather(ctx)
	c.finish()
	r := result{lease: &lease{account: l.account, size: c.proverSize, arena: c.prover.Arena, users: 1}}
	r.wasTooSlow = c.wasTooSlow
	r.failedToRead = c.failedToRead
	if err != nil {
		r.lease.release()
		return result{}, err
	}
	for _, e := range c.epochs {
		if l.job.HeadersOnly && e.settled != nil {
			e.settled.Offset = c.page.offsetOf(e.number)
		}
		r.epochs = append(r.epochs, e.settled)
	}
	if len(r.epochs) == 0 {
		r.lease.release()
		return result{
			wasTooSlow:   c.wasTooSlow,
			failedToRead: c.failedToRead,
			noRoom:       first.OutOfRoom || first.unfinished == 0,
			tooLong:      first.tooLong & first.unfinished,
			reached:      first.Reached,
		}, nil
	}
	return r, nil
}

func (c *chunk) takeRoom(size int) bool {
	hasRoom := c.reader.account.take(int64(size), c.limit)
	if hasRoom {
		c.proverSize += int64(size)
	}
	return hasRoom
}

// gather asks and proves until every epoch is settled or given up.
func (c *chunk) gather(ctx context.Context) error {
	if err := c.reader.gatherer.awaitScouts(ctx); err != nil {
		return err
	}
	defer c.reader.gatherer.endScouting()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c.began = time.Now()
	c.deliveries = make(chan *delivery)
	c.hedge = c.reader.gatherer.fetcher.NewHedge()
	c.askFirstChoice(ctx)
	late := c.hedge.Late()
	for {
		changed := c.page.changed.next()
		done := c.review(ctx)
		c.noteProgress()
		if done {
			return context.Cause(ctx) // after a cancellation, servers only seemed silent
		}
		c.noteArrivals()
		c.markNeedless()
		c.withdrawOverdue()
		select {
		case f := <-c.deliveries:
			c.take(f)
		case <-changed:
		case <-time.After(c.reader.gatherer.patience / looksInPatience):
			// Other hosts may have found out meanwhile that a server is not worth waiting for.
		case <-late:
			late = nil
			c.late = true
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// noteProgress has the chunk's time given back to the run, each time that a further epoch is proven.
func (c *chunk) noteProgress() {
	proven := 0
	for _, e := range c.epochs {
		if e.isProven {
			proven++
		}
	}
	if proven > c.proven {
		c.proven = proven
		c.wait.noteProof()
	}
}

// markNeedless keeps a question from being tried again once none of its epochs waits for an answer.
func (c *chunk) markNeedless() {
	isWaiting := func(e *pendingEpoch) bool { return e.settled == nil && !e.givenUp }
	for _, f := range c.asked {
		if !f.taken && !slices.ContainsFunc(f.epochs, isWaiting) {
			f.isNeedless.Store(true)
		}
	}
}

// withdrawOverdue hurries the questions that were put before the run's time was spent. Many
// of them may stand in line for one server, and each would otherwise still get a full try.
func (c *chunk) withdrawOverdue() {
	overdrawn := c.reader.overdrawn()
	for _, f := range c.asked {
		if overdrawn.Has(f.server) && time.Since(f.began) >= c.timeForHurried() {
			f.withdraw()
		}
	}
}

func (c *chunk) timeForHurried() time.Duration { return 2*c.othersTook + c.reader.gatherer.grace() }

// askFirstChoice asks the best servers for the epochs that enough of them claim.
func (c *chunk) askFirstChoice(ctx context.Context) {
	caught := c.reader.health.caughtServers()
	var holders, lacking disperse.Set
	var epochs []*pendingEpoch
	for _, e := range c.epochs {
		x := c.page.extent(e.number)
		if quorum.Believed(x.holders &^ caught) {
			holders |= x.holders
			lacking |= x.lacking
			epochs = append(epochs, e)
		}
	}
	holders &^= c.reader.health.doubted() | c.slice.barredServers()
	lacking |= c.reader.health.suspected() // what they send may have to be asked of others again
	v := c.reader.statements.view(0)
	lacking |= v.overreaching()
	for server := range c.reader.gatherer.fetcher.Choose(holders, lacking).All() {
		c.ask(ctx, server, epochs)
	}
}

func (c *chunk) ask(ctx context.Context, server int, epochs []*pendingEpoch) {
	l := c.reader
	page := c.page
	deliveries := c.deliveries
	hedge := c.hedge
	question := &wire.Fetch{
		Stream:  l.stream,
		Epochs:  chain.Range{First: epochs[0].number, Last: epochs[len(epochs)-1].number},
		Indexes: chain.Everything,
		Want:    wire.Checkpoints | wire.Headers,
	}
	if !l.job.HeadersOnly {
		question.Want |= wire.KeyShares | wire.Data
	}
	if c.checkpointsOnly {
		question.Want = wire.Checkpoints
		question.Indexes = chain.Only(0)
	}
	if c.slice != nil {
		question.Indexes = c.slice.indexes
	}
	var expected int64
	for _, e := range epochs {
		expected += l.answerSize(page.extent(e.number))
		e.asked = e.asked.With(server)
		e.inFlight = e.inFlight.With(server)
	}
	f := &delivery{
		server:   server,
		epochs:   epochs,
		question: question,
		expected: int(expected),
		isAlone:  c.isApart,
		began:    time.Now(),
		account:  l.account,
		limit:    c.limit,
	}
	if l.isHurried(server) {
		f.timeAllowed = c.timeForHurried()
	}
	c.asked = append(c.asked, f)
	asking, withdraw := context.WithCancel(ctx)
	f.withdraw = withdraw
	go func() {
		defer withdraw()
		f.run(asking, l, page, hedge)
		// Our own lack of room is nobody's fault. Whether an answer should have been
		// too long shows only beside the others. And an honest server would have made good
		// a lost connection in the try that we withdrew: to blame it could cost a later share.
		blameless := f.err == nil || f.isWithdrawn || errors.Is(f.err, errNoRoom) || errors.Is(f.err, errTooMuch)
		if !blameless && ctx.Err() == nil {
			l.challenger.waste(only(server), f.began)
		}
		select {
		case deliveries <- f:
		case <-ctx.Done():
			f.free()
		}
	}()
}

// take adds a delivery to the assemblies. Even an answer that broke off is worth
// having, since what is in it proves itself.
func (c *chunk) take(f *delivery) {
	f.taken = true
	if f.err != nil {
		c.failed = c.failed.With(f.server)
	}
	if f.err == nil && !c.reader.health.doubted().Has(f.server) {
		c.othersTook = time.Since(c.began)
	}
	for _, p := range f.pieces {
		c.addPiece(f, p)
	}
	for _, e := range f.epochs {
		e.inFlight &^= only(f.server)
		c.noteEnd(f, e)
	}
}

func (c *chunk) addPiece(f *delivery, p piece) {
	i, listed := slices.BinarySearchFunc(f.epochs, p.epoch, func(e *pendingEpoch, n uint32) int { return cmp.Compare(e.number, n) })
	e := f.epochs[min(i, len(f.epochs)-1)]
	switch {
	case e.settled != nil || e.givenUp: // it comes too late
	case !f.question.Epochs.Has(p.epoch):
		e.AddJunk(f.server)
	case !listed: // it lies between two that are wanted
	case p.checkpoint:
		e.AddCheckpoint(f.server, p.bytes, p.keyShare)
		if p.outsideGrant {
			e.AddOutsideGrant(f.server)
		}
	case c.checkpointsOnly:
		e.AddJunk(f.server)
	default:
		e.AddRun(f.server, p.bytes)
	}
}

// noteEnd works out what the end of an answer means for one of its epochs.
func (c *chunk) noteEnd(f *delivery, e *pendingEpoch) {
	server := only(f.server)
	if f.isAway {
		e.away |= server
	}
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
	if f.isPartlyUnreadable {
		c.failedToRead |= server
	}
	if errors.Is(f.err, fetch.ErrSlow) {
		c.wasTooSlow = true
	}
	if quorum.Believed(e.unfinished) {
		c.giveUp(e) // the others will do no better
	}
}

// giveUp ends the chunk before e, unless e is settled.
func (c *chunk) giveUp(e *pendingEpoch) {
	i := slices.Index(c.epochs, e)
	if i < 0 || e.settled != nil {
		return
	}
	for _, later := range c.epochs[i:] {
		later.givenUp = true
	}
	c.epochs = c.epochs[:i]
}

// review proves what has come and asks for what is missing. It reports whether
// every epoch is settled.
func (c *chunk) review(ctx context.Context) (done bool) {
	got, pending := c.page.snapshot()
	suspects := c.reader.health.suspected()
	suspectsOfRun := c.reader.gatherer.fetcher.Suspects()
	// A server that has failed to give a statement is down, and could not count among
	// the seven anyway. Like a doubted one, it is asked only for shares that are missing.
	v := c.reader.statements.view(0)
	down := disperse.Everyone &^ v.spoke &^ v.pending
	doubted := c.reader.health.doubted() | down
	// To wait for the listing of one that is out of time, and only then for its share, would be to wait twice.
	pending &^= c.reader.statements.outOfTime() | c.reader.overdrawn()
	var asks [disperse.Servers][]*pendingEpoch
	done = true
	for _, e := range c.epochs {
		if e.settled != nil {
			continue
		}
		// While the first choice has time, and would be enough, nobody else is asked.
		awaitFirstChoice := !c.late && quorum.CanRebuild(e.fetched|e.inFlight)
		if awaitFirstChoice && !quorum.CanRebuild(e.fetched) {
			done = false
			continue
		}

		e.Try(suspects|suspectsOfRun, false)
		suspects |= e.Wrong
		if !e.isProven {
			e.isProven = e.HasSigned() && !e.LacksShares()
		}
		answers := c.answersOn(e, &got, doubted)
		answers.Doubted |= c.reader.statements.notWorthWaitingFor(disperse.Everyone &^ e.Heard(answers))
		wanted := e.Wanted(answers) &^ c.slice.barredServers()
		ask := wanted &^ e.asked &^ pending
		wait := wanted & (e.inFlight | pending)
		if ask|wait == 0 || e.OutOfRoom {
			isSettled := c.settle(e, answers, wanted, suspects)
			if !isSettled {
				c.giveUp(e)
				break
			}
			suspects |= c.reader.health.suspected()
			continue
		}

		done = false
		if awaitFirstChoice && wait&e.inFlight != 0 {
			continue
		}
		// Suspects are asked last: an honest outline that is on its way may make them needless.
		if !c.late && (ask|wait)&^(suspects|suspectsOfRun) != 0 {
			ask &^= suspects | suspectsOfRun
		}
		// The doubted are asked only when everyone else has had their say, however long that takes.
		if (ask|wait)&^doubted != 0 {
			ask &^= doubted
		}
		// A listing is true only of its moment. Rather than wait for a share that is overdue,
		// ask also those who listed none: the host may have reached them since.
		if c.late && e.LacksShares() {
			ask |= disperse.Everyone &^ e.asked &^ pending &^ doubted &^ c.slice.barredServers()
		}
		if wait&pending != 0 {
			c.page.askReserve()
		}
		for server := range ask.All() {
			asks[server] = append(asks[server], e)
		}
	}
	c.reader.health.suspect(suspects)
	for server, epochs := range asks {
		if len(epochs) > 0 {
			c.ask(ctx, server, epochs)
		}
	}
	return done
}

// answersOn sums up what the servers have said of an epoch.
func (c *chunk) answersOn(e *pendingEpoch, got *listings, doubted disperse.Set) *proof.Answers {
	answers := &proof.Answers{Fetched: e.fetched, Doubted: doubted}
	for server, l := range got {
		state := e.states[server]
		if l.covers(e.number) && e.fetched.Has(server) {
			state = min(state, l.state) // either answer may be taken for a denial
		} else if l.covers(e.number) {
			state = l.state
		} else if e.asked.Has(server) {
			answers.LastIndex = chain.MaxEpochBatches
		}
		if state != chain.Starting {
			answers.Usable = answers.Usable.With(server)
		}
		if state == chain.Ready {
			answers.Ready = answers.Ready.With(server)
		}

		if h := l.at(e.number); h != nil {
			answers.LastIndex = max(answers.LastIndex, h.lastIndex)
			// A slice cannot be compared with the outline of a whole epoch.
			if !h.tooManySpans && c.slice == nil {
				answers.Outlines[server] = &h.outline
			}
			if !h.tooManySpans && c.checkpointsOnly {
				answers.Outlines[server] = checkpointsOf(&h.outline)
			}
		} else if l.covers(e.number) {
			answers.Outlines[server] = &noOutline
		}
	}
	answers.LastIndex = min(answers.LastIndex, c.lastIndex)
	return answers
}

// noOutline is that of a server which holds nothing of an epoch.
var noOutline chain.Outline

// settle closes an assembly for which nothing more can be asked. It reports false if the
// epoch has to be tried again instead, with more room or with a smaller question.
func (c *chunk) settle(e *pendingEpoch, answers *proof.Answers, wanted, suspects disperse.Set) bool {
	if e.OutOfRoom {
		return false
	}
	if wanted&e.unfinished != 0 {
		c.blame(e.tooLong)
		return false
	}
	e.Try(suspects, true)
	if e.OutOfRoom {
		return false
	}
	c.missed |= e.missed(answers, wanted)
	e.settled = e.Close(answers)
	c.slice.count(e.Assembly)
	if len(e.settled.Branches) > 0 {
		c.anySigned = true
	}

	wrong := e.Wrong | e.tooLong
	for server := range e.fetched.All() {
		outline := answers.Outlines[server]
		if outline != nil && !e.Shown(server, outline) {
			wrong = wrong.With(server)
		}
	}
	c.reader.health.suspect(wrong)
	c.blame(wrong)
	return true
}

// missed returns the servers that are away, and could give a missing share or make up the seven.
func (e *pendingEpoch) missed(answers *proof.Answers, wanted disperse.Set) disperse.Set {
	if e.away == 0 {
		return 0
	}
	heard := e.Heard(answers) & answers.Usable
	if quorum.HeardEnough(heard.Len()) {
		return e.away & wanted
	}
	return e.away
}

// blame notes who was wrong about an epoch. If four were, the host may have been.
func (c *chunk) blame(servers disperse.Set) {
	if !quorum.Believed(servers) {
		c.misleading |= servers
	}
}

// finish settles the servers' accounts, and gives back the memory that their answers took.
//
// A misleading answer is charged until now, and not only until it came. It may have come at
// once, and been full of bad signatures, which take far longer to check than to make.
func (c *chunk) finish() {
	for _, f := range c.asked {
		if !f.taken {
			continue
		}
		first := f.epochs[0]
		listed := c.page.listings[f.server].Load()
		listedInVain := !c.anySigned && first.settled != nil && listed.at(first.number) != nil
		if listedInVain {
			c.reader.challenger.waste(only(f.server), listed.began)
		} else if c.misleading.Has(f.server) {
			c.reader.challenger.waste(only(f.server), f.began)
		}
		f.free()
	}
	// Fewer than four were wrong together, so other hosts will do better to ask the rest first.
	c.reader.gatherer.fetcher.Suspect(c.misleading)
	if c.prover.Known != nil {
		c.reader.known.Store(c.prover.Known)
	}
}
