package store

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
	"time"
	"weak"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

func eventually(t testing.TB, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("still waiting until", what)
		}
	}
}

// Whatever the background is doing, a reader gets all that was appended before it began.
func TestReadersSeeEverythingWhileFilesAreReplaced(t *testing.T) {
	t.Parallel()
	s := open(t, t.TempDir(), Options{LogSize: 64 << 10, LogIdle: 50 * time.Millisecond, FanIn: 3})
	var wg sync.WaitGroup
	for n := range 4 {
		wg.Go(func() {
			h, m := newHost(n), model{}
			for rounds := 0; rounds < 20 || s.Stats().Merged == 0; rounds++ {
				records := h.epochs(2, 3)
				for i := range records[:n*2] {
					records[i].Hint = &h.hint
				}
				must(t, s.Append(records))
				m.add(records...)
				m.check(t, s)
			}
		})
	}
	wg.Wait()
	eventually(t, "the idle log is rewritten", func() bool { return s.Stats().Backlog == 0 })
	if d := s.TakeLosses(); s.Losses() > 0 {
		t.Fatal("false alarm:", d)
	}
	must(t, s.Close())
	if err := s.Append(newHost(9).epochs(1, 0)); !errors.Is(err, ErrClosed) {
		t.Fatal("Append after Close:", err)
	}
}

func TestAStalledReaderHoldsUpNothingAndMissesNothing(t *testing.T) {
	t.Parallel()
	s := open(t, t.TempDir(), Options{manual: true, FanIn: 2})
	h, want := newHost(0), 0
	records := h.epochs(300, 20) // several fetches, in two chapters
	must(t, s.Append(records))
	got, stalls := 0, 0
	must(t, s.Read(h.stream, chain.Everything, chain.Everything, false, func(b Block) error {
		if !b.Checkpoint {
			shares, err := chain.ParseRun(nil, b.Bytes)
			if err != nil || shares[0].Data != nil {
				t.Fatal("not a run of headers:", err)
			}
			got += len(shares)
		} else if want += 20; b.Epoch%100 == 1 {
			stalls++
			must(t, s.Append(newHost(stalls).epochs(1, 1)))
			settle(t, s)
			must(t, s.mergeSegments())
		}
		return nil
	}))
	if got != want || want != 300*20 || s.Stats().Merged == 0 {
		t.Fatalf("read %d shares under %d checkpoints; %+v", got, want/20, s.Stats())
	}
}

func TestARewrittenLogLeavesNothingInMemory(t *testing.T) {
	s := open(t, t.TempDir(), Options{manual: true})
	must(t, s.Append(newHost(0).epochs(1, 1)))
	index := weak.Make(s.view.Load().logs[0].log)
	settle(t, s)
	for range 3 { // a pool keeps its contents for two collections
		runtime.GC()
	}
	if index.Value() != nil {
		t.Fatal("its index is still there")
	}
}

// Otherwise a start after a crash reads the indexes of every segment there is.
func TestTheCatalogueReachesTheDiskWithoutAClose(t *testing.T) {
	t.Parallel()
	s := open(t, t.TempDir(), Options{manual: true})
	must(t, s.Append(newHost(0).epochs(1, 1)))
	settle(t, s)
	eventually(t, "the catalogue has a table on the disk", func() bool {
		tables, _ := filepath.Glob(filepath.Join(filepath.Join(s.dir, catalogueDir), "*.sst"))
		return len(tables) > 0
	})
}

// A replaced file shrinks under those who have it open. After a crash it may even have its name back.
func TestAReplacedLogThatIsCutShortIsNoDamage(t *testing.T) {
	t.Parallel()
	dir, m := t.TempDir(), model{}
	s, records := open(t, dir, Options{manual: true}), newHost(0).epochs(20, 20)
	must(t, s.Append(records))
	m.add(records...)
	log := s.view.Load().logs[0]
	bytes, err := os.ReadFile(s.path(log))
	must(t, err)
	settle(t, s)
	must(t, os.WriteFile(s.path(log), bytes[:durable.Block], 0o600))
	for _, mode := range []durable.Mode{durable.Read, durable.Direct} {
		if _, err := s.readAt(log, durable.Aligned(2*durable.Block), 0, mode); !errors.Is(err, errRetired) {
			t.Fatal("a reader is not told to look again:", err)
		}
	}
	must(t, s.Close())
	s = open(t, dir, Options{manual: true})
	if m.check(t, s); s.Losses() > 0 {
		t.Fatal("false alarm:", s.TakeLosses())
	}
}
