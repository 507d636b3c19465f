package emitter_test

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// R30. A new cluster file comes while the turn of an empty epoch has to wait for room, and the clock then steps back.
func TestAClockThatStepsBackKeepsNoEntryUnderAnOldClusterFile(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		w := up(t, "a")
		var host offsetClock
		c := w.config("a")
		c.Now, c.Buffer = host.now, 1<<20
		e := w.open(c)
		h := e.Hosts()[0]
		w.save(h, []byte("before the outage"))
		w.stop(6, 7, 8, 9)
		must(h.AppendWait(w.ctx, make([]byte, 600<<10)))(t)
		h.Turn()
		check(t, w.Allow(trust.LargestAllowance()))
		time.Sleep(15 * time.Second) // for the emitter to read the file
		host.step(-time.Hour)
		mark := must(h.AppendWait(w.ctx, []byte("under the new file")))(t)
		w.start(6, 7, 8, 9)
		must(h.Wait(w.ctx, mark))(t)
		check(t, e.Close(w.ctx))
		if version := lastSaved(t, w.Host("a")).Checkpoint.ClusterVersion; version != w.Trust.Version {
			t.Errorf("the entry's epoch is wrapped to the keys of version %d, not %d", version, w.Trust.Version)
		}
	})
}
