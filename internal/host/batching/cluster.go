package batching

import (
	"fmt"
	"path/filepath"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// newestCluster, in the spool's folder, is the newest cluster file that servers
// have shown. Without it a restart would wrap key shares to retired keys again.
const newestCluster = "newest-cluster.json"

func (e *Emitter) loadCluster() error {
	cluster, err := identity.LoadClusterFrom(e.config.Machine.Disk(), e.config.ClusterFile)
	if err != nil {
		return err
	}
	kept, err := durable.ReadFile(e.config.FS, filepath.Join(e.config.Spool, newestCluster))
	if err == nil {
		if newer := wire.Newer(cluster, kept); newer != nil {
			cluster = newer
		}
	}
	e.cluster.Store(cluster)
	return nil
}

// adopt switches to a cluster file that the authority has signed, if it is newer.
func (e *Emitter) adopt(cluster *trust.Cluster) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if !cluster.Supersedes(e.cluster.Load()) {
		return
	}
	e.cluster.Store(cluster)
	e.sender.ClusterChanged()
	e.tasks.Go(func() { e.follow(cluster) })
	e.untidy.raise()
}

// follow stops the hosts that a new cluster file revokes, and turns the epochs
// of the others, whose secrets may be wrapped to keys that it retires.
func (e *Emitter) follow(cluster *trust.Cluster) {
	e.log.Info("using a newer cluster file", "version", cluster.Version)
	for _, h := range e.hosts {
		if h.identity.Enrollment.IsRevoked(cluster) {
			h.stop(fmt.Errorf("%s: %w: it is %w", h.Name(), ErrDenied, trust.ErrRevoked))
		}
	}
	for _, h := range e.hosts {
		if e.running.Err() != nil {
			return
		}
		h.turnIfOlderThan(cluster.Version)
	}
}

func (h *Host) turnIfOlderThan(clusterVersion uint32) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.writable() != nil || h.epoch.keys.Checkpoint.ClusterVersion >= clusterVersion {
		return
	}
	now := h.e.config.Now()
	h.epoch.ends = now // if the turn is put off, the next entry brings it about
	h.turn(now)
}

// rereadCluster looks for a newer cluster file where the operator puts it.
func (e *Emitter) rereadCluster() {
	cluster, err := identity.UpdateCluster(e.cluster.Load(), e.config.Machine.Disk(), e.config.ClusterFile)
	if err == nil {
		e.adopt(cluster)
	}
}

// keepCluster writes the newest cluster file beside the spool, unless its version is the
// one that is kept there already. It returns the version that is kept afterwards.
func (e *Emitter) keepCluster(keptVersion uint32) uint32 {
	cluster := e.cluster.Load()
	if cluster.Version == keptVersion {
		return keptVersion
	}
	err := durable.WriteFile(e.config.FS, filepath.Join(e.config.Spool, newestCluster), cluster.Marshal())
	if err != nil {
		e.log.Warn("could not keep the newer cluster file", "error", err)
		return keptVersion
	}
	return cluster.Version
}
