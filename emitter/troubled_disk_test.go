package emitter_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/rebuild"
)

// A troubledDisk calls trouble before each write or truncation of some files, while that is switched on.
type troubledDisk struct {
	durable.FS
	inName     string
	trouble    func() error
	isTroubled atomic.Bool
}

func (d *troubledDisk) Open(name string, mode durable.Mode) (durable.File, error) {
	f, err := d.FS.Open(name, mode)
	if err != nil || !strings.Contains(name, d.inName) {
		return f, err
	}
	return troubledFile{f, d}, nil
}

func (d *troubledDisk) meetTrouble() error {
	if !d.isTroubled.Load() {
		return nil
	}
	return d.trouble()
}

type troubledFile struct {
	durable.File
	disk *troubledDisk
}

func (f troubledFile) WriteAt(b []byte, offset int64) (int, error) {
	if err := f.disk.meetTrouble(); err != nil {
		return 0, err
	}
	return f.File.WriteAt(b, offset)
}

func (f troubledFile) Truncate(size int64) error {
	if err := f.disk.meetTrouble(); err != nil {
		return err
	}
	return f.File.Truncate(size)
}

func openOnTroubledDisk(t *testing.T, inName string, trouble func() error) (*world, *emitter.Emitter, *troubledDisk) {
	w := up(t, "a")
	disk := &troubledDisk{FS: diskOf(t, w.Host("a")), inName: inName, trouble: trouble}
	e := w.open(w.config("a").WithFS(disk))
	check(t, e.WaitOpened(w.ctx))
	disk.isTroubled.Store(true)
	return w, e, disk
}

// On Btrfs, overwriting needs room. Under its quotas, so does shortening a file.
func TestAnEmitterOutwaitsADiskThatTakesNoChangeAtAll(t *testing.T) {
	for name, inName := range map[string]string{"under the keys": identity.TreeFile, "under the spool": "/spool/"} {
		runOnFakeClock(t, name, func(t *testing.T) {
			w, e, disk := openOnTroubledDisk(t, inName, func() error { return syscall.EDQUOT })
			h := e.Hosts()[0]
			h.Turn()
			accepted := entries("a", 5, 100)
			for _, entry := range accepted {
				if _, err := h.Append(entry); errors.Is(err, emitter.ErrBackpressure) {
					accepted = accepted[:h.Stats().Accepted]
					break
				}
			}
			time.Sleep(90 * time.Second)
			if e.Err() != nil || h.Stats().Saved > 0 {
				t.Fatalf("the emitter has saved %d entries, and its error is %v", h.Stats().Saved, e.Err())
			}

			disk.isTroubled.Store(false)
			w.save(h, []byte("after"))
			check(t, e.Close(w.ctx))
			w.expect("a", rebuild.Intact, append(accepted, []byte("after")))
		})
	}
}

func TestAnEmitterStartsOnADiskThatTakesNoChangeAtAll(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		w, e, disk := openOnTroubledDisk(t, "", func() error { return syscall.EDQUOT })
		e.Kill()
		knownbug.Expect(t, "an emitter does not start while its disk refuses even to overwrite", func(t testing.TB) {
			must(emitter.Open(w.ctx, w.config("a").WithFS(disk)))(t).Kill()
		})
	})
}

// Promise 8. A snapshot takes the room that was set aside for an accepted entry.
func TestAStopOnADiskThatTakesNoChangeCallsAcceptedOnlyWhatItHasSpooled(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		w, e, disk := openOnTroubledDisk(t, "/spool/", func() error { return syscall.ENOSPC })
		must(e.Hosts()[0].Append([]byte("never written")))(t)
		patience, cancel := context.WithTimeout(w.ctx, time.Minute)
		defer cancel()
		err := e.Close(patience)
		if lost, _ := errors.AsType[*emitter.LostError](err); lost == nil || lost.Entries != 1 {
			t.Fatalf("Close gives %v", err)
		}
		if stats := e.Hosts()[0].Stats(); stats.Accepted != 0 || stats.Refused != 1 {
			t.Fatalf("%+v", stats)
		}
		check(t, w.open(w.config("a").WithFS(disk.FS)).Close(w.ctx))
		w.expect("a", rebuild.Open, nil)
	})
}

func TestAFailureOfTheKeyFileCostsNoAcceptedEntry(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		failNow := make(chan error)
		w, e, disk := openOnTroubledDisk(t, identity.TreeFile, func() error { return <-failNow })
		e.Hosts()[0].Turn()
		must(e.Hosts()[0].Append([]byte("in the open batch")))(t)
		failNow <- syscall.EIO
		<-e.Failed()
		if err := e.Close(w.ctx); !errors.Is(err, syscall.EIO) {
			t.Fatalf("Close gives %v", err)
		}
		check(t, w.open(w.config("a").WithFS(disk.FS)).Close(w.ctx))
		w.expect("a", rebuild.Intact, [][]byte{[]byte("in the open batch")})
	})
}

func TestAFailureOfTheLogSaysHowManyEntriesAreLost(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		w, e, _ := openOnTroubledDisk(t, "next-log", func() error { return syscall.EIO })
		must(e.Hosts()[0].Append([]byte("lost")))(t)
		err := e.Close(w.ctx)
		if lost, _ := errors.AsType[*emitter.LostError](err); lost == nil || lost.Entries != 1 || !errors.Is(err, syscall.EIO) {
			t.Fatalf("Close gives %v", err)
		}
	})
}

func TestABatchThatWaitsForAHungSpoolCountsAsUnsaved(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		thaw := make(chan error)
		_, e, _ := openOnTroubledDisk(t, "next-log", func() error { return <-thaw })
		defer close(thaw)
		must(e.Hosts()[0].Append([]byte("only in memory")))(t)
		time.Sleep(20 * time.Second)
		if waited := e.Stats().OldestUnsaved; waited < 19*time.Second {
			t.Errorf("the oldest unsaved batch has waited for %v", waited)
		}
	})
}
