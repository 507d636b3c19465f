package test

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
	"github.com/shardwitness/shardwitness/rebuild"
)

func TestRebuildAndVerifyCommands(t *testing.T) {
	t.Parallel()
	c, dir := labtest.Up(t, "web-1"), t.TempDir()
	evidence, reportFile := filepath.Join(dir, "evidence"), filepath.Join(dir, "report.json")
	expect := func(what string, out labtest.Output, exit int, stdout, message string) {
		t.Helper()
		if out.Exit != exit || string(out.Stdout) != stdout || !strings.Contains(string(out.Stderr), message) {
			t.Errorf("%s: exit %d with %q and %q, want %d with %q and %q", what, out.Exit, out.Stdout, out.Stderr, exit, stdout, message)
		}
	}
	verify := func(args ...string) labtest.Output {
		return labtest.Run(t, nil, labtest.Programs(t).Shardwitness(), append([]string{"verify", "--cluster", c.File(), evidence, "--format", "raw"}, args...)...)
	}
	if out := labtest.Emit(t, c, "web-1", strings.NewReader("a\nb\nc\n")); out.Exit != 0 {
		t.Fatalf("emit exited with %d: %s", out.Exit, out.Stderr)
	}
	expect("a range", labtest.Rebuild(t, c, "web-1", "--format", "raw", "--from", "2", "--to", "2"), 0, "b\n", "intact")
	expect("a range backwards", labtest.Rebuild(t, c, "web-1", "--from", "2", "--to", "1"), 2, "", "ends before it begins")
	expect("an unknown host", labtest.Rebuild(t, c, "web-2", "--evidence", evidence), 1, "", "seven servers or more hold nothing of it: check the name")
	if left, _ := os.ReadDir(dir); len(left) > 0 {
		t.Errorf("a rebuild that failed left %v", left)
	}

	// The host writes again, and then all ten servers go back to before that.
	must(t, c.Pause(0, 1, 2, 3, 4, 5, 6, 7, 8, 9))
	eachServer := func(do func(n int) error) {
		t.Helper()
		for n := range 10 {
			must(t, do(n))
		}
	}
	eachServer(func(n int) error { return c.Snapshot(n, "before") })
	eachServer(func(n int) error { return c.Resume(n) })
	if out := labtest.Emit(t, c, "web-1", strings.NewReader("d\ne\n")); out.Exit != 0 {
		t.Fatalf("emit exited with %d: %s", out.Exit, out.Stderr)
	}
	eachServer(func(n int) error { return c.Rollback(n, "before") })
	must(t, c.Up(t.Context()))
	const cut = "truncated: life 1, 4 to 5"
	expect("with receipts", labtest.Rebuild(t, c, "web-1", "--format", "raw", "--evidence", evidence,
		"--receipts", filepath.Join(c.Host("web-1"), "receipts.pem")), 4, "a\nb\nc\n", cut)
	eachServer(func(n int) error { return c.Stop(n) })
	expect("no servers", labtest.Rebuild(t, c, "web-1"), 3, "", "try again")
	expect("offline", verify("--report", reportFile), 4, "a\nb\nc\n", cut)

	var report rebuild.Report
	text, _ := os.ReadFile(reportFile)
	bundle, _ := os.ReadFile(evidence)
	sum := func(b []byte) string { s := sha256.Sum256(b); return hex.EncodeToString(s[:]) }
	if err := json.Unmarshal(text, &report); err != nil || report.Verdict != rebuild.Damaged || report.Entries != 3 ||
		report.Output.SHA256 != sum([]byte("a\nb\nc\n")) || report.EvidenceSHA256 != sum(bundle) {
		t.Errorf("the report is %s (%v)", text, err)
	}
	if info, err := os.Stat(evidence); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("others may read the evidence: %v, %v", info, err)
	}
	must(t, os.WriteFile(evidence, bytes.Replace(bundle, []byte("web-1"), []byte("web-2"), 1), 0o600))
	expect("changed evidence", verify(), 1, "", "does not pass")
}

// Whoever hands on the evidence for one entry hands on its whole epoch, and is told so.
func TestEvidenceSaysWhatItDiscloses(t *testing.T) {
	t.Parallel()
	c, dir := labtest.Up(t, "web-1"), t.TempDir()
	if out := labtest.Emit(t, c, "web-1", strings.NewReader(strings.Repeat("entry\n", 1200))); out.Exit != 0 {
		t.Fatalf("emit exited with %d: %s", out.Exit, out.Stderr)
	}
	evidence, page, folder := filepath.Join(dir, "evidence"), filepath.Join(dir, "report.html"), filepath.Join(dir, "case")
	oneEntry := []string{"--life", "1", "--from", "701", "--to", "701"}
	rebuilt := labtest.Rebuild(t, c, "web-1", append(oneEntry, "--evidence", evidence)...)
	verified := labtest.Run(t, nil, labtest.Programs(t).Shardwitness(), "verify", "--cluster", c.File(), evidence, "--report", page)
	intoFolder := labtest.Rebuild(t, c, "web-1", append(oneEntry, "--out", folder, "--keep-evidence")...)
	pageText, err := os.ReadFile(page)
	must(t, err)
	summaryText, err := os.ReadFile(filepath.Join(folder, "summary.html"))
	must(t, err)
	for what, text := range map[string][]byte{
		"rebuild": rebuilt.Stderr, "verify": verified.Stderr, "rebuild --out": intoFolder.Stderr, "the page": pageText, "the summary": summaryText,
	} {
		for _, want := range []string{"discloses 1,200 entries", "not only the 1 that", "between the numbers 1 and 1,200"} {
			if !bytes.Contains(text, []byte(want)) {
				t.Errorf("%s does not say %q: %.600s", what, want, text)
			}
		}
	}
	if want := "web-1 (life 1 only): intact"; !bytes.Contains(rebuilt.Stderr, []byte(want)) || !bytes.Contains(verified.Stderr, []byte(want)) {
		t.Errorf("want %q from both commands, got %q and %q", want, rebuilt.Stderr, verified.Stderr)
	}
	if out := labtest.Rebuild(t, c, "web-1"); bytes.Contains(out.Stderr, []byte("disclose")) {
		t.Errorf("without evidence nothing is disclosed, yet rebuild says %q", out.Stderr)
	}
}

// The verdict alone would explain neither of these.
func TestWarningsBesideTheVerdict(t *testing.T) {
	t.Parallel()
	c, evidence := labtest.Up(t, "web-1"), filepath.Join(t.TempDir(), "evidence")
	for _, ahead := range []time.Duration{365 * 24 * time.Hour, 0} {
		e, err := emitter.Open(t.Context(), emitter.Config{ClusterFile: c.File(), Identities: []string{c.Host("web-1")},
			Now: func() time.Time { return time.Now().Add(ahead) }})
		must(t, err)
		_, err = e.Hosts()[0].AppendWait(t.Context(), []byte("entry"))
		must(t, errors.Join(err, e.Close(t.Context())))
	}
	run := func(args ...string) labtest.Output {
		return labtest.Run(t, nil, labtest.Programs(t).Shardwitness(), args...)
	}
	const withheld, revoked = "WARNING: 1 entries that claim a time in this window were left out", "WARNING: the authority has revoked"
	expect := func(what string, out labtest.Output, warnings ...string) {
		t.Helper()
		exit := 0
		if slices.Contains(warnings, withheld) {
			exit = rebuild.Open.ExitCode()
		}
		for _, w := range []string{withheld, revoked} {
			if out.Exit != exit || strings.Contains(string(out.Stderr), w) != slices.Contains(warnings, w) {
				t.Errorf("%s: exit %d with %q, want %d with %q", what, out.Exit, out.Stderr, exit, warnings)
			}
		}
	}
	expect("the whole stream", labtest.Rebuild(t, c, "web-1"))
	until := time.Now().Add(time.Hour).Format(time.RFC3339)
	expect("a window", labtest.Rebuild(t, c, "web-1", "--until", until, "--evidence", evidence), withheld)
	expect("into a folder", labtest.Rebuild(t, c, "web-1", "--until", until, "--out", filepath.Join(t.TempDir(), "case")), withheld)
	expect("its evidence", run("verify", "--cluster", c.File(), evidence), withheld)
	authority := filepath.Join(filepath.Dir(c.File()), "authority")
	expect("revoking", run("revoke", "--authority", authority, "investigator", "investigator"))
	expect("after that", run("verify", "--cluster", filepath.Join(authority, "cluster.json"), evidence), withheld, revoked)
}
