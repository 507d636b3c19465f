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

	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

// salvaged runs 'salvage' on a host's folder, and returns its entries as "number:text".
func salvaged(t *testing.T, c *cluster.Cluster, host string, exit int) (entries []string, said string) {
	t.Helper()
	out := runAsInvestigator(t, c, "salvage", filepath.Join(host, "spool"))
	if out.Exit != exit {
		t.Fatalf("salvage exited with %d, not %d:\n%s", out.Exit, exit, out.Stderr)
	}
	for line := range bytes.Lines(out.Stdout) {
		var entry map[string]any
		must(t, json.Unmarshal(line, &entry))
		if _, hasMessage := entry["message"]; hasMessage || entry["valid"] != false {
			t.Errorf("this could pass for a valid entry: %s", line)
		}
		if entry["source"] != "stdin" {
			t.Errorf("this lacks its source: %s", line)
		}
		entries = append(entries, fmt.Sprint(entry["seq"], ":", entry["claimed_message"]))
	}
	return entries, string(out.Stderr)
}

func signAndPublish(t *testing.T, c *cluster.Cluster, args ...string) {
	t.Helper()
	publish := []string{"publish", "--cluster", fileOf(c.Authority()), "--identity", c.Investigator(), "--timeout", "1m"}
	for _, command := range [][]string{append(args, "--authority", c.Authority()), publish} {
		if out := labtest.Run(t, nil, c.Programs.Shardwitness(), command...); out.Exit != 0 {
			t.Fatalf("%s exited with %d: %s", command[0], out.Exit, out.Stderr)
		}
	}
}

// P4. An intruder cuts a host off, so the record of the break-in is sealed and not saved. The host is then revoked.
func TestWhatARevokedHostHadSealedIsSalvaged(t *testing.T) {
	t.Parallel()
	c := labtest.Up(t, "web-1")
	emitText(t, c, "web-1", "all is well\n")
	must(t, c.Down())
	if out := labtest.Emit(t, c, "web-1", strings.NewReader("the break-in\nits sequel\n"), "--timeout", "1s"); out.Exit != 75 {
		t.Fatalf("emit exited with %d: %s", out.Exit, out.Stderr)
	}
	if _, said := salvaged(t, c, c.Host("web-1"), 3); !strings.Contains(said, "to 3: not opened, since fewer than four") {
		t.Errorf("with no server up, it says:\n%s", said)
	}
	must(t, c.Up(t.Context()))
	signAndPublish(t, c, "revoke", "host", "web-1")
	if out := labtest.Emit(t, c, "web-1", strings.NewReader(""), "--timeout", "5s"); out.Exit == 0 {
		t.Fatal("the revoked host has saved its spool")
	}

	// Any four honest servers will do.
	must(t, c.Stop(0, 1, 2, 3, 4, 5))
	must(t, c.StartHostile(t.Context(), "garbage", 0, 1, 2))
	entries, _ := salvaged(t, c, c.Host("web-1"), 0)
	if !slices.Contains(entries, "2:the break-in") || !slices.Contains(entries, "3:its sequel") {
		t.Errorf("it gives %q", entries)
	}
	must(t, c.Stop(0, 1, 2))
	must(t, c.Up(t.Context()))
	if out := labtest.Rebuild(t, c, "web-1", "--format", "raw"); string(out.Stdout) != "all is well\n" {
		t.Errorf("after that, a rebuild gives %q", out.Stdout)
	}

	signAndPublish(t, c, "purge", "web-1", "--life", "1", "--from-epoch", "1", "--yes")
	if entries, said := salvaged(t, c, c.Host("web-1"), 0); len(entries) > 0 || !strings.Contains(said, "cut or purged") {
		t.Errorf("after a purge it gives %q, and says:\n%s", entries, said)
	}
}

// Of two copies of a host, one stops with entries that can never be saved (R7).
func TestWhatACloneHadSealedIsSalvaged(t *testing.T) {
	t.Parallel()
	c := labtest.Up(t, "web-1")
	emitText(t, c, "web-1", "before\n")
	clone := filepath.Join(t.TempDir(), "clone")
	must(t, os.CopyFS(clone, os.DirFS(c.Host("web-1"))))
	must(t, filepath.WalkDir(clone, func(name string, _ os.DirEntry, _ error) error { return os.Chmod(name, 0o700) }))

	must(t, c.Down())
	emitAsClone := func(lines string) int {
		return labtest.Run(t, strings.NewReader(lines), c.Programs.Shardwitness(), "emit", "--cluster", c.File(), "--identity", clone, "--timeout", "2s").Exit
	}
	emitAsClone("of the clone\n")
	must(t, c.Up(t.Context()))
	emitText(t, c, "web-1", "of the original\n")
	if emitAsClone("") == 0 {
		t.Fatal("both copies have saved")
	}
	if entries, _ := salvaged(t, c, clone, 0); !slices.Contains(entries, "2:of the clone") {
		t.Errorf("it gives %q", entries)
	}
}
