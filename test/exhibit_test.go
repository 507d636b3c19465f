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

	"github.com/shardwitness/shardwitness/internal/investigate/exhibits"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

func sortedLines(texts ...[]byte) []string {
	return slices.Sorted(strings.Lines(string(slices.Concat(texts...))))
}

func TestFromASearchToAnExhibitThatIsCheckedOffline(t *testing.T) {
	t.Parallel()
	r := searchRig{t, labtest.Up(t, "db-1", "web-1")}
	r.emit("web-1", "private, and in another batch")
	r.emit("web-1", "before", "login from 203.0.113.66 <b>\xff\x1b[2J", "after")
	r.emit("db-1", slices.Concat([]string{"scp to 203.0.113.66"}, slices.Repeat([]string{"x"}, 10_500), []string{"203.0.113.66 left"})...)
	must(t, r.WaitReady(t.Context(), cluster.All()...))

	dir := t.TempDir()
	hits, file, report := filepath.Join(dir, "hits.jsonl"), filepath.Join(dir, "42.exhibit"), filepath.Join(dir, "report.json")
	run := func(exit int, args ...string) []byte {
		t.Helper()
		settings := []string{"SHARDWITNESS_CLUSTER=" + r.File(), "SHARDWITNESS_IDENTITY=" + r.Investigator(), r.Programs.Shardwitness()}
		out := labtest.Run(t, nil, "env", append(settings, args...)...)
		if out.Exit != exit {
			t.Fatalf("%q exits with %d, and not %d: %s", args, out.Exit, exit, out.Stderr)
		}
		return out.Stdout
	}
	found := run(0, "search", "-e", "203.0.113.66", "--format", "jsonl")
	must(t, os.WriteFile(hits, found, 0o600))
	run(1, "exhibit", "--out", file, "--lines", hits) // which would disclose thousands of other entries
	listed := run(0, "exhibit", "--out", file, "--max-extra=20000", "--case", "Karst <42>", "--lines", hits, "--format", "jsonl")
	extra := bytes.Count(listed, []byte("\n"))

	refused := filepath.Join(dir, "refused.exhibit")
	run(0, "exhibit", "--out", filepath.Join(dir, "allowed.exhibit"), "--lines", hits, fmt.Sprint("--max-extra=", extra))
	if again := run(1, "exhibit", "--out", refused, "--lines", hits, "--format", "jsonl", fmt.Sprint("--max-extra=", extra-1)); !bytes.Equal(again, listed) {
		t.Errorf("an exhibit that would disclose too much lists %q", again)
	}
	run(1, "exhibit", "--out", refused, "web-1/1:3", "web-1/1:5")
	run(1, "exhibit", "--out", refused, "web-1/2:1")
	run(1, "exhibit", "--out", refused, "web-2/1:1")
	run(2, "exhibit", "--out", refused, "web-1:3")
	run(2, "exhibit", "--out", hits, "--lines", hits)
	must(t, os.WriteFile(hits, bytes.ReplaceAll(found, []byte("scp to"), []byte("[redacted]")), 0o600))
	run(1, "exhibit", "--out", refused, "--lines", hits)
	must(t, r.Stop(0, 1, 2, 3))
	run(3, "exhibit", "--out", refused, "web-1/1:3", "--patience=1s")
	if _, err := os.Stat(refused); err == nil {
		t.Error("a command that failed has left an exhibit")
	}

	must(t, r.Down())
	found = bytes.ReplaceAll(found, []byte(`,"sealed_after_stop":true`), nil) // which a search says, and no entry
	if shown := run(0, "verify", file, "--report", report); len(sortedLines(found)) != 3 || !slices.Equal(sortedLines(shown), sortedLines(found)) {
		t.Errorf("the search found\n%s\nand the exhibit shows\n%s", found, shown)
	}
	if all := run(0, "verify", file, "--with-extra"); !slices.Equal(sortedLines(all), sortedLines(found, listed)) || bytes.Contains(all, []byte("private")) {
		t.Error("the exhibit discloses something else than was listed")
	}
	var got exhibits.Report
	text, err := os.ReadFile(report)
	must(t, err)
	must(t, json.Unmarshal(text, &got))
	if got.Verdict != "sealed and stored" || got.Case != "Karst <42>" || got.Entries != 3 || got.Extra != uint64(extra) || len(got.Hosts) != 2 {
		t.Errorf("the report is %s", text)
	}

	edited, err := os.ReadFile(file)
	must(t, err)
	must(t, os.WriteFile(file, bytes.Replace(edited, []byte("<42>"), []byte("<43>"), 1), 0o600))
	if shown := run(1, "verify", file); len(shown) > 0 {
		t.Errorf("an edited exhibit shows %s", shown)
	}
}
