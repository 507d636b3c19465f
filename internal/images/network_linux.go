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

// A network is a machine.Machine that reaches only the processes of images. An address is merely a name to it.
// The reader's has no disk, and an image's reaches nobody.
type network struct {
	disk      disk
	processes map[string]*process
}

func (n network) Disk() durable.FS                        { return n.disk }
func (n network) ProcessorTime() time.Duration            { return machine.Real{}.ProcessorTime() }
func (n network) LockFile(name string) (io.Closer, error) { return nil, refuse("lock", name) }
func (n network) WipeDeadKeys()                           {}

func (n network) Dial(_ context.Context, _ *net.Dialer, address string) (net.Conn, error) {
	p := n.processes[address]
	if p == nil {
		return nil, syscall.ECONNREFUSED
	}
	return p.dial()
}

// A listener takes the connections that process.dial hands over.
type listener struct{ *net.UnixConn }

func listenOn(calls *os.File) (net.Listener, error) {
	defer calls.Close()
	conn, err := net.FileConn(calls)
	if err != nil {
		return nil, err
	}
	return listener{conn.(*net.UnixConn)}, nil
}

func (l listener) Addr() net.Addr { return l.LocalAddr() }

func (l listener) Accept() (net.Conn, error) {
	rights := make([]byte, syscall.CmsgSpace(4))
	_, size, _, _, err := l.ReadMsgUnix(make([]byte, 1), rights)
	if err != nil {
		return nil, err
	}
	messages, err := syscall.ParseSocketControlMessage(rights[:size])
	if err != nil || len(messages) == 0 {
		return nil, errors.Join(errNoDescriptor, err)
	}
	descriptors, err := syscall.ParseUnixRights(&messages[0])
	if err != nil || len(descriptors) == 0 {
		return nil, errors.Join(errNoDescriptor, err)
	}
	far := os.NewFile(uintptr(descriptors[0]), "reader")
	defer far.Close()
	return net.FileConn(far)
}

var errNoDescriptor = errors.New("a call has come without its connection")
