package fleet

import (
	"testing"

	"github.com/shardwitness/shardwitness/rebuild"
)

func stretch(first, last uint64) rebuild.Stretch {
	return rebuild.Stretch{First: first, Last: last, Entries: last - first + 1}
}

func proving(verdict rebuild.Verdict, life uint32, proven ...rebuild.Stretch) *rebuild.Report {
	return &rebuild.Report{Verdict: verdict, Lives: []rebuild.Life{{Life: life, Proven: proven}}}
}

func TestAGapIsTakenBackOnlyForAProof(t *testing.T) {
	before := proving(rebuild.Damaged, 1, stretch(1, 3), stretch(6, 7))
	before.Findings = []rebuild.Finding{
		{Kind: rebuild.Gap, Life: 1, First: 4, Last: 5},
		{Kind: rebuild.Gap, Life: 1, First: 8, Last: 9},
	}
	for name, c := range map[string]struct {
		after *rebuild.Report
		fills bool
	}{
		"all has arrived":       {proving(rebuild.Intact, 1, stretch(1, 9)), true},
		"the host writes on":    {proving(rebuild.Open, 1, stretch(1, 4), stretch(5, 20)), true},
		"the tail is cut":       {proving(rebuild.Open, 1, stretch(1, 8)), false},
		"the start has expired": {proving(rebuild.Intact, 1, stretch(4, 20)), false},
		"another life":          {proving(rebuild.Intact, 2, stretch(1, 9)), false},
		"too few servers":       {proving(rebuild.Incomplete, 1, stretch(1, 9)), false},
		"a stretch with a hole": {proving(rebuild.Open, 1, rebuild.Stretch{First: 1, Last: 9, Entries: 8}), false},
	} {
		if fillsGaps(before, c.after) != c.fills {
			t.Errorf("%s: want %v", name, c.fills)
		}
	}

	if !hasOnlyGaps(before) {
		t.Error("a report with only gaps is not looked at again")
	}
	before.Findings = append(before.Findings, rebuild.Finding{Kind: rebuild.Inserted, Life: 1, First: 2})
	if hasOnlyGaps(before) {
		t.Error("servers could take back an insertion by hiding it")
	}
}
