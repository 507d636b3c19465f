package server_test

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
)

// A door is a server's address. While the server is down a call is refused, as on a real machine.
// A door that accepted it and hung up would have every peer begin one handshake after another,
// and a bench with a server down would take three times the processor time.
type door interface {
	// open returns what a server listens on until ctx ends.
	open(ctx context.Context) net.Listener
}

// A port is a door on the loopback interface. A socket that never listens is bound to it from the
// start of a test to its end, so the kernel gives it to nobody else while its server is down.
type port struct {
	t       testing.TB
	address string
}

func newPort(t testing.TB) *port {
	t.Helper()
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	holder, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	check(err)
	t.Cleanup(func() { syscall.Close(holder) })
	check(syscall.Bind(holder, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
	// This lets in a listener that asks for the port by its number, and no other.
	check(syscall.SetsockoptInt(holder, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1))
	bound, err := syscall.Getsockname(holder)
	check(err)
	return &port{t: t, address: fmt.Sprintf("127.0.0.1:%d", bound.(*syscall.SockaddrInet4).Port)}
}

func (p *port) open(ctx context.Context) net.Listener {
	p.t.Helper()
	l, err := net.Listen("tcp", p.address)
	if err != nil {
		p.t.Fatal(err)
	}
	closing := &closedOnce{Listener: l, close: sync.OnceValue(l.Close)}
	context.AfterFunc(ctx, func() { closing.Close() })
	return closing
}

// A closedOnce has given its port back when any call of Close returns, and not only the first.
type closedOnce struct {
	net.Listener
	close func() error
}

func (l *closedOnce) Close() error { return l.close() }

// A pipeDoor is a door in memory.
type pipeDoor struct {
	latest atomic.Pointer[pipeListener]
}

func (d *pipeDoor) open(ctx context.Context) net.Listener {
	l := &pipeListener{ctx: ctx, conns: make(chan net.Conn)}
	d.latest.Store(l)
	return l
}

func (d *pipeDoor) call() (net.Conn, error) {
	l := d.latest.Load()
	if l == nil {
		return nil, syscall.ECONNREFUSED
	}
	near, far := net.Pipe()
	select {
	case l.conns <- far:
		return near, nil
	case <-l.ctx.Done():
		return nil, syscall.ECONNREFUSED
	}
}

type pipeListener struct {
	ctx   context.Context
	conns chan net.Conn
}

func (l *pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

func (l *pipeListener) Close() error { return nil }

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case c := <-l.conns:
		return c, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}
