package ledger

import (
	"sync"

	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// maxLinks take under 20 MB.
const maxLinks = 1 << 17

// links remembers what the batches follow that have been offered at missing positions.
//
// An index has only the last fingerprint of a span. So a host's earlier batches are put off until it has offered
// the last, and pass when it offers them again. A fingerprint covers the one before it, so nobody can add a false link.
type links struct {
	mu   sync.Mutex
	prev map[chain.Hash]chain.Hash
}

// add is only for a batch whose header the server has hashed itself. What it forgets, the hosts offer again.
func (l *links) add(batch *agree.Vote) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.prev == nil || len(l.prev) == maxLinks {
		l.prev = map[chain.Hash]chain.Hash{}
	}
	l.prev[batch.Fingerprint] = batch.Prev
}

// showIn reports whether the links show that a span has this very batch at its position.
func (l *links) showIn(span *chain.Span, batch *agree.Vote) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	fingerprint, isKnown := span.Tip, true
	for index := span.Indexes.Last; index > batch.Position.Index && isKnown; index-- {
		fingerprint, isKnown = l.prev[fingerprint]
	}
	return isKnown && fingerprint == batch.Fingerprint
}
