package gather

import (
	"context"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/proof"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
)

// This file uses the wait for signed ends to fetch and prove the first epochs.
//
// R35 needs one thing of the order: that no server is taken to lack something, unless it has said so after
// the signed ends came. So a head start decides nothing. The walk still begins after the wait, and has
// every epoch listed anew. It takes an early epoch only if that is whole, and if seven of the new outlines
// name its last batch and nothing else. A new reading could end with just that, since those seven would
// have been heard (R18). Any other epoch is read again, as if there had been no head start.

// A headStart is the chunks of one life that were begun before its walk. A nil one has none.
type headStart struct {
	life    uint32
	cancel  context.CancelFunc
	planned chan struct{} // closed once tasks is set
	tasks   []*task       // in order, less those that a sweep has taken
}

// beginHeadStart returns nil if there is nothing to gain. Among many jobs, the others keep the cores busy.
func (g *gathering) beginHeadStart(ctx context.Context, v *view) *headStart {
	life, epochs := g.firstEpochsToRead(v)
	if life == 0 || g.job.Among > 1 || g.job.HeadersOnly || !v.isEnough() {
		return nil
	}
	reader := g.newLifeReader(life)
	h := &headStart{life: life, planned: make(chan struct{})}
	ctx, h.cancel = context.WithCancel(ctx)
	go func() {
		defer close(h.planned)
		// Usually nobody is late, and the epochs need not be listed twice.
		if sleep(ctx, leastWorthAHeadStart) == nil {
			h.tasks = reader.beginAgreedEpochs(ctx, epochs)
		}
	}()
	return h
}

// firstEpochsToRead guesses where the first long walk will go. The life is 0 if there will be none.
func (g *gathering) firstEpochsToRead(v *view) (life uint32, epochs chain.Range) {
	for life := v.nextLife(0); life != 0; life = v.nextLife(life) {
		isAskedFor := g.job.Life == 0 || g.job.Life == life
		if !isAskedFor || !quorum.Believed(v.holders(life)) {
			continue
		}
		stretches := v.where(life, touched, quorum.Believed)
		if len(stretches) == 0 {
			continue
		}
		first := max(stretches[0].First-1, v.cuts.firstKept(life), 1)
		return life, chain.Range{First: first, Last: min(stretches[0].Last+1, first+pageWidth-1)}
	}
	return 0, chain.Range{}
}

// beginAgreedEpochs starts as much as a sweep would work ahead, of the epochs that seven servers
// list alike and as closed. Four of those are honest, so the chunks wait for no liar.
func (l *lifeReader) beginAgreedEpochs(ctx context.Context, epochs chain.Range) (tasks []*task) {
	p, err := l.makePage(ctx, epochs, pageWidth)
	if err != nil || len(p.listed) == 0 {
		return nil
	}
	// The last epoch may still be growing, so nobody is waited for on its account.
	l.awaitAgreement(ctx, p, p.listed[:len(p.listed)-1])
	numbers := slices.DeleteFunc(slices.Clone(p.listed), func(epoch uint32) bool {
		span := p.agreedSpan(epoch)
		return span == nil || span.End == chain.More
	})

	s := &sweep{reader: l, lastIndex: chain.MaxEpochBatches}
	var weight int64
	for len(numbers) > 0 && len(tasks) < maxTasksAhead && ctx.Err() == nil {
		t := l.nextTask(p, numbers)
		weight += t.weight
		if weight > maxWorkAhead {
			break
		}
		numbers = numbers[len(t.numbers):]
		tasks = append(tasks, t)
		go s.workAhead(ctx, t)
	}
	return tasks
}

// dropUnlessUnderWay is for the end of the wait. Chunks that began after it would only compete with the walk's.
func (h *headStart) dropUnlessUnderWay() {
	if h == nil {
		return
	}
	select {
	case <-h.planned:
	default:
		h.drop()
	}
}

// drop ends the head start, and frees what no sweep has taken.
func (h *headStart) drop() {
	if h == nil {
		return
	}
	h.cancel()
	<-h.planned
	for _, t := range h.tasks {
		<-t.done
		t.lease.release()
	}
	h.tasks = nil
}

// nextTask is lifeReader.nextTask, but it cuts the epochs where the head start has.
func (h *headStart) nextTask(l *lifeReader, p *page, numbers []uint32) *task {
	if h == nil {
		return l.nextTask(p, numbers)
	}
	for _, early := range h.tasks {
		at, _ := slices.BinarySearch(numbers, early.numbers[0])
		end := min(at+len(early.numbers), len(numbers))
		if !slices.Equal(numbers[at:end], early.numbers) {
			continue
		}
		if at > 0 {
			return l.nextTask(p, numbers[:at])
		}
		return &task{page: p, numbers: early.numbers, weight: early.weight, early: early, done: make(chan struct{})}
	}
	return l.nextTask(p, numbers)
}

// handOver leaves it to a task to free its early reading, if it has one.
func (h *headStart) handOver(t *task) {
	if t.early != nil {
		h.tasks = slices.DeleteFunc(h.tasks, func(early *task) bool { return early == t.early })
	}
}

// takeEarlyReading reports whether a task's page confirms all of its early reading, which is then its result.
func (s *sweep) takeEarlyReading(ctx context.Context, t *task) bool {
	stop := context.AfterFunc(ctx, s.headStart.cancel)
	defer stop()
	s.reader.awaitAgreement(ctx, t.page, t.numbers)
	early := t.early
	<-early.done
	isConfirmed := len(early.epochs) == len(t.numbers)
	for _, e := range early.epochs {
		e.Turnout = t.page.turnoutFor(e)
		isConfirmed = isConfirmed && e.Turnout.ShowsAllSaved()
	}
	if !isConfirmed {
		early.lease.release()
		return false
	}
	t.result = early.result
	return true
}

// turnoutFor counts the servers that list all of a whole epoch, and nothing else of it. If it is not whole, none counts.
func (p *page) turnoutFor(e *proof.SignedEpoch) quorum.Turnout {
	if !isWhole(e) {
		return quorum.Turnout{}
	}
	tip, _ := e.Tip()
	all := chain.Range{Last: lastPositionOf(e).Index}
	var agreeing listings
	for server := range p.listings {
		l := p.listings[server].Load()
		h := l.at(e.Epoch)
		if h == nil || len(h.outline.Spans) != 1 {
			continue
		}
		span := &h.outline.Spans[0]
		if span.Checkpoint == e.Branches[0].Hash && span.Indexes == all && span.Tip == tip {
			agreeing[server] = l
		}
	}
	return agreeing.turnout(e.Epoch)
}
