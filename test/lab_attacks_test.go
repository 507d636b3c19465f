package test

import (
	"encoding/json"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/attack"
	"github.com/shardwitness/shardwitness/internal/lab/check"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

func attackCounts(t *testing.T, s check.Summary) (counts map[string]attack.Counts) {
	t.Helper()
	if len(s.Attacks) != 1 {
		t.Fatalf("%d attacks were played, want one", len(s.Attacks))
	}
	must(t, json.Unmarshal(s.Attacks[0].Kinds, &counts))
	return counts
}

// This is workloads/siege.json in small. Three servers are the attacker's, so every other is needed.
func TestEveryKindOfAttackAtOnceStopsNothing(t *testing.T) {
	t.Parallel()
	s := playWorkload(t, 0, smallWorkload(t, `"duration_s": 40, "events_per_second": 200, "server_memory_limit_bytes": 536870912,
		"faults": [{"at_s": 1, "for_s": 39, "do": "attack", "servers": [3, 6, 9], "how": "`+strings.Join(attack.Kinds(), ",")+`",
			"stolen_hosts": 16, "connections": 400, "focus": 0.5, "bytes_per_second": 15000000, "cores": 1}],
		"probes": [{"at_s": 5, "for_s": 34, "do": "new-host"}, {"at_s": 5, "for_s": 34, "do": "rebuild"}]`))
	if s.Saved != s.Offered || s.Rebuilt != s.Saved || s.Probes[1].Entries == 0 {
		t.Errorf("want everything saved and rebuilt: %+v", s)
	}

	// An attack that never got as far as it means to would pass for harmless.
	counts := attackCounts(t, s)
	for _, kind := range attack.Kinds() {
		c := counts[kind]
		var reached bool
		switch kind {
		case "idle", "slow", "strangers":
			reached = c.MostOpen > 10
		case "hoard", "half-frames", "welcomes":
			reached = c.Welcomed > 10
		case "bad-checkpoints", "cluster-files":
			reached = c.Refused > 0
		default:
			reached = c.Accepted > 10
		}
		if !reached {
			t.Errorf("the attack %s did too little: %+v", kind, c)
		}
	}
}

// This is workloads/siege-of-relays.json in small.
func TestAttacksOnAllRelaysStopNothing(t *testing.T) {
	t.Parallel()
	s := playWorkload(t, 0, smallWorkload(t, `"duration_s": 20, "events_per_second": 200, "relays": 2, "hosts_per_emitter": 1,
		"faults": [{"at_s": 1, "for_s": 19, "do": "attack", "servers": [3, 6, 9], "target_relays": [0, 1],
			"how": "idle,slow,strangers,half-frames,flood,tiny-batches,duplicates,epochs",
			"stolen_hosts": 8, "connections": 200, "bytes_per_second": 4000000, "cores": 1}],
		"probes": [{"at_s": 5, "for_s": 14, "do": "new-host"}]`))
	if s.Saved != s.Offered || s.Rebuilt != s.Saved {
		t.Errorf("want everything saved and rebuilt: %+v", s)
	}
	if counts := attackCounts(t, s); counts["idle"].MostOpen < 10 || counts["flood"].Accepted < 10 {
		t.Errorf("the attacks did too little: %+v", counts)
	}
}

// The crowd writes to only four servers. Those vote for its batches, and store none.
func TestServersWithMoreCallersThanFilesSurviveAPause(t *testing.T) {
	t.Parallel()
	s := playWorkload(t, 0, smallWorkload(t, `"duration_s": 15, "events_per_second": 200, "server_open_files": 300, "faults": [
		{"at_s": 1, "for_s": 14, "do": "attack", "how": "crowd", "stolen_hosts": 350, "targets": [0, 1, 2, 3], "cores": 1},
		{"at_s": 4, "for_s": 5, "do": "pause", "servers": [0, 1]}]`))
	crowd := attackCounts(t, s)["crowd"]
	if s.Saved != s.Offered || s.Rebuilt != s.Saved || crowd.Welcomed == 0 || crowd.Refused == 0 {
		t.Errorf("want everything saved and rebuilt, and some of the crowd let in and some turned away: %+v, %+v", s, crowd)
	}
	if slices.Max(s.StolenStored) > 0 {
		t.Errorf("the servers have stored batches of %v of the crowd", s.StolenStored)
	}
}

func TestWrongClocksAndFullDisksLeaveNoHole(t *testing.T) {
	t.Parallel()
	s := playWorkload(t, 0, "../workloads/clocks-and-disks.json")
	if s.Faults != 8 || s.Saved < 15000 || s.Rebuilt < s.Saved {
		t.Errorf("the run did too little: %+v", s)
	}
}

// Each of the ten loses a part of its files in turn, stopped or running.
func TestDamagedFilesAreRefilledBeforeAServerIsReady(t *testing.T) {
	t.Parallel()
	s := playWorkload(t, 0, "../workloads/damaged-files.json")
	if s.Faults < 7 || s.Saved != s.Offered || s.Rebuilt != s.Saved {
		t.Errorf("want most faults caused, and everything saved and rebuilt: %+v", s)
	}
}

func TestOnlyALabsOwnServersCanBeAttacked(t *testing.T) {
	t.Parallel()
	c, other := labtest.Create(t), labtest.Create(t)
	expectRefusal := func(address, why string) {
		t.Helper()
		out := labtest.Run(t, nil, c.Programs.Swlab(), "attack", c.Dir, "idle", address, "--for", "1s")
		if out.Exit != 1 || !strings.Contains(string(out.Stderr), why) {
			t.Errorf("exit %d, want a refusal with %q: %s", out.Exit, why, out.Stderr)
		}
	}
	expectRefusal(other.Address(0), "not in the lab's cluster file")

	// Anyone can get a copy of a cluster's file.
	must(t, os.WriteFile(c.File(), other.Trust.Marshal(), 0o600))
	expectRefusal(other.Address(0), "only a lab's own cluster")
}
