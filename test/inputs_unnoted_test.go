//go:build slow

package test

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
)

// expectKnownLoss marks a bug by which the stream has neither a line nor a source finding.
func (r *emitRig) expectKnownLoss(bug, line string) {
	r.Helper()
	got, report := r.rebuilt(0)
	findings := r.sourceFindings(report)
	knownbug.Expect(r, bug, func(t testing.TB) {
		if !slices.Contains(got, line) && len(findings) == 0 {
			t.Errorf("the stream lacks %q, and has no source finding", line)
		}
	})
}

// R25. A program begins its log anew with the same banner. The line that is lost is still in the file.
func TestALogThatIsRewrittenBetweenTheSameEndsIsReadOrNoted(t *testing.T) {
	banner := strings.Repeat("#", 1<<10)
	runOnHosts(t, map[string]func(*emitRig){"web-1": func(r *emitRig) {
		r.appendTo("app.log", asLines([]string{banner, "alice logs in", "ready"}))
		r.start("--follow", r.path("app.log"))
		r.untilSaved(3)
		r.betweenTwoLooks(func() { r.overwrite("app.log", asLines([]string{banner, "trudy logs in", "ready", "more"})) })
		r.untilRebuilt("more")
		r.stop()
		r.expectKnownLoss("a log that is rewritten between the same ends leaves no finding", "trudy logs in")
	}})
}

// R25. The folder's time shows that something has come or gone.
func TestAPatternsLogThatCameAndWentDuringAStopIsNoted(t *testing.T) {
	runOnHosts(t, map[string]func(*emitRig){"web-1": func(r *emitRig) {
		must(r, os.Mkdir(r.path("logs"), 0o700))
		r.appendTo("logs/app.log", "before\n")
		r.start("--follow", r.path("logs/*.log"))
		r.untilSaved(1)
		r.stop()
		r.appendTo("logs/job.log", "the job runs\n")
		must(r, os.Remove(r.path("logs/job.log")))
		r.appendTo("logs/app.log", "after\n")
		r.start("--follow", r.path("logs/*.log"))
		r.untilSaved(1)
		r.stop()
		r.expectKnownLoss("a pattern's log that comes and goes during a stop leaves no finding", "the job runs")
	}})
}
