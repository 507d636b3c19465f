package rebuild

import (
	"cmp"
	"context"
	"slices"
)

// An audit rebuilds parts of its period, each to answer one question. This file sees to it that the audit's verdict
// is never better than the damage, or the lack of servers, that such a rebuild has met. That a part is open
// says nothing of the period, since its edges are the audit's own choice.

// rebuildPart rebuilds a part of an audit's period, and discards the entries. It adds to the
// audit's report the damage that it meets, and a finding with the given detail if it lacks servers.
func (v *Investigator) rebuildPart(ctx context.Context, report *Report, part Request, sayUnread string) (*Report, error) {
	r := &run{req: part, each: func(Entry) error { return nil }}
	rebuilt, err := v.perform(ctx, r)
	if err != nil {
		return nil, err
	}
	addDamage(report, rebuilt)
	if r.lacksServers(rebuilt) {
		addLackOfServers(report, sayUnread)
	}
	return rebuilt, nil
}

// lacksServers reports whether another try could add to a run's report. None opens what the grant bars.
func (r *run) lacksServers(report *Report) bool {
	lacksSome := report.Verdict == Incomplete || report.Count(Unavailable) > 0
	return lacksSome && (r.outsideGrant == 0 || r.awaitsShares)
}

func addLackOfServers(report *Report, detail string) {
	if report.Verdict.Worse(Incomplete) != report.Verdict {
		report.Findings = append(report.Findings, Finding{Kind: Unavailable, Detail: detail})
		report.Verdict = Incomplete
		sortFindings(report)
	}
}

// addDamage leaves out what the report has already. A part cuts a finding at its edges, and an audit may call it by another kind.
func addDamage(report, rebuilt *Report) {
	if rebuilt.Verdict != Damaged {
		return
	}
	known := slices.Clone(report.Findings)
	for _, f := range rebuilt.Findings {
		covers := func(other Finding) bool {
			isWithin := other.First <= f.First && max(f.First, f.Last) <= max(other.First, other.Last)
			return other.Kind.Verdict() == Damaged && other.Life == f.Life && isWithin
		}
		if f.Kind.Verdict() == Damaged && !slices.ContainsFunc(known, covers) {
			report.Findings = append(report.Findings, f)
		}
	}
	report.Verdict = Damaged
	sortFindings(report)
}

func sortFindings(report *Report) {
	slices.SortStableFunc(report.Findings, func(a, b Finding) int {
		return cmp.Or(cmp.Compare(a.Life, b.Life), cmp.Compare(a.First, b.First))
	})
}
