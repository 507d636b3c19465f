package store

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/shardwitness/shardwitness/internal/durable"
)

func TestAFileThatIsStillBeingCopiedInLosesNothing(t *testing.T) {
	for _, c := range []struct {
		name, pattern string
		copied        int  // bytes, when the store starts
		endsEarly     bool // before any rewrite
		restarts      bool // once more during the copy
	}{
		{name: "a segment", pattern: "segments/*.segment", copied: 2 * durable.Block},
		{name: "an empty segment", pattern: "segments/*.segment"},
		{name: "a segment that is whole before its mend", pattern: "segments/*.segment", copied: 2 * durable.Block, endsEarly: true},
		{name: "a segment, through two starts", pattern: "segments/*.segment", copied: 2 * durable.Block, restarts: true},
		{name: "a log", pattern: "log/*.log", copied: 2 * durable.Block},
		{name: "an empty log", pattern: "log/*.log"},
		{name: "a log, through two starts", pattern: "log/*.log", copied: 2 * durable.Block, restarts: true},
	} {
		t.Run(c.name, func(t *testing.T) {
			dir, h, want := t.TempDir(), newHost(0), model{}
			s := open(t, dir, Options{manual: true})
			for range 40 {
				records := h.epochs(1, 3)
				want.add(records...)
				must(t, s.Append(records))
			}
			if filepath.Ext(c.pattern) == segmentExt {
				settle(t, s)
			}
			must(t, s.Close())
			paths, err := filepath.Glob(filepath.Join(dir, c.pattern))
			must(t, err)
			whole, err := os.ReadFile(paths[0])
			must(t, err)
			copying, err := os.Create(paths[0])
			must(t, err)
			defer copying.Close()
			_, err = copying.Write(whole[:c.copied])
			must(t, err)
			endCopy := func() {
				_, err = copying.Write(whole[c.copied:])
				must(t, err)
				must(t, copying.Close())
			}
			work := func() {
				must(t, s.checkFiles())
				settle(t, s)
				must(t, s.mergeSegments())
				must(t, s.importer.retryKeptFiles())
				must(t, s.verifySegments())
			}

			s = open(t, dir, Options{manual: true})
			if !s.HasUnfinishedCopies() {
				t.Error("the copy does not count from the start")
			}
			if !c.endsEarly {
				work()
				if c.restarts {
					must(t, s.Close())
					s = open(t, dir, Options{manual: true})
					work()
				}
				if s.Unverified() == 0 {
					t.Error("the store vouches for itself during the copy")
				}
			}
			endCopy()
			eventually(t, "the store vouches for itself", func() bool {
				work()
				return s.Unverified() == 0
			})
			want.check(t, s)
			if notes, _ := filepath.Glob(filepath.Join(dir, segmentDir, "*"+keptExt)); len(notes) > 0 {
				t.Errorf("it still keeps %v", notes)
			}
		})
	}
}

func TestALogThatIsPutBackIsComparedBeforeItGoes(t *testing.T) {
	dir, h, want := t.TempDir(), newHost(0), model{}
	s := open(t, dir, Options{manual: true})
	for range 10 {
		records := h.epochs(1, 3)
		want.add(records...)
		must(t, s.Append(records))
	}
	path := s.path(s.view.Load().logs[0])
	must(t, s.Close())
	whole, err := os.ReadFile(path)
	must(t, err)
	must(t, os.Truncate(path, durable.Block))
	s = open(t, dir, Options{manual: true})
	settle(t, s)
	must(t, s.Close())

	must(t, os.WriteFile(path, whole, 0o600))
	want.check(t, open(t, dir, Options{manual: true}))
}
