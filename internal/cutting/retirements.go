package cutting

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/retiring"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file asks the servers which lives have ended. Retirements take the same three steps as cuts (R50).

// AskEnds collects the servers' signed word on each life that four of them would have retired. It is as patient as Ask.
func AskEnds(ctx context.Context, client *wire.Client, patience time.Duration) (*retiring.Answers, expiry.Faults) {
	a := &asker{client: client, panel: newPanel(patience)}
	a.askTokens(ctx)
	return a.askEndsOf(ctx, a.askWhichHaveEnded(ctx))
}

// AskEndsOf is AskEnds for the given lives.
func AskEndsOf(ctx context.Context, client *wire.Client, lives []chain.Stream, patience time.Duration) (*retiring.Answers, expiry.Faults) {
	a := &asker{client: client, panel: newPanel(patience)}
	a.askTokens(ctx)
	return a.askEndsOf(ctx, lives)
}

// askEndsOf returns only answers that it has checked.
func (a *asker) askEndsOf(ctx context.Context, lives []chain.Stream) (*retiring.Answers, expiry.Faults) {
	var signed [disperse.Servers][]retiring.Answer
	faults := inParts(ctx, a.panel, slices.Chunk(lives, retiring.MaxEnds), func(ctx context.Context, server int, some []chain.Stream) error {
		var m wire.Ends
		if err := a.client.AskOne(ctx, server, &wire.AskEnds{Moment: a.moment, Lives: some}, &m); err != nil {
			return err
		}
		if err := m.Check(a.client.Cluster(), a.moment.ID()); err != nil {
			return err
		}
		if slices.ContainsFunc(m.Ends, func(e retiring.End) bool { return !slices.Contains(some, e.Stream) }) {
			return errors.New("it answers what was not asked")
		}
		signed[server] = append(signed[server], m.Answer)
		return nil
	})
	return &retiring.Answers{Moment: a.moment.ID(), Signed: slices.Concat(signed[:]...)}, faults
}

// askWhichHaveEnded returns, in order, the lives that four servers name.
func (a *asker) askWhichHaveEnded(ctx context.Context) []chain.Stream {
	var lists [disperse.Servers][]chain.Stream
	a.panel.round(ctx, func(ctx context.Context, server int, heard func()) (err error) {
		lists[server], err = a.listEnded(ctx, server, heard)
		return err
	})
	namedBy := map[chain.Stream]int{}
	for _, life := range slices.Concat(lists[:]...) {
		namedBy[life]++
	}
	maps.DeleteFunc(namedBy, func(_ chain.Stream, count int) bool { return count < disperse.Needed })
	return slices.SortedFunc(maps.Keys(namedBy), chain.Stream.Compare)
}

func (a *asker) listEnded(ctx context.Context, server int, heard func()) ([]chain.Stream, error) {
	var list []chain.Stream
	err := a.client.Ask(ctx, server, &wire.AskEnds{Moment: a.moment}, func(frame wire.Frame) error {
		var m wire.Ends
		if err := frame.Decode(&m); err != nil {
			return err
		}
		for _, end := range m.Ends {
			if len(list) == maxLives || len(list) > 0 && list[len(list)-1].Compare(end.Stream) >= 0 {
				return errors.New("it lists lives out of order, or without end")
			}
			list = append(list, end.Stream)
		}
		heard()
		return nil
	})
	return list, err
}
