package test

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

func receiptsOfHost(t *testing.T, c *cluster.Cluster, host string) []byte {
	t.Helper()
	file, err := os.ReadFile(filepath.Join(c.Host(host), emitter.ReceiptsFile))
	must(t, err)
	return file
}

func joinReceipts(t *testing.T, files ...[]byte) string {
	t.Helper()
	name := filepath.Join(t.TempDir(), "receipts.pem")
	must(t, os.WriteFile(name, slices.Concat(files...), 0o600))
	return name
}

// The receipts come from the hosts' disks, where the intruder was. He has changed one signature.
func TestOneHostsFalseReceiptsDoNotEndARound(t *testing.T) {
	t.Parallel()
	c := labtest.Up(t, "stolen", "web-1")
	emitText(t, c, "stolen", "one\n")
	emitText(t, c, "web-1", "one\n")
	byHost, err := chain.ParseReceiptsFile(receiptsOfHost(t, c, "stolen"))
	must(t, err)
	changed := byHost["stolen"][0]
	changed.Header.Signature[0] ^= 1

	dir := t.TempDir()
	out := runAsInvestigator(t, c, "rebuild", "--all", "--out", dir, "--receipts", joinReceipts(t, changed.PEM(), receiptsOfHost(t, c, "web-1")))
	for _, name := range []string{"summary.json", "hosts/web-1/entries.jsonl"} {
		if _, err := os.Stat(filepath.Join(dir, name)); err != nil {
			t.Errorf("exit %d, and no %s: %s", out.Exit, name, out.Stderr)
		}
	}
}

// All servers have lost a host's second run, and its receipts show that. But they are joined
// to those of a stolen host, whose file ends in a space.
func TestOneHostsReceiptsCannotHideThoseOfTheNext(t *testing.T) {
	t.Parallel()
	c := labtest.Up(t, "stolen", "web-1", "web-2")
	for _, host := range []string{"stolen", "web-1", "web-2"} {
		emitText(t, c, host, "first run\n")
	}
	restart := func(meanwhile func(server int, name string) error) {
		must(t, c.Down())
		for _, n := range cluster.All() {
			must(t, meanwhile(n, "first-run"))
		}
		must(t, c.Up(t.Context()))
	}
	restart(c.Snapshot)
	emitText(t, c, "web-1", "second run\n")
	restart(c.Rollback)

	round := func(ending string) labtest.Output {
		receipts := joinReceipts(t, receiptsOfHost(t, c, "stolen"), []byte(ending), receiptsOfHost(t, c, "web-1"), receiptsOfHost(t, c, "web-2"))
		return runAsInvestigator(t, c, "rebuild", "--all", "--out", t.TempDir(), "--receipts", receipts)
	}
	if out := round(""); out.Exit != 4 {
		t.Fatalf("with files that are as the emitters wrote them: exit %d: %s", out.Exit, out.Stderr)
	}
	if out := round(" "); out.Exit == 0 {
		t.Errorf("exit 0: %s", out.Stderr)
	}
}

// A host that was named and cannot be found is not intact.
func TestASummaryWithAnUnknownHostIsNotIntact(t *testing.T) {
	t.Parallel()
	c := labtest.Up(t, "web-1", "web-2")
	emitText(t, c, "web-1", "one\n")
	dir := t.TempDir()
	out := runAsInvestigator(t, c, "rebuild", "web-1", "web-2", "--out", dir)
	text, err := os.ReadFile(filepath.Join(dir, "summary.json"))
	must(t, err)
	var summary struct{ Verdict string }
	must(t, json.Unmarshal(text, &summary))
	if summary.Verdict == "intact" || bytes.Contains(out.Stderr, []byte("intact: ")) {
		t.Errorf("summary.json has the verdict %q, and the command says:\n%s", summary.Verdict, out.Stderr)
	}
}

// A folder takes no other question. Its summary must not forget a damaged host that is in it.
func TestAFolderIsNotSummedUpByFewerHostsThanItHas(t *testing.T) {
	t.Parallel()
	c := labtest.Up(t, "web-1", "web-2")
	emitText(t, c, "web-1", "kept\n")
	emitText(t, c, "web-1", "purged\n")
	emitText(t, c, "web-2", "one\n")
	purgeWeb1(t, c)
	dir := t.TempDir()
	investigate(t, c, 4, []string{"rebuild", "--all", "--out", dir})

	out := runAsInvestigator(t, c, "rebuild", "web-2", "--out", dir)
	page, err := os.ReadFile(filepath.Join(dir, "summary.html"))
	must(t, err)
	if bytes.Contains(page, []byte("The record is intact.")) {
		t.Errorf("exit %d, and the folder's summary is now intact: %s", out.Exit, out.Stderr)
	}
}

func TestASliceWithoutHostsIsNoError(t *testing.T) {
	t.Parallel()
	c := labtest.Up(t, "web-1")
	emitText(t, c, "web-1", "one\n")
	for _, slice := range []string{"0/2", "1/2"} {
		dir := t.TempDir()
		out := runAsInvestigator(t, c, "rebuild", "--all", "--out", dir, "--slice", slice)
		if _, err := os.Stat(filepath.Join(dir, "summary.json")); out.Exit != 0 || err != nil {
			t.Errorf("slice %s: exit %d: %s", slice, out.Exit, out.Stderr)
		}
	}
}

// A name may have 253 bytes, and the name of an earlier attempt has 24 more.
func TestAHostWithALongNameCanBeRebuiltAgain(t *testing.T) {
	t.Parallel()
	long := strings.Repeat("a", 240)
	c := labtest.Up(t, long)
	emitText(t, c, long, "one\n")
	dir := t.TempDir()
	args := []string{"rebuild", "--all", "--out", dir}
	must(t, c.Stop(0, 1, 2, 3))
	investigate(t, c, 3, args)
	must(t, c.Start(t.Context(), 0, 1, 2, 3))
	must(t, c.WaitReady(t.Context(), cluster.All()...))
	investigate(t, c, 0, args)
}

// A result gets its name only once it is whole.
func TestARunThatFailsLeavesTheEntriesApartAlone(t *testing.T) {
	t.Parallel()
	c := labtest.Create(t)
	dir := t.TempDir()
	apart, evidence := filepath.Join(dir, "apart.jsonl"), filepath.Join(dir, "evidence")
	must(t, os.WriteFile(apart, []byte("the intruder's entries, from an earlier run\n"), 0o600))
	must(t, os.WriteFile(evidence, []byte("shardwitness/2 evidence\n"), 0o600))
	out := labtest.Run(t, nil, c.Programs.Shardwitness(), "verify", "--cluster", c.File(), evidence, "--apart", apart)
	if left, _ := os.ReadFile(apart); out.Exit != 1 || len(left) == 0 {
		t.Errorf("exit %d, and %d bytes are left of the file", out.Exit, len(left))
	}
}

// The thief adds false blocks for an honest host, for one that does not exist, and for nobody,
// and more copies of a true one than any rebuild takes.
func TestReceiptsThatARoundLeavesOutAreNamed(t *testing.T) {
	t.Parallel()
	c := labtest.Up(t, "stolen", "web-1")
	emitText(t, c, "stolen", "one\n")
	emitText(t, c, "web-1", "one\n")
	honest := receiptsOfHost(t, c, "web-1")
	forged := func(host string) []byte {
		byHost, err := chain.ParseReceiptsFile(honest)
		must(t, err)
		saved := byHost["web-1"][0]
		saved.Checkpoint.Enrollment.Host = host
		saved.Header.Signature[0] ^= 1
		return saved.PEM()
	}
	copies := bytes.Repeat(receiptsOfHost(t, c, "stolen"), chain.MaxLives+1)
	receipts := joinReceipts(t, copies, forged("web-1"), forged("invented"), honest[:200], honest)

	dir := t.TempDir()
	investigate(t, c, 0, []string{"rebuild", "--all", "--out", dir, "--receipts", receipts},
		"left out for: invented, web-1.", "cannot be read, and were left out: 1.", "2 hosts intact, 0 open", "but some receipts were left out")
	for name, want := range map[string]string{
		"summary.html":            "left out for: invented, web-1.",
		"summary.json":            `"unreadable_receipts": 1`,
		"hosts/web-1/report.json": `"receipts_used": 1`,
	} {
		text, err := os.ReadFile(filepath.Join(dir, name))
		must(t, err)
		if !bytes.Contains(text, []byte(want)) {
			t.Errorf("%s lacks %s", name, want)
		}
	}
}

func TestAnUnknownHostDoesNotHideDamageInTheExitCode(t *testing.T) {
	t.Parallel()
	c := labtest.Up(t, "web-1", "web-2")
	emitText(t, c, "web-1", "kept\n")
	emitText(t, c, "web-1", "purged\n")
	purgeWeb1(t, c)
	investigate(t, c, 4, []string{"rebuild", "web-1", "web-2", "--out", t.TempDir()}, "host web-2: seven servers or more hold nothing")
}

// Evidence has the epochs' secrets. A rebuild whose reader has gone must leave none in a hidden file.
func TestARebuildThatDiesLeavesNoEvidenceBehind(t *testing.T) {
	t.Parallel()
	c := labtest.Up(t, "web-1")
	emitText(t, c, "web-1", strings.Repeat(strings.Repeat("x", 999)+"\n", 2000))
	reader, writer, err := os.Pipe()
	must(t, err)
	defer writer.Close()
	must(t, reader.Close())
	dir := t.TempDir()
	cmd := exec.CommandContext(t.Context(), c.Programs.Shardwitness(), "rebuild", "web-1", "--cluster", c.File(), "--identity", c.Investigator(),
		"--evidence", filepath.Join(dir, "evidence"), "--report", filepath.Join(dir, "report.json"))
	cmd.Stdout = writer
	if cmd.Run() == nil {
		t.Error("the rebuild succeeds without a reader")
	}
	left, err := os.ReadDir(dir)
	must(t, err)
	for _, file := range left {
		if file.Name() != "evidence" { // which is whole if it has that name
			t.Errorf("%s is left", file.Name())
		}
	}
}

func TestNoResultOverwritesAnother(t *testing.T) {
	t.Parallel()
	c := labtest.Up(t, "web-1")
	entries := strings.Repeat("an entry\n", 2000)
	emitText(t, c, "web-1", entries)
	dir := t.TempDir()
	out, evidence := filepath.Join(dir, "out"), filepath.Join(dir, "evidence")

	// runIntoOut runs a command as a shell does with '>out 2>&1'.
	runIntoOut := func(args ...string) (exit int, written string) {
		file, err := os.Create(out)
		must(t, err)
		defer file.Close()
		cmd := exec.CommandContext(t.Context(), c.Programs.Shardwitness(), append(args, "--cluster", c.File(), "--format", "raw")...)
		cmd.Stdout, cmd.Stderr = file, file
		must(t, cmd.Start())
		_ = cmd.Wait() // the caller judges the exit code
		text, err := os.ReadFile(out)
		must(t, err)
		return cmd.ProcessState.ExitCode(), string(text)
	}
	rebuildWith := func(flags ...string) []string {
		return append([]string{"rebuild", "web-1", "--identity", c.Investigator()}, flags...)
	}

	for _, descriptor := range []string{"/dev/stdout", "/dev/stderr"} {
		exit, written := runIntoOut(rebuildWith("--report", descriptor, "--evidence", evidence)...)
		if exit != 0 || !strings.Contains(written, entries) || !strings.Contains(written, `"verdict"`) {
			t.Errorf("with a report to %s, the exit code is %d, and the entries or the report are not whole", descriptor, exit)
		}
	}
	link := filepath.Join(dir, "link")
	must(t, os.Symlink("linked", link))
	for _, args := range [][]string{
		rebuildWith("--report", link, "--evidence", filepath.Join(dir, "linked")),
		rebuildWith("--report", out),
		rebuildWith("--report", filepath.Join(dir, "both"), "--evidence", dir+"/./both"),
		{"verify", evidence, "--report", evidence},
	} {
		if exit, written := runIntoOut(args...); exit != 2 || !strings.Contains(written, "choose another name") {
			t.Errorf("%v exits with %d", args, exit)
		}
	}
}

func TestNoResultOverwritesTheWarnings(t *testing.T) {
	t.Parallel()
	c := labtest.Up(t, "web-1")
	emitText(t, c, "web-1", "an entry\n")
	name := filepath.Join(t.TempDir(), "warnings")
	warnings, err := os.Create(name)
	must(t, err)
	defer warnings.Close()

	cmd := exec.CommandContext(t.Context(), c.Programs.Shardwitness(), "rebuild", "web-1", "--cluster", c.File(), "--identity", c.Investigator(), "--report", name)
	cmd.Stderr = warnings
	must(t, cmd.Start())
	_ = cmd.Wait() // the exit code is judged below
	written, err := os.ReadFile(name)
	must(t, err)
	if exit := cmd.ProcessState.ExitCode(); exit != 2 || !strings.Contains(string(written), "choose another name") {
		t.Errorf("it exits with %d, and leaves %s", exit, written)
	}
}

func TestNoResultReplacesWhatARebuildNeeds(t *testing.T) {
	t.Parallel()
	c := labtest.Up(t, "web-1")
	emitText(t, c, "web-1", "an entry\n")
	evidence := filepath.Join(t.TempDir(), "evidence")
	if out := labtest.Rebuild(t, c, "web-1", "--evidence", evidence); out.Exit != 0 {
		t.Fatalf("the rebuild exits with %d: %s", out.Exit, out.Stderr)
	}

	expectRefusal := func(what string, out labtest.Output) {
		if out.Exit != 2 || !strings.Contains(string(out.Stderr), "choose another name") {
			t.Errorf("%s exits with %d", what, out.Exit)
		}
	}
	for _, descriptor := range []string{"/dev/stdout", "/dev/stderr"} {
		expectRefusal("a rebuild with evidence to "+descriptor, labtest.Rebuild(t, c, "web-1", "--evidence", descriptor))
	}
	for _, name := range []string{c.File(), filepath.Join(c.Investigator(), identity.KeysFile), filepath.Join(c.Investigator(), identity.CredentialFile)} {
		expectRefusal("a rebuild with a report to "+name, labtest.Rebuild(t, c, "web-1", "--report", name))
	}
	expectRefusal("a verification with a report to the cluster file",
		labtest.Run(t, nil, c.Programs.Shardwitness(), "verify", evidence, "--cluster", c.File(), "--report", c.File()))
}

func TestALinkInSharedMemoryIsNoDevice(t *testing.T) {
	t.Parallel()
	c := labtest.Up(t, "web-1")
	emitText(t, c, "web-1", "an entry\n")
	dir, err := os.MkdirTemp("/dev/shm", "shardwitness-test-")
	must(t, err)
	defer os.RemoveAll(dir)
	const earlier = "all that a purge has left"
	evidence, link := filepath.Join(dir, "evidence"), filepath.Join(dir, "link")
	must(t, os.WriteFile(evidence, []byte(earlier), 0o600))
	must(t, os.Symlink("evidence", link))

	if out := labtest.Rebuild(t, c, "web-1", "--evidence", link); out.Exit != 0 {
		t.Fatalf("the rebuild exits with %d: %s", out.Exit, out.Stderr)
	}
	if kept, err := os.ReadFile(evidence + ".earlier-1"); string(kept) != earlier {
		t.Errorf("the earlier evidence is not kept: %v", err)
	}
	if out := labtest.Run(t, nil, c.Programs.Shardwitness(), "verify", link, "--cluster", c.File()); out.Exit != 0 {
		t.Errorf("the verification exits with %d: %s", out.Exit, out.Stderr)
	}
}

func TestALinkBehindProcDestroysNoEvidence(t *testing.T) {
	t.Parallel()
	c := labtest.Up(t, "web-1")
	emitText(t, c, "web-1", "an entry\n")
	const earlier = "all that a purge has left"
	dir := t.TempDir()
	evidence, link := filepath.Join(dir, "evidence"), filepath.Join(dir, "link")
	must(t, os.WriteFile(evidence, []byte(earlier), 0o600))
	must(t, os.Symlink("evidence", link))

	if out := labtest.Rebuild(t, c, "web-1", "--evidence", "/proc/self/root"+link); out.Exit != 2 {
		t.Errorf("the rebuild exits with %d: %s", out.Exit, out.Stderr)
	}
	if kept, err := os.ReadFile(evidence); string(kept) != earlier {
		t.Errorf("the earlier evidence is not kept: %v", err)
	}
}
