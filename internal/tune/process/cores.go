//go:build linux

package process

import (
	"context"
	"os"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A thrift says when a process is quiet, and how many cores it then keeps.
//
// A quiet Go process spends more on its scheduler than on its work. Each hand-over
// between goroutines wakes a thread for an idle core, and after each wake-up the
// runtime's monitor polls every 20 µs.
type thrift struct {
	every time.Duration // between looks, which is how long a burst may find few cores
	steps []thriftStep  // down, from all cores
	most  int           // cores, however busy it is; zero for all
	// mostSpare is how many threads a busy process may run beyond its cores, and at most half as many again.
	//
	// Go has no priorities. While all its threads are taken, a goroutine that comes back from a sync queues behind
	// all background work, for tens of milliseconds. With one to spare, the kernel lets it in at once (journal/intake-cost.md).
	mostSpare int
	// needsAll, unless it is nil, reports that the process must keep all its threads, however little it uses them.
	needsAll func() bool
}

// A process takes a thriftStep once it has used less than quiet for a while, and leaves it when it uses more than busy.
type thriftStep struct {
	cores       int
	quiet, busy float64 // in cores
}

var (
	// An emitter goes on allocating while any thread of its collector waits for a core. With
	// many threads on a starved machine, that takes its heap far past the limit.
	EmitThrift  = thrift{every: 500 * time.Millisecond, most: 4, steps: []thriftStep{{cores: 1, quiet: 0.15, busy: 0.30}}}
	ServeThrift = thrift{every: 50 * time.Millisecond, mostSpare: 4, steps: []thriftStep{
		{cores: 3, quiet: 1.5, busy: 2.25},
		{cores: 1, quiet: 0.40, busy: 0.75},
	}}
)

const (
	quietAfter = 500 * time.Millisecond
	// A goroutine that waits this long for its turn shows that the cores are too few
	// even if little of them is used: reads of a cold disk hold theirs while they wait.
	longTurn = 3 * time.Millisecond
)

// Unless returns a thrift that takes no step while needsAll reports true.
func (t thrift) Unless(needsAll func() bool) thrift {
	t.needsAll = needsAll
	return t
}

// threads returns how many may run Go code at once, on some cores and after some steps.
func (t thrift) threads(cores, stepsTaken int) int {
	switch {
	case stepsTaken > 0:
		return min(cores, t.steps[stepsTaken-1].cores)
	case t.most > 0:
		return min(cores, t.most)
	}
	return cores + min(cores/2, t.mostSpare)
}

// Run follows the process's use of the processor until ctx ends.
func (t thrift) Run(ctx context.Context) {
	if os.Getenv("GOMAXPROCS") != "" {
		return
	}
	taken := 0 // steps
	cores := runtime.GOMAXPROCS(0)
	setCores := func() {
		if threads := t.threads(cores, taken); threads != cores {
			runtime.GOMAXPROCS(threads)
		} else {
			runtime.SetDefaultGOMAXPROCS()
		}
	}
	setCores()
	take := func(steps int) {
		if steps != taken {
			taken = steps
			setCores()
		}
	}
	defer runtime.SetDefaultGOMAXPROCS()
	ticks, used, looked := time.Tick(t.every), cpuTime(), time.Now()
	for quietSince := looked; ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		nowUsed, now := cpuTime(), time.Now()
		share := float64(nowUsed-used) / float64(now.Sub(looked))
		needsAll := t.needsAll != nil && t.needsAll() || isCrowded()
		used, looked = nowUsed, now
		switch {
		case needsAll || taken > 0 && share > t.steps[taken-1].busy:
			take(0)
			quietSince = now
		case taken == len(t.steps) || share >= t.steps[taken].quiet:
			quietSince = now
		case now.Sub(quietSince) >= quietAfter:
			take(taken + 1)
			quietSince = now
		}
	}
}

// isCrowded reports whether a goroutine waits longer than longTurn for a core.
//
// It does not wait for that turn itself. An attacker's flood can put thousands of
// goroutines before it, which would then all have to get through on the one core.
// A goroutine that a timer wakes goes ahead of them.
func isCrowded() bool {
	asked := time.Now()
	hadTurn := make(chan struct{})
	go func() {
		runtime.Gosched()
		close(hadTurn)
	}()
	select {
	case <-hadTurn:
		return time.Since(asked) > longTurn
	case <-time.After(longTurn):
		return true
	}
}

// SlackenTimers lets the kernel end this process's sleeps up to 1 ms late, which is
// the only way to slow the monitor down. It waits for every thread's system call,
// so it is done once, before any file is synced. If it is refused, only time is lost.
func SlackenTimers() {
	syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(time.Millisecond), 0)
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // cannot fail for this process
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
