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
}

// A detour is one spell of calling a site through others.
type detour struct {
	lasts context.Context
	end   context.CancelFunc
	// calls counts those to each server. The helpers take turns, so a liar spoils only some.
	calls [disperse.Servers]int
}

// NewRouter returns the Router of one server, which makes all calls directly until it is run.
func NewRouter(direct machine.Machine, index int, cluster func() *trust.Cluster, credentials *wire.Credentials, log *slog.Logger) *Router {
	return &Router{Machine: direct, index: index, cluster: cluster, credentials: credentials, log: log, detours: map[string]*detour{}}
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

// Run begins and ends detours, until ctx ends. The client calls through r, and hears returns the peers whose echoes come.
func (r *Router) Run(ctx context.Context, client *wire.Client, hears func() disperse.Set) {
	reviews := time.NewTicker(reviewEvery)
	defer reviews.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-reviews.C:
		}
		r.setHeard(hears())
		cluster := r.cluster()
		reviewed := serversIn(cluster, cluster.Servers[r.index].Site)
		for peer, server := range cluster.Servers {
			far := serversIn(cluster, server.Site)
			isInDoubt := !reviewed.Has(peer) && (hears()&far == 0 || r.IsDetoured(peer))
			reviewed |= far
			if !isInDoubt {
				continue
			}
			helpers := r.helpersFor(cluster, server.Site) & hears()
			isCut := anyHears(ctx, client, helpers, far) && !r.reachesDirectly(ctx, cluster, far)
			if isCut != r.IsDetoured(peer) {
				r.setDetour(ctx, server.Site, isCut)
				client.DropIdle()
			}
		}
	}
}

func (r *Router) setHeard(peers disperse.Set) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.heard = peers
}

func (r *Router) setDetour(ctx context.Context, site string, isCut bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if d := r.detours[site]; d != nil {
		r.log.Info("no longer calling a site through a third one", "site", site)
		d.end()
		delete(r.detours, site)
	}
	if isCut {
		r.log.Warn("the link to a site is cut, so calls to it go through a third one", "site", site)
		d := new(detour)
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
			}
		})
	}
	trying.Wait()
	return isFound.Load()
}
