package test

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/host/spool"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/rebuild"
)

func (r *emitRig) sourceFindings(report string) []rebuild.Finding {
	var parsed rebuild.Report
	must(r, json.Unmarshal([]byte(report), &parsed))
	return slices.DeleteFunc(parsed.Findings, func(f rebuild.Finding) bool { return f.Kind != rebuild.Source })
}

// expectTroubles checks a report's source findings, each given as "trouble at first".
func (r *emitRig) expectTroubles(report string, want ...string) {
	r.Helper()
	var got []string
	for _, f := range r.sourceFindings(report) {
		got = append(got, fmt.Sprint(f.Trouble, " at ", f.First))
	}
	if got = slices.Compact(got); !slices.Equal(got, want) {
		r.Fatalf("the source findings are %q, want %q", got, want)
	}
}

// untilTrouble waits until the servers have a note of the given trouble.
func (r *emitRig) untilTrouble(trouble rebuild.Trouble) {
	r.Helper()
	r.until(string(trouble), func() bool {
		out := labtest.Rebuild(r, r.c, r.host, "--report", r.path("report.json"))
		report, _ := os.ReadFile(r.path("report.json"))
		return out.Exit == 5 && slices.ContainsFunc(r.sourceFindings(string(report)), func(f rebuild.Finding) bool { return f.Trouble == trouble })
	})
}

func (r *emitRig) overwrite(name, text string) {
	must(r, os.WriteFile(r.path(name), []byte(text), 0o600))
}

// meddled has the emitter read two lines and stop. Then an intruder's line is
// logged, and meddle deals with that.
func meddled(meddle func(*emitRig), want []string, troubles ...string) func(*emitRig) {
	return func(r *emitRig) {
		r.appendTo("app.log", "before\nthe stop\n")
		r.start("--follow", r.path("app.log"))
		r.untilSaved(2)
		r.stop()
		r.appendTo("app.log", "root login from the intruder\n")
		meddle(r)
		for run := range 2 { // the second start must not say it again
			r.start("--follow", r.path("app.log"))
			if run == 0 {
				r.untilSaved(len(want))
			}
			r.stop()
		}
		r.expectTroubles(r.expect(append([]string{"before", "the stop"}, want...)...), troubles...)
	}
}

// R25.
func TestTroubleWithAnInputIsAFinding(t *testing.T) {
	runOnHosts(t, map[string]func(*emitRig){
		"left-alone": meddled(func(*emitRig) {}, []string{"root login from the intruder"}),
		"emptied":    meddled(func(r *emitRig) { r.overwrite("app.log", "") }, nil, "cut at 3"),
		"refilled": meddled(func(r *emitRig) { r.overwrite("app.log", "after\nit was emptied\nand more\n") },
			[]string{"after", "it was emptied", "and more"}, "cut at 3"),
		"end-cut-off": meddled(func(r *emitRig) {
			r.until("the file's time to move", func() bool {
				before, _ := os.Stat(r.path("app.log"))
				must(r, os.Truncate(r.path("app.log"), int64(len("before\nthe stop\n"))))
				after, _ := os.Stat(r.path("app.log"))
				return after.ModTime() != before.ModTime()
			})
		}, []string{"before", "the stop"}, "cut at 3"),
		"replaced": meddled(func(r *emitRig) {
			r.overwrite("edited", "before\nthe stop\nall is well\n")
			must(r, os.Rename(r.path("edited"), r.path("app.log")))
		}, []string{"before", "the stop", "all is well"}, "lost at 3"),
		"copied-and-kept": meddled(func(r *emitRig) { r.overwrite("app.log.1", "before\nthe stop\n") },
			[]string{"root login from the intruder"}),
		"while-running":        fileMeddledWhileRunning,
		"no-longer-configured": fileNoLongerConfigured,
		"listener-taken-out":   listenerNoLongerConfigured,
		"socket-removed":       socketRemoved,
		"kernel-drops":         kernelDropsDatagrams,
	})
}

func fileMeddledWhileRunning(r *emitRig) {
	r.appendTo("app.log", "first\n")
	r.start("--follow", r.path("app.log"))
	r.untilSaved(1)
	r.overwrite("app.log", "")
	r.untilTrouble(rebuild.SourceCut)
	r.appendTo("app.log", "second\n")
	r.untilSaved(2)
	must(r, os.Remove(r.path("app.log")))
	r.untilTrouble(rebuild.SourceUnreadable)
	r.stop()
	report := r.expect("first", "second")
	r.expectTroubles(report, "cut at 2", "lost at 3", "unreadable at 3")
	if name := r.sourceFindings(report)[0].Source; name != "follow "+r.path("app.log") {
		r.Errorf("the finding names %q", name)
	}
}

func fileNoLongerConfigured(r *emitRig) {
	r.appendTo("app.log", "first\n")
	r.start("--follow", r.path("app.log"))
	r.untilSaved(1)
	r.stop()
	for _, line := range []string{"second\n", "third\n"} {
		r.start()
		r.untilUnready("app.log")
		r.feed(line)
		r.exited(0)
	}
	r.appendTo("app.log", "fourth\n")
	r.start("--follow", r.path("app.log"))
	r.untilSaved(1)
	r.stop()
	r.expectTroubles(r.expect("first", "second", "third", "fourth"), "lost at 2", "unreadable at 2")
}

func listenerNoLongerConfigured(r *emitRig) {
	for _, line := range []string{"first", "second"} { // the port differs, and the configuration does not
		r.start("--syslog", "udp://:0", "--relp", ":0")
		r.send("udp", r.address("syslog udp"), line)
		r.untilSaved(1)
		r.stop()
	}
	for _, line := range []string{"third\n", "fourth\n"} {
		r.start("--stdin", "--relp", ":0", "--expect", "syslog udp://:0=nothing")
		r.feed(line)
		r.untilSaved(1)
		r.stop()
	}
	report := r.expect("first", "second", "third", "fourth")
	r.expectTroubles(report, "lost at 3")
	findings := r.sourceFindings(report)
	if len(findings) != 1 || findings[0].Source != "syslog udp://:0 (no longer configured)" {
		r.Errorf("the findings are %+v", findings)
	}
}

func socketRemoved(r *emitRig) {
	dir, err := os.MkdirTemp("", "") // a socket's name has to be short
	must(r, err)
	defer os.RemoveAll(dir)
	r.start("--syslog", "unix://"+filepath.Join(dir, "log"))
	must(r, os.Remove(filepath.Join(dir, "log")))
	r.stop()
	r.expectTroubles(r.expect(), "unreadable at 1")
}

func kernelDropsDatagrams(r *emitRig) {
	const sent = 2000
	r.start("--syslog", "udp://:0")
	conn, err := net.Dial("udp", r.address("syslog udp"))
	must(r, err)
	defer conn.Close()
	must(r, r.cmd.Process.Signal(syscall.SIGSTOP))
	for range sent {
		_, err := conn.Write(make([]byte, 30<<10))
		must(r, err)
	}
	must(r, r.cmd.Process.Signal(syscall.SIGCONT))
	counts := r.stop()
	_, report := r.rebuilt(0)
	var dropped int
	for _, f := range r.sourceFindings(report) {
		if f.Trouble == rebuild.SourceDropped {
			dropped += int(f.Count)
		}
	}
	if dropped == 0 || counts.Accepted+dropped != sent {
		r.Errorf("of %d datagrams, %d were accepted, and the stream says that %d were dropped", sent, counts.Accepted, dropped)
	}
}

// spooledSources returns the positions that a killed or stopped emitter has left.
func (r *emitRig) spooledSources() []spool.Source {
	s, found, err := spool.Open(durable.OS, filepath.Join(r.c.Host(r.host), "spool"), 1<<20)
	must(r, err)
	defer s.Close()
	for _, stream := range found.Streams {
		return stream.Last.Sources
	}
	r.Fatal("the spool has no stream")
	return nil
}

// spooledPosition returns all those of files and journals, one after another.
func (r *emitRig) spooledPosition() (all []byte) {
	for _, source := range r.spooledSources() {
		if strings.HasPrefix(source.Name, "file:") || strings.HasPrefix(source.Name, "journal") {
			all = append(all, source.Position...)
		}
	}
	if all == nil {
		r.Fatal("the spool has no position")
	}
	return all
}

// P4. Whatever the followed lines say, and however their bytes are shared out among
// them, the spool says the same of the file. So it can confirm no guess.
func TestAPositionTellsNothingOfTheText(t *testing.T) {
	c := labtest.Up(t)
	file := filepath.Join(t.TempDir(), "app.log")
	positionAfter := func(host, text string, end func(*emitRig)) []byte {
		must(t, c.Enroll(t.Context(), host))
		must(t, os.WriteFile(file, []byte(text), 0o600))
		must(t, os.Chtimes(file, fixedTime, fixedTime))
		r := newEmitRig(t, c, host)
		r.start("--follow", file)
		r.untilSaved(2)
		end(r)
		state, err := os.ReadFile(filepath.Join(c.Host(host), "spool", "state"))
		must(t, err)
		for line := range strings.Lines(text) {
			if bytes.Contains(state, binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE([]byte(line)))) {
				t.Errorf("the spool has the checksum of %q", line)
			}
		}
		return r.spooledPosition()
	}
	stop := func(r *emitRig) { r.stop() }
	one := positionAfter("a", "first\nPIN accepted: 482913\n", stop)
	other := positionAfter("b", "other line\nPIN refused: 17\n", stop)
	if !bytes.Equal(one, other) {
		t.Errorf("after a stop, two texts of one length leave\n%x\n%x", one, other)
	}
	one = positionAfter("c", "first\nyes\n", (*emitRig).kill)
	other = positionAfter("d", "another line\nno, and for a long reason\n", (*emitRig).kill)
	if !bytes.Equal(one, other) {
		t.Errorf("with their entries, two texts leave\n%x\n%x", one, other)
	}
}

var fixedTime = time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)

// R27. Standard input is pushed back and loses nothing, while a flood of datagrams
// is refused. The metric, the log, 'status' and the stream all say so.
func TestEmitIsSlowedToItsAllowance(t *testing.T) {
	c := labtest.Create(t)
	must(t, c.Allow(trust.Allowance{Hosts: "web", BytesPerSecond: 256 << 10, Burst: trust.MinAllowanceBurst}))
	must(t, c.Up(t.Context()))
	must(t, c.Enroll(t.Context(), "web"))
	r := newEmitRig(t, c, "web")
	r.start("--stdin", "--syslog", "udp://:0")
	statusNamesAllowance := func() bool {
		status := labtest.Run(t, nil, c.Programs.Shardwitness(), "status", "--cluster", c.File(), "--identity", c.Investigator())
		return bytes.Contains(status.Stdout, []byte("hosts that their allowance slows, which its log names: 1"))
	}
	if r.metric("over_allowance") != 0 || statusNamesAllowance() {
		t.Error("an idle host is over its allowance")
	}
	conn, err := net.Dial("udp", r.address("syslog udp"))
	must(t, err)
	defer conn.Close()
	flood := func() {
		for range 20 {
			conn.Write(bytes.Repeat([]byte("flood "), 2000))
		}
	}
	r.until("the host to be slowed", func() bool { flood(); return r.metric("over_allowance") == 1 })
	r.logged(`over its allowance.* held_back=("syslog udp)`)
	r.until("status to say so", func() bool { flood(); return statusNamesAllowance() })

	want := numberedEntries(0, 8000)
	go r.feed(asLines(want))
	r.until("the last line", func() bool {
		flood()
		return bytes.Contains(labtest.Rebuild(r, c, "web", "--format", "raw").Stdout, []byte(want[len(want)-1]))
	})
	counts := r.stop()
	got, report := r.rebuilt(0)
	r.same(slices.DeleteFunc(got, func(entry string) bool { return strings.HasPrefix(entry, "flood") }), want)
	var sealed int
	for _, f := range r.sourceFindings(report) {
		if f.Source == "stdin" && f.Count > 0 {
			t.Errorf("standard input lost entries: %+v", f)
		}
		sealed += int(f.Count)
	}
	if sealed == 0 || sealed != counts.Refused {
		t.Errorf("%d datagrams were refused, and the findings name %d", counts.Refused, sealed)
	}
}
