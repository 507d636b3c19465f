//go:build linux

package process

import (
	"errors"
	"fmt"
	"os"
	"path"
	"runtime"
	"runtime/debug"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/shardwitness/shardwitness/internal/budget"
)

// usualMemory is enough for a server of 40,000 hosts, each with its own emitter.
const usualMemory = 18 << 30

// ServerLimits returns what this process may use. memory is the operator's limit, or zero.
func ServerLimits(memory int64) (budget.Limits, error) {
	if memory == 0 {
		// The other half is for the page cache and the sockets, which are the kernel's.
		memory = max(budget.MinMemory, min(usualMemory, availableMemory()/2))
	}
	if memory < budget.MinMemory {
		return budget.Limits{}, errors.New("it cannot work in less than 512MiB: raise --memory-limit")
	}
	// Go has already raised the soft limit to the hard one.
	var files unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &files); err != nil {
		return budget.Limits{}, fmt.Errorf("reading the limit on open files: %w", err)
	}
	return budget.Limits{OpenFiles: int(min(files.Cur, 1<<30)), Memory: memory, Cores: runtime.GOMAXPROCS(0)}, nil
}

// availableMemory returns the machine's memory, or the lowest limit of the control
// groups that this process is in.
func availableMemory() int64 {
	available := int64(2 * usualMemory)
	var machine unix.Sysinfo_t
	if unix.Sysinfo(&machine) == nil {
		available = int64(machine.Totalram) * int64(machine.Unit)
	}
	// A file that is missing, or says "max", sets no limit.
	membership, _ := os.ReadFile("/proc/self/cgroup")
	_, group, _ := strings.Cut(string(membership), "0::")
	for group = path.Clean("/" + strings.TrimSpace(group)); ; group = path.Dir(group) {
		text, _ := os.ReadFile(path.Join("/sys/fs/cgroup", group, "memory.max"))
		limit, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64)
		if err == nil {
			available = min(available, limit)
		}
		if group == "/" {
			return available
		}
	}
}

// LimitRelayHeap keeps garbage from taking a relay past its limit. Nearly all that a relay
// allocates is garbage within a second, and batches wait while it is collected, so it
// spends memory on having few collections.
func LimitRelayHeap(memory int64) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(400)
	}
	heap := memory - memory/8                   // the rest is for the program and its stacks
	fromEnvironment := debug.SetMemoryLimit(-1) // only reads it
	debug.SetMemoryLimit(min(heap, fromEnvironment))
}
