package input

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestWhenALeftFileIsGivenUp(t *testing.T) {
	now := time.Unix(1e9, 0)
	lately, longAgo := now.Add(-time.Minute), now.Add(-time.Hour)
	for name, c := range map[string]struct {
		file  leftFile
		spent bool
	}{
		"rotated long ago":             {leftFile{activeAt: longAgo}, false},
		"rotated a moment ago":         {leftFile{activeAt: lately}, false},
		"compressed a moment ago":      {leftFile{activeAt: longAgo, removedAt: lately}, false},
		"compressed long ago":          {leftFile{activeAt: longAgo, removedAt: longAgo}, true},
		"removed, and written to":      {leftFile{activeAt: lately, removedAt: longAgo, grewLate: true}, false},
		"removed, with a quiet writer": {leftFile{activeAt: longAgo, removedAt: longAgo, grewLate: true}, true},
	} {
		if c.file.isSpent(now) != c.spent {
			t.Errorf("%s: spent is %v", name, c.file.isSpent(now))
		}
	}
}

// Giving a file up is sealed as a note, unless closeForGood says that it can have no more lines.
func TestOnlyAFileWithoutNameAndWriterIsGoneForGood(t *testing.T) {
	for name, c := range map[string]struct{ isRemoved, hasWriter, isGone bool }{
		"rotated":                      {false, false, false},
		"rotated, with a quiet writer": {false, true, false},
		"removed, with a quiet writer": {true, true, false},
		"compressed":                   {true, false, true},
	} {
		path := filepath.Join(t.TempDir(), "app.log.1")
		writer, err := os.Create(path)
		if err != nil {
			t.Fatal(err)
		}
		defer writer.Close()
		file, err := os.Open(path)
		if err != nil {
			t.Fatal(err)
		}
		if !c.hasWriter {
			writer.Close()
		}
		if c.isRemoved {
			os.Remove(path)
		}
		if isGone := closeForGood(file).isGone(); isGone != c.isGone {
			t.Errorf("%s: gone is %v", name, isGone)
		}
	}
}

// There are more files than a user may have instances of inotify.
func TestAWriteToARemovedFileShowsAfterItWasClosed(t *testing.T) {
	path := filepath.Join(t.TempDir(), "app.log")
	writers := map[*closedFile]*os.File{}
	for range 200 {
		writer, err := os.Create(path)
		check(t, err)
		file, err := os.Open(path)
		check(t, err)
		check(t, os.Remove(path))
		writers[closeForGood(file)] = writer
	}
	for closed, writer := range writers {
		if closed.wasWrittenTo() {
			t.Fatal("a write shows before it is made")
		}
		_, err := writer.WriteString("late\n")
		check(t, err)
		if !closed.wasWrittenTo() || closed.isGone() {
			t.Fatal("the write does not show")
		}
		check(t, writer.Close())
		if !closed.isGone() {
			t.Fatal("the end of the writer does not show")
		}
		closed.forget()
	}
}
