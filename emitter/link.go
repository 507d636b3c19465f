package emitter

import (
	"context"
	"crypto/tls"
	"errors"
	"math"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

const (
	redialSoon  = 50 * time.Millisecond  // and up to as much again, at random
	redialLate  = 2 * time.Second        // while the other servers are enough
	stalledFor  = 150 * time.Millisecond // without a save, before they count as not enough
	watchEvery  = time.Second
	pingIdle    = 15 // rounds of silence before a connection with no offers is pinged
	patienceMin = 3  // rounds that a ping may take
	patienceMax = 30
)

// A link keeps one connection to one server, for as long as the emitter runs.
type link struct {
	e      *Emitter
	server int
	load   atomic.Uint32 // as of its last Ack

	// Guarded by Emitter.mu.
	conn       *conn
	down       bool // the last attempt to connect has failed
	gone       bool // so has one that began after Close did
	complained time.Time
	waste      waste
	patience   int // grows while a server is reachable but slow, so that it is not made slower
}

func (l *link) run() {
	e := l.e
	var speaker int // the host whose credentials are presented
	var wait time.Duration
	for serial := uint32(1); ; serial++ {
		for n := 0; e.hosts[speaker].Err() != nil && n < len(e.hosts); n++ {
			speaker = (speaker + 1) % len(e.hosts)
		}
		last := e.closing.Load()
		lasted, err := l.connect(e.hosts[speaker], serial)
		if e.running.Err() != nil {
			return
		}
		l.noteLargeFrame(err)
		l.load.Store(math.MaxUint8) // it is as little help as the busiest
		e.mu.Lock()
		news := !l.down || lasted > 0
		l.down, l.gone = true, last
		e.mu.Unlock()
		e.progress.raise()
		if news {
			e.log.Warn("no connection to a server", "server", l.server, "error", err)
		}
		if refusal := new(wire.Error); errors.As(err, &refusal) && refusal.Code == wire.CodeDenied {
			e.hosts[speaker].deny(l.server, refusal)
			speaker = (speaker + 1) % len(e.hosts)
		}
		if lasted > redialLate {
			wait = 0
		}
		// A liar gets no quick second chance to make this emitter work.
		lied := errors.Is(err, errProtocol)
		if errors.Is(err, wire.ErrLargeFrame) {
			lied = e.frameLimit() < wire.MaxWelcome
		}
		if lied && !sleep(e.running, redialLate) || !l.pause(wait) {
			return
		}
		wait = min(2*wait+redialSoon, redialLate)
	}
}

// pause waits before the next attempt. A server that is needed for a quorum is
// tried again at once, and so is one that many hosts are waiting for. Lone hosts
// that can do without it wait longer, as a whole fleet of them may be dialling.
func (l *link) pause(wait time.Duration) bool {
	e := l.e
	until := time.Now().Add(wait / time.Duration(len(e.hosts)))
	for sleep(e.running, redialSoon/2+rand.N(redialSoon)) {
		e.mu.Lock()
		needed := e.unsaved > 0 && (e.connected() < disperse.Quorum || time.Since(e.moved) > stalledFor)
		needed = needed || e.closing.Load() && !l.gone // it may be back, and lack what only this emitter has at hand
		e.mu.Unlock()
		if needed || time.Now().After(until) {
			return true
		}
	}
	return false
}

// connect makes one connection and uses it until it breaks.
func (l *link) connect(speaker *Host, serial uint32) (lasted time.Duration, err error) {
	e := l.e
	cluster := e.cluster.Load()
	wc, welcome, err := wire.DialWithLimit(e.running, e.config.Machine, cluster, l.server, speaker.credentials(), e.frameLimit())
	if err != nil {
		return 0, err
	}
	start := time.Now()
	ctx, hangUp := context.WithCancelCause(e.running)
	c := &conn{link: l, wire: wc, serial: serial, peer: cluster.Servers[l.server], hangUp: hangUp, wake: newSignal(),
		offered: make([][lanes]uint32, len(e.hosts)), missed: true, answered: start, firstVersion: cluster.Version}
	context.AfterFunc(ctx, func() { reset(wc) })
	if len(welcome.Cluster) > 0 {
		if err := c.shown(ctx, welcome.Cluster); err != nil {
			hangUp(err)
		}
	}
	l.attach(c)
	var receiver sync.WaitGroup
	receiver.Go(func() { hangUp(c.receive(ctx)) })
	hangUp(c.send(ctx))
	receiver.Wait()
	e.mu.Lock()
	l.conn = nil
	e.mu.Unlock()
	return time.Since(start), context.Cause(ctx)
}

// reset hangs up and throws away what is still unsent, so that a server that
// wakes from a pause does not begin with offers that are stale.
func reset(c *wire.Conn) {
	if secured, ok := c.Conn.(*tls.Conn); ok {
		if tcp, ok := secured.NetConn().(*net.TCPConn); ok {
			tcp.SetLinger(0)
		}
	}
	c.Close()
}

// attach puts c to use, starting with all that is unsaved.
func (l *link) attach(c *conn) {
	e := l.e
	e.mu.Lock()
	defer e.mu.Unlock()
	if l.down {
		defer e.log.Info("connected to a server", "server", l.server)
	}
	l.conn, l.down, l.gone = c, false, false
	l.load.Store(0)
	for _, h := range e.hosts {
		lane := h.lane()
		for _, it := range h.unsaved[:h.released] {
			c.push(lane, it)
		}
	}
	c.dropIfStale(e.cluster.Load())
}

func (e *Emitter) connected() (n int) {
	for _, l := range e.links {
		if l.conn != nil {
			n++
		}
	}
	return n
}

func (e *Emitter) wakeLinks() {
	for _, l := range e.links {
		if c := l.conn; c != nil && len(c.queues[live])+len(c.queues[bulk]) > 0 {
			c.wake.raise()
		}
	}
}

// watch tells dead connections from quiet ones, with one timer for all ten.
func (e *Emitter) watch() {
	for sleep(e.running, watchEvery) {
		e.mu.Lock()
		for _, l := range e.links {
			if l.conn != nil {
				l.conn.watch()
			}
		}
		e.mu.Unlock()
	}
}

func (c *conn) watch() {
	if c.heard.Swap(false) {
		c.silent, c.sincePing = 0, 0
		if !c.pinged {
			c.patience = 0
		}
		return
	}
	c.silent++
	switch {
	case c.pinged:
		if c.sincePing++; c.sincePing >= patienceMin+c.patience {
			c.patience = min(2*c.patience+1, patienceMax)
			c.hangUp(errors.New("it has stopped answering"))
		}
	case c.unanswered != [lanes]int{} || c.silent >= pingIdle:
		c.pinged, c.owesPing = true, true
		c.wake.raise()
	}
}
