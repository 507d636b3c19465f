package rebuild

import (
	"context"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// How much around a stop an audit rebuilds.
const (
	// beforeAStop has a whole epoch, and each epoch seals all bookmarks.
	beforeAStop = 2 * time.Minute
	// afterAStop is longer than a follower may take to find its place without a note, which headers show.
	afterAStop = 30 * time.Second
	// Each look for an older bookmark goes reachGrowth times as far back. Beyond longestReach, it takes all that is kept.
	reachGrowth  = 8
	longestReach = 30 * 24 * time.Hour
)

const (
	sayRestartUnread     = "too few servers supplied the epochs around a restart: try again when more are up"
	sayRestartsUngranted = "Before the grant's beginning, neither a rewritten log nor a clock that stays behind was looked for."
	sayBookmarksDamaged  = "Epochs before the period are damaged, so a log may have been rewritten during a stop unseen. A rebuild of the whole host shows that damage."
	sayStopUngranted     = "The grant does not open both sides of a stop, so a log may have been rewritten during that unseen."
)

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
		rebuilt, err := v.rebuildWithBookmarks(ctx, report, window, since)
		if err != nil {
			return err
		}
		report.DateStartsBy(rebuilt)
		known := report.Findings // The findings of two logs can be equal, and both count.
		for _, f := range rebuilt.Findings {
			if f.IsOfARewrittenFile() && !slices.Contains(known, f) {
				report.Findings = append(report.Findings, f)
			}
		}
		if rebuilt.OutsideGrant > 0 && !slices.Contains(report.Caveats, sayStopUngranted) {
			report.Caveats = append(report.Caveats, sayStopUngranted)
		}
	}
	sortFindings(report)
	return nil
}

// fromGranted is for a period whose start the investigator has not chosen. No try would open what
// lies before the grant's beginning, so the report says that this was left out, and is not incomplete for it.
func (v *Investigator) fromGranted(report *Report, since time.Time) time.Time {
	granted := v.grant.Since.Add(trust.EdgeOfAGrant)
	if v.grant.Since.IsZero() || !since.Before(granted) {
		return since
	}
	report.Caveats = append(report.Caveats, sayRestartsUngranted)
	return granted
}

// rebuildWithBookmarks rebuilds a window. If a start in it has found a file whose last bookmark is older,
// it looks further and further back for that, and adds what the comparison finds in the window.
// The audit, whose period begins at since, gets the damage and the lack of servers that it meets.
func (v *Investigator) rebuildWithBookmarks(ctx context.Context, audit *Report, window Request, since time.Time) (*Report, error) {
	discard := func(Entry) error { return nil }
	r := &run{req: window, each: discard}
	report, err := v.perform(ctx, r)
	if err != nil {
		return nil, err
	}
	addDamage(audit, report)
	lacksServers, isDamagedEarlier := r.lacksServers(report), false
	wider := window
	for reach := reachGrowth * beforeAStop; r.fold.LacksBookmarkSince(window.Since) && !wider.Since.IsZero(); reach *= reachGrowth {
		wider.Since = window.Since.Add(-reach)
		if reach > longestReach {
			wider.Since = time.Time{}
		}
		r = &run{req: wider, each: discard}
		found, err := v.perform(ctx, r)
		if err != nil {
			return nil, err
		}
		isDamagedEarlier = found.Verdict == Damaged
		for _, f := range found.Findings {
			if f.IsOfARewrittenFile() && !f.Time.Before(window.Since) && !slices.Contains(report.Findings, f) {
				report.Findings = append(report.Findings, f)
			}
		}
		if found.Count(Unavailable) > 0 {
			lacksServers = lacksServers || r.lacksServers(found)
			break
		}
	}
	if lacksServers {
		addLackOfServers(audit, sayRestartUnread)
	}
	if isDamagedEarlier {
		err = v.addEarlierDamage(ctx, audit, wider, since)
	}
	return report, err
}

// addEarlierDamage is for a look for bookmarks that has met damage. What lies before the period does not decide its verdict.
func (v *Investigator) addEarlierDamage(ctx context.Context, audit *Report, looked Request, since time.Time) error {
	if looked.Since.Before(since) {
		looked.Since = since
	}
	within, err := v.rebuildPart(ctx, audit, looked, sayRestartUnread)
	if err != nil {
		return err
	}
	if within.Verdict != Damaged && !slices.Contains(audit.Caveats, sayBookmarksDamaged) {
		audit.Caveats = append(audit.Caveats, sayBookmarksDamaged)
	}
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
