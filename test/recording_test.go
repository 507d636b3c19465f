package test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
	"github.com/shardwitness/shardwitness/rebuild"
)

// investigate runs a command of the investigator's, and demands an exit code and some
// texts in its output.
func investigate(t *testing.T, c *cluster.Cluster, exit int, args []string, wants ...string) (output string) {
	t.Helper()
	out := runAsInvestigator(t, c, args...)
	output = string(out.Stdout) + string(out.Stderr)
	if out.Exit != exit {
		t.Errorf("%s exited with %d, not %d:\n%s", args, out.Exit, exit, output)
	}
	for _, want := range wants {
		if !strings.Contains(output, want) {
			t.Errorf("%s does not say %q:\n%s", args, want, output)
		}
	}
	return output
}

func rebuildWindow(host string, since, until time.Time) []string {
	return []string{"rebuild", host, "--since", since.Format(time.RFC3339Nano), "--until", until.Format(time.RFC3339Nano)}
}

// An intruder stops the emitter politely, acts, empties the log, and starts it again (R25).
func TestASilencedHostIsNeverJustIntact(t *testing.T) {
	t.Parallel()
	c := labtest.Up(t, "web-1", "quiet")
	labtest.Emit(t, c, "quiet", strings.NewReader("one\n"))
	r := newEmitRig(t, c, "web-1")
	log := r.path("auth.log")
	runUntilSaved := func(line string) {
		must(t, os.WriteFile(log, []byte(line), 0o644))
		r.start("--follow", log)
		r.untilSaved(1)
		must(t, r.cmd.Process.Signal(syscall.SIGTERM))
		must(t, r.cmd.Wait())
	}
	runUntilSaved("before the intruder came\n")
	since := time.Now()
	until := since.Add(time.Microsecond)
	runUntilSaved("after\n")

	reservations := []string{"web-1: intact, 2 entries proven, but the host was not recording for", "trouble with a source"}
	investigate(t, c, 0, []string{"rebuild", "web-1", "--report", r.path("report.json"), "--evidence", r.path("evidence")}, reservations...)
	var report rebuild.Report
	text, err := os.ReadFile(r.path("report.json"))
	must(t, err)
	must(t, json.Unmarshal(text, &report))
	coversTheIntrusion := func(f rebuild.Finding) bool {
		claimed := f.Since.Before(since) && f.Until.After(until)
		witnessed := !f.SinceWitnessed.IsZero() && f.SinceWitnessed.Before(since) && f.UntilWitnessed.After(until)
		return f.Kind == rebuild.Stopped && claimed && witnessed
	}
	if !slices.ContainsFunc(report.Findings, coversTheIntrusion) {
		t.Errorf("no stop covers %v: %+v", since, report.Findings)
	}
	offline := labtest.Run(t, nil, c.Programs.Shardwitness(), "verify", "--cluster", c.File(), r.path("evidence"))
	if !strings.Contains(string(offline.Stderr), reservations[0]) {
		t.Errorf("verify says:\n%s", offline.Stderr)
	}
	investigate(t, c, 5, rebuildWindow("web-1", since, until), "open, 0 entries proven", "not recording at the end of the window")
	investigate(t, c, 0, []string{"audit"}, "web-1  stopped", "web-1  source", "hosts that need a look: 1", "but 1 had trouble with a source, and 1 were not always recording",
		"can also mean that the host refused entries")
	investigate(t, c, 0, []string{"audit", "quiet", "--silent-after", "1us"}, "quiet  stopped")
	investigate(t, c, 0, []string{"hosts"}, "(stopped once); trouble with a source or refused entries")
	if output := investigate(t, c, 0, []string{"rebuild", "quiet"}); !strings.HasSuffix(output, "quiet: intact, 1 entries proven\n") {
		t.Errorf("a stream that has merely stopped raises an alarm:\n%s", output)
	}
}

// After SIGTERM only datagrams are still taken, but a RELP client that is owed an answer keeps
// the emitter from sealing its stop for as long as an outage lasts (R25).
func TestInputsThatAreSlowToStopAreAFinding(t *testing.T) {
	t.Parallel()
	c := labtest.Up(t, "web-1")
	r := newEmitRig(t, c, "web-1")
	r.start("--relp", ":0", "--syslog", "tcp://:0", "--syslog", "udp://:0", "--timeout", "0")
	must(t, c.Pause(0, 1, 2, 3))
	r.send("tcp", r.address("relp tcp"), "1 syslog 4 relp\n")
	r.until("the RELP message", func() bool { return r.metric("entries_accepted_total") == 1 })
	must(t, r.cmd.Process.Signal(syscall.SIGTERM))
	since := time.Now()
	time.Sleep(13 * time.Second)
	r.send("udp", r.address("syslog udp"), "datagram")
	must(t, c.Resume(0, 1, 2, 3))
	r.exited(0)
	r.expect("relp", "datagram")
	investigate(t, c, 5, rebuildWindow("web-1", since, since.Add(2*time.Second)), "open, 0 entries proven")
	investigate(t, c, 0, []string{"rebuild", "web-1"}, "trouble with a source", "syslog tcp")
}

// Each host writes ten entries at each offset of its clock, all within seconds, and
// is asked for a window that truly holds them all. Three servers lie.
func TestAWrongClockLeavesAWindowOpen(t *testing.T) {
	t.Parallel()
	const far = 2 * time.Hour
	c := labtest.Up(t)
	must(t, c.StartHostile(t.Context(), "mixed", 0, 4, 9))
	for host, test := range map[string]struct {
		offsets []time.Duration
		endsIn  time.Duration
		entries int
	}{
		"forward":           {[]time.Duration{0, far, far}, 30 * time.Minute, 10},
		"forward-ends-soon": {[]time.Duration{0, far, far}, 2 * time.Minute, 10},
		"forward-ends-now":  {[]time.Duration{0, far, far}, 0, 10},
		"forward-and-back":  {[]time.Duration{0, far, 0}, 30 * time.Minute, 10},
		"ahead":             {[]time.Duration{far, far, far}, 30 * time.Minute, 0},
		"behind":            {[]time.Duration{-far, -far, -far}, 30 * time.Minute, 0},
		"back-and-forward":  {[]time.Duration{0, -far, 0}, 0, 20},
	} {
		must(t, c.Enroll(t.Context(), host))
		t.Run(host, func(t *testing.T) {
			t.Parallel()
			since := time.Now().Add(-time.Minute)
			var offset atomic.Int64
			now := func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }
			e, err := emitter.Open(t.Context(), emitter.Config{ClusterFile: c.File(), Identities: []string{c.Host(host)}, Linger: time.Millisecond, Now: now})
			must(t, err)
			for _, step := range test.offsets {
				offset.Store(int64(step))
				for range 10 {
					mark, err := e.Hosts()[0].Append([]byte("an entry"))
					must(t, err)
					_, err = e.Hosts()[0].Wait(t.Context(), mark)
					must(t, err)
				}
			}
			until := time.Now().Add(test.endsIn)
			must(t, e.Close(t.Context()))
			want := fmt.Sprintf("open, %d entries proven", test.entries)
			investigate(t, c, 5, rebuildWindow(host, since, until), want, "the host's clock looks wrong")
		})
	}
}

func TestAGrantThatCoversNoHostIsAnError(t *testing.T) {
	t.Parallel()
	c := labtest.Up(t, "never-used")
	for _, args := range [][]string{
		{"hosts"},
		{"hosts", "--json"},
		{"audit"},
		{"rebuild", "--all", "--out", filepath.Join(t.TempDir(), "all")},
		{"audit", "never-used"},
		{"rebuild", "never-used", "--out", filepath.Join(t.TempDir(), "named")},
	} {
		reason := "no server holds"
		if slices.Contains(args, "never-used") {
			reason = "seven servers or more hold nothing of it"
		}
		if output := investigate(t, c, 1, args, reason); strings.Contains(output, "intact") {
			t.Errorf("%s gives a verdict on nothing:\n%s", args, output)
		}
	}
}

// SIGSTOP silences an emitter as well as a clean stop does, and needs no restart.
func TestAFrozenEmitterIsReportedAsStopped(t *testing.T) {
	t.Parallel()
	const frozenFor = 12 * time.Second
	// What the host does first on waking differs: seal an entry, nothing, or stop.
	afterWaking := func(lines string, wait time.Duration) func(*emitRig) {
		return func(r *emitRig) {
			r.start()
			fmt.Fprintln(r.stdin, "before")
			r.untilSaved(1)
			must(r, r.cmd.Process.Signal(syscall.SIGSTOP))
			time.Sleep(100 * time.Millisecond) // the signal takes effect a moment later
			frozen := time.Now()
			fmt.Fprint(r.stdin, lines)
			time.Sleep(frozenFor)
			must(r, r.cmd.Process.Signal(syscall.SIGCONT))
			time.Sleep(wait)
			must(r, r.stdin.Close())
			must(r, r.cmd.Wait())
			inside := rebuildWindow(r.host, frozen.Add(2*time.Second), frozen.Add(frozenFor/2))
			investigate(r.T, r.c, 5, inside, "open, 0 entries proven", "stopped: life 1, at 2")
			whole := investigate(r.T, r.c, 0, []string{"rebuild", r.host})
			if strings.Contains(whole, "clock") || lines != "" && !strings.Contains(whole, "(stopped once)") {
				r.Errorf("the whole stream gives:\n%s", whole)
			}
		}
	}
	runOnHosts(t, map[string]func(*emitRig){
		"busy":     afterWaking("during\n", 0),
		"idle":     afterWaking("", 2*time.Second),
		"stopping": afterWaking("", 0),
	})
}

// No one of these freezes is long enough to be told from a busy machine, but all together are.
func TestShortFreezesAddUp(t *testing.T) {
	t.Parallel()
	c := labtest.Up(t, "web-1")
	r := newEmitRig(t, c, "web-1")
	r.start()
	fmt.Fprintln(r.stdin, "before")
	r.untilSaved(1)
	var lastFrozen time.Time
	for range 3 {
		time.Sleep(300 * time.Millisecond)
		must(t, r.cmd.Process.Signal(syscall.SIGSTOP))
		lastFrozen = time.Now()
		time.Sleep(6 * time.Second)
		must(t, r.cmd.Process.Signal(syscall.SIGCONT))
	}
	fmt.Fprintln(r.stdin, "after")
	must(t, r.stdin.Close())
	r.exited(0)
	inside := rebuildWindow("web-1", lastFrozen.Add(2*time.Second), lastFrozen.Add(4*time.Second))
	investigate(t, c, 5, inside, "open, 0 entries proven", "stopped: life 1, at 2")
	investigate(t, c, 0, []string{"rebuild", "web-1"}, "intact, 2 entries proven, but the host was not recording")
}

// A closed terminal, or a script that rotates logs, must not look like a crash.
func TestAHangUpStopsTheStreamCleanly(t *testing.T) {
	t.Parallel()
	// Under nohup the emitter would inherit that SIGHUP is ignored. A signal that this process
	// catches has its default action in a child.
	if signal.Ignored(syscall.SIGHUP) {
		signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP)
	}
	c := labtest.Up(t, "web-1")
	r := newEmitRig(t, c, "web-1")
	r.start("--relp", ":0")
	r.send("tcp", r.address("relp tcp"), "1 syslog 4 relp\n")
	r.untilSaved(1)
	must(t, r.cmd.Process.Signal(syscall.SIGHUP))
	r.exited(0)
	investigate(t, c, 0, []string{"rebuild", "web-1"}, "intact")
}
