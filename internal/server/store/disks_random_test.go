package store

import (
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

var rackSeeds = flag.Uint64("racks", 2, "how many seeds TestTroublesThatPassCostARunningStoreNothing tries")

// All the background work runs meanwhile. No step destroys the only copy of a record, so in the end all must be there.
func TestTroublesThatPassCostARunningStoreNothing(t *testing.T) {
	for seed := range *rackSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				r := &shakenRack{rack: newRack(t), Rand: rand.New(rand.NewPCG(seed, 3))}
				r.options.manual, r.options.LogIdle = false, time.Millisecond
				r.options.Logger = slog.New(slog.NewTextHandler(t.Output(), nil))
				r.restart()
				defer r.heal() // or a failure would leave calls hanging
				for range 60 {
					r.shake()
					time.Sleep(time.Duration(r.IntN(3)*r.IntN(8)) * time.Second)
				}
				r.heal()
				time.Sleep(2*retryKeptEvery + settleObjectsEvery)
				r.model.check(t, r.store)
				if r.store.LacksObjects() || r.store.Unverified() > 0 || len(r.store.importer.findStrays(nil)) > 0 {
					t.Errorf("it lacks objects (%t), or has %d bytes unverified and %d strays", r.store.LacksObjects(), r.store.Unverified(), len(r.store.importer.findStrays(nil)))
				}
			})
		})
	}
}

// Every stored file is either needed or on its way out, whatever an operator has copied or lost on the way.
func TestNothingThatIsUnwantedOutlastsAnyHistory(t *testing.T) {
	for seed := range *rackSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				r := &shakenRack{rack: newRack(t), Rand: rand.New(rand.NewPCG(seed, 4))}
				r.options.manual, r.options.LogIdle = false, time.Millisecond
				r.restart()
				defer r.heal()
				flooder := newHost(2)
				// A cut's date has whole seconds, and all these records come within one.
				must(t, r.store.AddCuts([]trust.Cut{{Host: "other", Life: 1, Epoch: 1, FirstSeq: 1, Date: time.UnixMicro(flooder.now).Add(time.Minute)}}))
				for step := range 40 {
					if step < 25 {
						must(t, r.store.Append(flooder.epochs(1, 5)))
					} else if step == 25 {
						r.options.Policy = purging(flooder.stream, 1)
						r.store.SetPolicy(r.options.Policy)
					}
					r.shake()
					r.copyAnObject()
					time.Sleep(time.Duration(r.IntN(3)*r.IntN(8)) * time.Second)
				}
				r.heal()
				r.options.Drain = r.disks[:1]
				r.restart()
				time.Sleep(2*retryKeptEvery + settleObjectsEvery)
				r.expectStates("ok", "ok", "drained")
				r.expectWhole()
				for _, path := range slices.Concat(r.objects(0), r.objects(1), r.objects(2)) {
					name, _ := parseName(filepath.Base(path))
					f := r.store.view.Load().byID[name.id]
					if f == nil || f.disk.Load().Path() != filepath.Dir(filepath.Dir(path)) {
						t.Fatalf("%s is not in use", path)
					}
					cut, _, _, err := r.store.expiredBytes(f)
					if err != nil || cut > 0 || f.purgedUnder.Load() != r.store.purges.Load() {
						t.Errorf("%s has %d bytes below a cut, or the purge has not reached it (%v)", path, cut, err)
					}
				}
			})
		})
	}
}

// copyAnObject does so now and then, unless the store is quicker.
func (r *shakenRack) copyAnObject() {
	d := r.IntN(4 * len(r.disks))
	if d >= len(r.disks) {
		return
	}
	if objects := r.objects(d); len(objects) > 0 {
		content, err := os.ReadFile(objects[0])
		to := r.disks[(d+1)%len(r.disks)] + objects[0][len(r.disks[d]):]
		if _, absence := os.Stat(to); err == nil && absence != nil {
			must(r, os.WriteFile(to, content, 0o600))
		}
	}
}

type shakenRack struct {
	*rack
	*rand.Rand
}

func (r *shakenRack) heal() {
	for _, path := range r.disks {
		r.mounts.Set(path, faultfs.None)
	}
	synctest.Wait()
}

func (r *shakenRack) shake() {
	h, d := r.host, r.IntN(len(r.disks))
	step := r.IntN(16)
	r.Logf("%s: step %d, disk %d, epoch %d", time.Now().Format(time.TimeOnly), step, d, h.epoch)
	switch step {
	case 0, 1, 2:
		r.mounts.Set(r.disks[d], faultfs.Trouble(1+r.IntN(int(faultfs.Full))))
	case 3, 4:
		r.mounts.Set(r.disks[d], faultfs.None)
	case 5:
		r.options.Drain = r.disks[d : d+r.IntN(2)]
		r.restart()
	case 6:
		must(r, r.store.Close())
		must(r, os.RemoveAll(filepath.Join(r.dir, catalogueDir)))
		r.restart()
	case 7: // a file of indexes is lost, and its object still has them
		must(r, r.store.Close())
		if indexes, _ := filepath.Glob(filepath.Join(r.dir, segmentDir, "*"+onDiskExt)); len(indexes) > 0 {
			must(r, os.Remove(indexes[r.IntN(len(indexes))]))
		}
		r.restart()
	case 8: // repair brings some epochs, whether or not they are lacking
		first := r.Uint32N(h.epoch + 1)
		if records := r.model.of(h.stream, chain.Range{First: first, Last: first + 8}); len(records) > 0 {
			must(r, r.store.Append(records))
		}
	case 9:
		kept := 1 + r.Uint32N(h.epoch/2+1)
		must(r, r.store.AddCuts([]trust.Cut{{Host: h.stream.Host, Life: h.stream.Life, Epoch: kept, FirstSeq: 1, Date: time.UnixMicro(h.now)}}))
		maps.DeleteFunc(r.model, func(_ chain.Hash, record Record) bool { return record.Epoch < kept })
	case 10: // the operator moves an object by hand, unless the store is quicker
		if objects := r.objects(d); len(objects) > 0 {
			from := objects[r.IntN(len(objects))]
			os.Rename(from, r.disks[(d+1)%len(r.disks)]+from[len(r.disks[d]):])
		}
	default:
		records := h.epochs(3, 5)
		r.model.add(records...)
		must(r, r.store.Append(records))
	}
}

// The segment comes back under its old id, so its new rows are the very ones that are being removed.
func TestASegmentThatComesBackWhileItsRowsAreRemovedKeepsThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newFilledRack(t)
		must(t, r.store.Close())
		must(t, os.Remove(r.store.path(r.store.view.Load().segments[2])))
		r.restart()
		s := r.store

		s.account.saving.Lock() // the removal waits here, having seen that the segment is gone
		var work errgroup.Group
		work.Go(s.tidySegments)
		synctest.Wait()
		work.Go(s.settleObjects)
		synctest.Wait()
		s.account.saving.Unlock()
		must(t, work.Wait())
		r.model.check(t, s)
	})
}
