package images

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/labtest"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server/store"
)

func TestImagesAnswerAsTheirServersDid(t *testing.T) {
	t.Parallel()
	r := rig{t, labtest.Up(t, "web-1", "db-1")}
	r.emit("web-1", 1, 5000)
	r.emit("db-1", 1, 10)
	live, liveRange := r.rebuilt(nil, "web-1"), r.rebuilt(nil, "web-1", "--from", "100", "--to", "200")
	liveHits := r.run("search", "--identity", r.c.Investigator(), "-e", "line 7 ")
	images, dir := r.seize(), t.TempDir()

	r.expect(live.Output, 0, "intact, 5000 entries")
	r.expectSame("ten images", r.rebuilt(images, "web-1"), live)
	r.expectSame("seven images", r.rebuilt(images[3:], "web-1"), live)
	r.expectSame("a range of seven images", r.rebuilt(images[:7], "web-1", "--from", "100", "--to", "200"), liveRange)
	for _, count := range []int{4, 6} {
		if got := r.rebuilt(images[2:2+count], "web-1"); got.Exit != 3 || !bytes.Equal(got.Stdout, live.Stdout) {
			t.Errorf("%d images should give all entries, and no verdict: %s", count, got.Stderr)
		}
	}
	r.expect(r.read(images, "search", "-e", "line 7 ", "--report", dir+"/hits.json"), liveHits.Exit, string(liveHits.Stdout))
	r.expect(labtest.Run(t, nil, "cat", dir+"/hits.json"), 0, `"from_images": true`)
	r.expect(r.read(images, "hosts"), 0, "db-1")
	r.expect(r.read(images, "hosts", "--json"), 0, `"from_images": true`)
	r.expect(r.read(images, "hosts", "--enrollments"), 2, "enrollments")
	r.expect(r.read(images[:4], "hosts"), 3, "db-1")
	r.expect(r.read(images, "rebuild", "--all", "--out", dir+"/all"), 0, "5010 entries proven")

	r.expect(r.read(images[:3], "rebuild", "web-1"), 1, "only 3 images")
	r.expect(r.read(append(images[:6:6], images[0]), "rebuild", "web-1"), 1, "both images of server 0")
	r.expect(r.read(append(images[:6:6], images[6]+"-typo"), "rebuild", "web-1"), 1, "check the name")
	r.expect(r.read([]string{dataOf(images[0])}, "rebuild", "web-1"), 2, "a comma")
	r.expect(r.read(images, "rebuild", "--all", "--out", dataOf(images[4])+"/new/out"), 2, "must not change")
	r.expect(r.read(images, "search", "-e", "x", "--report", dataOf(images[4])+"/owner"), 2, "must not change")
	keys, _, _ := strings.Cut(images[6], ",")
	for _, wrong := range []string{t.TempDir(), dataOf(images[7])} {
		r.expect(r.read(append(images[:6:6], keys+","+wrong), "rebuild", "web-1"), 3, "is left out")
	}
	r.expect(r.run("rebuild", "web-1"), 2, "identity")

	must(t, r.c.Up(t.Context()))
	r.expect(r.run("rebuild", "--identity", r.c.Investigator(), "--all", "--out", dir+"/all"), 1, "would mix")
}

// forge gives an image a new store with sound checksums, in which each share has passed through a function.
func (r rig) forge(n int, image string, keep func(*chain.Share) bool) string {
	forged := r.copyOf(image)
	dir := filepath.Join(dataOf(forged), "store")
	must(r, os.Rename(dir, dir+".real"))
	options := store.Options{Owner: store.OwnerOf(r.c.Trust.ID(), n)}
	from, err := store.Open(dir+".real", options)
	must(r, err)
	defer from.Close()
	to, err := store.Open(dir, options)
	must(r, err)
	defer to.Close()
	var group store.Group
	for _, stream := range from.Streams("") {
		must(r, from.Read(stream, chain.Everything, chain.Everything, true, func(b store.Block) (err error) {
			record := store.Record{Stream: stream, Epoch: b.Epoch, Received: b.Received}
			if b.Checkpoint {
				record.Checkpoint, err = chain.ParseCheckpoint(b.Bytes)
				group.Add(&record)
				return err
			}
			shares, err := chain.ParseRun(nil, slices.Clone(b.Bytes))
			for _, record.Share = range shares {
				if keep(&record.Share) {
					record.Share.Fingerprint = record.Share.Sum()
					group.Add(&record)
				}
			}
			return err
		}))
	}
	must(r, to.Commit(&group))
	return forged
}

// spoil changes each file of an image's store.
func (r rig) spoil(image string, change func(path string, contents []byte) error) string {
	spoiled := r.copyOf(image)
	must(r, filepath.WalkDir(filepath.Join(dataOf(spoiled), "store"), func(path string, entry os.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		contents, err := os.ReadFile(path)
		must(r, err)
		return change(path, contents)
	}))
	return spoiled
}

func TestThreeForgedImagesChangeNoAnswer(t *testing.T) {
	t.Parallel()
	r := rig{t, labtest.Up(t, "web-1")}
	r.emit("web-1", 1, 20000)
	r.emit("web-1", 20001, 30000)
	live := r.rebuilt(nil, "web-1")
	images := r.seize()

	rewriting := func(keep func(*chain.Share) bool) func(int) string {
		return func(n int) string { return r.forge(n, images[n], keep) }
	}
	spoiling := func(change func(string, []byte) error) func(int) string {
		return func(n int) string { return r.spoil(images[n], change) }
	}
	random := rand.New(rand.NewPCG(1, 2))
	for name, forge := range map[string]func(n int) string{
		"other shares":    rewriting(func(s *chain.Share) bool { s.Data[0]++; return true }),
		"other headers":   rewriting(func(s *chain.Share) bool { s.MaxTime++; return true }),
		"an early stop":   rewriting(func(s *chain.Share) bool { s.End = chain.Stop; return s.Index == 1 }),
		"no second run":   rewriting(func(s *chain.Share) bool { return s.NextSeq() <= 20001 }),
		"holes":           rewriting(func(s *chain.Share) bool { return s.Index%2 == 0 }),
		"an empty store":  spoiling(func(path string, _ []byte) error { return os.Remove(path) }),
		"files cut short": spoiling(func(path string, b []byte) error { return os.Truncate(path, int64(len(b)/2)) }),
		"pipes":           spoiling(func(path string, _ []byte) error { os.Remove(path); return syscall.Mkfifo(path, 0o600) }),
		"bad bits": spoiling(func(path string, b []byte) error {
			for range min(len(b), 20) {
				b[random.IntN(len(b))]++
			}
			return os.WriteFile(path, b, 0o600)
		}),
	} {
		mixed := append([]string{forge(0), forge(1), forge(2)}, images[3:]...)
		r.expectSame("ten images, of which three have "+name+",", r.rebuilt(mixed, "web-1"), live)
		// An image that knows of its damage does not count among the seven.
		got := r.rebuilt(mixed[:7], "web-1")
		if got.Exit != 0 && got.Exit != 3 || !bytes.Equal(got.Stdout, live.Stdout) {
			t.Errorf("seven images, of which three have %s, give: %s", name, got.Stderr)
		}
		if got := r.read(mixed[:6], "rebuild", "web-1", "--format", "raw"); got.Exit == 0 || !isAmong(got.Stdout, live.Stdout) {
			t.Errorf("three honest images, and three that have %s, give: %s", name, got.Stderr)
		}
	}
}

// A file without contents costs an intruder nothing, whatever its size.
func TestAHugeFileInAForgedImageChangesNoAnswer(t *testing.T) {
	t.Parallel()
	r := rig{t, labtest.Up(t, "web-1")}
	r.emit("web-1", 1, 100)
	images := r.seize()
	for _, name := range []string{"cluster.json", "owner", "votes-a", "stop-orders", "store/cuts"} {
		forged := r.copyOf(images[0])
		path := filepath.Join(dataOf(forged), name)
		must(t, os.WriteFile(path, nil, 0o600))
		must(t, os.Truncate(path, 8<<40))
		args := []string{"web-1", "--format", "raw", "--image", forged}
		for _, image := range images[1:] {
			args = append(args, "--image", image)
		}
		r.expect(r.run("rebuild", args...), 0, string(lines(1, 100)))
	}
}

// The old images end with a clean stop, and lack a whole host. Only the others can show that this is not all.
func TestOldImagesHideNothingThatAnotherHas(t *testing.T) {
	t.Parallel()
	r := rig{t, labtest.Up(t, "web-1", "new-1")}
	r.emit("web-1", 1, 1000)
	old := r.seize()
	must(t, r.c.Up(t.Context()))
	r.emit("web-1", 1001, 2000)
	r.emit("new-1", 1, 10)
	live := r.rebuilt(nil, "web-1")
	images := r.seize()

	for given, counts := range map[int][]int{7: {1, 3, 4}, 10: {3, 6, 7, 8, 9}} {
		for _, oldOnes := range counts {
			mixed, what := slices.Concat(old[:oldOnes], images[oldOnes:given]), fmt.Sprintf("%d images, of which %d are old,", given, oldOnes)
			got := r.rebuilt(mixed, "web-1")
			r.expect(r.read(mixed, "hosts"), 0, "new-1")
			if given-oldOnes >= 4 {
				r.expectSame(what, got, live)
				continue
			}
			if got.Exit != 3 && got.Exit != 4 || !bytes.Equal(got.Stdout, lines(1, 1000)) {
				t.Errorf("%s give: %s", what, got.Stderr)
			}
			if hits := r.read(mixed, "search", "-e", "line 1500 "); hits.Exit == 0 {
				t.Errorf("%s give a clean search: %s", what, hits.Stderr)
			}
		}
	}
}

func TestImagesOfServersThatWereKilledUnderLoad(t *testing.T) {
	t.Parallel()
	r := rig{t, labtest.Up(t, "web-1")}
	emit := labtest.Command(t.Context(), r.c.Programs.Shardwitness(), "emit", "--cluster", r.c.File(), "--identity", r.c.Host("web-1"))
	stdin, err := emit.StdinPipe()
	must(t, err)
	must(t, emit.Start())
	go func() {
		for first := 1; ; first += 100 {
			if _, err := io.Copy(stdin, bytes.NewReader(lines(first, first+99))); err != nil {
				return
			}
			time.Sleep(time.Millisecond)
		}
	}()
	var saved uint64
	for deadline := time.Now().Add(2 * time.Minute); saved < 50000 && time.Now().Before(deadline); time.Sleep(time.Second) {
		if out := labtest.Rebuild(t, r.c, "web-1", "--format", "raw"); out.Exit == 5 {
			saved = uint64(bytes.Count(out.Stdout, []byte("\n")))
		}
	}
	images := r.seize()
	must(t, emit.Process.Kill())
	emit.Wait()

	got := r.rebuilt(images, "web-1")
	if saved < 50000 || got.Entries < saved || got.Exit != 5 || !bytes.HasPrefix(got.Stdout, lines(1, int(saved))) {
		t.Errorf("%d entries had been seen, and the images give: %s", saved, got.Stderr)
	}
	must(t, r.c.Up(t.Context()))
	r.expectSame("ten images", got, r.rebuilt(nil, "web-1"))
}

// moveToDisks has seven servers move all their segments to a further disk, and returns their images.
func (r rig) moveToDisks() (images []string) {
	t := r.T
	must(t, r.c.Stop(all[:7]...))
	var originals []string
	var stops []func()
	for _, n := range all[:7] {
		disk := t.TempDir()
		serve := labtest.Command(t.Context(), r.c.Programs.Shardwitness(), "serve", "--cluster", r.c.File(),
			"--identity", r.c.Identity(n), "--data", r.c.Data(n), "--disk", disk, "--disk-after", "1s")
		must(t, serve.Start())
		stops = append(stops, func() { serve.Process.Kill(); serve.Wait() })
		originals = append(originals, r.c.Identity(n)+","+r.c.Data(n)+","+disk)
	}
	for n, original := range originals {
		count := func(pattern string) int {
			names, _ := filepath.Glob(filepath.Join(dataOf(original), "store/segments", pattern))
			return len(names)
		}
		for deadline := time.Now().Add(2 * time.Minute); count("*.ondisk") == 0 || count("*.segment") > 0; time.Sleep(100 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("server %d has not moved its segments", n)
			}
		}
		stops[n]()
		images = append(images, r.copyOf(original))
	}
	return images
}

func TestAnImageWithAFurtherDisk(t *testing.T) {
	t.Parallel()
	r := rig{t, labtest.Up(t, "web-1")}
	r.emit("web-1", 1, 5000)
	live := r.rebuilt(nil, "web-1")
	images := r.moveToDisks()
	var withoutDisks []string
	for _, image := range images {
		withoutDisks = append(withoutDisks, image[:strings.LastIndex(image, ",")])
	}

	r.expectSame("seven images with their disks", r.rebuilt(images, "web-1"), live)
	// The disks are still where the servers had them, but are not named.
	if got := r.rebuilt(withoutDisks, "web-1", "--patience", "1s"); got.Exit != 3 || got.Entries == 5000 {
		t.Errorf("seven images without their disks give: %s", got.Stderr)
	}
}

func TestImagesGiveWhatLiesOnDisksThatAreNewerThanTheirDataFolders(t *testing.T) {
	t.Parallel()
	r := rig{t, labtest.Up(t, "web-1")}
	r.emit("web-1", 1, 10)
	old := r.seize()
	must(t, r.c.Up(t.Context()))
	r.emit("web-1", 11, 20)
	live := r.rebuilt(nil, "web-1")
	var restored []string
	for n, image := range r.moveToDisks() {
		restored = append(restored, old[n]+image[strings.LastIndex(image, ","):])
	}
	r.expectSame("seven older data folders with their disks", r.rebuilt(restored, "web-1"), live)
}
