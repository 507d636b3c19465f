package repair

import (
	"context"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// poll asks peers side by side, and returns the answers of all that answer soon
// after the first enough have, or of all that answer before ctx ends.
func poll[T any](ctx context.Context, peers disperse.Set, enough int, ask func(context.Context, int) (T, error)) (answers [disperse.Servers]T, answered disperse.Set) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		peer   int
		answer T
		err    error
	}
	results := make(chan result, disperse.Servers)
	for peer := range peers.All() {
		go func() {
			answer, err := ask(ctx, peer)
			results <- result{peer, answer, err}
		}()
	}
	for range peers.Len() {
		r := <-results
		if r.err != nil {
			continue
		}
		answers[r.peer], answered = r.answer, answered.With(r.peer)
		if answered.Len() == enough {
			defer time.AfterFunc(stragglers, cancel).Stop()
		}
	}
	return answers, answered
}
