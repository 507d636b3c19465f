package store

import (
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// sample leaves a closed store with a merged segment, a fresh one, a log with
// its index, and a log without.
func sample(t *testing.T) (dir string, m model) {
	dir, m = t.TempDir(), model{}
	s := open(t, dir, Options{manual: true, FanIn: 2})
	hosts := []*host{newHost(0), newHost(1), newHost(2)}
	for round := range 5 {
		for _, h := range hosts {
			records := h.epochs(2, 3)
			must(t, s.Append(records))
			m.add(records...)
		}
		if must(t, s.turn()); round < 3 {
			must(t, s.rewriteLogs())
			must(t, s.mergeSegments())
		}
	}
	must(t, s.Close())
	must(t, os.Remove(s.pathOf(s.view.Load().logs[1], logIndexExt)))
	return dir, m
}

func filesIn(t *testing.T, dir string) (names []string, size int64) {
	must(t, fs.WalkDir(os.DirFS(dir), ".", func(name string, e fs.DirEntry, err error) error {
		if err == nil && !e.IsDir() {
			info, _ := e.Info()
			names, size = append(names, name), size+info.Size()
		}
		return err
	}))
	return names, size
}

func flip(t *testing.T, path string, at func(size int) int) {
	b, err := os.ReadFile(path)
	if must(t, err); len(b) > 0 {
		b[at(len(b))] ^= 0x10
		must(t, os.WriteFile(path, b, 0o600))
	}
}

func middle(size int) int { return size / 2 }

// survives opens a damaged store. It must give nothing wrong, own up to all
// that it has lost, also after a restart, and be whole once that is repaired.
func survives(t *testing.T, dir string, m model) (lost int) {
	s := open(t, dir, Options{manual: true, FanIn: 2})
	must(t, s.scrub(nil, s.unpaced()))
	held := model{}
	for _, st := range m.streams() {
		for tip, r := range readBack(t, s, m, st, chain.Everything) {
			held[tip] = r
		}
		if got, want := outlines(t, s, st, chain.Everything), held.outlines(st, chain.Everything); !reflect.DeepEqual(got, want) {
			t.Fatalf("%v: outlines promise %v, and Read gives %v", st, got, want)
		}
		held.checkStretches(t, s, st)
	}
	must(t, s.Close())
	s = open(t, dir, Options{manual: true, FanIn: 2})
	// A scan of a log may save records that shared a piece with a damaged one.
	before := len(held)
	if held = tellsTheTruth(t, s, m); len(held) < before {
		t.Fatalf("held %d records, and %d after a restart", before, len(held))
	}
	for tip, r := range m {
		if _, ok := held[tip]; ok {
			continue
		}
		must(t, s.Append([]Record{r}))
	}
	lost = len(m) - before
	m.check(t, s)
	settle(t, s)
	must(t, s.mergeSegments())
	must(t, s.Close())
	s = open(t, dir, Options{manual: true})
	must(t, s.scrub(nil, s.unpaced()))
	if m.check(t, s); s.Losses() > 0 {
		t.Fatal("damage comes back:", s.TakeLosses())
	}
	return lost
}

func TestAnyFileMayBeFlippedCutOrDeleted(t *testing.T) {
	sound, m := sample(t)
	names, _ := filesIn(t, sound)
	random := func(size int) int { return rand.New(rand.NewPCG(1, uint64(size))).IntN(size) }
	harms := map[string]func(t *testing.T, path string){
		"flip first":  func(t *testing.T, path string) { flip(t, path, func(int) int { return 0 }) },
		"flip middle": func(t *testing.T, path string) { flip(t, path, middle) },
		"flip any":    func(t *testing.T, path string) { flip(t, path, random) },
		"flip last":   func(t *testing.T, path string) { flip(t, path, func(size int) int { return size - 1 }) },
		"cut":         func(t *testing.T, path string) { must(t, os.Truncate(path, 9001)) },
		"cut evenly":  func(t *testing.T, path string) { must(t, os.Truncate(path, 8192)) },
		"empty":       func(t *testing.T, path string) { must(t, os.Truncate(path, 0)) },
		"delete":      func(t *testing.T, path string) { must(t, os.Remove(path)) },
	}
	for _, name := range names {
		for how, harm := range harms {
			t.Run(name+" "+how, func(t *testing.T) {
				t.Parallel()
				dir := t.TempDir()
				must(t, os.CopyFS(dir, os.DirFS(sound)))
				harm(t, filepath.Join(dir, name))
				lost, holdsRecords := survives(t, dir, m), strings.HasSuffix(name, logExt) || strings.HasSuffix(name, segmentExt)
				if lost > 0 && !holdsRecords || lost > 8 && strings.HasPrefix(how, "flip") {
					t.Fatalf("%d records lost", lost)
				}
			})
		}
	}
}

func TestIndexesAreFoundWithoutTrailerOrCatalogue(t *testing.T) {
	t.Parallel()
	dir, m := sample(t)
	must(t, os.RemoveAll(filepath.Join(dir, catalogueDir)))
	segments, _ := filesIn(t, filepath.Join(dir, segmentDir))
	for _, name := range segments {
		flip(t, filepath.Join(dir, segmentDir, name), func(size int) int { return size - 1 })
	}
	if lost := survives(t, dir, m); lost > 0 {
		t.Fatalf("%d records lost", lost)
	}
}

func TestTheScrubFindsRotUnasked(t *testing.T) {
	t.Parallel()
	dir, _ := sample(t)
	segments, _ := filesIn(t, filepath.Join(dir, segmentDir))
	flip(t, filepath.Join(dir, segmentDir, segments[0]), func(int) int { return 10 })

	// Without room the damaged segment is not rewritten, which would put all of it in doubt.
	s := open(t, dir, Options{manual: true, Reserve: 1 << 60})
	// Rot leaves a file's time of change alone, so nothing but the scrub has a reason to read it.
	for _, f := range s.view.Load().segments {
		seen, _ := f.ofFile.get()
		s.vouchFor(f, &f.ofFile, seen)
	}
	s.startBackground()
	eventually(t, "the rot is found", func() bool { return s.Losses() > 1 })
	want := []Loss{{Stream: newHost(0).stream, Epochs: chain.Only(1)}}
	if got := s.TakeLosses(); !reflect.DeepEqual(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
}

// With no room at all the catalogue is read where it is, and changed in memory.
func TestTheCatalogueWorksWithoutWritingToTheDisk(t *testing.T) {
	t.Parallel()
	dir, m := sample(t)
	before, size := filesIn(t, filepath.Join(dir, catalogueDir))
	s := open(t, dir, Options{manual: true, Reserve: 1 << 60})
	must(t, s.rewriteLogs())
	m.check(t, s)
	_, openings := s.catalogue.Database()
	if after, sizeAfter := filesIn(t, filepath.Join(dir, catalogueDir)); !slices.Equal(before, after) || size != sizeAfter || openings != 1 {
		t.Fatal("the catalogue was written or made again:", before, after)
	}
	s.opts.Reserve = 1
	if must(t, s.tendCatalogue()); s.catalogue.IsOverlaid() {
		t.Fatal("it has not gone back to the disk")
	}
	m.check(t, s)
}

// Repair asks the store what it holds. A file that is still open would answer until
// the damage is taken for healed, and be gone afterwards.
func TestASegmentThatIsDeletedWhileOpenIsNoLongerListed(t *testing.T) {
	t.Parallel()
	s, h := open(t, t.TempDir(), Options{manual: true}), newHost(0)
	must(t, s.Append(h.epochs(3, 5)))
	settle(t, s)
	listed := func() (n int) {
		must(t, s.Outlines(h.stream, chain.Everything, func(chain.Outline) error { n++; return nil }))
		return n
	}
	before := listed()
	for _, f := range s.view.Load().segments {
		must(t, os.Remove(s.path(f)))
	}
	must(t, s.scrub(nil, s.unpaced()))
	if damage, after := s.Losses(), listed(); before == 0 || damage == 0 || after > 0 {
		t.Fatalf("%d reports of damage, and %d of %d epochs are still listed", damage, after, before)
	}
}
