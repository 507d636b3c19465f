package ledger

import (
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// ErrStopped refuses a life for which the server has an order of retirement (R50).
var ErrStopped = &wire.Error{Code: wire.CodeDenied, Text: "the authority has retired this life: run 'shardwitness setup host --new-keys', and have the registrar reinstall the host"}

// Stop refuses all offers of a life from now on, also those that are waiting, and those under a checkpoint
// that was accepted before. It need not outlast a restart, since the server accepts no more such checkpoints.
// Repair goes on.
func (l *Ledger) Stop(life chain.Stream) {
	s := l.Stream(life)
	s.mu.Lock()
	defer s.unlock()
	s.isStopped = true
}

// VotedFor returns the enrollment of a checkpoint for which the server has an open vote in a life, or zero.
func (l *Ledger) VotedFor(life chain.Stream) trust.Digest {
	s := l.find(life)
	if s == nil {
		return trust.Digest{}
	}
	s.mu.Lock()
	defer s.unlock()
	for _, b := range s.ballots {
		if b.isVote() && b.vote.IsForCheckpoint() {
			return b.vote.Enrollment()
		}
	}
	return trust.Digest{}
}
