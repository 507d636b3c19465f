package search

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/investigate/fleet"
	"github.com/shardwitness/shardwitness/rebuild"
)

// This file says what a blind spot is, and which ones matter most.

// A BlindSpot is a time in which something may have happened on a host, and left no proven entry.
type BlindSpot struct {
	Host string       `json:"host"` // "*" if it is not known which hosts
	Kind rebuild.Kind `json:"kind"`
	// An end that is not known is the window's, or zero if the window has none.
	Since time.Time `json:"since,omitzero"`
	Until time.Time `json:"until,omitzero"`

	// These are as in a finding.
	Life    uint32          `json:"life,omitzero"`
	First   uint64          `json:"first,omitzero"`
	Last    uint64          `json:"last,omitzero"`
	Count   uint64          `json:"count,omitzero"`
	Source  string          `json:"source,omitzero"`
	Trouble rebuild.Trouble `json:"trouble,omitzero"`
	Detail  string          `json:"detail"`

	// IsLateStart means that the host began to record only at Until.
	IsLateStart bool `json:"late_start,omitzero"`
}

// isLoss reports whether a spot that leaves a rebuild intact is about entries that no search will ever get.
// A trouble that is added later counts as one, unless it is named here.
func (s BlindSpot) isLoss() bool {
	if s.Kind != rebuild.Source {
		return s.Kind == rebuild.Refused || s.Kind == rebuild.Expired
	}
	switch s.Trouble {
	case "", rebuild.SourceUnsealed:
		return false
	case rebuild.SourceUnreadable, rebuild.SourceSlowed:
		return false // the input keeps its entries, and what is turned away meanwhile is also sealed as refused
	case rebuild.SourceDropped:
		isUnendedLine := s.Source == "stdin" && s.Count == 0 // all of which was sealed
		return !isUnendedLine
	}
	return true
}

// repeats reports whether two readings of a host have given one finding, as when it spans the time at which they meet.
func (s BlindSpot) repeats(other BlindSpot) bool {
	isSameThing := s.Kind == other.Kind && s.Life == other.Life && s.Source == other.Source && s.Detail == other.Detail
	return isSameThing && s.First == other.First && s.Last == other.Last && s.Count == other.Count
}

// gravity is higher for what an investigator should look at sooner.
func (s BlindSpot) gravity() int {
	switch verdict := s.Kind.Verdict(); {
	case verdict == rebuild.Damaged:
		return 7
	case verdict == rebuild.Incomplete:
		return 6
	case s.isLoss() && s.Kind != rebuild.Expired:
		return 5
	case verdict == rebuild.Open:
		return 4
	case verdict != rebuild.Intact || s.Kind == rebuild.Expired:
		return 3
	case s.Kind != rebuild.Stopped:
		return 2
	case !s.IsLateStart:
		return 1
	}
	return 0
}

// compareWorstFirst puts the longer of two equally grave spots first.
func compareWorstFirst(a, b BlindSpot) int {
	return cmp.Or(cmp.Compare(b.gravity(), a.gravity()), cmp.Compare(b.Until.Sub(b.Since), a.Until.Sub(a.Since)))
}

// WorstFirst returns the blind spots in the order in which to read them, without the late starts.
func (r *Report) WorstFirst() []BlindSpot {
	spots := slices.DeleteFunc(slices.Clone(r.BlindSpots), func(spot BlindSpot) bool { return spot.IsLateStart })
	slices.SortStableFunc(spots, compareWorstFirst)
	return spots
}

// LateStarts returns one sentence about all hosts that began inside the window, or nothing.
// A fleet with turnover has many, and a line for each would bury the blind spots that matter.
func (r *Report) LateStarts() string {
	var hosts []string
	var last time.Time
	for _, spot := range r.BlindSpots {
		if spot.IsLateStart {
			hosts = append(hosts, spot.Host)
			last = later(last, spot.Until)
		}
	}
	began := last.UTC().Format(time.RFC3339)
	switch len(hosts) {
	case 0:
		return ""
	case 1:
		return fmt.Sprintf("%s began to record only after the window's start, at %s", hosts[0], began)
	}
	return fmt.Sprintf("%d hosts began to record only after the window's start, the last at %s: %s", len(hosts), began, fleet.FirstHosts(hosts))
}
