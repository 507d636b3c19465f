package check

import (
	"slices"
	"strings"
	"time"
)

// This file checks where refusals are reported, and the notes by which a host says that one was sealed late (R25).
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

// judgePlacesOfRefusals checks that each refusal is reported just before the next entry that was accepted.
// A report joins the refusals before consecutive entries into one range, so only a range's sum is known.
func (s *stream) judgePlacesOfRefusals(report *answer) {
	refusedBefore := map[uint64]uint64{}
	for walk := s.walk(s.plan); walk.next(); {
		if walk.seq == 0 {
			refusedBefore[walk.nextSeq]++
		}
	}
	for _, r := range rangesOfRefusals(report) {
		var recorded uint64
		for seq := r.First; seq <= r.Last; seq++ {
			if refusedBefore[seq] == 0 {
				s.violate(FalseAlarm, "the stream has a refusal before entry %d, where there was none", seq)
				return
			}
			recorded += refusedBefore[seq]
		}
		if recorded != r.Count {
			s.violate(PromiseQuorum, "%d entries were refused before those from %d to %d, and the stream says %d", recorded, r.First, r.Last, r.Count)
			return
		}
	}
}

// rangesOfRefusals joins the findings that share a place, as those at the end of one batch and at the
// start of the next do. If the report is full, its last range stands for all the rest, and is left out.
func rangesOfRefusals(report *answer) (ranges []finding) {
	findings := 0
	for _, f := range report.Findings {
		if f.Kind != "refused" {
			continue
		}
		f.Last = max(f.First, f.Last)
		if last := len(ranges) - 1; last >= 0 && f.First <= ranges[last].Last {
			ranges[last].Last = max(ranges[last].Last, f.Last)
			ranges[last].Count += f.Count
		} else {
			ranges = append(ranges, f)
		}
		if findings++; findings == mostRefusedFindings {
			return ranges[:len(ranges)-1]
		}
	}
	return ranges
}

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
