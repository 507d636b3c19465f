package store

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/shardwitness/shardwitness/internal/durable"
)

// copyWithHoles copies a store's folder, and puts zeros at the start of each file with
// a given ending.
func copyWithHoles(t *testing.T, dir, ext string) string {
	copied := t.TempDir()
	for name, contents := range copyOf(t, dir) {
		if filepath.Ext(name) == ext && len(contents) > 0 {
			clear(contents[20:200])
		}
		path := filepath.Join(copied, name)
		must(t, os.MkdirAll(filepath.Dir(path), 0o700))
		must(t, os.WriteFile(path, contents, 0o600))
	}
	return copied
}

func TestACopiedSegmentIsUnverifiedUntilItHasBeenRead(t *testing.T) {
	for name, hasCatalogue := range map[string]bool{"with its catalogue": true, "without": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			original, m := t.TempDir(), model{}
			s, records := open(t, original, Options{manual: true}), newHost(0).epochs(10, 5)
			m.add(records...)
			must(t, s.Append(records))
			settle(t, s)
			size := s.Stats().FreshBytes
			must(t, s.Close())
			dir := copyWithHoles(t, original, segmentExt)
			if !hasCatalogue {
				must(t, os.RemoveAll(filepath.Join(dir, catalogueDir)))
			}

			// A restart does not make it forget.
			for range 2 {
				s = open(t, dir, Options{manual: true})
				if look(t, s); s.Unverified() != size {
					t.Fatalf("%d bytes of %d are unverified", s.Unverified(), size)
				}
				must(t, s.Close())
			}
			s = open(t, dir, Options{manual: true})
			must(t, s.verifySegments())
			if held := tellsTheTruth(t, s, m); len(held) != len(m)-1 || s.Unverified() > 0 {
				t.Fatalf("it holds %d records of %d, and %d bytes are unverified", len(held), len(m), s.Unverified())
			}
			must(t, s.Close())
			if s = open(t, dir, Options{manual: true}); s.Unverified() > 0 {
				t.Fatal("the next start would read it all again")
			}
		})
	}
}

func TestACopiedLogIsNotTakenAtItsIndexsWord(t *testing.T) {
	t.Parallel()
	original, m := t.TempDir(), model{}
	s, records := open(t, original, Options{manual: true}), newHost(0).epochs(10, 5)
	m.add(records...)
	must(t, errors.Join(s.Append(records), s.Close()))
	s = open(t, copyWithHoles(t, original, logExt), Options{manual: true})
	if held := tellsTheTruth(t, s, m); len(held) != len(m)-1 {
		t.Fatalf("it holds %d records of %d", len(held), len(m))
	}
}

// Otherwise a server would read its whole disk again in the course of its usual work.
func TestWhatTheStoreItselfChangesStaysVerified(t *testing.T) {
	t.Parallel()
	dir, h := t.TempDir(), newHost(0)
	options := Options{manual: true, FanIn: 2}
	s := open(t, dir, options)
	expectVerified := func(after string) {
		t.Helper()
		if look(t, s); s.Unverified() > 0 {
			t.Fatalf("%d bytes are unverified after %s", s.Unverified(), after)
		}
	}
	for range 2 {
		must(t, s.Append(h.epochs(2, 40)))
		settle(t, s)
	}
	expectVerified("a rewrite")
	must(t, s.mergeSegments())
	expectVerified("a merge")
	options.Policy = purging(h.stream, 3)
	s.SetPolicy(options.Policy)
	must(t, s.freePurged())
	expectVerified("a purge")
	must(t, s.Close())
	s = open(t, dir, options)
	expectVerified("a restart")
}

// A diskOfImages gives every file the time of change that it has first seen, as an image does. What
// durable adds to that time stays as it is.
type diskOfImages struct {
	durable.FS
	stamps sync.Map
}

func (d *diskOfImages) Stat(name string) (durable.Info, error) {
	info, err := d.FS.Stat(name)
	if err == nil {
		first, _ := d.stamps.LoadOrStore(name, info.Stamp)
		info.Changed ^= info.Stamp ^ first.(int64)
		info.Stamp = first.(int64)
	}
	return info, err
}

// newMachine makes up the sys and proc of a machine that has dir on ext4, on a disk with a serial number.
// It returns their root, and what starts that machine anew.
func newMachine(t testing.TB, dir string) (root string, boot func()) {
	root = t.TempDir()
	var st unix.Stat_t
	must(t, unix.Stat(dir, &st))
	for _, folder := range []string{"proc/sys/kernel/random", "sys/dev/block", "sys/fs/ext4/sda", "sys/devices/sda"} {
		must(t, os.MkdirAll(filepath.Join(root, folder), 0o700))
	}
	disk, number := filepath.Join(root, "sys/devices/sda"), fmt.Sprintf("%d:%d", unix.Major(st.Dev), unix.Minor(st.Dev))
	must(t, os.WriteFile(filepath.Join(disk, "wwid"), []byte("naa.1"), 0o600))
	must(t, os.Symlink(disk, filepath.Join(root, "sys/dev/block", number)))
	boot = func() {
		must(t, os.WriteFile(filepath.Join(root, "proc/sys/kernel/random/boot_id"), []byte(rand.Text()), 0o600))
	}
	boot()
	return root, boot
}

// Nothing but its blocks tells such an image from the disk as the store has left it. But no image can
// be written under a file system that is in use.
func TestAnImageWithHolesOnTheSameDeviceIsNotVouchedFor(t *testing.T) {
	t.Parallel()
	dir, disk := t.TempDir(), &diskOfImages{}
	root, boot := newMachine(t, dir)
	start := func() *Store {
		disk.FS = durable.OnMachine(root)
		return open(t, dir, Options{FS: disk, manual: true, catalogueOnDisk: true})
	}
	s := start()
	must(t, s.Append(newHost(0).epochs(10, 5)))
	settle(t, s)
	must(t, s.Close())
	s = start()
	if look(t, s); s.Unverified() > 0 {
		t.Fatal("a restart alone has the store read its files again")
	}
	must(t, s.Close())
	flip(t, s.path(s.view.Load().segments[0]), func(int) int { return 10 })
	boot()

	s = start()
	look(t, s)
	if s.Unverified() == 0 && s.Losses() == 0 {
		t.Error("the store vouches for a damaged segment")
	}
	must(t, s.scrub(nil, s.unpaced()))
	if s.Losses() == 0 {
		t.Error("the scrub has not found the damage")
	}
}
