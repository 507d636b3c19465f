package command

import (
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// hasLostItsReader asks the system about a pipe or a socket, so that a quiet program need not write to find out.
func hasLostItsReader(w io.Writer) bool {
	file, isFile := w.(*os.File)
	if !isFile {
		return false
	}
	raw, err := file.SyscallConn()
	if err != nil {
		return true
	}
	var happened int16
	err = raw.Control(func(fd uintptr) {
		watched := []unix.PollFd{{Fd: int32(fd)}}
		unix.Poll(watched, 0)
		happened = watched[0].Revents
	})
	return err != nil || happened != 0
}
