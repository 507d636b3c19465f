// Package sender connects an emitter to the ten servers, and is the one owner of its
// Outbox. What to send, and what an answer means, is decided there. This package only
// turns sockets and time into events, and offers into frames.
//
// Each server has one goroutine that dials and writes, and one that reads. Sender.Do is
// their only way to the Outbox, and the hosts' too. It takes one event at a time, on the
// caller's own goroutine, which saves waking another for each. Everything slow happens
// between events: reading the spool, coding shares, checking signatures, and waiting.
// So no server can hold up another.
package sender

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/internal/host/outbound"
	"github.com/shardwitness/shardwitness/internal/host/spool"
	"github.com/shardwitness/shardwitness/internal/machine"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// Hosts is what a Sender needs of the emitter that it sends for. Hosts are given by
// their index. These methods are called between events, from any goroutine.
type Hosts interface {
	// Cluster returns the cluster file that the emitter has in force.
	Cluster() *trust.Cluster
	// Known returns that file, and those of other branches that it has been shown.
	Known() trust.Known
	// Adopt offers it one that the authority has signed.
	Adopt(*trust.Cluster)

	Name(host int) string
	Credentials(host int) *wire.Credentials
	ReadSpool(buffer []byte, place spool.Place) (*spool.Record, error)

	// Denied says that four servers refuse a host's identity.
	Denied(host int, reason *wire.Error)
	// ShownRival says that a server claims to hold something in an item's way.
	ShownRival(refused *outbound.Item, rival *wire.Rival)
	// ShownCut says that a server has shown a cut for an item. It reports whether the cut is
	// true, and the host is to give up what lies below.
	ShownCut(refused *outbound.Item, cut *trust.Cut) (giveUp bool)
	// Unreadable says that an item which is not saved cannot be read from the spool.
	Unreadable(it *outbound.Item, err error)
}

// A Listener is told the Outbox's effects on the hosts. That happens as a part of the
// event, which keeps them in order. So it must neither wait nor call the Sender.
type Listener interface {
	Settled(outbound.Settled)
	PutOff(outbound.PutOff)
	Progressed()
}

// Config has what a Sender is made of.
type Config struct {
	Hosts      Hosts
	HostCount  int
	Listener   Listener
	CacheLimit int64 // see outbound.New
	Machine    machine.Machine
	Log        *slog.Logger
	// OnChecked, unless it is nil, is shown each acknowledgment that has passed its
	// check, before it is counted. It must not keep the frame or change the hashes.
	OnChecked func(server int, frame []byte, hashes []chain.Hash)
}

// A Sender gets an emitter's items to the servers. It is safe for concurrent use.
type Sender struct {
	config    Config
	wake      [disperse.Servers]chan struct{} // for the goroutine that writes to each server
	load      atomic.Uint32                   // a copy of Outbox.Load, so that an entry never waits for an event
	scratches sync.Pool                       // of *scratch

	mu          sync.Mutex // held for one event
	outbox      *outbound.Outbox
	connections [disperse.Servers]*connection
}

// New returns a Sender that takes items at once, and connects once it is started.
func New(config Config) *Sender {
	s := &Sender{config: config, outbox: outbound.New(config.HostCount, config.CacheLimit)}
	s.scratches.New = func() any { return new(scratch) }
	for server := range s.wake {
		s.wake[server] = make(chan struct{}, 1)
	}
	return s
}

// Start adds the Sender's goroutines to tasks. They run until ctx ends.
func (s *Sender) Start(ctx context.Context, tasks *sync.WaitGroup) {
	tasks.Go(func() { s.tick(ctx) })
	for server := range disperse.Servers {
		d := &dialler{sender: s, server: server}
		tasks.Go(func() { d.run(ctx) })
	}
}

// Do gives the Outbox one event, or asks it one question, and carries out the effects.
// The function must not wait for anything.
func (s *Sender) Do(event func(*outbound.Outbox)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	event(s.outbox)

	effects := s.outbox.TakeEffects()
	for _, settled := range effects.Settled {
		s.config.Listener.Settled(settled)
	}
	clear(effects.Settled)
	for _, putOff := range effects.PutOff {
		s.config.Listener.PutOff(putOff)
	}
	if effects.LoadChanged {
		s.load.Store(uint32(s.outbox.Load()))
	}
	if effects.Progressed {
		s.config.Listener.Progressed()
	}
	for server := range effects.Wake.All() {
		select {
		case s.wake[server] <- struct{}{}:
		default: // it has been woken already
		}
	}
}

// Load returns how much the servers would like larger batches, from 0 to 255.
func (s *Sender) Load() uint8 { return uint8(s.load.Load()) }

// ClusterChanged ends the connections that the newest cluster file makes stale.
func (s *Sender) ClusterChanged() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range s.connections {
		if c != nil {
			c.hangUpIfStale()
		}
	}
}

// tick ends the connections that have gone dead, with one timer for all ten.
func (s *Sender) tick(ctx context.Context) {
	for {
		sleep(ctx, outbound.TickEvery)
		if ctx.Err() != nil {
			return
		}
		s.Do(func(o *outbound.Outbox) {
			dead := o.Tick()
			for server := range dead.All() {
				s.connections[server].hangUp(errors.New("it has stopped answering"))
			}
		})
	}
}

// denied notes that a server refuses a host's identity, and tells the host once four do.
func (s *Sender) denied(server, host int, reason *wire.Error) {
	var believed bool
	s.Do(func(o *outbound.Outbox) { believed = o.Denied(server, host) })
	if believed {
		s.config.Hosts.Denied(host, reason)
	}
}

// sleep returns once d has passed or ctx has ended.
func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}
