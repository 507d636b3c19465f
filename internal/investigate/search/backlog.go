package search

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/shardwitness/shardwitness/rebuild"
)

// This file follows what was logged while a host, or one of its inputs, was not recording.
// Senders and files keep that, and it is sealed, with a later time, once the host is back.

const (
	sayLateMatch     = "a sender has brought a matching entry after this time, which may have been logged while the host was not recording: give a later --until, or none"
	sayLateLoss      = "entries after this time could not be read, and some may have been logged while the host was not recording: search without --until"
	sayStillDraining = "senders are still bringing entries, and some may have been logged while the host was not recording: search again once they have paused"
	sayUndrained     = "senders were still bringing entries where the reading ended, and some may have been logged while the host was not recording: give a later --until, or none"
)

func mayLeaveBacklog(f rebuild.Finding) bool {
	return !f.Since.IsZero() && !f.Until.IsZero() && !f.Ongoing
}

// noteBacklog takes a finding that may be about such a time.
func (h *hostResult) noteBacklog(f rebuild.Finding, o *order) {
	if !mayLeaveBacklog(f) {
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

// lastReturn returns when the last of a report's backlogs began to be sealed.
func lastReturn(report *rebuild.Report) (backAt time.Time) {
	for _, f := range report.Findings {
		if mayLeaveBacklog(f) {
			backAt = later(backAt, f.Until)
		}
	}
	return backAt
}

// prolongBacklog takes a report from beyond the window, and returns when the host was back for good.
//
// A host that stops again just after its return may have neither read its files nor sealed that it is
// behind. So that stop carries the backlog on, and so does a time in which an input is behind.
func (h *hostResult) prolongBacklog(backAt time.Time, further *rebuild.Report, o *order) time.Time {
	byBeginning := func(a, b rebuild.Finding) int { return a.Since.Compare(b.Since) }
	for _, f := range slices.SortedFunc(slices.Values(further.Findings), byBeginning) {
		if f.Since.Sub(backAt) > longestSilence {
			break
		}
		if f.Ongoing {
			h.IsFinal = false
		}
		if mayLeaveBacklog(f) && f.Until.After(backAt) {
			h.noteBacklog(f, o)
			backAt = f.Until
		}
	}
	return backAt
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

// isSender takes the name of a source or of an input.
//
// The emitter knows when it is behind with a file or the journal, and seals that. It cannot know what a sender still has.
func isSender(name string) bool {
	kind, _, _ := strings.Cut(name, " ")
	return kind != "follow" && kind != "journal"
}

func mayHaveSenders(report *rebuild.Report) bool { return mayHaveInput(report, isSender) }

// mayHaveFiles counts the journal's too.
func mayHaveFiles(report *rebuild.Report) bool {
	return mayHaveInput(report, func(name string) bool { return !isSender(name) })
}

func mayHaveInput(report *rebuild.Report, isWanted func(name string) bool) bool {
	isUnknown := len(report.Inputs) == 0 || report.HasOtherInputs
	return isUnknown || slices.ContainsFunc(report.Inputs, func(input rebuild.Input) bool { return isWanted(input.Name) })
}

// noteSender keeps the last time in which senders brought entries without a pause.
func (h *hostResult) noteSender(e *rebuild.Entry) {
	if isSender(e.Source) {
		h.noteSending(span{Since: e.Time, Until: e.Time})
	}
}

func (h *hostResult) noteSending(next span) {
	if next.Since.Sub(h.sending.Until) > longestSilence {
		h.sending.Since = next.Since
	}
	h.sending.Until = later(h.sending.Until, next.Until)
}

// mayBeUndrained takes the time up to which the host was read. If its senders have been busy
// from a backlog until then, nothing shows that they had got to its end.
func (h *hostResult) mayBeUndrained(readUntil time.Time) bool {
	if len(h.Backlogs) == 0 {
		return false
	}
	hasPaused := h.sending.Since.After(h.Backlogs[len(h.Backlogs)-1].Until)
	hasEnded := readUntil.Sub(h.sending.Until) > longestSilence
	return !hasPaused && !hasEnded
}

var errLateMatch = errors.New("a later entry matches")

// lookForLateMatch reads on from where the search of a host has ended, up to the first match or to the present.
//
// A sender may keep a line for any length of time, and nothing shows when it was logged. So such a
// match is no hit, but the host is intact only if there is none.
func (s *scanner) lookForLateMatch(ctx context.Context, investigator prover, readUntil time.Time) error {
	h := s.result
	h.AwaitsSenders = true
	request := rebuild.Request{Host: h.Host, Since: readUntil.Add(time.Microsecond), SkipWitnessed: true}
	report, err := investigator.Rebuild(ctx, request, func(e rebuild.Entry) error {
		if isSender(e.Source) && s.isOfAWantedSource(&e) && s.matcher.Matches(e.Data) {
			return errLateMatch
		}
		return nil
	})
	switch {
	case errors.Is(err, errLateMatch):
		h.doubtAfter(readUntil, sayLateMatch)
	case err != nil:
		return err
	case report.Verdict.Worse(rebuild.Open) != rebuild.Open:
		h.doubtAfter(readUntil, sayLateLoss)
	}
	return nil
}

func (h *hostResult) doubtAfter(readUntil time.Time, detail string) {
	h.Verdict = h.Verdict.Worse(rebuild.Open)
	h.BlindSpots = append(h.BlindSpots, BlindSpot{Host: h.Host, Kind: rebuild.OpenEnd, Since: readUntil, Detail: detail})
}
