package repair

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardwitness/shardwitness/internal/protocol/catchup"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// A visit does one page of one stream's pass: it asks the peers what they hold of those
// epochs, and fetches whatever four of them have and this server lacks. Thousands run at
// once, and the fetcher packs what they ask into few questions.
type visit struct {
	repairer *Repairer
	order    *catchup.Visit
	pass     *catchup.Pass
	stream   chain.Stream
	memory   *memory
	stored   *tally
	// unbrought is nil unless the server may have lost votes of this stream.
	unbrought *unbrought
}

// A tally counts the entries that a visit has stored. The tracker hears of those only when the
// visit ends, and thousands are under way, so the status would otherwise be far out of date.
type tally struct {
	entries atomic.Uint64
	ofRound *roundsTally
}

// A roundsTally sums up the tallies of all visits of a round, and of those that are under way.
type roundsTally struct{ inAll, underWay atomic.Uint64 }

func (t *tally) add(entries uint64) {
	t.entries.Add(entries)
	t.ofRound.underWay.Add(entries)
	t.ofRound.inAll.Add(entries)
}

// takeBack is for a visit that has ended.
func (t *tally) takeBack() { t.ofRound.underWay.Add(-t.entries.Load()) }

type endedVisit struct {
	event  catchup.VisitEnded
	stored *tally
}

func (r *Repairer) visit(ctx context.Context, order *catchup.Visit, stored *tally) catchup.VisitEnded {
	v := &visit{repairer: r, order: order, pass: order.Pass, stream: order.Pass.Stream, memory: r.firstTries, stored: stored}
	if r.mayLackVotesOf(v.stream) {
		v.unbrought = new(unbrought)
	}
	if v.isRetry() {
		v.memory = r.retries
	}
	outcome, err := v.run(ctx)
	if err != nil {
		r.log.Debug("cannot repair just now", "stream", v.stream, "error", err)
		outcome = catchup.OwnFault
	}
	if errors.Is(err, ErrHeldBack) {
		outcome = catchup.HeldBack
	}
	return catchup.VisitEnded{Visit: order, Outcome: outcome}
}

func (v *visit) isRetry() bool { return v.order.Failures > 0 }

// patience is how long the visit waits for overdue peers that it cannot do without. It is
// short at first, because those may be liars. It grows, because they may also be honest,
// and the only holders.
func (v *visit) patience() time.Duration {
	const mostDoublings = 8
	return min(firstPatience<<min(v.order.Failures, mostDoublings), longestPatience)
}

// run returns an error only for a fault of this server's own.
func (v *visit) run(ctx context.Context) (catchup.Outcome, error) {
	if err := v.giveWay(ctx); err != nil {
		return 0, err
	}
	own, err := v.compare()
	if err != nil {
		return 0, err
	}
	page, found := v.pass.NextPage(own)
	if !found {
		return catchup.Finished, nil
	}

	page, endPage := v.choosePage(page)
	result, err := v.doPage(ctx, page)
	if err != nil {
		return 0, err
	}
	endPage(result)
	own, err = v.compare()
	if err != nil {
		return 0, err
	}
	_, found = v.pass.NextPage(own)
	if !found {
		return catchup.Finished, nil
	}
	return catchup.Continued, nil
}

// choosePage returns the oldest page, or one that is more pressing, and what records the try at it.
func (v *visit) choosePage(oldest chain.Range) (page chain.Range, endPage func(catchup.Page)) {
	holder := v.repairer.holder
	page, found := v.pass.NextLostPage(func(epochs chain.Range) (uint32, bool) { return holder.FirstLost(v.stream, epochs) })
	if found {
		return page, v.pass.EndLostPage
	}
	// A thief's flood must not take the last room from what the true host has saved before it.
	page, found = v.pass.NextNewestPage()
	if found && !v.isRetry() && !holder.IsShortOfRoom() {
		return page, v.pass.EndNewestPage
	}
	return oldest, v.pass.EndPage
}

// compare brings the pass up to date with the store, and returns the store's stretches.
func (v *visit) compare() ([]chain.Stretch, error) {
	holder := v.repairer.holder
	own, err := v.repairer.holdings(v.stream)
	if err != nil {
		return nil, err
	}
	hasFourDoubters := v.pass.Doubters(chain.Everything).Len() >= disperse.Needed
	if hasFourDoubters {
		v.repairer.letReadTheDisk(v.stream, own)
	}
	v.pass.Compare(own)
	holder.PayForComparing(len(own.Stretches) + disperse.Servers)
	return own.Stretches, nil
}

// letReadTheDisk makes a comparison exact where memory does not suffice.
func (r *Repairer) letReadTheDisk(stream chain.Stream, own *catchup.Holdings) {
	holder := r.holder
	own.Holds = func(epoch uint32, span *chain.Span) bool {
		if holder.Remembers(stream, epoch, span) {
			return true
		}
		lacking, err := holder.Lacking(stream, &chain.Outline{Epoch: epoch, Spans: []chain.Span{*span}})
		return err == nil && len(lacking.Possible) == 0
	}
}

func (v *visit) doPage(ctx context.Context, page chain.Range) (catchup.Page, error) {
	holder := v.repairer.holder
	if err := holder.CheckRoom(v.stream, v.order.Refill.Overlaps(page)); err != nil {
		return catchup.Page{}, err
	}
	outlines, release, err := v.askOutlines(ctx, page)
	if err != nil {
		return catchup.Page{}, err
	}
	defer release()
	fetches := v.planFetches(outlines)
	if err := v.runFetches(ctx, fetches); err != nil {
		return catchup.Page{}, err
	}

	own, err := holder.Stretches(v.stream)
	if err != nil {
		return catchup.Page{}, err
	}
	result := catchup.Page{
		Epochs:       outlines.page,
		WasEmpty:     outlines.holders().Len() < disperse.Needed,
		IsConclusive: outlines.answered == outlines.asked,
	}
	for _, f := range fetches {
		result.Fetched = result.Fetched || f.kept > 0
		if f.wasPutOff {
			result.Epochs.Last = min(result.Epochs.Last, f.epoch-1) // it follows one that has failed
		}
		// A failure shows that an epoch was never saved only if everybody who was asked has
		// answered, and if this server has had a place for all that passed the checks.
		if f.unanswered != 0 || f.wasCrowdedOut {
			result.IsConclusive = false
		}
		for peer, outline := range f.outlines {
			if outline != nil && len(f.lacks[peer].Possible) == 0 {
				v.pass.Clear(peer, f.epoch, own)
			}
		}
	}
	// What has failed for good is excused (R24), so it must not be forgotten that it was agreed.
	if result.IsConclusive && v.unbrought != nil {
		if err := v.repairer.copyVotesOf(v.stream, v.unbrought); err != nil {
			return catchup.Page{}, err
		}
	}
	for peer := range outlines.answered.All() {
		v.pass.ClearAbsent(peer, outlines.absent(peer))
	}
	return result, nil
}

// planFetches sorts the peers' outlines by epoch, oldest first.
func (v *visit) planFetches(outlines *pageOutlines) []*epochFetch {
	byEpoch := map[uint32]*epochFetch{}
	for peer := range outlines.answered.All() {
		for _, outline := range outlines.of[peer] {
			if !outlines.page.Has(outline.Epoch) {
				continue
			}
			f := byEpoch[outline.Epoch]
			if f == nil {
				f = &epochFetch{visit: v, epoch: outline.Epoch}
				byEpoch[outline.Epoch] = f
			}
			f.receivedTimes = append(f.receivedTimes, outline.Received)
			f.fresh[peer] = outline
			f.outlines[peer] = outline
			listed := v.pass.Listed(peer, outline.Epoch)
			if listed != nil {
				f.outlines[peer] = listed
			}
		}
	}
	inOrder := func(a, b *epochFetch) int { return cmp.Compare(a.epoch, b.epoch) }
	return slices.SortedFunc(maps.Values(byEpoch), inOrder)
}

// runFetches fetches the epochs of a page side by side.
func (v *visit) runFetches(ctx context.Context, fetches []*epochFetch) error {
	// The work passes to the goroutines that are started here, and this one only waits.
	workload := &v.repairer.workload
	workload.stop()
	defer workload.start()

	var group errgroup.Group
	places := newWindow(v.memory.window, len(fetches))
	for i, f := range fetches {
		f.place = places[i]
		// Taking this first bounds the goroutines of all visits together.
		if err := v.memory.epochs.Acquire(ctx, 1); err != nil {
			return errors.Join(err, group.Wait())
		}
		workload.start()
		group.Go(func() error {
			defer workload.stop()
			defer v.memory.epochs.Release(1)
			err := f.run(ctx)
			f.place.leave(len(f.wanted) > 0)
			if errors.Is(err, errPutOff) {
				f.wasPutOff = true
				return nil
			}
			return err
		})
	}
	return group.Wait()
}
