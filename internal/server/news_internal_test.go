package server

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
)

// R16, R28. Too few peers answer, so each round takes all its time. The server is paused late in each.
func TestAnOftenPausedServerGivesKeySharesWithinARebuildsPatience(t *testing.T) {
	const rebuildsPatience = 10 * time.Second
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
	knownbug.Expect(t, "a key share waits for longer than a rebuild does", func(t testing.TB) {
		// The question has had a round of its own before, in hearNews.
		if total := newsPatience + waited; total >= rebuildsPatience {
			t.Errorf("it waits for %v", total)
		}
	})
}
