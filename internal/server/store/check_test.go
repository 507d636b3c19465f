package store

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server/store/segment"
)

var vandalSeeds = flag.Int("seeds", 12, "how many random histories of damage to try")

// look does once what the background does every second.
func look(t testing.TB, s *Store) {
	t.Helper()
	must(t, s.tendCatalogue())
	must(t, s.checkFiles())
	must(t, s.tidySegments())
	must(t, s.tendCatalogue())
	must(t, s.readUnread())
}

// A copy of a folder, by the names within it.
type folderCopy map[string][]byte

func copyOf(t testing.TB, dir string) folderCopy {
	files := folderCopy{}
	// Pebble may remove a file meanwhile, as it may while an operator copies.
	fs.WalkDir(os.DirFS(dir), ".", func(name string, e fs.DirEntry, err error) error {
		if b, err := os.ReadFile(filepath.Join(dir, name)); err == nil {
			files[name] = b
		}
		return nil
	})
	return files
}

// A vandal harms a store's files at random, and refills it as repair would: by
// what its stretches say, and nothing else.
type vandal struct {
	*testing.T
	*rand.Rand
	dir    string
	store  *Store
	hosts  []*host
	all    model // what the peers hold
	copies []folderCopy
}

func TestAnySubsetOfFilesMayBeHarmedStoppedOrRunning(t *testing.T) {
	for seed := range uint64(*vandalSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			v := &vandal{T: t, Rand: rand.New(rand.NewPCG(seed, 2)), dir: filepath.Join(t.TempDir(), "store"), all: model{}}
			v.hosts = []*host{newHost(0), newHost(1), newHost(2)}
			v.hosts[2].epoch = 250 // it soon reaches another chapter
			v.open()
			for range 8 {
				v.round()
			}
		})
	}
}

func (v *vandal) open() { v.store = open(v, v.dir, Options{manual: true, FanIn: 3}) }

func (v *vandal) round() {
	for range 12 {
		v.work()
	}
	running := v.IntN(3) > 0
	if running {
		v.all.check(v, v.store) // this leaves files open
		v.store.TakeLosses()
	} else {
		must(v, v.store.Close())
	}
	losses := v.store.Losses()
	v.harm()
	if !running {
		v.open()
	}

	// What is acknowledged from now on must be in a file that has a name, even
	// before the store has looked at its files.
	late := model{}
	if v.IntN(2) == 0 {
		late.add(v.write()...)
	}
	look(v, v.store)
	held := tellsTheTruth(v, v.store, v.all)
	if missing := late.without(held); len(missing) > 0 {
		v.Fatalf("%d records were committed into a file that is lost", len(missing))
	}
	if running {
		v.expectLosses(v.all.without(held), losses)
	}
	if v.IntN(3) == 0 {
		v.restart()
		held = tellsTheTruth(v, v.store, v.all)
	}

	v.refill(held)
	v.all.check(v, v.store)
	if v.IntN(2) == 0 {
		v.restart()
		if missing := v.all.without(tellsTheTruth(v, v.store, v.all)); len(missing) > 0 {
			v.refill(v.all.without(missing)) // a copy that was put back has replaced newer files
		}
	}
}

func (v *vandal) restart() {
	must(v, v.store.Close())
	v.open()
	look(v, v.store)
}

func (v *vandal) refill(held model) {
	missing := v.all.without(held)
	for _, st := range missing.streams() {
		must(v, v.store.Append(missing.of(st, chain.Everything)))
	}
	look(v, v.store)
}

func (m model) without(other model) model {
	rest := maps.Clone(m)
	maps.DeleteFunc(rest, func(tip chain.Hash, _ Record) bool { _, ok := other[tip]; return ok })
	return rest
}

func (v *vandal) expectLosses(missing model, before uint64) {
	losses := v.store.TakeLosses()
	for _, r := range missing {
		names := func(l Loss) bool { return l == lossOfAnything || l.Stream == r.Stream && l.Epochs.Has(r.Epoch) }
		if v.store.Losses() == before || !slices.ContainsFunc(losses, names) {
			v.Fatalf("%v epoch %d is lost in silence: %v", r.Stream, r.Epoch, losses)
		}
	}
}

func (v *vandal) write() (records []Record) {
	for range 1 + v.IntN(12) {
		h := v.hosts[v.IntN(len(v.hosts))]
		if h.last.Fingerprint == (chain.Hash{}) || v.IntN(4) == 0 {
			records = append(records, h.begin(0))
		} else {
			records = append(records, h.share(1+v.IntN(40)))
		}
	}
	must(v, v.store.Append(records))
	v.all.add(records...)
	return records
}

func (v *vandal) work() {
	v.write()
	switch v.IntN(8) {
	case 0:
		must(v, v.store.turn())
		must(v, v.store.indexLogs())
	case 1, 2, 3:
		settle(v, v.store)
	case 4:
		must(v, v.store.mergeSegments())
	case 5:
		must(v, v.store.saveAccount())
		must(v, database(v.store).Flush())
		v.copies = append(v.copies, copyOf(v, v.dir))
	}
}

func (v *vandal) harm() {
	older := folderCopy{}
	if len(v.copies) > 0 {
		older = v.copies[v.IntN(len(v.copies))]
	}
	folder := []string{".", logDir, segmentDir, catalogueDir}[v.IntN(4)]
	switch v.IntN(8) {
	case 0:
		v.removeAll(folder)
	case 1:
		v.removeAll(folder)
		for name, b := range older {
			if folder == "." || filepath.Dir(name) == folder {
				v.overwrite(name, b)
			}
		}
	default:
		files := copyOf(v, v.dir)
		maps.Copy(files, older)
		odds := 1 + v.IntN(6)
		for _, name := range slices.Sorted(maps.Keys(files)) {
			if v.IntN(odds) == 0 {
				v.harmFile(name, files[name])
			}
		}
	}
}

func (v *vandal) removeAll(folder string) {
	eventually(v, "the folder is removed", func() bool { return os.RemoveAll(filepath.Join(v.dir, folder)) == nil })
}

func (v *vandal) overwrite(name string, b []byte) {
	path := filepath.Join(v.dir, name)
	must(v, os.MkdirAll(filepath.Dir(path), 0o700))
	must(v, os.WriteFile(path, b, 0o600))
}

// harmFile passes over a file that is not there, as one that the older copy has may not be.
func (v *vandal) harmFile(name string, older []byte) {
	path := filepath.Join(v.dir, name)
	size := int64(len(older))
	if info, err := os.Stat(path); err == nil {
		size = info.Size()
	}
	switch v.IntN(5) {
	case 0:
		os.Remove(path)
	case 1:
		os.Truncate(path, v.Int64N(max(size, 1)))
	case 2:
		os.Truncate(path, v.Int64N(max(size, 1))&^(durable.Block-1))
	case 3:
		v.overwrite(name, older)
	case 4:
		v.overwrite(name+".copy", older)
		must(v, os.Rename(path+".copy", path))
	}
}

// The background does it all, while commits go on and readers ask.
func TestAStoreThatIsDeletedWhileItRunsNoticesAndGoesOn(t *testing.T) {
	t.Parallel()
	dir, h, all := filepath.Join(t.TempDir(), "store"), newHost(0), model{}
	s := open(t, dir, Options{LogSize: 32 << 10, FanIn: 3})
	must(t, s.AddCuts(cutOf(newHost(2), 5, 90*day))) // so that there is a small file
	write := func() {
		records := h.epochs(1, 3)
		eventually(t, "a commit is taken", func() bool { return s.Append(records) == nil })
		all.add(records...)
		_, _ = s.Stretches(h.stream) // it may fail while the catalogue is being deleted
	}
	for s.Stats().Merged == 0 {
		write()
	}
	eventually(t, "the folder is removed", func() bool { return os.RemoveAll(dir) == nil })
	first := h.epoch + 1
	eventually(t, "only what came afterwards is held", func() bool {
		write()
		stretches, _ := s.Stretches(h.stream)
		return len(stretches) == 1 && stretches[0].Whole && stretches[0].Epochs == chain.Range{First: first, Last: h.epoch}
	})
	must(t, s.Append(all.of(h.stream, chain.Range{First: 1, Last: first - 1})))
	eventually(t, "the small files and the catalogue are back", func() bool {
		files := copyOf(t, dir)
		manifests, _ := filepath.Glob(filepath.Join(dir, catalogueDir, "MANIFEST*"))
		return files[cutsFile] != nil && len(manifests) > 0
	})
	must(t, s.Close())
	all.check(t, open(t, dir, Options{manual: true}))
}

// Here the harm falls into the middle of commits, rewrites, merges and reads.
func TestFilesMayBeHarmedWhileAllTheBackgroundIsAtWork(t *testing.T) {
	for seed := range uint64(*vandalSeeds / 4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			v := &vandal{T: t, Rand: rand.New(rand.NewPCG(seed, 3)), dir: filepath.Join(t.TempDir(), "store")}
			v.store = open(t, v.dir, Options{LogSize: 16 << 10, FanIn: 3})
			h, all := newHost(0), model{}
			ctx, stop := context.WithCancel(t.Context())
			var writer sync.WaitGroup
			writer.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
					records := h.epochs(1, 2)
					all.add(records...)
					if err := v.store.Append(records); err != nil && !errors.Is(err, ErrFull) {
						t.Error(err)
					}
					v.store.Stretches(h.stream) // it may fail while the catalogue is being deleted
				}
			})
			for range 6 {
				time.Sleep(time.Duration(v.IntN(500)) * time.Millisecond)
				v.copies = append(v.copies, copyOf(t, v.dir))
				time.Sleep(time.Duration(v.IntN(500)) * time.Millisecond)
				v.harm()
			}
			stop()
			writer.Wait()

			// A server goes by the stretches alone, so no read may be needed to put them right.
			time.Sleep(3 * checkEvery)
			eventually(t, "the store is refilled", func() bool {
				stretches, err := v.store.Stretches(h.stream)
				lacking := all.of(h.stream, chain.Everything)
				lacking = slices.DeleteFunc(lacking, func(r Record) bool {
					return slices.ContainsFunc(stretches, func(g chain.Stretch) bool {
						return g.Whole && g.Epochs.Has(r.Epoch) && (r.Epoch < g.Epochs.Last || r.Share.Index <= g.Index)
					})
				})
				if err == nil && len(lacking) > 0 {
					v.store.Append(lacking)
					time.Sleep(100 * time.Millisecond)
				}
				return len(lacking) == 0 && v.store.Stats().Backlog == 0
			})
			if held := readBack(t, v.store, all, h.stream, chain.Everything); len(held) != len(all) {
				t.Fatalf("the stretches are whole, and %d of %d records can be read", len(held), len(all))
			}
		})
	}
}

// fillWithSegments gives a store so many segments, of one epoch each.
func fillWithSegments(t testing.TB, s *Store, h *host, segments int) model {
	m := model{}
	for range segments {
		records := h.epochs(1, 1)
		must(t, s.Append(records))
		m.add(records...)
		settle(t, s)
	}
	return m
}

// Someone who moves a segment away by mistake, on all servers, can move it back.
func TestASegmentThatIsPutBackCountsAgain(t *testing.T) {
	t.Parallel()
	s, h := open(t, t.TempDir(), Options{manual: true, FanIn: 2}), newHost(0)
	m := fillWithSegments(t, s, h, 5)
	path, away := s.path(s.view.Load().segments[1]), filepath.Join(t.TempDir(), "away")
	must(t, os.Rename(path, away))
	must(t, s.mergeSegments()) // it comes to the gap before the check does
	look(t, s)
	must(t, s.mergeSegments())
	if held := tellsTheTruth(t, s, m); len(held) != len(m)-2 || s.Stats().Merged == 0 {
		t.Fatalf("%d of %d records are held: %+v", len(held), len(m), s.Stats())
	}
	must(t, os.Rename(away, path))
	look(t, s)
	m.check(t, s)
}

// With too many segments to look at each in time, the kernel says which to look at.
func TestALargeStoreNoticesALossAtTheNextLook(t *testing.T) {
	t.Parallel()
	dir, h := t.TempDir(), newHost(0)
	s := open(t, dir, Options{manual: true})
	m := fillWithSegments(t, s, h, 3)
	addEmptySegments(t, s, 10*checkedAtOnce)
	must(t, s.Close())
	s = open(t, dir, Options{manual: true})
	look(t, s)
	if s.checker.watch == nil {
		t.Fatal("the store has no watch on its folder; is fs.inotify.max_user_instances too low?")
	}
	look(t, s) // the turn passes the oldest segments, and will not be back soon
	segments := s.view.Load().segments
	must(t, os.Remove(s.path(segments[0])))
	must(t, os.Truncate(s.path(segments[1]), 100))
	look(t, s)
	if held := tellsTheTruth(t, s, m); len(held) != 2 {
		t.Fatalf("%d records are held", len(held))
	}
}

// addEmptySegments makes sound segments without waiting for the disk, and
// counts them. The caller closes the store next.
func addEmptySegments(t testing.TB, s *Store, n int) {
	logs := s.view.Load().logs
	for i := range uint64(n) {
		number := logs[len(logs)-1].last + 1 + i
		f := s.newFile(number, number, 2)
		out, err := s.fs.Open(s.path(f), durable.Create)
		must(t, err)
		w := segment.NewWriter(f.id, unsynced{out}, durable.Block, s.unpaced())
		must(t, w.Finish(0, 0))
		must(t, out.Close())
		l, err := s.list(f, true, 1)
		must(t, err)
		s.count(f, l)
	}
}

type unsynced struct{ durable.File }

func (unsynced) Sync() error { return nil }

// A countingDisk counts the bytes that are read, apart from the catalogue's.
type countingDisk struct {
	durable.FS
	read *int
}

type countedFile struct {
	durable.File
	read *int
}

func (d countingDisk) Open(name string, mode durable.Mode) (durable.File, error) {
	f, err := d.FS.Open(name, mode)
	if err != nil || filepath.Ext(name) != segmentExt {
		return f, err
	}
	return countedFile{f, d.read}, nil
}

func (f countedFile) ReadAt(b []byte, offset int64) (int, error) {
	*f.read += len(b)
	return f.File.ReadAt(b, offset)
}

func TestStartingCheckingAndStretchesReadNoSegment(t *testing.T) {
	t.Parallel()
	dir, h := t.TempDir(), newHost(0)
	s := open(t, dir, Options{manual: true, Now: at(today.Add(time.Hour))})
	m := history(t, s, h)
	must(t, s.Close())

	disk := countingDisk{durable.OS, new(int)}
	s = open(t, dir, Options{FS: disk, manual: true, catalogueOnDisk: true})
	look(t, s)
	h.share(1) // a hole is followed in memory too
	records := append([]Record{h.share(1)}, h.epochs(2, 1)...)
	must(t, s.Append(records))
	m.add(records...)
	m.checkStretches(t, s, h.stream)
	if *disk.read > 0 {
		t.Fatalf("%d bytes of segments were read", *disk.read)
	}
}

// restCatalogue leaves Pebble nothing to do, so that the catalogue's files stay as they are.
// A flush may begin a compaction, and the tables which that replaces are deleted later still.
func restCatalogue(t testing.TB, s *Store) {
	t.Helper()
	db := database(s)
	must(t, db.Flush())
	must(t, db.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
	eventually(t, "the catalogue is at rest", func() bool {
		work := db.Metrics()
		levels, err := db.SSTables()
		must(t, err)
		onDisk, err := filepath.Glob(filepath.Join(filepath.Join(s.dir, catalogueDir), "*.sst"))
		must(t, err)
		return work.Flush.NumInProgress+work.Compact.NumInProgress == 0 && len(onDisk) == len(slices.Concat(levels...))
	})
}

// Pebble goes on with the files that it has open. Unless the store notices, the
// next start has to read the indexes of every segment.
func TestTheCatalogueIsMendedWhileTheStoreRuns(t *testing.T) {
	t.Parallel()
	for _, pattern := range []string{"*.sst", "MANIFEST-*", "marker.manifest.*", "marker.format-version.*"} {
		dir := t.TempDir()
		s := open(t, dir, Options{manual: true})
		m := fillWithSegments(t, s, newHost(0), 3)
		must(t, errors.Join(s.saveAccount(), database(s).Flush()))
		look(t, s)
		m.check(t, s)
		restCatalogue(t, s)
		paths, _ := filepath.Glob(filepath.Join(filepath.Join(s.dir, catalogueDir), pattern))
		for _, path := range paths {
			must(t, os.Remove(path))
		}
		look(t, s)
		must(t, s.Close())

		disk := countingDisk{durable.OS, new(int)}
		s = open(t, dir, Options{FS: disk, manual: true, catalogueOnDisk: true})
		if len(paths) == 0 || *disk.read > 0 {
			t.Fatalf("without %d of %s, the next start read %d bytes", len(paths), pattern, *disk.read)
		}
		m.check(t, s)
	}
}

func TestAThiefsBrokenChainTakesLittleRoom(t *testing.T) {
	t.Parallel()
	s, h, m := open(t, t.TempDir(), Options{manual: true}), newHost(0), model{}
	var withheld []Record
	for range 4 {
		var records []Record
		for range 250 {
			records = append(records, h.begin(0))
			withheld = append(withheld, h.share(1))
		}
		must(t, s.Append(records))
		m.add(records...)
		settle(t, s)
	}
	stretches, err := s.Stretches(h.stream)
	must(t, err)
	unknown := func(g chain.Stretch) bool { return g.Tip == chain.Hash{} }
	if len(stretches) > chain.MaxStretches || slices.ContainsFunc(stretches, unknown) {
		t.Fatalf("%d stretches, or a digest is not known", len(stretches))
	}
	m.expectStretches(t, h.stream, stretches)

	// An honest stream that was as broken is whole again once it is repaired.
	must(t, s.Append(withheld))
	m.add(withheld...)
	settle(t, s)
	look(t, s)
	m.checkStretches(t, s, h.stream)
}

func TestStretchesFollowAPurge(t *testing.T) {
	t.Parallel()
	dir, h := t.TempDir(), newHost(0)
	s := open(t, dir, Options{manual: true, FanIn: 2})
	m := fillWithSegments(t, s, h, 5) // the last one will not be merged
	inLog := h.epochs(1, 1)
	must(t, s.Append(inLog))
	m.add(inLog...)
	s.SetPolicy(purging(h.stream, 3))
	if held := tellsTheTruth(t, s, m); len(held) != 4 {
		t.Fatalf("%d records are held", len(held))
	}
	// A server that has lost its newest cluster file starts without the order.
	must(t, s.mergeSegments())
	must(t, s.Close())
	tellsTheTruth(t, open(t, dir, Options{manual: true}), m)
}
