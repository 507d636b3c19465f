//go:build integration

package verifier

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode"

	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

const intact, refused, incomplete, damaged, open = 0, 1, 3, 4, 5

// A docket gathers the bundles of one cluster, and the exit code that each must give.
type docket struct {
	t       *testing.T
	c       *cluster.Cluster
	dir     string
	bundles []string
	exits   []int
}

func newDocket(t *testing.T, hosts ...string) *docket {
	return &docket{t: t, c: labtest.Up(t, hosts...), dir: t.TempDir()}
}

// emit runs the emitter once, to a clean stop.
func (d *docket) emit(host, text string) {
	d.t.Helper()
	if out := labtest.Emit(d.t, d.c, host, strings.NewReader(text)); out.Exit != 0 {
		d.t.Fatalf("emit: exit %d\n%s", out.Exit, out.Stderr)
	}
}

// lines returns n entries, of which some are not text, and some need escaping in JSON.
func lines(n int) string {
	var b strings.Builder
	for i := range n {
		fmt.Fprintf(&b, "%d <é\u2028> \"%s\" %s\n", i, strings.Repeat("x", i%700), []byte{byte(i) | 0x10})
	}
	return b.String()
}

// everyRune returns entries that hold all of Unicode between them.
func everyRune() string {
	var b strings.Builder
	for r := range unicode.MaxRune + 1 {
		if b.WriteRune(r); r%1000 == 0 || r == unicode.MaxRune {
			b.WriteByte('\n')
		}
	}
	return b.String()
}

// rebuild adds a bundle, which must give the same exit code as the rebuild.
func (d *docket) rebuild(name, host string, flags ...string) labtest.Output {
	d.t.Helper()
	file := filepath.Join(d.dir, name)
	out := labtest.Rebuild(d.t, d.c, host, append(flags, "--evidence", file)...)
	if _, err := os.Stat(file); err != nil {
		d.t.Fatalf("%s: exit %d, and no bundle\n%s", name, out.Exit, out.Stderr)
	}
	d.bundles, d.exits = append(d.bundles, file), append(d.exits, out.Exit)
	return out
}

// expect is rebuild, where the verdict is known beforehand.
func (d *docket) expect(exit int, name, host string, flags ...string) labtest.Output {
	d.t.Helper()
	out := d.rebuild(name, host, flags...)
	if out.Exit != exit {
		d.t.Errorf("%s: exit %d, want %d\n%s", name, out.Exit, exit, out.Stderr)
	}
	return out
}

func (d *docket) receipts(host string) string {
	return "--receipts=" + filepath.Join(d.c.Host(host), "receipts.pem")
}

func (d *docket) compare(kinds ...string) {
	d.t.Helper()
	got, err := Compare(d.t.Context(), d.c.Programs.Shardwitness(), d.c.File(), d.bundles...)
	must(d.t, err)
	for i, exit := range got.Exits {
		if exit != d.exits[i] {
			d.t.Errorf("%s: both verifiers exit %d, want %d", filepath.Base(d.bundles[i]), exit, d.exits[i])
		}
	}
	for _, kind := range kinds {
		if got.Kinds[kind] == 0 {
			d.t.Errorf("no bundle had a finding of kind %s: %v", kind, got.Kinds)
		}
	}
}

// crash kills an emitter once it has saved something.
func (d *docket) crash(host string) {
	cmd := labtest.Command(d.t.Context(), d.c.Programs.Shardwitness(), "emit", "--cluster", d.c.File(), "--identity", d.c.Host(host))
	stdin, err := cmd.StdinPipe()
	must(d.t, err)
	must(d.t, cmd.Start())
	defer cmd.Wait()
	defer cmd.Process.Kill()
	_, err = stdin.Write([]byte(lines(20)))
	must(d.t, err)
	for deadline := time.Now().Add(time.Minute); len(labtest.Rebuild(d.t, d.c, host).Stdout) == 0; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			d.t.Fatal("the emitter saved nothing")
		}
	}
}

func TestHonestServers(t *testing.T) {
	t.Parallel()
	d := newDocket(t, "web", "crashed", "flooded", "unicode")
	for range 3 {
		d.emit("web", lines(600))
	}
	d.expect(intact, "receipts", "web", d.receipts("web"))
	d.expect(intact, "numbers", "web", "--from=550", "--to=1250")
	d.expect(intact, "one", "web", "--from=601", "--to=601")
	d.expect(intact, "beyond", "web", "--from=5000")
	rows := bytes.Split(d.expect(intact, "whole", "web").Stdout, []byte("\n"))
	at := func(seq int) string {
		var row struct{ Datetime string }
		must(t, json.Unmarshal(rows[seq-1], &row))
		return row.Datetime
	}
	d.expect(intact, "times", "web", "--since", at(300), "--until", at(1300))
	d.expect(intact, "since", "web", "--since", at(1201))
	d.expect(intact, "both", "web", "--until", at(900), "--from=700")

	d.crash("crashed")
	d.expect(open, "killed", "crashed")
	d.emit("crashed", lines(10))
	d.expect(open, "restarted", "crashed", d.receipts("crashed"))

	flood := "before\n" + strings.Repeat("x", 1<<20+1) + "\n" + strings.Repeat("y", 1<<20) + "\n"
	if out := labtest.Emit(d.t, d.c, "flooded", strings.NewReader(flood)); out.Exit != 65 {
		d.t.Fatalf("emit: exit %d\n%s", out.Exit, out.Stderr)
	}
	d.expect(intact, "refusal", "flooded")

	d.emit("unicode", everyRune())
	d.expect(intact, "every-rune", "unicode")
	d.expect(intact, "every-rune-again", "unicode") // of two in a row, one at least is compared as JSON lines

	must(t, os.RemoveAll(d.c.Host("web")))
	must(t, d.c.Enroll(t.Context(), "web"))
	d.emit("web", lines(30))
	d.expect(intact, "second-life", "web", d.receipts("web"))

	must(t, d.c.Stop(0, 1, 2))
	d.expect(intact, "seven-servers", "web")
	must(t, d.c.Stop(3))
	d.expect(incomplete, "six-servers", "web")
	must(t, d.c.Stop(4, 5, 6))
	d.expect(incomplete, "three-servers", "web", d.receipts("web"))
	d.compare("open-end", "refused", "new-life", "unavailable")
}

func TestHostileServers(t *testing.T) {
	t.Parallel()
	// Against ten of the later kinds a rebuild can wait until it gives up, so they run side by side.
	for _, kinds := range [][]string{{"edit", "drop", "reorder", "invent", "truncate", "bad-key", "ack-and-drop"}, {"garbage"}, {"slow"}, {"mixed"}} {
		t.Run(kinds[0], func(t *testing.T) {
			t.Parallel()
			d := newDocket(t, "web")
			for range 3 {
				d.emit("web", lines(300))
			}
			must(t, d.c.WaitReady(t.Context(), cluster.All()...))
			for _, how := range kinds {
				must(t, d.c.StartHostile(t.Context(), how, 0, 4, 7))
				d.expect(intact, "three-"+how, "web")
			}
			for _, how := range kinds {
				must(t, d.c.StartHostile(t.Context(), how, cluster.All()...))
				if how == "ack-and-drop" {
					d.emit("web", lines(10))
				}
				if out := d.rebuild("ten-"+how, "web", d.receipts("web")); out.Exit != damaged && out.Exit != incomplete {
					t.Errorf("ten-%s: exit %d\n%s", how, out.Exit, out.Stderr)
				}
			}
			d.compare()
		})
	}
}

// records splits a bundle into its first line and its records.
func records(bundle []byte) [][]byte {
	parts := [][]byte{bundle[:bytes.IndexByte(bundle, '\n')+1]}
	for rest := bundle[len(parts[0]):]; len(rest) > 0; {
		n := 5 + int(binary.BigEndian.Uint32(rest[1:])) + 64
		parts, rest = append(parts, rest[:n]), rest[n:]
	}
	return parts
}

func TestChangedBundles(t *testing.T) {
	t.Parallel()
	d := newDocket(t, "web")
	d.emit("web", lines(20))
	d.emit("web", lines(20))
	entries := d.expect(intact, "whole", "web").Stdout
	whole, err := os.ReadFile(d.bundles[0])
	must(t, err)

	// The second verifier, as a user runs it.
	verify := func(clusterFile string, flags ...string) labtest.Output {
		args := append([]string{"-B", program + "/verify.py", "--cluster", clusterFile, d.bundles[0]}, flags...)
		return labtest.Run(t, nil, "/usr/bin/python3", args...)
	}
	if out := verify(d.c.File()); out.Exit != intact || !bytes.Equal(out.Stdout, entries) {
		t.Errorf("exit %d, with %q\n%s", out.Exit, out.Stdout, out.Stderr)
	}
	if out := verify("../../testdata/cluster.json"); out.Exit != refused || !bytes.Contains(out.Stderr, []byte("another cluster")) {
		t.Errorf("under another cluster's file: exit %d\n%s", out.Exit, out.Stderr)
	}
	if out := verify(d.c.File(), "--format=csv"); out.Exit != 2 {
		t.Errorf("bad usage: exit %d", out.Exit)
	}

	add := func(name string, parts ...[]byte) {
		file := filepath.Join(d.dir, name)
		must(t, os.WriteFile(file, slices.Concat(parts...), 0o600))
		d.bundles, d.exits = append(d.bundles, file), append(d.exits, refused)
	}
	parts, random := records(whole), rand.New(rand.NewPCG(1, 2))
	add("lengthened", whole, []byte{0})
	for i, part := range parts {
		before, after := slices.Concat(parts[:i]...), slices.Concat(parts[i+1:]...)
		add(fmt.Sprint("cut-before-", i), before)
		add(fmt.Sprint("cut-in-", i), before, part[:random.IntN(len(part))])
		add(fmt.Sprint("without-", i), before, after)
		add(fmt.Sprint("twice-", i), before, part, part, after)
		if i > 0 {
			add(fmt.Sprint("swapped-", i), slices.Concat(parts[:i-1]...), part, parts[i-1], after)
		}
		for j, at := range []int{0, 4, random.IntN(len(part)), len(part) - 1} {
			add(fmt.Sprint("flipped-", i, "-", j), before, part[:at], []byte{part[at] ^ 1}, part[at+1:], after)
		}
	}
	d.compare()
}

func TestTheSecondVerifiersReportOverwritesNothing(t *testing.T) {
	t.Parallel()
	d := newDocket(t, "web")
	d.emit("web", lines(20))
	d.expect(intact, "whole", "web")

	entries, warnings := filepath.Join(d.dir, "entries"), filepath.Join(d.dir, "warnings")
	const script = `/usr/bin/python3 -B "$1" "$2" --cluster "$3" --report "$4" >"$5" 2>"$6"`
	for _, report := range []string{entries, warnings, "/dev/stdout", d.bundles[0], d.c.File()} {
		out := labtest.Run(t, nil, "sh", "-c", script, "sh", program+"/verify.py", d.bundles[0], d.c.File(), report, entries, warnings)
		said, err := os.ReadFile(warnings)
		must(t, err)
		if out.Exit != 2 || !bytes.Contains(said, []byte("choose another name")) {
			t.Errorf("with a report to %s, the exit code is %d: %s", report, out.Exit, said)
		}
	}
	d.compare()
}

// The investigator has the file of an authority that has forgotten a purge (R34).
func TestBundlesFromAnotherBranch(t *testing.T) {
	t.Parallel()
	d := newDocket(t, "web-1", "db-1")
	d.emit("web-1", "kept\n")
	d.emit("web-1", "purged\n")
	d.emit("db-1", "untouched\n")
	run := func(args ...string) {
		t.Helper()
		if out := labtest.Run(t, nil, d.c.Programs.Shardwitness(), args...); out.Exit != 0 {
			t.Fatalf("%v: exit %d\n%s", args, out.Exit, out.Stderr)
		}
	}
	current := filepath.Join(d.c.Authority(), "cluster.json")
	run("revoke", "--authority", d.c.Authority(), "host", "web-1")
	run("purge", "--authority", d.c.Authority(), "web-1", "--life", "1", "--from-epoch", "2", "--yes")
	run("publish", "--cluster", current, "--identity", d.c.Investigator(), "--timeout", "3m")
	must(t, os.WriteFile(current, d.c.Trust.Marshal(), 0o600))
	run("retain", "--authority", d.c.Authority(), "365", "--yes")

	d.expect(damaged, "purged", "web-1", "--cluster", current)
	d.expect(incomplete, "untouched", "db-1", "--cluster", current)
	d.compare("purged", "unavailable")
}

func TestExhibits(t *testing.T) {
	t.Parallel()
	d := newDocket(t, "db", "web")
	for _, host := range []string{"db", "web", "web"} {
		d.emit(host, lines(900))
	}
	must(t, d.c.WaitReady(t.Context(), cluster.All()...))
	file := filepath.Join(d.dir, "exhibit")
	out := labtest.Run(t, nil, d.c.Programs.Shardwitness(), "exhibit", "--cluster", d.c.File(), "--identity", d.c.Investigator(),
		"--out", file, "--max-extra=2700", "--case", `"é" <42>`, "web/1:1", "web/1:200", "web/1:900", "web/1:901", "db/1:899")
	whole, err := os.ReadFile(file)
	if err != nil {
		t.Fatalf("exit %d: %s", out.Exit, out.Stderr)
	}
	must(t, os.WriteFile(file+"-edited", bytes.Replace(whole, []byte("<42>"), []byte("<43>"), 1), 0o600))
	must(t, os.WriteFile(file+"-cut", whole[:len(whole)/2], 0o600))
	d.bundles, d.exits = []string{file, file + "-edited", file + "-cut"}, []int{0, refused, refused}
	d.compare()
}
