package test

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

// 'grant' and 'enroll' add up a repeated --hosts or --new-life. 'hold' must do so too, or refuse.
func TestAHoldLeavesOutNoHostThatWasNamed(t *testing.T) {
	t.Parallel()
	c := labtest.Create(t, "web-1", "web-2")
	out := labtest.Run(t, nil, c.Programs.Shardwitness(), "hold", "--authority", c.Authority(), "case-17", "--hosts", "web-1", "--hosts", "web-2", "--yes")
	if out.Exit != 0 {
		return
	}
	file, err := identity.LoadCluster(fileOf(c.Authority()))
	must(t, err)
	for _, host := range []string{"web-1", "web-2"} {
		isHeld := false
		for _, hold := range file.Holds {
			isHeld = isHeld || hold.Covers(host)
		}
		if !isHeld {
			t.Errorf("hold exits with 0, and nothing keeps %s from expiring", host)
		}
	}
}
