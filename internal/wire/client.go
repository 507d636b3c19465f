package wire

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/shardwitness/shardwitness/internal/machine"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

const (
	// maxIdle bounds the connections that a Client keeps to one server.
	maxIdle = 64
	// Few frames larger than largeFrame are taken in from one server at a time, or
	// a liar could leave one unfinished on every connection. Honest ones are rare.
	largeFrame     = MaxOffer + 4<<10
	maxLargeFrames = 2
	// A server that hangs up on a handshake is tried so many times, but fewer if it does
	// so only once it has shown its key.
	maxKnocks     = 64
	maxLateKnocks = 8
	knockEvery    = 10 * time.Millisecond
)

// ErrEnough may be returned by the callback of Ask to stop without an error.
var ErrEnough = errors.New("enough answers")

// A Client asks the ten servers questions, each on a connection of its own, and
// reuses the connections. It takes in the cluster files that servers show it (R34).
// It is safe for concurrent use.
type Client struct {
	machine machine.Machine
	me      *Credentials
	known   atomic.Pointer[trust.Known]
	large   [disperse.Servers]largeFrames

	inquiring     chan struct{}  // holds a token during learnOfRekeying
	inquiredUnder *trust.Cluster // guarded by that token

	mu     sync.Mutex
	idle   [disperse.Servers][]*Conn
	closed bool
}

// NewClient returns a client that connects when first asked to.
func NewClient(cluster *trust.Cluster, me *Credentials) *Client {
	return NewClientOn(machine.Real{}, cluster, me)
}

// NewClientOn is NewClient over the network of the given machine.
func NewClientOn(on machine.Machine, cluster *trust.Cluster, me *Credentials) *Client {
	c := &Client{machine: on, me: me, inquiring: make(chan struct{}, 1)}
	c.known.Store(&trust.Known{Own: cluster})
	for i := range c.large {
		c.large[i] = newLargeFrames()
	}
	return c
}

// Cluster returns the cluster file that c goes by.
func (c *Client) Cluster() *trust.Cluster { return c.known.Load().Own }

// Known returns that file, and those of other branches that c has been shown.
func (c *Client) Known() trust.Known { return *c.known.Load() }

// Adopt takes in a signed cluster file. If c then goes by it, idle connections are
// dropped, since they may lead to retired keys.
func (c *Client) Adopt(cluster *trust.Cluster) {
	c.mu.Lock()
	defer c.mu.Unlock()
	before := c.Known()
	after := before.With(cluster)
	c.known.Store(&after)
	if after.Own != before.Own {
		c.dropIdle()
	}
}

// LearnFile takes in the cluster file that a server has now. A server shows its file only
// in a Welcome, so this makes a new connection.
func (c *Client) LearnFile(ctx context.Context, server int) error {
	conn, err := c.open(ctx, c.Cluster(), server)
	if err != nil {
		return err
	}
	conn.Close()
	return nil
}

// OtherFileOf returns a server's cluster file, even an older one. It fails if the server shows
// none, as it does if it has the one that c goes by.
func (c *Client) OtherFileOf(ctx context.Context, server int) (*trust.Cluster, error) {
	conn, welcome, err := c.dial(ctx, c.Cluster(), server)
	if err != nil {
		return nil, err
	}
	conn.Close()
	return c.Cluster().ParseVersion(welcome.Cluster)
}

// Ask sends a question and calls each for every answer until Done. A server can
// answer slowly or for ever: it is for ctx and each to set the limits.
//
// A Part is asked as a question of that one part, and each gets only its own frames.
func (c *Client) Ask(ctx context.Context, server int, question Message, each func(Frame) error) error {
	if part, isPart := question.(Part); isPart {
		return AskPart(part, each, func(whole Message, each func(Frame) error) error {
			return c.Ask(ctx, server, whole, each)
		})
	}
	received, _ := ctx.Value(receivedKey{}).([]*atomic.Int64)
	for {
		conn, cluster, reused, err := c.take(ctx, server)
		if errors.Is(err, ErrImpostor) && c.learnOfRekeying(ctx, cluster, server) {
			continue
		}
		if err != nil {
			return err
		}
		stop := context.AfterFunc(ctx, func() { conn.Close() })
		conn.socket.received = received
		answered, err := converse(ctx, conn, c.large[server], question, each)
		conn.socket.received = nil
		if stop() && err == nil {
			c.put(server, conn, cluster)
			return nil
		}
		conn.Close()
		switch {
		case err == nil || errors.Is(err, ErrEnough):
			return nil
		case ctx.Err() != nil:
			return fmt.Errorf("server %d: %w", server, context.Cause(ctx))
		case answered || !reused:
			return fmt.Errorf("server %d: %w", server, err)
		}
		// The connection died while it was idle, which says nothing of the server.
	}
}

type receivedKey struct{}

// CountReceived returns a context under which Ask adds to n the bytes of its answer as they
// arrive. On a slow link, that shows progress long before a frame is whole.
func CountReceived(ctx context.Context, n *atomic.Int64) context.Context {
	others, _ := ctx.Value(receivedKey{}).([]*atomic.Int64)
	return context.WithValue(ctx, receivedKey{}, append([]*atomic.Int64{n}, others...))
}

// AskOne is Ask for a question that has exactly one answer. The answer may not
// alias its frame.
func (c *Client) AskOne(ctx context.Context, server int, question, answer Message) error {
	n := 0
	err := c.Ask(ctx, server, question, func(f Frame) error {
		n++
		if n > 1 {
			return errors.New("more than one answer")
		}
		return f.Decode(answer)
	})
	if err == nil && n == 0 {
		return fmt.Errorf("server %d: no answer", server)
	}
	return err
}

func converse(ctx context.Context, conn *Conn, large largeFrames, question Message, each func(Frame) error) (answered bool, err error) {
	done := false
	take := func(f Frame) error {
		answered = true
		done = f.Kind == KindDone || f.Kind == KindError
		if done {
			return f.Decode(&Done{})
		}
		return each(f)
	}
	err = conn.Send(question)
	for err == nil && !done {
		err = large.receive(ctx, conn, take)
	}
	return answered, err
}

// largeFrames has a place for each large frame that may be coming from one server.
type largeFrames chan struct{}

func newLargeFrames() largeFrames { return make(largeFrames, maxLargeFrames) }

// receive passes the next frame to use. A large one first waits for a place, and its
// memory is let go afterwards.
func (places largeFrames) receive(ctx context.Context, conn *Conn, use func(Frame) error) error {
	size, err := conn.await()
	if err != nil {
		return err
	}
	if size > largeFrame {
		select {
		case places <- struct{}{}:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		defer func() { <-places }()
		defer conn.shrink()
	}
	f, err := conn.Receive()
	if err != nil {
		return err
	}
	return use(f)
}

func (c *Client) take(ctx context.Context, server int) (conn *Conn, cluster *trust.Cluster, reused bool, err error) {
	c.mu.Lock()
	cluster = c.Cluster()
	if n := len(c.idle[server]); n > 0 {
		conn, c.idle[server] = c.idle[server][n-1], c.idle[server][:n-1]
	}
	c.mu.Unlock()
	if conn != nil {
		return conn, cluster, true, nil
	}
	conn, err = c.open(ctx, cluster, server)
	return conn, cluster, false, err
}

// open makes a new connection, and takes in the cluster file that the server shows on it.
func (c *Client) open(ctx context.Context, cluster *trust.Cluster, server int) (*Conn, error) {
	conn, welcome, err := c.dial(ctx, cluster, server)
	if err != nil {
		return nil, err
	}
	shown, err := c.Known().Parse(welcome.Cluster)
	if err == nil {
		c.Adopt(shown)
	}
	return conn, nil
}

// dial connects, and tries again if the server hangs up before Welcome. That is what
// a server does to some of those at its door while it is flooded, and our caller would
// otherwise take it for one that is down.
//
// A flooded server turns callers away mostly before it has done a handshake's work. A liar
// may do so afterwards, to make us do ours again and again, and so gets few such tries (R26).
func (c *Client) dial(ctx context.Context, cluster *trust.Cluster, server int) (*Conn, *Welcome, error) {
	lateTries := 0
	for tries := 1; ; tries++ {
		conn, welcome, err := dial(ctx, c.machine, cluster, server, c.me, c.large[server], MaxFrame)
		if _, isLate := errors.AsType[lateFailure](err); isLate {
			lateTries++
		}
		if !WasHungUpOn(err) || tries == maxKnocks || lateTries == maxLateKnocks {
			return conn, welcome, err
		}
		select {
		case <-time.After(knockEvery):
		case <-ctx.Done():
			return nil, nil, err
		}
	}
}

// WasHungUpOn reports whether an error says that the other side took a connection and ended it.
func WasHungUpOn(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
}

// put keeps a connection that was made under the given cluster file.
func (c *Client) put(server int, conn *Conn, cluster *trust.Cluster) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed || cluster != c.Cluster() || len(c.idle[server]) >= maxIdle {
		conn.Close()
		return
	}
	c.idle[server] = append(c.idle[server], conn)
}

// DropIdle hangs up the idle connections, for a caller who knows that some are dead.
func (c *Client) DropIdle() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.dropIdle()
}

func (c *Client) dropIdle() {
	for i, conns := range c.idle {
		for _, conn := range conns {
			conn.Close()
		}
		c.idle[i] = nil
	}
}

// Close hangs up the idle connections, and the others as they finish.
func (c *Client) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closed = true
	c.dropIdle()
}
