package gather

import (
	"context"
	"sync/atomic"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// Stragglers counts the answers that nobody waits for any more, and that may
// still come in. The only way to cancel a question is to hang up, and over many
// short rebuilds the handshakes with each one's slowest three would cost more
// than their answers.
type Stragglers [disperse.Servers]atomic.Int32

// allow returns the context for a question. It outlasts ctx for a moment if the
// answer has no share data and there is room.
func (s *Stragglers) allow(ctx context.Context, server int, question wire.Message) (context.Context, context.CancelCauseFunc) {
	if fetch, ok := question.(*wire.Fetch); s == nil || ctx.Err() != nil || ok && fetch.Parts&wire.Data != 0 {
		return context.WithCancelCause(ctx)
	}
	longer, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
	stop := context.AfterFunc(ctx, func() {
		defer s[server].Add(-1)
		if s[server].Add(1) <= maxStragglers {
			sleep(longer, stragglerGrace)
		}
		cancel(context.Cause(ctx))
	})
	return longer, func(cause error) {
		stop()
		cancel(cause)
	}
}
