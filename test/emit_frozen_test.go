package test

import (
	"syscall"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

// While it is frozen an emitter cannot try the servers, so that time says nothing about them.
func TestAFreezeDoesNotUseUpTheTimeoutOfStandardInput(t *testing.T) {
	t.Parallel()
	const timeout = 3 * time.Second
	r := newEmitRig(t, labtest.Create(t, "web"), "web")
	began := time.Now()
	r.start("--timeout", timeout.String(), "--buffer", "100000")
	go r.feed(asLines(numberedEntries(0, 100_000)))
	time.Sleep(timeout / 6) // for the buffer to fill

	must(t, r.cmd.Process.Signal(syscall.SIGSTOP))
	time.Sleep(timeout)
	must(t, r.cmd.Process.Signal(syscall.SIGCONT))
	r.exited(75)
	if awake := time.Since(began) - timeout; awake < 2*timeout/3 {
		t.Errorf("emit gave up when it had run for %v, with --timeout %v", awake, timeout)
	}
}
