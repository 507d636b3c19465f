package main

import (
	"fmt"
	"runtime"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// allowedCores returns the numbers of the cores that the queue may use. In a container
// with a limit on its processor time, they are no more than that limit keeps busy.
func allowedCores() (cores []int, _ error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, fmt.Errorf("asking which cores may be used: %w", err)
	}
	for core := 0; len(cores) < min(allowed.Count(), runtime.GOMAXPROCS(0)); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, nil
}

// isShortOfMemory reports whether under a quarter of the machine's memory is known to be left.
func isShortOfMemory() bool {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return false
	}
	memory, err := proc.Meminfo()
	return err == nil && memory.MemAvailable != nil && *memory.MemAvailable < *memory.MemTotal/4
}
