package input

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/host/batching"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

type datagramConn interface {
	net.Conn
	syscall.Conn
}

// A receiver is what differs between the sockets for datagrams.
type receiver struct {
	size    int                                                 // to which a datagram is cut
	each    func(message []byte, sender string, control []byte) // control has what the kernel says of it
	drained func(fd int)                                        // follows when the queue was empty, and at least at every look
	shut    func(fd int) error                                  // turns new datagrams away
}

// receive reads until stop ends. It then shuts the socket, and returns once its queue is empty.
func (r receiver) receive(stop context.Context, c datagramConn, signs *signs) error {
	raw, err := c.SyscallConn()
	if err != nil {
		return err
	}
	signs.beginListening()
	defer signs.endListening()
	buf := make([]byte, r.size)
	// There is room for the sender's user or a count of drops, and no more, so the kernel closes any files that it sends along.
	control := make([]byte, unix.CmsgSpace(unix.SizeofUcred))
	readQueue := func(fd uintptr, more func() bool) {
		for more() {
			n, controlSize, _, from, err := unix.Recvmsg(int(fd), buf, control, 0)
			if err != nil {
				r.drained(int(fd))
				return
			}
			signs.endListening()
			r.each(buf[:n], senderOfDatagram(from, control[:controlSize]), control[:controlSize])
			signs.beginListening()
			clear(buf[:n])
		}
	}
	defer context.AfterFunc(stop, func() { c.SetReadDeadline(time.Now()) })()
	for stop.Err() == nil {
		c.SetReadDeadline(time.Now().Add(lookEvery))
		err = raw.Read(func(fd uintptr) bool {
			readQueue(fd, func() bool { return stop.Err() == nil })
			return stop.Err() != nil
		})
		if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
	}
	raw.Control(func(fd uintptr) {
		if err = r.shut(int(fd)); err == nil {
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
	return receiver{
		size: chain.MaxEntry + 1,
		each: func(message []byte, sender string, _ []byte) {
			if len(message) > chain.MaxEntry {
				out.refuse(1, errTooLarge)
			} else if _, err := out.putFrom(out.abort, out.from("", sender), message); err != nil {
				out.refuse(1, errGaveUp)
			}
		},
		drained: func(int) {},
		shut:    func(fd int) error { return unix.Shutdown(fd, unix.SHUT_RD) },
	}.receive(stop, u, &out.signs)
}

// udpSyslog cannot push back, so it counts what it and the kernel have to drop.
type udpSyslog struct {
	*net.UDPConn
	drops      uint32    // of the kernel's, how many are sealed
	datedUntil time.Time // no drop that is still to be sealed came before this, or it lies in a delay that is sealed
}

func listenUDP(address string) (adapter, string, error) {
	if address == ":" {
		return nil, "", errNoPort
	}
	address = Loopback(address)
	c, err := net.ListenPacket(networkFor("udp", address), address)
	if err != nil {
		return nil, "udp://" + address, err
	}
	u := &udpSyslog{UDPConn: c.(*net.UDPConn), datedUntil: time.Now()}
	u.SetReadBuffer(4 << 20) // or as much as net.core.rmem_max allows
	if raw, err := u.SyscallConn(); err == nil {
		// Without this, drops are still counted, but only once the queue is empty.
		raw.Control(func(fd uintptr) { unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RXQ_OVFL, 1) })
	}
	return u, "udp://" + withChosenPort(address, c.LocalAddr()), nil
}

func (u *udpSyslog) run(stop context.Context, out *sink) error {
	var warning sync.Once
	return receiver{
		size: 1 << 16,
		each: func(message []byte, sender string, control []byte) {
			u.sealDropsBefore(control, out)
			_, err := out.from("", sender).Append(message)
			if err != nil {
				out.signs.turnedAway.Store(true)
				out.warnRefused(err) // Append has counted it
			} else {
				out.flushFor(message)
			}
		},
		drained: func(fd int) {
			if err := u.sealLastDrops(fd, out); err != nil {
				warning.Do(func() { out.log.Warn("datagrams that the kernel drops will not be counted", "error", err) })
			}
		},
		shut: dropEverything,
	}.receive(stop, u, &out.signs)
}

// dropEverything attaches a filter that passes nothing. The kernel counts what it drops.
func dropEverything(fd int) error {
	filter := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &filter)
}

// sealDropsBefore seals the drops that came before a datagram. The kernel stamps its count on each
// as it joins the queue, so they stand at their hole however long the queue is.
func (u *udpSyslog) sealDropsBefore(control []byte, out *sink) {
	if len(control) < unix.CmsgLen(4) {
		return
	}
	header, count, _, err := unix.ParseOneSocketControlMessage(control)
	if err == nil && header.Level == unix.SOL_SOCKET && header.Type == unix.SO_RXQ_OVFL {
		u.sealDropsUpTo(binary.NativeEndian.Uint32(count), out)
	}
}

// sealLastDrops seals those that no datagram has followed, as at the end of a burst.
func (u *udpSyslog) sealLastDrops(fd int, out *sink) error {
	askedAt := time.Now()
	var info [unix.SK_MEMINFO_VARS]uint32
	size := uint32(unsafe.Sizeof(info))
	_, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(fd), unix.SOL_SOCKET, unix.SO_MEMINFO,
		uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	if errno != 0 {
		return fmt.Errorf("SO_MEMINFO: %w", errno)
	}
	count := info[unix.SK_MEMINFO_DROPS]
	if count == u.drops {
		u.datedUntil = askedAt
		return nil
	}
	// The queue is looked at after the count. If it is empty, all that came before these drops is sealed.
	queued, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
	if queued == 0 || err != nil {
		u.sealDropsUpTo(count, out)
	}
	return nil
}

// sealDropsUpTo takes a count of the kernel's, which wraps around, and may be older than the last.
func (u *udpSyslog) sealDropsUpTo(count uint32, out *sink) {
	if n := int32(count - u.drops); n > 0 {
		u.drops = count
		// A refusal is dated by its sealing. These may be from any time since, as in a pause, and a window that ends then must not be whole.
		if age := time.Since(u.datedUntil); age > 2*lookEvery {
			out.input.Report(emitter.SourceUnreadable, uint64(age/time.Second)+1)
			u.datedUntil = time.Now()
		}
		(*batching.Input)(out.input).RefuseGap(uint64(n))
		out.warnRefused(refusal("the kernel dropped datagrams: raise net.core.rmem_max, or use TCP or RELP"))
	}
}
