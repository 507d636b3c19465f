package check

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/shardwitness/shardwitness/rebuild"
)

func TestEveryReportThatIsNotIntactIsKept(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "doubts")
	for _, verdict := range []rebuild.Verdict{rebuild.Intact, rebuild.Open, rebuild.Open} {
		inner := func(context.Context, rebuild.Request, func(rebuild.Entry) error) (*rebuild.Report, error) {
			return &rebuild.Report{Verdict: verdict}, nil
		}
		report, err := KeepingDoubts(inner, dir)(t.Context(), rebuild.Request{Host: "web-1"}, nil)
		if err != nil || report.Verdict != verdict {
			t.Fatalf("got %+v and %v, want the verdict %s", report, err, verdict)
		}
	}
	names, _ := filepath.Glob(filepath.Join(dir, "web-1.*.json"))
	if len(names) != 2 {
		t.Fatalf("kept %v, want the two open reports", names)
	}
	for _, name := range names {
		text, _ := os.ReadFile(name)
		var kept struct{ Verdict rebuild.Verdict }
		if err := json.Unmarshal(text, &kept); err != nil || kept.Verdict != rebuild.Open {
			t.Errorf("%s has the verdict %q (%v)", name, kept.Verdict, err)
		}
	}
}
