package voting

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/lab/fuzz"
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newDisk(t testing.TB) *faultfs.FS {
	disk := faultfs.New()
	check(t, disk.MkdirAll("/data"))
	return disk
}

func reopen(disk durable.FS) (f *file, votes []byte) {
	return openFile(disk, "/data", slog.New(slog.DiscardHandler))
}

// group stands for the votes of one sync. Some take several blocks.
func group(n int) []byte { return bytes.Repeat(fmt.Appendf(nil, "<%03d>", n), 1+n%3*900) }

// No vote ends in this history, so whatever was synced has to come back, over three turns and two runs.
func TestNoCrashLosesASyncedVote(t *testing.T) {
	for _, loss := range []faultfs.Loss{faultfs.LoseAll, faultfs.LoseData, faultfs.KeepAll, faultfs.Tear} {
		for step, isOver := 1, false; !isOver; step++ {
			disk := newDisk(t)
			var synced []byte
			for run := range 2 {
				f, loaded := reopen(disk)
				if !bytes.HasPrefix(loaded, synced) {
					t.Fatalf("%v at step %d: %d bytes were synced, and %d came back", loss, step, len(synced), len(loaded))
				}
				synced = loaded
				disk.Fail(faultfs.Fault{Step: step, Persist: step%2 == run, Halt: true})
				var err error
				for n := 0; n < 7 && err == nil; n++ {
					all := slices.Concat(synced, group(10*run+n))
					if n%3 == 0 {
						err = f.rewrite(all)
					} else {
						err = f.append(group(10*run + n))
					}
					if err == nil {
						synced = all
					}
				}
				isOver = isOver || run == 0 && err == nil
				disk = disk.Crash(loss, uint64(step))
			}
			if _, loaded := reopen(disk); !bytes.HasPrefix(loaded, synced) {
				t.Fatalf("%v at step %d, twice: %d bytes were synced, and %d came back", loss, step, len(synced), len(loaded))
			}
		}
	}
}

func TestOnlyTheNewestTurnIsReadAndDamageCostsOneFrame(t *testing.T) {
	disk := newDisk(t)
	f, _ := reopen(disk)
	for turn := range 3 {
		check(t, f.rewrite(group(30*turn)))
		for n := 1; n <= 5-turn; n++ {
			check(t, f.append(group(30*turn+3*n)))
		}
	}
	damaged, err := disk.Open(f.path(f.current), durable.Write)
	check(t, err)
	_, err = damaged.WriteAt([]byte("x"), 2*durable.Block+frameHead)
	check(t, err)
	if _, loaded := reopen(disk); string(loaded) != "<060><063><069>" {
		t.Errorf("%s came back", loaded)
	}
}

// R9. An outage leaves more open votes than a turn may have. They must not be written again at every sync.
func TestAFileIsRewrittenOnlyOnceOverHalfHasEnded(t *testing.T) {
	const voteSize = 150
	f, _ := reopen(newDisk(t))
	open := make([]byte, bytesInTurn+voteSize)
	check(t, f.rewrite(open))
	for range 2 * framesInTurn {
		if f.needsRewriting(len(open) / voteSize) {
			t.Fatalf("it is to be rewritten at %d bytes, of which %d are open", f.end, len(open))
		}
		check(t, f.append(group(0)))
	}
	if !f.needsRewriting(len(open) / voteSize / 10) {
		t.Error("it is not rewritten once nine votes in ten have ended")
	}
}

func TestVotesAreKeptOnADiskThatIsOtherwiseFull(t *testing.T) {
	disk := newDisk(t)
	f, _ := reopen(disk)
	check(t, f.rewrite(nil))
	disk.SetCapacity(disk.Used())
	for n := range 4 * roomSetAside / durable.Block {
		err := f.append(group(3 * n))
		if errors.Is(err, errNotWritten) && f.needsRewriting(1) {
			err = f.rewrite(group(3 * n))
		}
		check(t, err)
		if _, loaded := reopen(disk); !bytes.HasSuffix(loaded, group(3*n)) {
			t.Fatalf("group %d has not come back", n)
		}
	}
}

func TestAFileThatSomeoneHasChangedIsNotIntact(t *testing.T) {
	changes := map[string]func(disk *faultfs.FS, path string, old []byte) error{
		"deleted":  func(disk *faultfs.FS, path string, _ []byte) error { return disk.Remove(path) },
		"replaced": func(disk *faultfs.FS, path string, old []byte) error { return durable.WriteFile(disk, path, old) },
		"overwritten": func(disk *faultfs.FS, path string, old []byte) error {
			opened, err := disk.Open(path, durable.Write)
			if err == nil {
				_, err = opened.WriteAt(old, 0)
			}
			return err
		},
	}
	for name, change := range changes {
		disk := newDisk(t)
		f, _ := reopen(disk)
		check(t, f.rewrite(group(0)))
		old, err := durable.ReadFile(disk, f.path(f.current))
		check(t, err)
		check(t, f.append(group(3)))
		if !f.isIntact() {
			t.Fatal("an untouched file is not intact")
		}
		check(t, change(disk, f.path(f.current), old))
		if f.isIntact() {
			t.Errorf("a file that was %s is intact", name)
		}
	}
}

func FuzzFileOfVotes(f *testing.F) {
	f.Add(slices.Clone(new(file).encodeFrame(turn{number: 1}, group(0))))
	fuzz.Run(f, func(t *testing.T, content []byte) {
		of, votes, size := readFrame(content)
		if size > 0 && !bytes.HasPrefix(content, new(file).encodeFrame(of, votes)[:frameHead+len(votes)+frameTail]) {
			t.Error("a frame has a second encoding")
		}
	})
}
