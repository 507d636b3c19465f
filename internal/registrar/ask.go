package registrar

import (
	"context"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// shortGrace is how long a slow liar can hold up each step. Only a notice that has failed once waits for longer.
const shortGrace = 200 * time.Millisecond

// askAll asks all servers at once, and returns their good answers and the last failure.
// Once the answers are enough, the other servers get only the time of grace.
func askAll[Answer any](ctx context.Context, ask func(context.Context, int) (Answer, error), areEnough func([]Answer) bool, grace time.Duration) (answers []Answer, failure error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		answer Answer
		err    error
	}
	outcomes := make(chan outcome)
	for server := range disperse.Servers {
		go func() {
			answer, err := ask(ctx, server)
			outcomes <- outcome{answer, err}
		}()
	}
	for range disperse.Servers {
		next := <-outcomes
		if next.err != nil {
			failure = next.err
			continue
		}
		answers = append(answers, next.answer)
		if areEnough(answers) {
			giveUp := time.AfterFunc(grace, cancel)
			defer giveUp.Stop()
		}
	}
	return answers, failure
}
