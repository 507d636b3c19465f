//go:build integration && slow

package test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/rebuild"
)

// fillRsyslogsWindow leaves four servers paused, and returns where the emitter listens.
func (r *emitRig) fillRsyslogsWindow(messages []string) (ip string) {
	ip = fmt.Sprintf("127.252.%d.%d", rand.N(256), 1+rand.N(254))
	r.start("--relp", ip+":2514", "--expect", "relp=nothing")
	r.appendTo("app.log", asLines(messages[:1]))
	r.startDocumentedRsyslog(ip)
	r.untilSaved(1)
	must(r, r.c.Pause(0, 1, 2, 3))
	r.appendTo("app.log", asLines(messages[1:]))
	r.untilAccepted(4096)
	return ip
}

func (r *emitRig) tellRsyslogToEnd() {
	text, err := os.ReadFile(r.path("rsyslog.pid"))
	must(r, err)
	pid, err := strconv.Atoi(string(text))
	must(r, err)
	must(r, syscall.Kill(pid, syscall.SIGTERM))
}

func (r *emitRig) untilRsyslogHasEnded() {
	r.until("rsyslog's end", func() bool {
		_, err := os.Stat(r.path("rsyslog.pid"))
		return err != nil
	})
}

func TestTheDocumentedRsyslogActionLosesNothingAtARestart(t *testing.T) {
	r := oneHostRig(t)
	want := numberedEntries(0, 6000)
	ip := r.fillRsyslogsWindow(want)
	r.tellRsyslogToEnd()
	time.Sleep(3 * time.Second)
	must(r, r.c.Resume(0, 1, 2, 3))
	r.untilRsyslogHasEnded()
	r.startDocumentedRsyslog(ip)
	r.expectEachOnce(want)
}

// Unless it is told otherwise, omrelp gives up a connection after 90 s.
func TestTheDocumentedRsyslogActionRepeatsNothingInAnOutage(t *testing.T) {
	r := oneHostRig(t)
	want := numberedEntries(0, 6000)
	r.fillRsyslogsWindow(want)
	time.Sleep(95 * time.Second)
	must(r, r.c.Resume(0, 1, 2, 3))
	r.expectEachOnce(want)
}

func (r *emitRig) expectEachOnce(want []string) {
	r.untilSaved(len(want))
	r.stop()
	entries, report := r.rebuilt(0)
	texts := syslogTexts(entries)
	if wrong := slices.DeleteFunc(want, func(text string) bool { return texts[text] == 1 }); len(wrong) > 0 || r.hasDropped(report) {
		r.Errorf("%d messages are lost or repeated, and the source findings are %+v", len(wrong), r.sourceFindings(report))
	}
}

func TestAnRsyslogThatGivesUpAtItsEndIsNoted(t *testing.T) {
	r := oneHostRig(t)
	r.fillRsyslogsWindow(numberedEntries(0, 6000))
	r.tellRsyslogToEnd()
	r.untilRsyslogHasEnded()
	must(r, r.c.Resume(0, 1, 2, 3))
	r.untilSaved(4096)
	r.untilTrouble(rebuild.SourceDropped)
}
