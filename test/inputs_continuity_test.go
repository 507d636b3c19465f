package test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/labtest"
	"github.com/shardwitness/shardwitness/rebuild"
)

// R25. No search finds the middle file of these rotations, and no claim may rest on that.
func TestTwoRotationsInAStopAreNotedWhateverTheirNames(t *testing.T) {
	t.Parallel()
	tests := map[string]func(*emitRig){}
	for naming, names := range map[string][]string{
		"runit":  {"logs/@400000006b43d0a51c2f9e04.s", "logs/@400000006b4422b70d81a3fc.s"},
		"by-day": {"logs/2027-01-09/app.0", "logs/2027-01-10/app.0"},
		"month":  {"logs/app-31-Jan-2027", "logs/app-01-Feb-2027"},
	} {
		for way, followed := range map[string]string{"name": "logs/app.log", "pattern": "logs/*.log"} {
			for end, halt := range map[string]func(*emitRig){"stop": func(r *emitRig) { r.stop() }, "kill": (*emitRig).kill} {
				tests[naming+"-"+way+"-"+end] = func(r *emitRig) {
					r.makeFolder("logs")
					r.appendTo("logs/app.log", "before\n")
					r.start("--follow", r.path(followed))
					r.untilSaved(1)
					halt(r)
					for i, line := range []string{"between\n", "after\n"} {
						r.makeFolder(filepath.Dir(names[i]))
						must(r, os.Rename(r.path("logs/app.log"), r.path(names[i])))
						r.appendTo("logs/app.log", line)
					}
					r.start("--follow", r.path(followed))
					r.stop()
					entries, report := r.rebuilt(0, 5)
					isOfTheLog := func(f rebuild.Finding) bool {
						return f.Trouble == rebuild.SourceLost && f.Source == "follow "+r.path("logs/app.log")
					}
					if !slices.Contains(entries, "between") && !slices.ContainsFunc(r.sourceFindings(report), isOfTheLog) {
						r.Errorf("the stream has %q, and the findings %+v", entries, r.sourceFindings(report))
					}
				}
			}
		}
	}
	runOnHosts(t, tests)
}

// R25. The pattern has no member that could notice the link.
func TestAPatternsFolderThatIsRelinkedInAStopIsNoted(t *testing.T) {
	r := oneHostRig(t)
	r.makeFolder("a")
	r.makeFolder("b")
	r.relink("a", "logs")
	run := func() {
		r.start("--follow", r.path("logs/*.log"))
		r.stop()
	}
	run()
	run()
	r.expectTroubles(r.expect())
	time.Sleep(fileTick)
	r.relink("b", "logs")
	r.appendTo("logs/app.log", "unseen\n")
	r.relink("a", "logs")
	run()
	r.expectTroubles(r.expect(), "lost at 1")
}

// R25. A start doubts only what has happened while the emitter was down.
func TestWhatAnEarlierRunHasSeenIsNoFindingAtAStart(t *testing.T) {
	t.Parallel()
	history := func(followed string, halt func(*emitRig)) func(*emitRig) {
		return func(r *emitRig) {
			r.makeFolder("logs")
			r.appendTo("logs/app.log", "a\n")
			r.appendTo("logs/quiet.log", "")
			start := func() { r.start("--follow", r.path(followed), "--follow", r.path("logs/quiet.log")) }
			start()
			r.untilSaved(1)
			must(r, os.Rename(r.path("logs/app.log"), r.path("logs/app.log.1")))
			r.appendTo("logs/app.log", "b\n")
			r.untilSaved(2)
			time.Sleep(1500 * time.Millisecond) // a pattern spools the times of its folders once a second
			r.appendTo("logs/app.log", "c\n")
			r.untilSaved(3)
			halt(r)
			r.appendTo("logs/app.log", "d\n")
			start()
			r.stop()
			entries, report := r.rebuilt(0, 5)
			r.same(entries, []string{"a", "b", "c", "d"})
			r.expectTroubles(report)
		}
	}
	stop := func(r *emitRig) { r.stop() }
	runOnHosts(t, map[string]func(*emitRig){
		"name-stop": history("logs/app.log", stop), "name-kill": history("logs/app.log", (*emitRig).kill),
		"pattern-stop": history("logs/a*.log", stop), "pattern-kill": history("logs/a*.log", (*emitRig).kill),
	})
}

// R25. The pattern matches the rotated names too, and the files move on while the start searches for them.
func TestARotationJustAfterAStartRepeatsNothing(t *testing.T) {
	const logs, runs = 24, 10
	r := oneHostRig(t)
	r.makeFolder("logs")
	var want []string
	eachLog := func(do func(name string)) {
		for n := range logs {
			do(fmt.Sprintf("logs/%c.log", 'a'+n))
		}
	}
	write := func(name string) {
		want = append(want, fmt.Sprintf("%c %d", '!'+len(want)%89, len(want)))
		r.appendTo(name, want[len(want)-1]+"\n")
	}
	eachLog(write)
	for run := range runs {
		r.start("--follow", r.path("logs/*.log*"))
		if run == 0 {
			r.untilSaved(logs)
		}
		eachLog(func(name string) {
			for n := run; n > 0; n-- {
				must(t, os.Rename(r.path(fmt.Sprint(name, ".", n)), r.path(fmt.Sprint(name, ".", n+1))))
			}
			must(t, os.Rename(r.path(name), r.path(name+".1")))
			write(name)
		})
		r.until("the lines of this run", func() bool { return r.metric("entries_saved_total") >= logs })
		r.stop()
	}
	got, report := r.rebuilt(0)
	slices.Sort(got)
	slices.Sort(want)
	r.same(got, want)
	r.expectTroubles(report)
}

// R38. The crash is dated by the other log's last entry, and so does not cover the time for which the busy one has waited.
func TestAKillDoesNotEraseTheGapThatItEnds(t *testing.T) {
	t.Parallel()
	r := newEmitRig(t, labtest.Up(t, "web"), "web")
	r.appendTo("busy.log", "first\n")
	r.appendTo("quiet.log", "first\n")
	flags := []string{"--follow", r.path("busy.log"), "--follow", r.path("quiet.log"), "--buffer", "2MiB"}
	r.start(flags...)
	r.untilSaved(2)
	must(t, r.c.Pause(0, 1, 2, 3))
	r.appendTo("busy.log", asLines(numberedEntries(0, 200_000)))
	time.Sleep(time.Second)
	waiting := time.Now()
	for range 3 {
		r.appendTo("quiet.log", "later\n")
		time.Sleep(500 * time.Millisecond)
	}
	r.kill()
	must(t, r.c.Resume(0, 1, 2, 3))
	must(t, os.Truncate(r.path("busy.log"), 0))
	r.start(flags...)
	r.stop()
	_, report := r.rebuilt(0, 5)
	r.expectUnseen(report, waiting)
}
