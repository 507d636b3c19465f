package repair

import (
	"context"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// A pollResult is what one peer has answered, or why it has not.
type pollResult[T any] struct {
	peer   int
	answer T
	err    error
}

// poll asks peers side by side, and returns their answers. It waits for enough of them
// until ctx ends, but for the rest only a moment longer, since those may be liars who stall.
// Ask must return once its context ends.
func poll[T any](ctx context.Context, peers disperse.Set, enough int, ask func(context.Context, int) (T, error)) (answers [disperse.Servers]T, answered disperse.Set) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan pollResult[T], disperse.Servers)
	for peer := range peers.All() {
		go func() {
			answer, err := ask(ctx, peer)
			results <- pollResult[T]{peer: peer, answer: answer, err: err}
		}()
	}

	for range peers.Len() {
		result := <-results
		if result.err != nil {
			continue
		}
		answers[result.peer] = result.answer
		answered = answered.With(result.peer)
		if answered.Len() == enough {
			cutOff := time.AfterFunc(stragglers, cancel)
			defer cutOff.Stop()
		}
	}
	return answers, answered
}
