package investigate

import (
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/internal/investigate/fleet"
	"github.com/shardwitness/shardwitness/rebuild"
)

func TestARoundSaysWhatHasExpired(t *testing.T) {
	expired := rebuild.Finding{Kind: rebuild.Expired, Life: 1, First: 1, Last: 9}
	report := &rebuild.Report{Host: "web-1", Verdict: rebuild.Intact, Findings: []rebuild.Finding{expired}}
	summary := fleet.NewSummary()
	summary.Add(report)
	const want = "intact: 1 hosts intact, 0 open, 0 incomplete, 0 damaged, but 1 have entries that expired"
	if got := summaryLine(summary); got != want {
		t.Errorf("the last line is %q", got)
	}

	if (&auditOptions{}).needsLook(report, expired) {
		t.Error("an audit of all time lists every host that is older than the retention")
	}
	if !(&auditOptions{since: time.Now()}).needsLook(report, expired) {
		t.Error("an audit does not list a host of which the period that was asked for has expired")
	}
}

func TestARoundNamesTheHostsThatHaveAHole(t *testing.T) {
	tail := rebuild.Finding{Kind: rebuild.OpenEnd, Life: 1, First: 10}
	hole := rebuild.Finding{Kind: rebuild.OpenEnd, Life: 1, First: 4, Count: 3}
	summary := fleet.NewSummary()
	summary.Add(&rebuild.Report{Host: "running", Verdict: rebuild.Open, Findings: []rebuild.Finding{tail}})
	summary.Add(&rebuild.Report{Host: "holed", Verdict: rebuild.Open, Findings: []rebuild.Finding{hole, tail}})

	var said strings.Builder
	cmd := new(cobra.Command)
	cmd.SetErr(&said)
	err := conclude(cmd, summary)
	if err != (command.ExitError{Code: rebuild.Open.ExitCode()}) {
		t.Errorf("the round ends with %v", err)
	}
	const want = "entries or batches are missing that may still be on their way, so run this again later for: holed\n" +
		"open: 0 hosts intact, 2 open, 0 incomplete, 0 damaged, but 1 have a hole that they may yet fill\n"
	if said.String() != want {
		t.Errorf("the round says:\n%s", said.String())
	}
}

// Headers show refusals as trouble with a source. An audit that has to rebuild a host sees them for what they are.
func TestAnAuditThatHasRebuiltAHostStillListsItsRefusals(t *testing.T) {
	refused := rebuild.Finding{Kind: rebuild.Refused, Life: 1, First: 7, Count: 3}
	report := &rebuild.Report{Findings: []rebuild.Finding{refused}}
	if !(&auditOptions{}).needsLook(report, refused) {
		t.Error("a host that has refused entries is not listed")
	}
}

func TestAnInventoryOfOnlyCommentsIsRefused(t *testing.T) {
	cmd := new(cobra.Command)
	cmd.SetIn(strings.NewReader("# generated at night\n  # hosts:\n"))
	if hosts, err := readInventory(cmd, "-"); err == nil {
		t.Errorf("it was taken for the hosts %q", hosts)
	}
}

func TestAnAuditPrintsThatAHoldMayHaveKeptWhatExpired(t *testing.T) {
	expired := []rebuild.Finding{{Kind: rebuild.Expired, Life: 1, First: 1, Last: 9}}
	summary := fleet.NewSummary()
	summary.Add(&rebuild.Report{Host: "held", Verdict: rebuild.Open, Findings: expired, Caveats: []string{"All hosts have this.", rebuild.HeldCaveat}})
	summary.Add(&rebuild.Report{Host: "gone", Verdict: rebuild.Open, Findings: expired})
	summary.Reports = nil // as if neither needed a look

	var said strings.Builder
	cmd := new(cobra.Command)
	cmd.SetErr(&said)
	err := conclude(cmd, summary)
	const want = "held: " + rebuild.HeldCaveat + "\n" +
		"open: 0 hosts intact, 2 open, 0 incomplete, 0 damaged, but 2 have entries that expired (a legal hold may have kept those of 1)\n"
	if said.String() != want {
		t.Errorf("the round ends with %v, and says:\n%s", err, said.String())
	}
}

func TestARoundCallsNoPausedHostsClockWrong(t *testing.T) {
	paused := rebuild.Finding{Kind: rebuild.Clock, Cause: rebuild.MaybePaused}
	wrong := rebuild.Finding{Kind: rebuild.Clock}
	summary := fleet.NewSummary()
	summary.Add(&rebuild.Report{Host: "paused", Verdict: rebuild.Intact, Findings: []rebuild.Finding{paused}})
	if got := summaryLine(summary); !strings.HasSuffix(got, "damaged, but 1 had their clock put ahead or their machine paused") {
		t.Errorf("the last line is %q", got)
	}
	summary.Add(&rebuild.Report{Host: "both", Verdict: rebuild.Intact, Findings: []rebuild.Finding{paused, wrong}})
	if got := summaryLine(summary); !strings.HasSuffix(got, ", and 1 have a clock that looks wrong") || !strings.Contains(got, "but 1 had their clock put ahead") {
		t.Errorf("the last line is %q", got)
	}
}
