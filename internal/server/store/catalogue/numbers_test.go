package catalogue

import (
	"os"
	"path/filepath"
	"testing"
)

func TestATableOfAnotherHistoryNeverTakesThePlaceOfOne(t *testing.T) {
	t.Parallel()
	write := func(id uint64) (dir string) {
		dir = t.TempDir()
		c := openIn(t, dir, 1<<20)
		must(t, c.WriteAccount(Changes{Segments: map[uint64]*Segment{id: {}}}))
		c.Close()
		return dir
	}
	backup, dir := write(1), write(2)
	tables, err := filepath.Glob(filepath.Join(backup, "*.sst"))
	if err != nil || len(tables) == 0 {
		t.Fatalf("the backup has no table: %v", err)
	}
	for _, table := range tables {
		must(t, os.Rename(table, filepath.Join(dir, filepath.Base(table))))
	}
	account, err := openIn(t, dir, 1<<20).LoadAccount(0)
	if err != nil || account.Segments[2] == nil || account.Segments[1] != nil {
		t.Errorf("it has the segments %v: %v", account.Segments, err)
	}
}
