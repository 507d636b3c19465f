package rebuild

import (
	"cmp"
	"context"
	"slices"
	"time"
)

// How much around a stop an audit rebuilds.
const (
	// beforeAStop has a whole epoch, and each epoch seals all bookmarks.
	beforeAStop = 2 * time.Minute
	// afterAStop is longer than a follower may take to find its place without a note, which headers show.
	afterAStop = 30 * time.Second
)

const sayRestartUnread = "too few servers supplied the epochs around a restart: try again when more are up"

// checkRestarts adds the followed files that were rewritten during the stops which an audit has found (R38).
// The host cannot know of that, so no header shows it. Only the bookmarks on both sides of the stop do.
func (v *Investigator) checkRestarts(ctx context.Context, report *Report, since, until time.Time) error {
	var windows []Request
	for _, f := range report.Findings {
		if !f.EndsInRestart() {
			continue
		}
		next := Request{Host: report.Host, Since: f.Since.Add(-beforeAStop), Until: f.Until.Add(afterAStop), SkipWitnessed: true}
		windows = joinWindows(windows, next)
	}
	for _, window := range windows {
		if window.Since.Before(since) {
			window.Since = since
		}
		if !until.IsZero() && window.Until.After(until) {
			window.Until = until
		}
		if window.Until.Before(window.Since) {
			continue
		}
		rebuilt, err := v.Rebuild(ctx, window, func(Entry) error { return nil })
		if err != nil {
			return err
		}
		report.DateStartsBy(rebuilt)
		for _, f := range rebuilt.Findings {
			if f.IsOfARewrittenFile() {
				report.Findings = append(report.Findings, f)
			}
		}
		if rebuilt.Verdict == Incomplete && report.Verdict.Worse(Incomplete) != report.Verdict {
			report.Findings = append(report.Findings, Finding{Kind: Unavailable, Detail: sayRestartUnread})
			report.Verdict = Incomplete
		}
	}
	slices.SortStableFunc(report.Findings, func(a, b Finding) int {
		return cmp.Or(cmp.Compare(a.Life, b.Life), cmp.Compare(a.First, b.First))
	})
	return nil
}

// joinWindows keeps a host that restarts again and again from having the same minutes rebuilt for each time.
func joinWindows(windows []Request, next Request) []Request {
	if next.Until.Before(next.Since) { // the clock was set back
		next.Since, next.Until = next.Until.Add(-afterAStop), next.Since.Add(beforeAStop)
	}
	if len(windows) == 0 {
		return append(windows, next)
	}
	last := &windows[len(windows)-1]
	if next.Since.Before(last.Since) || next.Since.After(last.Until) || next.Until.Before(last.Until) {
		return append(windows, next)
	}
	last.Until = next.Until
	return windows
}
