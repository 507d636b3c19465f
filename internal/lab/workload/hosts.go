package workload

import (
	"math/rand/v2"
	"time"
)

// HostFaults returns, for each host that has any, the faults that befall it.
func (w *Workload) HostFaults() map[int]HostFaults {
	byHost := map[int]HostFaults{}
	for i, f := range w.Faults {
		for _, host := range w.pick(f.HostShare, useFault, i) {
			byHost[host] = append(byHost[host], f)
		}
	}
	return byHost
}

// HostFaults are the faults that befall one host.
type HostFaults []Fault

// Has reports whether one of the faults does the given thing.
func (faults HostFaults) Has(do string) bool {
	for _, f := range faults {
		if f.Do == do {
			return true
		}
	}
	return false
}

// ClockOffset returns how far the host's clock is ahead at a moment of the run.
func (faults HostFaults) ClockOffset(at time.Duration) time.Duration {
	var offset time.Duration
	for _, f := range faults {
		if f.Do == Clock && f.At.Duration() <= at && at < f.End().Duration() {
			offset += f.Offset.Duration()
		}
	}
	return offset
}

// ClockIsWrongThroughout reports whether the host's clock is wrong, and does not step,
// from one moment to another.
func (faults HostFaults) ClockIsWrongThroughout(from, to time.Duration) bool {
	for _, f := range faults {
		for _, step := range []time.Duration{f.At.Duration(), f.End().Duration()} {
			if f.Do == Clock && from <= step && step <= to {
				return false
			}
		}
	}
	return faults.ClockOffset(from) != 0
}

// randomHostFault draws a clean stop or a step of the clock for some hosts. Every
// offset is a multiple of five minutes, so that no sum of them is small enough to
// be within what a rebuild tolerates.
func (w *Workload) randomHostFault(r *rand.Rand) Fault {
	const minutes, hours, year = 5 * 60, 2 * 3600, 365 * 24 * 3600
	f := Fault{Period: w.randomPeriod(r), Do: oneOf(r, Stop, Clock), HostShare: oneOf(r, 0.2, 0.5, 1)}
	if f.Do == Clock {
		f.Offset = oneOf[Seconds](r, -year, -hours, -minutes, minutes, hours, year)
	}
	return f
}

// FirstStop returns the earliest time at which a run that begins at from can be told
// to stop cleanly, in a workload of the given duration.
func (faults HostFaults) FirstStop(from time.Duration, duration Seconds) time.Duration {
	first := duration.Duration()
	for _, f := range faults {
		if f.Do == Stop && f.At.Duration() >= from {
			first = min(first, f.At.Duration())
		}
	}
	return first
}
