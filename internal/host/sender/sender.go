// Package sender connects an emitter to its routes, and is the one owner of its Outbox. What
// to send by which route, and what an answer means, is decided there. This package turns
// requests into messages, verifies what comes back, and keeps the time.
//
//	link.go     what every route does: reading batches back, and verifying words and refusals
//	resend.go   reading back what a server lacks
//	relay.go    a connection to a relay
//	direct.go   a Fanout in this process
//
// Sender.Do is their only way to the Outbox, and the hosts' too. It takes one event at a time,
// on the caller's own goroutine, which saves waking another for each. Everything slow happens
// between events: reading the spool, coding shares, checking signatures, and waiting. So no
// route can hold up the other.
package sender

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/internal/fanout"
	"github.com/shardwitness/shardwitness/internal/host/outbound"
	"github.com/shardwitness/shardwitness/internal/host/spool"
	"github.com/shardwitness/shardwitness/internal/machine"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// Hosts is what a Sender needs of the emitter that it sends for. Hosts are given by
// their index. These methods are called between events, from any goroutine.
type Hosts interface {
	// Known returns the cluster file in force, and those of other branches that it has been shown.
	Known() trust.Known
	// Adopt offers it one that the authority has signed.
	Adopt(*trust.Cluster)

	Enrollment(host int) *trust.Enrollment
	Credentials(host int) *wire.Credentials
	ReadSpool(buffer []byte, place spool.Place) (*spool.Record, error)

	// Denied says that four servers refuse a host's identity.
	Denied(host int, reason *wire.Error)
	// ShownRival says that a server claims to hold something in an item's way.
	ShownRival(refused *outbound.Item, rival *wire.Rival)
	// RefusedAsRival says that four servers claim to, whether or not they have shown it.
	RefusedAsRival(refused *outbound.Item)
	// ShownCut says that a server has shown a cut for a host. It reports whether the cut is
	// true, and the host is to give up what lies below.
	ShownCut(host int, cut *trust.Cut) (giveUp bool)
	// Unreadable says that an item which is not saved cannot be read from the spool.
	Unreadable(it *outbound.Item, err error)
}

// A Listener is told the Outbox's effects on the hosts. That happens as a part of the
// event, which keeps them in order. So it must neither wait nor call the Sender.
type Listener interface {
	Settled(outbound.Settled)
	PutOff(outbound.PutOff)
	Level()
}

// Config has what a Sender is made of.
type Config struct {
	Hosts      Hosts
	HostCount  int
	Listener   Listener
	CacheLimit int64  // see outbound.New
	Site       string // whose relays come first
	Machine    machine.Machine
	Log        *slog.Logger
	// OnChecked, unless it is nil, is shown each acknowledgment that has passed its
	// check, before it is counted. It must not keep the frame or change the hashes.
	// A receipt that a relay brings is shown as an acknowledgment of one hash, with the
	// relay's name.
	OnChecked func(relay string, server int, frame []byte, hashes []chain.Hash)
}

// A Sender gets an emitter's items to the servers. It is safe for concurrent use.
type Sender struct {
	config Config
	tasks  sync.WaitGroup // of the links

	// Copies of what the Outbox says, so that an entry never waits for an event.
	load          atomic.Uint32
	delay         atomic.Int64
	hasFallenBack atomic.Bool

	mu       sync.Mutex // held for one event
	outbox   *outbound.Outbox
	running  context.Context // nil unless Run is under way
	links    map[*outbound.Route]*link
	timer    *time.Timer
	reviewAt time.Time // what the timer is set to; zero if it is not
	warnedAt time.Time // of a relay
}

// New returns a Sender that takes items at once, and connects once it runs.
func New(config Config) *Sender {
	s := &Sender{
		config: config,
		outbox: outbound.New(config.HostCount, config.CacheLimit, rand.Uint64()),
		links:  map[*outbound.Route]*link{},
	}
	s.timer = time.AfterFunc(time.Hour, func() {
		s.Do(func(*outbound.Outbox) { s.reviewAt = time.Time{} })
	})
	s.timer.Stop()
	return s
}

// Run keeps the routes until ctx ends, and returns once they are closed.
func (s *Sender) Run(ctx context.Context) {
	s.Do(func(o *outbound.Outbox) {
		s.running = ctx
		s.listRelays(o)
	})
	<-ctx.Done()
	s.Do(func(*outbound.Outbox) { s.running = nil })
	s.tasks.Wait()
}

// Do gives the Outbox one event, or asks it one question, and carries out the effects.
// The function must not wait for anything.
func (s *Sender) Do(event func(*outbound.Outbox)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	event(s.outbox)

	now := time.Now()
	effects := s.outbox.Review(now)
	if effects.HasReviewedHosts {
		s.outbox.Reviewed(now, time.Now())
	}
	for _, settled := range effects.Settled {
		s.config.Listener.Settled(settled)
	}
	clear(effects.Settled)
	for _, putOff := range effects.PutOff {
		s.config.Listener.PutOff(putOff)
	}
	if effects.Level {
		s.config.Listener.Level()
	}
	s.load.Store(uint32(s.outbox.Load()))
	s.delay.Store(int64(s.outbox.Delay(now)))
	s.noteFallBack(s.outbox.HasFallenBack())

	if s.running == nil {
		s.setTimer(time.Time{}, now)
		return
	}
	s.setTimer(effects.ReviewAt, now)
	for _, route := range effects.Opened {
		s.openLink(route)
	}
	for _, route := range effects.Closed {
		s.links[route].hangUp(errGivenUp)
		delete(s.links, route)
	}
	for _, route := range effects.Wake {
		if l := s.links[route]; l != nil {
			l.wakeUp()
		}
	}
}

// setTimer has the Outbox reviewed at the given time, or never if that is zero. A hedge's
// time is thus called off by the receipts, and a quiet emitter does not wake for it.
func (s *Sender) setTimer(at, now time.Time) {
	if at.Equal(s.reviewAt) {
		return
	}
	s.reviewAt = at
	if at.IsZero() {
		s.timer.Stop()
	} else {
		s.timer.Reset(at.Sub(now))
	}
}

func (s *Sender) noteFallBack(hasFallenBack bool) {
	had := s.hasFallenBack.Swap(hasFallenBack)
	if had == hasFallenBack || s.running == nil {
		return
	}
	s.tasks.Go(func() { // the log may make its caller wait
		if hasFallenBack {
			s.config.Log.Warn("no relay saves anything: going to the servers directly")
		} else {
			s.config.Log.Info("no longer doing without the relays")
		}
	})
}

func (s *Sender) cluster() *trust.Cluster { return s.config.Hosts.Known().Own }

func (s *Sender) listRelays(o *outbound.Outbox) { o.RelaysListed(s.rankedRelays(), time.Now()) }

// rankedRelays returns the relays that may be used. An emitter of several hosts uses
// none: it already merges them, which is all that a relay would do.
func (s *Sender) rankedRelays() []trust.Relay {
	if s.config.HostCount > 1 {
		return nil
	}
	return outbound.Rank(s.cluster().Relays, s.config.Hosts.Enrollment(0).Link, s.config.Site)
}

// ClusterChanged ends the connections that the newest cluster file makes stale.
func (s *Sender) ClusterChanged() {
	s.Do(func(o *outbound.Outbox) {
		if s.running != nil {
			s.listRelays(o)
		}
	})
	direct := s.fanout()
	if direct != nil {
		direct.ClusterChanged()
	}
}

// TryServers has a host that is about to give up call the servers, without waiting for its turn.
func (s *Sender) TryServers() {
	direct := s.fanout()
	if direct != nil {
		direct.DialNow()
	}
	s.Do(func(o *outbound.Outbox) { o.FallBack(time.Now()) })
}

// fanout returns that of the direct route, or nil if that is not in use.
func (s *Sender) fanout() *fanout.Fanout {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, l := range s.links {
		if l.fanout != nil {
			return l.fanout
		}
	}
	return nil
}

// Load returns how much the servers would like larger batches, from 0 to 255.
func (s *Sender) Load() uint8 { return uint8(s.load.Load()) }

// Delay is Outbox.Delay.
func (s *Sender) Delay() time.Duration { return time.Duration(s.delay.Load()) }

// HasFallenBack is Outbox.HasFallenBack.
func (s *Sender) HasFallenBack() bool { return s.hasFallenBack.Load() }

// ConnectedServers returns how many servers the emitter has a connection of its own to.
func (s *Sender) ConnectedServers() int {
	direct := s.fanout()
	if direct == nil {
		return 0
	}
	return direct.Stats().Connected.Len()
}
