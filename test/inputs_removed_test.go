//go:build integration

package test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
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
			writer := restart(r, "app.log", func() { r.stop() })
			r.betweenTwoLooks(func() {
				fmt.Fprintln(writer, "unread")
				r.appendTo("app.log", "c\n")
			})
			r.untilRebuilt("c\n")
			hasNote := isNoted(r, "c")
			knownbug.Expect(r, "a write to the new log hides one to the removed log", func(t testing.TB) {
				if !hasNote {
					t.Error("no finding follows the third entry")
				}
			})
		},
	})
}
