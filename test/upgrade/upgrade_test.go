package upgrade

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

func TestOldEvidenceGivesTheSameAnswers(t *testing.T) {
	t.Parallel()
	forEachRelease(t, func(f fixture) {
		for _, bundle := range f.list("bundles/*.evidence") {
			f.expectAsRecorded(f.ask("verify", "--cluster", f.path("lab/cluster.json"), bundle+".evidence"), bundle)
		}
	})
}

// Four servers alone cannot repair each other, so a store that has lost something on opening shows.
func TestOldStoresGiveTheSameAnswers(t *testing.T) {
	t.Parallel()
	groups := map[string][]int{"0123": {0, 1, 2, 3}, "4567": {4, 5, 6, 7}, "6789": {6, 7, 8, 9}, "0123456789": cluster.All()}
	for name, servers := range groups {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			forEachRelease(t, func(f fixture) {
				c := f.cluster()
				f.must(c.Start(f.Context(), servers...))
				if len(servers) == len(cluster.All()) {
					f.must(c.WaitReady(f.Context(), servers...))
				}
				for _, recorded := range f.list("answers/" + name + "/*.json") {
					host := filepath.Base(recorded)
					switch {
					case f.isOf("e74b3cf8") && host == "purged":
						f.expectAsRecorded(f.rebuildApart(c, host, "purged"), recorded)
					case f.isOf("e74b3cf8") && len(servers) < disperse.Quorum:
						f.expectAsRecorded(f.rebuildApart(c, host, "unavailable"), recorded)
					default:
						f.expectAsRecorded(f.rebuild(c, host), recorded)
					}
				}
			})
		})
	}
}

// The batches of earlier releases do not commit to their keys.
func TestAnExhibitOfAnOldEntryGivesItsLineAndIsOpen(t *testing.T) {
	t.Parallel()
	forEachRelease(t, func(f fixture) {
		if f.isOf("e74b3cf8") || f.isOf("42feac1f") {
			return // The first has no agreement, without which no exhibit is made. The batches of the second do commit.
		}
		c := f.cluster()
		f.must(c.Up(f.Context()))
		file := f.path("clean.exhibit")
		if made := f.shardwitness("exhibit", "--cluster", c.File(), "--identity", c.Investigator(), "--out", file, "clean/1:7"); made.Exit != 5 {
			f.Fatalf("exhibit exits with %d, want 5: %s", made.Exit, made.Stderr)
		}
		if got := f.shardwitness("verify", "--cluster", c.File(), "--format", "raw", file); got.Exit != 5 || string(got.Stdout) != "clean 7\n" {
			f.Errorf("verify gives %q and exits with %d, want the line and 5: %s", got.Stdout, got.Exit, got.Stderr)
		}
	})
}

// Each host writes one more entry. The unsaved epochs in the spools of e74b3cf8 are unmarked, and the next ones are marked (R37).
func TestOldSpoolsAndAnOldAuthorityGoOn(t *testing.T) {
	t.Parallel()
	forEachRelease(t, func(f fixture) {
		c := f.cluster("switch-to-agreement")
		f.must(c.Enroll(f.Context(), "newcomer"))
		f.must(c.Up(f.Context()))
		for host, want := range map[string]struct {
			first, last int // of the entries that are there before this run's, where those in the spool count
			verdict     string
		}{
			"clean":    {1, 100, "intact"},
			"expired":  {31, 60, "intact"},
			"crashed":  {1, 60, "open"},
			"unsaved":  {1, 60, "intact"},
			"follower": {1, 40, "intact"},
			"newcomer": {1, 0, "intact"},
		} {
			f.succeed(labtest.Emit(f, c, host, strings.NewReader(fmt.Sprintln(host, want.last+1))))
			got := f.rebuild(c, host)
			if count := want.last + 2 - want.first; got.Verdict != want.verdict || len(got.entries) != count {
				f.Errorf("%s is %s with %d entries, want %s with %d: %v", host, got.Verdict, len(got.entries), want.verdict, count, got.Findings)
			}
			for i, e := range got.entries {
				if seq := want.first + i; e.Seq != uint64(seq) || e.Message != fmt.Sprint(host, " ", seq) {
					f.Errorf("in the place of entry %d, %s has %+v", seq, host, e)
				}
			}
		}
	})
}

// R37. The register of an earlier release does not say whether a life has unmarked epochs.
func TestAPurgeOfAnOldLifeLeavesAllBeforeItValid(t *testing.T) {
	t.Parallel()
	forEachRelease(t, func(f fixture) {
		c := f.cluster("switch-to-agreement")
		authority := "--authority=" + c.Authority()
		f.succeed(f.shardwitness("revoke", authority, "host", "crashed", "--life=1"))
		for range 2 {
			f.succeed(f.shardwitness("purge", authority, "crashed", "--life=1", "--from-epoch=2", "--yes"))
		}
		f.must(os.WriteFile(c.File(), f.read(f.path("lab/authority/cluster.json")), 0o644))
		f.must(c.Up(f.Context()))
		got := f.rebuild(c, "crashed")
		if len(got.entries) < 40 || got.entries[39].Message != "crashed 40" || got.Verdict != "damaged" {
			f.Errorf("its first epoch has 40 entries, and it is %s with %d and the findings %v", got.Verdict, len(got.entries), got.Findings)
		}
	})
}
