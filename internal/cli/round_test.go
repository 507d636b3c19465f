package cli

import (
	"testing"
	"time"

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
