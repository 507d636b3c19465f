package server

import (
	"context"
	"sync/atomic"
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

// R28. A starved server seems to pause all the time.
func TestPausesCauseNoCallsUntilAKeyShareIsAskedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var rounds atomic.Int32
		w := newNewsWatch(func(context.Context) { rounds.Add(1) })
		go w.run(t.Context())
		for range 10 {
			time.Sleep(time.Second)
			w.mu.Lock()
			w.lastRan = w.lastRan.Add(-2 * longestHeartbeat)
			w.mu.Unlock()
		}
		time.Sleep(time.Second)
		if rounds.Load() != 1 {
			t.Errorf("there have been %d rounds, and only that of the start is needed", rounds.Load())
		}
		if err := w.await(t.Context()); err != nil || rounds.Load() != 2 {
			t.Errorf("a key share is given after %d rounds: %v", rounds.Load(), err)
		}
	})
}
