package check

import (
	"encoding/json"
	"math"
	"slices"

	"github.com/shardwitness/shardwitness/internal/lab/workload"
)

// An Attack is what one attacker did, and what it cost the workload's hosts.
type Attack struct {
	workload.Period
	BeforeMillis float64         `json:"before_p99_ms"`
	DuringMillis float64         `json:"during_p99_ms"`
	CPU          float64         `json:"attacker_cpu_s"`
	Kinds        json.RawMessage `json:"kinds"` // as 'swlab attack' prints them
}

// A Probe is the outcome of one of the workload's probes. It took -1 if it failed.
type Probe struct {
	At         workload.Seconds `json:"at_s"`
	Do         string           `json:"do"`
	Took       workload.Seconds `json:"took_s"`
	SavedAfter workload.Seconds `json:"saved_after_s,omitzero"` // a new host's first entry
	PeakRSS    float64          `json:"peak_rss_mb,omitzero"`
	Entries    uint64           `json:"entries,omitzero"` // that a rebuild gave
}

// AddAttacks puts attacks and probes into a summary, and fills in the times to saved.
func (r *Result) AddAttacks(s *Summary, attacks []Attack, probes []Probe) {
	s.Probes = probes
	for _, a := range attacks {
		var before, during Histogram
		// The first second is left out, since emitters are still connecting in it.
		for second := 1; second < len(r.BySecond); second++ {
			start := workload.Seconds(second)
			switch {
			case slices.ContainsFunc(probes, func(p Probe) bool { return p.restartsDuring(start) }):
			case start+1 <= a.At:
				before.Add(&r.BySecond[second])
			case start < a.End():
				during.Add(&r.BySecond[second])
			}
		}
		a.BeforeMillis, a.DuringMillis = before.Millis(0.99), during.Millis(0.99)
		s.Attacks = append(s.Attacks, a)
	}
}

// restartsDuring reports whether p kept a server away in the second from start on,
// or in the one after. With three others silent nothing can be saved then, attack or not.
func (p Probe) restartsDuring(start workload.Seconds) bool {
	if p.Do != workload.Restart || p.Took < 0 {
		return false
	}
	first := workload.Seconds(math.Floor(float64(p.At))) - 1
	return first <= start && start < p.At+p.Took
}
