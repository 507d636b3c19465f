package store

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"path/filepath"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/store/frame"
)

// An Owner is the server that a file belongs to.
//
// All ten servers hold the same checkpoints and headers, and differ only in their shares.
// So if an operator restores the wrong backup, no comparison with the peers shows it, and
// the server would call itself ready without one share of its own. Every file therefore
// says whose it is. The store passes over the logs and segments of other owners, and never
// removes them, since they may be that owner's only copy.
type Owner struct {
	cluster uint64 // the first bytes of the cluster's ID
	server  int
}

// OwnerOf returns the owner that is a cluster's server with the given index. It stays the
// same when the server gets new keys.
func OwnerOf(cluster trust.ClusterID, server int) Owner {
	return Owner{cluster: binary.BigEndian.Uint64(cluster[:]), server: server}
}

// String returns the owner as it stands in the names of files.
func (o Owner) String() string { return fmt.Sprintf("%016x-server%d", o.cluster, o.server) }

// stamp stands for the owner within the files whose names are fixed.
func (o Owner) stamp() uint64 {
	sum := sha256.Sum256([]byte(o.String()))
	return binary.BigEndian.Uint64(sum[:])
}

// parseOwnName returns nil for a name that is not that of one of this store's files.
func (s *Store) parseOwnName(name string) (f *file, ext string) {
	f, ext = parseName(name)
	if f == nil || f.owner != s.opts.Owner {
		return nil, ext
	}
	return f, ext
}

// reportForeignFiles tells the operator, once for each other owner, that its logs or
// segments are here. They take room, and that owner may be missing them.
func (s *Store) reportForeignFiles() error {
	counts := map[Owner]int64{}
	var owners []Owner
	for _, dir := range []string{logDir, segmentDir} {
		names, err := s.fs.List(filepath.Join(s.dir, dir))
		if err != nil {
			return unlessMissing(err)
		}
		for _, name := range names {
			f, _ := parseName(name)
			if f == nil || f.owner == s.opts.Owner || s.reportedOwners[f.owner] {
				continue
			}
			if counts[f.owner] == 0 {
				owners = append(owners, f.owner)
			}
			counts[f.owner]++
		}
	}
	for _, owner := range owners {
		s.reportedOwners[owner] = true
		s.counts.damaged.Add(counts[owner])
		s.opts.Logger.Error("the store has files of another server, perhaps from the wrong backup: they are neither used nor deleted, "+
			"and this server refills from its peers; move away all that have the other's name in theirs",
			"folder", s.dir, "files", counts[owner], "other", owner.String(), "this", s.opts.Owner.String())
	}
	return nil
}

// setAsideIfForeign renames a small file that is sound, and another owner's. The cuts
// of another cluster would hide and delete the young epochs of a host with the same name.
func (s *Store) setAsideIfForeign(path string) (wasForeign bool, err error) {
	b, err := durable.ReadFile(s.fs, path)
	if isMissing(err) || isLoss(err) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	stamp := codec.NewReader(b).U64()
	_, _, size := frame.Parse(b, stamp)
	if size == 0 || stamp == s.opts.Owner.stamp() {
		return false, nil
	}
	aside := fmt.Sprintf("%s.foreign-%016x", path, stamp)
	s.opts.Logger.Warn("a file is another server's, and is being set aside", "file", path, "as", aside)
	return true, s.fs.Rename(path, aside)
}
