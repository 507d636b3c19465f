package input

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

// A write gives a file its time before its size. Whoever looks in between must not take that for a truncation.
func TestAnAppendIsNeverAChangeWithoutGrowth(t *testing.T) {
	path := filepath.Join(t.TempDir(), "app.log")
	writer, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		t.Fatal(err)
	}
	defer writer.Close()
	file, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	done := make(chan struct{})
	defer func() { <-done }()
	go func() {
		defer close(done)
		for range 200_000 {
			writer.WriteString("a line\n")
		}
	}()

	l := &logFile{file: file}
	for {
		select {
		case <-done:
			return
		default:
		}
		info, err := file.Stat()
		if err != nil {
			t.Fatal(err)
		}
		if l.hasChangedWithoutGrowth(info) {
			t.Fatalf("an append at byte %d was taken for a truncation", info.Size())
		}
	}
}

// A truncation gives a file its size before its time. Whoever starts over in between must not take that time for a second one.
func TestOneTruncationIsNotTakenForTwo(t *testing.T) {
	path := filepath.Join(t.TempDir(), "app.log")
	for range 20 {
		check(t, os.WriteFile(path, make([]byte, 1<<20), 0o600))
		file, err := os.Open(path)
		check(t, err)
		defer file.Close()
		stat := func() fs.FileInfo {
			info, err := file.Stat()
			check(t, err)
			return info
		}
		truncated := make(chan error, 1)
		go func() { truncated <- os.Truncate(path, 0) }()
		info := stat()
		for info.Size() > 0 && len(truncated) == 0 {
			info = stat()
		}

		l := &logFile{file: file}
		l.hasChangedWithoutGrowth(info)
		check(t, <-truncated)
		if l.hasChangedWithoutGrowth(stat()) {
			t.Fatal("the end of a truncation was taken for another")
		}
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
