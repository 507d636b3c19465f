package ledger

import (
	"sync"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// This file finds the checkpoints whose echoes the server has missed, as it has after an absence or a lag.
//
// Each peer echoes a checkpoint before any batch of its epoch. So once a batch is agreed, no more echoes of its checkpoint
// are to be expected. Until the peers have been asked about that, the server stores nothing of the host.

type missedCheckpoints struct {
	mu      sync.Mutex
	ballots []Ballot
}

// noteMissedCheckpoint is for an agreed batch whose checkpoint is not stored.
func (s *StreamState) noteMissedCheckpoint(checkpoint *chain.Hash, epoch uint32) {
	for _, b := range s.ballots[placeOf(s.ballots, chain.Position{Epoch: epoch}):] {
		if !b.vote.IsForCheckpoint() {
			return
		}
		if b.vote.Checkpoint == *checkpoint && b.has(isWaiting|isSynced) && !b.has(isMissed) {
			b.set(isMissed)
			missed := &s.ledger.missed
			missed.mu.Lock()
			missed.ballots = append(missed.ballots, s.handleOf(b))
			missed.mu.Unlock()
		}
	}
}

// TakeMissedCheckpoints returns the checkpoints that agreed batches have begun to wait for since the last call. Each comes once.
func (l *Ledger) TakeMissedCheckpoints() []Ballot {
	l.missed.mu.Lock()
	defer l.missed.mu.Unlock()
	taken := l.missed.ballots
	l.missed.ballots = nil
	return taken
}
