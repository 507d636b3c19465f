//go:build integration && slow

package test

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

// startDocumentedRsyslog runs the omrelp action of docs/inputs.md, aimed at ip, and returns a connection to its /dev/log.
// It also reads app.log.
func (r *emitRig) startDocumentedRsyslog(ip string) (log net.Conn) {
	page, err := os.ReadFile("../docs/inputs.md")
	must(r, err)
	action := string(regexp.MustCompile("module\\(load=\"omrelp\"\\)[^`]*").Find(page))
	if !strings.Contains(action, `target="127.0.0.1" port="2514"`) {
		r.Fatalf("the page gives this action: %q", action)
	}
	config := fmt.Sprintf(`global(workDirectory=%q)
module(load="imuxsock" SysSock.Use="off")
input(type="imuxsock" socket=%q)
module(load="imfile")
input(type="imfile" file=%q tag="app")
%s`, r.dir, r.path("log"), r.path("app.log"), strings.Replace(action, "127.0.0.1", ip, 1))
	must(r, os.WriteFile(r.path("rsyslog.conf"), []byte(config), 0o600))
	cmd := labtest.Command(r.Context(), "/usr/sbin/rsyslogd", "-n", "-f", r.path("rsyslog.conf"), "-i", r.path("rsyslog.pid"))
	must(r, cmd.Start())
	r.Cleanup(func() { cmd.Wait() })

	r.until("rsyslog's socket", func() bool {
		log, err = net.Dial("unixgram", r.path("log"))
		return err == nil
	})
	r.Cleanup(func() { log.Close() })
	return log
}

// An action's queue has room for 1,000 messages in memory. When it is full, and has no
// file, rsyslog waits two seconds for each further message and then discards it.
func TestTheDocumentedRsyslogActionLosesNothingWhileTheEmitterIsDown(t *testing.T) {
	r := oneHostRig(t)
	// The port stays unused for a while, so it is on a loopback address of this test's own.
	ip := fmt.Sprintf("127.250.%d.%d", rand.N(256), 1+rand.N(254))
	log := r.startDocumentedRsyslog(ip)
	want := numberedEntries(0, 1600)
	for _, message := range want {
		_, err := fmt.Fprint(log, "<13>test: ", message)
		must(t, err)
	}
	r.expectAllAfterAWait(ip, want)
}

// A file's lines come in batches, which can fill a small queue before rsyslog has turned to the queue's file.
func TestTheDocumentedRsyslogActionLosesNothingOfABurst(t *testing.T) {
	r := oneHostRig(t)
	ip := fmt.Sprintf("127.251.%d.%d", rand.N(256), 1+rand.N(254))
	want := numberedEntries(0, 60_000)
	r.appendTo("app.log", asLines(want))
	r.startDocumentedRsyslog(ip)
	r.expectAllAfterAWait(ip, want)
}

// The queue's file is on a full disk, so rsyslog discards messages. The emitter gets the same bytes as if those had never
// been logged. The true answer for both is all that was sent, no finding, and a report that says what it cannot show.
// What stays in memory keeps its order, so the last message comes last.
func TestWhatRsyslogDiscardsCannotBeToldFromWhatWasNeverLogged(t *testing.T) {
	r := oneHostRig(t)
	ip := fmt.Sprintf("127.249.%d.%d", rand.N(256), 1+rand.N(254))
	want := numberedEntries(0, 60_000)
	r.appendTo("app.log", asLines(want))
	must(t, os.Symlink("/dev/full", r.path("shardwitness.00000001")))
	r.startDocumentedRsyslog(ip)
	time.Sleep(10 * time.Second)
	r.start("--relp", ip+":2514")
	var texts map[string]int
	for deadline := time.Now().Add(3 * time.Minute); texts[want[len(want)-1]] == 0 && time.Now().Before(deadline); time.Sleep(time.Second) {
		texts = syslogTexts(strings.Split(string(labtest.Rebuild(t, r.c, r.host, "--format", "raw").Stdout), "\n"))
	}
	if texts[want[len(want)-1]] == 0 {
		t.Fatal("the last message has not come")
	}
	_, report := r.rebuilt(5)
	r.expectTroubles(report)
	if !strings.Contains(report, "has dropped without sending it leaves no trace") {
		t.Errorf("the report is %s", report)
	}
	knownbug.ExpectAtTimes(t, "no finding counts what rsyslog has discarded", func(t testing.TB) {
		if missing := slices.DeleteFunc(want, func(text string) bool { return texts[text] > 0 }); len(missing) > 0 {
			t.Errorf("%d messages are missing", len(missing))
		}
	})
}

// expectAllAfterAWait starts the emitter late, and waits until its stream has every message.
func (r *emitRig) expectAllAfterAWait(ip string, want []string) {
	t := r.T
	time.Sleep(10 * time.Second)

	// rsyslog calls again every 30 s, and does not keep the order of its memory and its file.
	r.start("--relp", ip+":2514")
	var lost []string
	for deadline := time.Now().Add(3 * time.Minute); time.Now().Before(deadline); time.Sleep(time.Second) {
		if r.metric("entries_saved_total") == 0 {
			lost = want
			continue
		}
		texts := syslogTexts(strings.Split(string(labtest.Rebuild(t, r.c, r.host, "--format", "raw").Stdout), "\n"))
		lost = slices.DeleteFunc(slices.Clone(want), func(text string) bool { return texts[text] > 0 })
		if len(lost) == 0 {
			return
		}
	}
	t.Errorf("%d of %d messages are lost: %q", len(lost), len(want), lost[:min(len(lost), 3)])
}
