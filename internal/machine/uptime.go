//go:build linux

package machine

import (
	"time"

	"golang.org/x/sys/unix"
)

// WithoutUptime is the real machine, for a workload that sets the servers' clocks at will. Any uptime
// would show each of their steps as a pause, so an emitter on this machine seals none.
type WithoutUptime struct{ Real }

func (WithoutUptime) lacksUptime() {}

// UptimeOf returns a clock that starts now and that nobody can set, or nil if m has none.
// Only the real machine asks the kernel, since any other may be on a fake clock.
func UptimeOf(m Machine) func() time.Duration {
	now := time.Now
	switch m := m.(type) {
	case interface{ SteadyNow() time.Time }: // a test's, whose time leaps
		now = m.SteadyNow
	case interface{ lacksUptime() }:
		return nil
	case Real:
		began := rawUptime()
		return func() time.Duration { return rawUptime() - began }
	}
	began := now()
	return func() time.Duration { return now().Sub(began) }
}

// rawUptime differs from the monotonic clock of package time in that adjtimex cannot move it.
func rawUptime() time.Duration {
	var now unix.Timespec
	unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &now) // fails only for a bad argument
	return time.Duration(now.Nano())
}
