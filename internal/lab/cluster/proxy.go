package cluster

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// Proxy puts a relay, run by this process, at each server's address, so that
// Cut can work without root. Call it before the servers start.
func (c *Cluster) Proxy() error {
	c.network = &network{cluster: c, changed: make(chan struct{})}
	c.network.open, c.network.close = context.WithCancel(context.Background())
	for _, n := range All() {
		listener, err := net.Listen("tcp", c.Address(n))
		if err != nil {
			return err
		}
		context.AfterFunc(c.network.open, func() { listener.Close() })
		go c.network.serve(listener, n)
	}
	return nil
}

// Cut silently holds up all traffic of a server, or lets it flow again: what
// others send to it and what it sends to its peers, new connections too. As on
// a real network, no connection is closed, and those that both ends keep
// go on afterwards where they stood.
func (c *Cluster) Cut(n int, cut bool) error {
	w := c.network
	if w == nil {
		return errors.New("only a cluster behind proxies can be cut")
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.cut[n] = cut
	close(w.changed)
	w.changed = make(chan struct{})
	return nil
}

type network struct {
	cluster *Cluster
	open    context.Context
	close   context.CancelFunc
	sockets [disperse.Servers]socketList

	mu      sync.Mutex
	cut     [disperse.Servers]bool
	changed chan struct{} // closed when cut changes
	err     error
}

// fail notes if the proxies have run out of files. They are then a fault that nobody asked for.
func (w *network) fail(err error) {
	if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.err = fmt.Errorf("the proxies failed, so the run shows nothing: raise ulimit -n, or let more hosts share an emitter: %w", err)
	}
}

func (w *network) shutDown() error {
	w.close()
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.err
}

func (w *network) serve(listener net.Listener, server int) {
	for {
		conn, err := listener.Accept()
		if err != nil {
			w.fail(err)
			return
		}
		go w.relay(conn, server)
	}
}

// A link is one connection through a proxy.
type link struct {
	*network
	touches [disperse.Servers]func() bool // whether the server is at either end
}

func (w *network) relay(front net.Conn, server int) {
	defer front.Close()
	l, accepted := link{network: w}, time.Now()
	caller, err := socketInode(netip.MustParseAddrPort(front.RemoteAddr().String()), netip.MustParseAddrPort(front.LocalAddr().String()))
	if err != nil {
		w.fail(err)
		return // or it has already hung up
	}
	for n := range l.touches {
		l.touches[n] = sync.OnceValue(func() bool { return n == server || w.sockets[n].has(w.cluster, n, caller, accepted) })
	}
	if !l.pass() {
		return
	}
	back, err := net.Dial("tcp", w.cluster.listenAddress(server))
	if err != nil {
		w.fail(err)
		return // or the server is down
	}
	go l.pump(back, front)
	l.pump(front, back)
}

func (l *link) pump(to, from net.Conn) {
	defer to.Close()
	buffer := make([]byte, 32<<10)
	for {
		n, err := from.Read(buffer)
		if !l.pass() {
			return
		}
		if _, failed := to.Write(buffer[:n]); err != nil || failed != nil {
			return
		}
	}
}

// pass waits until neither end is cut off, and reports false if the network is closed first.
func (l *link) pass() bool {
	for {
		l.mu.Lock()
		cut, changed := l.cut, l.changed
		l.mu.Unlock()
		held := false
		for n := range cut {
			held = held || cut[n] && l.touches[n]()
		}
		if !held {
			return true
		}
		select {
		case <-changed:
		case <-l.open.Done():
			return false
		}
	}
}
