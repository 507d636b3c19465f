package verdict

import "slices"

// This file says which times and numbers a report does not cover.

const sayBeganLate = "the host began to record only after the window's start"

// IsLateStart reports whether f is the one that Unseen gives for the time before the host began.
func (f Finding) IsLateStart() bool { return f.Detail == sayBeganLate }

// Unseen returns a finding for each time in which something may have happened on the host,
// and left no proven entry in r. The findings that r has omitted count too, if Hides says so.
//
// Each reservation of r has such a finding. So whoever calls a host covered only if
// there is none is never more reassuring than the rebuild.
func (r *Report) Unseen() []Finding {
	var unseen []Finding
	if began, isLate := r.beganInsideWindow(); isLate && r.Verdict != Absent {
		unseen = append(unseen, Finding{Kind: Stopped, Detail: sayBeganLate, Since: r.Since, Until: began})
	}
	for _, f := range r.Findings {
		if r.Hides(f.Kind) {
			unseen = append(unseen, f)
		}
	}
	if r.Count(Purged) == 0 { // nothing shows what times the purged epochs claimed
		for _, order := range r.Purges {
			unseen = append(unseen, Finding{Kind: Purged, Life: order.Life, Detail: order.detail()})
		}
	}
	return unseen
}

// Hides reports whether a finding of some kind stands for something that r does not
// show. A kind that is added later does, unless it is named here.
func (r *Report) Hides(kind Kind) bool {
	switch kind {
	case RejectedShare, NewLife, WeaklyStored:
		return false
	case Clock: // which puts entries outside a window
		return !r.Since.IsZero() || !r.Until.IsZero()
	}
	return true
}

// StopAtEnd returns the clean stop with which the host ends, in a window that reaches up to now.
//
// A whole stream ends in such a stop, so a rebuild has no finding for it. But it is also how
// a host looks whose emitter an intruder has stopped, and nothing since then is covered.
func (r *Report) StopAtEnd() (stop Finding, isStopped bool) {
	isFindingAlready := !r.NotRecording.StoppedSince.IsZero()
	if !r.Until.IsZero() || isFindingAlready || len(r.Lives) == 0 {
		return Finding{}, false
	}
	last := r.CurrentLife()
	// The host may have been started again, if the servers that would know are away or have lost that run.
	mayFollow := func(f Finding) bool { return f.Kind == Unavailable && f.Life == last.Life && f.First >= last.Next }
	return last.LastStop(r.Rebuilt), last.Stopped && !slices.ContainsFunc(r.Findings, mayFollow)
}
