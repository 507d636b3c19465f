package command

import (
	"fmt"
	"strings"
	"time"

	"github.com/shardwitness/shardwitness/internal/authority"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

func DescribeAllowance(allowance trust.Allowance) string {
	return fmt.Sprintf("%s a second, with a burst of %s", ExactSize(allowance.BytesPerSecond), ExactSize(allowance.Burst))
}

func ListHosts(patterns []string) string {
	if len(patterns) == 0 {
		return "no host"
	}
	return strings.Join(patterns, ", ")
}

func DescribeFile(c *trust.Cluster) string {
	return fmt.Sprintf("version %d (%s)", c.Version, c.Digest().Short())
}

func DescribePurge(p trust.Purge) string {
	return fmt.Sprintf("%s, life %d, %s, ordered %s, enrollment %s", p.Host, p.Life, DescribeExtent(p), p.Ordered.Format(time.RFC3339), p.Enrollment)
}

func DescribeExtent(p trust.Purge) string {
	if p.FromEpoch == trust.Suspended {
		return "by an order that is suspended"
	}
	return fmt.Sprintf("from epoch %d on", p.FromEpoch)
}

func DescribeHold(h trust.Hold) string {
	return fmt.Sprintf("%s: %s from %s until %s", h.Name, h.Hosts, TimeOr(h.Since, "the start"), TimeOr(h.Until, "released"))
}

// DescribeOwnHold is DescribeHold for the authority, which knows more of it than the cluster file says.
func DescribeOwnHold(h authority.Hold) string {
	switch {
	case h.IsQuiet():
		return DescribeHold(h.Hold) + " (quiet)"
	case h.Alias != h.Name:
		return DescribeHold(h.Hold) + " (published as " + h.Alias + ")"
	}
	return DescribeHold(h.Hold)
}

func Day(t time.Time) string { return t.UTC().Format("2006-01-02 15:04 UTC") }

func UseOf(r trust.Relay) string {
	if r.Drained {
		return "drained"
	}
	return "in use"
}

// ExactSize writes a number of bytes as a flag takes it, in the largest unit
// that divides it.
func ExactSize(bytes int64) string {
	for _, unit := range []string{"TiB", "TB", "GiB", "GB", "MiB", "MB", "KiB", "kB"} {
		if bytes != 0 && bytes%ByteUnits[unit] == 0 {
			return fmt.Sprint(bytes/ByteUnits[unit], unit)
		}
	}
	return fmt.Sprint(bytes, "B")
}

// DescribePeriod is for a grant that has one.
func DescribePeriod(n trust.Narrowing) string {
	switch {
	case n.Until.IsZero():
		return "from " + TimeOr(n.Since, "") + " on"
	case n.Since.IsZero():
		return "up to " + TimeOr(n.Until, "")
	}
	return "from " + TimeOr(n.Since, "") + " to " + TimeOr(n.Until, "")
}
