package server

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/wire"
)

// R16, R28. Too few peers answer, so each round takes all its time. The server is paused late in each.
func TestAnOftenPausedServerGivesKeySharesWithinARebuildsPatience(t *testing.T) {
	var waited time.Duration
	synctest.Test(t, func(t *testing.T) {
		var w *newsWatch
		w = newNewsWatch(func(ctx context.Context) {
			select {
			case <-ctx.Done():
			case <-time.After(newsPatience):
				w.mu.Lock()
				defer w.mu.Unlock()
				w.lastRan = w.lastRan.Add(-2 * longestHeartbeat)
			}
		})
		go w.run(t.Context())

		began := time.Now()
		if err := w.await(t.Context()); err != nil {
			t.Fatal(err)
		}
		waited = time.Since(began)
	})
	// The question has had a round of its own before, in hearNews. A rebuild adds its patience to this limit.
	if total := newsPatience + waited; total > wire.LongestWaitForNews {
		t.Errorf("it waits for %v", total)
	}
}
