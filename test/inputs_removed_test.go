//go:build integration

package test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/rebuild"
)

func TestAWriteToARemovedLogIsNotedAfterARestart(t *testing.T) {
	t.Parallel()
	restart := func(r *emitRig, followed string, end func()) (writer *os.File) {
		writer = r.keepOpen("app.log")
		fmt.Fprintln(writer, "a")
		r.start("--follow", r.path(followed))
		r.untilSaved(1)
		must(r, os.Remove(r.path("app.log")))
		r.appendTo("app.log", "decoy\n")
		r.untilSaved(2)
		end()

		r.start("--follow", r.path(followed))
		r.appendTo("app.log", "b\n")
		r.untilRebuilt("b\n")
		return writer
	}
	isNoted := func(r *emitRig, more ...string) bool {
		r.stop()
		entries, report := r.rebuilt(0, 5)
		r.same(entries, append([]string{"a", "decoy", "b"}, more...))
		findings := r.sourceFindings(report)
		return slices.ContainsFunc(findings, func(f rebuild.Finding) bool { return f.First > 3 })
	}
	afterAStop := func(followed string) func(*emitRig) {
		return func(r *emitRig) {
			fmt.Fprintln(restart(r, followed, func() { r.stop() }), "unread")
			if !isNoted(r) {
				r.Error("no finding follows the last entry")
			}
		}
	}
	isNotedBesideABusyDecoy := func(r *emitRig) bool {
		writer := restart(r, "app.log", func() { r.stop() })
		r.betweenTwoLooks(func() {
			fmt.Fprintln(writer, "unread")
			r.appendTo("app.log", "c\n")
		})
		r.untilRebuilt("c\n")
		return isNoted(r, "c")
	}
	// Nothing shows such a write. The report says that the file went, that it was closed under a writer, and that it is not covered.
	withoutReports := func(isWritten bool) func(*emitRig) {
		return func(r *emitRig) {
			r.under = withoutFanotify
			writer := restart(r, "app.log", func() { r.stop() })
			if isWritten {
				fmt.Fprintln(writer, "unread")
			}
			r.stop()
			report := r.expect("a", "decoy", "b")
			r.expectSeen(report, rebuild.Gone, rebuild.Closed)
			r.scopeOf(report)
		}
	}
	runOnHosts(t, map[string]func(*emitRig){
		"name":    afterAStop("app.log"),
		"pattern": afterAStop("ap*.log"),
		"kill": func(r *emitRig) {
			writer := restart(r, "app.log", r.kill)
			r.until("the note", func() bool {
				fmt.Fprintln(writer, "unread")
				time.Sleep(100 * time.Millisecond)
				return strings.Contains(r.text("emit.log"), "lines were added to a removed file")
			})
			if !isNoted(r) {
				r.Error("no finding follows the last entry")
			}
		},
		"busy-decoy": func(r *emitRig) {
			if !isNotedBesideABusyDecoy(r) {
				r.Error("no finding follows the third entry")
			}
		},
		"no-fanotify":          withoutReports(true),
		"no-fanotify-no-write": withoutReports(false),
	})
}

// withoutFanotify runs a program in a user namespace of its own, which allows no instance of fanotify.
var withoutFanotify = []string{"unshare", "--user", "--map-root-user", "sh", "-ec", `echo 0 >/proc/sys/user/max_fanotify_groups; exec "$@"`, "sh"}

// No position tells a start of these files.
func TestAWriteToALogThatWasRemovedInAStopIsNoted(t *testing.T) {
	t.Parallel()
	tests := map[string]func(*emitRig){}
	for name, c := range map[string]struct{ followed, commands string }{
		"gone":       {"*.log", "rm app.log"},
		"compressed": {"app.log", "mv app.log app.log.1; gzip app.log.1; : >app.log"},
		"linked":     {"link", "rm app.log; : >app.log"},
	} {
		for _, isWritten := range []bool{true, false} {
			tests[fmt.Sprint(name, "-", isWritten)] = func(r *emitRig) {
				r.makeFolder("logs")
				must(r, os.Symlink("app.log", r.path("logs/link")))
				writer := r.keepOpen("logs/app.log")
				fmt.Fprintln(writer, "a")
				r.start("--follow", r.path("logs/"+c.followed))
				r.untilSaved(1)
				r.stop()
				r.program("", "sh", "-ec", `cd "$0"; `+c.commands, r.path("logs"))

				r.start("--follow", r.path("logs/"+c.followed))
				for _, line := range []string{"b\n", "c\n"} { // the start's own notes come before the second
					r.appendTo("logs/"+strings.Replace(c.followed, "*", "other", 1), line)
					r.untilRebuilt(line)
				}
				if isWritten {
					fmt.Fprintln(writer, "unread")
				}
				r.stop()
				entries, report := r.rebuilt(0, 5)
				r.same(entries, []string{"a", "b", "c"})
				findings := r.sourceFindings(report)
				if slices.ContainsFunc(findings, func(f rebuild.Finding) bool { return f.First > 3 }) != isWritten {
					r.Errorf("the findings are %v", findings)
				}
			}
		}
	}
	runOnHosts(t, tests)
}
