//go:build integration

package test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/labtest"
	"github.com/shardwitness/shardwitness/rebuild"
)

// R25.
func TestAPatternFollowsEachLogThatMatches(t *testing.T) {
	runOnHosts(t, map[string]func(*emitRig){
		"guests":           guestsComeAndGo,
		"rotated-match":    rotatedFilesMatchToo,
		"unseen":           logsComeWhileTheEmitterIsDown,
		"from-a-list":      patternTakesOverFromAList,
		"pods":             podsAreMatchedTwice,
		"replaced":         matchedLogIsReplaced,
		"to-a-device":      matchLeadsToADevice,
		"brackets":         nameHasBrackets,
		"kills":            manyLogsRotateUnderKills,
		"folder-unmounted": patternsFolderComesLate,
	})
}

// entriesByLog returns the stream's entries by their source, but those of a file that was found beside a log by that log's.
func (r *emitRig) entriesByLog() map[string][]string {
	entries := map[string][]string{}
	for line := range bytes.Lines(labtest.Rebuild(r, r.c, r.host).Stdout) {
		var entry struct{ Message, Source, Sender string }
		must(r, json.Unmarshal(line, &entry))
		log, isBeside := strings.CutPrefix(entry.Sender, "beside ")
		if !isBeside {
			log = entry.Source
		}
		entries[log] = append(entries[log], entry.Message)
	}
	return entries
}

// expectBySource checks each log's entries, by the log's name in the rig's folder.
func (r *emitRig) expectBySource(want map[string][]string) {
	r.Helper()
	got := map[string][]string{}
	for log, entries := range r.entriesByLog() {
		got[strings.TrimPrefix(log, "follow "+r.dir+"/")] = entries
	}
	if !maps.EqualFunc(got, want, slices.Equal) {
		r.Fatalf("the stream has %.2000s, want %.2000s", fmt.Sprint(got), fmt.Sprint(want))
	}
}

func (r *emitRig) expectNoTrouble(codes ...int) {
	r.Helper()
	_, report := r.rebuilt(codes...)
	r.expectTroubles(report)
}

// countPositions returns those of followed files.
func (r *emitRig) countPositions() (count int) {
	for _, source := range r.spooledSources() {
		if strings.HasPrefix(source.Name, "file:") {
			count++
		}
	}
	return count
}

func guestsComeAndGo(r *emitRig) {
	r.makeFolder("qemu/folder.log")
	r.appendTo("qemu/alpha.log.1", "from before the first start\n")
	time.Sleep(fileTick)
	r.appendTo("qemu/alpha.log", "a\n")
	r.appendTo("qemu/notes.txt", "no log\n")
	r.start("--follow", r.path("qemu/*.log"))
	r.untilSaved(1)
	r.appendTo("qemu/beta.log", "b\nits last, without a newline")
	r.untilSaved(2)
	must(r, os.Remove(r.path("qemu/beta.log")))
	r.untilSaved(3)
	r.stop()

	r.start("--follow", r.path("qemu/*.log"))
	r.appendTo("qemu/alpha.log", "c\n")
	r.untilSaved(1)
	time.Sleep(2 * time.Second) // for beta's follower to retire
	r.stop()
	if count := r.countPositions(); count != 2 {
		r.Errorf("alpha has two files, and there are %d positions", count)
	}
	r.start("--follow", r.path("qemu/*.log"))
	r.appendTo("qemu/beta.log", "d\n")
	r.untilSaved(1)
	r.stop()
	r.expectBySource(map[string][]string{"qemu/alpha.log": {"a", "c"}, "qemu/beta.log": {"b", "its last, without a newline", "d"}})
	r.expectNoTrouble(0)
}

func rotatedFilesMatchToo(r *emitRig) {
	r.makeFolder("logs")
	l := &rotatedLog{emitRig: r}
	l.writeTo("logs/app.log.1")
	for range 3 {
		l.writeTo("logs/app.log")
		r.start("--follow", r.path("logs/*"))
		r.untilRebuilt(l.lines[len(l.lines)-1])
		for n := 5; n > 0; n-- {
			os.Rename(r.path(fmt.Sprint("logs/app.log.", n)), r.path(fmt.Sprint("logs/app.log.", n+1)))
		}
		l.rename("logs/app.log", "logs/app.log.1")
		l.writeTo("logs/app.log")
		r.appendTo("logs/old.gz", "packed\n")
		r.untilRebuilt(l.lines[len(l.lines)-1])
		r.stop()
	}
	got, _ := r.rebuilt(0)
	r.same(slices.Sorted(slices.Values(got)), l.lines)
}

func logsComeWhileTheEmitterIsDown(r *emitRig) {
	r.makeFolder("logs")
	r.start("--follow", r.path("logs/*.log"))
	r.logged(`(no file matches)`)
	r.stop()
	time.Sleep(fileTick)
	l := &rotatedLog{emitRig: r}
	l.writeTo("logs/a.log")
	l.rename("logs/a.log", "logs/a.log.1")
	l.writeTo("logs/a.log")
	r.appendTo("logs/b.log.1.gz", "packed before it was read")
	l.writeTo("logs/b.log")
	l.writeTo("logs/c.log")
	l.rename("logs/c.log", "logs/c.log.1") // and no file has the name at the start
	r.start("--follow", r.path("logs/*.log"))
	r.untilSaved(4)
	l.writeTo("logs/c.log")
	r.untilSaved(5)
	r.stop()
	r.expectBySource(map[string][]string{"logs/a.log": l.lines[:2], "logs/b.log": l.lines[2:3], "logs/c.log": l.lines[3:]})
	_, report := r.rebuilt(0)
	var found []string
	for _, f := range r.sourceFindings(report) {
		found = append(found, fmt.Sprint(f.Trouble, " of ", f.Source))
	}
	slices.Sort(found)
	// Yet another log may have come and gone, so the pattern has a note too.
	r.same(found, []string{"lost of follow " + r.path("logs/*.log"), "lost of follow " + r.path("logs/b.log")})
}

func patternTakesOverFromAList(r *emitRig) {
	r.makeFolder("logs")
	r.appendTo("logs/a.log", "a\n")
	r.appendTo("logs/b.log", "b\n")
	r.start("--follow", r.path("logs/a.log"), "--follow", r.path("logs/b.log"))
	r.untilSaved(2)
	r.stop()
	r.appendTo("logs/a.log", "c\n")
	r.appendTo("logs/b.log", "d\n")
	r.start("--follow", r.path("logs/*.log"), "--follow", r.path("logs/?.log"), "--follow", r.path("logs/b.log"))
	r.untilSaved(2)
	r.stop()
	r.expectBySource(map[string][]string{"logs/a.log": {"a", "c"}, "logs/b.log": {"b", "d"}})
	r.expectNoTrouble(0)
}

// One pattern matches Kubernetes' links, and another the files that they lead to.
func podsAreMatchedTwice(r *emitRig) {
	r.makeFolder("containers")
	r.makeFolder("pods")
	l := &rotatedLog{emitRig: r}
	r.start("--follow", r.path("containers/*.log"), "--follow", r.path("pods/*/*/*.log"))
	for _, pod := range []string{"web", "db"} {
		file := "pods/" + pod + "/app/0.log"
		r.makeFolder(filepath.Dir(file))
		l.writeTo(file)
		must(r, os.Symlink(r.path(file), r.path("containers/"+pod+".log")))
		r.untilSaved(len(l.lines))
		l.rename(file, file+".20270131-120000")
		l.writeTo(file)
		r.untilSaved(len(l.lines))
	}
	l.appendTo("pods/web/app/0.log", "its last")
	must(r, os.RemoveAll(r.path("pods/web")))
	must(r, os.Remove(r.path("containers/web.log")))
	r.untilRebuilt("its last")
	r.stop()
	r.expectTroubles(r.expect(append(l.lines, "its last")...))
}

func matchedLogIsReplaced(r *emitRig) {
	r.makeFolder("logs")
	r.appendTo("logs/a.log", "a\n")
	r.start("--follow", r.path("logs/*.log"))
	r.untilSaved(1)
	r.overwrite("edited", "a\nall is well\n")
	must(r, os.Rename(r.path("edited"), r.path("logs/a.log")))
	r.untilSaved(3)
	r.stop()
	must(r, os.Remove(r.path("logs/a.log")))
	r.start("--follow", r.path("logs/*.log"))
	r.stop()
	r.expectTroubles(r.expect("a", "a", "all is well"), "lost at 2", "lost at 4")
}

func matchLeadsToADevice(r *emitRig) {
	r.makeFolder("logs")
	must(r, os.Symlink(os.DevNull, r.path("logs/a.log")))
	r.start("--follow", r.path("logs/*.log"))
	r.untilUnready("a.log")
	r.stop()
}

func nameHasBrackets(r *emitRig) {
	r.appendTo("app[1].txt", "a\n")
	r.appendTo("app[.txt", "b\n")
	r.start("--follow", r.path("app[1].txt"), "--follow", r.path("app[.txt"))
	r.untilSaved(2)
	r.stop()
	r.expectBySource(map[string][]string{"app[1].txt": {"a"}, "app[.txt": {"b"}})
}

func patternsFolderComesLate(r *emitRig) {
	r.makeFolder("logs")
	r.appendTo("logs/a.log", "a\n")
	r.start("--follow", r.path("logs/*.log"))
	r.untilSaved(1)
	r.stop()
	r.appendTo("logs/a.log", "b\n")
	must(r, os.Rename(r.path("logs"), r.path("unmounted")))
	r.start("--follow", r.path("logs/*.log"))
	r.untilUnready("logs")
	must(r, os.Rename(r.path("unmounted"), r.path("logs")))
	r.untilSaved(1)
	r.stop()
	r.expect("a", "b")
}

func manyLogsRotateUnderKills(r *emitRig) {
	const logs, steps = 40, 600
	r.makeFolder("logs")
	r.start("--follow", r.path("logs/*.log"))
	r.appendTo("logs/first.log", "first\n")
	r.untilSaved(1)
	want := map[string][]string{"logs/first.log": {"first"}}
	written := make(chan struct{})
	go func() {
		defer close(written)
		for step := range steps {
			name := fmt.Sprintf("logs/guest-%d.log", rand.N(1+step*logs/steps))
			if len(want[name]) > 0 && rand.N(10) == 0 {
				time.Sleep(fileTick)
				os.Rename(r.path(name), r.path(fmt.Sprint(name, "-", 20270000+step)))
			}
			lines := numberedEntries(10*step, 10*step+10)
			want[name] = append(want[name], lines...)
			r.appendTo(name, asLines(lines))
			time.Sleep(3 * time.Millisecond)
		}
	}()
	for range 10 {
		time.Sleep(rand.N(400 * time.Millisecond))
		r.kill()
		r.start("--follow", r.path("logs/*.log"))
	}
	<-written
	r.until("every line", func() bool {
		return bytes.Count(labtest.Rebuild(r, r.c, r.host, "--format", "raw").Stdout, []byte("\n")) > 10*steps
	})
	r.stop()
	r.expectBySource(want)
}

// The logs beyond the bound are not read, and the stream says so.
func TestAPatternKeepsToItsBound(t *testing.T) {
	const most = 1024
	r := oneHostRig(t)
	r.makeFolder("logs")
	for n := range most + 1 {
		r.appendTo(fmt.Sprint("logs/", n, ".log"), "a\n")
	}
	r.start("--follow", r.path("logs/*.log"))
	r.untilSaved(most)
	r.untilUnready("*.log")
	if counts := r.stop(); counts.Saved != most {
		t.Errorf("the counts are %+v", counts)
	}
	r.start("--follow", r.path("logs/*.log"))
	r.appendTo("logs/0.log", "b\n")
	r.untilSaved(1)
	r.stop()
	got, report := r.rebuilt(0)
	if len(got) != most+1 || r.countTroubles(report, rebuild.SourceUnreadable) != len(r.sourceFindings(report)) {
		t.Errorf("there are %d entries, and the source findings are %.1000s", len(got), fmt.Sprint(r.sourceFindings(report)))
	}
}
