package test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
	"github.com/shardwitness/shardwitness/rebuild"
)

// A breach is a cluster of real processes, and what its one host has written.
type breach struct {
	*cluster.Cluster
	lines []string
}

const breachedHost = "web-1"

func (b *breach) emit(t *testing.T, n int) {
	t.Helper()
	var input bytes.Buffer
	for range n {
		b.lines = append(b.lines, fmt.Sprintf("sshd[%d]: accepted publickey for root", len(b.lines)+1))
		fmt.Fprintln(&input, b.lines[len(b.lines)-1])
	}
	if out := labtest.Emit(t, b.Cluster, breachedHost, &input); out.Exit != 0 {
		t.Fatalf("emit exits with %d: %s", out.Exit, out.Stderr)
	}
}

func (b *breach) turn(t *testing.T, how string, servers ...int) {
	t.Helper()
	must(t, b.StartHostile(t.Context(), how, servers...))
}

// rebuild checks the verdict, and that the output is exactly what was written
// less what the findings name.
func (b *breach) rebuild(t *testing.T, want rebuild.Verdict, flags ...string) {
	t.Helper()
	name := filepath.Join(t.TempDir(), "report.json")
	out := labtest.Rebuild(t, b.Cluster, breachedHost, append(flags, "--format", "raw", "--report", name)...)
	var report rebuild.Report
	file, err := os.ReadFile(name)
	if err == nil {
		err = json.Unmarshal(file, &report)
	}
	if err != nil || report.Verdict != want || out.Exit != want.ExitCode() {
		t.Fatalf("exit %d and verdict %q, want %q (%v)\n%+v\n%s", out.Exit, report.Verdict, want, err, report.Findings, out.Stderr)
	}
	var left strings.Builder
	for i, line := range b.lines {
		seq := uint64(i + 1)
		if !slices.ContainsFunc(report.Findings, func(f rebuild.Finding) bool {
			return f.Kind.Verdict() != rebuild.Intact && f.Life <= 1 && f.First <= seq && (seq <= f.Last || f.Last == 0)
		}) {
			fmt.Fprintln(&left, line)
		}
	}
	if string(out.Stdout) != left.String() {
		t.Errorf("the %d lines of output are not the %d written less the findings: %+v", bytes.Count(out.Stdout, []byte("\n")), len(b.lines), report.Findings)
	}
	if want != rebuild.Intact && bytes.Count(out.Stdout, []byte("\n")) == len(b.lines) {
		t.Error("the liars took nothing away")
	}
}

// Each kind of lie, told by three processes while the host writes and while it
// is rebuilt, changes nothing, even with only four honest servers left to ask.
func TestThreeHostileProcesses(t *testing.T) {
	t.Parallel()
	b := &breach{Cluster: labtest.Up(t, breachedHost)}
	for _, how := range hostile.Hows {
		t.Run(how, func(t *testing.T) {
			b.emit(t, 100)
			b.turn(t, how, 0, 5, 9)
			b.emit(t, 100)
			b.rebuild(t, rebuild.Intact)
		})
	}
	must(t, b.Stop(1, 2, 3))
	b.turn(t, "edit", 0, 5, 9)
	b.rebuild(t, rebuild.Intact)
}

// Told by all ten, each kind of lie is reported, and leaves the disks as they were.
func TestTenHostileProcesses(t *testing.T) {
	t.Parallel()
	for how, want := range map[string]rebuild.Verdict{
		"edit": rebuild.Damaged, "drop": rebuild.Damaged, "reorder": rebuild.Damaged, "invent": rebuild.Damaged, "mixed": rebuild.Damaged,
		"bad-key": rebuild.Damaged, "truncate": rebuild.Open, "garbage": rebuild.Incomplete, "slow": rebuild.Incomplete,
	} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			b := &breach{Cluster: labtest.Up(t, breachedHost)}
			b.emit(t, 20)
			b.turn(t, how, cluster.All()...)
			b.rebuild(t, want)
			if want == rebuild.Open {
				b.rebuild(t, rebuild.Damaged, "--receipts", filepath.Join(b.Host(breachedHost), emitter.ReceiptsFile))
			}
			b.turn(t, "", cluster.All()...)
			must(t, b.WaitReady(t.Context(), cluster.All()...))
			b.rebuild(t, rebuild.Intact)
		})
	}
	t.Run("ack-and-drop", func(t *testing.T) {
		t.Parallel()
		b := &breach{Cluster: labtest.Up(t, breachedHost)}
		b.emit(t, 20)
		b.turn(t, "ack-and-drop", cluster.All()...)
		b.emit(t, 20)
		b.rebuild(t, rebuild.Damaged, "--receipts", filepath.Join(b.Host(breachedHost), emitter.ReceiptsFile))
	})
}
