package cutting

import (
	"context"
	"fmt"
	"iter"
	"time"

	"github.com/shardwitness/shardwitness/internal/census"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
)

// A panel is the servers that are still being asked. One that fails a round is not asked
// again, so that each liar can waste our patience only once.
type panel struct {
	patience  time.Duration
	answering disperse.Set
	faults    expiry.Faults
}

func newPanel(patience time.Duration) *panel {
	return &panel{patience: patience, answering: disperse.Everyone}
}

// A task is one server's part of a round. It calls heard whenever the server gets on with it.
type task func(ctx context.Context, server int, heard func()) error

// round runs a task for each server at once, and returns when all have ended.
//
// How long honest servers take depends on how much they hold, so a round has no fixed limit.
// But at most three can drag it out on purpose. Once no more than three are left, they get
// as long again as the others took, and at least our patience.
func (p *panel) round(ctx context.Context, run task) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	began := time.Now()

	var limit *time.Timer
	running := p.answering.Len()
	limitTheLast := func() {
		if running == disperse.Liars {
			grace := max(p.patience, time.Since(began))
			tooSlow := fmt.Errorf("no whole answer within %s after the others", grace.Round(time.Second))
			limit = time.AfterFunc(grace, func() { cancel(tooSlow) })
		}
	}
	ask := func(ctx context.Context, server int) (struct{}, error) {
		return struct{}{}, p.untilSilent(ctx, server, run)
	}

	limitTheLast()
	for reply := range census.Replies(ctx, p.answering, ask) {
		if reply.Err != nil {
			p.faults.Note(reply.Server, reply.Err)
			p.answering = p.answering.Without(reply.Server)
		}
		running--
		limitTheLast()
	}
	if limit != nil {
		limit.Stop()
	}
}

// inParts is a round that has a step for each part of some orders or lives, and returns the panel's faults.
// A server gets its parts one after another, and none after one that has failed.
func inParts[Part any](ctx context.Context, p *panel, parts iter.Seq[Part], step func(ctx context.Context, server int, part Part) error) expiry.Faults {
	p.round(ctx, func(ctx context.Context, server int, heard func()) error {
		for part := range parts {
			if err := step(ctx, server, part); err != nil {
				return err
			}
			heard()
		}
		return nil
	})
	return p.faults
}

// untilSilent runs a task, and ends it if the server is not heard for as long as our patience.
func (p *panel) untilSilent(ctx context.Context, server int, run task) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(p.patience, func() { cancel(fmt.Errorf("no answer within %s", p.patience)) })
	defer silence.Stop()
	return run(ctx, server, func() { silence.Reset(p.patience) })
}
