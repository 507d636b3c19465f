package check

import (
	"slices"
	"strings"
	"time"
)

// This file checks the notes by which a host says that a refusal was sealed late (R25).
// The lab's hosts never wait for room and have no named inputs, so only a refusal or an
// allowance can make them seal a note.

const (
	// A window is open if it ends within noteReach of the time that a note covers. The
	// note's seconds are rounded up, so that time may begin a second before the refusal.
	noteReach    = 15 * time.Second
	noteRounding = time.Second
	// A refusal for want of room that is sealed this long after its time gets a note.
	lateAfter = 2 * time.Second
	// offerSlack is for an offer that takes long, which the generator's lag does not show.
	offerSlack = 3 * time.Second
	// largestEntry is the most that is not refused for its size alone.
	largestEntry = 1 << 20
	// A report joins the findings of refusals once it has this many.
	mostRefusedFindings = 1000
)

// explainsNote reports whether a source finding has a cause. The note of a late
// refusal is in the same batch as that refusal's count.
func (s *stream) explainsNote(note finding, report *answer) bool {
	isOfWaiting := note.Trouble == "unreadable" && note.Count > 0
	switch {
	case note.Source != "":
		return false
	case s.Slowed:
		return note.Trouble == "slowed" || isOfWaiting
	case !isOfWaiting:
		return false
	}
	refusals := 0
	for _, f := range report.Findings {
		if f.Kind != "refused" {
			continue
		}
		refusals++
		if f.First == note.First || s.sharesASavedBatch(f.First, note.First) || refusals == mostRefusedFindings && f.First < note.First {
			return true
		}
	}
	return false
}

// sharesASavedBatch reports whether the record has a batch that holds a place, and ends just at batchEnd.
func (h *history) sharesASavedBatch(place, batchEnd uint64) bool {
	isThatBatch := func(s save) bool { return s.first <= place && place < s.next && s.next == batchEnd }
	return slices.ContainsFunc(h.runs, func(r run) bool { return slices.ContainsFunc(r.saves[h.host], isThatBatch) })
}

// isOpenForALateRefusal reports whether a window is open only for a note, and the host
// has refused an entry whose note may reach the window's end.
func (c *checker) isOpenForALateRefusal(h *history, w window, report *answer, sealings []sealing) bool {
	isOpenEnd := func(f finding) bool { return f.Kind == "open-end" }
	hasOtherCause := func(f finding) bool { return isOpenEnd(f) && !strings.Contains(f.Detail, "not being read promptly") }
	if report.Verdict != "open" || !slices.ContainsFunc(report.Findings, isOpenEnd) || slices.ContainsFunc(report.Findings, hasOtherCause) {
		return false
	}

	// A refusal is sealed no later than the next entry that is accepted. So the last refusal
	// that is early enough has the last note. A note of slowing may come later.
	var refusedBefore uint64
	for walk := h.walk(c.plan); walk.next() && !h.runs[walk.run].at(walk.At).After(w.until.Add(noteReach+noteRounding)); {
		if walk.seq == 0 {
			refusedBefore = walk.nextSeq
		}
	}
	if refusedBefore == 0 {
		return false
	}
	next := slices.IndexFunc(sealings, func(e sealing) bool { return e.seq >= refusedBefore })
	return c.Slowed || next < 0 || !sealings[next].saved.Before(w.until.Add(-noteReach))
}

// windowsOfRefusals returns a window around the first entry that found no room, and one around the last. Each
// ends so long after its refusal that the count is sealed inside it, or is late enough for a note.
func (c *checker) windowsOfRefusals(h *history) []window {
	if c.Slowed || h.counts.Refused == 0 {
		return nil
	}
	var all []window
	for walk := h.walk(c.plan); walk.next(); {
		if walk.seq != 0 || walk.Size > largestEntry {
			continue
		}
		r := h.runs[walk.run]
		due := r.at(walk.At)
		around := window{due.Add(-windowLength), due.Add(r.usage.Lag + offerSlack + lateAfter), endAfterRefusal}
		all = append(all[:min(len(all), 1)], around)
	}
	return all
}

// admitsRefusal reports whether the answer for a window says that the host may have missed something in it.
// A refusal just after a freeze is sealed with the stop that stands for the freeze.
func admitsRefusal(report *answer) bool {
	tells := func(f finding) bool { return f.Kind == "refused" || f.Kind == "stopped" }
	return report.Verdict != "intact" || slices.ContainsFunc(report.Findings, tells)
}
