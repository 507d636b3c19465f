package input

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

type datagramConn interface {
	net.Conn
	syscall.Conn
}

// receive calls each for every datagram, cut to size bytes. When stop ends, shut
// turns new ones away, and receive returns once the socket's queue is empty.
func receive(stop context.Context, c datagramConn, signs *signs, size int, shut func(fd int) error, each func(message []byte, sender string)) error {
	raw, err := c.SyscallConn()
	if err != nil {
		return err
	}
	signs.beginListening()
	defer signs.endListening()
	buf := make([]byte, size)
	// There is room for the sender's user and no more, so the kernel closes any files that it sends along.
	control := make([]byte, unix.CmsgSpace(unix.SizeofUcred))
	readQueue := func(fd uintptr, more func() bool) {
		for more() {
			n, controlSize, _, from, err := unix.Recvmsg(int(fd), buf, control, 0)
			if err != nil {
				return
			}
			signs.endListening()
			each(buf[:n], senderOfDatagram(from, control[:controlSize]))
			signs.beginListening()
			clear(buf[:n])
		}
	}
	defer context.AfterFunc(stop, func() { c.SetReadDeadline(time.Now()) })()
	err = raw.Read(func(fd uintptr) bool {
		readQueue(fd, func() bool { return stop.Err() == nil })
		return stop.Err() != nil
	})
	if stop.Err() == nil {
		return err
	}
	raw.Control(func(fd uintptr) {
		if err = shut(int(fd)); err == nil {
			readQueue(fd, func() bool { return true })
		}
	})
	return err
}

// unixSyslog is a socket like /dev/log. While it is not read, its senders block.
type unixSyslog struct {
	*net.UnixConn
	file *socketFile
}

func listenUnix(path string) (adapter, string, error) {
	c, file, err := makeSocket("unixgram", path, listenWithUsers)
	if err != nil {
		return nil, unixScheme + path, err
	}
	return unixSyslog{c, file}, unixScheme + path, nil
}

// listenWithUsers has the kernel note the sender's user with each datagram, from the very first.
func listenWithUsers(network string, address *net.UnixAddr) (*net.UnixConn, error) {
	config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) (err error) {
		raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_PASSCRED, 1) })
		return err
	}}
	c, err := config.ListenPacket(context.Background(), network, address.Name)
	if err != nil {
		return nil, err
	}
	return c.(*net.UnixConn), nil
}

func (u unixSyslog) Close() error { return errors.Join(os.Remove(u.file.path), u.UnixConn.Close()) }

func (u unixSyslog) run(stop context.Context, out *sink) error {
	endWatch := u.file.watch(stop, out)
	defer endWatch()
	shut := func(fd int) error { return unix.Shutdown(fd, unix.SHUT_RD) }
	return receive(stop, u, &out.signs, chain.MaxEntry+1, shut, func(message []byte, sender string) {
		if len(message) > chain.MaxEntry {
			out.refuse(1, errTooLarge)
		} else if _, err := out.putFrom(out.abort, out.from("", sender), message); err != nil {
			out.refuse(1, errGaveUp)
		}
	})
}

// udpSyslog cannot push back, so it counts what it and the kernel have to drop.
type udpSyslog struct {
	*net.UDPConn
	drops uint32 // of the kernel's, how many are sealed
}

func listenUDP(address string) (adapter, string, error) {
	if address == ":" {
		return nil, "", errNoPort
	}
	c, err := net.ListenPacket("udp", Loopback(address))
	if err != nil {
		return nil, "udp://" + onceBound(Loopback(address)), err
	}
	u := &udpSyslog{UDPConn: c.(*net.UDPConn)}
	u.SetReadBuffer(4 << 20) // or as much as net.core.rmem_max allows
	return u, "udp://" + c.LocalAddr().String(), nil
}

func (u *udpSyslog) run(stop context.Context, out *sink) error {
	reading, done := context.WithCancel(context.Background())
	counted := make(chan struct{})
	go func() {
		defer close(counted)
		for more := true; more; {
			more = pause(reading, time.Second)
			if err := u.sealDrops(out); err != nil {
				out.log.Warn("datagrams that the kernel drops will not be counted", "error", err)
				return
			}
		}
	}()
	err := receive(stop, u, &out.signs, 1<<16, dropEverything, func(message []byte, sender string) {
		_, err := out.from("", sender).Append(message)
		if err != nil {
			out.signs.turnedAway.Store(true)
			out.warnRefused(err) // Append has counted it
		} else {
			out.flushFor(message)
		}
	})
	done()
	<-counted
	return err
}

// dropEverything attaches a filter that passes nothing. The kernel counts what it drops.
func dropEverything(fd int) error {
	filter := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &filter)
}

// sealDrops asks the kernel for its count. The better known SO_RXQ_OVFL reports
// it only with the next datagram, and after a burst there may be none.
func (u *udpSyslog) sealDrops(out *sink) error {
	raw, err := u.SyscallConn()
	if err != nil {
		return err
	}
	var info [unix.SK_MEMINFO_VARS]uint32
	var errno syscall.Errno
	size := uint32(unsafe.Sizeof(info))
	raw.Control(func(fd uintptr) {
		_, _, errno = unix.Syscall6(unix.SYS_GETSOCKOPT, fd, unix.SOL_SOCKET, unix.SO_MEMINFO,
			uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	})
	if errno != 0 {
		return fmt.Errorf("SO_MEMINFO: %w", errno)
	}
	if n := info[unix.SK_MEMINFO_DROPS] - u.drops; n > 0 {
		u.drops += n
		out.noteGap(uint64(n))
		out.refuse(int(n), refusal("the kernel dropped datagrams: raise net.core.rmem_max, or use TCP or RELP"))
	}
	return nil
}
