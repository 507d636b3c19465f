//go:build integration

package test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/rebuild"
)

// R25. Lines come and go while the emitter is not looking, and the log still fits its position afterwards.
func TestLinesThatAreCutOffUnseenAreNotedByTheirTraces(t *testing.T) {
	const (
		changed      = "changed without growing"
		orCompressed = changed + "|a compressed copy"
		// A long pause has the copy searched for too, and only the first warning of a second is logged.
		orFound   = changed + "|rotated unseen to"
		elsewhere = "copytruncate\nolddir old\ncreateolddir"
	)
	runOnHosts(t, map[string]func(*emitRig){
		"cut-back":               logIsCutBackBetweenTwoLooks,
		"copied-elsewhere":       emptyLogIsRotatedBetweenTwoLooks(orFound, elsewhere),
		"copied-slowly":          emptyLogIsRotatedBetweenTwoLooks(orFound, elsewhere+"\npostrotate\nsleep 0.5\nendscript"),
		"copy-removed":           emptyLogIsRotatedBetweenTwoLooks(changed, elsewhere+"\npostrotate\nrm \"$2\"\nendscript"),
		"compressed":             emptyLogIsRotatedBetweenTwoLooks(orCompressed, "copytruncate\ncompress"),
		"compressed-and-written": emptyLogIsRotatedBetweenTwoLooks(orCompressed, "copytruncate\ncompress", "a", "b"),
		"refilled-after-a-kill":  logIsCompressedAndRefilledAfterAKill,
		"renamed":                renamingAndCompressingLeavesNoNote,
	})
}

// A write that finds the disk full gives the log a new time and no bytes. A report keeps only so
// many findings, and a note at each look would use those up in a minute.
func TestALogThatKeepsChangingWithoutGrowthIsNotedEveryTenSeconds(t *testing.T) {
	r := oneHostRig(t)
	r.appendTo("app.log", "a\n")
	r.start("--follow", r.path("app.log"))
	r.untilSaved(1)
	began := time.Now()
	touch := func() { must(r, os.Chtimes(r.path("app.log"), time.Time{}, time.Now())) }
	touch()
	r.logged(`(changed without growing)`)
	for range 100 {
		touch()
		time.Sleep(20 * time.Millisecond)
	}
	r.appendTo("app.log", "b\n")
	r.untilSaved(2)
	most := 2 + int(time.Since(began)/(10*time.Second))
	r.stop()
	report := r.expect("a", "b")
	r.expectTroubles(report, "cut at 2")
	if notes := len(r.sourceFindings(report)); notes > most {
		t.Errorf("%d notes were sealed, want at most %d", notes, most)
	}
}

// The second change comes too soon for a note of its own. The log then grows, which hides it from a start.
func TestAKillDoesNotLoseANoteThatWasPutOff(t *testing.T) {
	r := oneHostRig(t)
	r.appendTo("app.log", "a\n")
	r.appendTo("other.log", "")
	flags := []string{"--follow", r.path("app.log"), "--follow", r.path("other.log")}
	r.start(flags...)
	r.untilSaved(1)
	touch := func() { must(r, os.Chtimes(r.path("app.log"), time.Time{}, time.Now())) }
	touch()
	r.logged(`(changed without growing)`)
	touch()
	// Nothing shows when the follower has looked, so another log gives it time for many looks.
	for saved := 2; saved <= 11; saved++ {
		r.appendTo("other.log", "other\n")
		r.untilSaved(saved)
	}
	r.kill()
	r.appendTo("app.log", "b\n")
	r.start(flags...)
	r.untilSaved(1)
	r.stop()
	_, report := r.rebuilt(0, 5)
	if cuts := r.countTroubles(report, rebuild.SourceCut); cuts < 2 { // a kill may repeat a note
		t.Errorf("the log has changed twice, and %d notes say so", cuts)
	}
}

func (r *emitRig) countTroubles(report string, trouble rebuild.Trouble) (count int) {
	for _, f := range r.sourceFindings(report) {
		if f.Trouble == trouble {
			count++
		}
	}
	return count
}

func (r *emitRig) logrotate(directives string) {
	r.Helper()
	r.overwrite("logrotate.conf", fmt.Sprintf("%q {\nrotate 50\n%s\n}\n", r.path("app.log"), directives))
	r.program("", "/usr/sbin/logrotate", "--force", "--state", r.path("state"), r.path("logrotate.conf"))
}

// followAnEmptyLog returns once the emitter has looked at app.log. A line of an earlier file shows that.
func (r *emitRig) followAnEmptyLog() {
	r.appendTo("app.log", "first\n")
	r.start("--follow", r.path("app.log"))
	r.untilSaved(1)
	must(r, os.Rename(r.path("app.log"), r.path("app.log-20270101")))
	r.appendTo("app.log", "")
	for saved := 2; saved <= 3; saved++ {
		r.appendTo("app.log-20270101", "late\n")
		r.untilSaved(saved)
	}
}

func logIsCutBackBetweenTwoLooks(r *emitRig) {
	r.appendTo("app.log", "a\n")
	r.start("--follow", r.path("app.log"))
	r.untilSaved(1)
	r.betweenTwoLooks(func() {
		r.appendTo("app.log", "the intruder logs in\n")
		must(r, os.Truncate(r.path("app.log"), int64(len("a\n"))))
	})
	r.logged(`(changed without growing)`)
	r.appendTo("app.log", "b\n")
	r.untilSaved(2)
	r.stop()
	r.expectTroubles(r.expect("a", "b"), "cut at 2")
}

func emptyLogIsRotatedBetweenTwoLooks(warnings, directives string, later ...string) func(*emitRig) {
	return func(r *emitRig) {
		r.followAnEmptyLog()
		r.betweenTwoLooks(func() {
			r.appendTo("app.log", asLines(numberedEntries(0, 22)))
			r.logrotate(directives)
			for _, line := range later {
				r.appendTo("app.log", line+"\n")
			}
		})
		r.logged("(" + warnings + ")")
		r.untilSaved(3 + len(later))
		r.stop()
		r.start("--follow", r.path("app.log")) // this start must not say it again
		r.appendTo("app.log", "last\n")
		r.untilSaved(1)
		r.stop()
		want := append([]string{"first", "late", "late"}, later...)
		r.expectTroubles(r.expect(append(want, "last")...), "cut at 4")
	}
}

// The new text has as many lines in its first KiB as were read of the old one.
func logIsCompressedAndRefilledAfterAKill(r *emitRig) {
	r.appendTo("app.log", asLines(numberedEntries(0, 22)))
	r.start("--follow", r.path("app.log"))
	r.untilSaved(22)
	r.kill()
	time.Sleep(fileTick)
	r.logrotate("copytruncate\ncompress")
	r.appendTo("app.log", asLines(numberedEntries(22, 45)))
	r.start("--follow", r.path("app.log"))
	r.untilSaved(1)
	r.stop()
	_, report := r.rebuilt(0, 5)
	r.expectTroubles(report, "cut at 23")
}

// The writer adds to the old file after the new one was made, so that the compressed file is the
// younger. The new one has half a line by then, and nothing of it has been read.
func renamingAndCompressingLeavesNoNote(r *emitRig) {
	r.followAnEmptyLog()
	r.appendTo("app.log", "half")
	for saved := 4; saved <= 5; saved++ {
		r.appendTo("app.log-20270101", "late\n")
		r.untilSaved(saved)
	}
	r.betweenTwoLooks(func() {
		r.program("", "gzip", r.path("app.log-20270101"))
		r.appendTo("app.log", " a line\n")
	})
	r.untilSaved(6)
	r.stop()
	r.appendTo("app.log", "last\n")
	r.start("--follow", r.path("app.log"))
	r.untilSaved(1)
	r.stop()
	r.expectTroubles(r.expect("first", "late", "late", "late", "late", "half a line", "last"))
}
