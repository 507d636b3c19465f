package investigate

import (
	"os"

	"golang.org/x/sys/unix"
)

// lookIntoPipe takes the end that writes.
func lookIntoPipe(pipe *os.File) (unread int, lacksReader bool, err error) {
	end := []unix.PollFd{{Fd: int32(pipe.Fd())}}
	unix.Poll(end, 0) // after an interruption, the next look tells
	bytes, err := unix.IoctlGetUint32(int(end[0].Fd), unix.TIOCINQ)
	return int(bytes), end[0].Revents&unix.POLLERR != 0, os.NewSyscallError("ioctl", err)
}
