package investigate

import (
	"io"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/shardwitness/shardwitness/internal/durable"
)

// This file has what the investigator's commands do only on Linux.

// modeForSync is how a result is opened once more, to be synced.
const modeForSync = durable.Read

// commandsOfThisSystem has those that use a spool as its host would, or a data folder as its server would.
func commandsOfThisSystem() []*cobra.Command {
	return []*cobra.Command{newIndexCommand(), newSalvageCommand(), newServeImageCommand()}
}

// widenPipe spares a pipe's two ends from waking each other every 64 kB. Where w
// is no pipe, or the kernel refuses, nothing changes.
func widenPipe(w io.Writer) {
	if f, ok := w.(*os.File); ok {
		unix.FcntlInt(f.Fd(), unix.F_SETPIPE_SZ, 1<<20)
	}
}

// createNameless returns a file in dir that can be given a name later, or nil if there can be none.
func createNameless(dir string) *os.File {
	file, err := os.OpenFile(dir, os.O_WRONLY|unix.O_TMPFILE, 0o600)
	if err != nil {
		return nil
	}
	if _, err := os.Stat(descriptorPath(file)); err != nil {
		file.Close()
		return nil
	}
	return file
}

// giveName is for a file from createNameless.
func giveName(file *os.File, name string) error {
	return unix.Linkat(unix.AT_FDCWD, descriptorPath(file), unix.AT_FDCWD, name, unix.AT_SYMLINK_FOLLOW)
}

func syncFileSystemOf(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return os.NewSyscallError("syncfs", unix.Syncfs(int(file.Fd())))
}

// duplicate returns a second descriptor, which shares the first one's offset.
func duplicate(file *os.File, name string) (*os.File, error) {
	fd, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(fd), name), nil
}
