//go:build integration

package test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/rebuild"
)

// expectKinds checks which troubles a report has, wherever they stand.
func (r *emitRig) expectKinds(report string, want ...rebuild.Trouble) {
	r.Helper()
	var got []rebuild.Trouble
	for _, f := range r.sourceFindings(report) {
		got = append(got, f.Trouble)
	}
	if got = slices.Compact(got); !slices.Equal(got, want) {
		r.Errorf("the troubles are %q, want %q:\n%s", got, want, r.text("emit.log"))
	}
}

// keepOpen opens a log as a daemon does.
func (r *emitRig) keepOpen(name string) *os.File {
	file, err := os.OpenFile(r.path(name), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	must(r, err)
	r.Cleanup(func() { file.Close() })
	return file
}

// R25. What a file is does not depend on how long its name has been free.
func TestAPatternFollowsALogAsItsNameDoes(t *testing.T) {
	t.Parallel()
	tests := map[string]func(*emitRig){}
	for way, followed := range map[string]string{"name": "app.log", "pattern": "ap*.log"} {
		for name, test := range map[string]func(*emitRig){
			"half-line": halfALineWaitsForItsRest, "split": theRestOfALineThatWasTakenIsNoted,
			"slow-writer": aWriterReopensItsLogLate, "quiet": aQuietLogIsRotatedTwice,
		} {
			tests[name+"-by-"+way] = func(r *emitRig) {
				r.appendTo("app.log", "first\n")
				r.start("--follow", r.path(followed))
				r.untilSaved(1)
				test(r)
			}
		}
	}
	runOnHosts(t, tests)
}

func halfALineWaitsForItsRest(r *emitRig) {
	r.appendTo("app.log", "login not")
	r.logrotate("nocreate")
	time.Sleep(3 * time.Second)
	r.appendTo("app.log.1", " accepted\n")
	r.untilRebuilt("accepted")
	r.stop()
	r.expectKinds(r.expect("first", "login not accepted"))
}

func theRestOfALineThatWasTakenIsNoted(r *emitRig) {
	r.appendTo("app.log", "login not")
	r.logrotate("create")
	r.appendTo("app.log", "another writer\n")
	r.untilSaved(3)
	r.appendTo("app.log.1", " accepted\n")
	r.untilSaved(4)
	r.stop()
	r.expectTroubles(r.expect("first", "login not", "another writer", " accepted"), "dropped at 4")
}

func aWriterReopensItsLogLate(r *emitRig) {
	want := []string{"first"}
	for n := range 2 {
		old := r.keepOpen("app.log")
		r.logrotate("nocreate")
		time.Sleep(2300 * time.Millisecond)
		want = append(want, fmt.Sprint("old ", n), fmt.Sprint("new ", n))
		fmt.Fprintln(old, "old", n)
		r.appendTo("app.log", fmt.Sprintln("new", n))
		r.untilSaved(len(want))
	}
	r.stop()
	r.expectKinds(r.expect(want...))
}

func aQuietLogIsRotatedTwice(r *emitRig) {
	r.logrotate("create\ncompress\ndelaycompress")
	for saved := 2; saved <= 3; saved++ { // so a look has come between the rotations
		r.appendTo("app.log.1", "late\n")
		r.untilSaved(saved)
	}
	r.logrotate("create\ncompress\ndelaycompress")
	r.appendTo("app.log", "last\n")
	r.untilSaved(4)
	r.stop()
	r.expectKinds(r.expect("first", "late", "late", "last"))
}

func TestALogThatIsRenamedWithinAPatternGoesOnUnderItsNewName(t *testing.T) {
	t.Parallel()
	renamed := func(pattern, from, to string, rename func(*rotatedLog)) func(*emitRig) {
		return func(r *emitRig) {
			l := &rotatedLog{emitRig: r}
			r.makeFolder(filepath.Dir(from))
			l.writeTo(from)
			r.start("--follow", r.path(pattern))
			r.untilSaved(1)
			rename(l)
			l.writeTo(to)
			r.untilRebuilt(l.lines[1])
			r.kill()
			r.start("--follow", r.path(pattern))
			l.writeTo(to)
			r.untilRebuilt(l.lines[2])
			r.betweenTwoLooks(func() {
				l.writeTo(to)
				l.copy(to, to+".1")
				r.overwrite(to, "")
				l.writeTo(to)
			})
			r.untilRebuilt(l.lines[4])
			r.stop()
			r.expectBySource(map[string][]string{from: l.lines[:1], to: l.lines[1:]})
		}
	}
	runOnHosts(t, map[string]func(*emitRig){
		"file":   renamed("logs/*.log", "logs/a.log", "logs/b.log", func(l *rotatedLog) { l.rename("logs/a.log", "logs/b.log") }),
		"folder": renamed("logs/*/app.log", "logs/a/app.log", "logs/b/app.log", func(l *rotatedLog) { l.rename("logs/a", "logs/b") }),
		"while-down": renamed("logs/*.log", "logs/vm1.log", "logs/vm2.log", func(l *rotatedLog) {
			l.stop()
			l.rename("logs/vm1.log", "logs/vm2.log")
			l.start("--follow", l.path("logs/*.log"))
		}),
	})
}

func TestTwoPathsToOneLogKeepItsOrder(t *testing.T) {
	t.Parallel()
	rotateOften := func(r *emitRig, rotate func(n int)) {
		var want []string
		write := func() {
			lines := numberedEntries(len(want), len(want)+200)
			want = append(want, lines...)
			r.appendTo("logs/app.log", asLines(lines))
		}
		write()
		for n := 1; n <= 12; n++ {
			r.untilSaved(len(want))
			r.appendTo(fmt.Sprintf("logs/app-%d.log", n), "")
			time.Sleep(time.Duration(n) * 15 * time.Millisecond)
			write()
			rotate(n)
			write()
		}
		r.untilSaved(len(want))
		r.stop()
		r.expectKinds(r.expect(want...))
	}
	runOnHosts(t, map[string]func(*emitRig){
		"linked-folder": func(r *emitRig) {
			r.makeFolder("logs")
			r.appendTo("logs/app.log", "")
			r.relink("logs", "link")
			r.start("--follow", r.path("logs/app.log"), "--follow", r.path("link/app.log"))
			rotateOften(r, func(n int) { renamedTo("logs/app.log-202701%02d").rotate(r, n) })
		},
		"in-quick-succession": func(r *emitRig) {
			l := &rotatedLog{emitRig: r}
			l.write()
			r.relink(".", "link")
			r.start("--follow", r.path("app.log"), "--follow", r.path("link/app.log"))
			r.untilSaved(1)
			for range 30 {
				r.logrotate("create")
				l.write()
				l.write()
			}
			r.untilSaved(len(l.lines))
			r.stop()
			r.expect(l.lines...)
		},
		"link-and-targets": func(r *emitRig) {
			r.makeFolder("logs")
			r.appendTo("logs/app-0.log", "")
			r.relink("app-0.log", "logs/app.log")
			r.start("--follow", r.path("logs/*.log"))
			rotateOften(r, func(n int) { r.relink(fmt.Sprintf("app-%d.log", n), "logs/app.log") })
		},
	})
}

// R25. The follower has no file that would show it where these rotations put theirs. Those that the kernel
// reports are findings, and so are all in a stop. The others lie in a time that the report states as not covered (R38).
func TestARotationOutOfSightIsReportedByTheKernelOrNotCovered(t *testing.T) {
	t.Parallel()
	whileDown := func(followed, directives string) func(*emitRig) {
		return func(r *emitRig) {
			r.makeFolder("old")
			r.makeFolder("links")
			r.appendTo("app.log", "")
			r.relink("../app.log", "links/current")
			run := func(line string) {
				r.appendTo("app.log", line+"\n")
				r.start("--follow", r.path(followed))
				r.untilRebuilt(line)
				r.stop()
			}
			r.start("--follow", r.path(followed))
			r.stop()
			time.Sleep(fileTick)
			down := time.Now()
			r.appendTo("app.log", "only in the copy\n")
			r.logrotate(directives)
			run("later")
			run("last")
			report := r.expect("later", "last")
			r.expectTroubles(report, "lost at 1")
			r.expectUnseen(report, down)
		}
	}
	inAPause := func(r *emitRig, followed, log string, meddle func(), seen ...rebuild.Cause) {
		r.start("--follow", r.path(followed))
		r.untilSaved(1)
		paused := r.inALongPause(meddle)
		if len(seen) > 0 {
			r.logged(`(before it could be opened)`)
		}
		r.appendTo(log, "last\n")
		r.untilSaved(2)
		r.stop()
		report := r.expect("first", "last")
		r.expectSeen(report, seen...)
		r.expectUnseen(report, paused)
	}
	newLog := func(directives string) func(*emitRig) {
		return func(r *emitRig) {
			r.makeFolder("old")
			r.appendTo("api.log", "first\n")
			inAPause(r, "ap*.log", "app.log", func() {
				r.appendTo("app.log", "unseen\n")
				r.logrotate(directives)
			}, rebuild.Visited)
		}
	}
	runOnHosts(t, map[string]func(*emitRig){
		"olddir":           whileDown("app.log", "copytruncate\nolddir old"),
		"extension":        whileDown("app.log", "copytruncate\nextension .log"),
		"beside-a-target":  whileDown("links/current", "copytruncate\ncompress"),
		"new-log":          newLog("create\nolddir old"),
		"new-log-nocreate": newLog("nocreate\nolddir old"),
		"made-and-removed": func(r *emitRig) {
			r.appendTo("api.log", "first\n")
			inAPause(r, "ap*.log", "app.log", func() {
				r.appendTo("app.log", "unseen\n")
				must(r, os.Remove(r.path("app.log")))
			}, rebuild.Visited)
		},
		"link-moves-twice": func(r *emitRig) {
			job := func(folder, text string) {
				r.makeFolder(folder)
				r.appendTo(folder+"/app.log", text)
				r.relink(folder, "latest")
			}
			job("run1", "first\n")
			inAPause(r, "latest/app.log", "latest/app.log", func() {
				job("run2", "unseen\n")
				job("run3", "")
			})
		},
	})
}

func TestTheRestOfALineFromBeforeTheFirstStartIsNoted(t *testing.T) {
	r := oneHostRig(t)
	r.appendTo("app.log.1", "login not ")
	time.Sleep(fileTick)
	r.appendTo("app.log", "first\n")
	r.start("--follow", r.path("app.log"))
	r.untilSaved(1)
	r.appendTo("app.log.1", "accepted\n")
	r.stop()
	r.expectTroubles(r.expect("first", "accepted"), "dropped at 2")
}

func TestAnOldLogThatIsUnpackedDuringAStopIsNotReadAgain(t *testing.T) {
	l := &rotatedLog{emitRig: oneHostRig(t)}
	l.write()
	l.start("--follow", l.path("app.log"))
	l.untilSaved(1)
	l.logrotate("create\ncompress\ndelaycompress")
	l.write()
	l.untilSaved(2)
	l.stop()
	l.logrotate("create\ncompress\ndelaycompress")
	l.appendTo("app.log.2", l.program("", "zcat", l.path("app.log.2.gz")))
	l.write()
	l.start("--follow", l.path("app.log"))
	l.untilRebuilt(l.lines[2])
	l.stop()
	l.expect(l.lines...)
}

func TestALargeLogThatIsRewrittenAndThenRemovedIsNoted(t *testing.T) {
	r := oneHostRig(t)
	r.appendTo("app.log", "first\n")
	const hole = 200 << 20 // which is refused as one line
	must(t, os.Truncate(r.path("app.log"), hole))
	r.appendTo("app.log", "\nold\nkept\n")
	r.start("--follow", r.path("app.log"))
	r.untilSaved(3)
	file, err := os.OpenFile(r.path("app.log"), os.O_WRONLY, 0)
	must(t, err)
	_, err = file.WriteAt([]byte("new"), hole+1)
	must(t, err)
	must(t, file.Close())
	r.appendTo("app.log", "last\n")
	r.untilSaved(4)
	must(t, os.Remove(r.path("app.log")))
	r.untilRebuilt("new\n")
	r.kill()
}

// mount skips the test where that is not allowed.
func (r *emitRig) mount(folder string, args ...string) {
	r.makeFolder(folder)
	if out, err := exec.Command("mount", append(args, r.path(folder))...).CombinedOutput(); err != nil {
		r.Skipf("cannot mount: %s", strings.TrimSpace(string(out)))
	}
	r.Cleanup(func() { syscall.Unmount(r.path(folder), syscall.MNT_DETACH) })
}

func TestALogOfAnOverlaysLowerLayerIsReadOnce(t *testing.T) {
	l := &rotatedLog{emitRig: oneHostRig(t)}
	for _, folder := range []string{"lower", "upper", "work"} {
		l.makeFolder(folder)
	}
	l.writeTo("lower/app.log")
	l.mount("root", "-t", "overlay", "overlay", "-o", fmt.Sprintf("lowerdir=%s,upperdir=%s,workdir=%s", l.path("lower"), l.path("upper"), l.path("work")))
	for range 2 {
		l.start("--follow", l.path("root/app.log"))
		l.untilRebuilt(l.lines[0])
		for range 2 {
			l.writeTo("root/app.log")
			l.untilRebuilt(l.lines[len(l.lines)-1])
		}
		l.stop()
	}
	l.expectKinds(l.expect(l.lines...))
}

// A clone of a file system has the same inodes and birth times, as a snapshot has.
func TestALogIsFollowedIntoASnapshot(t *testing.T) {
	r := oneHostRig(t)
	r.makeFolder("seed")
	r.appendTo("seed/app.log", "before\n")
	r.program("", "/usr/sbin/mkfs.ext4", "-q", "-I", "256", "-d", r.path("seed"), r.path("a.img"), "4M")
	r.program("", "cp", r.path("a.img"), r.path("b.img"))
	r.mount("a", "-o", "loop", r.path("a.img"))
	r.mount("b", "-o", "loop", r.path("b.img"))
	r.relink("a", "guest")
	r.start("--follow", r.path("guest/app.log"))
	r.untilSaved(1)
	r.relink("b", "guest")
	r.appendTo("guest/app.log", "after\n")
	r.untilRebuilt("after")
	r.stop()
	r.start("--follow", r.path("guest/app.log"))
	r.appendTo("guest/app.log", "last\n")
	r.untilRebuilt("last")
	r.stop()
	r.expectKinds(r.expect("before", "before", "after", "last"), rebuild.SourceLost)
}

func TestLogsThatAreGoneLeaveRoomInAPattern(t *testing.T) {
	const rounds, logs = 3, 400
	r := oneHostRig(t)
	r.makeFolder("logs")
	r.makeFolder("archive")
	r.start("--follow", r.path("logs/*.log"))
	for round := range rounds {
		name := func(n int) string { return fmt.Sprintf("/job%d.log", round*logs+n) }
		for n := range logs {
			r.appendTo("logs"+name(n), "done\n")
		}
		r.untilSaved((round + 1) * logs)
		for n := 0; n < logs; n += 2 {
			must(t, os.Remove(r.path("logs"+name(n))))
			must(t, os.Rename(r.path("logs"+name(n+1)), r.path("archive"+name(n+1))))
		}
	}
	r.until("the logs that went first to be closed", func() bool {
		open, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", r.cmd.Process.Pid))
		return len(open) < 1100
	})
	if counts := r.stop(); counts.Saved != rounds*logs {
		t.Errorf("the counts are %+v", counts)
	}
}

func TestPositionsThatStayInAnEarlierLifeAreNoted(t *testing.T) {
	t.Parallel()
	authority := newForgetfulRig(t, "web-1")
	c := authority.c
	r := newEmitRig(t, c, "web-1")
	run := func(life *emitRig, line string) {
		r.appendTo("app.log", line+"\n")
		life.start("--follow", r.path("app.log"))
		r.untilRebuilt(line)
		life.stop()
	}
	run(r, "a")
	r.appendTo("app.log", "passed over\n")
	r.logrotate("create")

	program, second := c.Programs.Shardwitness(), c.Host("reinstalled")
	authority.exits(0, program, "keygen", "host", "web-1", "--identity", second)
	authority.sign(c.Authority(), "enroll", "--new-life", "web-1", "--out", second, filepath.Join(second, identity.RequestFile))
	authority.exits(0, program, "install", "--cluster", c.File(), "--identity", second, filepath.Join(second, "web-1.pem"))
	run(newEmitRig(t, c, "reinstalled"), "b")
	run(newEmitRig(t, c, "reinstalled"), "c")
	if report := r.expect("a", "b", "c"); r.countTroubles(report, rebuild.SourceLost) != 1 {
		t.Errorf("want one note that lines may be lost:\n%s", report)
	}
}

func TestALogThatIsRotatedToADateDuringAStopKeepsItsOrder(t *testing.T) {
	l := &rotatedLog{emitRig: oneHostRig(t)}
	l.makeFolder("logs")
	run := func() {
		l.writeTo("logs/latest.log")
		l.start("--follow", l.path("logs/*.log"))
		l.untilRebuilt(l.lines[len(l.lines)-1])
		l.stop()
	}
	run()
	for day := 1; day <= 3; day++ {
		l.writeTo("logs/latest.log")
		l.rename("logs/latest.log", fmt.Sprintf("logs/2027-01-%02d.log", day))
		run()
	}
	l.expect(l.lines...)
}
