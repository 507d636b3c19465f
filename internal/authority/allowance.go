package authority

import (
	"fmt"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// Allow sets the allowance of a pattern, in place of any that it had.
func (a *Authority) Allow(allowance trust.Allowance) (*trust.Cluster, error) {
	return a.amend(func(c *trust.Cluster) error {
		i := indexOfAllowance(c, allowance.Hosts)
		switch {
		case i < 0:
			c.Allowances = append(c.Allowances, allowance)
		case c.Allowances[i] == allowance:
			return errUnchanged
		default:
			c.Allowances[i] = allowance
		}
		return nil
	})
}

// RemoveAllowance removes the allowance of a pattern. Its hosts then have that
// of the next wider one, or else the default.
func (a *Authority) RemoveAllowance(pattern string) (*trust.Cluster, error) {
	return a.amend(func(c *trust.Cluster) error {
		i := indexOfAllowance(c, pattern)
		if i < 0 {
			return fmt.Errorf("there is no allowance for the pattern %q: 'shardwitness allowance show' lists them", pattern)
		}
		c.Allowances = slices.Delete(c.Allowances, i, i+1)
		return nil
	})
}

// Hosts returns the names of all hosts that were ever enrolled, in order.
func (a *Authority) Hosts() ([]string, error) {
	records, err := a.readRegister()
	if err != nil {
		return nil, err
	}
	var names []string
	for _, record := range records {
		if record.Life != 0 {
			names = append(names, record.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

func indexOfAllowance(c *trust.Cluster, pattern string) int {
	return slices.IndexFunc(c.Allowances, func(allowance trust.Allowance) bool { return allowance.Hosts == pattern })
}
