//go:build slow

package test

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"
)

// R25. A program begins its log anew with the same banner. The line that is lost is still in the file.
func TestALogThatIsRewrittenBetweenTheSameEndsIsReadOrNoted(t *testing.T) {
	banner := strings.Repeat("#", 1<<10)
	before, after := []string{banner, "alice logs in", "ready"}, []string{banner, "trudy logs in", "ready", "more"}
	runOnHosts(t, map[string]func(*emitRig){
		"running": func(r *emitRig) {
			r.appendTo("app.log", asLines(before))
			r.start("--follow", r.path("app.log"))
			r.untilSaved(3)
			r.betweenTwoLooks(func() { r.overwrite("app.log", asLines(after)) })
			r.untilRebuilt("trudy logs in\nready\nmore")
			r.stop()
			_, report := r.rebuilt(0)
			if len(r.sourceFindings(report)) == 0 {
				r.Error("lines are repeated without a finding")
			}
		},
		"stopped-at-once": func(r *emitRig) {
			r.appendTo("app.log", asLines(before))
			r.start("--follow", r.path("app.log"))
			r.untilSaved(3)
			r.betweenTwoLooks(func() { r.overwrite("app.log", asLines(after)) })
			r.untilRebuilt("more")
			r.stop()
			got, report := r.rebuilt(0)
			if !slices.Contains(got, "trudy logs in") && len(r.sourceFindings(report)) == 0 {
				r.Error("the stream has neither the line nor a source finding")
			}
		},
		"down": func(r *emitRig) {
			r.appendTo("app.log", asLines(before))
			r.start("--follow", r.path("app.log"))
			r.untilSaved(3)
			r.stop()
			r.overwrite("app.log", asLines(after))
			r.start("--follow", r.path("app.log"))
			r.untilRebuilt("more")
			r.stop()
			_, report := r.rebuilt(0)
			r.expectTroubles(report, "cut at 4")
		},
	})
}

// R25. A folder's time does not show whether it was a log that came and went, so both get the note.
func TestWhatCameAndWentInAPatternsFolderDuringAStopIsNoted(t *testing.T) {
	history := func(name string) func(*emitRig) {
		return func(r *emitRig) {
			must(r, os.Mkdir(r.path("logs"), 0o700))
			r.appendTo("logs/app.log", "before\n")
			r.start("--follow", r.path("logs/*.log"))
			r.untilSaved(1)
			r.stop()
			down := time.Now()
			folder, err := os.Stat(r.path("logs"))
			must(r, err)
			r.appendTo(name, "the job runs\n")
			must(r, os.Remove(r.path(name)))
			must(r, os.Chtimes(r.path("logs"), folder.ModTime(), folder.ModTime())) // as rsync does
			r.appendTo("logs/app.log", "after\n")
			r.start("--follow", r.path("logs/*.log"))
			r.untilSaved(1)
			r.stop()
			report := r.expect("before", "after")
			if findings := r.sourceFindings(report); len(findings) != 1 || findings[0].Source != "follow "+r.path("logs/*.log") {
				r.Errorf("the source findings are %+v", findings)
			}
			r.expectUnseen(report, down)
		}
	}
	runOnHosts(t, map[string]func(*emitRig){"log": history("logs/job.log"), "lock": history("logs/job.lock")})
}

// R38. A start does not read a rotated file that is at rest, so it has no sum of that text when the file grows after all.
func TestARotatedFileThatGrowsAfterAStartIsNotedOnlyIfItWasRewritten(t *testing.T) {
	banner := strings.Repeat("#", 1<<10)
	grows := func(name string, troubles ...string) func(*emitRig) {
		return func(r *emitRig) {
			r.appendTo("app.log", asLines([]string{banner, "alice logs in", banner}))
			must(r, os.Chtimes(r.path("app.log"), longAgo, longAgo))
			r.start("--follow", r.path("app.log"))
			r.untilSaved(3)
			must(r, os.Rename(r.path("app.log"), r.path("app.log.1")))
			r.appendTo("app.log", "new\n")
			r.untilSaved(4)
			r.stop()
			r.start("--follow", r.path("app.log"))
			r.appendTo("app.log", "newer\n")
			r.untilSaved(1)
			r.betweenTwoLooks(func() { r.overwrite("app.log.1", asLines([]string{banner, name + " logs in", banner, "late"})) })
			r.untilSaved(2)
			r.stop()
			r.appendTo("app.log.1", "later\n")
			r.start("--follow", r.path("app.log"))
			r.untilSaved(1)
			r.stop()
			r.expectTroubles(r.expect(banner, "alice logs in", banner, "new", "newer", "late", "later"), troubles...)
		}
	}
	runOnHosts(t, map[string]func(*emitRig){"appended": grows("alice"), "rewritten": grows("trudy", "cut at 6")})
}

var longAgo = time.Unix(1e9, 0)
