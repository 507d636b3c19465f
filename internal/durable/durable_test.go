package durable_test

import (
	"bytes"
	"errors"
	"path/filepath"
	"testing"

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
