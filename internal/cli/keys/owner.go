//go:build linux

package keys

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// An owner is a user and a group. The zero one is root.
type owner struct{ user, group int }

// asOwnerOf runs write, which writes to an identity, with the rights of the user whose folder that is.
//
// systemd hands the emitter's folder to its user only at the first start. What root puts there later would
// be unreadable to the emitter: keys after a start that came too early, a new life's keys, or a renewal.
// And that user may be hostile. With root's rights, a link in the folder would lead to any file of the machine.
func asOwnerOf(dir string, write func() error) error {
	if os.Geteuid() != 0 {
		return write()
	}
	o := ownerOf(filepath.Clean(dir), ownerIn)
	if o.user == 0 {
		return write()
	}
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // never unlocked, so nothing else runs on this thread
		if err := o.takeOverThread(); err != nil {
			result <- err
			return
		}
		result <- write()
	}()
	err := <-result
	if errors.Is(err, fs.ErrPermission) {
		return fmt.Errorf("as user %d, whose folder %s is: %w", o.user, dir, err)
	}
	return err
}

// ownerOf returns whose a folder is, or will be. A link is its maker's, unless root has made it.
func ownerOf(dir string, whose func(fs.FileInfo) owner) owner {
	info, err := os.Lstat(dir)
	if above := filepath.Dir(dir); errors.Is(err, fs.ErrNotExist) && above != dir {
		return ownerOf(above, whose)
	}
	if err == nil && whose(info).user == 0 {
		info, err = os.Stat(dir)
	}
	if err != nil {
		return owner{} // whoever uses the folder meets the same error
	}
	return whose(info)
}

func ownerIn(info fs.FileInfo) owner {
	stat := info.Sys().(*syscall.Stat_t)
	return owner{user: int(stat.Uid), group: int(stat.Gid)}
}

// takeOverThread leaves the calling thread with o's rights to files, and no others.
func (o owner) takeOverThread() error {
	err := errors.Join(unix.Setgroups(nil), unix.Setfsgid(o.group), unix.Setfsuid(o.user))
	if err != nil {
		return fmt.Errorf("taking the rights of user %d: %w", o.user, err)
	}
	// The call reports no refusal, but only the user that was in force.
	if user, _ := unix.SetfsuidRetUid(o.user); user != o.user {
		return fmt.Errorf("cannot take the rights of user %d: run this as that user", o.user)
	}
	return nil
}

// yieldEmptyFolder removes an empty folder of root's from another user's, so that it is made again as that user's.
func yieldEmptyFolder(dir string) {
	dir = filepath.Clean(dir)
	if os.Geteuid() == 0 && isRootsInAnothers(dir, ownerIn) {
		unix.Rmdir(dir) // one that is not empty stays root's
	}
}

func isRootsInAnothers(dir string, whose func(fs.FileInfo) owner) bool {
	return ownerOf(dir, whose).user == 0 && ownerOf(filepath.Dir(dir), whose).user != 0
}
