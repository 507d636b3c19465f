package relay

import (
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// cluster returns the cluster file in force. A relay keeps no copy of it: after a restart
// the servers show it again.
func (r *Relay) cluster() *trust.Cluster { return r.known.Load().Own }

// adopt takes in a signed cluster file. It comes into force only if it supersedes the
// one that is (R34).
func (r *Relay) adopt(cluster *trust.Cluster) {
	r.adopting.Lock()
	defer r.adopting.Unlock()
	before := r.known.Load()
	if before.Includes(cluster.Digest()) {
		return
	}
	known := before.With(cluster)
	r.known.Store(&known)
	if known.Own == before.Own {
		identity.WarnOfOtherBranch(r.log, cluster, known.Own)
		return
	}

	r.log.Info("new cluster file", "version", cluster.Version)
	r.fanout.ClusterChanged()
	select {
	case r.newerFile <- struct{}{}:
	default: // the one before has yet to be passed on, and this one will be in its place
	}
}

// passOnCluster sends the file in force to every host, and hangs up on those that it revokes.
func (r *Relay) passOnCluster() {
	cluster := r.cluster()
	r.trials.obey(cluster)
	for _, s := range r.sessions.all() {
		s.showCluster()
		if s.enrollment.IsRevoked(cluster) {
			s.meter.HangUp(trust.ErrRevoked)
		}
	}
}

// carrier is the relay as its fanout sees it.
type carrier struct{ relay *Relay }

func (c carrier) Known() trust.Known                { return *c.relay.known.Load() }
func (c carrier) Adopt(cluster *trust.Cluster)      { c.relay.adopt(cluster) }
func (c carrier) Credentials(int) *wire.Credentials { return c.relay.credentials }

// Denied does nothing. The server may not have the file that lists this relay yet, and the
// fanout has logged its reason.
func (c carrier) Denied(int, *wire.Error) {}
