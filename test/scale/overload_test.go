//go:build slow

package scale

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/workload"
)

// carried is a little more than the servers of starvedFleet carry, in entries a second. Under a steady 300, its p99 passes 3 s once logs are being rewritten.
const carried = 300

// starvedFleet cuts a batch for nearly each entry, so that longer lingers cannot relieve its servers.
func starvedFleet(seconds workload.Seconds) (*workload.Workload, func(*run)) {
	w := smallFleet(seconds)
	w.Hosts, w.Rate, w.Relays = 60, carried/3, 2
	return w, func(r *run) {
		r.linger = time.Millisecond
		r.processor = 500_000
	}
}

// Promise 109. The load is three times what is carried, for so long that most hosts are overdue and call the servers (R45).
func TestAnOverloadOfTheProcessorsCostsOnlyItsExcess(t *testing.T) {
	expectOnlyTheExcessToWait(t, 3, 10, 10, 20, 25, 25)
}

// Here the servers have read several seconds of work before any save is late.
func TestASuddenOverloadOfNineTimesCostsOnlyItsExcess(t *testing.T) {
	expectOnlyTheExcessToWait(t, 9, 10, 10)
}

// expectOnlyTheExcessToWait judges each of some spans of seconds. Entries are confirmed in order, and so in larger bursts as the backlog grows.
func expectOnlyTheExcessToWait(t *testing.T, times float64, spans ...int) {
	const from, afterwards = 2, 10
	until := from
	for _, span := range spans {
		until += span
	}
	w, starve := starvedFleet(workload.Seconds(until + afterwards))
	w.Bursts = []workload.Burst{{Period: workload.Period{At: from, For: workload.Seconds(until - from)}, HostShare: 1, Times: times * carried / w.Rate}}
	playWith(t, w, starve, func(t *testing.T, seconds []second) {
		at := from
		for _, span := range spans {
			if saved := together(seconds[at : at+span]).saved; saved < carried*8/10 {
				t.Errorf("from second %d on, %d entries a second are saved", at, saved)
			}
			at += span
		}
		if saved := together(seconds[until:]).saved; saved <= int(w.Rate) {
			t.Errorf("the backlog does not shrink: %d entries a second are saved afterwards", saved)
		}
	})
}
