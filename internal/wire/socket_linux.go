package wire

import (
	"cmp"
	"net"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

func (s *socket) useRawCalls(tcp *net.TCPConn) {
	s.raw, _ = tcp.SyscallConn() // without it, the connection's own calls report what is wrong
	s.in.call, s.out.call = syscall.SYS_READ, syscall.SYS_WRITE
	s.in.try, s.out.try = s.in.once, s.out.once
}

// preferCubic spares offers the pauses of BBR, where that is the default: it all
// but stops a connection for 200 ms in every ten seconds, to measure the round trip.
func preferCubic(_, _ string, c syscall.RawConn) error {
	return c.Control(func(fd uintptr) {
		syscall.SetsockoptString(int(fd), syscall.IPPROTO_TCP, syscall.TCP_CONGESTION, "cubic") // the system may forbid it
	})
}

func (t *transfer) once(fd uintptr) (done bool) {
	for {
		n, _, errno := syscall.RawSyscall(t.call, fd, uintptr(unsafe.Pointer(&t.bytes[0])), uintptr(len(t.bytes)))
		t.isPutOff = errno == syscall.EAGAIN
		if t.isPutOff {
			return !t.wait
		} else if errno == 0 {
			t.n = int(n)
			return true
		} else if errno != syscall.EINTR {
			t.errno = errno
			return true
		}
	}
}

func wakeOnlyFor(raw syscall.RawConn, bytes int) (err error) {
	closed := raw.Control(func(fd uintptr) { err = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, bytes) })
	return cmp.Or(closed, err)
}

func unacknowledgedBytes(raw syscall.RawConn) int64 {
	var unacknowledged int32
	raw.Control(func(fd uintptr) { // on a closed connection, nothing is waiting
		syscall.RawSyscall(syscall.SYS_IOCTL, fd, syscall.TIOCOUTQ, uintptr(unsafe.Pointer(&unacknowledged)))
	})
	return int64(unacknowledged)
}

func hasHungUp(raw syscall.RawConn) bool {
	var happened int16
	raw.Control(func(fd uintptr) { // a connection that we have closed ourselves needs no notice
		watched := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}
		unix.Poll(watched, 0)
		happened = watched[0].Revents
	})
	return happened != 0
}
