package fanout

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/machine"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file takes a host's connection through another server, while the link to a whole site is cut (R41).
//
// That helper only copies bytes, and TLS runs from end to end. So one that lies can only drop or
// delay them, and then the next has its turn.

var (
	errLinkIsBack = errors.New("the direct way works again")
	errSlowDetour = errors.New("its answers come late through another server")
)

// A detour is a machine whose calls go to one server, through a helper.
type detour struct {
	machine.Machine
	open func(context.Context) (net.Conn, error)
}

func (d detour) Dial(ctx context.Context, _ *net.Dialer, _ string) (net.Conn, error) {
	return d.open(ctx)
}

// needsDetour is asked after a direct call has failed.
func (d *dialler) needsDetour(failure error) (isNeeded bool) {
	f := d.fanout
	_, hasAnswered := errors.AsType[*wire.Error](failure)
	if !f.config.MayDetour || hasAnswered || time.Now().Before(d.nextDetourAt) {
		return false
	}
	servers := f.config.Carrier.Known().Own.Servers
	var site disperse.Set
	for i := range servers {
		if servers[i].Site == servers[d.server].Site {
			site = site.With(i)
		}
	}
	f.do(func(state *dispatcher) {
		isCutOff := f.connectedDirectly()&site == 0
		hasStalled := state.stats.OpenOffers > 0 && time.Since(state.lastSave) > detourAfter+f.config.DialSpread
		isSiteUp := state.stats.Connected&site != 0
		isNeeded = isCutOff && (hasStalled || isSiteUp)
	})
	return isNeeded
}

// connectedDirectly returns the servers that can be helpers. The caller holds f.mu.
func (f *Fanout) connectedDirectly() (servers disperse.Set) {
	for server, s := range f.sockets {
		if s != nil && !s.isDetoured {
			servers = servers.With(server)
		}
	}
	return servers
}

// useDetours connects through one helper after another, until the direct way works or all have failed.
// A site that is down looks like one that is cut off, so the pause after that doubles.
func (d *dialler) useDetours(ctx context.Context) {
	f := d.fanout
	patience := firstDetourPatience
	failures := 0
	for turn := rand.N(1 << 16); ctx.Err() == nil; turn++ {
		var helpers []int
		f.do(func(*dispatcher) { helpers = slices.Collect(f.connectedDirectly().All()) })
		if len(helpers) == 0 {
			return
		}
		if failures >= len(helpers) {
			d.detourPause = min(max(2*d.detourPause, shortestDetourPause), longestDetourPause)
			d.nextDetourAt = time.Now().Add(d.detourPause + f.config.DialSpread)
			return
		}

		lasted, err := d.connectThrough(ctx, helpers[turn%len(helpers)], patience)
		switch {
		case errors.Is(err, errLinkIsBack):
			return
		case errors.Is(err, errSlowDetour):
			patience = min(2*patience, longestDetourPatience) // the helper may not be the cause
		}
		failures++
		if lasted > redialLate {
			failures = 0
		}
	}
}

func (d *dialler) connectThrough(ctx context.Context, helper int, patience time.Duration) (lasted time.Duration, err error) {
	f := d.fanout
	cluster := f.config.Carrier.Known().Own
	credentials := f.config.Carrier.Credentials(d.server)
	through := detour{Machine: f.config.Machine, open: func(ctx context.Context) (net.Conn, error) {
		return wire.OpenDetour(ctx, f.config.Machine, cluster, helper, d.server, credentials, f.frameLimit())
	}}

	ctx, end := context.WithCancelCause(ctx)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer end(nil)
	watcher.Go(func() { end(f.watchDetour(ctx, d.server, credentials, patience)) })
	lasted, err = d.connect(ctx, through, credentials)
	return lasted, cmp.Or(context.Cause(ctx), err)
}

// watchDetour returns why a detour should end.
func (f *Fanout) watchDetour(ctx context.Context, server int, credentials *wire.Credentials, patience time.Duration) error {
	began := time.Now()
	for ctx.Err() == nil {
		if f.reachesDirectly(ctx, server, credentials) {
			return errLinkIsBack
		}
		var owedFor time.Duration
		f.do(func(state *dispatcher) { owedFor = state.longestOwedBy(server, time.Now()) })
		if min(owedFor, time.Since(began)) > patience {
			return errSlowDetour
		}
		sleep(ctx, reviewDetourEvery)
	}
	return nil
}

func (f *Fanout) reachesDirectly(ctx context.Context, server int, credentials *wire.Credentials) bool {
	ctx, stop := context.WithTimeout(ctx, directWayPatience)
	defer stop()
	conn, _, err := wire.DialWithLimit(ctx, f.config.Machine, f.config.Carrier.Known().Own, server, credentials, f.frameLimit())
	if err != nil {
		return false
	}
	conn.Close()
	return true
}

// longestOwedBy returns the age of the oldest open offer that a server has not signed for.
func (d *dispatcher) longestOwedBy(server int, now time.Time) (longest time.Duration) {
	for place := d.streams.Front(); place != nil; place = place.Next() {
		for _, r := range place.Value.(*stream).open {
			if r.kind == offering && r.isOwedTo(server) {
				longest = max(longest, now.Sub(r.cameAt))
				break
			}
		}
	}
	return longest
}
