package store

import (
	"os"
	"path/filepath"
	"testing"
)

func TestASegmentThatIsDeletedWhileTheStoreIsClosedCountsAsDamage(t *testing.T) {
	t.Parallel()
	dir, h := t.TempDir(), newHost(0)
	s := open(t, dir, Options{manual: true})
	for range 3 {
		must(t, s.Append(h.epochs(2, 3)))
		settle(t, s)
	}
	must(t, s.Close())

	s = open(t, dir, Options{manual: true})
	if found := s.Stats().Damaged; found != 0 {
		t.Fatalf("%d files count as damaged after a clean stop", found)
	}
	must(t, s.Close())

	segments, err := filepath.Glob(filepath.Join(dir, segmentDir, "*"+segmentExt))
	must(t, err)
	must(t, os.Remove(segments[1]))
	if found := open(t, dir, Options{manual: true}).Stats().Damaged; found != 1 {
		t.Errorf("%d files count as damaged, and one was deleted", found)
	}
}

// The catalogue is as a power cut can leave it: from before a merge that has removed its segments.
func TestSegmentsThatWereMergedDoNotCountAsDamage(t *testing.T) {
	t.Parallel()
	dir, h := t.TempDir(), newHost(0)
	s := open(t, dir, Options{manual: true, FanIn: 2})
	for range 2 {
		must(t, s.Append(h.epochs(2, 3)))
		settle(t, s)
	}
	must(t, s.Close())
	catalogue, older := filepath.Join(dir, catalogueDir), t.TempDir()
	must(t, os.CopyFS(older, os.DirFS(catalogue)))

	s = open(t, dir, Options{manual: true, FanIn: 2})
	must(t, s.mergeSegments())
	if s.Stats().Segments != 1 {
		t.Fatal("nothing was merged")
	}
	must(t, s.Close())
	must(t, os.RemoveAll(catalogue))
	must(t, os.CopyFS(catalogue, os.DirFS(older)))
	if found := open(t, dir, Options{manual: true}).Stats().Damaged; found != 0 {
		t.Errorf("%d files count as damaged", found)
	}
}
