package fanout

import (
	"cmp"
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/machine"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file takes a carrier's connection through another server, while the link to a whole site is cut (R41).
//
// That helper only copies bytes, and TLS runs from end to end. So one that lies can only drop or
// delay them, and then the next has its turn.

var (
	errLinkIsCut  = errors.New("no machine of its site answers")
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

// watchSites hangs up on a site whose link is cut, as soon as that has stalled the saves. A connection's own pings take
// several seconds to show that, since they must not mistake a slow server for it. Each stall causes one look at most.
func (f *Fanout) watchSites(ctx context.Context) {
	var lookedInto time.Time // the last save before that stall
	for ctx.Err() == nil {
		wait := tickEvery
		var lastSave time.Time
		var direct disperse.Set
		f.do(func(d *dispatcher) {
			lastSave = d.lastSave
			direct = f.connectedDirectly()
			if d.stats.OpenOffers > 0 && !lastSave.Equal(lookedInto) {
				wait = time.Until(lastSave.Add(max(lookAtSitesAfter, savesInAStall*d.lastSaveTook)))
			}
		})
		if wait > 0 {
			sleep(ctx, min(wait, tickEvery))
			continue
		}
		lookedInto = lastSave
		f.hangUpOnSilentSites(ctx, direct)
	}
}

func (f *Fanout) hangUpOnSilentSites(ctx context.Context, direct disperse.Set) {
	patience := silentSitePatience
	f.do(func(*dispatcher) {
		for server := range (direct & f.connectedDirectly()).All() {
			patience = max(patience, silentSitePatience+f.sockets[server].dialTook)
		}
	})
	silent := wire.SilentServers(ctx, f.config.Machine, f.config.Carrier.Known().Own, direct, patience)
	if silent == direct {
		return // it is the carrier's own link, and nobody could help
	}
	f.do(func(*dispatcher) {
		for server := range (silent & f.connectedDirectly()).All() {
			f.sockets[server].hangUp(errLinkIsCut)
		}
	})
}

// needsDetour is asked after a direct call has failed.
func (d *dialler) needsDetour(failure error) (isNeeded bool) {
	f := d.fanout
	_, hasAnswered := errors.AsType[*wire.Error](failure)
	if hasAnswered || time.Now().Before(d.nextDetourAt) {
		return false
	}
	site := wire.SiteOf(f.config.Carrier.Known().Own, d.server)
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
	site := wire.SiteOf(f.config.Carrier.Known().Own, d.server)
	patience := firstDetourPatience
	var tried disperse.Set // each has one turn in a round, so a liar cannot take them all by being quick
	hasHelped := false     // one of those
	for ctx.Err() == nil {
		var helpers disperse.Set
		f.do(func(*dispatcher) { helpers = f.connectedDirectly() &^ site &^ tried })
		switch {
		case helpers == 0 && tried == 0:
			return
		case helpers == 0 && !hasHelped:
			d.detourPause = min(max(2*d.detourPause, shortestDetourPause), longestDetourPause)
			d.nextDetourAt = time.Now().Add(d.detourPause + f.config.DialSpread)
			return
		case helpers == 0:
			tried, hasHelped = 0, false
			continue
		}

		used, lasted, err := d.connectThrough(ctx, helpers, patience)
		switch {
		case errors.Is(err, errLinkIsBack):
			return
		case errors.Is(err, errSlowDetour):
			patience = min(2*patience, longestDetourPatience) // the helper may not be the cause
		}
		tried |= used
		hasHelped = hasHelped || lasted > redialLate
	}
}

// openThroughAny asks some helpers side by side, since those that are paused or cut off themselves take seconds
// to fail. It returns the one that was the first to get through, or all if none did.
func (d *dialler) openThroughAny(ctx context.Context, helpers disperse.Set, credentials *wire.Credentials) (first net.Conn, used disperse.Set, err error) {
	f := d.fanout
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	used = helpers
	var mu sync.Mutex
	var calling sync.WaitGroup
	for helper := range helpers.All() {
		calling.Go(func() {
			conn, failure := wire.OpenDetour(ctx, f.config.Machine, f.config.Carrier.Known().Own, helper, d.server, credentials, f.frameLimit())
			mu.Lock()
			defer mu.Unlock()
			switch {
			case first == nil && failure == nil:
				first, used, err = conn, disperse.Set(0).With(helper), nil
				stop()
			case first == nil:
				err = failure
			case failure == nil:
				conn.Close()
			}
		})
	}
	calling.Wait()
	return first, used, err
}

// connectThrough returns the helpers that have had their turn by it.
func (d *dialler) connectThrough(ctx context.Context, helpers disperse.Set, patience time.Duration) (used disperse.Set, lasted time.Duration, err error) {
	f := d.fanout
	credentials := f.config.Carrier.Credentials(d.server)
	used = helpers
	through := detour{Machine: f.config.Machine, open: func(ctx context.Context) (conn net.Conn, err error) {
		conn, used, err = d.openThroughAny(ctx, helpers, credentials)
		return conn, err
	}}

	ctx, end := context.WithCancelCause(ctx)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer end(nil)
	watcher.Go(func() { end(f.watchDetour(ctx, d.server, credentials, patience)) })
	lasted, err = d.connect(ctx, through, credentials)
	return used, lasted, cmp.Or(context.Cause(ctx), err)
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
