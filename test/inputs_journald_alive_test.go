//go:build integration && slow

package test

import (
	"syscall"
	"testing"
	"time"
)

// R25. A journal has to show that it is alive, whether it has no records or is rotated all the time.
func TestAnHonestJournalIsNotHeldBack(t *testing.T) {
	t.Parallel()
	eachMoment := func(act func(*journald)) func(*emitRig) {
		return func(r *emitRig) {
			j := newJournald(r, true)
			j.log(0, 1)
			r.start("--journal")
			for began := time.Now(); time.Since(began) < longDelay; time.Sleep(time.Second / 2) {
				act(j)
			}
			if troubles := j.finish(0); len(troubles) > 0 {
				r.Errorf("the troubles are %q", troubles)
			}
		}
	}
	runOnHosts(t, map[string]func(*emitRig){
		"idle": eachMoment(func(*journald) {}),
		"rotating": eachMoment(func(j *journald) {
			j.log(0, 50)
			must(j, j.daemon.Process.Signal(syscall.SIGUSR2))
		}),
	})
}
