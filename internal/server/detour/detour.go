// Package detour takes a server's calls through a third site while the link to their own site is cut.
//
// A helper in the third site only copies bytes. TLS runs from end to end, with the keys of the cluster file. So a
// helper that lies can do only what the network can: it can drop or delay echoes, and can neither read nor forge one.
package detour

import (
	"context"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/internal/machine"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A Router is a machine for a server's calls to its peers.
type Router struct {
	machine.Machine // the direct way

	index       int
	cluster     func() *trust.Cluster
	credentials *wire.Credentials
	log         *slog.Logger

	mu      sync.Mutex
	detours map[string]*detour // by the site that is cut off
	heard   disperse.Set       // the peers whose echoes came at the last review
	ways    map[string]way     // by site

	began      time.Time
	silentFrom [disperse.Servers]atomic.Int64 // after began, unless the peer speaks again
}

// A way is one spell of calling a site directly, or of calling it through others.
type way struct {
	lasts context.Context
	end   context.CancelFunc
}

// A detour is one spell of calling a site through others.
type detour struct {
	lasts context.Context
	end   context.CancelFunc
	// lost has the servers for whose sake it began. It ends once one of those can be reached directly.
	lost disperse.Set
	// calls counts those to each server. The helpers take turns, so a liar spoils only some.
	calls [disperse.Servers]int
}

// NewRouter returns the Router of one server, which makes all calls directly until it is run.
func NewRouter(direct machine.Machine, index int, cluster func() *trust.Cluster, credentials *wire.Credentials, log *slog.Logger) *Router {
	return &Router{Machine: direct, index: index, cluster: cluster, credentials: credentials, log: log, detours: map[string]*detour{}, ways: map[string]way{}, began: time.Now()}
}

// Dial calls an address through a helper if it is a server's whose site is cut off, and otherwise directly.
func (r *Router) Dial(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
	cluster := r.cluster()
	for peer, server := range cluster.Servers {
		if server.Address != address {
			continue
		}
		if helper, lasts := r.nextHelper(cluster, peer); lasts != nil {
			return r.dialThrough(ctx, cluster, helper, peer, lasts)
		}
	}
	return r.Machine.Dial(ctx, dialer, address)
}

// IsDetoured reports whether a peer is called through a third site.
func (r *Router) IsDetoured(peer int) bool {
	site := r.cluster().Servers[peer].Site
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.detours[site] != nil
}

// OnPresentWay returns a context that also ends once a detour to a peer's site begins or ends.
// A call on a link that is cut would otherwise wait for its timeout.
func (r *Router) OnPresentWay(ctx context.Context, peer int) (context.Context, context.CancelFunc) {
	site := r.cluster().Servers[peer].Site
	r.mu.Lock()
	defer r.mu.Unlock()
	w, isKnown := r.ways[site]
	if !isKnown {
		w.lasts, w.end = context.WithCancel(context.Background())
		r.ways[site] = w
	}
	ctx, end := context.WithCancel(ctx)
	forget := context.AfterFunc(w.lasts, end)
	return ctx, func() {
		forget()
		end()
	}
}

// NoteHeard is for each frame of a peer's echoes. It sends at least one a second.
func (r *Router) NoteHeard(peer int) {
	r.silentFrom[peer].Store(int64(time.Since(r.began) + silentAfter))
}

// lookAtPeers returns those that have lately spoken, and how long it is at least until one of them has fallen silent.
func (r *Router) lookAtPeers(cluster *trust.Cluster) (heard disperse.Set, nextLook time.Duration) {
	nextLook = reviewEvery
	for peer := range cluster.Servers {
		if wait := time.Duration(r.silentFrom[peer].Load()) - time.Since(r.began); wait > 0 {
			heard = heard.With(peer)
			nextLook = min(nextLook, wait+fallSilentWithin)
		}
	}
	return heard, nextLook
}

// nextHelper returns a nil context if the peer is called directly.
func (r *Router) nextHelper(cluster *trust.Cluster, peer int) (helper int, lasts context.Context) {
	site := cluster.Servers[peer].Site
	r.mu.Lock()
	defer r.mu.Unlock()
	candidates := r.helpersFor(cluster, site)
	if candidates&r.heard != 0 {
		candidates &= r.heard // a call through one that is paused would take seconds
	}
	helpers := slices.Collect(candidates.All())
	d := r.detours[site]
	if d == nil || len(helpers) == 0 {
		return 0, nil
	}
	d.calls[peer]++
	return helpers[(r.index+peer+d.calls[peer])%len(helpers)], d.lasts
}

func serversIn(cluster *trust.Cluster, site string) (servers disperse.Set) {
	for i := range cluster.Servers {
		if cluster.Servers[i].Site == site {
			servers = servers.With(i)
		}
	}
	return servers
}

func (r *Router) helpersFor(cluster *trust.Cluster, site string) disperse.Set {
	return disperse.Everyone &^ serversIn(cluster, site) &^ serversIn(cluster, cluster.Servers[r.index].Site)
}

func (r *Router) dialThrough(ctx context.Context, cluster *trust.Cluster, helper, peer int, lasts context.Context) (net.Conn, error) {
	conn, err := wire.OpenDetour(ctx, r.Machine, cluster, helper, peer, r.credentials, wire.MaxWelcome)
	if err != nil {
		return nil, err
	}
	return tunnel{Conn: conn, forget: context.AfterFunc(lasts, func() { conn.Close() })}, nil
}

// A tunnel is a call through a helper. It is hung up when its detour ends.
type tunnel struct {
	net.Conn
	forget func() bool
}

func (t tunnel) Close() error {
	t.forget()
	return t.Conn.Close()
}

// Run begins and ends detours, until ctx ends. The client calls through r, and hears returns the peers whose echoes count.
func (r *Router) Run(ctx context.Context, client *wire.Client, hears func() disperse.Set) {
	reviewedAt := map[string]time.Time{}
	for {
		_, nextLook := r.lookAtPeers(r.cluster())
		select {
		case <-ctx.Done():
			return
		case <-time.After(nextLook):
		}
		now := time.Now()
		cluster := r.cluster()
		heard, _ := r.lookAtPeers(cluster)
		r.setHeard(heard)
		for peer, server := range cluster.Servers {
			far := serversIn(cluster, server.Site)
			lost := r.lostOf(server.Site, far, heard)
			if lost == 0 || now.Sub(reviewedAt[server.Site]) < reviewEvery {
				continue
			}
			reviewedAt[server.Site] = now
			helpers := r.helpersFor(cluster, server.Site) & heard
			hasBeenSilentForLong := hears()&far == 0 || r.IsDetoured(peer)
			isCut := anyHears(ctx, client, helpers, lost) && r.isCutOff(ctx, cluster, lost, hasBeenSilentForLong)
			if isCut != r.IsDetoured(peer) {
				r.setDetour(ctx, server.Site, isCut, lost)
				client.DropIdle()
				r.endWay(server.Site)
			}
		}
	}
}

// lostOf returns those of a site's servers that may be cut off. A link can fail for only some connections, so the site
// need not be wholly silent. But such a part counts only while no save is possible without it, or
// a liar could keep its site on a detour by taking no calls.
func (r *Router) lostOf(site string, far, heard disperse.Set) disperse.Set {
	r.mu.Lock()
	defer r.mu.Unlock()
	lost := far &^ heard
	d := r.detours[site]
	if d != nil {
		lost = d.lost
	}
	isNeeded := (heard &^ lost).With(r.index).Len() < disperse.Quorum
	switch {
	case far.Has(r.index):
		return 0
	case isNeeded:
		return lost
	case lost == far || d != nil:
		return far
	}
	return 0
}

// isCutOff judges the direct way to a site. A short silence and a slow handshake may both come from
// an overload, which a detour would make worse. So at first only the silence of the site's machines counts.
func (r *Router) isCutOff(ctx context.Context, cluster *trust.Cluster, far disperse.Set, hasBeenSilentForLong bool) bool {
	if hasBeenSilentForLong {
		return !r.reachesDirectly(ctx, cluster, far)
	}
	return wire.SilentServers(ctx, r.Machine, cluster, far, silentSitePatience) != 0
}

func (r *Router) endWay(site string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if w, isKnown := r.ways[site]; isKnown {
		w.end()
		delete(r.ways, site)
	}
}

func (r *Router) setHeard(peers disperse.Set) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.heard = peers
}

func (r *Router) setDetour(ctx context.Context, site string, isCut bool, lost disperse.Set) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if d := r.detours[site]; d != nil {
		r.log.Info("no longer calling a site through a third one", "site", site)
		d.end()
		delete(r.detours, site)
	}
	if isCut {
		r.log.Warn("the link to a site is cut, so calls to it go through a third one", "site", site)
		d := &detour{lost: lost}
		d.lasts, d.end = context.WithCancel(ctx)
		r.detours[site] = d
	}
}

// anyHears reports whether some helper says that it hears one of the far servers. A site that is down needs no detour.
func anyHears(ctx context.Context, client *wire.Client, helpers, far disperse.Set) bool {
	return isTrueOfAny(ctx, helpers, func(ctx context.Context, helper int) bool {
		var voting wire.Voting
		err := client.AskOne(ctx, helper, &wire.AskVoting{}, &voting)
		return err == nil && voting.Hears&far != 0
	})
}

func (r *Router) reachesDirectly(ctx context.Context, cluster *trust.Cluster, far disperse.Set) bool {
	return isTrueOfAny(ctx, far, func(ctx context.Context, peer int) bool {
		conn, _, err := wire.DialWithLimit(ctx, r.Machine, cluster, peer, r.credentials, wire.MaxWelcome)
		if err != nil {
			return false
		}
		conn.Close()
		return true
	})
}

// isTrueOfAny tries some servers side by side, for a short time.
func isTrueOfAny(ctx context.Context, servers disperse.Set, isTrue func(context.Context, int) bool) bool {
	ctx, stop := context.WithTimeout(ctx, probePatience)
	defer stop()
	var isFound atomic.Bool
	var trying sync.WaitGroup
	for server := range servers.All() {
		trying.Go(func() {
			if isTrue(ctx, server) {
				isFound.Store(true)
				stop()
			}
		})
	}
	trying.Wait()
	return isFound.Load()
}
