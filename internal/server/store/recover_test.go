package store

import (
	"os"
	"path/filepath"
	"testing"
)

// A crash in a merge, after the rename, leaves the segments that it replaces, and the next start
// removes them. The other tests of crashes do not cover large ones, since only on the real file
// system is a file of 2 MiB or more freed a piece at a time.
func TestAStartRemovesLargeSegmentsThatAMergeHasLeft(t *testing.T) {
	dir, h, m := t.TempDir(), newHost(0), model{}
	s := open(t, dir, Options{manual: true, FanIn: 2})
	for range 2 {
		records := []Record{h.begin(0)}
		for range 6 {
			records = append(records, h.share(8000))
		}
		m.add(records...)
		must(t, s.Append(records))
		settle(t, s)
	}
	replaced := map[string][]byte{}
	for _, f := range s.view.Load().segments {
		content, err := os.ReadFile(s.path(f))
		must(t, err)
		replaced[filepath.Base(s.path(f))] = content
	}
	must(t, s.mergeSegments())
	must(t, s.Close())
	for name, content := range replaced {
		must(t, os.WriteFile(filepath.Join(dir, segmentDir, name), content, 0o600))
	}

	defer func() {
		if p := recover(); p != nil {
			t.Errorf("the start panics: %v", p)
		}
	}()
	m.check(t, open(t, dir, Options{manual: true}))
}
