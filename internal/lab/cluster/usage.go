package cluster

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"
)

// clockTick is the unit of the times in /proc, on every Linux.
const clockTick = 10 * time.Millisecond

// Usage is what processes have cost.
type Usage struct {
	CPU     time.Duration // summed
	Written int64         // bytes sent to the disk, summed
	PeakRSS int64         // bytes, of the largest that was honest
}

func (u *Usage) add(v Usage) {
	u.CPU, u.Written, u.PeakRSS = u.CPU+v.CPU, u.Written+v.Written, max(u.PeakRSS, v.PeakRSS)
}

// Usage covers the running servers, and those that were stopped through c.
func (c *Cluster) Usage() Usage {
	c.mu.Lock()
	total := c.ended
	c.mu.Unlock()
	for _, n := range All() {
		if pid, running := c.PID(n); running {
			total.add(usageOf(pid))
		}
	}
	return total
}

func usageOf(pid int) Usage {
	u := Usage{Written: procValue(pid, "io", "write_bytes:")}
	command, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
	isHonest := !strings.Contains(string(command), "\x00--collusion\x00")
	if isHonest {
		u.PeakRSS = procValue(pid, "status", "VmHWM:") << 10
	}
	u.CPU = ProcessorTime(pid)
	return u
}

// ProcessorTime returns what a process has used so far, or zero if it is gone.
func ProcessorTime(pid int) time.Duration {
	fields := statFields(fmt.Sprintf("/proc/%d/stat", pid))
	if len(fields) <= 12 {
		return 0
	}
	user, _ := strconv.Atoi(fields[11])
	system, _ := strconv.Atoi(fields[12])
	return time.Duration(user+system) * clockTick
}

func procValue(pid int, file, label string) (value int64) {
	b, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", pid, file))
	_, rest, _ := strings.Cut(string(b), "\n"+label)
	fmt.Sscan(rest, &value)
	return value
}

// WatchPeakRSS follows the most memory that a process has held, until stop is called.
// The figure that a parent gets for its child is no use: it starts at the parent's own.
func WatchPeakRSS(pid int) (stop func() int64) {
	stopped, result := make(chan struct{}), make(chan int64)
	go func() {
		var peak int64
		for {
			peak = max(peak, procValue(pid, "status", "VmHWM:")<<10)
			select {
			case <-stopped:
				result <- peak
				return
			case <-time.After(poll):
			}
		}
	}()
	return func() int64 {
		close(stopped)
		return <-result
	}
}
