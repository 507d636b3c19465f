package server_test

import (
	"errors"
	"io"
	"log/slog"
	"sync/atomic"
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A breakableLog counts the lines that it has taken.
type breakableLog struct {
	isBroken atomic.Bool
	lines    atomic.Int64
}

func (l *breakableLog) Write(line []byte) (int, error) {
	if l.isBroken.Load() {
		return 0, io.ErrClosedPipe
	}
	l.lines.Add(1)
	return len(line), nil
}

// R13. There are more tries than a minute has lines, so a line that was not written would come to cover the rest.
func TestAServerThatCannotLogAReadOpensNoKeyShareAndGoesOnWriting(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		var log breakableLog
		log.isBroken.Store(true)
		b.tune = func(_ int, c *server.Config) { c.ReadLogger = slog.New(slog.NewTextHandler(&log, nil)) }
		b.start(all...)
		b.ready(all...)
		h := b.Enroll("web-1", 1)
		items := epoch(h, 2, chain.Stop)
		b.write(h, all, items...)

		client := b.asInvestigator("*")
		isRefused := func(err error) bool {
			refusal, ok := errors.AsType[*wire.Error](err)
			return ok && refusal.Code == wire.CodeLater
		}
		for range 50 {
			if opened, err := b.openedEpochs(client, h.Stream(), func() {}); len(opened) > 0 || !isRefused(err) {
				t.Fatalf("a fetch has opened the epochs %v: %v", opened, err)
			}
		}
		salvager := wire.AsInvestigator(b.Investigator("*"))
		if answer, err := b.salvage(salvager, items[0].(*chain.Checkpoint)); !isRefused(err) {
			t.Fatalf("a salvage has got %+v: %v", answer, err)
		}

		log.isBroken.Store(false)
		opened, err := b.openedEpochs(client, h.Stream(), func() {})
		if err != nil || len(opened) != 1 || log.lines.Load() != 1 {
			t.Errorf("with the log back, a fetch has opened the epochs %v, and left %d lines: %v", opened, log.lines.Load(), err)
		}
	})
}
