package gather

import (
	"context"
	"slices"

	"github.com/shardwitness/shardwitness/internal/census"
	"github.com/shardwitness/shardwitness/internal/fetch"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// markHeld is given the lives whose whole cut a hold contests. It marks those that four servers have kept (R33).
// A server that has suspended such a cut lists only the cut, so it takes a statement to tell.
func (u *streamUnion) markHeld(ctx context.Context, lives []chain.Stream) {
	if len(lives) == 0 || u.namesOnly {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, u.gatherer.patience)
	defer cancel()
	ask := func(ctx context.Context, server int) ([]bool, error) {
		return u.askWhichAreKept(ctx, server, lives), nil
	}

	keepers := make([]disperse.Set, len(lives))
	left := disperse.Servers
	for reply := range census.Replies(ctx, disperse.Everyone, ask) {
		left--
		for i, keeps := range reply.Answer {
			if keeps {
				keepers[i] = keepers[i].With(reply.Server)
			}
		}
		isUndecided := func(s disperse.Set) bool { return !quorum.Believed(s) && s.Len()+left >= disperse.Needed }
		if !slices.ContainsFunc(keepers, isUndecided) {
			break
		}
	}
	for i, life := range lives {
		end := u.ends[life]
		end.IsHeld = quorum.Believed(keepers[i])
		u.ends[life] = end
	}
}

// askWhichAreKept reports for each life whether a server states that it has some of its epochs.
func (u *streamUnion) askWhichAreKept(ctx context.Context, server int, lives []chain.Stream) []bool {
	keeps := make([]bool, len(lives))
	requests := make([]fetch.Request, len(lives))
	for i, life := range lives {
		question := &wire.AskStatement{Question: chain.Question{Host: life.Host, Window: chain.Whole}}
		requests[i] = fetch.Request{Server: server, Part: question, Each: func(f wire.Frame) error {
			var m wire.Statement
			if err := f.Decode(&m); err != nil {
				return err
			}
			keeps[i] = slices.ContainsFunc(m.Lives, func(l chain.Life) bool { return l.Life == life.Life && l.Epochs.Last > 0 })
			return wire.ErrEnough
		}}
	}
	for some := range slices.Chunk(requests, showsAtOnce) {
		u.gatherer.fetcher.AskAll(ctx, some) // a server that fails keeps nothing that could be rebuilt now
	}
	return keeps
}
