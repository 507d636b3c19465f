package repair

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardwitness/shardwitness/internal/protocol/catchup"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// A turn does one page of one stream's exam: it asks the peers what they hold of
// those epochs, and fetches whatever four of them have and this server lacks.
type turn struct {
	repairer *Repairer
	exam     *catchup.Exam
	stream   chain.Stream
	failures int // of the turns before this one

	end catchup.TurnEnded
}

func (r *Repairer) takeTurn(ctx context.Context, order *catchup.Turn) catchup.TurnEnded {
	t := &turn{repairer: r, exam: order.Exam, stream: order.Exam.Stream, failures: order.Failures}
	t.end.Turn = order
	err := t.run(ctx)
	if err != nil {
		t.end.OwnFault = true
		t.end.HeldBack = errors.Is(err, ErrHeldBack)
		r.log.Debug("cannot repair just now", "stream", t.stream, "error", err)
	}
	return t.end
}

// patience is how long the turn waits for peers that it cannot do without. It is short
// at first, because the peers that keep it waiting may be liars. It grows, because
// they may also be honest, and the only holders.
func (t *turn) patience() time.Duration {
	const mostDoublings = 8
	return min(firstPatience<<min(t.failures, mostDoublings), longestPatience)
}

// run returns an error only for a fault of this server's own.
func (t *turn) run(ctx context.Context) error {
	own, err := t.compare()
	if err != nil {
		return err
	}
	page, found := t.exam.NextPage(own)
	if found {
		if err := t.doPage(ctx, page); err != nil {
			return err
		}
		own, err = t.compare()
		if err != nil {
			return err
		}
		_, found = t.exam.NextPage(own)
	}
	t.end.Over = !found
	return nil
}

// compare brings the exam up to date with the store, and returns the store's
// stretches. Four peers have asked for it, so this comparison may read the disk.
func (t *turn) compare() ([]chain.Stretch, error) {
	holder := t.repairer.holder
	began := time.Now()
	own, err := holder.Stretches(t.stream)
	if err != nil {
		return nil, err
	}
	holds := func(epoch uint32, span *chain.Span) bool {
		lacking, err := holder.Lacking(t.stream, &chain.Outline{Epoch: epoch, Spans: []chain.Span{*span}})
		return err == nil && len(lacking) == 0
	}
	t.exam.Compare(own, holder.Keepable(t.stream), holds)
	holder.Worked(time.Since(began))
	return own, nil
}

func (t *turn) doPage(ctx context.Context, asked chain.Range) error {
	holder := t.repairer.holder
	if err := holder.CheckRoom(t.stream); err != nil {
		return err
	}
	holder.TakeTurn()
	s := t.survey(ctx, asked)
	fetches := t.planFetches(s)

	var group errgroup.Group
	group.SetLimit(epochsAtOnce)
	for _, f := range fetches {
		group.Go(func() error { return f.run(ctx) })
	}
	err := group.Wait()
	for _, f := range fetches {
		t.end.Fetched = t.end.Fetched || f.kept > 0
	}
	if err != nil {
		return err
	}

	own, err := holder.Stretches(t.stream)
	if err != nil {
		return err
	}
	// A failure shows that an epoch was never saved only if everybody who was asked has
	// answered, and if this server still has the key that it would need.
	isConclusive := s.answered == s.asked
	for _, f := range fetches {
		isConclusive = isConclusive && f.unanswered == 0 && !f.keyIsLost
		for peer, outline := range f.outlines {
			if outline != nil && len(f.lacking[peer]) == 0 {
				t.exam.Clear(peer, f.epoch, own)
			}
		}
	}
	for peer := range s.answered.All() {
		t.exam.ClearAbsent(peer, s.absent(peer))
	}
	t.end.Failed = t.exam.EndPage(s.page, isConclusive, s.holders().Len() < disperse.Needed)
	return nil
}

// planFetches sorts a survey's outlines by epoch, oldest first.
func (t *turn) planFetches(s *survey) []*epochFetch {
	byEpoch := map[uint32]*epochFetch{}
	var fetches []*epochFetch
	for peer := range s.answered.All() {
		for _, outline := range s.outlines[peer] {
			if !s.page.Has(outline.Epoch) {
				continue
			}
			f := byEpoch[outline.Epoch]
			if f == nil {
				f = &epochFetch{repairer: t.repairer, stream: t.stream, epoch: outline.Epoch, patience: t.patience(), isRetry: t.failures > 0}
				byEpoch[outline.Epoch] = f
				fetches = append(fetches, f)
			}
			f.receivedTimes = append(f.receivedTimes, outline.Received)
			f.outlines[peer] = outline
			listed := t.exam.Listed(peer, outline.Epoch)
			if listed != nil {
				f.outlines[peer] = listed
			}
		}
	}
	slices.SortFunc(fetches, func(a, b *epochFetch) int { return int(a.epoch) - int(b.epoch) })
	return fetches
}
