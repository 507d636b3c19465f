package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

func ownedBy(owner Owner) Options {
	options := clockAt(at(today))
	options.Owner = owner
	return options
}

// backupOf returns the files of a store that has segments, a log and a cut.
func backupOf(t *testing.T, owner Owner) folderCopy {
	dir, h := t.TempDir(), newHost(0)
	s := open(t, dir, ownedBy(owner))
	history(t, s, h)
	must(t, s.AddCuts(cutOf(h, 10, 90*day)))
	must(t, s.expire())
	must(t, s.Append(aged(0, h.epochs(1, 1))))
	must(t, s.Close())
	return copyOf(t, dir)
}

// restore puts those files of a backup that lie under a name in place of what is there.
func (c folderCopy) restore(t *testing.T, dir, under string) (restored folderCopy) {
	err := os.RemoveAll(filepath.Join(dir, under))
	for errors.Is(err, syscall.ENOTEMPTY) { // the catalogue of a running store has made a file meanwhile
		err = os.RemoveAll(filepath.Join(dir, under))
	}
	must(t, err)
	restored = folderCopy{}
	for name, content := range c {
		if strings.HasPrefix(name, under) {
			must(t, os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o700))
			must(t, os.WriteFile(filepath.Join(dir, name), content, 0o600))
			restored[name] = content
		}
	}
	return restored
}

func TestAnotherServersFilesAreNeitherUsedNorDeleted(t *testing.T) {
	t.Parallel()
	self := OwnerOf(trust.ClusterID{1}, 0)
	for _, other := range []Owner{OwnerOf(trust.ClusterID{1}, 9), OwnerOf(trust.ClusterID{2}, 0)} {
		backup := backupOf(t, other)
		for _, under := range []string{"", logDir, segmentDir, catalogueDir, cutsFile} {
			for _, running := range []bool{false, true} {
				t.Run(fmt.Sprintf("%q of %v, running: %v", under, other, running), func(t *testing.T) {
					t.Parallel()
					expectBackupIgnored(t, self, backup, under, running)
				})
			}
		}
	}
}

func expectBackupIgnored(t *testing.T, self Owner, backup folderCopy, under string, running bool) {
	dir, h := filepath.Join(t.TempDir(), "store"), newHost(0)
	s := open(t, dir, ownedBy(self))
	if !running {
		must(t, s.Close())
	}
	restored := backup.restore(t, dir, under)
	if !running {
		s = open(t, dir, ownedBy(self))
	}
	look(t, s)
	stretches, err := s.Stretches(h.stream)
	must(t, err)
	if len(stretches) > 0 || s.Last(h.stream) > 0 || s.Keepable(h.stream) != s.Keepable(chain.Stream{}) {
		t.Fatalf("it holds %v, up to epoch %d, and would keep %v", stretches, s.Last(h.stream), s.Keepable(h.stream))
	}
	if under == segmentDir && s.Stats().Damaged == 0 {
		t.Error("the operator is not told")
	}

	// The store's own logs take the same numbers as the other's.
	own := history(t, s, h)
	must(t, s.merge(s.view.Load().segments, s.unpaced()))
	must(t, s.Close())
	own.check(t, open(t, dir, ownedBy(self)))

	kept := slices.Collect(maps.Values(copyOf(t, dir)))
	for name, content := range restored {
		isKept := slices.ContainsFunc(kept, func(b []byte) bool { return bytes.Equal(b, content) })
		if !isKept && !strings.HasPrefix(name, catalogueDir) {
			t.Errorf("%s has been deleted", name)
		}
	}
}
