package server

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// adopt takes in a signed cluster file. It comes into force only if it supersedes the
// one that is (R34).
func (s *Server) adopt(cluster *trust.Cluster) {
	s.adopting.Lock()
	defer s.adopting.Unlock()
	if s.Known().Includes(cluster.Digest()) {
		return
	}
	defer s.notePurgesOfWhatIsHeld()
	previous := s.Cluster()
	known := s.Known().With(cluster)
	if known.Own == previous {
		s.keepOtherBranches(known.Others)
		s.known.Store(&known)
		s.warnOfOtherBranch(cluster)
		return
	}
	// The copy is written first, so that a crash does not undo a revocation that was in force.
	s.keepCluster(cluster)
	s.repairer.OutdatePeersFiles() // it may release a hold, of which a peer has the quiet successor
	s.known.Store(&known)
	s.carryOutPurges(s.purgesUnder(previous), cluster)
	s.repairer.Adopt(cluster)
	s.link.Adopt(cluster)
	s.log.Info("new cluster file", "version", cluster.Version)
	if cluster.IndexOf(trust.PublicKey(s.key)) != s.index {
		s.fail(fmt.Errorf("version %d of the cluster file retires this server's keys: start it again with the new ones", cluster.Version))
	}
	s.applyToConnections(cluster)
}

func (s *Server) warnOfOtherBranch(other *trust.Cluster) {
	inForce := s.Cluster()
	s.log.Error("refusing a cluster file of another branch: was the authority restored from an old backup?",
		"version", other.Version, "digest", other.Digest().Short(),
		"version_in_force", inForce.Version, "digest_in_force", inForce.Digest().Short())
}

// keepCluster writes the data folder's copy. If that fails, checkFolder tries again.
func (s *Server) keepCluster(cluster *trust.Cluster) {
	err := durable.WriteFile(s.fs, filepath.Join(s.config.Data, clusterCopy), cluster.Marshal())
	if err != nil {
		s.folder.hasFailedToKeep.Store(true)
		s.log.Warn("cannot keep a copy of the cluster file", "error", err)
	}
}

// keepOtherBranches is keepCluster for the files of other branches, whose revocations count too (R34).
// No peer would show them again. Those that a join has included are passed over at the next start.
func (s *Server) keepOtherBranches(others []*trust.Cluster) {
	err := durable.WriteFile(s.fs, filepath.Join(s.config.Data, otherBranches), encodeBranches(others))
	if err != nil {
		s.folder.hasFailedToKeep.Store(true)
		s.log.Warn("cannot keep the cluster files of other branches", "error", err)
	}
}

func encodeBranches(others []*trust.Cluster) (file []byte) {
	for _, other := range others {
		file = codec.Bytes(file, other.Marshal())
	}
	return file
}

// withKeptBranches adds the signed files among what keepOtherBranches has written. None of
// them comes into force: they were refused once, and the copy that showed why may be lost.
func withKeptBranches(known trust.Known, kept []byte) trust.Known {
	r := codec.NewReader(kept)
	for r.Len() > 0 && r.Err() == nil {
		other, err := known.Parse(r.Bytes(len(kept)))
		if err == nil {
			known.Others = append(known.Others, other)
		}
	}
	return known
}

// A fileWatch is how the operator's cluster file looked when it was last read.
type fileWatch struct {
	modified time.Time
	size     int64
}

// reloadCluster takes in the operator's cluster file, if that has changed.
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

	cluster, err := identity.RereadCluster(s.Known(), s.config.Machine.Disk(), s.config.ClusterFile)
	if errors.Is(err, trust.ErrNotNewer) {
		return
	}
	if err != nil {
		s.log.Warn("ignoring the changed cluster file", "error", err)
		return
	}
	s.adopt(cluster)
}
