package tail

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/proof"
	"github.com/shardwitness/shardwitness/internal/protocol/verdict"
	"github.com/shardwitness/shardwitness/rebuild"
)

// A life belongs to the goroutine that is reading it.
type life struct {
	stream   chain.Stream
	since    time.Time // see cursor.startOf
	follower *verdict.Follower
	early    takenEarly      // by an earlier run
	beyond   rebuild.Verdict // of what the last rebuild has found beyond the mark

	unlocked  *proof.Unlocked // the last checkpoint that was extended, or nil
	shareSize int             // of a batch, in the last extension
}

func (t *Tail) newLife(stream chain.Stream) *life {
	mark, since := t.cursor.startOf(stream)
	return &life{stream: stream, since: since, follower: verdict.NewFollower(mark), early: t.cursor.earlyOf(stream), shareSize: usualShare}
}

func (l *life) position() chain.Position {
	mark := l.follower.Mark()
	return mark.Position()
}

// rebuild tells all of a life that a rebuild proves, up to the first hole that may still fill.
func (t *Tail) rebuild(ctx context.Context, l *life, isLast bool) error {
	t.rebuildsAhead.Add(1)
	defer t.rebuildsAhead.Add(-1)
	select {
	case t.rebuilds <- struct{}{}:
		defer func() { <-t.rebuilds }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}

	w := t.newWriter(ctx)
	w.listenTo(l)
	for mustRepeat := true; mustRepeat; {
		// One rebuild alone would take memory that it need not share with those that come later.
		among := min(max(int(t.rebuildsAhead.Load()), leastAmong), rebuildsAtOnce)
		report, err := t.config.Investigator.Follow(ctx, l.stream, l.since, among, l.follower)
		if errors.Is(err, rebuild.ErrUnknownHost) {
			report, err = new(rebuild.Report), nil // nothing of it has been saved
		}
		if err == nil {
			l.beyond, mustRepeat, err = l.follower.Conclude(report, isLast)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", l.stream.Host, err)
		}
	}
	return w.flush()
}
