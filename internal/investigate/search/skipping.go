package search

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/verdict"
	"github.com/shardwitness/shardwitness/rebuild"
)

// This file reads a host's window around its skips (R56).
//
// The invariant: the scanner and the report end up as after one rebuild of the whole window, provided that the indexer is honest,
// and that the servers still hold what is skipped. Each number of each life is read afresh, or is in a skip, or is proven afresh to
// claim no time in the window. Whenever that is not so, or the parts might not add up to the whole, the whole is read after all.

var (
	errNeedsScan = errors.New("the parts may not add up to the whole window")
	errCutSkips  = errors.New("some of the skips have expired")
)

// readWindow is a rebuild of a window, less the hours that the plan skips.
func (r *run) readWindow(ctx context.Context, whole rebuild.Request, scanner *scanner) (*rebuild.Report, error) {
	var skips []*skip
	if r.plan != nil {
		skips = r.plan.skips[whole.Host]
	}
	for len(skips) > 0 {
		parts := &parts{investigator: r.investigator, whole: whole, scanner: scanner, scopes: hostResult{among: r.hostCount}}
		report, err := parts.readAround(ctx, skips)
		switch {
		case errors.Is(err, errCutSkips):
			skips = slices.DeleteFunc(slices.Clone(skips), parts.mayHaveExpired)
		case errors.Is(err, errNeedsScan) || errors.Is(err, rebuild.ErrUnknownHost):
			skips = nil
		default:
			return report, err
		}
		scanner.beginAgain()
	}
	return r.investigator.Rebuild(ctx, whole, scanner.take)
}

// parts is one attempt to put a window together.
type parts struct {
	investigator prover
	whole        rebuild.Request
	scanner      *scanner

	last    *rebuild.Report // of the latest part
	verdict rebuild.Verdict
	lives   map[uint32]rebuild.Life // only Began and Proven
	found   []rebuild.Finding
	inputs  []rebuild.Input
	scopes  hostResult

	hasOtherInputs bool
}

func (p *parts) readAround(ctx context.Context, skips []*skip) (*rebuild.Report, error) {
	p.lives = map[uint32]rebuild.Life{}
	part := p.whole
	for _, s := range skips {
		if part.Since.Before(s.since) {
			part.Until = lastMomentBefore(s.since)
			if err := p.read(ctx, part, p.scanner.take); err != nil {
				return nil, err
			}
		}
		p.pass(s)
		part.Since = s.before
	}

	// The end is always judged afresh, which also shows today's lives, cuts and purges.
	part.Until = p.whole.Until
	each := p.scanner.take
	if !part.Until.IsZero() && part.Since.After(part.Until) {
		part.Since = part.Until
		each = func(rebuild.Entry) error { return nil } // the last skip has counted it
	}
	if err := p.read(ctx, part, each); err != nil {
		return nil, err
	}
	if slices.ContainsFunc(skips, p.mayHaveExpired) {
		return nil, errCutSkips
	}
	if len(p.found) > verdict.MaxRemarks { // one report would have left some out, or joined them
		return nil, errNeedsScan
	}
	report := p.joinedReport()
	return report, p.checkOtherNumbers(ctx, report.Lives)
}

func (p *parts) read(ctx context.Context, part rebuild.Request, each func(rebuild.Entry) error) error {
	report, doubtsClock, err := p.investigator.RebuildPart(ctx, part, each)
	if err != nil {
		return err
	}
	followsASkip := part.Since.After(p.whole.Since)
	if doubtsClock || !standsForAPart(report) || followsASkip && mayDoubtItsStart(report) {
		return errNeedsScan
	}
	p.last = report
	p.verdict = p.verdict.Worse(report.Verdict)
	p.found = append(p.found, hidingFindings(report)...)
	p.inputs = withInputs(p.inputs, report.Inputs)
	p.hasOtherInputs = p.hasOtherInputs || report.HasOtherInputs
	p.scopes.addScope(report.Scope)
	for _, life := range report.Lives {
		joined := p.lives[life.Life]
		joined.Began = cmp.Or(joined.Began, life.Began)
		joined.Proven = append(joined.Proven, life.Proven...)
		p.lives[life.Life] = joined
	}
	return nil
}

// standsForAPart reports whether a part's findings are those that the whole window has there. A wrong clock moves
// entries across the edges of the parts. What is lost, purged or out of reach has no proven time, and may be in a skip.
func standsForAPart(report *rebuild.Report) bool {
	lacksNothing := report.Verdict.Worse(rebuild.Open) == rebuild.Open && len(report.Purges) == 0
	return lacksNothing && report.Apart == 0 && report.Count(rebuild.Clock) == 0 && len(report.Omitted) == 0
}

// mayDoubtItsStart reports whether a finding may speak of the time before a part, or of the edge at which the part begins.
// The whole window has no such edge. A life that was revoked long ago is an example, if the receipts just before the part do not show that.
func mayDoubtItsStart(report *rebuild.Report) bool {
	return slices.ContainsFunc(hidingFindings(report), func(f rebuild.Finding) bool {
		if !f.Time.IsZero() {
			return f.Time.Before(report.Since.Add(-edgeOfAnHour))
		}
		hasAnEarlierEntry := func(l rebuild.Life) bool { return l.Life == f.Life && len(l.Proven) > 0 && l.Proven[0].First < f.First }
		return f.Kind == rebuild.OpenEnd && !slices.ContainsFunc(report.Lives, hasAnEarlierEntry)
	})
}

// pass takes a skip as if it had been read.
func (p *parts) pass(s *skip) {
	result := p.scanner.result
	result.addCounts(&s.counts)
	result.Unread += s.counts.Entries
	result.UnreadHours += uint64(s.before.Sub(s.since) / time.Hour)
	for _, sending := range s.sending {
		result.noteSending(sending)
	}
	p.found = append(p.found, s.findings...)
	p.inputs = withInputs(p.inputs, s.inputs)
	p.scopes.addScope(s.counts.Scope)
	if s.life != 0 {
		joined := p.lives[s.life]
		joined.Proven = append(joined.Proven, rebuild.Stretch{First: s.first, Last: s.last, FirstTime: s.counts.Seen.Since})
		p.lives[s.life] = joined
	}
}

// mayHaveExpired goes by the cuts that the latest part has shown.
func (p *parts) mayHaveExpired(s *skip) bool {
	return slices.ContainsFunc(p.last.Cuts, func(cut rebuild.CutOrder) bool {
		return cut.Life == s.life && cut.FirstSeq > s.first || cut.Date.Add(edgeOfAnHour).After(s.since)
	})
}

// joinedReport has all that a search takes from a report. The rest of it is that of the last part.
func (p *parts) joinedReport() *rebuild.Report {
	report := *p.last
	report.Since = p.whole.Since
	report.Verdict = p.verdict
	report.Findings = p.found
	slices.SortStableFunc(report.Findings, func(a, b rebuild.Finding) int {
		return cmp.Or(cmp.Compare(a.Life, b.Life), cmp.Compare(a.First, b.First))
	})
	report.Inputs, report.HasOtherInputs = p.inputs, p.hasOtherInputs || len(p.inputs) == maxRoutes
	report.Scope = p.scopes.Scope
	for i := range report.Lives {
		life := &report.Lives[i]
		life.Began, life.Proven = p.lives[life.Life].Began, joinStretches(p.lives[life.Life].Proven)
	}
	return &report
}

// joinStretches joins those that touch or overlap.
func joinStretches(stretches []rebuild.Stretch) (joined []rebuild.Stretch) {
	slices.SortStableFunc(stretches, func(a, b rebuild.Stretch) int { return cmp.Compare(a.First, b.First) })
	for _, next := range stretches {
		if last := len(joined) - 1; last >= 0 && next.First <= joined[last].Last+1 {
			joined[last].Last = max(joined[last].Last, next.Last)
		} else {
			joined = append(joined, next)
		}
	}
	return joined
}

// checkOtherNumbers asks for the whole window in each range of numbers that was neither read nor skipped.
// An entry there has come after its hour was indexed, or was backdated into it.
func (p *parts) checkOtherNumbers(ctx context.Context, lives []rebuild.Life) error {
	for _, life := range lives {
		for _, other := range numbersOutside(life.Proven) {
			// Without an end in time, the last part has read to the life's end. What follows has come since, as it can after a scan.
			if other.Last == 0 && p.whole.Until.IsZero() {
				other.Last = life.Next - 1
				if other.Last < other.First {
					continue
				}
			}
			request := rebuild.Request{Host: p.whole.Host, Life: life.Life, From: other.First, To: other.Last, Since: p.whole.Since, Until: p.whole.Until}
			isEmpty, err := p.investigator.IsEmpty(ctx, request)
			if err != nil {
				return err
			}
			if !isEmpty {
				return errNeedsScan
			}
		}
	}
	return nil
}

// numbersOutside returns the ranges that some sorted stretches leave. The last has no end.
func numbersOutside(stretches []rebuild.Stretch) (others []rebuild.Stretch) {
	next := uint64(1)
	for _, s := range stretches {
		if s.First > next {
			others = append(others, rebuild.Stretch{First: next, Last: s.First - 1})
		}
		next = s.Last + 1
	}
	return append(others, rebuild.Stretch{First: next})
}
