package investigate

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

var errUnread = errors.New("the pipe's reader has not taken the last lines, so the next run will write them again")

// lastPipePatience is how long a pipe's reader is waited for, once the tail is to stop.
const lastPipePatience = 10 * time.Second

// awaitEmptyPipe takes the end that writes.
func awaitEmptyPipe(running context.Context, pipe *os.File) error {
	const pauseInMilliseconds = 5
	lastRunning := time.Now()
	end := []unix.PollFd{{Fd: int32(pipe.Fd())}}
	for {
		unread, err := unix.IoctlGetUint32(int(end[0].Fd), unix.TIOCINQ)
		switch {
		case err != nil || unread == 0:
			return os.NewSyscallError("ioctl", err)
		case end[0].Revents&unix.POLLERR != 0:
			return fmt.Errorf("%w: %w", errUnread, syscall.EPIPE)
		case running.Err() == nil:
			lastRunning = time.Now()
		case time.Since(lastRunning) > lastPipePatience:
			return errUnread
		}
		unix.Poll(end, pauseInMilliseconds) // an interruption only shortens the pause
	}
}
