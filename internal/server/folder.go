package server

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// Beside the store, the data folder says whose it is, and keeps the newest
// cluster file seen, so that an old file cannot undo a revocation.
const (
	ownerFile   = "owner" // the cluster's ID, the server's index, and the SHA-256 of both
	clusterCopy = "cluster.json"
)

// claimFolder locks the data folder, and settles who the server is.
func (s *Server) claimFolder() (err error) {
	dir := s.config.Data
	if err := s.fs.MkdirAll(dir); err != nil {
		return err
	}
	if s.lock, err = s.fs.Lock(dir); err != nil {
		return err
	}
	defer func() {
		if err != nil {
			s.lock.Close()
		}
	}()
	locked, err := s.fs.Stat(dir)
	if err != nil {
		return err
	}
	s.folder = folderCheck{locked: locked.Identity, sound: map[string]durable.Info{}}
	cluster := s.config.Cluster
	kept, _ := durable.ReadFile(s.fs, filepath.Join(dir, clusterCopy)) // peers pass it on again if it is lost
	if newer := wire.Newer(cluster, kept); newer != nil {
		s.log.Warn("using a newer cluster file than the one given", "given", cluster.Version, "newer", newer.Version)
		cluster = newer
	}
	s.cluster.Store(cluster)
	if s.index, s.key = placeIn(cluster, s.config.Identity); s.key == nil {
		return fmt.Errorf("version %d of the cluster file has no server with the keys in %s: check both paths, or have the authority add these keys", cluster.Version, s.config.Identity.Dir)
	}
	// A server with a full disk must still serve. checkFolder writes the file later.
	if err := s.checkOwner(cluster.ID()); err != nil && !errors.Is(err, syscall.ENOSPC) {
		return err
	}
	if !bytes.Equal(kept, cluster.Marshal()) {
		s.keepCluster(cluster)
	}
	return nil
}

// explainFullDisk says what to do about a start that has failed for lack of room. A store
// that exists starts with none, but its folders cannot be made without any.
func explainFullDisk(err error, dir string) error {
	if !errors.Is(err, syscall.ENOSPC) {
		return err
	}
	return fmt.Errorf("the disk is too full to set up the data folder %s: free some room on it, and start the server again: %w", dir, err)
}

func placeIn(cluster *trust.Cluster, id *identity.Identity) (int, ed25519.PrivateKey) {
	for _, g := range id.Keys {
		if i := cluster.IndexOf(trust.PublicKey(g.Sign)); i >= 0 {
			return i, g.Sign
		}
	}
	return 0, nil
}

func (s *Server) checkOwner(cluster trust.ClusterID) error {
	name, mine := filepath.Join(s.config.Data, ownerFile), append(cluster[:], byte(s.index))
	found, err := durable.ReadFile(s.fs, name)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if len(found) == len(mine)+sha256.Size && sha256.Sum256(found[:len(mine)]) == [sha256.Size]byte(found[len(mine):]) {
		switch {
		case !bytes.HasPrefix(found, cluster[:]):
			return fmt.Errorf("%s is the data folder of a server of another cluster: check --data and --cluster", s.config.Data)
		case !bytes.HasPrefix(found, mine):
			return fmt.Errorf("%s is the data folder of server %d, and this is server %d: check --data and --identity", s.config.Data, found[len(cluster)], s.index)
		}
		return nil
	}
	if err == nil {
		s.log.Warn("the data folder's owner file is damaged; writing it again", "file", name)
	}
	sum := sha256.Sum256(mine)
	return durable.WriteFile(s.fs, name, append(mine, sum[:]...))
}

func (s *Server) keepCluster(cluster *trust.Cluster) {
	if err := durable.WriteFile(s.fs, filepath.Join(s.config.Data, clusterCopy), cluster.Marshal()); err != nil {
		s.log.Warn("cannot keep a copy of the cluster file", "error", err)
	}
}

// adopt switches to a verified cluster file, if it is newer.
func (s *Server) adopt(cluster *trust.Cluster) {
	s.adopting.Lock()
	defer s.adopting.Unlock()
	if cluster == nil || !cluster.Supersedes(s.Cluster()) {
		return
	}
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

type fileWatch struct {
	modified time.Time
	size     int64
}

func (s *Server) reloadCluster(seen *fileWatch) {
	if s.config.ClusterFile == "" {
		return
	}
	info, err := os.Stat(s.config.ClusterFile)
	if err != nil || *seen == (fileWatch{info.ModTime(), info.Size()}) {
		return
	}
	*seen = fileWatch{info.ModTime(), info.Size()}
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

// unwrap opens this server's key share, with whichever of its keys it was
// wrapped to.
func (s *Server) unwrap(c *chain.Checkpoint) (share disperse.Secret, ticket chain.TicketKey, err error) {
	keys := s.config.Identity.Keys
	for i := len(keys) - 1; i >= 0; i-- {
		if share, ticket, err = c.Unwrap(s.index, keys[i].Unwrap); err == nil {
			break
		}
	}
	return share, ticket, err
}
