//go:build integration

package test

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"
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
