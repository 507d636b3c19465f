package fleet

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/shardwitness/shardwitness/rebuild"
)

// Too few servers answered for any of the hosts. By the end of the round they are back, or not.
func TestUnfinishedHostsAreTriedAgainWhileThatHelps(t *testing.T) {
	const hosts = 1000
	for name, c := range map[string]struct {
		isFinished        func(host string) bool
		tried, unfinished int
	}{
		"the servers are back":       {func(string) bool { return true }, hosts, 0},
		"a thief has ruined ten":     {func(host string) bool { return len(host) > len("web-9") }, hosts, 10},
		"the servers are still away": {func(string) bool { return false }, firstRetries, hosts},
	} {
		t.Run(name, func(t *testing.T) {
			var reports []*rebuild.Report
			for i := range hosts {
				reports = append(reports, standIn(fmt.Sprint("web-", i), rebuild.Unavailable, ""))
			}
			var tried atomic.Int64
			again := func(_ context.Context, host string) (*rebuild.Report, error) {
				tried.Add(1)
				if c.isFinished(host) {
					return &rebuild.Report{Host: host, Verdict: rebuild.Intact}, nil
				}
				return standIn(host, rebuild.Unavailable, ""), nil
			}
			round := Round{Investigator: new(rebuild.Investigator), Jobs: UsualJobs}
			if err := round.retryUnfinished(t.Context(), reports, again); err != nil {
				t.Fatal(err)
			}
			left := 0
			for _, report := range reports {
				if unfinished(report) {
					left++
				}
			}
			if int(tried.Load()) != c.tried || left != c.unfinished {
				t.Errorf("%d hosts were tried again, and %d are unfinished", tried.Load(), left)
			}
		})
	}
}

func TestManyCrashesCannotPushAHoleOutOfTheSummary(t *testing.T) {
	report := &rebuild.Report{Host: "web-1", Verdict: rebuild.Open}
	for crash := range uint64(2 * maxDeciding) {
		report.Findings = append(report.Findings, rebuild.Finding{Kind: rebuild.OpenEnd, Life: 1, First: 1 + crash})
	}
	report.Findings = append(report.Findings, rebuild.Finding{Kind: rebuild.OpenEnd, Life: 1, First: 1000, Count: 3})
	summary := NewSummary()
	summary.Add(abridge(report))
	if summary.Reservations[rebuild.OpenEnd] != 1 {
		t.Errorf("the summary counts %v", summary.Reservations)
	}
}

func TestHostsThatADiskCannotTellApartAreRefused(t *testing.T) {
	f := &folder{dir: t.TempDir()}
	if err := os.Mkdir(f.path(hostsDir), 0o700); err != nil {
		t.Fatal(err)
	}
	twins := []string{"WEB-1", "db-1", "web-1"}
	if err := f.checkNames(twins); err != nil {
		t.Errorf("on a disk that tells them apart: %v", err)
	}
	// With this link, the folder looks as it would on a disk that ignores case.
	if err := os.Symlink(hostsDir, f.path("HOSTS")); err != nil {
		t.Fatal(err)
	}
	if f.checkNames(twins) == nil || f.checkNames(twins[:2]) != nil {
		t.Error("it does not refuse just the names that differ only in case")
	}
}

func TestAHostThatWasOftenPausedIsNotCountedAsWrong(t *testing.T) {
	paused := []rebuild.Finding{{Kind: rebuild.Clock, Cause: rebuild.MaybePaused}}
	summary := NewSummary()
	summary.Add(abridge(&rebuild.Report{Host: "paused", Verdict: rebuild.Intact, Findings: slices.Repeat(paused, maxRemarks+1)}))
	thenWrong := append(slices.Repeat(paused, maxRemarks+1), rebuild.Finding{Kind: rebuild.Clock})
	summary.Add(abridge(&rebuild.Report{Host: "wrong", Verdict: rebuild.Intact, Findings: thenWrong}))
	if summary.MaybePaused != 1 || summary.Reservations[rebuild.Clock] != 2 {
		t.Errorf("of %d hosts, %d count as paused", summary.Reservations[rebuild.Clock], summary.MaybePaused)
	}
}
