package cluster

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/shardwitness/shardwitness/internal/disperse"
)

// Proxy puts a relay, run by this process, at each server's address, so that
// Cut can work without root. Call it before the servers start.
func (c *Cluster) Proxy() error {
	network := &network{cluster: c}
	network.changed.L = &network.mu
	c.network = network
	for _, n := range All() {
		listener, err := net.Listen("tcp", c.Address(n))
		if err != nil {
			return err
		}
		ctx, cancel := context.WithCancel(context.Background())
		p := &proxy{network, n, listener, cancel}
		c.proxies = append(c.proxies, p)
		go p.serve(ctx)
	}
	return nil
}

// Cut silently holds up all traffic of a server, or lets it flow again: what
// others send to it and what it sends to its peers, new connections too. As on
// a real network, no connection is closed, and those that both ends keep
// go on afterwards where they stood.
func (c *Cluster) Cut(n int, cut bool) error {
	if c.network == nil {
		return errors.New("only a cluster behind proxies can be cut")
	}
	c.network.change(func() { c.network.cut[n] = cut })
	return nil
}

type network struct {
	cluster *Cluster

	mu      sync.Mutex
	changed sync.Cond
	cut     [disperse.Servers]bool
}

func (w *network) change(f func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	f()
	w.changed.Broadcast()
}

// pass waits until neither end is cut off. An end that is no server is -1.
func (w *network) pass(ctx context.Context, from, to int) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	for ctx.Err() == nil && (w.cut[to] || from >= 0 && w.cut[from]) {
		w.changed.Wait()
	}
	return ctx.Err() == nil
}

type proxy struct {
	network  *network
	server   int
	listener net.Listener
	cancel   context.CancelFunc
}

func (p *proxy) close() {
	p.listener.Close()
	p.network.change(p.cancel)
}

func (p *proxy) serve(ctx context.Context) {
	for {
		conn, err := p.listener.Accept()
		if err != nil {
			return
		}
		go p.relay(ctx, conn)
	}
}

func (p *proxy) relay(ctx context.Context, front net.Conn) {
	defer front.Close()
	from := p.network.cluster.callerOf(front)
	if !p.network.pass(ctx, from, p.server) {
		return
	}
	back, err := net.Dial("tcp", p.network.cluster.listenAddress(p.server))
	if err != nil {
		return
	}
	pump := func(dst, src net.Conn) {
		defer dst.Close()
		buffer := make([]byte, 32<<10)
		for {
			n, err := src.Read(buffer)
			if !p.network.pass(ctx, from, p.server) {
				return
			}
			if _, failed := dst.Write(buffer[:n]); err != nil || failed != nil {
				return
			}
		}
	}
	go pump(back, front)
	pump(front, back)
}

// callerOf returns the server that made a connection, or -1. On loopback all
// callers have one address, so it looks for the socket among their open files.
func (c *Cluster) callerOf(conn net.Conn) int {
	inode, err := socketInode(netip.MustParseAddrPort(conn.RemoteAddr().String()), netip.MustParseAddrPort(conn.LocalAddr().String()))
	if err != nil {
		return -1 // the caller has already hung up
	}
	want := fmt.Sprintf("socket:[%d]", inode)
	for _, n := range All() {
		pid, running := c.PID(n)
		if !running {
			continue
		}
		dir := fmt.Sprintf("/proc/%d/fd", pid)
		files, _ := os.ReadDir(dir)
		for _, f := range files {
			if target, _ := os.Readlink(filepath.Join(dir, f.Name())); target == want {
				return n
			}
		}
	}
	return -1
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
