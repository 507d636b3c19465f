package rebuild

import (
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
	"Before it says unbroken, an audit rebuilds the period's first and last moment, and any part in which headers or receipts give a sign of a delay or of a wrong clock."

// HeldCaveat goes with an audit whose grant does not open the epochs that servers keep below a cut.
const HeldCaveat = "A legal hold may have kept entries that are called expired here. Only a grant for their dates can show that."

const (
	sayReceiptsAwaited = "too few servers supplied the epochs whose receipts could show when a life was revoked: try again when more are up"
	sayUnlessHeld      = " (but a legal hold may have kept the entries)"
	sayStartUnread     = "too few servers supplied the epochs at the period's start: try again when more are up"
	sayClockUnread     = "too few servers supplied the epochs whose receipts could show a wrong clock: try again when more are up"
)

// Audit checks a host's chain of checkpoints and headers for a period, whose
// sides are open where they are zero. It gathers and proves as Rebuild does, but
// asks for no key shares and no data. The report's entries are those of the
// batches that touch the period, and it lists no stretches: no entry is proven.
// So its best verdict is Unbroken, and never Intact.
//
// But receipts and notes are encrypted, and only they show whether the host was recording, with a right
// clock, at the period's edges (R25). So before a period is called unbroken, its first and its last
// moment are rebuilt, which opens a few epochs each. If their receipts put the clock in doubt, all of it is.
// The epochs around each restart are rebuilt too, and some of those that came late, since only their notes show
// a rewritten log, or a clock that stays behind. AuditHeaders says what else may be opened.
func (v *Investigator) Audit(ctx context.Context, host string, since, until time.Time) (*Report, error) {
	audit := newAudit(host, since, until)
	req := audit.req
	report, isRebuilt, err := v.auditHeaders(ctx, audit)
	switch {
	case err != nil || isRebuilt:
	case report.Verdict == Intact || report.Verdict == Retired:
		err = v.checkEdges(ctx, report, req)
	case report.Verdict == Open && !since.IsZero():
		err = v.checkStart(ctx, report, req)
	}
	if err == nil && since.IsZero() {
		since = v.fromGranted(report, since)
	}
	if err == nil {
		err = v.checkClock(ctx, report, audit.fold.DoubtedEpochs())
	}
	if err == nil {
		err = v.checkRestarts(ctx, report, since, until)
	}
	return asAudit(report, err)
}

// LookBack is AuditHeaders up to now, and also finds the logs that were rewritten during a stop.
func (v *Investigator) LookBack(ctx context.Context, host string, since time.Time) (*Report, error) {
	report, err := v.AuditHeaders(ctx, host, since, time.Time{})
	if err == nil {
		err = v.checkRestarts(ctx, report, v.fromGranted(report, since), time.Time{})
	}
	return asAudit(report, err)
}

// IsOfAnAuditsBlindSpot reports whether a caveat names something that an audit could not check of one host, and checks of most.
func IsOfAnAuditsBlindSpot(caveat string) bool {
	return caveat == HeldCaveat || caveat == sayBookmarksDamaged || caveat == sayStopUngranted
}

// asAudit keeps a report whose entries were not opened from calling them intact. A rebuild may find them altered.
func asAudit(report *Report, err error) (*Report, error) {
	if err != nil {
		return nil, err
	}
	report.Verdict = report.Verdict.Worse(Unbroken)
	return report, nil
}

// checkEdges rebuilds the first and the last moment of a period that its headers call intact.
//
// The servers' dates cannot stand in for that. They are unsigned, and are those of an epoch's
// newest part, which a thief can hold back until the time that it claims.
func (v *Investigator) checkEdges(ctx context.Context, report *Report, req Request) error {
	window, err := req.window()
	if err != nil {
		return err
	}
	if !req.Since.IsZero() {
		first, doubtsClock, err := v.rebuildMoment(ctx, req, window.Since)
		if err != nil {
			return err
		}
		report.DateStartsBy(first)
		// It may well be open, since a host need not be recording when a period begins.
		if doubtsClock || first.Verdict.Worse(Open) != Open {
			return v.addRebuilt(ctx, report, req, req.Since)
		}
	}
	if req.Until.IsZero() {
		return nil
	}
	last, doubtsClock, err := v.rebuildMoment(ctx, req, window.Until)
	if err != nil {
		return err
	}
	if doubtsClock {
		return v.addRebuilt(ctx, report, req, req.Since)
	}
	addReasons(report, last)
	return nil
}

// checkStart rebuilds the first moment of a period that is open anyway, as that of each running host
// is if it has no end. Only receipts show a stop that an old clock has dated before the period.
func (v *Investigator) checkStart(ctx context.Context, report *Report, req Request) error {
	req.Since = verdict.TimeOf(req.Since.UnixMicro())
	req.Until = req.Since
	first, err := v.rebuildPart(ctx, report, req, sayStartUnread)
	if err != nil {
		return err
	}
	report.DateStartsBy(first)
	return nil
}

// checkClock rebuilds the epochs that begin at some times, until the report has a wrong clock.
func (v *Investigator) checkClock(ctx context.Context, report *Report, epochs []time.Time) error {
	for _, began := range epochs {
		if report.Count(Clock) > 0 {
			break
		}
		req := Request{Host: report.Host, Since: began, Until: began.Add(time.Minute), SkipWitnessed: true}
		rebuilt, err := v.rebuildPart(ctx, report, req, sayClockUnread)
		if err != nil {
			return err
		}
		if i := slices.IndexFunc(rebuilt.Findings, Finding.IsOfASkewedClock); i >= 0 {
			report.Findings = append(report.Findings, rebuilt.Findings[i])
		}
	}
	return nil
}

// rebuildMoment rebuilds one microsecond of a period, and discards the entries.
func (v *Investigator) rebuildMoment(ctx context.Context, req Request, moment int64) (_ *Report, doubtsClock bool, err error) {
	req.Since = verdict.TimeOf(moment)
	req.Until = req.Since
	return v.RebuildPart(ctx, req, func(Entry) error { return nil })
}

// AuditHeaders is Audit without the rebuild of both edges, for those who want the stops and troubles
// that headers show. It opens nothing of an uneventful host, so its "unbroken" can miss a wrong clock.
//
// If a life without a sealed end is revoked, only receipts can show that this was before the period (R22),
// so the epochs at the period's start are opened. And a period is not called unbroken while its headers give a sign
// that an input was held back at its end, or that the clock has moved an edge (R25): that part of it is rebuilt first.
// Nor is it called open for a time that the servers' dates refute (R23), or expired where servers
// have kept it under a legal hold (R33): a rebuild then judges all of it.
func (v *Investigator) AuditHeaders(ctx context.Context, host string, since, until time.Time) (*Report, error) {
	report, _, err := v.auditHeaders(ctx, newAudit(host, since, until))
	return asAudit(report, err)
}

func newAudit(host string, since, until time.Time) *run {
	return &run{req: Request{Host: host, Since: since, Until: until, SkipWitnessed: true}, isAudit: true}
}

// auditHeaders also reports whether it has rebuilt the whole period.
func (v *Investigator) auditHeaders(ctx context.Context, audit *run) (_ *Report, isRebuilt bool, _ error) {
	req := audit.req
	report, err := v.perform(ctx, audit)
	if err == nil && audit.fold.Revocations().LeaveWindowOpen {
		report, err = v.auditWithReceipts(ctx, audit)
	}
	if err != nil {
		return nil, false, err
	}
	isMisled := audit.fold.IsMisled() && report.Verdict == Open
	mayBeHeld := audit.skipsHeld && report.Count(Expired) > 0
	if isMisled || mayBeHeld {
		rebuilt, err := v.Rebuild(ctx, req, func(Entry) error { return nil })
		if err != nil {
			return nil, false, err
		}
		// What is on hold may be older than the grant, and that is no fault of the host's.
		isRebuilt = isMisled || rebuilt.OutsideGrant == 0
		if isRebuilt {
			report = rebuilt
			for i := range report.Lives {
				report.Lives[i].Proven = []verdict.Stretch{}
			}
		}
	}
	isHeldUnread := mayBeHeld && !isRebuilt
	if from, isNeeded := audit.fold.RebuildFrom(); isNeeded && !isRebuilt && (report.Verdict == Intact || report.Verdict.IsGone()) {
		if err := v.addRebuilt(ctx, report, req, from); err != nil {
			return nil, false, err
		}
		isRebuilt = from.Equal(req.Since)
	}
	report.Caveats = []string{auditCaveat}
	if isHeldUnread {
		report.Caveats = append(report.Caveats, HeldCaveat)
		for i, f := range report.Findings {
			if f.Kind == Expired {
				report.Findings[i].Detail += sayUnlessHeld
			}
		}
	}
	for _, life := range report.Lives {
		report.Caveats = append(report.Caveats, life.History()...)
	}
	return report, isRebuilt, nil
}

// addRebuilt rebuilds an audited period from a time on, and adds to the audit's report
// whatever keeps that from being intact.
func (v *Investigator) addRebuilt(ctx context.Context, report *Report, req Request, from time.Time) error {
	req.Since = from
	rebuilt, err := v.Rebuild(ctx, req, func(Entry) error { return nil })
	if err != nil {
		return err
	}
	report.DateStartsBy(rebuilt)
	addReasons(report, rebuilt)
	return nil
}

// addReasons adds to an audit's report, which is intact, whatever keeps a rebuild of a part of its period from being so.
func addReasons(report, rebuilt *Report) {
	if rebuilt.Verdict == Intact || rebuilt.Verdict.IsGone() && report.Verdict.IsGone() {
		return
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
	sortFindings(report)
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
