package emitter_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/rebuild"
)

// A lateDisk takes two seconds for each sync while it is late.
type lateDisk struct {
	durable.FS
	isLate *atomic.Bool
}

type lateFile struct {
	durable.File
	isLate *atomic.Bool
}

func (d lateDisk) Open(name string, mode durable.Mode) (durable.File, error) {
	file, err := d.FS.Open(name, mode)
	if err != nil {
		return nil, err
	}
	return lateFile{file, d.isLate}, nil
}

func (f lateFile) Sync() error {
	if f.isLate.Load() {
		time.Sleep(2 * time.Second)
	}
	return f.File.Sync()
}

// Promise 79. In the time of one save, the host writes more than it can keep in memory as shares.
func TestABusyHostWithoutRelaysKeepsPaceWithSlowDisks(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		w := newWorld(t, "a")
		var isLate atomic.Bool
		for _, n := range cluster.All() {
			w.startOn(n, lateDisk{FS: faultfs.New(), isLate: &isLate})
		}
		e := w.open(w.config("a"))
		h := e.Hosts()[0]
		written := entries("a", 240, 200<<10)
		w.save(h, written[0])

		isLate.Store(true)
		var mark emitter.Mark
		for _, entry := range written[1:] {
			mark = must(h.AppendWait(w.ctx, entry))(t)
			time.Sleep(250 * time.Millisecond)
		}
		began := time.Now()
		must(h.Wait(w.ctx, mark))(t)
		if behind := time.Since(began); behind > 20*time.Second {
			t.Errorf("after a minute it is %v behind", behind)
		}
		isLate.Store(false)
		check(t, e.Close(w.ctx))
		w.expect("a", rebuild.Intact, written)
	})
}
