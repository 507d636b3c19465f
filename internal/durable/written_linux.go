package durable

import (
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// restOfACopy is how long a file of another user must have been unchanged, before nobody is taken to be writing it.
const restOfACopy = 5 * time.Minute

// IsBeingWritten reports whether any process has a file open for writing, as one that copies it has.
//
// The kernel gives no read lease on such a file. It answers only the file's owner, so for others the time of the last change decides.
// The result is false on a simulated disk, and on a file system of the network, which refuses leases for reasons of its own.
func IsBeingWritten(fsys FS, name string) bool {
	if fsys != OS {
		return false
	}
	f, err := os.Open(name)
	if err != nil {
		return false
	}
	defer f.Close()
	var system unix.Statfs_t
	if unix.Fstatfs(int(f.Fd()), &system) != nil {
		return false
	}
	switch uint32(system.Type) {
	case unix.NFS_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC:
		return false
	}
	_, err = unix.FcntlInt(f.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
	if err == nil {
		unix.FcntlInt(f.Fd(), unix.F_SETLEASE, unix.F_UNLCK) // closing does that too, unless a child has just been forked
	}
	var found unix.Stat_t
	if errors.Is(err, unix.EACCES) && unix.Fstat(int(f.Fd()), &found) == nil {
		return time.Since(time.Unix(found.Ctim.Unix())).Abs() < restOfACopy
	}
	return errors.Is(err, unix.EAGAIN)
}
