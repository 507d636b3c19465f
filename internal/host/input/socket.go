package input

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shardwitness/shardwitness/emitter"
)

const unixScheme = "unix://"

// A socketFile is the name of a Unix socket that an input listens on.
type socketFile struct {
	path string
	made fs.FileInfo // of path, once the socket was there
}

// makeSocket listens at a path, in place of a socket that a crash has left there.
func makeSocket[S io.Closer](network, path string, listen func(string, *net.UnixAddr) (S, error)) (socket S, file *socketFile, err error) {
	address := &net.UnixAddr{Net: network, Name: path}
	if info, err := os.Lstat(path); err == nil && info.Mode().Type() == fs.ModeSocket {
		c, err := net.DialUnix(network, nil, address)
		if err == nil {
			c.Close()
		} else if errors.Is(err, unix.ECONNREFUSED) {
			os.Remove(path)
		}
	}
	socket, err = listen(network, address)
	if err != nil {
		return socket, nil, err
	}
	file = &socketFile{path: path}
	file.made, err = os.Lstat(path)
	if err == nil {
		err = os.Chmod(path, 0o666) // its folder decides who may log
	}
	if err != nil {
		socket.Close()
		os.Remove(path)
	}
	return socket, file, err
}

// watch seals a note for as long as the socket's name is gone or is another's (R25), until stop ends or
// the result is called. No sender can find the socket then, and nothing else would show that.
func (f *socketFile) watch(stop context.Context, out *sink) (end func()) {
	watching, done := context.WithCancel(stop)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for running := f != nil; running; {
			running = pause(watching, time.Second)
			if now, err := os.Lstat(f.path); err != nil || !os.SameFile(now, f.made) {
				out.warn("the socket was removed or replaced: restart the emitter to make it again")
				out.input.Report(emitter.SourceUnreadable, 0)
			}
		}
	})
	return func() {
		done()
		watcher.Wait()
	}
}

// senderOf returns what the kernel says of a connection's other end: its user, or its address.
func senderOf(c net.Conn) (sender string) {
	switch c := c.(type) {
	case *net.TCPConn:
		if address, isKnown := c.RemoteAddr().(*net.TCPAddr); isKnown {
			return senderAt(address.AddrPort().Addr())
		}
	case *net.UnixConn:
		raw, err := c.SyscallConn()
		if err != nil {
			return ""
		}
		raw.Control(func(fd uintptr) {
			if peer, err := unix.GetsockoptUcred(int(fd), unix.SOL_SOCKET, unix.SO_PEERCRED); err == nil {
				sender = userOf(peer)
			}
		})
	}
	return sender
}

// senderOfDatagram is senderOf for what recvmsg returns.
func senderOfDatagram(from unix.Sockaddr, control []byte) string {
	switch from := from.(type) {
	case *unix.SockaddrInet4:
		return senderAt(netip.AddrFrom4(from.Addr))
	case *unix.SockaddrInet6:
		return senderAt(netip.AddrFrom16(from.Addr))
	}
	messages, _ := unix.ParseSocketControlMessage(control)
	for _, message := range messages {
		if peer, err := unix.ParseUnixCredentials(&message); err == nil {
			return userOf(peer)
		}
	}
	return ""
}

func senderAt(address netip.Addr) string { return address.Unmap().String() }

func userOf(peer *unix.Ucred) string { return "uid " + strconv.FormatUint(uint64(peer.Uid), 10) }
