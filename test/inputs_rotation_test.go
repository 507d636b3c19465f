package test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/rebuild"
)

// fileTick is longer than the step of the clock by which file systems date files.
const fileTick = 20 * time.Millisecond

// A rotatedLog is app.log, with a record of the lines that were written to it.
type rotatedLog struct {
	*emitRig
	lines []string
}

func (l *rotatedLog) write() { l.writeTo("app.log") }

func (l *rotatedLog) writeTo(name string) {
	line := fmt.Sprint("line ", len(l.lines)+1)
	l.lines = append(l.lines, line)
	l.appendTo(name, line+"\n")
	time.Sleep(fileTick)
}

// writeAndRename adds a line, and then rotates the log by renaming.
func (l *rotatedLog) writeAndRename() {
	l.write()
	l.rotate(false)
	time.Sleep(fileTick)
}

func (l *rotatedLog) rename(from, to string) { must(l, os.Rename(l.path(from), l.path(to))) }

func (l *rotatedLog) copy(from, to string) {
	text, err := os.ReadFile(l.path(from))
	must(l, err)
	l.overwrite(to, string(text))
	time.Sleep(fileTick)
}

// whileDown has the emitter read a line and stop. Then meddle writes and rotates, and
// the emitter runs again. Every line has to come back once, but for the lost one, if any.
func whileDown(meddle func(*rotatedLog), lost string, troubles ...string) func(*emitRig) {
	return func(r *emitRig) {
		l := &rotatedLog{emitRig: r}
		l.write()
		r.start("--follow", r.path("app.log"))
		r.untilSaved(1)
		r.stop()
		down := time.Now()
		meddle(l)
		l.write()
		r.start("--follow", r.path("app.log"))
		r.untilRebuilt(l.lines[len(l.lines)-1])
		r.stop()
		r.start("--follow", r.path("app.log")) // this start must not say it again
		r.stop()

		got, report := r.rebuilt(0)
		slices.Sort(got)
		r.same(got, slices.DeleteFunc(l.lines, func(line string) bool { return line == lost }))
		r.expectTroubles(report, troubles...)
		r.expectUnseen(report, down)
	}
}

// R25. No rotation loses a line without a finding, and a renaming that the emitter sees has no finding.
// One that it does not see has one, since another file may have had the log's name in between.
func TestRotationsThatCouldSkipALog(t *testing.T) {
	runOnHosts(t, map[string]func(*emitRig){
		"touched": whileDown(func(l *rotatedLog) {
			l.writeAndRename()
			l.writeAndRename()
			must(l, os.Chtimes(l.path("app.log.2"), time.Now(), time.Now()))
		}, "", "lost at 2"),
		"written-late": whileDown(func(l *rotatedLog) {
			l.writeAndRename()
			l.writeAndRename()
			l.writeTo("app.log.2")
		}, "", "lost at 2"),
		"backed-up": whileDown(func(l *rotatedLog) {
			l.copy("app.log", "app.log.20270105")
			l.writeAndRename()
		}, "", "lost at 2"), // the backup is passed over
		"old-one-unpacked": whileDown(func(l *rotatedLog) {
			l.writeAndRename()
			l.overwrite("app.log.5", "from long ago\n")
			must(l, os.Chtimes(l.path("app.log.5"), fixedTime, fixedTime))
		}, "", "lost at 2"),
		"older-compressed": whileDown(func(l *rotatedLog) {
			l.writeAndRename()
			l.overwrite("app.log.2.gz", "compressed just now")
		}, "", "lost at 2"),
		"next-compressed": whileDown(func(l *rotatedLog) {
			l.writeAndRename()
			l.writeAndRename()
			l.rename("app.log.1", "app.log.1.gz")
		}, "line 3", "lost at 2"),
		"next-date-compressed": whileDown(func(l *rotatedLog) {
			l.rename("app.log", "app.log-20270104")
			l.write()
			l.rename("app.log", "app.log-20270105.zst")
		}, "line 2", "lost at 2"),
		"copied-then-emptied": whileDown(func(l *rotatedLog) {
			l.rotate(true)
			l.write()
			l.overwrite("app.log", "")
		}, "line 2", "cut at 2"),
		"kept-warm":        rotatedFileIsKeptWarm,
		"empty-when-moved": logIsRotatedBeforeItsFirstLine,
		"moved-away":       logIsMovedAwayBeforeItsFirstLine,
		"warm-while-down":  rotatedFileGrowsWhileDown,
		"emptied-beside":   logIsEmptiedBesideAWarmOne,
		"copies-then-move": logIsCopiedAndThenRenamed,
		"link-after-move":  logBecomesALink,
		"link-from-start":  logAppearsAsALink,
	})
}

// One of a log's two writers does not reopen it, and is never quiet. It writes each line in two parts.
func rotatedFileIsKeptWarm(r *emitRig) {
	old, err := os.Create(r.path("app.log"))
	must(r, err)
	defer old.Close()
	r.start("--follow", r.path("app.log"))
	fmt.Fprintln(old, "before")
	r.untilSaved(1)

	done := make(chan struct{})
	var writer sync.WaitGroup
	stopWriter := sync.OnceFunc(func() {
		close(done)
		writer.Wait()
	})
	defer stopWriter()
	var oldLines []string
	writer.Go(func() {
		for i, isDone := 0, false; !isDone; i++ {
			fmt.Fprint(old, "old ")
			select {
			case <-done:
				isDone = true
			case <-time.After(fileTick):
			}
			fmt.Fprintln(old, "worker", i)
			oldLines = append(oldLines, fmt.Sprint("old worker ", i))
		}
	})
	l := &rotatedLog{emitRig: r, lines: []string{"before"}}
	r.rotate(false)
	l.writeAndRename()
	l.write()
	r.untilRebuilt("line 3")
	stopWriter()
	r.stop()

	got, report := r.rebuilt(0)
	isOld := func(line string) bool { return strings.HasPrefix(line, "old ") }
	r.same(slices.DeleteFunc(slices.Clone(got), isOld), l.lines)
	r.same(slices.DeleteFunc(got, func(line string) bool { return !isOld(line) }), oldLines)
	r.expectTroubles(report)
}

// The daemon has reopened its log, and the intruder moves that away while it is still empty.
func logIsRotatedBeforeItsFirstLine(r *emitRig) {
	r.appendTo("app.log", "before\n")
	r.start("--follow", r.path("app.log"))
	r.untilSaved(1)
	r.rotate(false)
	time.Sleep(fileTick)
	r.rotate(false)
	r.appendTo("app.log", "decoy\n")
	r.untilSaved(2)
	r.appendTo("app.log.1", "root login\n")
	r.stop()
	r.expect("before", "decoy", "root login")
}

// The same, but to a name that no rotation gives.
func logIsMovedAwayBeforeItsFirstLine(r *emitRig) {
	r.appendTo("app.log", "before\n")
	r.start("--follow", r.path("app.log"))
	r.untilSaved(1)
	r.rotate(false)
	for i := range 3 { // the emitter looks for a later file before it takes each of these
		r.appendTo("app.log.1", "late\n")
		r.untilSaved(2 + i)
	}
	must(r, os.Rename(r.path("app.log"), r.path("elsewhere")))
	r.appendTo("app.log", "decoy\n")
	r.untilSaved(5)
	r.stop()
	r.expectTroubles(r.expect("before", "late", "late", "late", "decoy"), "lost at 5")
}

// Each file has a position, so what an earlier one got meanwhile is read.
func rotatedFileGrowsWhileDown(r *emitRig) {
	l := &rotatedLog{emitRig: r}
	l.write()
	r.start("--follow", r.path("app.log"))
	r.untilSaved(1)
	l.writeAndRename()
	l.write()
	r.untilSaved(3)
	l.writeTo("app.log.1")
	r.stop()
	for run := range 3 {
		if run == 1 {
			l.writeTo("app.log.1")
		}
		r.start("--follow", r.path("app.log"))
		l.write()
		r.untilRebuilt(l.lines[len(l.lines)-1])
		if run == 2 {
			l.writeTo("app.log.1") // this one is read, and is no trouble for a later start
		}
		r.stop()
	}
	r.start("--follow", r.path("app.log"))
	r.stop()
	r.expectTroubles(r.expect(l.lines...))
}

// The rotated file is the one that was written to last, and must not be read again.
func logIsEmptiedBesideAWarmOne(r *emitRig) {
	l := &rotatedLog{emitRig: r}
	l.write()
	r.start("--follow", r.path("app.log"))
	r.untilSaved(1)
	l.writeAndRename()
	l.write()
	r.untilSaved(3)
	l.writeTo("app.log.1")
	r.untilSaved(4)
	r.overwrite("app.log", "")
	l.write()
	r.untilRebuilt("line 5")
	r.stop()
	r.expectTroubles(r.expect(l.lines...), "cut at 5")
}

// The copies were made after the log itself, and yet they come before it.
func logIsCopiedAndThenRenamed(r *emitRig) {
	l := &rotatedLog{emitRig: r}
	l.write()
	r.start("--follow", r.path("app.log"))
	r.untilSaved(1)
	r.rotate(true)
	l.write()
	r.untilSaved(2)
	r.rotate(false)
	l.write()
	r.untilRebuilt("line 3")
	r.stop()
	r.expectTroubles(r.expect(l.lines...), "cut at 2") // a line may have come between the copy and the truncation
}

func logBecomesALink(r *emitRig) {
	r.appendTo("app.log", "before\n")
	r.start("--follow", r.path("app.log"))
	r.untilSaved(1)
	must(r, os.Rename(r.path("app.log"), r.path("app.log.1")))
	must(r, os.Symlink(os.DevNull, r.path("app.log")))
	r.untilTrouble(rebuild.SourceUnreadable)
	must(r, os.Remove(r.path("app.log")))
	r.appendTo("app.log", "after\n")
	r.untilSaved(2)
	r.stop()
	r.expect("before", "after")
}

func logAppearsAsALink(r *emitRig) {
	r.start("--follow", r.path("app.log"))
	must(r, os.Symlink(os.DevNull, r.path("app.log")))
	r.logged(`(not a regular file)`)
	r.untilTrouble(rebuild.SourceUnreadable)
	r.stop()
}
