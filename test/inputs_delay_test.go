package test

import (
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/labtest"
	"github.com/shardwitness/shardwitness/rebuild"
)

// longDelay is longer than an input may be held back without a note.
const longDelay = 14 * time.Second

// expectWindow checks the exit code of a rebuild that ends at a given time.
func (r *emitRig) expectWindow(until time.Time, exit int) {
	r.Helper()
	out := labtest.Rebuild(r, r.c, r.host, "--format", "raw",
		"--since", until.Add(-time.Second).Format(time.RFC3339Nano),
		"--until", until.Format(time.RFC3339Nano))
	if out.Exit != exit {
		r.Errorf("the window of %s ended with %d, want %d:\n%s", r.host, out.Exit, exit, out.Stderr)
	}
}

// expectUnread checks whether the whole stream says that an input was not read.
func (r *emitRig) expectUnread(want bool) {
	r.Helper()
	_, report := r.rebuilt(0)
	isUnread := func(f rebuild.Finding) bool { return f.Trouble == rebuild.SourceUnreadable }
	findings := r.sourceFindings(report)
	if slices.ContainsFunc(findings, isUnread) != want {
		r.Errorf("the source findings of %s are %+v", r.host, findings)
	}
}

// R25. An outage fills the small buffers of two hosts, and not that of the third.
func TestAnInputThatIsPushedBackIsNotRecording(t *testing.T) {
	t.Parallel()
	c := labtest.Up(t, "file", "datagrams", "buffered")
	file := newEmitRig(t, c, "file")
	datagrams := newEmitRig(t, c, "datagrams")
	buffered := newEmitRig(t, c, "buffered")
	file.appendTo("app.log", "first\n")
	file.start("--follow", file.path("app.log"), "--buffer", "1MiB")
	buffered.appendTo("app.log", "first\n")
	buffered.start("--follow", buffered.path("app.log"))
	datagrams.start("--syslog", "udp://:0", "--buffer", "1MiB")
	socket := datagrams.send("udp", datagrams.address("syslog udp"), "first")
	all := []*emitRig{file, datagrams, buffered}
	for _, r := range all {
		r.untilSaved(1)
	}

	must(t, c.Pause(0, 1, 2, 3))
	const fillers = 2000
	filler := strings.Repeat("x", 1000) + "\n"
	file.appendTo("app.log", strings.Repeat(filler, fillers))
	buffered.appendTo("app.log", strings.Repeat(filler, fillers))
	datagrams.until("a full buffer", func() bool {
		for range 50 {
			socket.Write([]byte(filler))
		}
		return datagrams.metric("entries_refused_total") > 0
	})
	time.Sleep(2 * time.Second)
	file.appendTo("app.log", "the intruder logs in\n")
	buffered.appendTo("app.log", "the intruder logs in\n")
	socket.Write([]byte(filler))
	login := time.Now()
	time.Sleep(longDelay)
	must(t, c.Resume(0, 1, 2, 3))

	file.untilSaved(fillers + 2)
	buffered.untilSaved(fillers + 2)
	for _, r := range all {
		r.stop()
	}
	file.expectUnread(true)
	file.expectWindow(login, 5)
	datagrams.expectUnread(true)
	datagrams.expectWindow(login, 5)
	buffered.expectUnread(false)
	buffered.expectWindow(login, 0)
}

// R25.
func TestAListenerThatIsKeptBusyIsNotRecording(t *testing.T) {
	t.Parallel()
	r := newEmitRig(t, labtest.Up(t, "web-1"), "web-1")
	r.start("--syslog", "tcp://:0")
	address := r.address("syslog tcp")
	var idle []net.Conn
	for range 256 {
		idle = append(idle, r.send("tcp", address, ""))
	}
	r.send("tcp", address, "the intruder logs in\n")
	login := time.Now()
	time.Sleep(longDelay)
	for _, c := range idle {
		c.Close()
	}
	r.untilSaved(1)
	r.stop()
	r.logged(`(connections are all in use)`)
	r.expectUnread(true)
	r.expectWindow(login, 5)
}
