// Package pipes is a network in memory, for tests that run real servers and hosts on the clock
// of testing/synctest. That clock stands still while anything waits for a real socket.
package pipes

import (
	"context"
	"io"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/machine"
)

// A Network connects machines without delay. The zero value has nobody listening.
type Network struct {
	listeners sync.Map // of each address, the latest *listener
}

// Listen takes the calls to an address. Once the result is closed, they are refused.
func (n *Network) Listen(address string) net.Listener {
	l := &listener{calls: make(chan net.Conn)}
	l.open, l.close = context.WithCancel(context.Background())
	n.listeners.Store(address, l)
	return l
}

type listener struct {
	calls chan net.Conn
	open  context.Context
	close context.CancelFunc
}

func (l *listener) Addr() net.Addr { return &net.TCPAddr{} }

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

// A Machine is a computer on a Network.
type Machine struct {
	// FS is its disk. A test may put another in its place while nothing runs on the machine.
	FS *faultfs.FS

	network *Network
}

var _ machine.Machine = (*Machine)(nil)

// NewMachine returns a machine with an empty disk.
func (n *Network) NewMachine() *Machine { return &Machine{FS: faultfs.New(), network: n} }

// Disk implements machine.Machine.
func (m *Machine) Disk() durable.FS { return m.FS }

// ProcessorTime implements machine.Machine. Work takes no time on a simulated clock.
func (m *Machine) ProcessorTime() time.Duration { return 0 }

// LockFile implements machine.Machine.
func (m *Machine) LockFile(name string) (io.Closer, error) { return m.FS.Lock(filepath.Dir(name)) }

// WipeDeadKeys implements machine.Machine, and does nothing.
func (m *Machine) WipeDeadKeys() {}

// Dial implements machine.Machine.
func (m *Machine) Dial(ctx context.Context, _ *net.Dialer, address string) (net.Conn, error) {
	found, isKnown := m.network.listeners.Load(address)
	if !isKnown {
		return nil, syscall.ECONNREFUSED
	}
	l := found.(*listener)
	near, far := bufferedPipe()
	err := error(syscall.ECONNREFUSED)
	select {
	case l.calls <- far:
		return near, nil
	case <-l.open.Done():
	case <-ctx.Done():
		err = ctx.Err()
	}
	near.Close()
	far.Close()
	return nil, err
}

// A connection holds so many pieces of at most this size in each direction, as a kernel would.
const (
	pieceSize    = 16 << 10
	piecesOnWire = 64
)

// bufferedPipe is net.Pipe with room between its ends, so that both may write at once.
func bufferedPipe() (near, far net.Conn) {
	near, nearInside := net.Pipe()
	far, farInside := net.Pipe()
	carry(farInside, nearInside)
	carry(nearInside, farInside)
	return near, far
}

// carry moves bytes until from is closed. It delivers all that was written before, and then closes to.
func carry(to, from net.Conn) {
	pieces := make(chan []byte, piecesOnWire)
	go func() {
		defer close(pieces)
		buffer := make([]byte, pieceSize)
		for {
			n, err := from.Read(buffer)
			if err != nil {
				return
			}
			pieces <- slices.Clone(buffer[:n])
		}
	}()
	go func() {
		defer to.Close()
		for piece := range pieces {
			_, _ = to.Write(piece) // what is written to a closed end is lost
		}
	}()
}
