//go:build integration

package test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/rebuild"
)

func TestALogThatIsNamedLikeARotatedFileOfAnotherIsReadOnce(t *testing.T) {
	followWebAndWeb2(oneHostRig(t), "web-2")
}

func TestLogsWhosePathsReachOneFolderByDifferentLinksAreReadOnce(t *testing.T) {
	r := oneHostRig(t)
	must(r, os.Symlink(".", r.path("link")))
	followWebAndWeb2(r, "link/web-2")
}

func TestALogThatIsFollowedByALinkOfAnotherNameIsReadOnce(t *testing.T) {
	r := oneHostRig(t)
	r.appendTo("web-2", "a\n")
	time.Sleep(fileTick)
	r.appendTo("web", "b\n")
	must(r, os.Symlink("web-2", r.path("other")))
	r.start("--follow", r.path("web"), "--follow", r.path("other"))
	r.untilSaved(2)
	r.appendTo("web-2", "c\n")
	r.untilRebuilt("c\n")
	r.stop() // which reads what was added to the rotated files
	got, _ := r.rebuilt(0)
	slices.Sort(got)
	if !slices.Equal(got, []string{"a", "b", "c"}) {
		t.Errorf("the stream has %q", got)
	}
}

func TestALinkThatIsMadeToAFileOfAnotherFollowerRepeatsNothingInSilence(t *testing.T) {
	r := oneHostRig(t)
	r.appendTo("web-2", "")
	time.Sleep(fileTick)
	r.appendTo("web", "a\n")
	r.start("--follow", r.path("web"), "--follow", r.path("other"))
	r.untilSaved(1)
	must(r, os.Symlink("web-2", r.path("other")))
	r.appendTo("web-2", "b\n")
	r.untilRebuilt("b\n")
	r.stop()
	got, report := r.rebuilt(0)
	r.same(got, []string{"a", "b"})
	if notes := r.countTroubles(report, rebuild.SourceLost) + r.countTroubles(report, rebuild.SourceCut); notes > 0 {
		t.Errorf("all was read once, and the report is %s", report)
	}
}

func followWebAndWeb2(r *emitRig, pathOfWeb2 string) {
	want := numberedEntries(0, 5)
	r.appendTo("web-2", want[0]+"\n")
	time.Sleep(fileTick)
	r.appendTo("web", want[1]+"\n")
	r.start("--follow", r.path("web"), "--follow", r.path(pathOfWeb2))
	r.untilSaved(2)
	r.appendTo("web-2", want[2]+"\n")
	r.untilSaved(3)
	r.betweenTwoLooks(func() {
		for i, name := range []string{"web-2", "web"} {
			must(r, os.Rename(r.path(name), r.path(name+".1")))
			r.appendTo(name, want[3+i]+"\n")
		}
	})
	r.untilRebuilt(want[3])
	r.untilRebuilt(want[4])
	r.stop()
	got, report := r.rebuilt(0)
	r.same(slices.Sorted(slices.Values(got)), want)
	r.expectTroubles(report)
}

func TestAMissingLogThatComesAndIsRotatedBetweenTwoLooksIsNoted(t *testing.T) {
	runOnHosts(t, map[string]func(*emitRig){
		"compressed": missingLogComes("app.log", true, rebuild.SourceLost, "second"),
		"copied":     missingLogComes("app.log", false, rebuild.SourceCut, "first", "second"),
		"no-folder":  missingLogComes("new/app.log", true, rebuild.SourceLost, "second"),
	})
}

func missingLogComes(name string, compress bool, trouble rebuild.Trouble, want ...string) func(*emitRig) {
	return func(r *emitRig) {
		r.start("--follow", r.path(name))
		r.logged(`(waiting until the file can be read)`)
		r.betweenTwoLooks(func() {
			must(r, os.MkdirAll(r.path("new"), 0o700))
			r.appendTo(name, "first\n")
			time.Sleep(fileTick)
			r.appendTo(name+".1", "first\n")
			r.appendTo(name, "in no file\n")
			r.overwrite(name, "second\n")
			if compress {
				r.program("", "gzip", r.path(name+".1"))
			}
		})
		r.untilSaved(len(want))
		r.stop()
		if report := r.expect(want...); r.countTroubles(report, trouble) != 1 {
			r.Errorf("want one note that lines are %s, and the report is %s", trouble, report)
		}
	}
}

// The log was renamed before the first start, and its writer has not opened it anew.
func TestAFirstStartWithoutTheLogKeepsItsRotatedFilesOpen(t *testing.T) {
	runOnHosts(t, map[string]func(*emitRig){
		"missing": func(r *emitRig) { startBesideARotatedFile(r, func() {}) },
		"cannot-be-opened": func(r *emitRig) {
			startBesideARotatedFile(r, func() {
				private := filepath.Join(r.c.Host(r.host), "private")
				must(r, os.WriteFile(private, []byte("never followed\n"), 0o600))
				must(r, os.Symlink(private, r.path("app.log")))
			})
		},
	})
}

func startBesideARotatedFile(r *emitRig, makeLog func()) {
	r.appendTo("app.log.1", "before the first start\n")
	time.Sleep(fileTick)
	makeLog()
	r.start("--follow", r.path("app.log"))
	r.logged(`(waiting until the file can be read)`)
	r.appendTo("app.log.1", "a\n")
	r.stop()

	r.appendTo("app.log.1", "b\n")
	must(r, os.RemoveAll(r.path("app.log")))
	r.appendTo("app.log", "c\n")
	r.start("--follow", r.path("app.log"))
	r.untilRebuilt("c\n")
	r.appendTo("app.log.1", "d\n")
	r.stop()
	r.expect("a", "b", "c", "d")
}

// The line's count would be spooled although the position after it cannot be, so each start would count it again.
func TestALongLineThatComesWithoutRoomForAPositionIsCountedOnce(t *testing.T) {
	const buffer = 32 << 10
	r := oneHostRig(t)
	flags := []string{"--follow", r.path("app.log"), "--follow", r.path("other.log"), "--buffer", fmt.Sprint(buffer)}
	r.appendTo("app.log", "a\n")
	r.appendTo("other.log", "")
	r.start(flags...)
	r.untilSaved(1)
	must(t, r.c.Pause(1, 2, 3, 4))
	for n, unsaved := 0, 0; unsaved < buffer; n, unsaved = n+1, r.metric("spool_bytes") {
		must(t, os.Rename(r.path("other.log"), r.path(fmt.Sprint("other.log-", 20270000+n))))
		r.appendTo("other.log", "")
		r.until("a position", func() bool { return r.metric("spool_bytes") > unsaved })
	}
	r.appendTo("app.log", strings.Repeat("x", 2<<20)+"\n")
	time.Sleep(time.Second)
	r.kill()

	must(t, r.c.Resume(1, 2, 3, 4))
	r.appendTo("app.log", "b\n")
	r.start(flags...)
	r.untilRebuilt("b\n")
	r.stop()
	got, text := r.rebuilt(0, 5)
	r.same(got, []string{"a", "b"})
	var report rebuild.Report
	must(t, json.Unmarshal([]byte(text), &report))
	var refused uint64
	for _, finding := range report.Findings {
		if finding.Kind == rebuild.Refused {
			refused += finding.Count
		}
	}
	if refused != 1 {
		t.Errorf("one line was refused, and the stream says %d", refused)
	}
}

// Its writer may still have the file open, and nothing that is added to it will be read.
func TestARotatedFileThatTheFirstStartCannotOpenIsNoted(t *testing.T) {
	startBeside := func(logExists bool) func(*emitRig) {
		return func(r *emitRig) {
			private := filepath.Join(r.c.Host(r.host), "private")
			must(r, os.WriteFile(private, []byte("never followed\n"), 0o600))
			must(r, os.Symlink(private, r.path("app.log.1")))
			time.Sleep(fileTick)
			if logExists {
				r.appendTo("app.log", "")
			}
			r.start("--follow", r.path("app.log"))
			if !logExists {
				r.logged(`(waiting until the file can be read)`)
			}
			r.appendTo("app.log", "a\n")
			r.untilSaved(1)
			r.stop()

			r.appendTo("app.log", "b\n")
			r.start("--follow", r.path("app.log"))
			r.untilRebuilt("b\n")
			r.stop()
			if report := r.expect("a", "b"); r.countTroubles(report, rebuild.SourceLost) != 1 {
				r.Errorf("want one note that lines may be lost:\n%s", report)
			}
		}
	}
	runOnHosts(t, map[string]func(*emitRig){"with-the-log": startBeside(true), "without-the-log": startBeside(false)})
}

// The buffer is filled with the positions of long lines, so that the last to be counted is left without its own.
// That holds open the moment between a count and a position, which a kill can hit in any run.
func TestALongLineIsCountedOnceAlthoughAKillComesBeforeItsPosition(t *testing.T) {
	const buffer, longLines = 32 << 10, 24
	r := oneHostRig(t)
	flags := []string{"--follow", r.path("app.log"), "--follow", r.path("other.log"), "--buffer", fmt.Sprint(buffer), "--linger", "1ms"}
	r.appendTo("app.log", "a\n")
	r.appendTo("other.log", "")
	r.start(flags...)
	r.untilSaved(1)
	must(t, r.c.Pause(1, 2, 3, 4))
	for n, unsaved := 0, 0; unsaved < buffer*3/4; n, unsaved = n+1, r.metric("spool_bytes") {
		must(t, os.Rename(r.path("other.log"), r.path(fmt.Sprint("other.log-", 20270000+n))))
		r.appendTo("other.log", "")
		r.until("a position", func() bool { return r.metric("spool_bytes") > unsaved })
	}
	r.betweenTwoLooks(func() { r.appendTo("app.log", strings.Repeat(largestEntry+"x\n", longLines)) })
	time.Sleep(time.Second)
	r.kill()

	must(t, r.c.Resume(1, 2, 3, 4))
	r.appendTo("app.log", "b\n")
	r.start(flags...)
	r.untilRebuilt("b\n")
	r.stop()
	got, text := r.rebuilt(0, 5)
	r.same(got, []string{"a", "b"})
	refused := r.countRefused(text)
	if refused != longLines {
		t.Errorf("%d lines were refused, and the stream says %d", longLines, refused)
	}
}

func (r *emitRig) countRefused(text string) (refused uint64) {
	var report rebuild.Report
	must(r, json.Unmarshal([]byte(text), &report))
	for _, finding := range report.Findings {
		if finding.Kind == rebuild.Refused {
			refused += finding.Count
		}
	}
	return refused
}
