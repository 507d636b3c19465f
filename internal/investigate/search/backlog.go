package search

import (
	"strings"
	"time"

	"github.com/shardwitness/shardwitness/rebuild"
)

// This file follows what was logged while a host, or one of its inputs, was not recording.
// Senders and files keep that, and it is sealed, with a later time, once the host is back.

const sayUndrained = "senders were still bringing entries where the reading ended, and some may have been logged while the host was not recording: give a later --until, or none"

// noteBacklog takes a finding that may be about such a time.
func (h *hostResult) noteBacklog(f rebuild.Finding, o *order) {
	if f.Since.IsZero() || f.Until.IsZero() || f.Ongoing {
		return
	}
	backlog := span{Since: f.Until, Until: f.Until.Add(max(leastBacklog, f.Until.Sub(f.Since)))}
	// Other inputs go on while one is held back. What is read beyond the window must not pass for a hit inside it.
	if !o.Until.IsZero() && o.Until.Before(backlog.Since) {
		backlog.Since = o.Until.Add(time.Microsecond)
	}
	last := len(h.Backlogs) - 1
	if last >= 0 && (h.Backlogs[last].has(backlog.Since) || last+1 == maxBacklogs) {
		h.Backlogs[last].Until = later(h.Backlogs[last].Until, backlog.Until)
		return
	}
	h.Backlogs = append(h.Backlogs, backlog)
}

// readsOnUntil returns up to when the host is searched. That may be after the window's end, if it has one.
func (h *hostResult) readsOnUntil(o *order) (until time.Time) {
	if o.Until.IsZero() {
		return until
	}
	for _, backlog := range h.Backlogs {
		until = later(until, backlog.Until)
	}
	return until
}

// noteSender keeps the last time in which senders brought entries without a pause.
//
// The emitter knows when it is behind with a file or the journal, and seals that. It cannot know what a sender still has.
func (h *hostResult) noteSender(e *rebuild.Entry) {
	if kind, _, _ := strings.Cut(e.Source, " "); kind == "follow" || kind == "journal" {
		return
	}
	if e.Time.Sub(h.sending.Until) > longestSilence {
		h.sending.Since = e.Time
	}
	h.sending.Until = later(h.sending.Until, e.Time)
}

// doubtBacklogs takes the time up to which the host was read. If its senders have been busy
// from a backlog until then, nothing shows that they had got to its end.
func (h *hostResult) doubtBacklogs(readUntil time.Time) {
	if len(h.Backlogs) == 0 {
		return
	}
	hasPaused := h.sending.Since.After(h.Backlogs[len(h.Backlogs)-1].Until)
	hasEnded := readUntil.Sub(h.sending.Until) > longestSilence
	if hasPaused || hasEnded {
		return
	}
	h.Verdict = h.Verdict.Worse(rebuild.Open)
	h.BlindSpots = append(h.BlindSpots, BlindSpot{Host: h.Host, Kind: rebuild.OpenEnd, Since: readUntil, Detail: sayUndrained})
}
