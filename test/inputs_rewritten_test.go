//go:build integration

package test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"
)

func formatted(format string, count int) (lines []string) {
	for n := 1; n <= count; n++ {
		lines = append(lines, fmt.Sprintf(format, n))
	}
	return lines
}

// R38. A program empties its log and writes it anew while the emitter is down. The new text fits the position.
func TestALogThatIsRewrittenWhileTheEmitterIsDownIsNoted(t *testing.T) {
	header := strings.Repeat("h", 2000)
	rewritten := func(end func(*emitRig), exit int, before, after []string) func(*emitRig) {
		return func(r *emitRig) {
			r.overwrite("app.log", asLines(before))
			r.start("--follow", r.path("app.log"))
			r.untilSaved(len(before))
			end(r)
			time.Sleep(fileTick)
			r.overwrite("app.log", asLines(after))
			for range 2 { // the second start must not say it again
				r.start("--follow", r.path("app.log"))
				r.untilRebuilt(after[len(after)-1])
				r.stop()
			}
			got, report := r.rebuilt(exit)
			r.same(got, slices.Concat(before, after[len(before):]))
			r.expectTroubles(report, fmt.Sprint("cut at ", len(before)+1))
			if findings := r.sourceFindings(report); len(findings) != 1 || findings[0].Source != "follow "+r.path("app.log") {
				r.Errorf("the source findings are %+v", findings)
			}
		}
	}
	stop := func(r *emitRig) { r.stop() }
	first, other := formatted("first run, line %02d", 5), formatted("other run, line %02d", 8)
	runOnHosts(t, map[string]func(*emitRig){
		"killed":      rewritten((*emitRig).kill, 5, first, formatted("the second run has longer lines %02d", 8)),
		"stopped":     rewritten(stop, 0, first, other),
		"same-header": rewritten(stop, 0, append([]string{header}, first...), append([]string{header}, other...)),
	})
}

// A start samples the file, and a run sees it line by line. Both must seal the same digest.
func TestALogThatHasOnlyGrownIsNeverTakenForRewritten(t *testing.T) {
	r := oneHostRig(t)
	var want []string
	r.appendTo("app.log", "")
	for i, line := range []string{"short", "", strings.Repeat("m", 1023), strings.Repeat("l", 5000), largestEntry + "x", "\x00", "last"} {
		r.start("--follow", r.path("app.log"))
		r.appendTo("app.log", line+"\n")
		if len(line) <= len(largestEntry) {
			want = append(want, line)
			r.untilSaved(1)
		} else {
			r.until("the refusal", func() bool { return r.metric("entries_refused_total") == 1 })
		}
		if i%2 == 0 {
			r.stop()
		} else {
			r.kill()
		}
	}
	got, report := r.rebuilt(5)
	r.same(got, want)
	r.expectTroubles(report)
}

// R25. With "program >app.log", the writer goes on at its old offset after each truncation.
func TestCopytruncateUnderAWriterWithoutAppendLosesNoLine(t *testing.T) {
	rotations := func(linesEach int, isDown bool) func(*emitRig) {
		return func(r *emitRig) {
			writer, err := os.Create(r.path("app.log"))
			must(r, err)
			defer writer.Close()
			var want []string
			r.start("--follow", r.path("app.log"))
			for round := range 4 {
				lines := formatted(fmt.Sprint(round, " %d ", strings.Repeat("x", 1000)), linesEach)
				want = append(want, lines...)
				_, err := writer.WriteString(asLines(lines))
				must(r, err)
				if isDown && round > 0 {
					r.start("--follow", r.path("app.log"))
				}
				r.untilRebuilt(lines[len(lines)-1])
				if isDown {
					r.stop()
				}
				time.Sleep(fileTick)
				r.logrotate("copytruncate")
			}
			if !isDown {
				r.stop()
			}
			if refused := r.countRefused(r.expect(want...)); refused > 0 {
				r.Errorf("%d lines were refused", refused)
			}
		}
	}
	runOnHosts(t, map[string]func(*emitRig){
		"small":      rotations(3, false),
		"large":      rotations(1100, false),
		"while-down": rotations(1100, true),
		"utf-16": func(r *emitRig) {
			r.appendTo("app.log", "\x00a\x00\n\x00\x00\x00\x00\x00b\n")
			r.start("--follow", r.path("app.log"))
			r.untilSaved(2)
			r.stop()
			r.expectTroubles(r.expect("\x00a\x00", "\x00\x00\x00\x00\x00b"))
		},
	})
}
