package server

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// Serve accepts connections until ctx ends, when it returns nil, or until the
// server cannot go on. The end of ctx also stops the server, which then only needs closing.
//
// It never stops accepting. Callers who waited in the kernel's queue would be served
// in the order in which they came, so an attacker could keep all others behind it.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	// A caller may be waiting for a commit, which on a full disk only a stop can end.
	defer context.AfterFunc(ctx, func() { s.stop(errClosed) })()
	ctx, cancel := context.WithCancel(ctx)
	var handlers sync.WaitGroup
	defer handlers.Wait()
	defer cancel()
	defer context.AfterFunc(s.ctx, cancel)()
	context.AfterFunc(ctx, func() { listener.Close() })

	for {
		raw, err := listener.Accept()
		if err != nil {
			if ctx.Err() != nil || errors.Is(err, net.ErrClosed) {
				return s.failure()
			}
			s.complain("cannot accept a connection; is the limit on open files too low?", "error", err)
			time.Sleep(100 * time.Millisecond)
			continue
		}
		tab := s.openTab(ctx, raw)
		handlers.Go(func() {
			defer tab.close()
			conn, who, err := wire.AcceptMetered(raw, s.credentials, tab, func(g wire.Greeting) error {
				return s.greet(tab, g)
			})
			if err != nil {
				s.counters.strangers.Add(1)
				s.log.Debug("handshake failed", "from", raw.RemoteAddr(), "error", err)
				return
			}
			s.handle(tab, conn, who)
		})
	}
}

// Handle serves one connection from Welcome on, and closes it.
func (s *Server) Handle(ctx context.Context, conn *wire.Conn, who *wire.Caller) {
	tab := s.openTab(ctx, conn)
	defer tab.close()
	defer context.AfterFunc(s.ctx, func() { tab.hangUp(errClosed) })()
	if err := conn.SetMeter(tab); err == nil {
		s.handle(tab, conn, who)
	}
}

// A tab is what one connection is charged on, from the moment that it is accepted.
// It is the connection's wire.Meter.
type tab struct {
	*budget.Connection
	// ctx ends when the connection is evicted, or the server stops.
	ctx    context.Context
	hangUp func(reason error)
}

func (s *Server) openTab(ctx context.Context, conn net.Conn) *tab {
	ctx, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(ctx, func() { conn.Close() })
	hangUp := func(reason error) {
		stop()
		cancel(reason)
		conn.Close() // at once, since the budget has given its file to another
	}
	return &tab{Connection: s.budget.Arrive(conn.RemoteAddr(), hangUp), ctx: ctx, hangUp: hangUp}
}

func (t *tab) close() {
	t.hangUp(net.ErrClosed)
	t.Close()
}

// PayAhead implements wire.Meter.
func (t *tab) PayAhead(reads, bytes int) error {
	return t.Spend(t.ctx, budget.Work(reads)*readWork+budget.Work(bytes))
}

// greet has a stranger pay for its handshake. One whose pass is bad is only treated
// as if it had shown none.
func (s *Server) greet(tab *tab, g wire.Greeting) error {
	var holder budget.Holder
	if g.Peer != nil {
		holder = s.holderOfPeerPass(g.Peer)
	} else if g.IsSealed() {
		worthChecking, err := tab.PayToShowPass(tab.ctx)
		if err != nil {
			return err
		}
		if worthChecking {
			holder = s.holderOfSealedPass(g)
		}
	}
	return tab.Greet(tab.ctx, holder)
}

// holderOfPeerPass checks a peer's pass without waiting in any line, since no crowd may
// keep a peer out. The pass is the same each time. Once it is known, forgeries in that
// peer's name cost a comparison, and not the check of a signature.
func (s *Server) holderOfPeerPass(pass *wire.Pass) budget.Holder {
	peer := s.Cluster().IndexOf(pass.Key)
	if peer < 0 {
		return budget.Holder{}
	}
	known := s.passes[peer].Load()
	isNewKey := known == nil || known.Key != pass.Key
	if isNewKey && pass.IsFor(trust.PublicKey(s.key)) {
		s.passes[peer].Store(pass)
		known = pass
	}
	if known == nil || *known != *pass {
		return budget.Holder{}
	}
	return budget.Holder{Class: budget.Peer, Key: pass.Key}
}

func (s *Server) holderOfSealedPass(g wire.Greeting) budget.Holder {
	mine := trust.PublicKey(s.key)
	for _, keys := range s.config.Identity.Keys {
		if trust.PublicKey(keys.Sign) != mine {
			continue
		}
		who, err := g.Open(mine, keys.Unwrap)
		if err != nil {
			break
		}
		if v, err := s.identify(who); err == nil {
			return budget.Holder{Class: v.class(), Key: v.key}
		}
	}
	return budget.Holder{}
}

// complain logs a warning that outsiders can bring about, but only one a second, or
// they could fill the operator's disk with them. The metrics count them all.
func (s *Server) complain(message string, args ...any) {
	if isFirstInItsSecond(&s.complained, s.uptime()) {
		s.log.Warn(message, args...)
	}
}

func isFirstInItsSecond(last *atomic.Int64, now time.Duration) bool {
	second := int64(now/time.Second) + 1
	return last.Swap(second) != second
}
