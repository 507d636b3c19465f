package gather

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/proof"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
)

// An item is a signed epoch on its way out. It lasts until the function that it was passed to
// returns, unless that function keeps its lease.
type item struct {
	*proof.SignedEpoch
	lease   *lease
	swollen bool // it was read in slices
}

// signed reports false for an item that stands for epochs where nothing signed was found.
func (it item) signed() bool { return len(it.Branches) > 0 }

// A task is a chunk's place in the order. One without epochs ends its page.
type task struct {
	page    *page
	numbers []uint32
	weight  int64
	early   *task // the same epochs in a head start, or nil

	done chan struct{} // closed once the rest is set
	result
	err error
}

// A sweep passes on the signed epochs of a range in order, and works ahead on all cores.
type sweep struct {
	reader    *lifeReader
	lastIndex uint32
	headStart *headStart
	isApart   bool // see passOneByOne

	tasks     chan *task
	room      *semaphore.Weighted // for the weights of the tasks that are planned
	roomSize  int64
	pageAhead chan struct{} // holds a token while a page is planned and not yet passed on
}

func (l *lifeReader) sweep(ctx context.Context, epochs chain.Range, lastIndex uint32, each func(item) error) error {
	return l.sweepAfter(ctx, nil, epochs, lastIndex, each)
}

// sweepAfter is a sweep that takes what it can of a head start, and drops the rest.
func (l *lifeReader) sweepAfter(ctx context.Context, h *headStart, epochs chain.Range, lastIndex uint32, each func(item) error) error {
	defer h.drop()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	firstPage, err := l.listAndAwaitMemory(ctx, epochs)
	if err != nil {
		return err
	}
	tasksAhead := max(maxTasksAhead/l.account.among(), 2)
	roomSize := min(maxWorkAhead, weightFor(l.account.share))
	s := &sweep{
		reader:    l,
		lastIndex: lastIndex,
		headStart: h,
		tasks:     make(chan *task, tasksAhead),
		room:      semaphore.NewWeighted(roomSize),
		roomSize:  roomSize,
		pageAhead: make(chan struct{}, 1),
	}

	var planErr, passErr error
	go func() {
		defer close(s.tasks)
		planErr = s.plan(ctx, epochs, firstPage)
	}()
	// After an error the tasks that are under way are still waited for, to free their memory.
	for t := range s.tasks {
		<-t.done
		if passErr == nil {
			passErr = s.pass(ctx, t, each)
		}
		if passErr != nil {
			cancel()
		}
		t.lease.release()
		s.room.Release(min(t.weight, s.roomSize))
		if len(t.numbers) == 0 {
			<-s.pageAhead
		}
	}
	if passErr != nil {
		return passErr
	}
	return planErr
}

// listAndAwaitMemory is for a job that has no share of the memory yet. It lists the first few
// epochs, and waits for a share that suits them. It returns their page, unless that is of no use.
// So the round trips for statements and outlines hold no share, and many more hosts make them at once.
func (l *lifeReader) listAndAwaitMemory(ctx context.Context, epochs chain.Range) (*page, error) {
	if l.account.isOpen.Load() {
		return nil, nil
	}
	epochs.First = max(epochs.First, l.firstKept())
	if epochs.First > epochs.Last {
		return nil, l.awaitMemory(ctx, 0, 0) // all of them have expired
	}
	epochs.Last = min(epochs.Last, epochs.First+firstPageWidth-1)
	p, err := l.makePage(ctx, epochs, firstPageWidth)
	if err != nil {
		return nil, err
	}

	var total, largest, believed int64
	for _, number := range p.listed {
		x := p.extent(number)
		if quorum.Believed(x.holders) {
			weight := l.weigh(x)
			total += weight
			largest = max(largest, weight)
			believed++
		}
	}
	if err := l.awaitMemory(ctx, total/max(believed, 1), largest); err != nil {
		return nil, err
	}
	if !p.turnout.ShowsAllSaved() && time.Since(p.began) > p.took+l.gatherer.patience {
		p.close() // after so long a wait, more servers may be up
		return nil, nil
	}
	return p, nil
}

// plan has the range listed, cuts each page into tasks, and starts them as there is room.
// FirstPage may be nil.
func (s *sweep) plan(ctx context.Context, epochs chain.Range, firstPage *page) error {
	planPage := func(p *page) error {
		// An epoch is skimmed only if another follows, which can vouch for it.
		if s.reader.job.HeadersOnly && len(p.listed) > 0 {
			p.ordinary = s.reader.findOrdinary(ctx, p, epochs.Last-1)
		}
		for numbers := p.listed; len(numbers) > 0; {
			t := s.headStart.nextTask(s.reader, p, numbers)
			numbers = numbers[len(t.numbers):]
			if err := s.room.Acquire(ctx, min(t.weight, s.roomSize)); err != nil {
				return err
			}
			s.headStart.handOver(t)
			s.tasks <- t
			go s.workAhead(ctx, t)
		}

		// Listings take memory too, so no more than two pages exist at a time.
		s.pageAhead <- struct{}{}
		end := &task{page: p, done: make(chan struct{})}
		close(end.done)
		s.tasks <- end
		return nil
	}

	unlisted := epochs
	if firstPage != nil {
		if err := planPage(firstPage); err != nil {
			return err
		}
		unlisted.First = firstPage.epochs.Last + 1
	}
	return s.reader.pages(ctx, unlisted, planPage)
}

// nextTask makes a task of the first few epochs. Either all of them are skimmed, or none.
func (l *lifeReader) nextTask(p *page, numbers []uint32) *task {
	t := &task{page: p, done: make(chan struct{})}
	most := min(chunkSize, weightFor(l.account.share))
	for i, number := range numbers {
		x := p.extent(number)
		weight := l.weigh(x)
		isLikeTheFirst := x.isOrdinary == (p.ordinary[numbers[0]] != nil)
		if i > 0 && (t.weight+weight > most || !isLikeTheFirst) {
			break
		}
		t.weight += weight
		t.numbers = numbers[:i+1]
	}
	return t
}

// weigh estimates the memory that an epoch takes, as if it had no rivals.
func (l *lifeReader) weigh(x extent) int64 {
	if x.isOrdinary {
		return epochCost
	}
	weight := epochCost + int64(min(x.parts, chain.MaxEpochBatches))*batchCost
	if !l.job.HeadersOnly {
		weight += min(int64(x.entries)*l.entrySize.Load(), chain.MaxEpochBytes)
	}
	return weight
}

func (l *lifeReader) weighAll(p *page, numbers []uint32) (weight int64) {
	for _, number := range numbers {
		weight += l.weigh(p.extent(number))
	}
	return weight
}

// answerSize estimates the bytes that one server sends of an epoch.
func (l *lifeReader) answerSize(x extent) int64 {
	return checkpointSize + (l.weigh(x)-epochCost)/disperse.Needed
}

// workAhead does what it can of a task within the job's own share of the memory.
func (s *sweep) workAhead(ctx context.Context, t *task) {
	defer close(t.done)
	if t.early != nil && s.takeEarlyReading(ctx, t) {
		return
	}
	account := s.reader.account
	if account.stretch(memoryFor(t.weight) - account.share) {
		t.result, t.err = s.runChunk(ctx, t.page, t.numbers, account.share)
	}
}

func (s *sweep) runChunk(ctx context.Context, p *page, numbers []uint32, limit int64) (result, error) {
	if p.ordinary[numbers[0]] != nil {
		r, isSkimmed, err := s.skim(ctx, p, numbers, limit)
		if isSkimmed || err != nil {
			return r, err
		}
	}
	c := &chunk{reader: s.reader, page: p, lastIndex: s.lastIndex, limit: limit, isApart: s.isApart}
	r, err := c.run(ctx, numbers)
	var entries, bytes int
	for _, e := range r.epochs {
		_, n, size := e.Opened()
		entries += n
		bytes += size
	}
	if entries > 0 && !s.reader.job.HeadersOnly {
		entrySize := int64(bytes/entries + proof.EntrySize)
		s.reader.entrySize.Store(entrySize)
		s.reader.account.memory.learn(entrySize)
	}
	return r, err
}

// pass hands on a task's epochs, and does now what could not be done ahead.
func (s *sweep) pass(ctx context.Context, t *task, each func(item) error) error {
	if len(t.numbers) == 0 {
		return s.endPage(t.page, each)
	}
	if t.err != nil {
		return t.err
	}
	if err := t.page.passOn(t.result, each); err != nil {
		return err
	}
	rest := t.numbers[len(t.epochs):]
	mayReadTheRest := t.failedToRead &^ s.reader.health.exhaustedServers()
	isBetterApart := t.wasTooSlow || mayReadTheRest != 0
	t.lease.release()
	t.result = result{}

	if isBetterApart {
		return s.passOneByOne(ctx, t.page, rest, each)
	}
	for len(rest) > 0 {
		r, err := s.workNow(ctx, t.page, rest)
		if err != nil {
			return err
		}
		err = t.page.passOn(r, each)
		r.lease.release()
		if err != nil {
			return err
		}
		rest = rest[len(r.epochs):]
	}
	s.reader.account.repayIfPossible()
	return nil
}

// passOneByOne is for epochs that a server could not answer about together. A thief may have made any
// of them slow, so each gets a question and a full try of its own. A few of those run side by side.
func (s *sweep) passOneByOne(ctx context.Context, p *page, numbers []uint32, each func(item) error) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	apart := &sweep{reader: s.reader, lastIndex: s.lastIndex, isApart: true}
	for group := range slices.Chunk(numbers, slowEpochsAtOnce) {
		var tasks []*task
		for i := range group {
			t := s.reader.nextTask(p, group[i:i+1])
			tasks = append(tasks, t)
			go apart.workAhead(ctx, t)
		}
		for _, t := range tasks {
			<-t.done
			if err == nil {
				err = apart.pass(ctx, t, each)
			}
			if err != nil {
				cancel()
			}
			t.lease.release()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (p *page) passOn(r result, each func(item) error) error {
	for _, e := range r.epochs {
		e.Turnout = e.Turnout.Min(p.turnout)
		it := item{SignedEpoch: e, lease: r.lease, swollen: r.sliced}
		if it.signed() {
			p.anySigned = true
		}
		if err := each(it); err != nil {
			return err
		}
	}
	return nil
}

// endPage passes on the turnout for the epochs of a page that nobody listed.
func (s *sweep) endPage(p *page, each func(item) error) error {
	p.close()
	if !p.anySigned {
		// Liars can list epochs that do not exist up to the last that they claim.
		s.reader.challenger.challengeAll(p.listers())
		s.reader.chargeForEmptyPage(p)
	}
	return each(item{SignedEpoch: &proof.SignedEpoch{Turnout: p.turnout}})
}

// workNow settles at least the first of some epochs. Everything waits for it, so it
// borrows the memory that it needs, and then asks for less and less at a time.
func (s *sweep) workNow(ctx context.Context, p *page, numbers []uint32) (result, error) {
	return s.reader.account.inTurn(ctx, func(isShort bool) (result, error) { return s.workWithLoans(ctx, p, numbers, isShort) })
}

func (s *sweep) workWithLoans(ctx context.Context, p *page, numbers []uint32, isShortTurn bool) (result, error) {
	account := s.reader.account
	t := s.reader.nextTask(p, numbers)
	numbers = t.numbers
	for loan := loanFor(t.weight); ; {
		if err := account.borrow(ctx, loan); err != nil {
			return result{}, err
		}
		turn, endTurn := account.beginTurn(ctx, isShortTurn)
		r, err := s.runChunk(turn, p, numbers, account.limit())
		endTurn()
		switch {
		case err != nil || len(r.epochs) > 0:
			return r, err
		case len(numbers) > 1:
			numbers = numbers[:1]
		case r.noRoom && account.loan < largestLoan:
			loan = account.loan + 1
		default:
			if err := account.borrow(ctx, largestLoan); err != nil {
				return result{}, err
			}
			return s.reader.readInSlices(ctx, p, numbers[0], s.lastIndex)
		}
	}
}
