package scale

import (
	"context"
	"net"
	"slices"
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
}

// A node is a machine with a real disk. All that it receives passes one link, in the order of arrival.
type node struct {
	machine.Real
	network *network
	site    int
	rate    float64 // in bytes a second; zero is no limit

	mu       sync.Mutex
	freeAt   time.Time
	received int
}

func (*node) ProcessorTime() time.Duration { return 0 }
func (*node) WipeDeadKeys()                {}

func (n *node) Dial(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
	far, err := n.network.NewMachine().Dial(ctx, dialer, address)
	callee := n.network.nodes[address]
	if err != nil || callee == nil {
		return far, err
	}
	var delay time.Duration
	if callee.site != n.site {
		delay = n.network.crossing
	}
	near, inside := net.Pipe()
	callee.carry(far, inside, delay)
	n.carry(inside, far, delay)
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
func (n *node) carry(to, from net.Conn, delay time.Duration) {
	type piece struct {
		bytes []byte
		due   time.Time
	}
	pieces := make(chan piece, 1024)
	go func() {
		defer close(pieces)
		buffer := make([]byte, 32<<10)
		for {
			size, err := from.Read(buffer)
			if err != nil {
				return
			}
			passed := n.pass(size)
			pieces <- piece{slices.Clone(buffer[:size]), passed.Add(delay)}
			time.Sleep(time.Until(passed) - longestLinkQueue)
		}
	}()
	go func() {
		defer to.Close()
		for p := range pieces {
			time.Sleep(time.Until(p.due))
			_, _ = to.Write(p.bytes) // what is written to a closed end is lost
		}
	}()
}
