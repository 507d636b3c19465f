package disk

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/shardwitness/shardwitness/internal/durable"
)

// A swappedFS is whichever file system was mounted last.
type swappedFS struct {
	durable.FS
	mounted   atomic.Uint64
	statHangs atomic.Bool
	thawed    chan struct{}
}

func (s *swappedFS) Stat(name string) (durable.Info, error) {
	info, err := s.FS.Stat(name)
	info.FileSystem = s.mounted.Load()
	if s.statHangs.Load() {
		<-s.thawed
	}
	return info, err
}

func TestADiskThatIsMountedInThePlaceOfAHungOneIsUsed(t *testing.T) {
	for _, statHangs := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			files := &swappedFS{FS: durable.OS, thawed: make(chan struct{})}
			defer close(files.thawed)
			files.mounted.Store(1)
			d := New(Options{FS: files, Path: t.TempDir(), Owner: "owner"})
			expect := func(want State) {
				t.Helper()
				for range 100 {
					d.Look()
					synctest.Wait()
				}
				if got := d.Health().State; got != want {
					t.Fatalf("the disk is %s, want %s", got, want)
				}
			}
			expect(Sound)
			files.statHangs.Store(statHangs)
			d.do(func() error {
				<-files.thawed
				return nil
			})
			expect(Hung)
			files.statHangs.Store(false)
			files.mounted.Store(2)
			expect(Sound)
		})
	}
}
