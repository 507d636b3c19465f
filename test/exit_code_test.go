package test

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/shardwitness/shardwitness/internal/authority"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

// stopWith is stop, for a run that has to end with another code than 0.
func (r *emitRig) stopWith(code int) emitCounts {
	r.Helper()
	must(r, r.cmd.Process.Signal(syscall.SIGTERM))
	return r.exited(code)
}

// The outage keeps each emitter from reading all of its input before the signal comes.
func TestASignalThatLeavesStandardInputUnreadIsNoConfirmation(t *testing.T) {
	t.Parallel()
	c := labtest.Up(t, "file", "pipe")
	file, pipe := newEmitRig(t, c, "file"), newEmitRig(t, c, "pipe")
	must(t, c.Stop(0, 1, 2, 3))
	lines := numberedEntries(0, 100_000)

	must(t, os.WriteFile(file.path("lines"), []byte(asLines(lines)), 0o600))
	var err error
	file.source, err = os.Open(file.path("lines"))
	must(t, err)
	defer file.source.Close()
	for _, r := range []*emitRig{file, pipe} {
		r.start("--timeout", "0", "--buffer", "256KiB")
	}
	go pipe.feed(asLines(lines))
	for _, r := range []*emitRig{file, pipe} {
		r.until("an entry", func() bool { return r.metric("entries_accepted_total") > 0 })
		must(t, r.cmd.Process.Signal(syscall.SIGTERM))
	}

	must(t, c.Start(t.Context(), 0, 1, 2, 3))
	must(t, c.WaitReady(t.Context(), 0, 1, 2, 3))
	for _, r := range []*emitRig{file, pipe} {
		saved := r.exited(74).Saved
		r.expectTroubles(r.expect(lines[:saved]...), "lost at "+strconv.Itoa(saved+1))
	}
}

// stopWhileWaiting returns the exit code of an emitter that is stopped while it waits for an enrollment.
func (r *emitRig) stopWhileWaiting() int {
	r.startWaiting()
	must(r, r.cmd.Process.Signal(syscall.SIGTERM))
	r.cmd.Wait()
	return r.cmd.ProcessState.ExitCode()
}

func (r *emitRig) startWaiting() {
	log, err := os.Create(r.path("emit.log"))
	must(r, err)
	defer log.Close()
	cmd := labtest.Command(r.Context(), r.c.Programs.Shardwitness(),
		"emit", "--cluster", r.c.File(), "--identity", r.c.Host(r.host), "--await-enrollment", "--http", ":0", "--metrics", ":0")
	cmd.Stderr = log
	must(r, cmd.Start())
	r.cmd = cmd
	r.Cleanup(func() { cmd.Wait() })
	r.logged("(waiting for an enrollment)")
}

func TestAWaitingEmitterConfirmsOnlyWhatItsSpoolShowsToBeSaved(t *testing.T) {
	t.Parallel()
	c := labtest.Up(t, "saved", "unsaved", "spool-lost", "spool-away", "end-lost", "never-ran")
	for _, host := range []string{"saved", "spool-lost"} {
		if out := labtest.Emit(t, c, host, strings.NewReader("a\n")); out.Exit != 0 {
			t.Fatalf("%s", out.Stderr)
		}
	}
	must(t, c.Stop(0, 1, 2, 3))
	for _, host := range []string{"unsaved", "spool-away", "end-lost"} {
		r := newEmitRig(t, c, host)
		r.start("--timeout", "1s")
		r.feed("the break-in\n")
		r.exited(75)
	}

	for _, host := range []string{"saved", "unsaved", "spool-away", "end-lost", "never-ran"} {
		must(t, os.Remove(filepath.Join(c.Host(host), identity.CredentialFile)))
	}
	must(t, os.RemoveAll(filepath.Join(c.Host("spool-away"), "spool")))
	logName := filepath.Join(c.Host("end-lost"), "spool", "0000000000000001.log")
	log, err := os.ReadFile(logName)
	must(t, err)
	secondFrame := 1 + strings.Index(string(log[1:]), "SWS1")
	must(t, os.Truncate(logName, int64(secondFrame)))
	must(t, os.RemoveAll(filepath.Join(c.Host("spool-lost"), "spool")))
	must(t, os.Remove(filepath.Join(c.Host("spool-lost"), "receipts.pem")))
	for host, want := range map[string]int{"saved": 0, "unsaved": 75, "spool-lost": 1, "spool-away": 75, "end-lost": 75, "never-ran": 0} {
		if code := newEmitRig(t, c, host).stopWhileWaiting(); code != want {
			t.Errorf("%s: exit code %d, want %d", host, code, want)
		}
	}
}

func TestTheMetricsOfAWaitingEmitterShowWhatItHasNotSaved(t *testing.T) {
	t.Parallel()
	c := labtest.Up(t, "web")
	must(t, c.Stop(0, 1, 2, 3))
	r := newEmitRig(t, c, "web")
	r.start("--timeout", "1s")
	r.feed("the break-in\n")
	r.exited(75)

	id, err := identity.Load(c.Host("web"))
	must(t, err)
	signer, err := authority.Open(c.Authority())
	must(t, err)
	revoking, err := signer.Revoke(id.Enrollment.Link)
	must(t, err)
	must(t, os.WriteFile(c.File(), revoking.Marshal(), 0o600))

	r.startWaiting()
	if r.metric("awaits_enrollment") != 1 {
		t.Error("no metric says that it waits")
	}
	r.until("the entry to age", func() bool { return r.metric("oldest_unsaved_seconds") >= 1 })
}
