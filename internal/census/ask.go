// Package census has what every view of the fleet needs: how the ten servers are asked, how one
// server's list of heads is read, and how a life stands (R39).
//
// The commands hosts, watch and audit, and the registrar, accept different evidence: signatures, the word
// of four servers, a chain of headers, or the word of seven. Each describes a Life by its own, and StateOf judges it.
package census

import (
	"context"
	"errors"
	"iter"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A Question is put to one server. It must return soon after ctx has ended.
type Question[Answer any] func(ctx context.Context, server int) (Answer, error)

// A Reply is one server's answer, or why it gave none.
type Reply[Answer any] struct {
	Server int
	Answer Answer
	Err    error
}

// Replies asks some servers at once, and yields their replies as they come. A loop that ends early
// hangs up on the others. No question is still running when the loop has ended.
func Replies[Answer any](ctx context.Context, servers disperse.Set, ask Question[Answer]) iter.Seq[Reply[Answer]] {
	return func(yield func(Reply[Answer]) bool) {
		var asking sync.WaitGroup
		defer asking.Wait()
		ctx, hangUp := context.WithCancel(ctx)
		defer hangUp()

		replies := make(chan Reply[Answer], servers.Len())
		for server := range servers.All() {
			asking.Go(func() {
				answer, err := ask(ctx, server)
				replies <- Reply[Answer]{server, answer, err}
			})
		}
		for range servers.Len() {
			if !yield(<-replies) {
				return
			}
		}
	}
}

// A Grace says how much longer the other servers are waited for, given how long it took to have enough answers.
// It is all the time that a slow liar can cost.
type Grace func(took time.Duration) time.Duration

// For returns a grace of a fixed length.
func For(grace time.Duration) Grace {
	return func(time.Duration) time.Duration { return grace }
}

// AsLongAgain returns a grace that suits a question whose honest answers may take any time.
func AsLongAgain(atLeast time.Duration) Grace {
	return func(took time.Duration) time.Duration { return max(took, atLeast) }
}

// Seven reports whether some answers must include an honest holder of all that was saved (R18).
func Seven[Answer any](answers []Answer) bool { return quorum.HeardEnough(len(answers)) }

// A Result is what came of asking all servers.
type Result[Answer any] struct {
	Answers     []Answer // in the order in which they came
	Failures    Failures
	LastFailure error
}

// Ask puts a question to all ten servers. Once the answers are enough, the others get only the grace.
func Ask[Answer any](ctx context.Context, ask Question[Answer], areEnough func([]Answer) bool, grace Grace) Result[Answer] {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	began := time.Now()
	var result Result[Answer]
	isInGrace := false
	for reply := range Replies(ctx, disperse.Everyone, ask) {
		if reply.Err != nil {
			result.Failures[reply.Server] = reply.Err
			result.LastFailure = reply.Err
			continue
		}
		result.Answers = append(result.Answers, reply.Answer)
		if !isInGrace && areEnough(result.Answers) {
			isInGrace = true
			limit := time.AfterFunc(grace(time.Since(began)), hangUp)
			defer limit.Stop()
		}
	}
	return result
}

// Failures says of each server why it gave no answer, or has nil.
type Failures [disperse.Servers]error

// Denial returns the commonest reason if four servers refuse the caller's identity, and otherwise nil.
// Three that say so may be liars.
func (f Failures) Denial() *wire.Error {
	var deniers disperse.Set
	var commonest *wire.Error
	reasons := map[string]int{}
	for server, err := range f {
		refusal, ok := errors.AsType[*wire.Error](err)
		if !ok || refusal.Code != wire.CodeDenied {
			continue
		}
		deniers = deniers.With(server)
		reasons[refusal.Text]++
		if commonest == nil || reasons[refusal.Text] > reasons[commonest.Text] {
			commonest = refusal
		}
	}
	if !quorum.Believed(deniers) {
		return nil
	}
	return commonest
}
