package fleet

import (
	"fmt"
	"slices"
	"strings"

	"github.com/shardwitness/shardwitness/rebuild"
)

// This file says what becomes of the hosts that did not exist at a window's end (R51).
//
// A large fleet always has some, so they are listed and do not count in the verdict. But a
// registrar's thief can make a host look retired, so one that somebody expects does count.

// Expected has the hosts that a command or an inventory has named, in any case of their letters.
type Expected map[string]bool

// Expect takes lists of names. Globs among them match nothing.
func Expect(lists ...[]string) Expected {
	expected := Expected{}
	for _, host := range slices.Concat(lists...) {
		expected[strings.ToLower(host)] = true
	}
	return expected
}

// Has reports whether a host was named.
func (e Expected) Has(host string) bool { return e[strings.ToLower(host)] }

// Excuses reports whether a host with this verdict is left out of that of a fleet.
func (e Expected) Excuses(host string, verdict rebuild.Verdict) bool {
	return verdict.IsGone() && !e.Has(host)
}

// WithInventory adds to the listed hosts those of the inventory that are not among them.
func WithInventory(listed, inventory []string) []string {
	all, known := slices.Clone(listed), Expect(listed)
	for _, host := range inventory {
		if !known.Has(host) {
			known[strings.ToLower(host)] = true
			all = append(all, host)
		}
	}
	return all
}

// Gone lists the hosts that were excused.
type Gone struct {
	Absent  []string `json:"absent_hosts,omitempty"`
	Retired []string `json:"retired_hosts,omitempty"`
}

// Note adds a host.
func (g *Gone) Note(host string, verdict rebuild.Verdict) {
	if verdict == rebuild.Absent {
		g.Absent = append(g.Absent, host)
	} else {
		g.Retired = append(g.Retired, host)
	}
}

// Settle returns the verdict of so many hosts, given that of those which were not excused.
// If there are none of those, the fleet must not pass for one that was recording.
func (g *Gone) Settle(ofOthers rebuild.Verdict, hosts int) rebuild.Verdict {
	switch {
	case hosts == 0 || hosts > len(g.Absent)+len(g.Retired):
		return ofOthers
	case len(g.Absent) > 0:
		return ofOthers.Worse(rebuild.Absent)
	}
	return ofOthers.Worse(rebuild.Retired)
}

// Sentences names the first hosts of each list.
func (g Gone) Sentences() (sentences []string) {
	if len(g.Absent) > 0 {
		sentences = append(sentences, fmt.Sprintf("These hosts did not exist in this period: %s.", FirstHosts(g.Absent)))
	}
	if len(g.Retired) > 0 {
		sentences = append(sentences, fmt.Sprintf("These hosts stopped cleanly, and were retired before the period's end: %s.", FirstHosts(g.Retired)))
	}
	return sentences
}

// SaysOnlyGone reports whether a finding of an excused host tells no more than its verdict does.
// Its last stop tells more: an intruder may have stopped it long before it was retired.
func SaysOnlyGone(f rebuild.Finding) bool { return f.Kind.Verdict().IsGone() }
