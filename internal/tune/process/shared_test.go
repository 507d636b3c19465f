package process

import (
	"fmt"
	"testing"
)

func TestAServerKnowsWhetherItHasItsMachineToItself(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name                         string
		total, available, own, limit int64 // in GiB
		isShared                     bool
	}{
		{"alone, and idle", 32, 30, 1, 32, false},
		{"alone, and busy", 32, 18, 12, 32, false},
		{"one of ten", 125, 95, 3, 125, true},
		{"one of ten in a small control group", 512, 490, 2, 64, true},
		{"a kernel that says nothing", 0, 0, 0, 32, true},
	} {
		machine := fmt.Sprintf("MemTotal:   %d kB\nMemFree: 1 kB\nMemAvailable:   %d kB\n", c.total<<20, c.available<<20)
		process := fmt.Sprintf("VmRSS:\t1 kB\nRssAnon:\t  %d kB\n", c.own<<20)
		if isShared := parseMemory(machine, process).isShared(c.limit << 30); isShared != c.isShared {
			t.Errorf("%s: shared is %t", c.name, isShared)
		}
	}
}
