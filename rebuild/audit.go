package rebuild

import (
	"context"
	"time"
)

// auditCaveat says what an audit leaves unchecked.
const auditCaveat = "An audit checks checkpoints and signed headers, and takes four servers' word that they hold the shares. " +
	"Of an uneventful epoch that seven servers outline alike, and whose end the next checkpoint names, it reads only the checkpoint. " +
	"Only a rebuild finds shares or key shares that were spoiled, entries whose tags fail, " +
	"and the receipts that decide a fork or show that a clock is wrong."

const sayReceiptsAwaited = "too few servers supplied the epochs whose receipts could show when a life was revoked: try again when more are up"

// Audit checks a host's chain of checkpoints and headers for a period, whose
// sides are open where they are zero. It gathers and proves as Rebuild does, but
// asks for no key shares and no data. The report's entries are those of the
// batches that touch the period, and it lists no stretches: no entry is proven.
//
// There is one exception. If a life without a sealed end is revoked, only receipts can show that
// this was before the period (R22). Those are encrypted, so the epochs at the period's start are opened.
func (v *Investigator) Audit(ctx context.Context, host string, since, until time.Time) (*Report, error) {
	req := Request{Host: host, Since: since, Until: until, SkipWitnessed: true}
	audit := &run{req: req, isAudit: true}
	report, err := v.perform(ctx, audit)
	if err == nil && audit.fold.Revocations().LeaveWindowOpen {
		report, err = v.auditWithReceipts(ctx, req)
	}
	if err != nil {
		return nil, err
	}
	report.Caveats = []string{auditCaveat}
	return report, nil
}

// auditWithReceipts learns from a rebuild of a period's first moment which lives the
// servers were refusing by then, and audits the period in that knowledge.
func (v *Investigator) auditWithReceipts(ctx context.Context, req Request) (*Report, error) {
	firstMoment := &run{req: req, each: func(Entry) error { return nil }}
	firstMoment.req.Until = req.Since.Add(time.Microsecond)
	if _, err := v.perform(ctx, firstMoment); err != nil {
		return nil, err
	}
	found := firstMoment.fold.Revocations()
	audit := &run{req: req, isAudit: true, revokedBefore: found.Before}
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
