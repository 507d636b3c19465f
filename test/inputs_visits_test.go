//go:build integration

package test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shardwitness/shardwitness/internal/lab/labtest"
	"github.com/shardwitness/shardwitness/rebuild"
)

// R38. The kernel reports nothing of a folder before it is watched, so all histories of a new one get the same answer.
func TestWhatComesAndGoesInAPauseIsNotedOnlyIfTheKernelReportsLines(t *testing.T) {
	t.Parallel()
	begin := func(r *emitRig) {
		r.makeFolder("logs/p")
		r.appendTo("logs/p/a.log", "first\n")
		r.start("--follow", r.path("logs/*/*.log"))
		r.untilSaved(1)
	}
	inAPause := func(commands string, isReported bool) func(*emitRig) {
		return func(r *emitRig) {
			begin(r)
			paused := r.inALongPause(func() { r.program("", "sh", "-ec", `cd "$0"; `+commands, r.path("logs/p")) })
			r.stop()
			report := r.expect("first")
			r.expectUnseen(report, paused)
			if isReported {
				r.expectSeen(report, rebuild.Visited)
			} else {
				r.expectSeen(report)
			}
		}
	}
	runOnHosts(t, map[string]func(*emitRig){
		"moved-in":       inAPause(": >b.tmp; mv b.tmp b.log; echo unseen >>b.log; rm b.log", true),
		"moved-in-full":  inAPause("echo unseen >../b; mv ../b b.log; rm b.log", true),
		"linked":         inAPause("echo unseen >b.tmp; ln b.tmp b.log; rm b.log", true),
		"renamed":        inAPause("echo unseen >b.log; mv b.log b-1.log; gzip b-1.log", true),
		"moved-out":      inAPause(": >b.log; mv b.log b.tmp; echo unseen >>b.tmp", true),
		"new-folder":     inAPause("mkdir ../q; echo unseen >../q/b.log; gzip ../q/b.log", false),
		"empty":          inAPause(": >b.log; rm b.log", false),
		"empty-and-full": inAPause(": >b.log; rm b.log; echo unseen >b.log; rm b.log", true),
		"empty-folder":   inAPause("mkdir ../q", false),
		"second-writer": func(r *emitRig) {
			begin(r)
			var writer *os.File
			r.betweenTwoLooks(func() {
				r.appendTo("logs/p/b.log", "")
				writer = r.keepOpen("logs/p/b.log")
				must(r, os.Remove(writer.Name()))
			})
			r.appendTo("logs/p/c.log", "second\n")
			r.untilSaved(2)
			fmt.Fprintln(writer, "unseen")
			r.untilTrouble(rebuild.SourceLost)
		},
		"removed-in-a-new-folder":         inAPause("mkdir ../q; echo unseen >../q/b.log; sleep 0.05; rm ../q/b.log", false),
		"removed-beside-another":          inAPause("mkdir ../q; : >../q/c; echo unseen >../q/b.log; sleep 0.05; mv ../q/b.log ..", false),
		"folder-removed":                  inAPause("mkdir ../q; echo unseen >../q/b.log; rm -r ../q", false),
		"folder-made-again":               inAPause("mkdir ../q; echo unseen >../q/b.log; rm -r ../q; mkdir ../q", false),
		"folder-moved-out":                inAPause("mkdir ../q; echo unseen >../q/b.log; mv ../q ../r; mv ../r ../..", false),
		"folder-renamed":                  inAPause("mkdir ../q; mv ../q ../r", false),
		"folder-hidden":                   inAPause("mkdir ../.q q; rmdir ../.q q", false),
		"renamed-in-a-new-folder":         inAPause("mkdir ../q; echo 1 >../q/pid.new; sleep 0.05; mv ../q/pid.new ../q/pid", false),
		"removed-at-once-in-a-new-folder": inAPause("mkdir ../q; echo unseen >../q/b.log; rm ../q/b.log", false),
		"replaced-in-a-new-folder":        inAPause("mkdir ../q; echo unseen >../q/b.log; rm ../q/b.log; echo 1 >../q/pid", false),
	})
}

// R25, R38. A start finds any link replaced. In a pause, the kernel reports only one in the watched folder.
func TestALinkThatMovesAwayAndBackIsNotedOrInAStatedAbsence(t *testing.T) {
	t.Parallel()
	tests := map[string]func(*emitRig){}
	for kind, link := range map[string]struct{ followed, suffix string }{"file": {"link", "/app.log"}, "folder": {"link/app.log", ""}} {
		for _, fault := range []string{"stop", "kill", "pause", "none"} {
			tests[kind+"-"+fault] = func(r *emitRig) {
				r.makeFolder("a")
				r.makeFolder("b")
				r.appendTo("a/app.log", "first\n")
				r.relink("a"+link.suffix, "link")
				start := func() { r.start("--follow", r.path(link.followed)) }
				var away time.Time
				awayAndBack := func() {
					time.Sleep(fileTick)
					away = time.Now()
					r.relink("b"+link.suffix, "link")
					r.appendTo(link.followed, "unseen\n")
					r.relink("a"+link.suffix, "link")
				}
				start()
				r.untilSaved(1)
				want := 1
				switch fault {
				case "stop":
					r.stop()
					awayAndBack()
					start()
				case "kill":
					r.kill()
					awayAndBack()
					start()
				case "pause":
					r.inALongPause(awayAndBack)
					if kind == "folder" {
						want = 0
					}
				case "none":
					want = 0
				}
				for _, line := range []string{"second", "third"} { // a further start adds no note
					r.appendTo(link.followed, line+"\n")
					r.untilRebuilt(line)
					r.stop()
					start()
				}
				r.stop()
				_, report := r.rebuilt(0, 5)
				if fault != "none" {
					r.expectUnseen(report, away)
				}
				if r.countTroubles(report, rebuild.SourceLost) != want {
					r.Errorf("want %d notes, and the findings are %v", want, r.sourceFindings(report))
				}
			}
		}
	}
	runOnHosts(t, tests)
}

// R38. A rotated file whose writer goes on looks just like another program's log. Both are read, as a source of their
// own, also after a restart. A search of the followed log's source finds their lines all the same.
func TestAnotherLiveLogIsNotTakenForAFollowedOne(t *testing.T) {
	t.Parallel()
	beside := func(log, sibling string, wasRotated bool) func(*emitRig) {
		return func(r *emitRig) {
			if wasRotated {
				r.appendTo(log, "")
				must(r, os.Rename(r.path(log), r.path(sibling)))
			}
			r.appendTo(sibling, "")
			time.Sleep(fileTick)
			r.appendTo(log, "own\n")
			for _, line := range []string{"other", "other again"} {
				r.start("--follow", r.path(log))
				r.untilRebuilt("own")
				r.appendTo(sibling, line+"\n")
				r.stop()
			}
			type entry struct{ Message, Source, Sender string }
			var got []entry
			for line := range bytes.Lines(labtest.Rebuild(r, r.c, r.host).Stdout) {
				got = append(got, entry{})
				must(r, json.Unmarshal(line, &got[len(got)-1]))
			}
			ofLog, ofSibling := "follow "+r.path(log), "follow "+r.path(sibling)
			want := []entry{{"own", ofLog, ""}, {"other", ofSibling, "beside " + ofLog}, {"other again", ofSibling, "beside " + ofLog}}
			if !slices.Equal(got, want) {
				r.Errorf("the stream has %q, want %q", got, want)
			}
			for _, source := range []string{r.path(log), r.path(sibling)} {
				if hits := r.hitsOf("other again", source); hits != 1 {
					r.Errorf("a search of %s has %d hits", source, hits)
				}
			}
		}
	}
	beginInAPause := func(r *emitRig, logs ...string) (report string) {
		r.appendTo("web.log", "")
		r.appendTo("api.log", "first\n")
		r.start("--follow", r.path("web.log"), "--follow", r.path("api.log"))
		r.untilSaved(1)
		r.inALongPause(func() {
			for _, log := range logs {
				r.appendTo(log, log+"\n")
				time.Sleep(fileTick)
			}
		})
		r.untilSaved(2)
		r.stop()
		return r.expect("first", "web.log")
	}
	runOnHosts(t, map[string]func(*emitRig){
		"underscore":              beside("access_log", "access_log_8080", false),
		"hyphen":                  beside("access_log", "access_log-443", false),
		"named-as-a-count":        beside("web", "web-2", false),
		"rotated-to-a-count":      beside("web", "web-2", true),
		"begins-in-a-pause":       func(r *emitRig) { r.expectKinds(beginInAPause(r, "web.log", "web-2.log")) },
		"begins-first-in-a-pause": func(r *emitRig) { r.expectKinds(beginInAPause(r, "web-2.log", "web.log")) },
	})
}

func (r *emitRig) hitsOf(text, source string) int {
	search := labtest.Command(r.Context(), r.c.Programs.Shardwitness(), "search", "--cluster", r.c.File(), "--identity", r.c.Investigator(),
		"--hosts", r.host, "--source", source, "--since", "1h", "--format", "jsonl", "-e", text)
	hits, _ := search.Output() // the host has stopped, so the window is open
	return bytes.Count(hits, []byte("\n"))
}

func TestRotationsToAnHourOrACountLoseNoLine(t *testing.T) {
	t.Parallel()
	twoRotations := func(names ...string) func(*emitRig) {
		return whileDown(func(l *rotatedLog) {
			for _, name := range names {
				l.write()
				l.rename("app.log", name)
			}
		}, "", "lost at 2") // as for any rotation in a stop
	}
	lateWriter := func(rotated string) func(*emitRig) {
		return func(r *emitRig) {
			l := &rotatedLog{emitRig: r}
			r.appendTo("app.log", "")
			time.Sleep(fileTick)
			l.rename("app.log", rotated)
			l.write()
			r.start("--follow", r.path("app.log"))
			r.untilSaved(1)
			l.writeTo(rotated)
			r.stop()
			r.expectKinds(r.expect(l.lines...))
		}
	}
	runOnHosts(t, map[string]func(*emitRig){
		"hours":             twoRotations("app.log-09", "app.log-10"),
		"counts":            twoRotations("app.log-9", "app.log-10"),
		"writer-hour":       lateWriter("app.log-13"),
		"writer-underscore": lateWriter("app.log_1"),
	})
}

func TestALinkThatKeepsItsInodeIsNotedOnlyIfItWasSeenAway(t *testing.T) {
	t.Parallel()
	tests := map[string]func(*emitRig){}
	for name, c := range map[string]struct {
		commands string
		notes    int // in a pause. Nobody sees a stop's.
	}{
		"owner":        {"chown -R $(id -u) .", 0},
		"backup":       {"cp -al . ../backup", 0},
		"renamed-back": {"mv link kept; ln -s other link; echo unseen >>link; mv kept link", 1},
	} {
		for _, fault := range []string{"stop", "pause"} {
			tests[name+"-"+fault] = func(r *emitRig) {
				r.makeFolder("logs")
				r.appendTo("logs/real", "first\n")
				must(r, os.Symlink("real", r.path("logs/link")))
				time.Sleep(2 * fileTick)
				r.start("--follow", r.path("logs/link"))
				r.untilSaved(1)
				meddle := func() { r.program("", "sh", "-ec", `cd "$0"; `+c.commands, r.path("logs")) }
				var away time.Time
				notes := 0
				if fault == "pause" {
					away, notes = r.inALongPause(meddle), c.notes
				} else {
					r.stop()
					away = time.Now()
					meddle()
					r.start("--follow", r.path("logs/link"))
				}
				r.appendTo("logs/link", "second\n")
				r.untilRebuilt("second")
				r.stop()
				report := r.expect("first", "second")
				r.expectUnseen(report, away)
				if r.countTroubles(report, rebuild.SourceLost) != notes {
					r.Errorf("want %d notes, and the findings are %v", notes, r.sourceFindings(report))
				}
			}
		}
	}
	runOnHosts(t, tests)
}

func TestALogThatIsMovedAwayAndBackAndRotatedIsNoLoss(t *testing.T) {
	l := &rotatedLog{emitRig: oneHostRig(t)}
	l.write()
	l.start("--follow", l.path("app.log"))
	l.untilSaved(1)
	time.Sleep(time.Second) // so that the file was opened several looks before it moves
	l.betweenTwoLooks(func() {
		l.rename("app.log", "aside")
		l.rename("aside", "app.log")
		l.rename("app.log", "app.log.1")
		l.write()
	})
	l.untilSaved(2)
	l.stop()
	findings := l.sourceFindings(l.expect(l.lines...))
	if len(findings) > 0 {
		t.Errorf("the findings are %v", findings)
	}
}

// inotify reports an exchange as the same two moves as a log's going away and coming back.
func TestAFileThatIsExchangedWithALogUnseenIsNoted(t *testing.T) {
	l := &rotatedLog{emitRig: oneHostRig(t)}
	l.appendTo("aside", "")
	l.write()
	l.start("--follow", l.path("app.log"))
	l.untilSaved(1)
	time.Sleep(time.Second)
	exchange := func() {
		must(t, unix.Renameat2(unix.AT_FDCWD, l.path("app.log"), unix.AT_FDCWD, l.path("aside"), unix.RENAME_EXCHANGE))
	}
	l.betweenTwoLooks(func() {
		exchange()
		l.appendTo("app.log", "unseen\n")
		exchange()
		l.rename("app.log", "app.log.1")
		l.write()
	})
	l.untilSaved(2)
	l.stop()
	l.expectKinds(l.expect(l.lines...), rebuild.SourceLost)
}

func TestTwoQuickRotationsInAFolderThatCannotBeListedLoseNoLine(t *testing.T) {
	l := &rotatedLog{emitRig: oneHostRig(t)}
	if os.Geteuid() == 0 {
		l.under = []string{"setpriv", "--bounding-set=-dac_override,-dac_read_search"}
	}
	l.makeFolder("logs")
	l.writeTo("logs/app.log")
	must(t, os.Chmod(l.path("logs"), 0o300))
	defer os.Chmod(l.path("logs"), 0o700)
	l.start("--follow", l.path("logs/app.log"))
	l.untilSaved(1)
	l.betweenTwoLooks(func() {
		for _, name := range []string{"logs/app.log.2", "logs/app.log.1"} {
			l.rename("logs/app.log", name)
			l.writeTo("logs/app.log")
		}
	})
	l.untilRebuilt(l.lines[2])
	l.stop()
	l.expect(l.lines...)
}
