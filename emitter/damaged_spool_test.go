package emitter_test

import (
	"bytes"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/rebuild"
)

// A host is killed with ten batches saved, and ten more in its spool. Then one bit goes bad in each
// frame of its log in turn. It has to go on where that is safe, and to say why not where it is not.
func TestABadBitInASavedRecordDoesNotEndAHostsLife(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		w := newWorld(t, "a")
		w.start(0, 1, 2, 3, 4, 5, 6)
		disk := diskOf(t, w.Host("a"))
		e := w.open(w.config("a").WithFS(disk))
		written := entries("a", 20, 300)
		for _, entry := range written[:10] {
			w.save(e.Hosts()[0], entry)
		}
		time.Sleep(11 * time.Second) // the state is written at least once
		name := filepath.Join(w.Host("a"), "spool", "0000000000000001.log")
		frameStart := []byte("SWS1")
		saved := bytes.Count(must(durable.ReadFile(disk, name))(t), frameStart)
		w.stop(6)
		for _, entry := range written[10:] {
			must(e.Hosts()[0].Append(entry))(t)
			time.Sleep(time.Second)
		}
		killed := disk.Image(faultfs.KeepAll, 0)
		e.Kill()

		frames := bytes.SplitAfter(must(durable.ReadFile(killed, name))(t), frameStart)[1:]
		withBadBits := func(first, last int) emitter.Config {
			damaged, log := killed.Image(faultfs.KeepAll, 0), bytes.Clone(frameStart)
			for i, frame := range frames {
				log = append(log, frame...)
				if first <= i && i <= last {
					log[len(log)-len(frame)+8+4*i] ^= 1
				}
			}
			check(t, durable.WriteFile(damaged, name, log))
			return w.config("a").WithFS(damaged)
		}
		// Each of these starts is a clone of the host, so none may reach a server.
		w.stop(0, 1, 2, 3, 4, 5)
		// The very last frame cannot be told from one that a crash has torn.
		for i := range len(frames) - 1 {
			e, err := emitter.Open(w.ctx, withBadBits(i, i))
			if err == nil {
				e.Kill()
			}
			isRefused := err != nil && strings.Contains(err.Error(), "could reuse sequence numbers")
			if i < saved && err != nil || i >= saved && !isRefused {
				t.Errorf("with frame %d damaged, and %d of them saved: %v", i, saved, err)
			}
		}

		w.start(0, 1, 2, 3, 4, 5, 6, 7, 8, 9)
		check(t, w.open(withBadBits(2, 5)).Close(w.ctx))
		w.expect("a", rebuild.Open, written)
	})
}

// Two hosts share a spool, and damage takes the last batch of one, which is not saved. A run without that host
// would remove the damaged file. Nothing would then show the loss, and the host would use those numbers again.
func TestARunWithoutAHostDoesNotHideDamageToItsLastBatch(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		w := newWorld(t, "a", "b")
		w.start(0, 1, 2, 3, 4, 5, 6)
		disk := diskOf(t, w.Host("a"))
		copyKeys(t, disk, w.Host("b"))
		config := func(disk durable.FS, hosts ...string) emitter.Config {
			c := w.config(hosts...).WithFS(disk)
			c.Spool = filepath.Join(w.Host("a"), "spool")
			return c
		}
		e := w.open(config(disk, "a", "b"))
		a, b := e.Hosts()[0], e.Hosts()[1]
		w.save(a, []byte("saved"))
		w.save(b, []byte("saved"))
		time.Sleep(11 * time.Second) // the state is written at least once
		w.stop(6)
		must(b.Append([]byte("only in the spool")))(t)
		time.Sleep(time.Second)
		name := filepath.Join(w.Host("a"), "spool", "0000000000000001.log")
		lastOfB := bytes.LastIndex(must(durable.ReadFile(disk, name))(t), []byte("SWS1"))
		must(a.Append([]byte("behind the damage")))(t)
		time.Sleep(time.Second)
		damaged := disk.Image(faultfs.KeepAll, 0)
		e.Kill()

		log := must(durable.ReadFile(damaged, name))(t)
		log[lastOfB+40] ^= 1
		check(t, durable.WriteFile(damaged, name, log))
		w.start(6, 7, 8, 9)
		if alone, err := emitter.Open(w.ctx, config(damaged, "a")); err == nil {
			for _, entry := range entries("a", 40, 500<<10) {
				w.save(alone.Hosts()[0], entry)
			}
			time.Sleep(time.Minute)
			check(t, alone.Close(w.ctx))
		}
		both, err := emitter.Open(w.ctx, config(damaged, "a", "b"))
		if err == nil {
			both.Kill()
		}
		if err == nil || !strings.Contains(err.Error(), "could reuse sequence numbers") {
			t.Errorf("b has lost a batch, and its next start gives %v", err)
		}
	})
}
