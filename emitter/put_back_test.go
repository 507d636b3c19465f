package emitter_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/rebuild"
)

// saveOnSeven saves an entry in each of so many epochs, while servers 7 to 9 are down.
func (w *world) saveOnSeven(h *emitter.Host, epochs int) [][]byte {
	w.stop(7, 8, 9)
	written := entries("a", epochs, 100)
	for _, entry := range written {
		w.save(h, entry)
		h.Turn()
		time.Sleep(time.Second)
	}
	return written
}

// loseFourDisks leaves three servers with what saveOnSeven has saved, and all ten running.
func (w *world) loseFourDisks() {
	w.stop(0, 1, 2, 3)
	clear(w.disks[:4])
	w.start(0, 1, 2, 3, 7, 8, 9)
}

// R31.
func TestARunningHostPutsBackWhatItsSignersHaveLost(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		w := up(t, "a")
		e := w.open(w.config("a"))
		written := w.saveOnSeven(e.Hosts()[0], 5)
		w.loseFourDisks()
		time.Sleep(90 * time.Second)
		w.expect("a", rebuild.Open, written)
		check(t, e.Close(w.ctx))
	})
}

// R31. The outage lasts for more epochs than a start always asks about, and for two runs.
func TestACleanStopKeepsWhatAServerLacksUntilAllHaveIt(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		w := up(t, "a")
		e := w.open(w.config("a"))
		written := w.saveOnSeven(e.Hosts()[0], 20)
		check(t, e.Close(w.ctx))
		check(t, w.open(w.config("a")).Close(w.ctx))
		w.loseFourDisks()

		e = w.open(w.config("a"))
		if sources := e.Hosts()[0].Sources(); len(sources) > 0 {
			t.Errorf("the host has the sources %q", sources)
		}
		time.Sleep(2 * time.Minute)
		check(t, e.Close(w.ctx))
		w.expect("a", rebuild.Intact, written)
		if left := must(filepath.Glob(filepath.Join(w.Host("a"), "spool", "*.log")))(t); len(left) > 0 {
			t.Errorf("all ten have everything, and the spool keeps %v", left)
		}
	})
}
