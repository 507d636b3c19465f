//go:build linux

package process

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/shardwitness/shardwitness/internal/budget"
)

// halfOf leaves the other half of a machine to the page cache and the sockets, which are the kernel's.
func halfOf(available int64) int64 {
	return max(budget.MinMemory, min(budget.FleetMemory, available/2))
}

// memoryOfServer takes more of a large machine, for sorting logs.
func memoryOfServer(available int64) int64 {
	if available/4*3 >= budget.AmpleMemory {
		return budget.AmpleMemory
	}
	return halfOf(available)
}

// ServerLimits returns what this process may use. memory is the operator's limit, or zero.
func ServerLimits(memory int64) (budget.Limits, error) {
	return limitsWith(cmp.Or(memory, memoryOfServer(availableMemory())))
}

// RelayLimits is ServerLimits for a relay.
func RelayLimits(memory int64) (budget.Limits, error) {
	return limitsWith(cmp.Or(memory, halfOf(availableMemory())))
}

func limitsWith(memory int64) (budget.Limits, error) {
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
	available := int64(2 * budget.FleetMemory)
	var machine unix.Sysinfo_t
	if unix.Sysinfo(&machine) == nil {
		available = int64(machine.Totalram) * int64(machine.Unit)
	}
	return min(available, limitOfControlGroups(os.DirFS("/")))
}

// limitOfControlGroups reads the files of both versions. Above memory.high the kernel does not kill, but
// slows the process to a crawl. A file that is missing, or says "max", sets no limit.
func limitOfControlGroups(root fs.FS) int64 {
	lowest := int64(math.MaxInt64)
	for _, folder := range controlGroups(root, "memory") {
		for _, file := range []string{"memory.max", "memory.high", "memory.limit_in_bytes"} {
			text, _ := fs.ReadFile(root, path.Join(folder, file))
			if limit, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err == nil {
				lowest = min(lowest, limit)
			}
		}
	}
	return lowest
}

// controlGroups returns the folders of the groups, of both versions, in which a controller may limit this process.
// They go from its own up to the top. In a container, the top is often the process's own group.
func controlGroups(root fs.FS, controller string) (folders []string) {
	membership, _ := fs.ReadFile(root, "proc/self/cgroup")
	for line := range strings.Lines(string(membership)) {
		_, rest, _ := strings.Cut(strings.TrimSpace(line), ":")
		controllers, group, _ := strings.Cut(rest, ":")
		top := "sys/fs/cgroup"
		if slices.Contains(strings.Split(controllers, ","), controller) {
			top = path.Join(top, controller)
		} else if controllers != "" {
			continue
		}
		for group = path.Clean("/" + group); group != "/"; group = path.Dir(group) {
			folders = append(folders, path.Join(top, group))
		}
		folders = append(folders, top)
	}
	return folders
}

// LimitRelayHeap keeps garbage from taking a relay past its limit. Batches wait while it is collected, so a relay spends
// memory on having few collections. They would also wait for fresh pages, so those are prepared as a server's are, until ctx ends.
func LimitRelayHeap(ctx context.Context, memory int64) {
	heap := memory - memory/8 // the rest is for the program and its stacks
	const usualHeap, margin = 3 << 30, 1 << 30
	if heap > margin && !hasRaceDetector {
		go adviseHugeHeap(int(min(usualHeap, heap-margin))).prepare(ctx, func() int64 { return 0 })
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(2000) // the runtime still collects every two minutes, so a quiet relay stays small
	}
	fromEnvironment := debug.SetMemoryLimit(-1) // only reads it
	debug.SetMemoryLimit(min(heap, fromEnvironment))
}
