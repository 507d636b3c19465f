package disk

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/shardwitness/shardwitness/internal/durable"
)

// hasOpen reports whether a table in /proc has a descriptor of a file.
func hasOpen(table string, file os.FileInfo) bool {
	descriptors, _ := filepath.Glob(table + "/*")
	for _, descriptor := range descriptors {
		if found, err := os.Stat(descriptor); err == nil && os.SameFile(found, file) {
			return true
		}
	}
	return false
}

func TestAThreadThatCallsADiskDoesNotHoldTheServersLock(t *testing.T) {
	dir := t.TempDir()
	lock, lockErr := durable.OS.Lock(dir)
	folder, err := os.Stat(dir)
	if err := errors.Join(lockErr, err); err != nil {
		t.Fatal(err)
	}
	defer lock.Close()

	d := New(Options{FS: durable.OS})
	var calls errgroup.Group
	for range 50 {
		calls.Go(func() error {
			return d.do(func() error {
				if hasOpen("/proc/thread-self/fd", folder) {
					return errors.New("if this call hung, the lock would outlive a kill")
				}
				return nil
			})
		})
	}
	if err := calls.Wait(); err != nil {
		t.Error(err)
	}
	if !hasOpen("/proc/self/fd", folder) {
		t.Error("the process has lost its lock")
	}
}
