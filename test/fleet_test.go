package test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/investigate/fleet"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
	"github.com/shardwitness/shardwitness/rebuild"
)

// A fleetRig is a cluster with hosts that are whole, have a gap, crashed, or are running.
type fleetRig struct {
	*testing.T
	c       *cluster.Cluster
	entries map[string]string // what a rebuild must give
}

func numbered(host string, first, last int) (lines string) {
	for i := first; i <= last; i++ {
		lines += fmt.Sprintf("%s says %d\n", host, i)
	}
	return lines
}

func (r fleetRig) emit(host string, first, last int) string {
	lines := numbered(host, first, last)
	if out := labtest.Emit(r, r.c, host, strings.NewReader(lines)); out.Exit != 0 {
		r.Fatalf("emit exited with %d: %s", out.Exit, out.Stderr)
	}
	return lines
}

func (r fleetRig) args(args ...string) []string {
	return append(args, "--cluster", r.c.File(), "--identity", r.c.Investigator())
}

func (r fleetRig) run(exit int, args ...string) []byte {
	r.Helper()
	out := labtest.Run(r, nil, r.c.Programs.Shardwitness(), r.args(args...)...)
	if out.Exit != exit {
		r.Fatalf("%s exited with %d, not %d: %s%s", args, out.Exit, exit, out.Stdout, out.Stderr)
	}
	return out.Stdout
}

func (r fleetRig) is(got, want string) {
	if r.Helper(); got != want {
		r.Errorf("\ngot  %s\nwant %s", got, want)
	}
}

func (r fleetRig) read(path ...string) []byte {
	r.Helper()
	b, err := os.ReadFile(filepath.Join(path...))
	must(r, err)
	return b
}

// offline does something to each server's disk while all are down.
func (r fleetRig) offline(do func(server int, snapshot string) error) {
	must(r, r.c.Down())
	for _, n := range cluster.All() {
		must(r, do(n, "before"))
	}
	must(r, r.c.Up(r.Context()))
}

func newFleetRig(t *testing.T) fleetRig {
	r := fleetRig{t, labtest.Up(t, "whole", "gap", "cut", "crashed", "running", "unused"), map[string]string{}}
	for _, host := range []string{"whole", "gap", "cut"} {
		r.entries[host] = r.emit(host, 1, 100)
	}
	r.offline(r.c.Snapshot)
	r.emit("gap", 101, 150)
	r.emit("cut", 101, 120)
	r.offline(r.c.Rollback) // all ten lose what was saved
	r.entries["gap"] += r.emit("gap", 151, 200)
	for _, host := range []string{"crashed", "running"} {
		e := newEmitRig(t, r.c, host)
		e.start()
		r.entries[host] = numbered(host, 1, 30)
		fmt.Fprint(e.stdin, r.entries[host])
		if e.untilSaved(30); host == "crashed" {
			must(r, e.cmd.Process.Kill())
			e.cmd.Wait()
			r.entries[host] += r.emit(host, 31, 40)
		}
	}
	return r
}

// neverSilent keeps the answers from depending on how long the test has taken. A later flag overrides it.
const neverSilent = "--silent-after=24h"

func (r fleetRig) hosts(exit int, flags ...string) (rows string) {
	r.Helper()
	var census struct {
		Lives []struct {
			rebuild.Head
			State  string
			Silent bool
		}
	}
	must(r, json.Unmarshal(r.run(exit, append([]string{"hosts", "--json", neverSilent}, flags...)...), &census))
	for _, l := range census.Lives {
		rows += fmt.Sprintf("%s/%d %d %s %t; ", l.Host, l.Life, l.LastSeq, l.State, l.Silent)
	}
	return rows
}

// sumUp gives the verdict, and the findings that decide it.
func (r fleetRig) sumUp(summary []byte) (s fleet.Summary, text string) {
	r.Helper()
	must(r, json.Unmarshal(summary, &s))
	text = fmt.Sprint(s.Verdict, " ", s.Entries)
	for _, report := range s.Reports {
		for _, f := range report.Findings {
			if f.Kind.Verdict() != rebuild.Intact {
				text += fmt.Sprintf("; %s %s %d-%d", report.Host, f.Kind, f.First, f.Last)
			}
		}
	}
	return s, text
}

func (r fleetRig) audit(exit int, flags ...string) string {
	r.Helper()
	_, text := r.sumUp(r.run(exit, append([]string{"audit", "--json", neverSilent}, flags...)...))
	return text
}

func (r fleetRig) checkListAndAudit() {
	r.Helper()
	r.is(r.hosts(0), "crashed/1 40 stopped false; cut/1 100 stopped false; gap/1 200 stopped false; running/1 30 running false; whole/1 100 stopped false; ")
	r.is(r.audit(4), "damaged 420; crashed open-end 31-0; gap gap 101-150")
}

func (r fleetRig) checkFolder(dir string) fleet.Summary {
	r.Helper()
	s, text := r.sumUp(r.read(dir, "summary.json"))
	r.is(text, "damaged 420; crashed open-end 31-0; cut truncated 101-120; gap gap 101-150; running open-end 31-0")
	page := r.read(dir, "summary.html")
	for _, report := range s.Reports {
		r.is(string(r.read(dir, "hosts", report.Host, "entries.raw")), r.entries[report.Host])
		out := labtest.Run(r, nil, r.c.Programs.Shardwitness(), "verify", "--cluster", r.c.File(), "--format", "raw", filepath.Join(dir, "hosts", report.Host, "evidence"))
		if out.Exit != report.Verdict.ExitCode() || string(out.Stdout) != r.entries[report.Host] || !bytes.Contains(page, []byte(report.EvidenceSHA256)) {
			r.Errorf("the evidence of %s differs from the summary: exit %d: %s", report.Host, out.Exit, out.Stderr)
		}
	}
	return s
}

func (r fleetRig) rebuildAll(dir string) []string {
	return []string{"rebuild", "--all", "--out", dir, "--format", "raw", "--keep-evidence", "--receipts", filepath.Join(r.c.Host("cut"), "receipts.pem")}
}

func TestFleet(t *testing.T) {
	t.Parallel()
	rig := newFleetRig(t)
	step := func(name string, do func(fleetRig)) {
		t.Run(name, func(t *testing.T) { do(fleetRig{t, rig.c, rig.entries}) })
	}
	step("hosts and audit open key shares only around a restart", fleetRig.listAndAudit)
	step("rebuild resumes after a kill", fleetRig.resume)
	step("too few servers", fleetRig.outage)
	for _, how := range []string{"mixed", "invent", "drop", "truncate", "garbage", "slow"} {
		step("three that tell "+how, func(r fleetRig) {
			must(r, r.c.StartHostile(rig.Context(), how, 0, 3, 8))
			r.checkListAndAudit()
			dir := r.TempDir()
			r.run(4, r.rebuildAll(dir)...)
			r.checkFolder(dir)
		})
	}
}

// epochsOf matches a server's log of a read that stays within the epochs which a host's first life has.
func (r fleetRig) epochsOf(host string) *regexp.Regexp {
	var census struct{ Lives []rebuild.Head }
	must(r, json.Unmarshal(r.run(0, "hosts", "--json", neverSilent), &census))
	head := census.Lives[slices.IndexFunc(census.Lives, func(h rebuild.Head) bool { return h.Host == host })]
	var epochs []string
	for epoch := range head.Epoch {
		epochs = append(epochs, fmt.Sprint(epoch+1))
	}
	return regexp.MustCompile(fmt.Sprintf(` host=%s life=1 first_epoch=(%[2]s) last_epoch=(%[2]s)\n`, host, strings.Join(epochs, "|")))
}

func (r fleetRig) listAndAudit() {
	r.run(0, "hosts", neverSilent, "--look-back=0")
	r.run(0, "hosts", neverSilent, "whole", "cut", "running")
	r.run(0, "audit", "whole", "cut")
	if slices.ContainsFunc(cluster.All(), func(n int) bool { return bytes.Contains(r.read(r.c.Log(n)), []byte("opening key shares")) }) {
		r.Error("a server was asked for key shares, although no restart was looked at")
	}
	r.checkListAndAudit()
	r.is(r.hosts(0, "--silent-after=1us"), "crashed/1 40 stopped true; cut/1 100 stopped true; gap/1 200 stopped true; running/1 30 silent true; whole/1 100 stopped true; ")
	r.is(r.audit(5, "running", "whole", "--silent-after=1us"), "open 130; running open-end 31-0")
	r.is(r.audit(0, "whole", "cut"), "unbroken 200")
	r.run(1, "audit", "whole", "unused")
	for command, want := range map[string]string{"hosts": "running", "audit": "life 1, 101 to 150"} {
		if table := labtest.Run(r, nil, r.c.Programs.Shardwitness(), r.args(command, neverSilent)...).Stdout; !bytes.Contains(table, []byte(want)) {
			r.Errorf("the table of %s lacks %q:\n%s", command, want, table)
		}
	}
	// One host has restarted, and only its notes show whether a log was rewritten meanwhile.
	// All its epochs lie near that. TestAnAuditOpensOnlyTheEpochsAroundARestart has a longer life.
	aroundRestart := r.epochsOf("crashed")
	opensAnother := func(line []byte) bool {
		return bytes.Contains(line, []byte("opening key shares")) && !aroundRestart.Match(line)
	}
	opened := func(n int) bool {
		return slices.ContainsFunc(slices.Collect(bytes.Lines(r.read(r.c.Log(n)))), opensAnother)
	}
	if slices.ContainsFunc(cluster.All(), opened) {
		r.Error("a server was asked for key shares")
	}
	if r.run(0, "rebuild", "whole"); !slices.ContainsFunc(cluster.All(), opened) {
		r.Error("the logs do not show it when key shares are opened")
	}
	// Only receipts, which are encrypted, show that no host was recording yet.
	r.is(r.audit(5, "--until", time.Now().Add(-time.Hour).Format(time.RFC3339)), "absent 0")
	r.is(r.audit(5, "whole", "gap", "--until", time.Now().Add(-time.Hour).Format(time.RFC3339)), "absent 0; gap absent 0-0; whole absent 0-0")
}

func (r fleetRig) resume() {
	dir := r.TempDir()
	args := append(r.rebuildAll(dir), "--jobs", "1")
	cmd := labtest.Command(r.Context(), r.c.Programs.Shardwitness(), r.args(args...)...)
	must(r, cmd.Start())
	running, noteEnd := context.WithCancel(r.Context())
	go func() {
		defer noteEnd()
		cmd.Wait()
	}()
	for deadline := time.Now().Add(time.Minute); running.Err() == nil; {
		if done, _ := os.ReadDir(filepath.Join(dir, "hosts")); len(done) >= 2 || time.Now().After(deadline) {
			cmd.Process.Kill() // which fails only if it has just ended
		}
		time.Sleep(100 * time.Microsecond)
	}
	done, err := os.ReadDir(filepath.Join(dir, "hosts"))
	must(r, err)
	if len(done) < 2 {
		r.Fatalf("only %d hosts were done before the kill", len(done))
	}
	must(r, os.Truncate(filepath.Join(dir, "hosts", done[0].Name(), "entries.raw"), 10))
	r.run(4, args...)
	if kept := r.checkFolder(dir).Kept; kept != len(done)-1 {
		r.Errorf("%d hosts were kept, of %d that were done and one of which was cut short", kept, len(done))
	}
	r.run(1, append(args, "--from", "2")...)
	r.checkFolder(dir)
}

func (r fleetRig) outage() {
	dir, down := r.TempDir(), []int{1, 2, 5, 6}
	must(r, r.c.Stop(down...))
	if rows := r.hosts(3); strings.Count(rows, ";") != len(r.entries) {
		r.Errorf("six servers showed only %s", rows)
	}
	r.run(3, "audit")
	r.run(3, r.rebuildAll(dir)...)
	if s, _ := r.sumUp(r.read(dir, "summary.json")); !s.Unlisted || s.Tally[rebuild.Incomplete] != len(r.entries) {
		r.Errorf("the summary is too sure: %+v", s)
	}
	must(r, errors.Join(r.c.Start(r.Context(), down...), r.c.WaitReady(r.Context(), down...)))
	r.run(4, r.rebuildAll(dir)...)
	r.checkFolder(dir)
}
