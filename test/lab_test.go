package test

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/check"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

// smallWorkload writes a workload file. The fields given replace the usual ones.
func smallWorkload(t *testing.T, fields string) string {
	name := filepath.Join(t.TempDir(), "workload.json")
	text := `{"seed": 7, "hosts": 8, "events_per_second": 800, "duration_s": 4, "skew": 0.7, "urgent_share": 0.01,
		"payload": {"kind": "random", "sizes": [{"bytes": 40, "weight": 5}, {"bytes": 900, "weight": 2}]}, ` + fields + `}`
	must(t, os.WriteFile(name, []byte(text), 0o600))
	return name
}

// lastLine decodes the summary of swlab run or merge, which must have exited as given.
func lastLine(t *testing.T, out labtest.Output, exit int) (s check.Summary) {
	t.Helper()
	if err := json.Unmarshal(out.Stdout, &s); err != nil || out.Exit != exit || s.Violations > 0 != (exit != 0) {
		t.Fatalf("exit %d, want %d (%v)\n%s\n%s", out.Exit, exit, err, out.Stderr, out.Stdout)
	}
	t.Logf("%s", out.Stdout)
	return s
}

func playWorkload(t *testing.T, exit int, args ...string) check.Summary {
	t.Helper()
	dir := t.TempDir()
	s := lastLine(t, labtest.Run(t, nil, labtest.Programs(t).Swlab(), append([]string{"run", "--dir", dir}, args...)...), exit)
	expectCleanedUp(t, dir)
	return s
}

func expectCleanedUp(t *testing.T, dir string) {
	t.Helper()
	if left, _ := os.ReadDir(dir); len(left) > 0 {
		t.Errorf("swlab left %v", left)
	}
	commands, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, name := range commands {
		if command, _ := os.ReadFile(name); bytes.Contains(command, []byte(dir+"/")) {
			t.Errorf("still running: %q", command)
		}
	}
}

func TestEveryKindOfFaultUnderLoad(t *testing.T) {
	t.Parallel()
	s := playWorkload(t, 0, "../workloads/faults.json")
	if s.Saved < 5000 || s.Rebuilt < s.Saved || s.Verdicts["open"] == 0 || s.Verdicts["intact"] == 0 {
		t.Errorf("the run did too little: %+v", s)
	}
}

func TestHostsWithFullDisksLoseNothingThatTheyAccepted(t *testing.T) {
	t.Parallel()
	s := playWorkload(t, 0, "../workloads/full-spools.json")
	if s.Refused == 0 || s.Saved+s.Refused != s.Offered || s.Verdicts["intact"] != 8 {
		t.Errorf("want every entry saved or refused, some refused, and every stream stopped cleanly: %+v", s)
	}
}

func TestHostsThatStopAndClocksThatStep(t *testing.T) {
	t.Parallel()
	s := playWorkload(t, 0, "../workloads/stops-and-steps.json")
	if s.Findings["stopped"] == 0 || s.Findings["clock"] == 0 || s.WindowVerdicts["open"] == 0 || s.WindowVerdicts["intact"] == 0 {
		t.Errorf("the run did too little: %+v", s)
	}
}

// The hosts start again while nothing can be saved. Their checkpoints' receipts come so long
// after their stops that one more epoch has to carry them (R25).
func TestHostsThatWaitLongToStop(t *testing.T) {
	t.Parallel()
	s := playWorkload(t, 0, smallWorkload(t, `"duration_s": 2, "faults": [
		{"at_s": 0.5, "for_s": 9, "do": "pause", "servers": [0, 1, 2, 3]}, {"at_s": 0.7, "for_s": 0.1, "do": "kill", "host_share": 1}]`))
	if s.Findings["stopped"] == 0 || s.NeverSaved > 0 {
		t.Errorf("want all saved, and a stop before that epoch: %+v", s)
	}
}

func TestKillingAllServersAndHostsLosesNothingSaved(t *testing.T) {
	t.Parallel()
	s := playWorkload(t, 0, "--hosts-per-emitter", "1", smallWorkload(t, `"duration_s": 6, "faults": [
		{"at_s": 1, "for_s": 0.3, "do": "kill", "servers": [0, 1, 2, 3, 4, 5, 6, 7, 8, 9]},
		{"at_s": 3.5, "for_s": 0.5, "do": "kill", "servers": [0, 1, 2, 3, 4, 5, 6, 7, 8, 9], "host_share": 0.5}],
		"rebuild": {"hostile": [0, 4, 7], "down": [1, 5, 8]}`))
	if s.Saved < 2000 || s.Rebuilt < s.Saved || s.Refused > 0 {
		t.Errorf("the run did too little: %+v", s)
	}
}

func TestSixServersSaveNothingAndWritesAreRefused(t *testing.T) {
	t.Parallel()
	s := playWorkload(t, 0, "--buffer", "4194304", smallWorkload(t, `"duration_s": 5, "hosts": 2, "events_per_second": 300,
		"payload": {"sizes": [{"bytes": 9000, "weight": 1}]},
		"faults": [{"at_s": 0.5, "for_s": 3, "do": "cut", "servers": [0, 1, 2, 3]}]`))
	if s.Refused == 0 || s.Rebuilt != s.Saved || s.Saved+s.Refused != s.Offered || s.Windows[0].Millis != -1 {
		t.Errorf("want refusals, and all else saved and rebuilt: %+v", s)
	}
}

// No system can survive this, so a lab that finds no fault with it is blind.
func TestTheLabNoticesRealLoss(t *testing.T) {
	t.Parallel()
	s := playWorkload(t, 1, smallWorkload(t, `"duration_s": 3, "faults": [
		{"at_s": 2, "for_s": 9, "do": "kill", "host_share": 1},
		{"at_s": 2.5, "for_s": 0.2, "do": "wipe", "servers": [0, 1, 2, 3, 4, 5, 6]}]`))
	if s.Broken[check.PromiseSaved] == 0 || s.Broken[check.FalseReady] == 0 {
		t.Errorf("want a violation of P1, and servers that are ready without what was saved: %+v", s)
	}
}

func TestAnInterruptedRunCleansUp(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	cmd := labtest.Command(t.Context(), labtest.Programs(t).Swlab(), "run", "--dir", dir,
		smallWorkload(t, `"duration_s": 600, "faults": [{"at_s": 0, "for_s": 500, "do": "pause", "servers": [3]}]`))
	messages, _ := cmd.StderrPipe()
	must(t, cmd.Start())
	for lines := bufio.NewScanner(messages); lines.Scan(); {
		if strings.Contains(lines.Text(), "fault 0 begins") {
			cmd.Process.Signal(syscall.SIGINT)
		}
	}
	if err := cmd.Wait(); cmd.ProcessState.ExitCode() != 1 {
		t.Errorf("want exit code 1, got %v", err)
	}
	expectCleanedUp(t, dir)
}

// The steps of docs/lab.md for many machines, each of which is a folder here.
func TestTheLabInParts(t *testing.T) {
	t.Parallel()
	c, load := labtest.Up(t), smallWorkload(t, `"duration_s": 2`)
	swlab := func(args ...string) []byte {
		out := labtest.Run(t, nil, c.Programs.Swlab(), args...)
		if out.Exit != 0 {
			t.Errorf("swlab %q exited with %d: %s", args, out.Exit, out.Stderr)
		}
		return out.Stdout
	}
	results, start := make([]string, 3), fmt.Sprint(time.Now().Unix()+2)
	var wg sync.WaitGroup
	for i := range results {
		machine, slice := copyOfLab(t, c), fmt.Sprint(i, "/", len(results))
		results[i] = filepath.Join(machine, "result.json")
		wg.Go(func() {
			swlab("enroll", machine, "--hosts", "8", "--slice", slice)
			swlab("load", machine, load, "--slice", slice, "--start", start)
			os.WriteFile(results[i], swlab("check", machine), 0o600)
		})
	}
	wg.Wait()
	merge := func(results ...string) labtest.Output {
		return labtest.Run(t, nil, c.Programs.Swlab(), append([]string{"merge"}, results...)...)
	}
	if s := lastLine(t, merge(results...), 0); s.Offered < 1400 || s.Saved != s.Offered || s.Rebuilt != s.Offered || s.Verdicts["intact"] != 8 {
		t.Errorf("want all of about 1600 entries saved and rebuilt: %+v", s)
	}
	lastLine(t, merge(results[1:]...), 1)

	dump := swlab("dump", filepath.Join(filepath.Dir(results[0]), "record"))
	for _, kind := range []string{"begin", "offered", "ack", "saved", "end"} {
		if !bytes.Contains(dump, []byte("\n{\""+kind+"\":")) {
			t.Errorf("the dump has no %q", kind)
		}
	}
}

func copyOfLab(t *testing.T, c *cluster.Cluster) string {
	dir := t.TempDir()
	err := errors.Join(
		os.CopyFS(filepath.Join(dir, "authority"), os.DirFS(c.Authority())),
		os.CopyFS(filepath.Join(dir, "investigator"), os.DirFS(c.Investigator())),
		os.WriteFile(filepath.Join(dir, "cluster.json"), c.Trust.Marshal(), 0o600))
	must(t, err)
	return dir
}

func TestTheDemo(t *testing.T) {
	t.Parallel()
	out := labtest.Run(t, nil, "../scripts/demo", string(labtest.Programs(t)))
	if out.Exit != 0 || !bytes.Contains(out.Stdout, []byte(`db-1: all 10000 entries are back, byte for byte; verdict "intact"`)) {
		t.Errorf("exit %d\n%s\n%s", out.Exit, out.Stdout, out.Stderr)
	}
}

// A server that could still call its peers would repair itself through the cut.
func TestACutServerLearnsNothingUntilItIsBack(t *testing.T) {
	t.Parallel()
	const host = "written-during-the-cut"
	c := labtest.Create(t, host)
	must(t, errors.Join(c.Proxy(), c.Up(t.Context()), c.Cut(3, true)))
	if out := labtest.Emit(t, c, host, strings.NewReader("one\ntwo\n")); out.Exit != 0 {
		t.Fatalf("emit exited with %d: %s", out.Exit, out.Stderr)
	}
	learnsWithin := func(limit time.Duration) bool {
		for began := time.Now(); time.Since(began) < limit; time.Sleep(200 * time.Millisecond) {
			if found, _ := cluster.Search(c.Data(3), []byte(host)); len(found) > 0 {
				return true
			}
		}
		return false
	}
	if learnsWithin(8 * time.Second) {
		t.Error("the stream reached a server that was cut off")
	}
	if c.Cut(3, false); !learnsWithin(2 * time.Minute) {
		t.Error("the server did not catch up")
	}
}
