//go:build integration

package test

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/rebuild"
)

func TestALogThatHasItsSizeBeforehandIsReadAsItIsFilled(t *testing.T) {
	t.Parallel()
	fill := func(isMapped bool, size int) func(*emitRig) {
		return func(r *emitRig) {
			file, err := os.Create(r.path("app.log"))
			must(r, err)
			defer file.Close()
			must(r, file.Truncate(int64(size)))
			mapped, err := unix.Mmap(int(file.Fd()), 0, min(size, 4096), unix.PROT_WRITE, unix.MAP_SHARED)
			must(r, err)
			defer unix.Munmap(mapped)
			end := 0
			write := func(line string) {
				if isMapped {
					copy(mapped[end:], line+"\n")
				} else {
					_, err := file.WriteAt([]byte(line+"\n"), int64(end))
					must(r, err)
				}
				end += len(line) + 1
			}
			r.start("--follow", r.path("app.log"))
			for _, line := range []string{"first", "second", "third"} {
				write(line)
				r.untilRebuilt(line)
			}
			r.stop()
			write("while down")
			r.start("--follow", r.path("app.log"))
			r.untilRebuilt("while down")
			write("last")
			r.untilSaved(2)
			if end < size {
				must(r, file.Truncate(int64(end))) // as such a writer does at its end
			}
			r.appendTo("app.log", "appended\n")
			r.untilRebuilt("appended")
			r.stop()
			r.expectKinds(r.expect("first", "second", "third", "while down", "last", "appended"))
		}
	}
	runOnHosts(t, map[string]func(*emitRig){
		"mapped":  fill(true, 32<<20),
		"written": fill(false, 1<<40),
		"used-up": fill(false, len("first second third while down last ")),
	})
}

func TestNULsThatAreCutOffAreNotedUnlessTheyWerePadding(t *testing.T) {
	t.Parallel()
	const text = "first\nsecond\n"
	// The log has its second line, and NULs up to a size, by the second start.
	cutOff := func(r *emitRig, atFirstStart string, size int64, isInAStop bool) (report string) {
		log := r.path("app.log")
		r.appendTo("app.log", atFirstStart)
		r.start("--follow", log)
		if atFirstStart != "" {
			r.untilRebuilt("first")
		}
		r.stop()
		r.appendTo("app.log", text[len(atFirstStart):])
		must(r, os.Truncate(log, size))
		r.start("--follow", log)
		r.untilRebuilt("second")
		if isInAStop {
			r.stop()
		}
		must(r, os.Truncate(log, int64(len(text))))
		if isInAStop {
			r.start("--follow", log)
		}
		r.appendTo("app.log", "third\n")
		r.untilRebuilt("third")
		r.stop()
		return r.expect("first", "second", "third")
	}
	tests := map[string]func(*emitRig){}
	for when, isInAStop := range map[string]bool{"running": false, "stopped": true} {
		tests["wiped-line-"+when] = func(r *emitRig) { r.expectKinds(cutOff(r, "first\n", 4096, isInAStop), rebuild.SourceCut) }
		tests["wiped-in-a-new-log-"+when] = func(r *emitRig) { r.expectKinds(cutOff(r, "", 30, isInAStop), rebuild.SourceCut) }
		tests["padding-"+when] = func(r *emitRig) { r.expectKinds(cutOff(r, "", 1<<20, isInAStop)) }
	}
	tests["mapped-later"] = func(r *emitRig) {
		findings := r.sourceFindings(cutOff(r, "first\n", 1<<20, true))
		knownbug.Expect(r, "padding that was never seen to be filled passes for a wiped line", func(t testing.TB) {
			if len(findings) > 0 {
				t.Errorf("the findings are %v", findings)
			}
		})
	}
	tests["wiped-and-left"] = func(r *emitRig) {
		wiped := absence{followed: "a.log", before: `echo banner >a.log`, during: `echo unseen >>a.log; dd if=/dev/zero of=a.log bs=7 seek=1 count=1 conv=notrunc status=none`}
		findings := r.sourceFindings(wiped.play(r, true))
		knownbug.Expect(r, "a wiped line has no finding while its NULs stay", func(t testing.TB) {
			if len(findings) == 0 {
				t.Error("no loss is noted")
			}
		})
	}
	runOnHosts(t, tests)
}

func TestALogThatIsSizedByASpaceIsReadAsItIsFilled(t *testing.T) {
	r := oneHostRig(t)
	file, err := os.Create(r.path("app.log"))
	must(t, err)
	defer file.Close()
	write := func(text string, at int) {
		_, err := file.WriteAt([]byte(text), int64(at))
		must(t, err)
	}
	write(" ", 4095)
	write("first\n", 0)
	r.start("--follow", file.Name())
	r.untilRebuilt("first")
	write("second\n", len("first\n"))
	r.stop()
	entries, _ := r.rebuilt(0)
	knownbug.Expect(t, "a log that is sized by a space is not read as it is filled", func(t testing.TB) {
		if len(entries) < 2 {
			t.Errorf("the stream has %q", entries)
		}
	})
}
