package test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// An emitRig is one host of a running cluster, and its emit process.
type emitRig struct {
	*testing.T
	c      *cluster.Cluster
	host   string
	dir    string
	env    []string // added to that of emit
	under  []string // the command that emit is run by, if any
	source *os.File // its standard input, if that is not to be stdin
	cmd    *exec.Cmd
	stdin  io.WriteCloser
	out    bytes.Buffer
}

// runOnHosts runs each test, side by side, on a host of its own in one cluster.
func runOnHosts(t *testing.T, tests map[string]func(*emitRig)) {
	c := labtest.Up(t)
	for host, test := range tests {
		must(t, c.Enroll(t.Context(), host))
		t.Run(host, func(t *testing.T) {
			t.Parallel()
			test(newEmitRig(t, c, host))
		})
	}
}

func newEmitRig(t *testing.T, c *cluster.Cluster, host string) *emitRig {
	r := &emitRig{T: t, c: c, host: host, dir: t.TempDir()}
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("end of emit's log:\n%s", cluster.Tail(r.path("emit.log")))
		}
	})
	return r
}

func (r *emitRig) path(name string) string { return filepath.Join(r.dir, name) }

func (r *emitRig) makeFolder(name string) { must(r, os.MkdirAll(r.path(name), 0o700)) }

func (r *emitRig) until(what string, done func() bool) {
	r.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.Fatalf("still waiting for %s", what)
		}
	}
}

// start returns once emit is reading.
func (r *emitRig) start(flags ...string) {
	r.Helper()
	log, err := os.Create(r.path("emit.log"))
	must(r, err)
	defer log.Close()
	args := []string{"emit", "--cluster", r.c.File(), "--identity", r.c.Host(r.host)}
	if !slices.Contains(flags, "--metrics") {
		args = append(args, "--metrics", ":0")
	}
	args = slices.Concat(r.under, []string{r.c.Programs.Shardwitness()}, args, flags)
	cmd := labtest.Command(r.Context(), args[0], args[1:]...)
	cmd.Env = append(os.Environ(), r.env...)
	r.out.Reset()
	r.cmd, cmd.Stdout, cmd.Stderr = cmd, &r.out, log
	if r.source != nil {
		cmd.Stdin = r.source
	} else {
		r.stdin, err = cmd.StdinPipe()
		must(r, err)
	}
	must(r, cmd.Start())
	r.Cleanup(func() { cmd.Wait() })
	r.logged(`msg=(reading)`)
}

// logged waits for a message and returns the pattern's group.
func (r *emitRig) logged(pattern string) (group string) {
	r.Helper()
	r.until(pattern, func() bool {
		log, _ := os.ReadFile(r.path("emit.log"))
		match := regexp.MustCompile(pattern).FindSubmatch(log)
		if match != nil {
			group = string(match[1])
		}
		return match != nil
	})
	return group
}

// address returns where an input such as "syslog udp" listens.
func (r *emitRig) address(input string) string { return r.logged(`input="` + input + `://(.*?)"`) }

func (r *emitRig) monitor(path string) (status int, body string) {
	status, _, body = r.request("GET", "http://"+r.logged(`serving metrics" address=(\S+)`)+path, nil)
	return status, body
}

func (r *emitRig) metric(name string) int {
	r.Helper()
	_, body := r.monitor("/metrics")
	_, after, _ := strings.Cut(body, "\nshardwitness_emitter_"+name+" ")
	line, _, _ := strings.Cut(after, "\n")
	value, err := strconv.ParseFloat(line, 64)
	must(r, err)
	return int(value)
}

func (r *emitRig) untilSaved(n int) {
	r.Helper()
	r.until(fmt.Sprint(n, " saved entries"), func() bool { return r.metric("entries_saved_total") >= n })
}

// untilRebuilt is for when the counts, which are of this run, cannot tell.
func (r *emitRig) untilRebuilt(text string) {
	r.Helper()
	r.until(text, func() bool {
		time.Sleep(200 * time.Millisecond)
		return bytes.Contains(labtest.Rebuild(r, r.c, r.host, "--format", "raw").Stdout, []byte(text))
	})
}

type emitCounts struct {
	Accepted, Saved, Refused int
	SavedThrough             int `json:"saved_through"`
}

// exited waits for emit to end with code.
func (r *emitRig) exited(code int) (counts emitCounts) {
	r.Helper()
	if r.cmd.Wait(); r.cmd.ProcessState.ExitCode() != code {
		r.Fatalf("emit ended with %v, want exit code %d", r.cmd.ProcessState, code)
	}
	must(r, json.Unmarshal(r.out.Bytes(), &counts))
	return counts
}

func (r *emitRig) stop() emitCounts {
	r.Helper()
	must(r, r.cmd.Process.Signal(syscall.SIGTERM))
	return r.exited(0)
}

func (r *emitRig) kill() {
	must(r, r.cmd.Process.Kill())
	r.cmd.Wait()
}

// feed gives emit its whole standard input. Emit may end before it has read it.
func (r *emitRig) feed(input string) {
	io.WriteString(r.stdin, input)
	r.stdin.Close()
}

// rebuilt returns the host's entries and its report, after a rebuild that exits with one of codes.
func (r *emitRig) rebuilt(codes ...int) (entries []string, report string) {
	r.Helper()
	out := labtest.Rebuild(r, r.c, r.host, "--report", r.path("report.json"))
	if !slices.Contains(codes, out.Exit) {
		r.Fatalf("rebuild exited %d, want one of %v:\n%s", out.Exit, codes, out.Stderr)
	}
	for line := range bytes.Lines(out.Stdout) {
		var entry struct {
			Message string
			Bytes   []byte `json:"message_base64"`
		}
		if must(r, json.Unmarshal(line, &entry)); entry.Bytes != nil {
			entry.Message = string(entry.Bytes)
		}
		entries = append(entries, entry.Message)
	}
	b, err := os.ReadFile(r.path("report.json"))
	must(r, err)
	return entries, string(b)
}

func (r *emitRig) same(got, want []string) {
	r.Helper()
	for i := range max(len(got), len(want)) {
		if i == len(got) || i == len(want) || got[i] != want[i] {
			r.Fatalf("%d entries, want %d; from entry %d on: %.80q, want %.80q",
				len(got), len(want), i+1, got[i:min(i+2, len(got))], want[i:min(i+2, len(want))])
		}
	}
}

// expect checks that the stream is intact and is exactly want.
func (r *emitRig) expect(want ...string) (report string) {
	r.Helper()
	got, report := r.rebuilt(0)
	r.same(got, want)
	return report
}

// numberedEntries returns those from first up to but not including end.
func numberedEntries(first, end int) (entries []string) {
	for i := first; i < end; i++ {
		entries = append(entries, fmt.Sprintf("entry %08d of the test", i))
	}
	return entries
}

func asLines(entries []string) string { return strings.Join(entries, "\n") + "\n" }

var largestEntry = strings.Repeat("x", chain.MaxEntry)

func (r *emitRig) relink(target, name string) {
	must(r, os.Symlink(target, r.path(name+"~")))
	must(r, os.Rename(r.path(name+"~"), r.path(name)))
}
