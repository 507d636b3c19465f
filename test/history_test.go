package test

import (
	"encoding/json"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/history"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

// The shortest history there is. It compares every byte, and times nothing.
func TestADayOfHistoryComesBack(t *testing.T) {
	t.Parallel()
	out := labtest.Run(t, nil, labtest.Programs(t).Swlab(), "history", "--days", "1", "--entries", "370000")
	var r history.Result
	if err := json.Unmarshal(out.Stdout, &r); err != nil || out.Exit != 0 || r.Violations != 0 || r.Entries != 370_000 || r.Epochs != 24*60 {
		t.Errorf("exit %d (%v)\n%s\n%s", out.Exit, err, out.Stderr, out.Stdout)
	}
}
