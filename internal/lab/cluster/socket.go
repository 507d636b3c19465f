package cluster

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A socketList says which sockets a server has open. On loopback all callers
// have one address, so that is the only way to tell which calls are its own.
type socketList struct {
	mu    sync.Mutex
	taken time.Time
	names map[string]bool
}

// has reports whether server n has a socket that was made before a time. One
// listing serves all who wait for it, since it takes milliseconds.
func (l *socketList) has(c *Cluster, n int, inode uint32, made time.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.taken.Before(made) {
		l.taken, l.names = time.Now(), map[string]bool{}
		if pid, running := c.PID(n); running {
			dir := fmt.Sprintf("/proc/%d/fd", pid)
			files, _ := os.ReadDir(dir)
			for _, f := range files {
				target, _ := os.Readlink(filepath.Join(dir, f.Name()))
				l.names[target] = true
			}
		}
	}
	return l.names[fmt.Sprintf("socket:[%d]", inode)]
}

// socketInode asks the kernel for one IPv4 TCP socket; see sock_diag(7).
// /proc/net/tcp would tell too, but takes milliseconds to list them all.
func socketInode(local, remote netip.AddrPort) (uint32, error) {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0, err
	}
	defer unix.Close(fd)
	request := struct {
		unix.NlMsghdr
		Family, Protocol, _, _ uint8
		States                 uint32
		LocalPort, RemotePort  [2]byte
		Local, Remote          [16]byte
		Interface              uint32
		Cookie                 uint64
	}{Family: unix.AF_INET, Protocol: unix.IPPROTO_TCP, States: math.MaxUint32, Cookie: math.MaxUint64}
	request.NlMsghdr = unix.NlMsghdr{Len: uint32(binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	binary.BigEndian.PutUint16(request.LocalPort[:], local.Port())
	binary.BigEndian.PutUint16(request.RemotePort[:], remote.Port())
	copy(request.Local[:], local.Addr().AsSlice())
	copy(request.Remote[:], remote.Addr().AsSlice())
	b, err := binary.Append(nil, binary.NativeEndian, request)
	if err == nil {
		_, err = unix.Write(fd, b)
	}
	if err != nil {
		return 0, err
	}
	const typeAt, inodeAt = 4, unix.NLMSG_HDRLEN + 68
	var answer [1024]byte
	if _, err := unix.Read(fd, answer[:]); err != nil {
		return 0, err
	}
	if binary.NativeEndian.Uint16(answer[typeAt:]) != unix.SOCK_DIAG_BY_FAMILY {
		return 0, errors.New("no such socket")
	}
	return binary.NativeEndian.Uint32(answer[inodeAt:]), nil
}
