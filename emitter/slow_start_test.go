package emitter_test

import (
	"runtime/debug"
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/rebuild"
)

// Promise 26. On a starved machine, an epoch's keys can be ready long after the clock was read for its checkpoint.
// Here that reading is itself slow to return. The clock is right throughout.
func TestASlowStartIsNoJumpOfTheClock(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		w := up(t, "a")
		config := w.config("a")
		wasSlow := false
		config.Now = func() time.Time {
			now := time.Now()
			if strings.Contains(string(debug.Stack()), "(*Host).startSealing(") && !wasSlow {
				wasSlow = true
				time.Sleep(12 * time.Second)
			}
			return now
		}
		e := w.open(config)
		written := entries("a", 3, 100)
		for _, entry := range written {
			w.save(e.Hosts()[0], entry)
			time.Sleep(5 * time.Second)
		}
		check(t, e.Close(w.ctx))
		if !wasSlow {
			t.Fatal("the start has not read the clock")
		}
		if report := w.expect("a", rebuild.Intact, written); len(report.Findings) > 0 {
			t.Errorf("the findings are %+v", report.Findings)
		}
	})
}
