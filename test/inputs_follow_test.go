package test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

func (r *emitRig) appendTo(name, text string) {
	f, err := os.OpenFile(r.path(name), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err == nil {
		defer f.Close()
		_, err = f.WriteString(text)
	}
	if err != nil {
		r.Error(err)
	}
}

// rotate moves app.log to app.log.1, and the older ones up, as logrotate does.
func (r *emitRig) rotate(copyTruncate bool) {
	for n := 50; n > 0; n-- {
		os.Rename(r.path(fmt.Sprint("app.log.", n)), r.path(fmt.Sprint("app.log.", n+1)))
	}
	if !copyTruncate {
		os.Rename(r.path("app.log"), r.path("app.log.1"))
		r.appendTo("app.log", "")
		return
	}
	text, _ := os.ReadFile(r.path("app.log"))
	r.appendTo("app.log.1", string(text))
	os.Truncate(r.path("app.log"), 0)
}

func TestFollowedFiles(t *testing.T) {
	runOnHosts(t, map[string]func(*emitRig){
		"rename":             func(r *emitRig) { followRotations(r, false) },
		"copytruncate":       func(r *emitRig) { followRotations(r, true) },
		"kills-rename":       func(r *emitRig) { followThroughKills(r, false) },
		"kills-copytruncate": func(r *emitRig) { followThroughKills(r, true) },
		"awkward":            followAwkwardWriters,
		"kept-open":          followAWriterThatNeverReopens,
	})
}

func followRotations(r *emitRig, copyTruncate bool) {
	r.appendTo("app.log.1", "from before following began\n")
	r.start("--follow", r.path("app.log"))
	r.appendTo("app.log", "a\n")
	r.untilSaved(1)
	r.appendTo("app.log", "b\n")
	r.rotate(copyTruncate)
	r.appendTo("app.log", "c, and longer than what was there\n")
	r.untilSaved(3)
	r.stop()

	for _, line := range []string{"d\n", "e\n", "f, without a newline"} {
		r.appendTo("app.log", line)
		r.rotate(copyTruncate)
	}
	r.appendTo("app.log.2.gz", "compressed\n")
	r.appendTo("app.log", "g\n")
	r.start("--follow", r.path("app.log"))
	r.untilSaved(4)
	r.stop()
	report := r.expect("a", "b", "c, and longer than what was there", "d", "e", "f, without a newline", "g")
	var troubles []string
	for _, f := range r.sourceFindings(report) {
		if f.First > 1 { // before that, the file did not exist yet
			troubles = append(troubles, fmt.Sprint(f.Trouble, " at ", f.First))
		}
	}
	// Nothing shows how often the log was begun anew while the emitter was down, nor
	// whether a line came between a copy and its truncation.
	want := []string{"lost at 4"}
	if copyTruncate {
		want = []string{"cut at 2", "cut at 4"}
		if slices.Contains(troubles, "cut at 3") {
			want[0] = "cut at 3" // b was read before the truncation
		}
	}
	if !slices.Equal(troubles, want) {
		r.Errorf("the source findings are %q, want %q", troubles, want)
	}
}

func followAwkwardWriters(r *emitRig) {
	r.appendTo("app.log", "a\n"+largestEntry+"y\nb\nhal")
	r.start("--follow", r.path("app.log"))
	r.untilSaved(2)
	r.stop()
	r.start("--follow", r.path("app.log"))
	r.appendTo("app.log", "f\n")
	r.untilSaved(1)

	r.rotate(false)
	time.Sleep(1500 * time.Millisecond)
	r.appendTo("app.log.1", "slow to reopen\n")
	r.appendTo("app.log", "c\n")
	r.untilSaved(3)

	must(r, os.WriteFile(r.path("app.log"), []byte("truncated with no copy\n"), 0o600))
	r.untilSaved(4)
	must(r, os.Remove(r.path("app.log")))
	r.appendTo("app.log", "made anew\n")
	r.untilSaved(5)
	r.stop()
	r.expect("a", "b", "half", "slow to reopen", "c", "truncated with no copy", "made anew")
}

func followThroughKills(r *emitRig, copyTruncate bool) {
	const chunks, each = 300, 100
	want := numberedEntries(0, 1+chunks*each)
	r.appendTo("app.log", want[0]+"\n")
	r.start("--follow", r.path("app.log"))
	r.untilSaved(1)
	written := make(chan struct{})
	go func() {
		defer close(written)
		for i := range chunks {
			if r.appendTo("app.log", asLines(want[1+i*each:][:each])); i%40 == 39 {
				r.rotate(copyTruncate)
			}
			time.Sleep(10 * time.Millisecond)
		}
	}()
	defer func() { <-written }()
	for range 12 {
		time.Sleep(rand.N(400 * time.Millisecond))
		r.kill()
		r.start("--follow", r.path("app.log"))
	}
	r.untilRebuilt(want[len(want)-1])
	r.stop()
	got, _ := r.rebuilt(5)
	r.same(got, want)
}

// An intruder renames a log and puts a decoy in its place. The daemon that has the
// log open writes on to it, under whatever name it has, or none (R25).
func followAWriterThatNeverReopens(r *emitRig) {
	daemon, err := os.Create(r.path("app.log"))
	must(r, err)
	defer daemon.Close()
	var want []string
	logs := func(line string) {
		fmt.Fprintln(daemon, line)
		want = append(want, line)
		r.untilRebuilt(line)
	}
	replaceWithDecoy := func(line string) {
		r.rotate(false)
		r.appendTo("app.log", line+"\n")
		want = append(want, line)
		r.untilRebuilt(line)
	}

	r.start("--follow", r.path("app.log"))
	logs("before")
	replaceWithDecoy("first decoy")
	logs("after the rename")
	replaceWithDecoy("second decoy")
	r.stop()

	r.start("--follow", r.path("app.log"))
	r.appendTo("app.log", "started again\n")
	want = append(want, "started again")
	r.untilSaved(1)
	logs("after a restart")
	must(r, os.Remove(r.path("app.log.2")))
	logs("after the removal")
	r.stop()
	r.expect(want...)
}

// betweenTwoLooks holds the emitter while the log is meddled with.
func (r *emitRig) betweenTwoLooks(meddle func()) {
	r.Helper()
	must(r, r.cmd.Process.Signal(syscall.SIGSTOP))
	r.until("all threads to stop", func() bool {
		threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", r.cmd.Process.Pid))
		return !slices.ContainsFunc(threads, func(thread string) bool {
			status, err := os.ReadFile(thread)
			return err == nil && !strings.Contains(string(status), "T (stopped)")
		})
	})
	time.Sleep(fileTick)
	meddle()
	must(r, r.cmd.Process.Signal(syscall.SIGCONT))
}
