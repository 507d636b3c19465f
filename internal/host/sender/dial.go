package sender

import (
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/host/outbound"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A dialler keeps one connection to one server. It belongs to the goroutine that runs it.
type dialler struct {
	sender  *Sender
	server  int
	speaker int  // the host whose credentials are presented
	down    bool // the operator has been told that there is no connection
}

// A connection is one that a dialler has made.
type connection struct {
	sender  *Sender
	server  int
	wire    *wire.Conn
	dialled *trust.Cluster // the cluster file that it was made under
	hangUp  context.CancelCauseFunc

	filesShown uint32 // only for the goroutine that reads
}

func (d *dialler) run(ctx context.Context) {
	var backoff time.Duration
	for ctx.Err() == nil {
		lasted, err := d.connect(ctx)
		if ctx.Err() != nil {
			return
		}
		d.noteEnd(err)
		if lasted > redialLate {
			backoff = 0
		}
		if d.hasLied(err) {
			sleep(ctx, redialLate) // a liar gets no quick second chance to make this emitter work
		}
		d.pause(ctx, backoff)
		backoff = min(2*backoff+redialSoon, redialLate)
	}
}

// connect makes one connection, and uses it until it breaks.
func (d *dialler) connect(ctx context.Context) (lasted time.Duration, err error) {
	s := d.sender
	defer d.detach()
	s.Do(func(o *outbound.Outbox) {
		o.Dialling(d.server)
		d.speaker = o.NextRunning(d.speaker)
	})
	cluster := s.config.Hosts.Cluster()
	credentials := s.config.Hosts.Credentials(d.speaker)
	socket, welcome, err := wire.DialWithLimit(ctx, s.config.Machine, cluster, d.server, credentials, s.frameLimit())
	if err != nil {
		return 0, err
	}

	began := time.Now()
	ctx, hangUp := context.WithCancelCause(ctx)
	context.AfterFunc(ctx, func() { reset(socket) })
	c := &connection{sender: s, server: d.server, wire: socket, dialled: cluster, hangUp: hangUp}
	if len(welcome.Cluster) > 0 {
		err := c.takeClusterFile(ctx, welcome.Cluster)
		if err != nil {
			hangUp(err)
		}
	}
	d.attach(c)
	var reader sync.WaitGroup
	reader.Go(func() { hangUp(c.readAnswers(ctx)) })
	hangUp(c.writeOffers(ctx))
	reader.Wait() // no event of this connection may come after detach
	return time.Since(began), context.Cause(ctx)
}

func (d *dialler) attach(c *connection) {
	s := d.sender
	s.Do(func(o *outbound.Outbox) {
		o.Connected(d.server, time.Now())
		s.connections[d.server] = c
		c.hangUpIfStale() // the cluster file may have changed during the handshake
	})
	if d.down {
		s.config.Log.Info("connected to a server", "server", d.server)
		d.down = false
	}
}

func (d *dialler) detach() {
	s := d.sender
	s.Do(func(o *outbound.Outbox) {
		o.Disconnected(d.server)
		s.connections[d.server] = nil
	})
}

// noteEnd acts on why a connection ended, or could not be made.
func (d *dialler) noteEnd(err error) {
	s := d.sender
	if !d.down {
		s.config.Log.Warn("no connection to a server", "server", d.server, "error", err)
		d.down = true
	}
	if errors.Is(err, wire.ErrLargeFrame) {
		s.Do(func(o *outbound.Outbox) { o.SentLargeFrame(d.server, time.Now()) })
	}
	refusal, isRefusal := errors.AsType[*wire.Error](err)
	if isRefusal && refusal.Code == wire.CodeDenied {
		s.denied(d.server, d.speaker, refusal)
		d.speaker++ // one host that is revoked must not cut off the others
	}
}

// hasLied reports whether a connection ended for something that no honest server does.
// A large frame counts until three more servers have sent one.
func (d *dialler) hasLied(err error) bool {
	if errors.Is(err, wire.ErrLargeFrame) {
		return d.sender.frameLimit() < wire.MaxWelcome
	}
	return errors.Is(err, outbound.ErrProtocol)
}

// pause waits before the next attempt. A server that is needed for a quorum is tried
// again at once, and so is one that many hosts are waiting for. A lone host that can do
// without it waits longer, because a whole fleet of such hosts may be dialling.
func (d *dialler) pause(ctx context.Context, backoff time.Duration) {
	until := time.Now().Add(backoff / time.Duration(d.sender.config.HostCount))
	for ctx.Err() == nil {
		sleep(ctx, redialSoon/2+rand.N(redialSoon))
		now := time.Now()
		var needed bool
		d.sender.Do(func(o *outbound.Outbox) { needed = o.IsNeeded(d.server, now) })
		if needed || now.After(until) {
			return
		}
	}
}

// hangUpIfStale ends c if the newest cluster file gives its server another address or
// other keys. Whoever has the retired keys may be a thief.
func (c *connection) hangUpIfStale() {
	then := &c.dialled.Servers[c.server]
	now := &c.sender.config.Hosts.Cluster().Servers[c.server]
	if now.Address != then.Address || now.Current() != then.Current() {
		c.hangUp(errors.New("it has moved, or has new keys"))
	}
}

// reset closes a socket and throws away what is still unsent, so that a server that
// wakes from a pause does not begin with offers that are stale.
func reset(socket *wire.Conn) {
	defer socket.Close()
	secured, isTLS := socket.Conn.(*tls.Conn)
	if !isTLS {
		return
	}
	if tcp, isTCP := secured.NetConn().(*net.TCPConn); isTCP {
		tcp.SetLinger(0)
	}
}

// frameLimit returns the largest frame that is taken in from a server.
func (s *Sender) frameLimit() int {
	var allowsLarge bool
	s.Do(func(o *outbound.Outbox) { allowsLarge = o.AllowsLargeFrames(time.Now()) })
	if allowsLarge {
		return wire.MaxWelcome
	}
	return usualFrame(s.config.Hosts.Cluster())
}

// usualFrame returns the largest frame that an honest server sends under a cluster
// file: an acknowledgment of a whole commit, or a newer file of up to twice the size.
func usualFrame(cluster *trust.Cluster) int {
	return min(largestAck+2*len(cluster.Marshal()), wire.MaxWelcome)
}
