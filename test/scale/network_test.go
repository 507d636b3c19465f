package scale

import (
	"context"
	"iter"
	"net"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/pipes"
	"github.com/shardwitness/shardwitness/internal/machine"
)

// A connection's further bytes stay in its socket while the link has a queue of this length.
const longestLinkQueue = 50 * time.Millisecond

// A network has sites that are a crossing apart.
type network struct {
	pipes.Network
	crossing time.Duration
	nodes    map[string]*node // by address; any other is in site 0, with no limit

	// isCut, unless it is nil, says whether all that one node sends to another is held up in silence just now.
	isCut func(from, to *node) bool
}

// awaitLink returns false if ctx ends while the link between two nodes is cut.
func (n *network) awaitLink(ctx context.Context, from, to *node) bool {
	for n.isCut != nil && n.isCut(from, to) && ctx.Err() == nil {
		time.Sleep(20 * time.Millisecond)
	}
	return ctx.Err() == nil
}

// A node is a machine with a real disk. All that it receives passes one link, in the order of arrival.
type node struct {
	machine.Real
	network *network
	site    int
	rate    float64 // in bytes a second; zero is no limit

	isProcessor bool // see processor_test.go

	mu       sync.Mutex
	freeAt   time.Time
	received int
}

func (*node) ProcessorTime() time.Duration { return 0 }
func (*node) WipeDeadKeys()                {}

func (n *node) Dial(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
	callee := n.network.nodes[address]
	if callee != nil && n.network.isCut != nil {
		connecting, stop := context.WithTimeout(ctx, dialer.Timeout)
		defer stop()
		if !n.network.awaitLink(connecting, n, callee) {
			return nil, &net.OpError{Op: "dial", Err: connecting.Err()}
		}
	}
	far, err := n.network.NewMachine().Dial(ctx, dialer, address)
	if err != nil || callee == nil {
		return far, err
	}
	for _, end := range []*node{n, callee} {
		if end.isProcessor {
			end.pass(handshakeBytes)
		}
	}
	var delay time.Duration
	if callee.site != n.site {
		delay = n.network.crossing
	}
	near, inside := net.Pipe()
	callee.carry(far, inside, n, delay)
	n.carry(inside, far, callee, delay)
	return near, nil
}

// pass returns when so many bytes, which arrive now, will have passed the node's link.
func (n *node) pass(bytes int) time.Time {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.received += bytes
	if now := time.Now(); n.freeAt.Before(now) {
		n.freeAt = now
	}
	if n.rate > 0 {
		n.freeAt = n.freeAt.Add(time.Duration(float64(bytes) / n.rate * float64(time.Second)))
	}
	return n.freeAt
}

// stall has the node's link pass nothing for a time.
func (n *node) stall(length time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.freeAt = time.Now().Add(length + max(time.Until(n.freeAt), 0))
}

func (n *node) takeReceived() (bytes int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	bytes, n.received = n.received, 0
	return bytes
}

// carry moves bytes through the node's link until from is closed, and then closes to.
func (n *node) carry(to, from net.Conn, sender *node, delay time.Duration) {
	type piece struct {
		bytes []byte
		due   time.Time
	}
	pieces := make(chan piece, 1024)
	go func() {
		defer close(pieces)
		for bytes := range readAsASocket(from) {
			passed := n.pass(len(bytes))
			pieces <- piece{bytes, passed.Add(delay)}
			time.Sleep(time.Until(passed) - longestLinkQueue)
		}
	}()
	go func() {
		defer to.Close()
		for p := range pieces {
			time.Sleep(time.Until(p.due))
			n.network.awaitLink(context.Background(), sender, n)
			_, _ = to.Write(p.bytes) // what is written to a closed end is lost
		}
	}()
}

// readAsASocket joins the writes that pile up while the caller is busy. A pipe gives them out one by one,
// and a full link would then pass only a few frames of echoes a second.
func readAsASocket(from net.Conn) iter.Seq[[]byte] {
	const atOnce, room = 32 << 10, 128 << 10
	var unread []byte
	var isClosed bool
	changed := sync.NewCond(new(sync.Mutex))
	go func() {
		buffer := make([]byte, atOnce)
		for !isClosed {
			size, err := from.Read(buffer)
			changed.L.Lock()
			unread, isClosed = append(unread, buffer[:size]...), err != nil
			changed.Broadcast()
			for len(unread) >= room {
				changed.Wait()
			}
			changed.L.Unlock()
		}
	}()
	take := func() []byte {
		changed.L.Lock()
		defer changed.L.Unlock()
		for len(unread) == 0 && !isClosed {
			changed.Wait()
		}
		taken := unread[:min(len(unread), atOnce)]
		unread = unread[len(taken):]
		changed.Broadcast()
		return taken
	}
	return func(yield func([]byte) bool) {
		for bytes := take(); len(bytes) > 0 && yield(bytes); bytes = take() {
		}
	}
}
