package upgrade

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

// A fixture is an unpacked archive. testdata/write-fixture says what is in it.
type fixture struct {
	*testing.T
	dir string
}

// forEachRelease runs test on a copy of each release's archive.
func forEachRelease(t *testing.T, test func(f fixture)) {
	archives, err := filepath.Glob("testdata/*.tar.gz")
	if err != nil || len(archives) == 0 {
		t.Fatal("no archive was found:", err)
	}
	for _, archive := range archives {
		t.Run(strings.TrimSuffix(filepath.Base(archive), ".tar.gz"), func(t *testing.T) {
			t.Parallel()
			f := fixture{t, t.TempDir()}
			f.succeed(labtest.Run(t, nil, "tar", "--no-same-owner", "-xzf", archive, "-C", f.dir))
			test(f)
		})
	}
}

func (f fixture) path(parts ...string) string { return filepath.Join(f.dir, filepath.Join(parts...)) }

func (f fixture) must(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f fixture) read(path string) []byte {
	f.Helper()
	content, err := os.ReadFile(path)
	f.must(err)
	return content
}

func (f fixture) succeed(out labtest.Output) []byte {
	f.Helper()
	if out.Exit != 0 {
		f.Fatalf("exit code %d: %s", out.Exit, out.Stderr)
	}
	return out.Stdout
}

func (f fixture) shardwitness(args ...string) labtest.Output {
	return labtest.Run(f, nil, labtest.Programs(f).Shardwitness(), args...)
}

// list returns the paths that match a pattern, without its extension. There must be some.
func (f fixture) list(pattern string) (paths []string) {
	f.Helper()
	found, err := filepath.Glob(f.path(pattern))
	if err != nil || len(found) == 0 {
		f.Fatalf("nothing matches %s: %v", pattern, err)
	}
	for _, path := range found {
		paths = append(paths, strings.TrimSuffix(path, filepath.Ext(pattern)))
	}
	return paths
}

// cluster has the archive's own authority move the servers to free addresses, sign any further
// orders, and renew the investigator's grant.
func (f fixture) cluster(orders ...string) *cluster.Cluster {
	authority := "--authority=" + f.path("lab/authority")
	f.succeed(f.shardwitness("recall", authority, "--nothing-missed"))
	for _, n := range cluster.All() {
		f.succeed(f.shardwitness("move", authority, fmt.Sprint(n), labtest.FreeAddress(f)))
	}
	for _, order := range orders {
		f.succeed(f.shardwitness(order, authority, "--yes"))
	}
	f.must(os.WriteFile(f.path("lab/cluster.json"), f.read(f.path("lab/authority/cluster.json")), 0o644))
	c, err := cluster.Open(f.path("lab"))
	f.must(err)
	c.Programs = labtest.Programs(f)
	f.Cleanup(func() { f.must(c.Down()) })

	grant := f.succeed(f.shardwitness("grant", authority, "--hosts=*", "--days=1", f.path("lab/investigator/request.json")))
	f.must(os.WriteFile(f.path("grant.pem"), grant, 0o600))
	f.succeed(f.shardwitness("install", "--cluster", c.File(), "--identity", c.Investigator(), f.path("grant.pem")))
	return c
}

// An answer is what a rebuild says, less its wording and the fields that later releases add.
type answer struct {
	Verdict  string
	Findings []finding
	entries  []entry
}

type finding struct {
	Kind              string
	Life, First, Last uint64
}

type entry struct {
	Life, Seq         uint64
	Datetime, Message string
}

func (f fixture) parse(entries, report []byte) (a answer) {
	f.Helper()
	f.must(json.Unmarshal(report, &a))
	// Which shares are looked at depends on which servers answer first.
	a.Findings = slices.DeleteFunc(a.Findings, func(found finding) bool { return found.Kind == "rejected-share" })
	for line := range bytes.Lines(entries) {
		var e entry
		f.must(json.Unmarshal(line, &e))
		a.entries = append(a.entries, e)
	}
	return a
}

// ask runs a rebuild or a verification.
func (f fixture) ask(args ...string) answer {
	f.Helper()
	report := filepath.Join(f.TempDir(), "report.json")
	out := f.shardwitness(append(args, "--report", report)...)
	if out.Exit == 1 || out.Exit == 2 {
		f.Fatalf("%s: exit code %d: %s", args, out.Exit, out.Stderr)
	}
	return f.parse(out.Stdout, f.read(report))
}

func (f fixture) rebuild(c *cluster.Cluster, args ...string) answer {
	f.Helper()
	return f.ask(append([]string{"rebuild", "--cluster", c.File(), "--identity", c.Investigator(), "--patience", "5s"}, args...)...)
}

// rebuildApart is for unmarked entries that a purge, or too few servers, keep from being valid (R37). It checks that none
// is valid, and that findings of the given kind cover those that are exported apart. It returns the answer as if they were valid.
func (f fixture) rebuildApart(c *cluster.Cluster, host, kind string) answer {
	f.Helper()
	path := filepath.Join(f.TempDir(), "apart.jsonl")
	got := f.rebuild(c, host, "--apart", path)
	if len(got.entries) > 0 {
		f.Fatalf("%s has %d valid entries, and the findings %v", host, len(got.entries), got.Findings)
	}
	var withheld []byte
	for line := range bytes.Lines(f.read(path)) {
		if bytes.Contains(line, []byte("before the switch to agreement")) { // and not of a fork
			withheld = append(withheld, bytes.ReplaceAll(line, []byte(`"claimed_`), []byte(`"`))...)
		}
	}
	got.entries = f.parse(withheld, []byte("{}")).entries
	if len(got.entries) == 0 {
		return got
	}
	first, last := got.entries[0], got.entries[len(got.entries)-1]
	at := slices.Index(got.Findings, finding{Kind: kind, Life: 1, First: first.Seq, Last: last.Seq})
	if at < 0 {
		f.Fatalf("%s has the entries %d to %d apart, and the findings %v", host, first.Seq, last.Seq, got.Findings)
	}
	got.Findings = slices.Delete(got.Findings, at, at+1)
	return got
}

func (f fixture) isOf(release string) bool { return strings.HasSuffix(f.Name(), release) }

// expectAsRecorded compares an answer with the one in the files recorded.jsonl and recorded.json.
func (f fixture) expectAsRecorded(got answer, recorded string) {
	f.Helper()
	want := f.parse(f.read(recorded+".jsonl"), f.read(recorded+".json"))
	if got.Verdict != want.Verdict || !slices.Equal(got.Findings, want.Findings) || !slices.Equal(got.entries, want.entries) {
		f.Errorf("%s is %s with %d entries and the findings %v. It was %s with %d and %v.", filepath.Base(recorded),
			got.Verdict, len(got.entries), got.Findings, want.Verdict, len(want.entries), want.Findings)
	}
}
