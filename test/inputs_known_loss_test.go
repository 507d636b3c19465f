//go:build integration

package test

import (
	"bufio"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
	"github.com/shardwitness/shardwitness/rebuild"
)

// R25. A search takes unreadable for a delay, so that must never be the only word of a loss.
func TestALossThatGoesOnIsSealedAsALossEachTime(t *testing.T) {
	t.Parallel()
	expectLossAfter := func(r *emitRig, entries uint64) {
		_, report := r.rebuilt(0)
		isLoss := func(f rebuild.Finding) bool { return f.Trouble != rebuild.SourceUnreadable && f.First > entries }
		if findings := r.sourceFindings(report); !slices.ContainsFunc(findings, isLoss) {
			r.Errorf("no loss follows entry %d: %+v", entries, findings)
		}
	}
	runOnHosts(t, map[string]func(*emitRig){
		"removed-log": func(r *emitRig) {
			writer := r.keepOpen("app.log")
			fmt.Fprintln(writer, "a")
			r.start("--follow", r.path("app.log"))
			r.untilSaved(1)
			r.stop()
			must(r, os.Remove(r.path("app.log")))
			r.appendTo("app.log", "b\n")
			r.start("--follow", r.path("app.log"))
			r.untilSaved(1)
			fmt.Fprintln(writer, "unread")
			time.Sleep(2500 * time.Millisecond) // so that write has had its look
			r.appendTo("app.log", "c\n")
			r.untilSaved(2)
			fmt.Fprintln(writer, "unread again")
			r.stop()
			expectLossAfter(r, 3)
		},
		"device": func(r *emitRig) {
			must(r, os.Symlink("/dev/null", r.path("app.log")))
			r.start("--follow", r.path("app.log"))
			r.logged(`(not a regular file)`)
			must(r, os.Remove(r.path("app.log")))
			r.appendTo("app.log", "a\n")
			r.untilSaved(1)
			r.stop()
			expectLossAfter(r, 0)
		},
		"device-until-a-stop": func(r *emitRig) {
			r.appendTo("app.log", "a\n")
			r.start("--follow", r.path("app.log"))
			r.untilSaved(1)
			must(r, os.Rename(r.path("app.log"), r.path("app.log.1")))
			must(r, os.Symlink("/dev/null", r.path("app.log")))
			r.logged(`(not a regular file)`)
			r.stop()
			expectLossAfter(r, 1)
		},
		"datagrams-in-a-pause": func(r *emitRig) {
			r.start("--syslog", "udp://:0")
			socket := r.send("udp", r.address("syslog udp"), "first")
			r.untilSaved(1)
			var sent time.Time
			r.whileFrozen(func() {
				for range 30_000 {
					socket.Write(make([]byte, 1000))
				}
				sent = time.Now()
				time.Sleep(3 * time.Second)
			})
			r.until("the drops", func() bool { return r.metric("entries_refused_total") > 0 })
			r.stop()
			r.expectWindow(sent, 5)
		},
		"waiting-sender": func(r *emitRig) {
			r.start("--syslog", "tcp://:0")
			address := r.address("syslog tcp")
			for range 256 {
				r.send("tcp", address, "")
			}
			r.send("tcp", address, "the intruder logs in\n")
			r.logged(`(connections are all in use)`)
			r.stop()
			expectLossAfter(r, 0)
		},
	})
}

// R25. The client's window is one message, and the servers are down.
func TestARELPClientThatWaitsForItsAnswerIsHeldBack(t *testing.T) {
	t.Parallel()
	r := newEmitRig(t, labtest.Create(t, "web"), "web")
	r.start("--relp", ":0")
	r.send("tcp", r.address("relp tcp"), relpSession("first"))
	r.logged(`(the input is not being read promptly)`)
	must(t, r.c.Up(t.Context()))
	r.untilSaved(1)
	r.stop()
	r.expectUnread(true)
}

// R25. The client always has more to send, and its window is one message.
func TestARELPClientWhoseWindowIsAlwaysFullIsHeldBack(t *testing.T) {
	r := oneHostRig(t)
	r.start("--relp", ":0")
	c := r.send("tcp", r.address("relp tcp"), "")
	answers := bufio.NewReader(c)
	for n, began := 1, time.Now(); time.Since(began) < longDelay; n++ {
		fmt.Fprintf(c, "%d syslog 4 late\n", n)
		_, err := answers.ReadString('\n')
		must(t, err)
	}
	r.stop()
	_, report := r.rebuilt(0)
	knownbug.Expect(t, "a window that is always full has no finding while saves go on", func(t testing.TB) {
		if !slices.ContainsFunc(r.sourceFindings(report), func(f rebuild.Finding) bool { return f.Trouble == rebuild.SourceUnreadable }) {
			t.Error("no finding says that the client was held back")
		}
	})
}
