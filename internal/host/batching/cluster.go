package batching

import (
	"context"
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// newestCluster, in the spool's folder, is a copy of the cluster file in force. Without it
// a restart with an older file, or one of another branch, would wrap key shares to retired
// keys again.
//
// A host that has learnt a newer file than it was given has a copy beside its receipts file too. Those
// receipts may be signed with keys that only that file has, and must prove a clean stop without the spool.
const newestCluster = "newest-cluster.json"

// cluster returns the cluster file in force.
func (e *Emitter) cluster() *trust.Cluster { return e.known.Load().Own }

func (e *Emitter) loadCluster() error {
	given, err := identity.LoadClusterFrom(e.config.Machine.Disk(), e.config.ClusterFile)
	if err != nil {
		return err
	}
	kept, _ := durable.ReadFile(e.config.FS, filepath.Join(e.config.Spool, newestCluster)) // a new spool has none
	e.keptCluster = sha256.Sum256(kept)
	e.givenCluster = given.Digest()
	known := e.withCopiesOfHosts(trust.Resume(given, kept))
	e.known.Store(&known)
	for _, other := range known.Others {
		identity.WarnOfOtherBranch(e.log, other, known.Own)
	}
	if !known.Agreement() {
		e.log.Warn("this cluster file is from before agreement, and nothing is saved until the servers have a later one: have the authority run 'shardwitness switch-to-agreement'")
	}
	return nil
}

func (e *Emitter) withCopiesOfHosts(known trust.Known) trust.Known {
	for _, dir := range e.config.Identities {
		file, err := durable.ReadFile(e.config.FS, filepath.Join(dir, newestCluster))
		if err != nil || known.Includes(sha256.Sum256(file)) {
			continue
		}
		if cluster, err := known.Parse(file); err == nil {
			known = known.With(cluster)
		}
	}
	return known
}

// learnNewestCluster comes before a run's first epoch. A checkpoint cannot be wrapped again (R6), and a server that
// has lost the key to which it is wrapped cannot open its key share. With four such servers the epoch cannot be saved (R52).
func (e *Emitter) learnNewestCluster(ctx context.Context) {
	for _, cluster := range e.sender.NewerClusterFiles(ctx) {
		before := e.known.Load()
		if before.Includes(cluster.Digest()) {
			continue
		}
		known := before.With(cluster)
		e.known.Store(&known)
		if known.Own == before.Own {
			identity.WarnOfOtherBranch(e.log, cluster, known.Own)
		} else {
			e.log.Info("using a newer cluster file", "version", cluster.Version)
		}
	}
}

// writeOwnClusterCopy comes before each writing of h's receipts file.
func (h *Host) writeOwnClusterCopy() error {
	cluster := h.e.cluster()
	if cluster.Digest() == h.e.givenCluster || cluster.Digest() == h.keptCluster {
		return nil
	}
	err := durable.WriteFile(h.e.config.FS, filepath.Join(h.identity.Dir, newestCluster), cluster.Marshal())
	if err == nil {
		h.keptCluster = cluster.Digest()
	}
	return err
}

// adopt takes in a signed cluster file. It comes into force only if it supersedes the
// one that is (R34).
func (e *Emitter) adopt(cluster *trust.Cluster) {
	e.mu.Lock()
	defer e.mu.Unlock()
	before := e.known.Load()
	if before.Includes(cluster.Digest()) {
		return
	}
	known := before.With(cluster)
	e.known.Store(&known)
	if known.Own == before.Own {
		e.tasks.Go(func() { identity.WarnOfOtherBranch(e.log, cluster, known.Own) })
		return
	}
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
	if !h.isSealing() || h.epoch.keys.Checkpoint.ClusterVersion >= clusterVersion {
		return
	}
	now := h.e.config.Now()
	h.epoch.ends = time.Time{} // if the turn is put off, the next entry brings it about, whatever the clock then says
	h.turn(now)
}

// keepCluster is writeClusterCopy for the tidier, which tries again in its next round.
func (e *Emitter) keepCluster() {
	if err := e.writeClusterCopy(); err != nil {
		e.log.Warn("the copy of the cluster file is out of date", "error", err)
	}
}

// writeClusterCopy writes the cluster file in force beside the spool, unless it is there already.
func (e *Emitter) writeClusterCopy() error {
	cluster := e.cluster()
	if cluster.Digest() == e.keptCluster {
		return nil
	}
	err := durable.WriteFile(e.config.FS, filepath.Join(e.config.Spool, newestCluster), cluster.Marshal())
	if err != nil {
		return fmt.Errorf("keeping a copy of the cluster file: %w", err)
	}
	e.keptCluster = cluster.Digest()
	return nil
}
