package test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/badrelay"
	"github.com/shardwitness/shardwitness/internal/lab/check"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

func TestEveryKindOfFaultOnRelaysUnderLoad(t *testing.T) {
	t.Parallel()
	s := playWorkload(t, 0, "../workloads/relay-faults.json")
	if s.Saved != s.Offered || s.Rebuilt != s.Saved || s.Emitters != s.Hosts || s.Relays != 3 || s.RelayCPU == 0 {
		t.Errorf("want all saved and rebuilt, by whole emitters and through three relays: %+v", s)
	}
}

// The three servers sign for what they throw away, and every relay is in league with them.
func TestAllRelaysAndThreeServersAreHostile(t *testing.T) {
	t.Parallel()
	for _, how := range badrelay.Hows {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			s := playWorkload(t, 0, smallWorkload(t, fmt.Sprintf(`"hosts_per_emitter": 1, "relays": 2, "events_per_second": 200, "faults": [
				{"at_s": 0, "for_s": 600, "do": "hostile", "how": %q, "relays": [0, 1]},
				{"at_s": 0, "for_s": 600, "do": "hostile", "how": "ack-and-drop", "servers": [1, 4, 7]}],
				"rebuild": {"hostile": [1, 4, 7]}`, how)))
			if s.Saved != s.Offered || s.Rebuilt != s.Saved || s.Verdicts["intact"] != s.Hosts {
				t.Errorf("want all saved, rebuilt and intact: %+v", s)
			}
		})
	}
}

func TestTheLabStartsAndStopsRelays(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "lab")
	swlab := func(wantExit int, args ...string) {
		t.Helper()
		if out := labtest.Run(t, nil, labtest.Programs(t).Swlab(), args...); out.Exit != wantExit {
			t.Fatalf("swlab %s: exit %d\n%s", args, out.Exit, out.Stderr)
		}
	}
	swlab(0, "up", dir, "--host", "web-1", "--relays", "2")
	c, err := cluster.Open(dir)
	must(t, err)
	c.Programs = labtest.Programs(t)
	t.Cleanup(func() { must(t, c.Down()) })
	expectRunning := func(want ...bool) {
		t.Helper()
		for n := range want {
			if _, running := c.RelayPID(n); running != want[n] {
				t.Fatalf("relay %d runs: %v", n, running)
			}
		}
	}
	expectRunning(true, true)
	swlab(0, "stop", dir, "r0", "3")
	expectRunning(false, true)
	swlab(1, "stop", dir, "r2")
	swlab(1, "start", dir, "r0", "--hostile", "ack-and-drop")
	swlab(0, "start", dir, "r0", "--hostile", "forge")
	expectRunning(true, true)

	if out := labtest.Emit(t, c, "web-1", strings.NewReader("hello\n")); out.Exit != 0 {
		t.Fatalf("emit: exit %d\n%s", out.Exit, out.Stderr)
	}
	if out := labtest.Rebuild(t, c, "web-1", "--format", "raw"); out.Exit != 0 || string(out.Stdout) != "hello\n" {
		t.Errorf("rebuild: exit %d with %q\n%s", out.Exit, out.Stdout, out.Stderr)
	}
	swlab(0, "down", dir)
	expectRunning(false, false)
}

// The steps of docs/lab.md for many machines, with the faults caused where the servers and the relays run.
func TestTheLabInPartsWithRelaysAndFaults(t *testing.T) {
	t.Parallel()
	c := labtest.Create(t)
	_, err := c.EnsureRelays(2)
	must(t, err)
	must(t, c.Up(t.Context()))
	load := smallWorkload(t, `"duration_s": 3, "hosts_per_emitter": 1, "relays": 2, "faults": [
		{"at_s": 1, "for_s": 1, "do": "wipe", "servers": [3]}, {"at_s": 1, "for_s": 1, "do": "kill", "relays": [0]}]`)
	swlab := func(args ...string) string {
		out := labtest.Run(t, nil, c.Programs.Swlab(), args...)
		if out.Exit != 0 {
			t.Errorf("swlab %q exited with %d: %s", args, out.Exit, out.Stderr)
		}
		result := filepath.Join(t.TempDir(), "result.json")
		if err := os.WriteFile(result, out.Stdout, 0o600); err != nil {
			t.Error(err)
		}
		return result
	}
	serverBefore, _ := c.PID(3)
	relayBefore, _ := c.RelayPID(0)
	bystanderBefore, _ := c.RelayPID(1)

	start := fmt.Sprint(time.Now().Unix() + 2)
	var ofServers, ofRelays string
	var wg sync.WaitGroup
	wg.Go(func() { ofServers = swlab("tend", c.Dir, load, "3", "4", "--start", start) })
	wg.Go(func() { ofRelays = swlab("tend", c.Dir, load, "r0", "r1", "--start", start) })
	swlab("load", c.Dir, load, "--start", start)
	wg.Wait()
	s := lastLine(t, labtest.Run(t, nil, c.Programs.Swlab(), "merge", swlab("check", c.Dir), ofServers, ofRelays), 0)
	if s.Saved != s.Offered || s.Rebuilt != s.Saved || s.RelayCPU == 0 || s.ServerCPU == 0 || s.StoredPerByte == 0 || s.Windows[0].CatchUp <= 0 {
		t.Errorf("want all saved and rebuilt, and the machines' figures: %+v", s)
	}
	server, _ := c.PID(3)
	relay, _ := c.RelayPID(0)
	bystander, _ := c.RelayPID(1)
	if server == serverBefore || relay == relayBefore || bystander != bystanderBefore {
		t.Error("want server 3 and relay 0 restarted, and relay 1 left alone")
	}
}

// The lab has to notice hosts that have not recovered. Here the fault lasts for as long as the load does.
func TestTheLabNoticesHostsThatHaveNotRecovered(t *testing.T) {
	t.Parallel()
	name := smallWorkload(t, `"hosts_per_emitter": 1, "relays": 1, "duration_s": 8, "recovered_by_s": 1,
		"faults": [{"at_s": 0, "for_s": 8, "do": "kill", "relays": [0]}]`)
	s := playWorkload(t, 1, name)
	if s.BehindUntil < 1 || s.OffRelaysUntil < 1 || s.Broken[check.Progress] != 2 || s.Violations != 2 {
		t.Errorf("behind until %v s, off the relays until %v s, and these violations: %v", s.BehindUntil, s.OffRelaysUntil, s.Broken)
	}
}
