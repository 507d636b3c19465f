//go:build slow

package emitter_test

import (
	"context"
	"errors"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/rebuild"
)

// A hangingDisk can stop syncing all files but those of the votes.
type hangingDisk struct {
	*faultfs.FS
	hangs *atomic.Bool
	ends  <-chan struct{}
}

func (d hangingDisk) Open(name string, mode durable.Mode) (durable.File, error) {
	file, err := d.FS.Open(name, mode)
	if err != nil || strings.HasPrefix(filepath.Base(name), "votes") {
		return file, err
	}
	return hangingFile{File: file, disk: d}, nil
}

type hangingFile struct {
	durable.File
	disk hangingDisk
}

func (f hangingFile) Sync() error {
	if f.disk.hangs.Load() {
		<-f.disk.ends
		return errors.New("the power is gone")
	}
	return f.File.Sync()
}

// P1 and R41. All servers vote for a batch, four sync it, and the others lose their power. One of the four gets a new
// disk, and only when all ten are whole again do three turn into liars. The host's clock plays no part in a marked
// epoch, so a host that hears nothing meanwhile acts just as one that is frozen with its clocks.
func TestAFrozenHostCallsNothingSavedThatIsLost(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		w := newWorld(t, "a")
		slow := []int{4, 5, 6, 7, 8, 9}
		var hangs atomic.Bool
		powerCut := make(chan struct{})
		w.start(0, 1, 2, 3)
		for _, n := range slow {
			w.disks[n] = faultfs.New()
			w.startOn(n, hangingDisk{FS: w.disks[n], hangs: &hangs, ends: powerCut})
		}
		check(t, w.WaitReady(w.ctx, cluster.All()...))
		network := &stallingNetwork{w: w}
		network.reach(cluster.All()...)
		config := w.config("a")
		config.Machine = network
		e := w.open(config)
		h := e.Hosts()[0]
		want := [][]byte{[]byte("first"), []byte("before"), []byte("the break-in")}
		w.save(h, want[0])
		h.Turn() // a run's first epoch may end at any moment, but the next lasts a minute
		w.save(h, want[1])
		time.Sleep(time.Second)

		hangs.Store(true)
		mark := must(h.Append(want[2]))(t)
		time.Sleep(time.Second)
		network.reach()
		for _, n := range slow {
			w.disks[n] = w.disks[n].Image(faultfs.LoseAll, 0)
		}
		close(powerCut)
		w.stop(slow...)
		w.stop(0)
		w.start(slow...)
		w.replaceDiskByTheRunbook(0)

		w.puppets(honest, 4, 5, 6) // they sign, and keep nothing
		network.reach(1, 2, 3, 4, 5, 6)
		waiting, cancel := context.WithTimeout(w.ctx, 5*time.Second)
		defer cancel()
		if _, err := h.Wait(waiting, mark); err == nil {
			// Detours can reach the four that are cut off. The liars tell their peers of no store, so R41 needs all four.
			t.Log("the entry is called saved early, so the four that are cut off must give it back by themselves")
			e.Kill()
			w.stop(1, 2, 3, 4, 5, 6)
			w.expect("a", rebuild.Incomplete, want)
			return
		}

		network.reach(cluster.All()...)
		must(h.Wait(w.ctx, mark))(t)
		e.Kill()
		w.stop(4, 5, 6)
		w.expect("a", rebuild.Open, want)
	})
}
