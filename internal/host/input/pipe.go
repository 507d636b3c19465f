package input

import (
	"io"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A pipe reads a pipe, socket or terminal with a deadline. Standard input is shared
// with other processes, so it cannot be made non-blocking and given to Go's poller.
// The poller gets an epoll instance that watches it instead. No thread then waits in
// a system call, which at a few lines a second costs more than sealing them.
type pipe struct {
	*os.File // the epoll instance
	watched  *os.File
	fd       uintptr // of watched
	poller   syscall.RawConn
	askFirst bool // RWF_NOWAIT has failed, as it does for terminals, named pipes and older kernels
}

// openPipe returns nil for what is never waited for, such as a regular file.
func openPipe(r io.Reader) (*pipe, error) {
	f, ok := r.(*os.File)
	if !ok {
		return nil, nil
	}
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	p := &pipe{watched: f, fd: f.Fd()}
	if err = unix.SetNonblock(epoll, true); err == nil {
		err = p.addTo(epoll)
	}
	if err != nil {
		if unix.Close(epoll); err == unix.EPERM {
			return nil, nil
		}
		return nil, &os.PathError{Op: "poll", Path: f.Name(), Err: err}
	}
	p.File = os.NewFile(uintptr(epoll), f.Name())
	p.poller, err = p.SyscallConn()
	return p, err
}

func (p *pipe) addTo(epoll int) error {
	return unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, int(p.fd), &unix.EpollEvent{Events: unix.EPOLLIN})
}

// Read takes nothing from the pipe if it fails.
func (p *pipe) Read(b []byte) (n int, err error) {
	if waitErr := p.poller.Read(func(uintptr) (done bool) {
		for err = unix.EINTR; err == unix.EINTR; {
			n, err = p.readNow(b)
		}
		return err != unix.EAGAIN
	}); waitErr != nil {
		return 0, waitErr
	} else if n == 0 && err == nil {
		return 0, io.EOF
	}
	return n, err
}

// readNow returns EAGAIN if there is nothing to read yet.
func (p *pipe) readNow(b []byte) (int, error) {
	if !p.askFirst {
		// It cannot block, so Go's monitor thread is not woken to watch over it.
		into := unix.Iovec{Base: unsafe.SliceData(b)}
		into.SetLen(len(b))
		n, _, errno := syscall.RawSyscall6(unix.SYS_PREADV2, p.fd, uintptr(unsafe.Pointer(&into)), 1, ^uintptr(0), ^uintptr(0), unix.RWF_NOWAIT)
		if errno == 0 {
			return int(n), nil
		} else if errno == unix.EAGAIN || errno == unix.EINTR {
			return 0, errno
		}
		p.askFirst = true
	}
	if ready, err := unix.Poll([]unix.PollFd{{Fd: int32(p.fd), Events: unix.POLLIN}}, 0); err != nil {
		return 0, err
	} else if ready == 0 {
		return 0, unix.EAGAIN
	}
	return p.watched.Read(b)
}

// hasBytes reports whether some wait to be read, or that cannot be told. It still works after Close.
func (p *pipe) hasBytes() bool {
	waiting, err := unix.IoctlGetUint32(int(p.fd), unix.TIOCINQ)
	return err != nil || waiting > 0
}

// getsBytesWithin is hasBytes, once some have come, the writer has gone or the time is up.
func (p *pipe) getsBytesWithin(patience time.Duration) bool {
	deadline := time.Now().Add(patience)
	for err := error(unix.EINTR); err == unix.EINTR; {
		left := max(time.Until(deadline), 0)
		_, err = unix.Poll([]unix.PollFd{{Fd: int32(p.fd), Events: unix.POLLIN}}, int(left.Milliseconds()))
	}
	return p.hasBytes()
}
