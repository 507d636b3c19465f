package emitter

import (
	"context"
	"errors"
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
	if file, err := durable.ReadFile(e.config.fs, filepath.Join(e.config.Spool, newestCluster)); err == nil {
		if newer := wire.Newer(cluster, file); newer != nil {
			cluster = newer
		}
	}
	e.cluster.Store(cluster)
	return nil
}

// shown takes a cluster file from a server. An honest server shows each version
// once, and others may well have shown it first. One that shows more files than
// there have been new versions waits for each.
func (c *conn) shown(ctx context.Context, file []byte) error {
	e := c.e
	cluster, err := e.cluster.Load().Update(file)
	if err == nil {
		e.adopt(cluster)
	} else if !errors.Is(err, trust.ErrNotNewer) {
		return fmt.Errorf("%w: it shows a cluster file that the authority has not signed", errProtocol)
	}
	current := e.cluster.Load()
	c.wire.Limit = max(c.wire.Limit, usualFrame(current))
	c.filesShown++
	if c.filesShown > current.Version-c.firstVersion+1 { // the one in the Welcome may come again
		sleep(ctx, staleFileRest)
	}
	return nil
}

// adopt switches to a cluster file if it is newer, and reports whether it was.
func (e *Emitter) adopt(cluster *trust.Cluster) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	if !cluster.Supersedes(e.cluster.Load()) {
		return false
	}
	e.cluster.Store(cluster)
	for _, l := range e.links {
		if l.conn != nil {
			l.conn.dropIfStale(cluster)
		}
	}
	e.tasks.Go(func() { e.follow(cluster) })
	e.untidy.raise()
	return true
}

func (c *conn) dropIfStale(cluster *trust.Cluster) {
	if now := &cluster.Servers[c.server]; now.Address != c.peer.Address || now.Current() != c.peer.Current() {
		c.hangUp(errors.New("it has moved, or has new keys"))
	}
}

// follow stops the hosts that a new cluster file revokes, and turns the epochs
// of the others, whose secrets may be wrapped to keys that it retires.
func (e *Emitter) follow(cluster *trust.Cluster) {
	e.log.Info("using a newer cluster file", "version", cluster.Version)
	for _, h := range e.hosts {
		if cluster.IsRevoked(h.identity.Enrollment.Link) {
			h.stop(fmt.Errorf("%s: %w: it is %w", h.Name(), ErrDenied, trust.ErrRevoked))
		}
	}
	for _, h := range e.hosts {
		if e.running.Err() != nil {
			return
		}
		h.mu.Lock()
		if h.writable() == nil && h.epoch.Checkpoint.ClusterVersion < cluster.Version {
			h.epoch.ends = e.config.Now() // if the turn is put off, the next entry brings it about
			h.turn(h.epoch.ends)
		}
		h.mu.Unlock()
	}
}

// syncCluster looks for a newer cluster file where the operator puts it, and
// keeps a copy of one that came from a server. It returns the version on disk.
func (e *Emitter) syncCluster(kept uint32, look bool) uint32 {
	if look {
		if cluster, err := identity.UpdateCluster(e.cluster.Load(), e.config.Machine.Disk(), e.config.ClusterFile); err == nil {
			e.adopt(cluster)
		}
	}
	cluster := e.cluster.Load()
	if cluster.Version == kept {
		return kept
	}
	if err := durable.WriteFile(e.config.fs, filepath.Join(e.config.Spool, newestCluster), cluster.Marshal()); err != nil {
		e.log.Warn("could not keep the newer cluster file", "error", err)
		return kept
	}
	return cluster.Version
}
