package images

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/machine"
)

// A network is a machine.Machine that reaches only its own listeners. An address is merely a name to it.
type network struct {
	disk      durable.FS
	listeners map[string]*listener // does not change once anything dials
}

func (n *network) Disk() durable.FS                        { return n.disk }
func (n *network) ProcessorTime() time.Duration            { return machine.Real{}.ProcessorTime() }
func (n *network) LockFile(name string) (io.Closer, error) { return nil, refuse("lock", name) }
func (n *network) WipeDeadKeys()                           {}

func (n *network) listen(address string) net.Listener {
	l := &listener{calls: make(chan net.Conn)}
	l.open, l.close = context.WithCancel(context.Background())
	n.listeners[address] = l
	return l
}

func (n *network) Dial(ctx context.Context, _ *net.Dialer, address string) (net.Conn, error) {
	l := n.listeners[address]
	if l == nil {
		return nil, syscall.ECONNREFUSED
	}
	near, far, err := connectedPair()
	if err != nil {
		return nil, err
	}
	select {
	case l.calls <- far:
		return near, nil
	case <-l.open.Done():
		err = syscall.ECONNREFUSED
	case <-ctx.Done():
		err = ctx.Err()
	}
	return nil, errors.Join(err, near.Close(), far.Close())
}

// connectedPair has no name that another process could call. Unlike net.Pipe, it lets both ends write at once.
func connectedPair() (near, far net.Conn, err error) {
	ends, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, err
	}
	nearFile, farFile := os.NewFile(uintptr(ends[0]), "image"), os.NewFile(uintptr(ends[1]), "image")
	defer nearFile.Close()
	defer farFile.Close()
	if near, err = net.FileConn(nearFile); err != nil {
		return nil, nil, err
	}
	if far, err = net.FileConn(farFile); err != nil {
		return nil, nil, errors.Join(err, near.Close())
	}
	return near, far, nil
}

type listener struct {
	calls chan net.Conn
	open  context.Context
	close context.CancelFunc
}

func (l *listener) Addr() net.Addr { return &net.UnixAddr{Net: "unix"} }

func (l *listener) Close() error {
	l.close()
	return nil
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.calls:
		return conn, nil
	case <-l.open.Done():
		return nil, net.ErrClosed
	}
}
