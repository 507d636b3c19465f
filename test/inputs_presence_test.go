package test

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
	"github.com/shardwitness/shardwitness/rebuild"
)

// relpDaemon connects as a syslog daemon does, and sends one message.
func (r *emitRig) relpDaemon(message string) net.Conn {
	r.Helper()
	c, err := net.Dial("tcp", r.address("relp tcp"))
	must(r, err)
	r.Cleanup(func() { c.Close() })
	fmt.Fprintf(c, "1 syslog %d %s\n", len(message), message)
	r.untilSaved(1)
	return c
}

// expectAbsence checks that a window of a second is open, for one finding that names the input and the cause.
func (r *emitRig) expectAbsence(at time.Time, input string, cause rebuild.Cause) {
	r.Helper()
	args := append(rebuildWindow(r.host, at, at.Add(time.Second)), "--report", r.path("window.json"))
	investigate(r.T, r.c, 5, args, "trouble with a source")
	findings := slices.DeleteFunc(r.sourceFindings(r.text("window.json")), func(f rebuild.Finding) bool { return f.Cause != cause })
	if len(findings) != 1 || !strings.Contains(findings[0].Source, input) {
		r.Errorf("the findings with the cause %s are %+v", cause, findings)
	}
}

// R38.
func TestAnInputThroughWhichNothingCanComeIsAFinding(t *testing.T) {
	t.Parallel()
	runOnHosts(t, map[string]func(*emitRig){
		"the-daemon-stops": func(r *emitRig) {
			r.start("--relp", ":0")
			r.relpDaemon("before").Close()
			gone := time.Now()
			r.untilUnready("relp")
			r.relpDaemon("after")
			r.untilReady()
			r.stop()
			r.expectAbsence(gone, "relp", rebuild.NoSender)
		},
		"the-daemon-is-not-back-after-a-restart": func(r *emitRig) {
			r.start("--relp", ":0")
			r.relpDaemon("before")
			r.stop()
			r.start("--relp", ":0")
			restarted := time.Now()
			r.untilUnready("relp")
			r.stop()
			r.expectAbsence(restarted, "relp", rebuild.NoSender)
		},
		"clients-may-come-and-go": func(r *emitRig) {
			r.start("--relp", ":0", "--expect", "relp=nothing")
			r.relpDaemon("once").Close()
			time.Sleep(12 * time.Second)
			r.stop()
			r.expectTroubles(r.expect("once"))
		},
		"a-pipe-ends-beside-another-input": func(r *emitRig) {
			r.start("--stdin", "--relp", ":0")
			r.feed("last\n")
			ended := time.Now()
			r.untilUnready("stdin")
			r.stop()
			r.expectAbsence(ended, "stdin", rebuild.NoSender)
		},
		"a-log-falls-silent": func(r *emitRig) {
			r.appendTo("app.log", "first\n")
			r.start("--follow", r.path("app.log"), "--expect", "follow "+r.path("app.log")+"=3s")
			r.untilSaved(1)
			silent := time.Now()
			r.untilUnready("app.log")
			r.stop()
			r.expectAbsence(silent, "app.log", rebuild.Silent)
		},
		"taken-out-at-the-upgrade-from-format-2": func(r *emitRig) {
			e, err := emitter.Open(r.Context(), emitter.Config{ClusterFile: r.c.File(), Identities: []string{r.c.Host(r.host)}})
			must(r, err)
			for _, key := range []string{"listener relp :0", "file:/var/log/gone.log", "journal", "unread journal"} {
				must(r, e.Hosts()[0].SetPosition(key, []byte{1}))
			}
			must(r, e.Close(r.Context()))
			for range 2 {
				r.start("--relp", ":0")
				r.untilUnready("follow /var/log/gone.log")
				r.stop()
			}
			for _, flags := range [][]string{{"--expect", "follow=nothing"}, nil} {
				r.start(append(flags, "--relp", ":0")...)
				r.untilReady()
				r.stop()
			}
		},
		"taken-out-and-then-retired": func(r *emitRig) {
			r.start("--relp", ":0", "--http", ":0")
			r.stop()
			for range 2 {
				r.start("--relp", ":0")
				started := time.Now()
				r.untilUnready("http :0")
				time.Sleep(time.Second)
				r.stop()
				r.expectAbsence(started, "http :0", rebuild.NotConfigured)
			}
			for _, flags := range [][]string{{"--expect", "http :0=nothing"}, nil} {
				r.start(append(flags, "--relp", ":0")...)
				r.untilReady()
				r.stop()
			}
		},
	})
}

func TestAnExpectationThatCannotBeMeantIsRefused(t *testing.T) {
	t.Parallel()
	c := labtest.Up(t, "web-1")
	for setting, want := range map[string]string{"relp": "INPUT=DURATION", "relp=5": "such as 5m", "relp=0s": "a second or more", "rlep=5m": "there are only"} {
		out := labtest.Run(t, nil, c.Programs.Shardwitness(), "emit", "--cluster", c.File(), "--identity", c.Host("web-1"), "--relp", ":0", "--expect", setting)
		if out.Exit == 0 || !strings.Contains(string(out.Stderr), want) {
			t.Errorf("--expect %s gave %d: %s", setting, out.Exit, out.Stderr)
		}
	}
}

// R38. Any local user can post a line that looks like one of auth.log.
func TestAForgedLineShowsItsRoute(t *testing.T) {
	t.Parallel()
	const line = "sshd[2250]: Accepted password for mwagner from 203.0.113.66"
	r := newEmitRig(t, labtest.Up(t, "web-1"), "web-1")
	r.appendTo("<auth>.log", line+"\n")
	r.start("--follow", r.path("<auth>.log"), "--syslog", "udp://:0")
	r.untilSaved(1)
	r.send("udp", r.address("syslog udp"), line)
	r.untilSaved(2)
	r.stop()

	out := labtest.Rebuild(t, r.c, r.host, "--report", r.path("report.html"))
	var sources []string
	for text := range strings.Lines(string(out.Stdout)) {
		var entry struct{ Source, Message string }
		must(t, json.Unmarshal([]byte(text), &entry))
		sources = append(sources, entry.Source)
	}
	if want := []string{"follow " + r.path("<auth>.log"), "syslog udp://" + r.address("syslog udp")}; !slices.Equal(sources, want) {
		t.Errorf("the sources are %q, want %q", sources, want)
	}
	for _, want := range []string{"&lt;auth&gt;.log</td>", "syslog udp://", "not its author"} {
		if !strings.Contains(r.text("report.html"), want) {
			t.Errorf("the page lacks %q", want)
		}
	}
}

// The servers put off a new life for as long as they lack the revocation of the one before.
func TestAnEmitterWhoseOffersAreAllDeniedIsNotReady(t *testing.T) {
	t.Parallel()
	authority := newForgetfulRig(t, "web-1")
	c := authority.c
	program, second := c.Programs.Shardwitness(), c.Host("reinstalled")
	authority.sign(c.Authority(), "revoke", "host", "web-1")
	authority.exits(0, program, "keygen", "host", "web-1", "--identity", second)
	authority.sign(c.Authority(), "enroll", "--new-life", "web-1", "--out", second, filepath.Join(second, identity.RequestFile))
	authority.exits(0, program, "install", "--cluster", c.File(), "--identity", second, filepath.Join(second, "web-1.pem"))

	r := newEmitRig(t, c, "reinstalled")
	r.start()
	r.until("seven connections", func() bool { return r.metric("servers_connected") >= 7 })
	if status, body := r.monitor("/readyz"); status != http.StatusServiceUnavailable || !strings.Contains(body, "nothing has been saved") {
		t.Errorf("/readyz says %d: %s", status, body)
	}
	authority.ask(0, c.Authority(), "publish")
	r.untilReady()
	r.stop()
}

func (r *emitRig) text(name string) string {
	text, err := os.ReadFile(r.path(name))
	must(r, err)
	return string(text)
}
