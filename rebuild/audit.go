package rebuild

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/verdict"
)

// auditCaveat says what an audit leaves unchecked.
const auditCaveat = "An audit checks checkpoints and signed headers, and takes four servers' word that they hold the shares. " +
	"Of an uneventful epoch that seven servers outline alike, and whose end the next checkpoint names, it reads only the checkpoint. " +
	"Only a rebuild finds shares or key shares that were spoiled, entries whose tags fail, " +
	"and the receipts that decide a fork. " +
	"Where the headers give a sign of a delay at the period's end, or of a clock that has jumped or is wrong, an audit rebuilds that part before it says intact."

const sayReceiptsAwaited = "too few servers supplied the epochs whose receipts could show when a life was revoked: try again when more are up"

// Audit checks a host's chain of checkpoints and headers for a period, whose
// sides are open where they are zero. It gathers and proves as Rebuild does, but
// asks for no key shares and no data. The report's entries are those of the
// batches that touch the period, and it lists no stretches: no entry is proven.
//
// There are two exceptions, since receipts and notes are encrypted. If a life without a sealed end is
// revoked, only receipts can show that this was before the period (R22), so the epochs at the period's
// start are opened. And a period is not called intact while its headers give a sign that an input was
// held back at its end, or that the clock has moved an edge (R25): that part of it is rebuilt first.
// Nor is it called open for a time that the servers' dates refute (R23): a rebuild then judges all of it.
func (v *Investigator) Audit(ctx context.Context, host string, since, until time.Time) (*Report, error) {
	req := Request{Host: host, Since: since, Until: until, SkipWitnessed: true}
	audit := &run{req: req, isAudit: true}
	report, err := v.perform(ctx, audit)
	if err == nil && audit.fold.Revocations().LeaveWindowOpen {
		report, err = v.auditWithReceipts(ctx, audit)
	}
	if err != nil {
		return nil, err
	}
	if audit.fold.IsMisled() && report.Verdict == Open {
		if report, err = v.Rebuild(ctx, req, func(Entry) error { return nil }); err != nil {
			return nil, err
		}
		for i := range report.Lives {
			report.Lives[i].Proven = []verdict.Stretch{}
		}
	} else if from, isNeeded := audit.fold.RebuildFrom(); isNeeded && report.Verdict == Intact {
		if err := v.addRebuilt(ctx, report, req, from); err != nil {
			return nil, err
		}
	}
	report.Caveats = []string{auditCaveat}
	return report, nil
}

// addRebuilt rebuilds an audited period from a time on, and adds to the audit's report
// whatever keeps that from being intact.
func (v *Investigator) addRebuilt(ctx context.Context, report *Report, req Request, from time.Time) error {
	req.Since = from
	rebuilt, err := v.Rebuild(ctx, req, func(Entry) error { return nil })
	if err != nil || rebuilt.Verdict == Intact {
		return err
	}
	report.Verdict = rebuilt.Verdict
	for _, f := range rebuilt.Findings {
		isSame := func(known Finding) bool {
			return known.Kind == f.Kind && known.Life == f.Life && known.First == f.First
		}
		isReason := f.Kind.Verdict() != Intact || f.Kind == Clock
		if isReason && !slices.ContainsFunc(report.Findings, isSame) {
			report.Findings = append(report.Findings, f)
		}
	}
	slices.SortStableFunc(report.Findings, func(a, b Finding) int {
		return cmp.Or(cmp.Compare(a.Life, b.Life), cmp.Compare(a.First, b.First))
	})
	return nil
}

// auditWithReceipts learns from a rebuild of a period's first moment which lives the
// servers were refusing by then, and performs the audit again in that knowledge.
func (v *Investigator) auditWithReceipts(ctx context.Context, audit *run) (*Report, error) {
	req := audit.req
	firstMoment := &run{req: req, each: func(Entry) error { return nil }}
	firstMoment.req.Until = req.Since.Add(time.Microsecond)
	if _, err := v.perform(ctx, firstMoment); err != nil {
		return nil, err
	}
	found := firstMoment.fold.Revocations()
	*audit = run{req: req, isAudit: true, revokedBefore: found.Before}
	report, err := v.perform(ctx, audit)
	if err != nil {
		return nil, err
	}
	if found.MayBeMore && audit.fold.Revocations().LeaveWindowOpen {
		report.Findings = append(report.Findings, Finding{Kind: Unavailable, Detail: sayReceiptsAwaited})
		report.Verdict = report.Verdict.Worse(Incomplete)
	}
	return report, nil
}
