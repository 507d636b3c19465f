package test

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/labtest"
	"github.com/shardwitness/shardwitness/rebuild"
)

// R25. A log that is empty or missing at a stop has no text by which the next start could know it.
func TestALogWithNothingReadLosesNoLineUnseen(t *testing.T) {
	const line = "the intruder logs in\n"
	compress := func(l *rotatedLog) { l.rename("app.log.1", "app.log.1.gz") }
	runOnHosts(t, map[string]func(*emitRig){
		"left-alone": emptyAtAStop(func(*rotatedLog) {}),
		"written-to": emptyAtAStop((*rotatedLog).write, "lost at 1"),
		"copied-far-away": emptyAtAStop(func(l *rotatedLog) {
			l.appendTo("app.log", line)
			l.makeFolder("far/away")
			l.copy("app.log", "far/away/kept")
			l.overwrite("app.log", "")
			l.write()
		}, "lost at 1"),
		"emptied": emptyAtAStop(func(l *rotatedLog) {
			l.appendTo("app.log", line)
			l.overwrite("app.log", "")
		}, "cut at 1"),
		"copied-and-compressed": emptyAtAStop(func(l *rotatedLog) {
			l.appendTo("app.log", line)
			l.rotate(true)
			compress(l)
			l.write()
		}, "lost at 1", "cut at 1"),
		"empty-copy":        emptyLogIsCopiedAndEmptied,
		"begun":             missingAtAStop((*rotatedLog).write, "lost at 1"),
		"begun-and-renamed": missingAtAStop((*rotatedLog).writeAndRename, "lost at 1"),
		"begun-and-compressed": missingAtAStop(func(l *rotatedLog) {
			l.appendTo("app.log", line)
			l.rotate(false)
			compress(l)
		}, "lost at 1"),
	})
}

// A line comes between the copy and the truncation, and another after it.
func emptyLogIsCopiedAndEmptied(r *emitRig) {
	r.appendTo("app.log", "")
	r.start("--follow", r.path("app.log"))
	r.stop()
	time.Sleep(fileTick)
	r.overwrite("app.log.1", "")
	r.appendTo("app.log", "the intruder logs in\n")
	r.overwrite("app.log", "a\n")
	r.start("--follow", r.path("app.log"))
	r.untilTrouble(rebuild.SourceCut)
	r.untilSaved(1)
	r.stop()
	r.start("--follow", r.path("app.log")) // this start must not say it again
	r.appendTo("app.log", "b\n")
	r.untilSaved(1)
	r.stop()
	if findings := r.sourceFindings(r.expect("a", "b")); len(findings) != 2 || findings[0].Trouble != rebuild.SourceLost || findings[1].Trouble != rebuild.SourceCut || findings[1].First > 2 {
		r.Errorf("the source findings are %+v", findings)
	}
}

func emptyAtAStop(whileDown func(*rotatedLog), troubles ...string) func(*emitRig) {
	return func(r *emitRig) {
		r.appendTo("app.log", "")
		runAgainAfter(r, whileDown, troubles)
	}
}

func missingAtAStop(whileDown func(*rotatedLog), troubles ...string) func(*emitRig) {
	return func(r *emitRig) { runAgainAfter(r, whileDown, append([]string{"unreadable at 1"}, troubles...)) }
}

// runAgainAfter has a first run that reads nothing. The files that were rotated before it are not its business.
func runAgainAfter(r *emitRig, whileDown func(*rotatedLog), troubles []string) {
	l := &rotatedLog{emitRig: r}
	r.overwrite("app.log.2", "from before the first start\n")
	time.Sleep(fileTick)
	r.overwrite("app.log.4.gz", "from long before it\n")
	time.Sleep(fileTick)
	r.start("--follow", r.path("app.log"))
	r.stop()
	time.Sleep(fileTick)
	whileDown(l)
	r.start("--follow", r.path("app.log"))
	r.untilSaved(len(l.lines))
	r.stop()
	r.start("--follow", r.path("app.log")) // this start must not say it again
	l.write()
	r.untilSaved(1)
	r.stop()
	r.expectTroubles(r.expect(l.lines...), troubles...)
}

// R25. The emitter has no room for a backlog, and so is not reading when lines are added and cut off again.
func TestLinesThatAreCutOffBehindABacklogAreNoted(t *testing.T) {
	c := labtest.Up(t)
	for host, isRotated := range map[string]bool{"same-file": false, "next-file": true} {
		must(t, c.Enroll(t.Context(), host))
		r := newEmitRig(t, c, host)
		r.appendTo("app.log", "a\n")
		r.start("--follow", r.path("app.log"), "--buffer", "64KiB")
		r.untilSaved(1)
		must(t, c.Pause(1, 2, 3, 4))
		r.overwrite("backlog", asLines(numberedEntries(0, 10_000)))
		must(t, os.Rename(r.path("app.log"), r.path("app.log.1")))
		must(t, os.Rename(r.path("backlog"), r.path("app.log")))
		r.until("the backlog to be begun", func() bool { return r.metric("entries_accepted_total") > 1 })
		if isRotated {
			r.rotate(false)
		}
		before, err := os.Stat(r.path("app.log"))
		must(t, err)

		// Nothing shows that the emitter has seen the line, so this goes on until it has.
		r.until("the note", func() bool {
			r.appendTo("app.log", "the intruder logs in\n")
			time.Sleep(200 * time.Millisecond)
			must(t, os.Truncate(r.path("app.log"), before.Size()))
			time.Sleep(200 * time.Millisecond)
			log, _ := os.ReadFile(r.path("emit.log"))
			return strings.Contains(string(log), "the file was truncated")
		})
		must(t, c.Resume(1, 2, 3, 4))
		r.stop()
		if _, report := r.rebuilt(0); !strings.Contains(report, `"cut"`) {
			t.Errorf("%s has the source findings %+v", host, r.sourceFindings(report))
		}
	}
}

// R4. Each new file needs a position, and whoever may write in a log's folder can make any number of files.
func TestEmptyRotationsInAnOutageDoNotOutgrowTheBuffer(t *testing.T) {
	const buffer = 32 << 10
	c := labtest.Up(t)
	must(t, c.Enroll(t.Context(), "web-1"))
	r := newEmitRig(t, c, "web-1")
	r.appendTo("app.log", "a\n")
	r.start("--follow", r.path("app.log"), "--buffer", fmt.Sprint(buffer))
	r.untilSaved(1)
	must(t, c.Pause(1, 2, 3, 4))
	rotations := 0
	rotate := func() {
		rotations++
		must(t, os.Rename(r.path("app.log"), r.path(fmt.Sprint("app.log-", 20270000+rotations))))
		r.appendTo("app.log", "")
	}
	for unsaved := 0; unsaved < buffer; unsaved = r.metric("spool_bytes") {
		rotate()
		r.until("a position", func() bool { return r.metric("spool_bytes") > unsaved })
	}
	for range 40 {
		rotate()
		time.Sleep(80 * time.Millisecond)
	}
	r.appendTo("app.log", "b\n")
	unsaved := r.metric("spool_bytes")
	must(t, c.Resume(1, 2, 3, 4))
	if unsaved > 2*buffer {
		t.Errorf("%d bytes are unsaved, with a buffer of %d", unsaved, buffer)
	}
	r.untilSaved(2)
	r.stop()
	r.expect("a", "b")
}

// A run ends before it has read all of one copy, and the next start finds another.
func TestCopiesAreReadInOrderAcrossARestart(t *testing.T) {
	c := labtest.Up(t)
	must(t, c.Enroll(t.Context(), "web-1"))
	r := newEmitRig(t, c, "web-1")
	want := numberedEntries(0, 2003)
	r.appendTo("app.log", asLines(want[:1]))
	r.start("--follow", r.path("app.log"))
	r.untilSaved(1)
	r.stop()
	r.appendTo("app.log", asLines(want[1:2001]))
	r.rotate(true)

	must(t, c.Pause(1, 2, 3, 4))
	r.start("--follow", r.path("app.log"), "--buffer", "64KiB", "--timeout", "1s")
	r.until("the copy to be begun", func() bool { return r.metric("entries_accepted_total") > 0 })
	must(t, r.cmd.Process.Signal(syscall.SIGTERM))
	r.exited(75)
	must(t, c.Resume(1, 2, 3, 4))

	r.appendTo("app.log", asLines(want[2001:2002]))
	r.rotate(true)
	r.appendTo("app.log", asLines(want[2002:]))
	r.start("--follow", r.path("app.log"))
	r.untilRebuilt(want[2002])
	r.stop()
	r.expect(want...)
}
