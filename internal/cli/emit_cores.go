package cli

import (
	"context"
	"os"
	"runtime"
	"syscall"
	"time"
)

// The shares of a core below which emit is quiet, and above which it is busy.
const (
	quietShare = 0.15
	busyShare  = 0.30
)

// spareCores keeps the process on one core while it is quiet. Most hosts log a
// few entries a second, and there Go's scheduler spends as much again on waking
// idle cores as the emitter does on its work.
func spareCores(ctx context.Context) {
	if os.Getenv("GOMAXPROCS") != "" {
		return
	}
	defer runtime.SetDefaultGOMAXPROCS()
	const every = 500 * time.Millisecond
	ticks, before, quiet := time.Tick(every), cpuTime(), 0
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		now := cpuTime()
		share := float64(now-before) / float64(every)
		switch before = now; {
		case share > busyShare:
			quiet = 0
			runtime.SetDefaultGOMAXPROCS()
		case share < quietShare:
			if quiet++; quiet == 2 {
				runtime.GOMAXPROCS(1)
			}
		}
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // cannot fail for this process
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
