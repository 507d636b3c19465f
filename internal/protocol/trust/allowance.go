package trust

import (
	"fmt"
	"strings"
)

// An Allowance says how fast each host that matches a pattern may write (R27).
// It counts bytes of ciphertext. Hosts that match the same pattern do not share
// it: each has the whole of it to itself.
type Allowance struct {
	Hosts          string `json:"hosts"`            // a pattern, as in a Grant
	BytesPerSecond int64  `json:"bytes_per_second"` // what the host may keep up for ever
	Burst          int64  `json:"burst_bytes"`      // what it may save up, and then write at once
}

// The bounds of an allowance. The lower ones keep the authority from silencing
// a host by mistake: an idle host's checkpoints fit into the least rate, and
// the largest batch fits into the least burst.
const (
	MinAllowanceRate  = 1 << 10
	MaxAllowanceRate  = 1 << 34
	MinAllowanceBurst = 1 << 21
	MaxAllowanceBurst = 1 << 44

	// MaxAllowances bounds the patterns in one cluster file, since a server tries
	// each of them on each host.
	MaxAllowances = 1024
)

// Besides its ciphertext, each record takes room on the servers' disks. A host
// is charged for that too, or it could flood them with empty records.
const (
	BatchOverhead  = 512
	CheckpointCost = 8 << 10
)

// DefaultAllowance returns the allowance of a host that no pattern matches.
//
// No honest host should be slowed because nobody thought of it. The loudest of the
// fleet in workloads/fleet.json writes 8.5 MB a second, and 17 while the load is
// doubled. The rate has room for that even when the burst is spent. The burst holds
// four minutes of that host, or forty hours of an average one, so that the backlog
// of an outage is saved at full speed.
//
// A stolen host may write as much. An operator who knows the fleet gives most of it less.
func DefaultAllowance() Allowance {
	return Allowance{Hosts: "*", BytesPerSecond: 20 << 20, Burst: 2 << 30}
}

// LargestAllowance returns the most that can be allowed, for all hosts. It suits
// a cluster whose hosts run on a fast clock.
func LargestAllowance() Allowance {
	return Allowance{Hosts: "*", BytesPerSecond: MaxAllowanceRate, Burst: MaxAllowanceBurst}
}

// Allowance returns what host may write. It is never zero and never unlimited.
//
// Of the patterns that match, the narrowest counts, so that an exception for
// one host or one group holds wherever it stands in the file. Between patterns
// that are equally narrow, the first counts.
func (c *Cluster) Allowance(host string) Allowance {
	best, found := DefaultAllowance(), false
	for _, allowance := range c.Allowances {
		if !allowance.Covers(host) {
			continue
		}
		if !found || isNarrower(allowance.Hosts, best.Hosts) {
			best, found = allowance, true
		}
	}
	return best
}

// Covers reports whether the allowance's pattern matches host.
func (a Allowance) Covers(host string) bool { return matches(a.Hosts, host) }

// isNarrower reports whether a pattern spells out more characters than another,
// or as many with fewer stars. A host's own name is thus narrower than every
// other pattern that matches it.
func isNarrower(pattern, other string) bool {
	stars, otherStars := strings.Count(pattern, "*"), strings.Count(other, "*")
	spelled, otherSpelled := len(pattern)-stars, len(other)-otherStars
	if spelled != otherSpelled {
		return spelled > otherSpelled
	}
	return stars < otherStars
}

// Check says what is wrong with an allowance, if anything is.
func (a Allowance) Check() error {
	if err := CheckPattern(a.Hosts); err != nil {
		return err
	}
	if a.BytesPerSecond < MinAllowanceRate || a.BytesPerSecond > MaxAllowanceRate {
		return fmt.Errorf("the allowance of %s must be between 1KiB and 16GiB a second", a.Hosts)
	}
	if a.Burst < MinAllowanceBurst || a.Burst > MaxAllowanceBurst {
		return fmt.Errorf("the burst of %s must be between 2MiB, which is the largest batch, and 16TiB", a.Hosts)
	}
	return nil
}

func checkAllowances(allowances []Allowance) error {
	if len(allowances) > MaxAllowances {
		return fmt.Errorf("a cluster has at most %d allowances: cover several hosts with one pattern", MaxAllowances)
	}
	seen := make(map[string]bool, len(allowances))
	for _, allowance := range allowances {
		if err := allowance.Check(); err != nil {
			return err
		}
		if seen[allowance.Hosts] {
			return fmt.Errorf("there are two allowances for %s", allowance.Hosts)
		}
		seen[allowance.Hosts] = true
	}
	return nil
}
