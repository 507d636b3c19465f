//go:build integration

package test

import (
	"os"
	"testing"
	"time"
)

// R25. Each rotated file matches the pattern, and so gets a follower of its own.
func TestRotationsWithinAPatternKeepTheOrder(t *testing.T) {
	t.Parallel()
	const log, pattern = "logs/now/latest.log", "logs/*/*.log"
	play := func(rotated []string, isStopped, reopensLate bool) func(*emitRig) {
		return func(r *emitRig) {
			var want []string
			write := func(name string, count int) {
				lines := numberedEntries(len(want), len(want)+count)
				want = append(want, lines...)
				r.appendTo(name, asLines(lines))
				time.Sleep(fileTick)
			}
			rotate := func() {
				for _, name := range rotated {
					write(log, 2000)
					must(r, os.Rename(r.path(log), r.path(name)))
					if reopensLate {
						r.appendTo(log, "")
						write(name, 1)
					}
				}
				write(log, 1)
			}
			r.makeFolder("logs/now")
			r.makeFolder("logs/old")
			write(log, 1)
			r.start("--follow", r.path(pattern))
			r.untilSaved(len(want))
			if isStopped {
				r.stop()
				rotate()
				r.start("--follow", r.path(pattern))
			} else {
				r.betweenTwoLooks(rotate)
			}
			r.until("all lines", func() bool {
				entries, _ := r.rebuilt(0, 3, 5)
				return len(entries) >= len(want)
			})
			r.stop()
			if report := r.expect(want...); !isStopped {
				r.expectKinds(report)
			}
		}
	}
	tests := map[string]func(*emitRig){}
	for name, rotated := range map[string][]string{
		"word":   {"logs/now/previous.log"},
		"words":  {"logs/now/mon.log", "logs/now/tue.log", "logs/now/fri.log"},
		"dates":  {"logs/now/2027-01-01.log", "logs/now/2027-01-02.log"},
		"labels": {"logs/now/latest-1.log", "logs/now/latest-2.log", "logs/now/latest-3.log"},
		"folder": {"logs/old/a.log", "logs/old/b.log"},
	} {
		tests[name+"-stop"] = play(rotated, true, false)
		tests[name+"-pause"] = play(rotated, false, false)
		tests[name+"-stop-late"] = play(rotated, true, true)
		tests[name+"-pause-late"] = play(rotated, false, true)
	}
	runOnHosts(t, tests)
}
