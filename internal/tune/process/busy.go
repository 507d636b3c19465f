//go:build linux

package process

import (
	"context"
	"io/fs"
	"math"
	"os"
	"path"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// busyEvery is long enough for the kernel's ticks of 10 ms to give a steady share.
const busyEvery = 200 * time.Millisecond

// WatchBusyShare returns a function that says, from 0 to 1, how busy the processors that this process may use have
// lately been. That includes the kernel's work for the network, other programs, and what a virtual machine's
// host has withheld. A quota that keeps running out counts likewise, since it can do so on an idle machine.
// The share is zero where the kernel does not say. The watch ends with ctx.
func WatchBusyShare(ctx context.Context) func() float64 {
	var share atomic.Uint64
	asked := make(chan struct{}, 1)
	go func() {
		root := os.DirFS("/")
		groups := controlGroups(root, "cpu")
		before, periodsBefore := readTicks(), readPeriods(root, groups)
		for {
			time.Sleep(busyEvery)
			select {
			case <-ctx.Done():
				return
			case <-asked:
			}
			now, periods := readTicks(), readPeriods(root, groups)
			busy := now.busyShareSince(before)
			for group := range groups {
				busy = max(busy, periods[group].busyShareSince(periodsBefore[group]))
			}
			share.Store(math.Float64bits(busy))
			before, periodsBefore = now, periods
		}
	}()
	return func() float64 {
		select {
		case asked <- struct{}{}:
		default:
		}
		return math.Float64frombits(share.Load())
	}
}

type ticks struct{ idle, all int64 }

func (t ticks) busyShareSince(before ticks) float64 {
	if t.all <= before.all {
		return 0
	}
	idle := float64(t.idle-before.idle) / float64(t.all-before.all)
	return min(max(1-idle, 0), 1)
}

// readPeriods counts the periods of each group's quota, and as idle those in which it has not run out.
// A group that has no quota has no periods.
func readPeriods(root fs.FS, groups []string) []ticks {
	periods := make([]ticks, len(groups))
	for i, folder := range groups {
		stat, _ := fs.ReadFile(root, path.Join(folder, "cpu.stat"))
		for line := range strings.Lines(string(stat)) {
			name, value, _ := strings.Cut(strings.TrimSpace(line), " ")
			count, _ := strconv.ParseInt(value, 10, 64)
			switch name {
			case "nr_periods":
				periods[i].all += count
				periods[i].idle += count
			case "nr_throttled":
				periods[i].idle -= count
			}
		}
	}
	return periods
}

// readTicks returns zeros if it fails.
func readTicks() ticks {
	var allowed unix.CPUSet
	_ = unix.SchedGetaffinity(0, &allowed)
	stat, _ := os.ReadFile("/proc/stat")
	return parseTicks(string(stat), allowed.IsSet)
}

// parseTicks adds up the lines of /proc/stat for some processors.
func parseTicks(stat string, isCounted func(processor int) bool) (sum ticks) {
	// The columns are user, nice, system, idle, iowait, irq, softirq and steal. Later ones repeat parts of those.
	const columns, idle, waitingForDisk = 8, 3, 4
	for line := range strings.Lines(stat) {
		if !strings.HasPrefix(line, "cpu") {
			break
		}
		fields := strings.Fields(line)
		processor, err := strconv.Atoi(fields[0][len("cpu"):])
		if err != nil || len(fields) <= columns || !isCounted(processor) {
			continue
		}
		for column, field := range fields[1:][:columns] {
			count, _ := strconv.ParseInt(field, 10, 64)
			sum.all += count
			if column == idle || column == waitingForDisk {
				sum.idle += count
			}
		}
	}
	return sum
}
