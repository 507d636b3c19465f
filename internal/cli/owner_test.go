package cli

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
)

const (
	emitterUser = 61234
	otherUser   = 61235
)

// A stateFolder is the working folder of a test in which root enrolls a host. It belongs to the emitter's user.
// The identity has a relative name, since that user may not pass through the test's other folders.
type stateFolder struct {
	*testing.T
	cluster     *cluster.Cluster
	enrollments string
}

func newStateFolder(t *testing.T) stateFolder {
	state := t.TempDir()
	if err := os.Chown(state, emitterUser, emitterUser); err != nil {
		t.Skipf("only root can give files away: %v", err)
	}
	t.Chdir(state)
	c, err := cluster.Create(t.TempDir(), nil)
	s := stateFolder{T: t, cluster: c, enrollments: t.TempDir()}
	s.must(err)
	return s
}

func (s stateFolder) must(err error) {
	if s.Helper(); err != nil {
		s.Fatal(err)
	}
}

func (s stateFolder) run(args ...string) error {
	var messages strings.Builder
	if exit := Run(s.Context(), args, nil, io.Discard, &messages); exit != 0 {
		return fmt.Errorf("%v: exit %d\n%s", args, exit, &messages)
	}
	return nil
}

func (s stateFolder) keygen() error {
	return s.run("keygen", "host", "web-1", "--identity", "identity")
}

func (s stateFolder) install() error {
	s.must(s.run("enroll", "--authority", s.cluster.Authority(), "--out", s.enrollments, filepath.Join("identity", identity.RequestFile)))
	return s.run("install", "--cluster", s.cluster.File(), "--identity", "identity", filepath.Join(s.enrollments, "web-1.pem"))
}

func (s stateFolder) ownerOf(name string) uint32 {
	info, err := os.Stat(name)
	s.must(err)
	return info.Sys().(*syscall.Stat_t).Uid
}

func (s stateFolder) expectOwner(user uint32) {
	for _, name := range []string{".", identity.KeysFile, identity.TreeFile, identity.CredentialFile} {
		if owner := s.ownerOf(filepath.Join("identity", name)); owner != user {
			s.Errorf("%s belongs to user %d", name, owner)
		}
	}
}

// systemd has handed the emitter's folder to its user, and root then enrolls the host.
func TestWhatRootAddsToAnEmittersFolderBelongsToItsUser(t *testing.T) {
	for name, isMadeByRoot := range map[string]bool{"in a new folder": false, "in root's empty folder": true} {
		t.Run(name, func(t *testing.T) {
			s := newStateFolder(t)
			if isMadeByRoot {
				s.must(os.Mkdir("identity", 0o700))
			}
			s.must(s.keygen())
			s.must(s.install())
			s.expectOwner(emitterUser)
		})
	}
}

func TestARenewalGivesNoKeysToTheOwnerOfTheFolderAbove(t *testing.T) {
	for name, user := range map[string]int{"root's": 0, "another user's": emitterUser} {
		t.Run(name, func(t *testing.T) {
			s := newStateFolder(t)
			s.must(errors.Join(os.Chown(".", user, user), os.Chmod(".", 0o755)))
			s.must(s.keygen())
			s.must(s.install())

			s.must(os.Chown(".", otherUser, otherUser))
			s.must(s.keygen())
			s.must(s.install())
			s.expectOwner(uint32(user))
		})
	}
}

// Whoever has taken over the emitter's user waits for root to install a renewal.
func TestALinkInAnIdentityGivesItsUserNoneOfRootsFiles(t *testing.T) {
	for name, plant := range map[string]func(rootsFile string) error{
		"a symbolic link for the new credential": func(rootsFile string) error {
			return os.Symlink(rootsFile, filepath.Join("identity", identity.CredentialFile+".tmp"))
		},
		"a hard link for the checkpoint keys": func(rootsFile string) error {
			tree := filepath.Join("identity", identity.TreeFile)
			return errors.Join(os.Remove(tree), os.Link(rootsFile, tree))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStateFolder(t)
			s.must(s.keygen())
			rootsFile, content := filepath.Join(t.TempDir(), "passwd"), []byte("root's own")
			s.must(os.WriteFile(rootsFile, content, 0o644))
			s.must(plant(rootsFile))

			t.Log(s.install()) // it may well fail
			after, err := os.ReadFile(rootsFile)
			s.must(err)
			if owner := s.ownerOf(rootsFile); owner != 0 || !bytes.Equal(after, content) {
				t.Errorf("root's file belongs to user %d, and holds %.40q", owner, after)
			}
		})
	}
}

func TestALinkForAnIdentityPutsNoKeysIntoRootsFolders(t *testing.T) {
	s := newStateFolder(t)
	rootsFolder := t.TempDir()
	s.must(os.Symlink(rootsFolder, "identity"))
	s.must(os.Lchown("identity", emitterUser, emitterUser))
	err := s.keygen()
	if written, _ := os.ReadDir(rootsFolder); err == nil || len(written) > 0 {
		t.Errorf("keygen wrote %v, and ended with %v", written, err)
	}
}
