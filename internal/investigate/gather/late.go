package gather

import (
	"context"
	"sync/atomic"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// LateAnswers counts the answers that nobody waits for any more, and that may
// still come in. The only way to cancel a question is to hang up, and over many
// short rebuilds the handshakes with each one's slowest three would cost more
// than their answers.
type LateAnswers [disperse.Servers]atomic.Int32

// allow returns the context for a question. It outlasts ctx for a moment if the
// answer has no share data and there is room.
func (s *LateAnswers) allow(ctx context.Context, server int, question wire.Message) (context.Context, context.CancelCauseFunc) {
	fetch, isFetch := question.(*wire.Fetch)
	hasData := isFetch && fetch.Want&wire.Data != 0
	if s == nil || ctx.Err() != nil || hasData {
		return context.WithCancelCause(ctx)
	}
	longer, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
	stop := context.AfterFunc(ctx, func() {
		waiting := s[server].Add(1)
		defer s[server].Add(-1)
		if waiting <= maxLateAnswers {
			sleep(longer, lateAnswerGrace)
		}
		cancel(context.Cause(ctx))
	})
	return longer, func(cause error) {
		stop()
		cancel(cause)
	}
}
