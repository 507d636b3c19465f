//go:build integration

package test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"sync"
	"testing"
	"time"
)

// A rotationMode is a way to set logrotate up, and what it may cost.
type rotationMode struct {
	directives string
	// pausesWriter keeps lines from being written while logrotate runs.
	pausesWriter bool
	// mayLose is for a mode that can destroy a line before it is read, or put it out of reach.
	mayLose bool
}

// R25. A daemon logs steadily, logrotate rotates, and the emitter is killed or stopped again and again.
func TestLogrotateUnderKills(t *testing.T) {
	tests := map[string]func(*emitRig){}
	for name, mode := range map[string]rotationMode{
		"create":             {directives: "create"},
		"nocreate":           {directives: "nocreate"},
		"dateext":            {directives: "create\ndateext\ndateformat -%Y%m%d-%s"},
		"copy":               {directives: "copy"},
		"quiet-copytruncate": {directives: "copytruncate", pausesWriter: true},
		"copytruncate":       {directives: "copytruncate", mayLose: true},
		"delaycompress":      {directives: "create\ncompress\ndelaycompress", mayLose: true},
		"compress":           {directives: "create\ncompress", mayLose: true},
		"renamecopy":         {directives: "create\nrenamecopy", mayLose: true},
		"olddir":             {directives: "create\nolddir old\ncreateolddir", mayLose: true},
	} {
		tests[name] = mode.followThroughKills
	}
	runOnHosts(t, tests)
}

// log writes as a daemon does that opens its log for each line. If logrotate is to make the
// new log, it waits for that: logrotate would move one that it finds there out of the way.
func (m rotationMode) log(r *emitRig, text string) {
	flags := os.O_WRONLY | os.O_APPEND
	if m.directives == "nocreate" {
		flags |= os.O_CREATE
	}
	file, err := os.OpenFile(r.path("app.log"), flags, 0o600)
	for deadline := time.Now().Add(time.Minute); os.IsNotExist(err) && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
		file, err = os.OpenFile(r.path("app.log"), flags, 0o600)
	}
	if err == nil {
		defer file.Close()
		_, err = file.WriteString(text)
	}
	if err != nil {
		r.Error(err)
	}
}

func (m rotationMode) followThroughKills(r *emitRig) {
	const rotations = 8
	r.overwrite("logrotate.conf", fmt.Sprintf("%q {\nrotate 50\nmissingok\n%s\n}\n", r.path("app.log"), m.directives))
	want := numberedEntries(0, 1)
	r.appendTo("app.log", asLines(want))
	r.start("--follow", r.path("app.log"))
	r.untilSaved(1)

	var writing sync.Mutex
	var others sync.WaitGroup
	defer others.Wait()
	rotated := make(chan struct{})
	isOver := func(wait time.Duration) bool {
		select {
		case <-rotated:
			return true
		case <-time.After(wait):
			return false
		}
	}
	others.Go(func() {
		for !isOver(2 * time.Millisecond) {
			lines := numberedEntries(len(want), len(want)+1+rand.N(5))
			want = append(want, lines...)
			writing.Lock()
			m.log(r, asLines(lines))
			writing.Unlock()
		}
	})
	others.Go(func() {
		defer close(rotated)
		for range rotations {
			time.Sleep(fileTick + rand.N(800*time.Millisecond))
			if m.pausesWriter {
				writing.Lock()
			}
			// It fails if the name is free, or if its date is taken, and then has changed nothing.
			exec.Command("/usr/sbin/logrotate", "--force", "--state", r.path("state"), r.path("logrotate.conf")).Run()
			if m.pausesWriter {
				writing.Unlock()
			}
		}
	})
	for !isOver(rand.N(700 * time.Millisecond)) {
		if rand.N(3) == 0 {
			r.stop()
		} else {
			r.kill()
		}
		time.Sleep(rand.N(300 * time.Millisecond))
		r.start("--follow", r.path("app.log"))
	}
	others.Wait()
	r.appendTo("app.log", "the end\n")
	want = append(want, "the end")
	r.untilRebuilt("the end")
	r.stop()

	names, err := os.ReadDir(r.dir)
	must(r, err)
	const withoutRotation = 4 // the log, the emitter's own, and the two files of logrotate
	if len(names) <= withoutRotation {
		r.Fatalf("logrotate has made no file: %v", names)
	}
	got, report := r.rebuilt(0, 5)
	if !m.mayLose {
		// A line can be on its way into the old file while the new one is made.
		slices.Sort(got)
		r.same(got, want)
		return
	}
	times := map[string]int{}
	for _, line := range got {
		times[line]++
	}
	wrong := len(slices.DeleteFunc(want, func(line string) bool { return times[line] == 1 }))
	findings := r.sourceFindings(report)
	r.Logf("%d entries, with %d lines missing or repeated, and %d source findings", len(got), wrong, len(findings))
	if wrong > 0 && len(findings) == 0 {
		r.Error("no finding says so")
	}
}
