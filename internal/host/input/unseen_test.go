package input

import (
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
