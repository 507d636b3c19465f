package search

import (
	"slices"

	"github.com/shardwitness/shardwitness/rebuild"
)

// This file carries what rebuilds say of files and journals: no reader sees what comes and goes between two of its looks.
// That is so on every such host, so it is no blind spot, and changes no verdict.

// addScope takes that of one reading of the host, which may be nil.
func (h *hostResult) addScope(read *rebuild.Scope) {
	if read == nil {
		return
	}
	if h.Scope == nil {
		h.Scope = new(rebuild.Scope)
	}
	own := h.Scope
	own.Inputs = slices.Compact(slices.Sorted(slices.Values(slices.Concat(own.Inputs, read.Inputs))))
	own.GapsUnknown = own.GapsUnknown || read.GapsUnknown
	own.GapCount += read.GapCount
	own.GapSeconds += read.GapSeconds

	ofEarlierReadings := slices.Clip(own.Gaps)
	for _, gap := range read.Gaps {
		switch {
		case slices.Contains(ofEarlierReadings, gap): // it spans the time at which they meet
			own.GapCount--
			own.GapSeconds -= gap.Until.Sub(gap.Since).Seconds()
		case len(own.Gaps) < spotsOfAKind(h.among):
			own.Gaps = append(own.Gaps, gap)
		}
	}
}

// Looking returns one sentence about the scopes of all hosts, or nothing if none reads a file or a journal.
func (r *Report) Looking() string {
	if len(r.ScopeByHost) == 0 {
		return ""
	}
	var all rebuild.Scope
	for _, scope := range r.ScopeByHost {
		all.GapCount += scope.GapCount
		all.GapSeconds += scope.GapSeconds
		all.GapsUnknown = all.GapsUnknown || scope.GapsUnknown
	}
	return all.Summary()
}
