package server

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// adopt switches to a verified cluster file, if it is newer and keeps the revocations and
// purges that are in force. It does nothing for nil.
func (s *Server) adopt(cluster *trust.Cluster) {
	s.adopting.Lock()
	defer s.adopting.Unlock()
	if cluster == nil || !cluster.Supersedes(s.Cluster()) {
		return
	}
	if cluster.Forgets(s.Cluster()) > 0 {
		s.warnOfForgetfulFile(cluster, s.Cluster())
		return
	}
	// The copy is written first, so that a crash does not undo a revocation that was in force.
	s.keepCluster(cluster)
	previous := s.cluster.Swap(cluster)
	s.setPolicy(previous, cluster)
	s.repairer.Adopt(cluster)
	s.log.Info("new cluster file", "version", cluster.Version)
	if cluster.IndexOf(trust.PublicKey(s.key)) != s.index {
		s.fail(fmt.Errorf("version %d of the cluster file retires this server's keys: start it again with the new ones", cluster.Version))
	}
	s.applyToConnections(cluster)
}

// warnOfForgetfulFile logs once for each version, since any caller can send the file again.
// The caller holds s.adopting, or is opening the server.
func (s *Server) warnOfForgetfulFile(refused, inForce *trust.Cluster) {
	if refused.Version <= s.refusedVersion {
		return
	}
	s.refusedVersion = refused.Version
	s.log.Error("refusing a cluster file that lacks a revocation or a purge: was the authority restored from an old backup?",
		"version", refused.Version, "in_force", inForce.Version)
}

// keepCluster writes the data folder's copy. If that fails, checkFolder tries again.
func (s *Server) keepCluster(cluster *trust.Cluster) {
	err := durable.WriteFile(s.fs, filepath.Join(s.config.Data, clusterCopy), cluster.Marshal())
	if err != nil {
		s.log.Warn("cannot keep a copy of the cluster file", "error", err)
	}
}

// A fileWatch is how the operator's cluster file looked when it was last read.
type fileWatch struct {
	modified time.Time
	size     int64
}

// reloadCluster adopts the operator's cluster file, if that has changed and is newer.
func (s *Server) reloadCluster(seen *fileWatch) {
	if s.config.ClusterFile == "" {
		return
	}
	info, err := os.Stat(s.config.ClusterFile)
	if err != nil {
		return
	}
	found := fileWatch{modified: info.ModTime(), size: info.Size()}
	if found == *seen {
		return
	}
	*seen = found

	cluster, err := identity.UpdateCluster(s.Cluster(), s.config.Machine.Disk(), s.config.ClusterFile)
	if errors.Is(err, trust.ErrNotNewer) {
		return
	}
	if err != nil {
		s.log.Warn("ignoring the changed cluster file", "error", err)
		return
	}
	s.adopt(cluster)
}
