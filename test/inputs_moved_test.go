//go:build integration

package test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

// A scheme is one way to rotate a log, which is followed as logs/app.log.
type scheme struct {
	begin  func(*emitRig)
	rotate func(r *emitRig, n int)
}

func renamedTo(format string) scheme {
	return scheme{
		begin: func(r *emitRig) { r.appendTo("logs/app.log", "") },
		rotate: func(r *emitRig, n int) {
			to := r.path(fmt.Sprintf(format, n))
			must(r, os.MkdirAll(filepath.Dir(to), 0o700))
			must(r, os.Rename(r.path("logs/app.log"), to))
			r.appendTo("logs/app.log", "")
		},
	}
}

var schemes = map[string]scheme{
	"dated":         renamedTo("logs/app-2027-01-%02d.log"),
	"folder":        renamedTo("logs/old/app.log-202701%02d"),
	"folder-beside": renamedTo("archive/app.log-202701%02d"),
	"counted": {
		begin: func(r *emitRig) { r.appendTo("logs/app.log", "") },
		rotate: func(r *emitRig, n int) {
			for ; n > 1; n-- {
				must(r, os.Rename(r.path(fmt.Sprintf("logs/app.%d.log", n-1)), r.path(fmt.Sprintf("logs/app.%d.log", n))))
			}
			must(r, os.Rename(r.path("logs/app.log"), r.path("logs/app.1.log")))
			r.appendTo("logs/app.log", "")
		},
	},
	"kubernetes": {
		begin: func(r *emitRig) {
			must(r, os.MkdirAll(r.path("pods/web/app"), 0o700))
			r.appendTo("pods/web/app/0.log", "")
			must(r, os.Symlink(r.path("pods/web/app/0.log"), r.path("logs/app.log")))
		},
		rotate: func(r *emitRig, n int) {
			must(r, os.Rename(r.path("pods/web/app/0.log"), r.path(fmt.Sprintf("pods/web/app/0.log.20270131-1200%02d", n))))
			r.appendTo("pods/web/app/0.log", "")
		},
	},
	"link-moves-on": {
		begin:  func(r *emitRig) { linkToDay(r, 0) },
		rotate: linkToDay,
	},
}

func linkToDay(r *emitRig, day int) {
	name := fmt.Sprintf("access_202701%02d", day)
	r.appendTo("logs/"+name, "")
	must(r, os.Symlink(name, r.path("logs/next")))
	must(r, os.Rename(r.path("logs/next"), r.path("logs/app.log")))
}

// R25. Whatever name a rotation gives, no line is lost. Only one that the emitter was not there for has a finding.
func TestRotatedFilesAreFoundByWhatTheyAre(t *testing.T) {
	tests := map[string]func(*emitRig){}
	for name, s := range schemes {
		tests[name] = s.follow
	}
	runOnHosts(t, tests)
}

func (s scheme) follow(r *emitRig) {
	must(r, os.Mkdir(r.path("logs"), 0o700))
	l := &rotatedLog{emitRig: r}
	rotations := 0
	writeAndRotate := func() {
		l.writeTo("logs/app.log")
		rotations++
		s.rotate(r, rotations)
		time.Sleep(fileTick)
	}
	writeAndAwait := func() {
		l.writeTo("logs/app.log")
		r.untilRebuilt(l.lines[len(l.lines)-1] + "\n")
	}
	s.begin(r)
	r.start("--follow", r.path("logs/app.log"))
	writeAndAwait()
	writeAndRotate()
	writeAndAwait()
	r.betweenTwoLooks(func() {
		writeAndRotate()
		writeAndRotate()
	})
	writeAndAwait()

	// A writer that has kept the old file goes on with it, also while the emitter is down.
	old, err := os.OpenFile(r.path("logs/app.log"), os.O_WRONLY|os.O_APPEND, 0)
	must(r, err)
	defer old.Close()
	writeAndRotate()
	writeAndAwait()
	r.stop()
	fmt.Fprintln(old, "late")
	l.lines = append(l.lines, "late")
	r.start("--follow", r.path("logs/app.log"))
	writeAndAwait()
	r.stop()
	r.expectTroubles(r.expect(l.lines...))

	down, unseenFrom := time.Now(), len(l.lines)+1
	writeAndRotate()
	writeAndRotate()
	for range 2 {
		r.start("--follow", r.path("logs/app.log"))
		writeAndAwait()
		r.stop()
	}
	report := r.expect(l.lines...)
	r.expectTroubles(report, fmt.Sprint("lost at ", unseenFrom))
	r.expectUnseen(report, down)
}

// The link leads nowhere in each rotation. The backup beside its target must not pass for new afterwards.
func TestABackupBesideALinksTargetIsNotRead(t *testing.T) {
	l := &rotatedLog{emitRig: oneHostRig(t)}
	l.makeFolder("pod")
	l.writeTo("pod/0.log")
	l.copy("pod/0.log", "pod/0.log.20270105")
	must(t, os.Symlink("pod/0.log", l.path("app.log")))
	l.start("--follow", l.path("app.log"))
	l.untilSaved(1)
	l.rename("pod/0.log", "pod/0.log.20270106")
	l.logged(`(waiting until the file can be read)`)
	l.writeTo("pod/0.log")
	l.untilSaved(2)
	l.stop()
	if report := l.expect(l.lines...); l.countTroubles(report, "lost") > 0 {
		t.Errorf("all was read, and the report is %s", report)
	}
}

// An editor moves the log away and writes all its lines anew.
func TestALogThatAnEditorHasSavedIsNoted(t *testing.T) {
	r := oneHostRig(t)
	r.appendTo("app.log", "a\n")
	r.start("--follow", r.path("app.log"))
	r.untilSaved(1)
	must(r, os.Rename(r.path("app.log"), r.path("app.log~")))
	r.appendTo("app.log", "a\nb\n")
	r.untilSaved(3)
	r.stop()
	r.expectTroubles(r.expect("a", "a", "b"), "lost at 2")
}

// R25. Each file has one owner, through rotations and restarts.
func TestAFileThatTwoPathsLeadToIsReadOnce(t *testing.T) {
	byTwoPaths := func(link func(from, to string) error) func(*emitRig) {
		return func(r *emitRig) {
			l := &rotatedLog{emitRig: r}
			l.write()
			must(r, link(r.path("app.log"), r.path("other")))
			for range 3 {
				r.start("--follow", r.path("other"), "--follow", r.path("app.log"))
				l.write()
				l.copy("app.log", fmt.Sprint("app.log.2027010", len(l.lines)))
				r.untilRebuilt(l.lines[len(l.lines)-1])
				l.rename("app.log", fmt.Sprint("app.log-2027010", len(l.lines)))
				l.write()
				r.untilRebuilt(l.lines[len(l.lines)-1])
				r.stop()
			}
			got, report := r.rebuilt(0)
			r.same(slices.Sorted(slices.Values(got)), l.lines)
			r.expectTroubles(report)
		}
	}
	runOnHosts(t, map[string]func(*emitRig){
		"symbolic": byTwoPaths(os.Symlink),
		"hard":     byTwoPaths(os.Link),
		"backup-while-down": func(r *emitRig) {
			l := &rotatedLog{emitRig: r}
			both := []string{"--follow", r.path("app.log"), "--follow", r.path("other")}
			must(r, os.Symlink("app.log", r.path("other")))
			l.write()
			r.start("--follow", r.path("other"))
			r.untilSaved(1)
			r.stop()
			l.rename("app.log", "app.log.1")
			l.write()
			r.start("--follow", r.path("app.log"), "--expect", "follow "+r.path("other")+"=nothing")
			r.untilSaved(1)
			r.stop()
			for range 2 { // the link's follower has had a file, and finds the log with the other
				r.start(both...)
				l.write()
				r.untilRebuilt(l.lines[len(l.lines)-1])
				r.stop()
				l.copy("app.log", fmt.Sprint("app.log.2027010", len(l.lines)))
			}
			r.expect(l.lines...)
		},
		"old-lines": func(r *emitRig) {
			r.appendTo("web-2", "from before the first start\n")
			time.Sleep(fileTick)
			r.appendTo("web", "a\n")
			r.start("--follow", r.path("web"), "--follow", r.path("other"))
			r.untilSaved(1)
			must(r, os.Symlink("web-2", r.path("other")))
			r.logged(`(reads only what is added)`)
			r.appendTo("web-2", "b\n")
			r.untilSaved(2)
			r.stop()
			if report := r.expect("a", "b"); r.countTroubles(report, "lost") != 1 {
				r.Errorf("the link's first line is not read, and the report is %s", report)
			}
		},
	})
}
