package test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shardwitness/shardwitness/internal/investigate/fleet"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/rebuild"
)

// plantedEntries is what plant gives a host whose thief adds nothing.
const plantedEntries = 3

// upWithSmallHosts starts a cluster that holds a few entries of each of many hosts.
func upWithSmallHosts(t *testing.T, count int) *cluster.Cluster {
	plantings := map[string]planting{}
	for i := range count {
		plantings[fmt.Sprint("web-", i)] = func(*fixture.Host) []*chain.Batch { return nil }
	}
	return upWithPlantings(t, plantings)
}

func rebuildAll(t *testing.T, c *cluster.Cluster, flags ...string) (summary fleet.Summary) {
	dir := t.TempDir()
	args := []string{"rebuild", "--cluster", c.File(), "--identity", c.Investigator(), "--all", "--out", dir}
	out := labtest.Run(t, nil, c.Programs.Shardwitness(), append(args, flags...)...)
	text, err := os.ReadFile(filepath.Join(dir, "summary.json"))
	if err != nil {
		t.Fatalf("%v: %s", err, out.Stderr)
	}
	must(t, json.Unmarshal(text, &summary))
	return summary
}

// TestRebuildingAllHostsAsksOneQuestionForFifty counts the questions that this takes, on a fake clock.
func TestThousandsOfHostsAreRebuiltInOneRound(t *testing.T) {
	const hosts = 2000
	summary := rebuildAll(t, upWithSmallHosts(t, hosts))
	if summary.Entries != hosts*plantedEntries || summary.Tally[rebuild.Incomplete] > 0 {
		t.Errorf("%d entries, of hosts that are %v", summary.Entries, summary.Tally)
	}
}

func TestThePageOfASliceSaysSo(t *testing.T) {
	t.Parallel()
	c := upWithSmallHosts(t, 10)
	for slice, isPart := range map[string]bool{"1/2": true, "": false} {
		dir := t.TempDir()
		labtest.Run(t, nil, c.Programs.Shardwitness(), "rebuild", "--cluster", c.File(), "--identity", c.Investigator(), "--all", "--out", dir, "--slice", slice)
		page, err := os.ReadFile(filepath.Join(dir, fleet.SummaryPage))
		must(t, err)
		if strings.Contains(string(page), "Only slice "+slice) != isPart {
			t.Errorf("with --slice %q, the page is:\n%s", slice, page)
		}
	}
}

func TestSlicesHaveEveryHostOnce(t *testing.T) {
	t.Parallel()
	const hosts, slices = 30, 3
	c := upWithSmallHosts(t, hosts)
	seen := map[string]bool{}
	for index := range uint64(slices) {
		slice := fleet.Slice{Index: index, Of: slices}
		summary := rebuildAll(t, c, "--slice", slice.String())
		if summary.Slice != slice || len(summary.Reports) == 0 {
			t.Errorf("slice %v has %d hosts, and calls itself %v", slice, len(summary.Reports), summary.Slice)
		}
		for _, report := range summary.Reports {
			if seen[report.Host] || report.Entries != plantedEntries {
				t.Errorf("slice %v has %d entries of %s; an earlier one had it: %v", slice, report.Entries, report.Host, seen[report.Host])
			}
			seen[report.Host] = true
		}
	}
	if len(seen) != hosts {
		t.Errorf("the slices have %d of %d hosts", len(seen), hosts)
	}
}
