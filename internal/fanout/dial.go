package fanout

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/shardwitness/shardwitness/internal/machine"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A dialler keeps one connection to one server. It belongs to the goroutine that runs it.
type dialler struct {
	fanout *Fanout
	server int
	isDown bool // the operator has been told that there is no connection

	fleetPause time.Duration // see pauseInAFleet

	// See useDetours.
	detourPause  time.Duration
	nextDetourAt time.Time
}

// A socket is a connection that a dialler has made.
type socket struct {
	fanout  *Fanout
	server  int
	conn    *wire.Conn
	dialled *trust.Cluster // the cluster file that it was made under
	hangUp  context.CancelCauseFunc

	isDetoured bool
	dialTook   time.Duration

	// Only for the goroutine that reads.
	filesShown   uint32
	unpaidChecks *rate.Limiter

	// Only for the composer.
	encoder     encoder
	next        round
	connectedAt time.Time

	mayWrite chan struct{} // a round has been composed
	// These are under the Fanout's lock.
	isWriting bool // from when a round is chosen
	hasMore   bool // it should get another as soon as that is written
}

func (f *Fanout) newSocket(server int, conn *wire.Conn) *socket {
	return &socket{
		fanout:       f,
		server:       server,
		conn:         conn,
		unpaidChecks: rate.NewLimiter(unpaidChecksPerSecond, unpaidChecksAtOnce),
		encoder:      encoder{conn: conn, server: server},
		connectedAt:  time.Now(),
		mayWrite:     make(chan struct{}, 1),
	}
}

func (d *dialler) run(ctx context.Context) {
	config := &d.fanout.config
	var backoff time.Duration
	for ctx.Err() == nil {
		began := time.Now()
		lasted, err := d.connect(ctx, config.Machine, config.Carrier.Credentials(d.server))
		if ctx.Err() != nil {
			return
		}
		d.noteEnd(err)
		if lasted > redialLate {
			backoff = 0
			d.detourPause = 0
		}
		if d.hasLied(err) {
			sleep(ctx, redialLate) // a liar gets no quick second chance to make us work
		}
		if errors.Is(err, errLinkIsCut) || lasted == 0 && d.needsDetour(err) {
			d.useDetours(ctx)
			backoff = 0
		}
		if config.DialSpread > 0 {
			d.pauseInAFleet(ctx, time.Since(began), lasted, err)
			continue
		}
		d.pause(ctx, backoff)
		backoff = min(2*backoff+redialSoon, redialLate)
	}
}

// connect makes one connection, and uses it until it breaks.
func (d *dialler) connect(ctx context.Context, from machine.Machine, credentials *wire.Credentials) (lasted time.Duration, err error) {
	f := d.fanout
	defer d.detach()
	f.do(func(state *dispatcher) { state.dialling(d.server, time.Now()) })
	cluster := f.config.Carrier.Known().Own
	dialledAt := time.Now()
	conn, welcome, err := wire.DialWithLimit(ctx, from, cluster, d.server, credentials, f.frameLimit())
	if err != nil {
		return 0, err
	}

	began := time.Now()
	ctx, hangUp := context.WithCancelCause(ctx)
	// What is still unsent is thrown away, so that a server that wakes from a pause does
	// not begin with offers that are stale.
	context.AfterFunc(ctx, func() { conn.Reset() })
	s := f.newSocket(d.server, conn)
	s.dialled = cluster
	s.hangUp = hangUp
	s.dialTook = began.Sub(dialledAt)
	_, s.isDetoured = from.(detour)
	if len(welcome.Cluster) > 0 {
		err := s.takeClusterFile(ctx, welcome.Cluster)
		if err != nil {
			hangUp(err)
		}
	}
	d.attach(s)
	var reader sync.WaitGroup
	reader.Go(func() { hangUp(s.readAnswers(ctx)) })
	hangUp(s.writeRounds(ctx))
	reader.Wait() // no event of this connection may come after detach
	return time.Since(began), context.Cause(ctx)
}

func (d *dialler) attach(s *socket) {
	f := d.fanout
	var makesSeven bool
	f.do(func(state *dispatcher) {
		state.connected(d.server)
		makesSeven = state.stats.Connected.Len() == disperse.Quorum
		f.sockets[d.server] = s
		s.hangUpIfStale() // the cluster file may have changed during the handshake
	})
	if makesSeven && f.config.OnQuorum != nil {
		f.config.OnQuorum()
	}
	if d.isDown {
		f.config.Log.Info("connected to a server", "server", d.server)
		d.isDown = false
	}
}

func (d *dialler) detach() {
	f := d.fanout
	f.do(func(state *dispatcher) {
		state.disconnected(d.server)
		f.sockets[d.server] = nil
	})
}

// noteEnd acts on why a connection ended, or could not be made.
func (d *dialler) noteEnd(err error) {
	f := d.fanout
	refusal, isRefusal := errors.AsType[*wire.Error](err)
	if !d.isDown {
		reason := "error"
		if isRefusal {
			reason = "only_this_server_claims" // it may be a liar, and its words must not pass for ours
		}
		f.config.Log.Warn("no connection to a server", "server", d.server, reason, err)
		d.isDown = true
	}
	if errors.Is(err, wire.ErrLargeFrame) {
		f.do(func(state *dispatcher) { state.sentLargeFrame(d.server, time.Now()) })
	}
	if isRefusal && refusal.Code == wire.CodeDenied {
		f.config.Carrier.Denied(d.server, refusal)
	}
}

// hasLied reports whether a connection ended for something that no honest server does.
// A large frame counts until three more servers have sent one.
func (d *dialler) hasLied(err error) bool {
	if errors.Is(err, wire.ErrLargeFrame) {
		return d.fanout.frameLimit() < wire.MaxWelcome
	}
	return errors.Is(err, errProtocol)
}

// pauseInAFleet waits before the next attempt of a host that 40,000 others may be doing the same as.
//
// A call that no server has taken up has cost it nothing, so a server that is down is called every few
// seconds, and is soon found when it returns. But handshakes that lead nowhere take an overloaded
// server's processors. So the pause doubles with each of those, up to the DialSpread.
func (d *dialler) pauseInAFleet(ctx context.Context, took, lasted time.Duration, err error) {
	spread := d.fanout.config.DialSpread
	failure, isOfTheNetwork := errors.AsType[*net.OpError](err)
	wasNotTakenUp := isOfTheNetwork && failure.Op == "dial"
	if wasNotTakenUp || lasted > redialLate {
		d.fleetPause = 0
	}
	d.fleetPause = min(max(2*d.fleetPause, redialInAFleet), spread)

	wait := d.fleetPause/2 + rand.N(d.fleetPause)
	if lasted == 0 {
		wait -= took // a call that has timed out has been a pause itself
	}
	select {
	case <-d.fanout.mayDial[d.server]:
	case <-time.After(wait):
	case <-ctx.Done():
	}
}

// pause waits before the next attempt. A server that is needed is tried again at once, and
// so is one that many streams are waiting for. A lone host that can do without it waits
// longer, because a whole fleet of such hosts may be dialling.
func (d *dialler) pause(ctx context.Context, backoff time.Duration) {
	began := time.Now()
	isDue := false
	for !isDue && ctx.Err() == nil {
		sleep(ctx, redialSoon/2+rand.N(redialSoon))
		now := time.Now()
		d.fanout.do(func(state *dispatcher) {
			streams := time.Duration(max(state.streams.Len(), 1))
			isDue = state.isNeeded(d.server, now) || now.Sub(began) > backoff/streams
		})
	}
}

// hangUpIfStale ends s if the cluster file in force gives its server another address or
// other keys. Whoever has the retired keys may be a thief.
func (s *socket) hangUpIfStale() {
	then := &s.dialled.Servers[s.server]
	now := &s.fanout.config.Carrier.Known().Own.Servers[s.server]
	if now.Address != then.Address || now.Current() != then.Current() {
		s.hangUp(errors.New("it has moved, or has new keys"))
	}
}

// frameLimit returns the largest frame that is taken in from a server.
func (f *Fanout) frameLimit() int {
	var allowsLarge bool
	f.do(func(state *dispatcher) { allowsLarge = state.allowsLargeFrames(time.Now()) })
	if allowsLarge {
		return wire.MaxWelcome
	}
	return UsualFrame(f.config.Carrier.Known().Own)
}

// UsualFrame returns the largest frame that an honest server sends under a cluster
// file: an acknowledgment of a whole commit, or a newer file of up to twice the size.
func UsualFrame(cluster *trust.Cluster) int {
	return min(largestAck+2*len(cluster.Marshal()), wire.MaxWelcome)
}
