//go:build slow

package test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

// startHostsBehindHungRelays gives twelve running hosts an entry each. None is about to give up.
// Each draws its own wait, so it takes that many for both a short and a long one to be likely.
func startHostsBehindHungRelays(t *testing.T) (rigs []*emitRig) {
	c := labtest.Up(t)
	addHangingRelays(t, c, 40)
	for i := range 12 {
		r := newEmitRig(t, c, fmt.Sprint("web-", i))
		must(t, c.Enroll(t.Context(), r.host))
		r.start("--timeout", "1h")
		fmt.Fprintln(r.stdin, "first")
		rigs = append(rigs, r)
	}
	return rigs
}

// savesBefore reports whether the host has saved n entries by the deadline.
func (r *emitRig) savesBefore(n int, deadline time.Time) bool {
	for r.metric("entries_saved_total") < n {
		if time.Now().After(deadline) {
			return false
		}
		time.Sleep(100 * time.Millisecond)
	}
	return true
}

// Promise 40. All ten servers are ready all the time.
func TestARunningHostSavesSoonWhileAllRelaysHang(t *testing.T) {
	t.Parallel()
	rigs := startHostsBehindHungRelays(t)

	const patience = 20 * time.Second
	deadline := time.Now().Add(patience)
	waiting := slices.DeleteFunc(rigs, func(r *emitRig) bool { return r.savesBefore(1, deadline) })
	if len(waiting) > 0 {
		t.Errorf("%d hosts have saved nothing after %v", len(waiting), patience)
	}
}

// Promise 41. The host has gone direct already when four servers restart.
func TestARunningHostFindsServersThatHaveReturnedWhileAllRelaysHang(t *testing.T) {
	t.Parallel()
	rigs := startHostsBehindHungRelays(t)
	first := -1
	for began := time.Now(); first < 0; time.Sleep(200 * time.Millisecond) {
		if time.Since(began) > 5*time.Minute {
			t.Fatal("no host has gone direct")
		}
		first = slices.IndexFunc(rigs, func(r *emitRig) bool { return r.metric("entries_saved_total") > 0 })
	}
	r, restarted := rigs[first], []int{0, 1, 2, 3}

	must(t, r.c.Stop(restarted...))
	fmt.Fprintln(r.stdin, "second")
	time.Sleep(3 * time.Second)
	must(t, r.c.Start(t.Context(), restarted...))
	must(t, r.c.WaitReady(t.Context(), restarted...))

	const patience = 15 * time.Second
	isSaved := r.savesBefore(2, time.Now().Add(patience))
	if !isSaved {
		t.Errorf("the entry is not saved, %v after all ten servers were ready again", patience)
	}
}
