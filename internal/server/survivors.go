package server

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"path/filepath"
	"sync/atomic"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/gate"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// sevenHaveTheirKeys reports whether a server that has lost its key to an epoch may sign a receipt all the same (R52).
// The epoch is wrapped to the keys of the given version. The survivors are the peers that the server has met since its loss.
//
// It takes seven survivors that have had no new keys since that version. Each can open its share from any copy of the
// checkpoint, so three liars leave four (P1). The cluster file alone would not do: while a lost site is rebuilt one
// server at a time, it still lists the keys of those that are destroyed.
func sevenHaveTheirKeys(cluster *trust.Cluster, version uint32, survivors disperse.Set) bool {
	return (survivors &^ cluster.RekeyedSince(version)).Len() >= disperse.Quorum
}

// survivorsFile, in the data folder, has that set, and then the SHA-256 of the server's own key and the set.
const survivorsFile = "survivors"

// survivors are the peers with which a server has had an echo link since it got its present key. Only one that has lost a key keeps them.
// To forget some is safe, and only makes its receipts weak until it meets them again.
type survivors struct {
	set     atomic.Uint32
	writing gate.Lock
}

func (v *survivors) load() disperse.Set { return disperse.Set(v.set.Load()) }

func (s *Server) formatSurvivors(set disperse.Set) []byte {
	key := trust.PublicKey(s.key)
	file := binary.BigEndian.AppendUint16(nil, uint16(set))
	sum := sha256.Sum256(append(key[:], file...))
	return append(file, sum[:]...)
}

// resumeSurvivors ignores a file that is damaged, or was written under another key.
func (s *Server) resumeSurvivors() {
	file, _ := durable.ReadFile(s.fs, filepath.Join(s.config.Data, survivorsFile))
	if len(file) < 2 {
		return
	}
	set := disperse.Set(binary.BigEndian.Uint16(file))
	if bytes.Equal(file, s.formatSurvivors(set)) {
		s.survivors.set.Store(uint32(set))
	}
}

// noteSurvivor is for a peer that has shown its signing key. No server starts without the unwrap key that goes with that.
func (s *Server) noteSurvivor(peer int) {
	if !s.lacksAKey || s.survivors.load().Has(peer) {
		return
	}
	s.survivors.writing.Lock()
	defer s.survivors.writing.Unlock()
	set := s.survivors.load().With(peer)
	s.survivors.set.Store(uint32(set))
	if err := durable.WriteFile(s.fs, filepath.Join(s.config.Data, survivorsFile), s.formatSurvivors(set)); err != nil {
		s.log.Warn("cannot write "+survivorsFile, "error", err)
	}
}
