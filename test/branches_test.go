package test

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shardwitness/shardwitness/internal/authority"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
	"github.com/shardwitness/shardwitness/rebuild"
)

// A forgetfulRig is a cluster whose authority has a backup from its first day (R34).
type forgetfulRig struct {
	*testing.T
	c      *cluster.Cluster
	backup string // the authority, as it is once it has been restored
}

func newForgetfulRig(t *testing.T, hosts ...string) forgetfulRig {
	r := forgetfulRig{T: t, c: labtest.Up(t, hosts...), backup: filepath.Join(t.TempDir(), "authority")}
	r.exits(0, "cp", "-a", r.c.Authority(), r.backup)
	return r
}

func fileOf(authorityDir string) string { return filepath.Join(authorityDir, authority.ClusterFile) }

func (r forgetfulRig) exits(want int, program string, args ...string) labtest.Output {
	r.Helper()
	out := labtest.Run(r, nil, program, args...)
	if out.Exit != want {
		r.Fatalf("%v: exit %d, want %d\n%s", args, out.Exit, want, out.Stderr)
	}
	return out
}

func (r forgetfulRig) sign(authorityDir string, args ...string) {
	r.Helper()
	r.exits(0, r.c.Programs.Shardwitness(), append(args, "--authority", authorityDir)...)
}

// ask runs an investigator's command with an authority's file.
func (r forgetfulRig) ask(want int, authorityDir string, args ...string) labtest.Output {
	r.Helper()
	args = append(args, "--cluster", fileOf(authorityDir), "--identity", r.c.Investigator())
	return r.exits(want, r.c.Programs.Shardwitness(), args...)
}

func (r forgetfulRig) emit(authorityDir, host, line string) {
	r.Helper()
	out := labtest.Emit(r, r.c, host, strings.NewReader(line+"\n"), "--cluster", fileOf(authorityDir))
	if out.Exit != 0 {
		r.Fatalf("emit: exit %d\n%s", out.Exit, out.Stderr)
	}
}

// makeHigherBranch has the restored authority sign three versions.
func (r forgetfulRig) makeHigherBranch() {
	for _, rate := range []string{"2MiB", "3MiB", "4MiB"} {
		r.sign(r.backup, "allowance", "set", "web-1", "--rate", rate)
	}
}

// rekeyServer9 returns the identity that the server had before.
func (r forgetfulRig) rekeyServer9() *identity.Identity {
	retired, err := identity.Load(r.c.Identity(9))
	must(r, err)
	must(r, r.c.Stop(9))
	made := r.exits(0, r.c.Programs.Shardwitness(), "keygen", "server", retired.Name, "--rekey", "--identity", r.c.Identity(9))
	request := filepath.Join(r.TempDir(), "request.json")
	must(r, os.WriteFile(request, made.Stdout, 0o600))
	r.sign(r.c.Authority(), "rekey", "9", request)
	r.exits(0, "cp", fileOf(r.c.Authority()), r.c.File())
	must(r, r.c.Start(r.Context(), 9))
	r.ask(0, r.c.Authority(), "publish", "--timeout", "3m")
	return retired
}

// epochsOpenedBy counts the epochs of web-1 whose key share for server 9 a key can open.
func (r forgetfulRig) epochsOpenedBy(client *wire.Client, thief *identity.Identity) (opened, all int) {
	question := &wire.Fetch{Stream: chain.Stream{Host: "web-1", Life: 1}, Epochs: chain.Everything, Indexes: chain.Everything, Want: wire.Checkpoints}
	for server := range 4 { // one of any four has each saved epoch
		must(r, client.Ask(r.Context(), server, question, func(f wire.Frame) error {
			var held wire.HeldCheckpoint
			must(r, f.Decode(&held))
			checkpoint, err := chain.ParseCheckpoint(held.Checkpoint)
			must(r, err)
			all++
			if _, _, err := checkpoint.Unwrap(9, thief.Keys[0].Unwrap); err == nil {
				opened++
			}
			return nil
		}))
	}
	return opened, all
}

func (r forgetfulRig) expectOtherBranches(server int, want string) {
	r.Helper()
	response, err := http.Get("http://" + r.c.MetricsAddress(server) + "/metrics")
	must(r, err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	must(r, err)
	if !strings.Contains(string(metrics), "\nshardwitness_server_other_branches "+want+"\n") {
		r.Errorf("server %d does not report %s other branches", server, want)
	}
}

// The re-keyed server is one of the seven that are left, and the backup's file has its old key.
func TestAFileFromBeforeARekeyingIsEnough(t *testing.T) {
	t.Parallel()
	r := newForgetfulRig(t, "web-1")
	r.rekeyServer9()
	r.emit(r.c.Authority(), "web-1", "after the re-keying")
	must(t, r.c.WaitReady(t.Context(), cluster.All()...))
	must(t, r.c.Stop(0, 1, 2))
	for range 10 { // which server answers first is chance
		r.ask(0, r.backup, "rebuild", "web-1")
		r.ask(0, r.backup, "audit")
		r.ask(0, r.backup, "hosts")
	}
}

func TestARestoredAuthorityDoesNotTakeARekeyingBack(t *testing.T) {
	t.Parallel()
	r := newForgetfulRig(t, "web-1")
	stolen := r.rekeyServer9()
	r.emit(r.c.Authority(), "web-1", "after the re-keying")

	// Its file reaches every server, and the host's disk.
	r.makeHigherBranch()
	forgetful, err := os.ReadFile(fileOf(r.backup))
	must(t, err)
	client, err := r.c.Client()
	must(t, err)
	defer client.Close()
	for server := range cluster.All() {
		if err := client.Ask(t.Context(), server, &wire.ClusterFile{File: forgetful}, nil); err == nil {
			t.Errorf("server %d has taken the file", server)
		}
	}
	r.emit(r.backup, "web-1", "after the restore")
	if opened, all := r.epochsOpenedBy(client, stolen); opened > 0 || all == 0 {
		t.Fatalf("the retired key opens %d of %d checkpoints", opened, all)
	}
	r.expectOtherBranches(0, "1")

	join := []string{"join", fileOf(r.c.Authority()), "--yes"}
	r.exits(1, r.c.Programs.Shardwitness(), append(join, "--authority", r.backup)...)
	inForce, err := identity.LoadCluster(fileOf(r.c.Authority()))
	must(t, err)
	r.sign(r.backup, append(join, "--servers-have", inForce.Digest().Short().String())...)
	r.ask(0, r.backup, "publish", "--timeout", "3m")
	r.expectOtherBranches(0, "0")
	r.emit(r.backup, "web-1", "after the join")
	if opened, all := r.epochsOpenedBy(client, stolen); opened > 0 {
		t.Errorf("after the join, the retired key opens %d of %d checkpoints", opened, all)
	}
	rebuilt := r.ask(0, r.backup, "rebuild", "web-1", "--format", "raw")
	if string(rebuilt.Stdout) != "after the re-keying\nafter the restore\nafter the join\n" {
		t.Errorf("rebuilt %q", rebuilt.Stdout)
	}
}

func TestARestoredAuthorityDoesNotHideAPurge(t *testing.T) {
	t.Parallel()
	r := newForgetfulRig(t, "web-1", "db-1")
	r.emit(r.c.Authority(), "web-1", "kept")
	r.emit(r.c.Authority(), "web-1", "purged")
	r.emit(r.c.Authority(), "db-1", "untouched")
	purgeWeb1(t, r.c)
	r.makeHigherBranch()

	evidence := filepath.Join(t.TempDir(), "evidence")
	out := r.ask(4, r.backup, "rebuild", "web-1", "--format", "raw", "--evidence", evidence)
	if string(out.Stdout) != "kept\n" || !strings.Contains(string(out.Stderr), "purged: life 1, from 2") {
		t.Errorf("%s%s", out.Stdout, out.Stderr)
	}
	r.exits(4, r.c.Programs.Shardwitness(), "verify", "--cluster", fileOf(r.backup), evidence)
	r.ask(4, r.backup, "audit", "web-1")

	// Nothing else is called whole either, until the branches are joined.
	out = r.ask(3, r.backup, "rebuild", "db-1", "--format", "raw")
	if string(out.Stdout) != "untouched\n" || !strings.Contains(string(out.Stderr), "another branch") {
		t.Errorf("%s%s", out.Stdout, out.Stderr)
	}
	out = r.ask(3, r.backup, "hosts", "--json")
	if !strings.Contains(string(out.Stdout), `"purged_from_epoch": 2`) || !strings.Contains(string(out.Stderr), "another branch") {
		t.Errorf("%s%s", out.Stdout, out.Stderr)
	}
	r.sign(r.backup, "join", fileOf(r.c.Authority()), "--yes")
	r.ask(0, r.backup, "rebuild", "db-1")
	r.ask(4, r.backup, "rebuild", "web-1")
}

// Without a purge the servers do not hang up, so only their statements tell of the file.
func TestARebuildFetchesANewerFileThatAStatementNames(t *testing.T) {
	t.Parallel()
	r := newForgetfulRig(t, "web-1")
	r.emit(r.c.Authority(), "web-1", "entry")
	investigator, err := rebuild.Connect(r.c.File(), r.c.Investigator())
	must(t, err)
	defer investigator.Close()
	for _, rate := range []string{"2MiB", "3MiB", "4MiB"} {
		report, err := investigator.Rebuild(t.Context(), rebuild.Request{Host: "web-1"}, func(rebuild.Entry) error { return nil })
		must(t, err)
		if report.Verdict != rebuild.Intact {
			t.Fatalf("it is %s: %+v", report.Verdict, report.Findings)
		}
		r.sign(r.c.Authority(), "allowance", "set", "web-1", "--rate", rate)
		r.ask(0, r.c.Authority(), "publish", "--timeout", "3m")
	}
}

func TestAJoinDoesNotPurgeWhatTheOtherBranchHolds(t *testing.T) {
	t.Parallel()
	r := newForgetfulRig(t, "web-1")
	r.emit(r.c.Authority(), "web-1", "first")
	r.emit(r.c.Authority(), "web-1", "second")
	r.sign(r.c.Authority(), "hold", "case-1", "--hosts", "web-*", "--yes")
	r.ask(0, r.c.Authority(), "publish", "--timeout", "3m")

	purge := []string{"purge", "web-1", "--life", "1", "--from-epoch", "2", "--yes"}
	r.sign(r.backup, "recall", "--nothing-missed") // as after an image of the whole disk was put back
	r.sign(r.backup, "revoke", "host", "web-1")
	r.sign(r.backup, purge...)
	r.sign(r.backup, "join", fileOf(r.c.Authority()), "--yes")
	r.ask(0, r.backup, "publish", "--timeout", "3m")

	// Nothing shows whether some servers had the order, so the end is not called intact.
	evidence := filepath.Join(t.TempDir(), "evidence")
	out := r.ask(4, r.backup, "rebuild", "web-1", "--format", "raw", "--evidence", evidence)
	if string(out.Stdout) != "first\nsecond\n" || !strings.Contains(string(out.Stderr), "suspended") {
		t.Errorf("under the hold: %s%s", out.Stdout, out.Stderr)
	}
	r.exits(4, r.c.Programs.Shardwitness(), "verify", "--cluster", fileOf(r.backup), evidence)

	r.sign(r.backup, "release", "case-1", "--yes")
	r.sign(r.backup, "recall", "--all-holds-placed")
	r.sign(r.backup, purge...)
	r.ask(0, r.backup, "publish", "--timeout", "3m")
	if out := r.ask(4, r.backup, "rebuild", "web-1", "--format", "raw"); string(out.Stdout) != "first\n" {
		t.Errorf("after the release: %s%s", out.Stdout, out.Stderr)
	}
}

// The servers have carried the order out, and the hold comes too late.
func TestASuspendedPurgeStillExplainsWhatItTook(t *testing.T) {
	t.Parallel()
	r := newForgetfulRig(t, "web-1", "db-1")
	r.emit(r.c.Authority(), "web-1", "kept")
	r.emit(r.c.Authority(), "web-1", "purged")
	purgeWeb1(t, r.c)
	r.sign(r.backup, "hold", "case-1", "--hosts", "web-*", "--yes")
	r.sign(r.backup, "join", fileOf(r.c.Authority()), "--yes")
	r.ask(0, r.backup, "publish", "--timeout", "3m")
	r.ask(0, r.backup, "status", "--wait", "3m")

	out := r.ask(4, r.backup, "rebuild", "web-1", "--format", "raw")
	if !strings.HasPrefix(string(out.Stdout), "kept\n") || !strings.Contains(string(out.Stderr), "purged: life 1") {
		t.Errorf("%s%s", out.Stdout, out.Stderr)
	}
	r.emit(r.backup, "db-1", "writes go on")
}
