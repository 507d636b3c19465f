package test

import (
	"context"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

// A sender's kernel resets a connection when it gives up on what it could not deliver.
func TestASyslogConnectionThatIsResetIsNoted(t *testing.T) {
	t.Parallel()
	reset := func(r *emitRig, c net.Conn) {
		must(r, c.(*net.TCPConn).SetLinger(0))
		must(r, c.Close())
	}
	runOnHosts(t, map[string]func(*emitRig){
		"between-messages": func(r *emitRig) {
			r.start("--syslog", "tcp://:0")
			c := r.send("tcp", r.address("syslog tcp"), "a\n")
			r.untilSaved(1)
			reset(r, c)
			r.stop()
			r.expectTroubles(r.expect("a"), "dropped at 2")
		},
		"probed-and-closed": func(r *emitRig) {
			r.start("--syslog", "tcp://:0")
			reset(r, r.send("tcp", r.address("syslog tcp"), ""))
			must(r, r.send("tcp", r.address("syslog tcp"), "a\n").Close())
			r.untilSaved(1)
			r.stop()
			r.expectTroubles(r.expect("a"))
		},
	})
}

// The pipe is full before the first message, and the line that is too long brings a warning.
func TestAStandardErrorThatNobodyReadsHoldsNothingUp(t *testing.T) {
	t.Parallel()
	r := newEmitRig(t, labtest.Up(t, "web"), "web")
	unread, full, err := os.Pipe()
	must(t, err)
	defer unread.Close()
	defer full.Close()
	size, err := unix.FcntlInt(full.Fd(), unix.F_GETPIPE_SZ, 0)
	must(t, err)
	_, err = full.Write(make([]byte, size))
	must(t, err)

	r.appendTo("app.log", "a\n"+largestEntry+"y\nthe intruder logs in\n")
	r.cmd = labtest.Command(t.Context(), r.c.Programs.Shardwitness(),
		"emit", "--cluster", r.c.File(), "--identity", r.c.Host(r.host), "--follow", r.path("app.log"))
	r.cmd.Stdout = &r.out
	r.cmd.Stderr = full
	must(t, r.cmd.Start())
	r.untilRebuilt("the intruder logs in")
	r.stop()
	r.expectTroubles(r.expect("a", "the intruder logs in"))
}

func TestPositionsThatStayInAnOldSpoolAreNoted(t *testing.T) {
	t.Parallel()
	follow := func(r *emitRig, spool, lastLine string) {
		r.start("--follow", r.path("app.log"), "--spool", r.path(spool))
		r.untilRebuilt(lastLine)
		r.stop()
	}
	runOnHosts(t, map[string]func(*emitRig){
		"new-spool": func(r *emitRig) {
			r.appendTo("app.log", "a\n")
			follow(r, "old", "a")
			r.appendTo("app.log", "passed over\n")
			r.rotate(false)
			r.appendTo("app.log", "b\n")
			follow(r, "new", "b")
			r.appendTo("app.log", "c\n")
			follow(r, "new", "c")
			r.expectTroubles(r.expect("a", "b", "c"), "lost at 2")
		},
		"pipe-in-between": func(r *emitRig) {
			r.appendTo("app.log", "a\n")
			follow(r, "old", "a")
			r.start("--spool", r.path("new"))
			r.feed("b\n")
			r.exited(0)
			r.expectTroubles(r.expect("a", "b"))
			r.appendTo("app.log", "c\n")
			follow(r, "new", "c")
			r.expectTroubles(r.expect("a", "b", "a", "c"), "lost at 3")
		},
		"whole-folder": func(r *emitRig) {
			r.appendTo("app.log", "a\n")
			follow(r, "old", "a")
			must(r, os.Rename(r.path("old"), r.path("new")))
			r.appendTo("app.log", "b\n")
			follow(r, "new", "b")
			r.expectTroubles(r.expect("a", "b"))
		},
	})
}

// The line that is too long brings a warning at once, and an error at the end.
func TestEmitEndsAsItShouldWhateverBecomesOfStandardError(t *testing.T) {
	t.Parallel()
	withReader := func(fail func(r *emitRig, reader, writer *os.File)) func(*emitRig) {
		return func(r *emitRig) {
			reader, writer, err := os.Pipe()
			must(r, err)
			defer reader.Close()
			defer writer.Close()
			fail(r, reader, writer)
			ctx, cancel := context.WithTimeout(r.Context(), time.Minute)
			defer cancel()
			r.cmd = labtest.Command(ctx, r.c.Programs.Shardwitness(), "emit", "--cluster", r.c.File(), "--identity", r.c.Host(r.host))
			r.cmd.Stdin = strings.NewReader("a\n" + largestEntry + "y\nb\n")
			r.cmd.Stdout = &r.out
			r.cmd.Stderr = writer
			must(r, r.cmd.Start())
			r.exited(65)
			r.expect("a", "b")
		}
	}
	runOnHosts(t, map[string]func(*emitRig){
		"gone": withReader(func(r *emitRig, reader, _ *os.File) { must(r, reader.Close()) }),
		"stalled": withReader(func(r *emitRig, _, writer *os.File) {
			size, err := unix.FcntlInt(writer.Fd(), unix.F_GETPIPE_SZ, 0)
			must(r, err)
			_, err = writer.Write(make([]byte, size))
			must(r, err)
		}),
	})
}

// Both outputs go to one place under systemd, and with 2>&1.
func TestEmitExitsAlthoughBothItsOutputsAreStalled(t *testing.T) {
	t.Parallel()
	r := newEmitRig(t, labtest.Up(t, "web"), "web")
	reader, writer, err := os.Pipe()
	must(r, err)
	defer reader.Close()
	defer writer.Close()
	size, err := unix.FcntlInt(writer.Fd(), unix.F_GETPIPE_SZ, 0)
	must(r, err)
	_, err = writer.Write(make([]byte, size))
	must(r, err)

	ctx, cancel := context.WithTimeout(r.Context(), time.Minute)
	defer cancel()
	cmd := labtest.Command(ctx, r.c.Programs.Shardwitness(), "emit", "--cluster", r.c.File(), "--identity", r.c.Host(r.host))
	cmd.Stdin = strings.NewReader("a\n")
	cmd.Stdout = writer
	cmd.Stderr = writer
	must(r, cmd.Run())
	r.expect("a")
}

// The writer stalls in the middle of a line, and the first emitter has to leave the rest in the pipe.
func TestTheRestOfALineThatAStopHasCutIsNoted(t *testing.T) {
	t.Parallel()
	newPipe := func(r *emitRig) (reader, writer *os.File) {
		reader, writer, err := os.Pipe()
		must(r, err)
		r.Cleanup(func() {
			reader.Close()
			writer.Close()
		})
		return reader, writer
	}
	run := func(r *emitRig, reader, writer *os.File, text string, lines int) {
		_, err := writer.WriteString(text)
		must(r, err)
		r.source = reader
		r.start()
		r.untilSaved(lines)
		if endsInALine := text != "" && !strings.HasSuffix(text, "\n"); endsInALine {
			r.stopWith(74)
		} else {
			r.stop()
		}
	}
	runOnHosts(t, map[string]func(*emitRig){
		"same-pipe": func(r *emitRig) {
			reader, writer := newPipe(r)
			run(r, reader, writer, "a\nthe user says: ", 1)
			run(r, reader, writer, "", 0)
			run(r, reader, writer, "root logs in\nb\n", 2)
			run(r, reader, writer, "c\n", 1)
			r.expectTroubles(r.expect("a", "root logs in", "b", "c"), "dropped at 2")
		},
		"other-pipe": func(r *emitRig) {
			reader, writer := newPipe(r)
			run(r, reader, writer, "a\nthe user says: ", 1)
			reader, writer = newPipe(r)
			run(r, reader, writer, "b\n", 1)
			r.expectTroubles(r.expect("a", "b"))
		},
	})
}
