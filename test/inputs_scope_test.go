package test

import (
	"bytes"
	"encoding/json"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/labtest"
	"github.com/shardwitness/shardwitness/rebuild"
)

// inALongPause is betweenTwoLooks for so long that the next look is late. It returns a time within the pause.
func (r *emitRig) inALongPause(meddle func()) (during time.Time) {
	r.betweenTwoLooks(func() {
		during = time.Now()
		meddle()
		time.Sleep(500 * time.Millisecond)
	})
	return during
}

// scopeOf checks that a report says what a reader of files cannot see.
func (r *emitRig) scopeOf(report string) (*rebuild.Scope, []rebuild.Finding) {
	r.Helper()
	var parsed rebuild.Report
	must(r, json.Unmarshal([]byte(report), &parsed))
	if parsed.Scope == nil || len(parsed.Scope.Inputs) == 0 || parsed.Scope.GapsUnknown || !slices.Contains(parsed.Caveats, rebuild.ScopeCaveat) {
		r.Fatalf("the scope is %+v, with the caveats %q", parsed.Scope, parsed.Caveats)
	}
	return parsed.Scope, parsed.Findings
}

// expectUnseen checks that a report states a gap in the looking, a stop or a crash around a time.
func (r *emitRig) expectUnseen(report string, at time.Time) {
	r.Helper()
	scope, findings := r.scopeOf(report)
	isInGap := func(gap rebuild.LookGap) bool { return !gap.Since.After(at) && !gap.Until.Before(at) }
	isInStop := func(f rebuild.Finding) bool {
		return (f.Kind == rebuild.Stopped || f.Kind == rebuild.OpenEnd) && isInGap(rebuild.LookGap{Since: f.Since, Until: f.Until})
	}
	if !slices.ContainsFunc(scope.Gaps, isInGap) && !slices.ContainsFunc(findings, isInStop) {
		r.Errorf("nobody looked at %v, but the scope is %+v, with the findings %+v", at.UTC(), scope, findings)
	}
}

// expectSeen checks the causes of a report's source findings.
func (r *emitRig) expectSeen(report string, want ...rebuild.Cause) {
	r.Helper()
	var got []rebuild.Cause
	for _, f := range r.sourceFindings(report) {
		got = append(got, f.Cause)
	}
	// A pattern's note has no cause, and no order with those of its logs.
	slices.SortStableFunc(got, func(a, b rebuild.Cause) int { return min(len(a), 1) - min(len(b), 1) })
	if got = slices.Compact(got); !slices.Equal(got, want) {
		r.Errorf("the findings are %+v, want the causes %q:\n%s", r.sourceFindings(report), want, r.text("emit.log"))
	}
}

// R38. Both histories leave the same file, so a finding for the first would be one for every honest log. The
// true answer is the same for both: nobody looked at that time, and what came and went then is not covered.
func TestALineThatIsCutOffBetweenTwoLooksCannotBeToldFromNone(t *testing.T) {
	t.Parallel()
	tests := map[string]func(*emitRig){}
	for name, write := range map[string]func(*emitRig){
		"cut-off": func(r *emitRig) {
			r.appendTo("app.log", "the intruder logs in\n")
			must(r, os.Truncate(r.path("app.log"), int64(len("a\n"))))
			r.appendTo("app.log", "bb\n")
		},
		"honest": func(r *emitRig) {
			for _, part := range []string{"b", "b", "\n"} {
				r.appendTo("app.log", part)
			}
		},
	} {
		for way, followed := range map[string]string{"name": "app.log", "pattern": "app.*"} {
			tests[name+"-by-"+way] = func(r *emitRig) {
				r.appendTo("app.log", "a\n")
				r.start("--follow", r.path(followed))
				r.untilSaved(1)
				paused := r.inALongPause(func() { write(r) })
				r.untilSaved(2)
				r.stop()
				report := r.expect("a", "bb")
				r.expectTroubles(report)
				r.expectUnseen(report, paused)
			}
		}
	}
	runOnHosts(t, tests)
}

// logrotate without delaycompress can do both steps between two looks. The emitter has the file open, and reads all of it.
func TestALogThatIsRotatedAndCompressedBetweenTwoLooksIsNoLoss(t *testing.T) {
	t.Parallel()
	history := func(followed, lastName string, seen ...rebuild.Cause) func(*emitRig) {
		return func(r *emitRig) {
			r.appendTo("app.log", "a\n")
			r.start("--follow", r.path(followed))
			r.untilSaved(1)
			r.betweenTwoLooks(func() {
				r.appendTo("app.log", "b\n")
				must(r, os.Rename(r.path("app.log"), r.path(lastName)))
				r.appendTo("app.log", "c\n")
				old, err := os.Stat(r.path(lastName))
				must(r, err)
				r.appendTo(lastName+".gz", "packed")
				must(r, os.Chtimes(r.path(lastName+".gz"), time.Time{}, old.ModTime()))
				must(r, os.Remove(r.path(lastName)))
			})
			r.untilSaved(3)
			r.stop()
			r.expectSeen(r.expect("a", "b", "c"), seen...)
		}
	}
	runOnHosts(t, map[string]func(*emitRig){
		"counted":     history("app.log", "app.log.1"),
		"dated":       history("app*.log", "app.log-20270131"),
		"not-rotated": history("app.log", "app.log.tmp", rebuild.Gone),
	})
}

func TestAReportStatesWhatAReaderOfFilesCannotSee(t *testing.T) {
	t.Parallel()
	reportOf := func(r *emitRig, flags ...string) (report string, said []byte) {
		out := labtest.Rebuild(r, r.c, r.host, append(flags, "--report", r.path("report.json"))...)
		return r.text("report.json"), out.Stderr
	}
	// No entry follows the pause, and the window ends before its note is sealed.
	quiet := func(flag, name string) func(*emitRig) {
		return func(r *emitRig) {
			r.makeFolder("empty")
			r.appendTo("app.log", "")
			r.start(flag, r.path(name))
			r.until("the first save", func() bool { return labtest.Rebuild(r, r.c, r.host).Exit == 5 })
			paused := r.inALongPause(func() {})
			endsLater := func(gap rebuild.LookGap) bool { return gap.Until.After(paused) }
			r.until("the gap", func() bool {
				var report rebuild.Report
				text, _ := reportOf(r)
				must(r, json.Unmarshal([]byte(text), &report))
				return report.Scope != nil && slices.ContainsFunc(report.Scope.Gaps, endsLater)
			})
			r.stop()
			report, said := reportOf(r, "--until", paused.Format(time.RFC3339Nano))
			r.expectUnseen(report, paused)
			if !bytes.Contains(said, []byte("between two looks at a file or a journal is not covered, and there w")) {
				r.Errorf("rebuild says:\n%s", said)
			}
		}
	}
	runOnHosts(t, map[string]func(*emitRig){
		"file":          quiet("--follow", "app.log"),
		"empty-pattern": quiet("--follow", "empty/*.log"),
		"journal":       quiet("--journal-dir", "empty"),
		// The name is looked at on time, but the new file's line waits a second for the end of the old one's.
		"backlog": func(r *emitRig) {
			r.appendTo("app.log", "a\n")
			r.start("--follow", r.path("app.log"))
			r.untilSaved(1)
			began := time.Now()
			r.appendTo("app.log", "half")
			must(r, os.Rename(r.path("app.log"), r.path("app.log.1")))
			r.appendTo("app.log", "b\n")
			waiting := time.Now().Add(400 * time.Millisecond)
			r.untilSaved(3)
			r.stop()
			if report := r.expect("a", "half", "b"); waiting.Before(began.Add(900 * time.Millisecond)) {
				r.expectUnseen(report, waiting)
			}
		},
		"standard-input": func(r *emitRig) {
			r.start()
			r.inALongPause(func() {})
			r.feed("a\n")
			r.exited(0)
			if report := r.expect("a"); bytes.Contains([]byte(report), []byte(`"scope"`)) {
				r.Errorf("the report is %s", report)
			}
		},
	})
}
