package store

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// backUp returns a function that puts the data folder back as it is now.
func (r *rack) backUp() (restore func()) {
	backup := filepath.Join(r.TempDir(), "backup")
	must(r, os.CopyFS(backup, os.DirFS(r.dir)))
	return func() { must(r, errors.Join(r.store.Close(), os.RemoveAll(r.dir), os.Rename(backup, r.dir))) }
}

// waysToLeaveRecordsOutside leave a closed store with records in files that a start does not list at once.
var waysToLeaveRecordsOutside = map[string]func(r *rack){
	"an older data folder": func(r *rack) {
		r.write(1)
		restore := r.backUp()
		r.restart()
		r.write(3)
		restore()
	},
	"a data folder from the middle of a log": func(r *rack) {
		records := r.host.epochs(1, 10)
		r.model.add(records...)
		must(r, r.store.Append(records))
		restore := r.backUp()
		r.write(3)
		restore()
	},
	"an older data folder, and an object without its end": func(r *rack) {
		restore := r.backUp()
		r.write(1)
		restore()
		flip(r.T, r.objects(0)[0], func(size int) int { return size - 1 })
	},
	"deleted indexes": func(r *rack) {
		r.write(3)
		must(r, errors.Join(r.store.Close(), os.Remove(r.store.path(r.store.view.Load().segments[2]))))
	},
	"indexes that are cut short": func(r *rack) {
		r.write(3)
		must(r, errors.Join(r.store.Close(), os.Truncate(r.store.path(r.store.view.Load().segments[2]), 100)))
	},
	"a segment that was put back after its mend": func(r *rack) {
		r.options.DiskAfter = time.Hour
		r.restart()
		r.write(2)
		path := r.store.path(r.store.view.Load().segments[1])
		sound, err := os.ReadFile(path)
		must(r, errors.Join(err, r.store.Close(), os.WriteFile(path, make([]byte, len(sound)), 0o600)))
		r.restart()
		must(r, errors.Join(r.store.mendSegments(r.store.unpaced()), r.store.Close(), os.WriteFile(path, sound, 0o600)))
	},
	"a log that was put back after its rewriting": func(r *rack) {
		records := r.host.epochs(2, 100)
		r.model.add(records...)
		must(r, r.store.Append(records))
		path := r.store.path(r.store.view.Load().logs[0])
		sound, err := os.ReadFile(path)
		must(r, errors.Join(err, r.store.Close(), os.Truncate(path, int64(len(sound)/2))))
		r.restart()
		must(r, errors.Join(r.store.rewriteLogs(), r.store.Close(), os.WriteFile(path, sound, 0o600)))
	},
}

func TestAReadOnlyStoreShowsAllThatItsFoldersHold(t *testing.T) {
	t.Parallel()
	for way, leave := range waysToLeaveRecordsOutside {
		t.Run(way, func(t *testing.T) {
			r := newRack(t)
			leave(r)
			before := copyOf(t, filepath.Dir(r.dir))
			r.options.FS = readOnlyDisk{r.mounts}
			r.store = open(t, r.dir, r.options)
			if r.model.check(t, r.store); r.store.MayHoldMore() {
				t.Error("the store denies nothing, although it has read all")
			}
			if must(t, r.store.Close()); !reflect.DeepEqual(before, copyOf(t, filepath.Dir(r.dir))) {
				t.Error("the store has changed its files")
			}
		})
	}
}

func TestAReadOnlyStoreDeniesNothingIfItCannotListAnObject(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"an older data folder", "deleted indexes", "indexes that are cut short"} {
		r := newRack(t)
		waysToLeaveRecordsOutside[way](r)
		r.options.FS = freeze(r.mounts, 0)
		if s := open(t, r.dir, r.options); !s.MayHoldMore() {
			t.Errorf("with %s, the store vouches for its streams", way)
		}
	}
}

func TestTheHighestEpochCanBeLocated(t *testing.T) {
	t.Parallel()
	s, h := open(t, t.TempDir(), Options{FS: durable.OS, manual: true}), newHost(0)
	record := h.begin(0)
	record.Epoch = math.MaxUint32
	must(t, s.Append([]Record{record}))
	if life, err := s.Locate(h.stream, chain.Whole, func(Effort) error { return nil }); err != nil || life.Epochs.Last != record.Epoch {
		t.Error(life, err)
	}
}
