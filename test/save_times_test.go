package test

import (
	"io"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

// The histogram counts entries, from their arrival. So it shows those that have waited in the spool, even of an earlier run.
func TestTheTimeToSavedIncludesAnOutageAndARestart(t *testing.T) {
	t.Parallel()
	c := labtest.Up(t, "web-1")
	r := newEmitRig(t, c, "web-1")
	must(t, c.Stop(0, 1, 2, 3))
	r.start("--timeout", "1s")
	r.feed(asLines(numberedEntries(0, 40)))
	r.exited(75)
	time.Sleep(2500 * time.Millisecond)

	must(t, c.Up(t.Context()))
	r.start()
	r.until("the old entries", func() bool { return r.metric("save_seconds_count") >= 40 })
	if quick, seconds := r.metric(`save_seconds_bucket{le="2.5"}`), r.metric("save_seconds_sum"); quick != 0 || seconds < 100 {
		t.Errorf("of 40 entries that have waited for over 2.5 s, %d count as quicker, and all together took %d s", quick, seconds)
	}
	io.WriteString(r.stdin, asLines(numberedEntries(40, 47)))
	r.untilSaved(7)
	if count := r.metric("save_seconds_count"); count != 47 {
		t.Errorf("the histogram has %d entries of 47", count)
	}
	r.feed("")
	r.exited(0)
}
