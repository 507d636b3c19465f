package keys

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/spf13/cobra"

	authoritycli "github.com/shardwitness/shardwitness/internal/cli/authority"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
)

const (
	emitterUser = 61234
	otherUser   = 61235
)

// This is the rule behind the other tests of this file, which need root. It needs none, since each file only
// stands for one of the user who is named with it.
func TestWithWhoseRightsRootWritesToAnIdentity(t *testing.T) {
	const root = 0
	t.Chdir(t.TempDir())
	owners := map[uint64]int{} // by inode; the rest are root's
	whose := func(info fs.FileInfo) owner {
		user := owners[info.Sys().(*syscall.Stat_t).Ino]
		return owner{user, user}
	}
	for _, file := range []struct {
		name, linksTo string
		user          int
	}{
		{"etc", "", root},
		{"state", "", emitterUser},
		{"state/roots", "", root},
		{"state/planted", "../etc", emitterUser},
		{"etc/moved", "../state", root},
		{"etc/roots", "", root},
		{"shared", "", otherUser},
		{"shared/identity", "", emitterUser},
	} {
		var err error
		if file.linksTo == "" {
			err = os.Mkdir(file.name, 0o700)
		} else {
			err = os.Symlink(file.linksTo, file.name)
		}
		info, statErr := os.Lstat(file.name)
		if err := errors.Join(err, statErr); err != nil {
			t.Fatal(err)
		}
		owners[info.Sys().(*syscall.Stat_t).Ino] = file.user
	}
	for name, c := range map[string]struct {
		dir       string
		user      int
		isYielded bool // if it is empty
	}{
		"a new folder in the emitter's":          {"state/new/identity", emitterUser, false},
		"a new folder in root's":                 {"etc/identity", root, false},
		"root's folder in root's":                {"etc/roots", root, false},
		"root's folder in the emitter's":         {"state/roots", root, true},
		"the emitter's folder in another user's": {"shared/identity", emitterUser, false},
		"the emitter's link to root's folder":    {"state/planted", emitterUser, false},
		"a new folder behind that link":          {"state/planted/identity", emitterUser, false},
		"root's link to the emitter's folder":    {"etc/moved", emitterUser, false},
	} {
		if got := ownerOf(c.dir, whose); got != (owner{c.user, c.user}) {
			t.Errorf("%s is written as %+v", name, got)
		}
		if got := isRootsInAnothers(c.dir, whose); got != c.isYielded {
			t.Errorf("%s is yielded: %v", name, got)
		}
	}
}

// Root's rights must never be used by mistake. A process that cannot take the user's has to say so.
func TestAThreadHasTheUsersRightsOrNoneAreTaken(t *testing.T) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread() // the thread ends with this goroutine
		err := owner{emitterUser, emitterUser}.takeOverThread()
		inForce, _ := unix.SetfsuidRetUid(-1)
		if isTaken := inForce == emitterUser; isTaken != (err == nil) {
			t.Errorf("files are written as user %d, and the error is %v", inForce, err)
		}
	}()
	<-done
}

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
	root := &cobra.Command{}
	root.AddCommand(Commands()...)
	root.AddCommand(authoritycli.Commands()...)
	root.SetArgs(args)
	root.SetOut(io.Discard)
	root.SetErr(&messages)
	if err := root.ExecuteContext(s.Context()); err != nil {
		return fmt.Errorf("%v: %w\n%s", args, err, &messages)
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
