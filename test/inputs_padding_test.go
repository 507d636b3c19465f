//go:build integration

package test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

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

// R25. A line that was wiped in a stop leaves the same NULs as a writer that makes room. Both get a finding,
// no line is repeated when they are cut off, and the report states the stop.
func TestNULsThatAreCutOffGetTheSameAnswerWhateverTheyWere(t *testing.T) {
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
		down := time.Now()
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
		report = r.expect("first", "second", "third")
		r.expectUnseen(report, down)
		return report
	}
	tests := map[string]func(*emitRig){}
	for when, isInAStop := range map[string]bool{"running": false, "stopped": true} {
		tests["wiped-line-"+when] = func(r *emitRig) { r.expectKinds(cutOff(r, "first\n", 4096, isInAStop), rebuild.SourceCut) }
		tests["wiped-in-a-new-log-"+when] = func(r *emitRig) { r.expectKinds(cutOff(r, "", 30, isInAStop), rebuild.SourceCut) }
		tests["padding-"+when] = func(r *emitRig) { r.expectKinds(cutOff(r, "", 1<<20, isInAStop), rebuild.SourceCut) }
	}
	tests["mapped-later"] = func(r *emitRig) { r.expectKinds(cutOff(r, "first\n", 1<<20, true), rebuild.SourceCut) }
	runOnHosts(t, tests)
}

// R25. The same holds while they stay. In a pause, they have come between two looks (R38).
func TestNULsThatStayGetTheSameAnswerWhateverTheyWere(t *testing.T) {
	t.Parallel()
	const wipe = `echo unseen >>a.log; dd if=/dev/zero of=a.log bs=7 seek=1 count=1 conv=notrunc status=none`
	after := func(r *emitRig, commands string, isStop bool) (report string) {
		return absence{followed: "a.log", before: `echo banner >a.log`, during: commands}.play(r, isStop)
	}
	runOnHosts(t, map[string]func(*emitRig){
		"stopped":        func(r *emitRig) { r.expectKinds(after(r, wipe, true), rebuild.SourceCut) },
		"room-to-a-page": func(r *emitRig) { r.expectKinds(after(r, `truncate -s 4096 a.log`, true), rebuild.SourceCut) },
		"room-of-a-page": func(r *emitRig) {
			r.expectKinds(after(r, `truncate -s +4096 a.log; echo b | dd of=a.log bs=7 seek=1 conv=notrunc status=none`, true), rebuild.SourceCut)
		},
		"room-of-no-page":        func(r *emitRig) { r.expectKinds(after(r, `truncate -s 1000000 a.log`, true), rebuild.SourceCut) },
		"paused":                 func(r *emitRig) { r.expectKinds(after(r, wipe, false)) },
		"made-to-look-like-room": func(r *emitRig) { r.expectKinds(after(r, wipe+`; truncate -s 4096 a.log`, true), rebuild.SourceCut) },
		// What has been read is compared, so this one is seen.
		"read-and-then-wiped": func(r *emitRig) {
			r.appendTo("app.log", "first\nsecond\n")
			r.start("--follow", r.path("app.log"))
			r.untilSaved(2)
			r.betweenTwoLooks(func() {
				must(r, os.Truncate(r.path("app.log"), int64(len("first\n"))))
				must(r, os.Truncate(r.path("app.log"), 4096))
			})
			r.stop()
			_, report := r.rebuilt(0)
			r.expectSeen(report, rebuild.Changed)
		},
	})
}

func TestALogThatIsSizedByAnyByteIsReadAsItIsFilled(t *testing.T) {
	t.Parallel()
	fill := func(lastByte string, sizes ...int) func(*emitRig) {
		return func(r *emitRig) {
			file, err := os.Create(r.path("app.log"))
			must(r, err)
			defer file.Close()
			var lines []string
			end := 0
			write := func(text string, at int) {
				_, err := file.WriteAt([]byte(text), int64(at))
				must(r, err)
			}
			log := func(line string) {
				write(line+"\n", end)
				lines, end = append(lines, line), end+len(line)+1
			}
			write(lastByte, sizes[0]-1)
			log("first")
			r.start("--follow", file.Name())
			r.untilRebuilt("first")
			for _, size := range sizes {
				write(lastByte, size-1)
				log(fmt.Sprint("in ", size))
				r.untilRebuilt(lines[len(lines)-1])
			}
			r.stop()
			log("while down")
			r.start("--follow", file.Name())
			r.untilRebuilt("while down")
			must(r, file.Truncate(int64(end)))
			log("last")
			r.untilRebuilt("last")
			r.stop()
			r.expectKinds(r.expect(lines...))
		}
	}
	runOnHosts(t, map[string]func(*emitRig){
		"space":   fill(" ", 4096),
		"grown":   fill("x", 4097, 8193, 1<<20+1),
		"newline": fill("\n", 32<<20),
		"line-that-ends-in-nuls": func(r *emitRig) {
			lines := []string{"a" + strings.Repeat("\x00", 8191), strings.Repeat("\x00", 8)}
			r.appendTo("app.log", "")
			r.start("--follow", r.path("app.log"))
			for i, line := range lines {
				r.appendTo("app.log", line+"\n")
				r.untilSaved(i + 1)
			}
			r.stop()
			r.expectKinds(r.expect(lines...))
		},
	})
}

func TestAMappedLogThatIsRewrittenAndClosedInAStopIsReadAgain(t *testing.T) {
	t.Parallel()
	rewrite := func(isEmptiedFirst bool) func(*emitRig) {
		return func(r *emitRig) {
			const oldText, newText = "old line\n", "new line\n"
			file, err := os.Create(r.path("app.log"))
			must(r, err)
			defer file.Close()
			write := func(text string, size int) {
				_, err := file.WriteAt([]byte(text), 0)
				must(r, err)
				must(r, file.Truncate(int64(size)))
			}
			write(oldText, 1<<20)
			r.start("--follow", file.Name())
			r.untilSaved(1)
			r.stop()
			time.Sleep(fileTick)
			if isEmptiedFirst {
				must(r, file.Truncate(0))
			}
			write(newText, len(newText))
			r.start("--follow", file.Name())
			r.untilTrouble(rebuild.SourceCut)
			r.appendTo("app.log", "last\n")
			r.untilRebuilt("last")
			r.stop()
			entries, _ := r.rebuilt(0)
			isReadAgain := func(t testing.TB) {
				if !slices.Equal(entries, []string{"old line", "new line", "last"}) {
					t.Errorf("the stream has %q", entries)
				}
			}
			var system unix.Statfs_t
			must(r, unix.Statfs(file.Name(), &system))
			if isEmptiedFirst && system.Type == unix.EXT4_SUPER_MAGIC {
				isReadAgain(r)
			} else {
				knownbug.Expect(r, "a start takes a rewritten mapped log for one that was only closed", isReadAgain)
			}
		}
	}
	runOnHosts(t, map[string]func(*emitRig){"begun-anew": rewrite(true), "in-place": rewrite(false)})
}
