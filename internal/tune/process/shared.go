//go:build linux

package process

import (
	"fmt"
	"os"
	"strings"
)

// A machine counts as shared once others use one part in sharedAt of the memory that this process could have.
const sharedAt = 6

// memoryUse is in bytes. Whatever the kernel does not say is zero.
type memoryUse struct{ total, available, own int64 }

func readMemory() memoryUse {
	machine, _ := os.ReadFile("/proc/meminfo")
	process, _ := os.ReadFile("/proc/self/status")
	return parseMemory(string(machine), string(process))
}

func parseMemory(machine, process string) memoryUse {
	find := func(text, name string) (bytes int64) {
		_, rest, _ := strings.Cut(text, name+":")
		fmt.Sscan(rest, &bytes)
		return bytes << 10
	}
	return memoryUse{total: find(machine, "MemTotal"), available: find(machine, "MemAvailable"), own: find(process, "RssAnon")}
}

// isShared takes the machine's memory, or the limit of the control group. In doubt it says yes.
func (m memoryUse) isShared(limit int64) bool {
	ofOthers := m.total - m.available - m.own
	return m.total == 0 || ofOthers > limit/sharedAt
}
