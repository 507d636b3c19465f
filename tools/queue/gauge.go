package main

import (
	"runtime"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// A gauge says how much of the machine is in use. If it cannot be read it stays at zero,
// and the queue then goes by the jobs' recorded costs alone.
type gauge struct {
	cores           float64 // that this process may use
	busy            float64 // of those, since the look before; background jobs do not count
	isShortOfMemory bool

	busySeconds, allSeconds float64
}

func newGauge() *gauge { return &gauge{cores: float64(runtime.GOMAXPROCS(0))} }

func (g *gauge) look() {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return
	}
	if memory, err := proc.Meminfo(); err == nil && memory.MemAvailable != nil {
		g.isShortOfMemory = *memory.MemAvailable < *memory.MemTotal/4
	}
	var ours unix.CPUSet
	stat, err := proc.Stat()
	if err != nil || unix.SchedGetaffinity(0, &ours) != nil {
		return
	}
	var busy, all float64
	for number, core := range stat.CPU {
		if ours.IsSet(int(number)) {
			used := core.User + core.System + core.IRQ + core.SoftIRQ + core.Steal
			busy += used
			all += used + core.Nice + core.Idle + core.Iowait
		}
	}
	if all > g.allSeconds {
		g.busy = g.cores * (busy - g.busySeconds) / (all - g.allSeconds)
	}
	g.busySeconds, g.allSeconds = busy, all
}
