package attack

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shardwitness/shardwitness/internal/machine"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// Counts say what one kind of attack has done, and how the servers took it.
type Counts struct {
	Connections int64 `json:"connections"` // made or accepted
	MostOpen    int64 `json:"most_open"`   // at one time
	Welcomed    int64 `json:"welcomed"`
	SentBytes   int64 `json:"sent_bytes"`
	Accepted    int64 `json:"accepted"` // offers acknowledged or kept, and questions answered
	Refused     int64 `json:"refused"`  // offers, questions and greetings
}

type tally struct {
	connections, open, mostOpen, welcomed, sent, accepted, refused atomic.Int64
}

func (t *tally) counts() Counts {
	return Counts{
		Connections: t.connections.Load(), MostOpen: t.mostOpen.Load(), Welcomed: t.welcomed.Load(),
		SentBytes: t.sent.Load(), Accepted: t.accepted.Load(), Refused: t.refused.Load(),
	}
}

// A campaign is one kind of attack under way, with its part of the attacker's means.
type campaign struct {
	kind        kind
	config      Config
	targets     []target
	keys        keys
	thieves     []*thief
	connections int
	forgeries   func() [][]byte

	bytes, dials pacer
	tally        tally
}

func (c *campaign) run(ctx context.Context) error {
	var wg sync.WaitGroup
	for number := range c.connections {
		caller := &caller{campaign: c, number: number, target: c.targetOf(number)}
		wg.Go(func() {
			for ctx.Err() == nil {
				c.kind.connection(ctx, caller)
				sleep(ctx, rand.N(maxRedialPause))
			}
		})
	}
	if c.kind.write != nil {
		for _, t := range c.thieves {
			wg.Go(func() { c.kind.write(ctx, t) })
		}
	}
	errs := make([]error, len(c.config.Servers))
	if c.kind.impersonate != nil {
		for i, id := range c.config.Servers {
			wg.Go(func() { errs[i] = c.kind.impersonate(ctx, c, id) })
		}
	}
	wg.Wait()
	for _, t := range c.thieves {
		errs = append(errs, t.finish())
	}
	return errors.Join(errs...)
}

func (c *campaign) targetOf(connection int) target {
	if float64(connection) < c.config.Focus*float64(c.connections) {
		return c.targets[0]
	}
	return c.targets[connection%len(c.targets)]
}

// A caller keeps one of a campaign's connections going.
type caller struct {
	*campaign
	number int
	target target
}

// anyKey takes turns between the keys of hosts and those of servers.
func (c *caller) anyKey() (key *wire.Credentials, isServer bool) {
	isServer = len(c.keys.hosts) == 0 || len(c.keys.servers) > 0 && c.number%2 == 1
	if isServer {
		return oneOf(c.keys.servers), true
	}
	return oneOf(c.keys.hosts), false
}

// A network is the real one, called from the attacker's addresses and counted.
type network struct {
	machine.Real
	campaign *campaign
}

// Dial returns a connection that is closed when ctx ends.
func (n network) Dial(ctx context.Context, _ *net.Dialer, address string) (net.Conn, error) {
	c := n.campaign
	if !c.dials.wait(ctx, 1) {
		return nil, ctx.Err()
	}
	dialer := net.Dialer{Timeout: dialTimeout}
	if len(c.config.From) > 0 {
		dialer.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(oneOf(c.config.From), 0))
		dialer.Control = choosePortLate
	}
	conn, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return c.count(ctx, conn.(*net.TCPConn)), nil
}

// choosePortLate lets connections to different servers share a port. Otherwise the
// kernel searches ever longer for a free one.
func choosePortLate(_, _ string, raw syscall.RawConn) (err error) {
	controlErr := raw.Control(func(fd uintptr) {
		err = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
	})
	return errors.Join(controlErr, err)
}

// A counted connection is one whose bytes and lifetime go into a tally.
type counted struct {
	net.Conn
	tally   *tally
	closed  atomic.Bool
	release func() bool
}

func (c *campaign) count(ctx context.Context, conn *net.TCPConn) net.Conn {
	conn.SetLinger(0) // or the ports of a shared machine would all be left waiting
	t := &c.tally
	t.connections.Add(1)
	open := t.open.Add(1)
	for most := t.mostOpen.Load(); open > most; most = t.mostOpen.Load() {
		t.mostOpen.CompareAndSwap(most, open)
	}
	return &counted{Conn: conn, tally: t, release: context.AfterFunc(ctx, func() { conn.Close() })}
}

func (c *counted) Write(b []byte) (int, error) {
	n, err := c.Conn.Write(b)
	c.tally.sent.Add(int64(n))
	return n, err
}

func (c *counted) Close() error {
	if !c.closed.Swap(true) {
		c.tally.open.Add(-1)
		c.release()
	}
	return c.Conn.Close()
}

// connect makes a bare TCP connection.
func (c *campaign) connect(ctx context.Context, to target) (net.Conn, error) {
	return network{campaign: c}.Dial(ctx, nil, to.address)
}

// unknownFile returns a small cluster file with the real servers, which nobody has signed.
func (c *campaign) unknownFile() *trust.Cluster {
	genuine := c.config.Cluster
	return &trust.Cluster{Authority: genuine.Authority, Name: genuine.Name, Servers: genuine.Servers}
}

// greet makes a connection and says Hello. It names a cluster file that nobody has, so
// the server has to send its own, however large that is.
func (c *campaign) greet(ctx context.Context, to target, key *wire.Credentials) (*wire.Conn, error) {
	conn, err := to.dial(ctx, network{campaign: c}, c.unknownFile(), key)
	if _, refused := errors.AsType[*wire.Error](err); refused {
		c.tally.refused.Add(1)
	}
	if err == nil {
		c.tally.welcomed.Add(1)
	}
	return conn, err
}

// send writes frames when the campaign's rate allows, and reports whether the connection still stands.
func (c *campaign) send(ctx context.Context, conn net.Conn, frames []byte) bool {
	if !c.bytes.wait(ctx, len(frames)) {
		return false
	}
	_, err := conn.Write(frames)
	return err == nil
}

// receive counts one answer. It reports whether that ends a question.
func (c *campaign) receive(conn *wire.Conn) (last bool, err error) {
	f, err := conn.Receive()
	if err != nil {
		return true, err
	}
	switch f.Kind {
	case wire.KindAck:
		var ack wire.Ack
		err = f.Decode(&ack)
		c.tally.accepted.Add(int64(len(ack.IDs)))
	case wire.KindParcelAck:
		var ack wire.ParcelAck
		err = f.Decode(&ack)
		c.tally.accepted.Add(int64(len(ack.AppendIDs(nil))))
	case wire.KindKept:
		var kept wire.Kept
		err = f.Decode(&kept)
		c.tally.accepted.Add(int64(len(kept.IDs)))
	case wire.KindDone, wire.KindSaved:
		c.tally.accepted.Add(1)
	case wire.KindRefusal, wire.KindError, wire.KindRelayRefusal, wire.KindFailed:
		c.tally.refused.Add(1)
	}
	return f.Kind == wire.KindDone || f.Kind == wire.KindError, err
}

// drain counts answers until the connection is lost, and then closes it.
func (c *campaign) drain(conn *wire.Conn) {
	defer conn.Close()
	for {
		if _, err := c.receive(conn); err != nil {
			return
		}
	}
}

// A pacer spreads work evenly over time, in the order in which it is asked for.
type pacer struct {
	perSecond float64

	mu   sync.Mutex
	next time.Time
}

// wait returns when so much work may be done, or false if ctx ends first.
func (p *pacer) wait(ctx context.Context, work int) bool {
	// Whoever oversleeps may make up for a little of it.
	const slack = 20 * time.Millisecond
	p.mu.Lock()
	earliest := time.Now().Add(-slack)
	if p.next.Before(earliest) {
		p.next = earliest
	}
	turn := p.next
	p.next = turn.Add(time.Duration(float64(work) / p.perSecond * float64(time.Second)))
	p.mu.Unlock()
	return sleep(ctx, time.Until(turn))
}

// sleep reports false if ctx has ended.
func sleep(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		select {
		case <-ctx.Done():
		case <-time.After(d):
		}
	}
	return ctx.Err() == nil
}

func oneOf[T any](choices []T) T { return choices[rand.IntN(len(choices))] }
