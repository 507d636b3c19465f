package durable_test

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
)

func saying(text string) func() []byte { return func() []byte { return []byte(text) } }

func expectAfterPowerCut(t *testing.T, disk *faultfs.FS, want string) {
	t.Helper()
	got, err := durable.ReadFile(disk.Image(faultfs.LoseAll, 0), "/f")
	if err != nil || string(got) != want {
		t.Errorf("a power cut leaves %q (%v), and should leave %q", got, err, want)
	}
}

// After a failed sync of the folder, the file can be read with the right bytes, and a power cut would still undo it.
func TestAKeptFileIsSyncedAfterAnyStepOfAWriteHasFailed(t *testing.T) {
	for step := 1; ; step++ {
		disk := faultfs.New()
		f := durable.NewKeptFile(disk, "/f")
		if err := f.Write(saying("old")); err != nil {
			t.Fatal(err)
		}
		disk.Fail(faultfs.Fault{Step: step})
		if f.Write(saying("new")) == nil {
			if step == 1 {
				t.Error("no step has failed")
			}
			return
		}
		if f.IsSaved() {
			t.Errorf("it counts as saved although step %d has failed", step)
		}
		if err := f.Restore(); err != nil || !f.IsSaved() {
			t.Fatalf("after step %d has failed, it is not restored: %v", step, err)
		}
		expectAfterPowerCut(t, disk, "new")
	}
}

func TestAKeptFileIsWrittenAgainOnlyIfSomeoneHasChangedIt(t *testing.T) {
	disk := faultfs.New()
	f := durable.NewKeptFile(disk, "/f")
	restore := func() (steps int) {
		t.Helper()
		before := disk.Steps()
		if err := f.Restore(); err != nil {
			t.Fatal(err)
		}
		return disk.Steps() - before
	}
	if restore() > 0 {
		t.Error("it writes while there is nothing to keep")
	}

	f.Expect(saying("right"))
	for _, change := range []func() error{
		func() error { return nil }, // it has never existed
		func() error { return disk.Remove("/f") },
		func() error { return durable.WriteFile(disk, "/f", []byte("wrong")) },
	} {
		if err := change(); err != nil {
			t.Fatal(err)
		}
		restore()
		expectAfterPowerCut(t, disk, "right")
		if restore()+restore() > 0 {
			t.Error("it writes a file that is right")
		}
	}
}
