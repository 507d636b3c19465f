package replay

import (
	"crypto/sha256"
	"sync"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// commits remembers the signatures that have passed. One commit covers the parcels of all relays, so
// each of them shows it. To check it each time would take about as long as all else that a replay costs.
type commits [commitShards]commitShard

// A commitShard stays locked during a check, since the relays show the same commit at about the same time.
type commitShard struct {
	mu           sync.Mutex
	newer, older map[chain.Hash]bool
}

// counts is quorum.CommitCounts. It also reports whether a signature had to be checked.
func (c *commits) counts(cluster *trust.Cluster, commit *chain.Commit, root chain.Hash) (counts, wasChecked bool) {
	// The cluster file is part of the key, so that nothing passes from memory once its signer's key is retired.
	file := cluster.Digest()
	b := append(make([]byte, 0, 256), file[:]...)
	key := sha256.Sum256(commit.Append(append(b, root[:]...)))

	s := &c[int(key[0])%len(c)]
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.newer[key] || s.older[key] {
		return true, false
	}
	if !quorum.CommitCounts(cluster, commit, root) {
		return false, true
	}
	if s.newer == nil || len(s.newer) >= commitsKept/commitShards {
		s.newer, s.older = map[chain.Hash]bool{}, s.newer
	}
	s.newer[key] = true
	return true, true
}
