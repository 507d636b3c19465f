package test

import (
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/host/input"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

func TestEmitStdin(t *testing.T) {
	runOnHosts(t, map[string]func(*emitRig){
		"exact-bytes": func(r *emitRig) {
			r.start()
			r.feed("a\r\n\n\x00\xff\n" + largestEntry + "\n" + largestEntry + "y\nlast")
			if counts := r.exited(65); counts != (emitCounts{5, 5, 1, 5}) {
				r.Errorf("got %+v", counts)
			}
			r.logged("(larger than 1 MiB)")
			if report := r.expect("a\r", "", "\x00\xff", largestEntry, "last"); !strings.Contains(report, `"refused"`) {
				r.Errorf("the refusal was not sealed: %s", report)
			}
		},
		"base64": func(r *emitRig) {
			r.start("--base64")
			encode := func(s string) string { return base64.StdEncoding.EncodeToString([]byte(s)) }
			r.feed(asLines([]string{encode("a\nb\x80"), "not base64", "", encode(largestEntry), encode(largestEntry + "y")}))
			if counts := r.exited(65); counts != (emitCounts{3, 3, 2, 3}) {
				r.Errorf("got %+v", counts)
			}
			r.expect("a\nb\x80", "", largestEntry)
		},
		"small-buffer": func(r *emitRig) {
			r.start("--buffer", "64KiB")
			want := append(numberedEntries(0, 10_000), largestEntry)
			r.feed(asLines(want))
			r.exited(0)
			r.expect(want...)
		},
		"file-of-proc": func(r *emitRig) {
			file, err := os.Open("/proc/meminfo")
			must(r, err)
			defer file.Close()
			r.source = file
			r.start()
			r.exited(0)
		},
		"sigterm": emitStopsBetweenLines,
	})
}

// One emitter after another reads a busy pipe, and between them they get every line.
func emitStopsBetweenLines(r *emitRig) {
	pipe, writer, err := os.Pipe()
	must(r, err)
	defer pipe.Close()
	defer writer.Close()
	want := numberedEntries(0, 20_000)
	text := asLines(want)
	first := labtest.Command(r.Context(), r.c.Programs.Shardwitness(), "emit", "--cluster", r.c.File(), "--identity", r.c.Host(r.host))
	first.Stdin = pipe
	must(r, first.Start())
	const part = 200_001 // more than a pipe holds, and not a whole number of lines
	io.WriteString(writer, text[:part])
	must(r, first.Process.Signal(syscall.SIGTERM))
	go func() {
		io.WriteString(writer, text[part:])
		writer.Close()
	}()
	first.Wait()
	second := labtest.Emit(r, r.c, r.host, pipe)
	if second.Exit != 0 {
		r.Fatalf("%s", second.Stderr)
	}
	wantCode := 74
	if leftNothing := strings.Contains(string(second.Stdout), `"accepted": 0,`); leftNothing {
		wantCode = 0
	}
	if first.ProcessState.ExitCode() != wantCode {
		r.Errorf("the first ended with %v, and the second with %s", first.ProcessState, second.Stdout)
	}
	r.expect(want...)
}

// addHangingRelays lists relays that take a connection and never say anything.
func addHangingRelays(t *testing.T, c *cluster.Cluster, count int) {
	var places []cluster.Place
	for range count {
		hanging, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		t.Cleanup(func() { hanging.Close() })
		places = append(places, cluster.Place{Address: hanging.Addr().String(), Site: cluster.SiteName(0)})
	}
	must(t, c.AddRelays(places...))
}

// Forty relays spread the hosts' turns to go direct over 66 s, and --timeout is 30 s.
func TestEmitTriesTheServersBeforeItGivesUpOnHangingRelays(t *testing.T) {
	t.Parallel()
	hosts := strings.Fields("a b c d e f g h")
	c := labtest.Up(t, hosts...)
	addHangingRelays(t, c, 40)

	var rigs []*emitRig
	for _, host := range hosts {
		r := newEmitRig(t, c, host)
		r.start()
		r.feed("one\ntwo\n")
		rigs = append(rigs, r)
	}
	for _, r := range rigs {
		if counts := r.exited(0); counts != (emitCounts{2, 2, 0, 2}) {
			t.Errorf("%s: got %+v", r.host, counts)
		}
	}
}

// With eighty relays, a host that is not giving up calls a server again after a minute at the earliest.
func TestEmitCallsTheServersAgainBeforeItGivesUp(t *testing.T) {
	t.Parallel()
	c := labtest.Up(t, "web")
	addHangingRelays(t, c, 80)
	must(t, c.Stop(0, 1, 2, 3))

	r := newEmitRig(t, c, "web")
	r.start("--timeout", "54s")
	r.feed("one\ntwo\n")
	for server := range 4 {
		r.logged(fmt.Sprintf(`"no connection to a server" (server=%d)`, server))
	}
	must(t, c.Start(t.Context(), 0, 1, 2, 3))
	counts := r.exited(0)
	if counts != (emitCounts{2, 2, 0, 2}) {
		t.Errorf("got %+v", counts)
	}
}

// hastyTimeout is shorter than the outage. A busy machine can need longer for any save, so the clean stop within
// it is demanded on a fake clock, by TestAShortTimeoutSitsAnOutageOutAndLetsAStopEndCleanly.
const hastyTimeout = time.Second

// stopWithin demands a clean stop. Only a hasty emitter may give up, and only for a slow save: its inputs must have
// stopped in the time for which the fake clock shows that they cost no timeout. Its next run must then stop cleanly.
func (r *emitRig) stopWithin(timeout time.Duration) {
	r.Helper()
	told := time.Now()
	must(r, r.cmd.Process.Signal(syscall.SIGTERM))
	err := r.cmd.Wait()
	took := time.Since(told)
	mayHaveSavedSlowly := timeout == hastyTimeout && timeout <= took && took < input.StopTime
	if err == nil || !mayHaveSavedSlowly {
		r.exited(0)
		return
	}
	if counts := r.exited(75); counts.Saved != counts.Accepted {
		r.Errorf("more than the stop is unsaved: %+v", counts)
	}
	r.start()
	r.stop()
}

func TestEmitWithoutAQuorum(t *testing.T) {
	t.Parallel()
	for _, timeout := range []time.Duration{hastyTimeout, 30 * time.Second} {
		t.Run(timeout.String(), func(t *testing.T) { emitWithoutAQuorum(t, timeout) })
	}
}

// emitWithoutAQuorum gives the timeout to the two emitters that must sit the outage out.
func emitWithoutAQuorum(t *testing.T, timeout time.Duration) {
	t.Parallel()
	c := labtest.Up(t, "blocked", "closing", "idle", "web")
	blocked, closing, idle, web := newEmitRig(t, c, "blocked"), newEmitRig(t, c, "closing"), newEmitRig(t, c, "idle"), newEmitRig(t, c, "web")
	must(idle, c.Stop(0, 1, 2, 3))
	lines := numberedEntries(0, 100_000)

	idle.start("--timeout", timeout.String())
	io.WriteString(idle.stdin, "patient\n")
	closing.start("--timeout", "1s")
	closing.feed("a\nb\n")
	blocked.start("--timeout", "1s", "--buffer", "100000")
	blocked.feed(asLines(lines))
	taken := blocked.exited(75)
	if taken.Accepted == 0 || taken.Accepted > 5000 || taken.Saved != 0 || taken.SavedThrough != 0 || taken.Refused == 0 {
		t.Errorf("blocked: got %+v", taken)
	}
	if counts := closing.exited(75); counts != (emitCounts{Accepted: 2}) {
		t.Errorf("closing: got %+v", counts)
	}
	if status, _ := idle.monitor("/readyz"); status != 503 {
		t.Errorf("/readyz says %d with six servers", status)
	}
	afterwards := networkInputsPushBack(web, timeout)

	must(idle, c.Start(t.Context(), 0))
	idle.untilSaved(1)
	if status, _ := idle.monitor("/readyz"); status != 200 {
		t.Errorf("/readyz says %d with seven servers", status)
	}
	idle.stopWithin(timeout)
	afterwards()
	for r, want := range map[*emitRig][]string{blocked: lines[:taken.Accepted], closing: {"a", "b"}} {
		r.start()
		r.feed("next\n")
		if counts := r.exited(0); counts != (emitCounts{1, 1, 0, len(want) + 1}) {
			t.Errorf("%s, started again: got %+v", r.host, counts)
		}
		got, _ := r.rebuilt(0, 5)
		r.same(got, append(want, "next"))
	}
}
