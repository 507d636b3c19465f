package trust_test

import (
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

func TestTheNarrowestAllowanceCounts(t *testing.T) {
	c := &trust.Cluster{}
	for _, pattern := range []string{"*", "web-1*", "web-*", "web-1", "*-eu"} {
		c.Allowances = append(c.Allowances, trust.Allowance{Hosts: pattern})
	}
	want := map[string]string{"db-1": "*", "db-eu": "*-eu", "web-eu": "web-*", "web-10": "web-1*", "web-1": "web-1"}
	for range 2 {
		for host, pattern := range want {
			if got := c.Allowance(host).Hosts; got != pattern {
				t.Errorf("%s has the allowance of %s, want that of %s", host, got, pattern)
			}
		}
		slices.Reverse(c.Allowances)
	}
}

func TestAHostWithoutAnAllowanceHasTheDefault(t *testing.T) {
	c := &trust.Cluster{Allowances: []trust.Allowance{{Hosts: "web-*"}}}
	got := c.Allowance("db-1")
	if got != trust.DefaultAllowance() || got.Check() != nil {
		t.Errorf("the allowance is %+v", got)
	}
}
