package durable_test

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
)

func TestACrashInWriteFileLeavesTheOldContentsOrTheNew(t *testing.T) {
	before, after := bytes.Repeat([]byte("old"), 1000), bytes.Repeat([]byte("new"), 2000)
	for step, struck := 1, true; struck; step++ {
		for _, persist := range []bool{false, true} {
			disk := faultfs.New()
			if err := errors.Join(disk.MkdirAll("/d"), durable.WriteFile(disk, "/d/f", before)); err != nil {
				t.Fatal(err)
			}
			disk.Fail(faultfs.Fault{Step: step, Persist: persist})
			confirmed := durable.WriteFile(disk, "/d/f", after) == nil
			struck = disk.Failed() != ""
			for _, loss := range faultfs.Losses {
				got, err := durable.ReadFile(disk.Crash(loss, 1), "/d/f")
				if err != nil || !bytes.Equal(got, after) && (confirmed || !bytes.Equal(got, before)) {
					t.Fatalf("after a fault at %q, the file has %d bytes (%v)", disk.Failed(), len(got), err)
				}
			}
		}
	}
}

func TestAFolderHasOneUserAtATime(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "a", "b")
	if err := durable.OS.MkdirAll(dir); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		lock, err := durable.OS.Lock(dir)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := durable.OS.Lock(dir); !errors.Is(err, durable.ErrLocked) {
			t.Fatalf("a second lock: %v", err)
		}
		lock.Close()
	}
}

func TestRemoveGentlyShrinksOnlyAFileThatHasNoNameLeft(t *testing.T) {
	name, backup, data := filepath.Join(t.TempDir(), "f"), filepath.Join(t.TempDir(), "f"), bytes.Repeat([]byte("data"), 10<<20)
	if err := errors.Join(os.WriteFile(name, data, 0o600), os.Link(name, backup)); err != nil {
		t.Fatal(err)
	}
	steps := 0
	count := func(time.Duration) bool {
		if _, err := os.Stat(backup); !errors.Is(err, fs.ErrNotExist) {
			t.Error("a file was cut while it had a name")
		}
		steps++
		return true
	}
	if err := durable.RemoveGently(durable.OS, []string{name}, count); err != nil {
		t.Fatal(err)
	} else if got, _ := os.ReadFile(backup); !bytes.Equal(got, data) {
		t.Fatal("the backup has changed")
	}
	if err := durable.RemoveGently(durable.OS, []string{backup}, count); err != nil || steps < 2 {
		t.Fatalf("%d steps: %v", steps, err)
	}
	if err := durable.RemoveGently(durable.OS, []string{name}, count); err != nil {
		t.Fatal("removing it again:", err)
	}
}

func TestPrewriteChangesNoByteAndNotTheSize(t *testing.T) {
	name := filepath.Join(t.TempDir(), "log")
	f, err := durable.OS.Open(name, durable.Create)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	const size, used = 3*durable.Block + 7, durable.Block + 100
	wanted := append(bytes.Repeat([]byte{1}, used), make([]byte, size-used)...)
	if err := durable.Allocate(f, 0, size); err != nil {
		t.Fatal(err)
	}
	if _, err := f.WriteAt(wanted[:used], 0); err != nil {
		t.Fatal(err)
	}

	durable.Prewrite(f, used, size-used)
	got, err := os.ReadFile(name)
	if err != nil || !bytes.Equal(got, wanted) {
		t.Fatalf("the file has changed: %d bytes, %v", len(got), err)
	}
}
