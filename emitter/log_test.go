package emitter_test

import (
	"context"
	"log/slog"
	"testing"
	"time"
)

// A blockingLog blocks at the message of a renewal until it is released.
type blockingLog struct {
	renewalWatch
	released chan struct{}
}

func (l *blockingLog) Handle(ctx context.Context, record slog.Record) error {
	l.renewalWatch.Handle(ctx, record)
	if l.hasSeen.Load() {
		<-l.released
	}
	return nil
}

// A renewal is logged by a goroutine that sealing depends on.
func TestALoggerThatBlocksHoldsNothingUp(t *testing.T) {
	byEachRoute(t, func(w *relayedWorld, _ func()) {
		w.startServers()
		log := &blockingLog{renewalWatch: renewalWatch{Handler: slog.DiscardHandler}, released: make(chan struct{})}
		defer close(log.released)
		config := w.hostsConfig()
		config.Logger = slog.New(log)
		e := w.open(config)
		w.enrollUntil("a", time.Now().Add(24*time.Hour))
		eventually(w.t, "the renewal", log.hasSeen.Load)

		closed := make(chan error, 1)
		go func() {
			e.Hosts()[0].AppendWait(w.ctx, []byte("while the log blocks"))
			closed <- e.Close(w.ctx)
		}()
		eventually(w.t, "the end of Close", func() bool { return len(closed) > 0 })
		check(w.t, <-closed)
		if got, _ := w.rebuild("a"); len(got) != 1 {
			w.t.Errorf("rebuilt %q", got)
		}
	})
}
