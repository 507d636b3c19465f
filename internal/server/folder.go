package server

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/orders"
)

// ownerFile says whose the data folder is: it has the cluster's ID, the server's index, and the SHA-256 of both.
const ownerFile = "owner"

// claimFolder locks the data folder, and settles who the server is.
func (s *Server) claimFolder() error {
	if err := s.fs.MkdirAll(s.config.Data); err != nil {
		return err
	}
	lock, err := s.fs.Lock(s.config.Data)
	if err != nil {
		return err
	}
	if err := s.readFolder(); err != nil {
		lock.Close()
		return err
	}
	s.lock = lock
	return nil
}

// readFolder reads the orders, finds the server's place in the newest cluster file,
// and checks that the folder is that server's.
func (s *Server) readFolder() error {
	dir := s.config.Data
	locked, err := s.fs.Stat(dir)
	if err != nil {
		return err
	}
	s.folder = folderCheck{locked: locked.Identity}
	s.orders = orders.Open(s.fs, dir, s.config.Cluster, s.log)
	cluster := s.Cluster()

	s.index, s.key = placeIn(cluster, s.config.Identity)
	if s.key == nil {
		return fmt.Errorf("version %d of the cluster file has no server with the keys in %s: check both paths, take in its newer keys with 'shardwitness keygen server --add-keys', or have the authority add these keys", cluster.Version, s.config.Identity.Dir)
	}
	if s.lacksAKeyFrom(cluster.Version) {
		return fmt.Errorf("the keys in %s are damaged: they lack the unwrap key that the cluster file lists for server %d, so it could take no write: restore them from a backup, or re-key the server", s.config.Identity.Dir, s.index)
	}
	// A server with a full disk must still serve. checkFolder writes the file later.
	err = s.checkOwner(cluster.ID())
	if err != nil && !durable.IsFull(err) {
		return err
	}
	s.warnOfFolder(s.orders.RestoreFiles())
	return nil
}

// explainFullDisk says what to do about a start that has failed for lack of room. A store
// that exists starts with none, but its folders cannot be made without any.
func explainFullDisk(err error, dir string) error {
	if !durable.IsFull(err) {
		return err
	}
	return fmt.Errorf("the disk is too full to set up the data folder %s: free some room on it, and start the server again: %w", dir, err)
}

// placeIn returns the server that has one of an identity's keys, and that key, or else nil.
func placeIn(cluster *trust.Cluster, id *identity.Identity) (int, ed25519.PrivateKey) {
	for _, keys := range id.Keys {
		if index := cluster.IndexOf(trust.PublicKey(keys.Sign)); index >= 0 {
			return index, keys.Sign
		}
	}
	return 0, nil
}

// checkOwner fails if the owner file names another server. It writes one that is missing or damaged.
func (s *Server) checkOwner(cluster trust.ClusterID) error {
	name := filepath.Join(s.config.Data, ownerFile)
	found, err := durable.ReadFile(s.fs, name)
	isMissing := errors.Is(err, fs.ErrNotExist)
	if err != nil && !isMissing {
		return err
	}
	theirCluster, theirIndex, isSound := parseOwner(found)
	if !isSound {
		if !isMissing {
			s.log.Warn("the data folder's owner file is damaged; writing it again", "file", name)
		}
		return durable.WriteFile(s.fs, name, formatOwner(cluster, s.index))
	}
	if theirCluster != cluster {
		return fmt.Errorf("%s is the data folder of a server of another cluster: check --data and --cluster", s.config.Data)
	}
	if theirIndex != s.index {
		return fmt.Errorf("%s is the data folder of server %d, and this is server %d: check --data and --identity", s.config.Data, theirIndex, s.index)
	}
	return nil
}

func formatOwner(cluster trust.ClusterID, index int) []byte {
	owner := append(cluster[:], byte(index))
	sum := sha256.Sum256(owner)
	return append(owner, sum[:]...)
}

func parseOwner(file []byte) (cluster trust.ClusterID, index int, isSound bool) {
	if len(file) <= len(cluster) {
		return cluster, 0, false
	}
	copy(cluster[:], file)
	index = int(file[len(cluster)])
	return cluster, index, bytes.Equal(file, formatOwner(cluster, index))
}
