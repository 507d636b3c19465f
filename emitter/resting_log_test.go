package emitter_test

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/host/input"
	"github.com/shardwitness/shardwitness/rebuild"
)

// follow plays one run of host a, which follows a log from a second before meanwhile until a second after it.
func (w *world) follow(log string, meanwhile func()) {
	inputs := must(input.Open(input.Config{Follow: []string{log}, Logger: slog.New(slog.DiscardHandler)}))(w.t)
	defer inputs.Close()
	e := w.open(w.config("a"))
	running, stop := context.WithCancel(w.ctx)
	defer stop()
	ended := make(chan error, 1)
	go func() { ended <- inputs.Run(running, w.ctx, e) }()
	time.Sleep(time.Second)
	meanwhile()
	time.Sleep(time.Second)
	stop()
	check(w.t, <-ended)
	check(w.t, e.Close(w.ctx))
}

// Promise 27. A rotated file stands still through a whole run, and is rewritten during the next stop.
func TestAnAuditFindsARewrittenLogThatStoodStillThroughARun(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		w := up(t, "a")
		log := filepath.Join(t.TempDir(), "app.log")
		rotated := log + ".1"
		write := func(path, text string) {
			check(t, os.WriteFile(path, []byte(text), 0o600))
			check(t, os.Chtimes(path, time.Now(), time.Now()))
		}
		write(log, "old 1\nold 2\n")
		w.follow(log, func() {
			check(t, os.Rename(log, rotated))
			write(log, "next\n")
			time.Sleep(10 * time.Second)
		})
		w.follow(log, func() { time.Sleep(4 * time.Minute) })
		stopped := time.Now()
		write(rotated, "new 1\nnew 2\n")
		w.follow(log, func() {})

		isCut := func(f rebuild.Finding) bool { return f.Trouble == rebuild.SourceCut }
		if whole := w.window(time.Time{}, time.Time{}); !slices.ContainsFunc(whole.Findings, isCut) {
			t.Fatalf("a whole rebuild finds only %+v", whole.Findings)
		}
		v := must(rebuild.ConnectOn(testMachine{}, w.File(), w.Investigator()))(t)
		defer v.Close()
		audit := must(v.Audit(w.ctx, "a", stopped.Add(-20*time.Second), time.Time{}))(t)
		if !slices.ContainsFunc(audit.Findings, isCut) {
			t.Errorf("the audit finds only %+v", audit.Findings)
		}
	})
}
