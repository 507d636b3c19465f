package faultfs

import (
	"bytes"
	"errors"
	"io/fs"
	"syscall"
	"testing"

	"github.com/shardwitness/shardwitness/internal/durable"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// withFile returns a disk with one synced file, /d/f, which is open.
func withFile(t *testing.T, contents string) (*FS, durable.File) {
	f := New()
	must(t, f.MkdirAll("/d"))
	must(t, durable.WriteFile(f, "/d/f", []byte(contents)))
	h, err := f.Open("/d/f", durable.Write)
	must(t, err)
	return f, h
}

func read(t *testing.T, f *FS, name string) string {
	t.Helper()
	b, err := durable.ReadFile(f, name)
	if errors.Is(err, fs.ErrNotExist) {
		return "(none)"
	}
	must(t, err)
	return string(b)
}

func TestWriteFileIsAtomicAtEveryStep(t *testing.T) {
	fresh := string(bytes.Repeat([]byte("new"), Sector))
	for step, struck := 1, true; struck; step++ {
		for _, persist := range []bool{false, true} {
			f, _ := withFile(t, "old")
			f.Fail(Fault{Step: step, Persist: persist, Halt: true})
			err := durable.WriteFile(f, "/d/f", []byte(fresh))
			if struck = f.Failed() != ""; struck != (step <= 5) || struck != (err != nil) {
				t.Fatalf("step %d: struck %q, error %v", step, f.Failed(), err)
			}
			for _, loss := range Losses {
				if got := read(t, f.Crash(loss, uint64(step)), "/d/f"); got != fresh && (got != "old" || err == nil) {
					t.Fatalf("%s, %s: the file holds %.20q", f.Failed(), loss, got)
				}
			}
		}
	}
}

func TestRenameWithoutSyncCanLoseBoth(t *testing.T) {
	f, _ := withFile(t, "old")
	h, err := f.Open("/d/tmp", durable.Create)
	must(t, err)
	h.WriteAt([]byte("new"), 0)
	must(t, f.Rename("/d/tmp", "/d/f"))
	for loss, want := range map[Loss]string{LoseAll: "old", LoseData: "", KeepAll: "new"} {
		if got := read(t, f.Crash(loss, 0), "/d/f"); got != want {
			t.Errorf("%s: got %q, want %q", loss, got, want)
		}
	}
	if err := h.Sync(); !errors.Is(err, ErrHalted) {
		t.Errorf("after the crash, Sync returned %v", err)
	}
}

func TestTearsAtSectorsInEveryOrder(t *testing.T) {
	f, h := withFile(t, string(bytes.Repeat([]byte("a"), 3*Sector)))
	h.WriteAt(bytes.Repeat([]byte("b"), 3*Sector), 0)
	outcomes := map[string]bool{}
	for seed := range uint64(100) {
		got := []byte(read(t, f.Crash(Tear, seed), "/d/f"))
		for i := 0; i < len(got); i += Sector {
			if bytes.Count(got[i:i+Sector], got[i:i+1]) != Sector {
				t.Fatal("torn inside a sector")
			}
		}
		outcomes[string(got)] = true
	}
	if len(outcomes) != 8 {
		t.Errorf("three sectors had %d outcomes", len(outcomes))
	}
}

func TestSecondSyncProvesNothing(t *testing.T) {
	f, h := withFile(t, "old")
	h.WriteAt([]byte("new"), 0)
	f.Fail(Fault{Step: 1})
	if err := h.Sync(); !errors.Is(err, syscall.EIO) {
		t.Fatal(err)
	}
	must(t, h.Sync())
	if seen, kept := read(t, f, "/d/f"), read(t, f.Crash(KeepAll, 0), "/d/f"); seen != "new" || kept != "old" {
		t.Errorf("saw %q and kept %q", seen, kept)
	}
}

func TestKillKeepsTheCacheAndDropsLocks(t *testing.T) {
	f, h := withFile(t, "old")
	_, err := f.Lock("/d")
	must(t, err)
	if _, err := f.Lock("/d"); !errors.Is(err, durable.ErrLocked) {
		t.Fatal(err)
	}
	h.WriteAt([]byte("new"), 0)
	f = f.Kill()
	_, err = f.Lock("/d")
	must(t, err)
	if seen, kept := read(t, f, "/d/f"), read(t, f.Crash(LoseAll, 0), "/d/f"); seen != "new" || kept != "old" {
		t.Errorf("saw %q and kept %q", seen, kept)
	}
}

func TestFullDiskCutsAWriteShort(t *testing.T) {
	f, h := withFile(t, "12345")
	f.SetCapacity(8)
	if n, err := h.WriteAt([]byte("abcdef"), 4); n != 4 || !errors.Is(err, syscall.ENOSPC) {
		t.Fatal(n, err)
	}
	must(t, f.Remove("/d/f"))
	if free, total, _ := f.Space("/d"); free != 8 || total != 8 {
		t.Error(free, total)
	}
}

func TestDirectNeedsAlignment(t *testing.T) {
	h, err := New().Open("/f", durable.Create|durable.Direct)
	must(t, err)
	b := durable.Aligned(2 * durable.Block)
	_, err = h.WriteAt(b, durable.Block)
	must(t, err)
	if _, err := h.WriteAt(b[1:][:durable.Block], 0); !errors.Is(err, syscall.EINVAL) {
		t.Error(err)
	}
}

func TestOnlyWhatEveryCrashKeepsCountsAsSynced(t *testing.T) {
	f, h := withFile(t, "first")
	_, err := h.WriteAt([]byte("second"), 5)
	must(t, err)
	if !f.HasSynced([]byte("first")) || f.HasSynced([]byte("second")) {
		t.Error("a write counts as synced before its sync")
	}
	if synced, all := read(t, f.Image(LoseAll, 0), "/d/f"), read(t, f.Image(KeepAll, 0), "/d/f"); synced != "first" || all != "firstsecond" {
		t.Errorf("the images hold %q and %q", synced, all)
	}
	must(t, h.Sync()) // which also shows that taking an image does not halt the disk
	if !f.HasSynced([]byte("second")) {
		t.Error("a write does not count after its sync")
	}
	must(t, f.Remove("/d/f"))
	if f.HasSynced([]byte("first")) {
		t.Error("a file counts although a crash could keep its removal")
	}
}
