package verdict

import "testing"

func TestReportsAreBounded(t *testing.T) {
	t.Parallel()
	all, proven := newFindings(), stretches{}
	for i := range uint64(3 * MaxFindings) {
		all.add(Finding{Kind: RejectedShare, First: 3*i + 1, Last: 3*i + 1, Count: 1})
		all.add(Finding{Kind: Gap, First: 3*i + 2, Last: 3*i + 2})
		proven.add(&Entry{Seq: 3*i + 1}, nil)
	}
	var entries, rejected uint64
	for _, s := range proven {
		entries += s.Entries
	}
	for _, f := range all.list {
		rejected += f.Count
	}
	if len(all.list) != MaxFindings+MaxRemarks || all.omitted[Gap] != 2*MaxFindings || rejected != 3*MaxFindings ||
		len(proven) > maxStretches || entries != 3*MaxFindings {
		t.Errorf("%d findings, %v omitted, %d rejected; %d stretches of %d entries", len(all.list), all.omitted, rejected, len(proven), entries)
	}
}

// A thief can seal any number of crashes. Those are open ends, and so is a hole that may be on its way (R35).
func TestCrashesCannotPushAHoleOutOfAReport(t *testing.T) {
	t.Parallel()
	all := newFindings()
	for i := range uint64(MaxFindings + 1) {
		all.add(Finding{Kind: OpenEnd, Life: 1, First: i + 1})
	}
	all.add(Finding{Kind: OpenEnd, Life: 1, First: 2 * MaxFindings, Count: 500, Detail: sayUnsaved})
	report := Report{Verdict: all.verdict, Findings: all.sorted(), Omitted: all.omitted}
	if !report.AwaitsItsHost() || report.Omitted[OpenEnd] != 1 {
		t.Errorf("the report has a hole: %v, and omits %v", report.AwaitsItsHost(), report.Omitted)
	}
}
