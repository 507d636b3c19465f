package catchup

import (
	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
)

// A Poll is what the peers have said of a vote that this server lacks, and may have lost (R16).
// All answers must come within quorum.PeerFreshFor of the first question.
//
// If this server's echo has helped to agree the record, six peers have echoed too. At most two of those
// are faults besides this server. So four sound peers have the vote or the record, and at most five deny it.
type Poll struct{ have, deny disperse.Set }

// Count takes a peer's answer. Only an explicit one denies: a peer that cannot look may have the vote.
func (p *Poll) Count(peer int, holding agree.Holding) {
	switch holding {
	case agree.HasVote, agree.HasRecord:
		p.have = p.have.With(peer)
	case agree.Lacks:
		p.deny = p.deny.With(peer)
	}
}

// MustCopy reports whether the vote is to be copied. One of the four peers that have it is
// honest, so liars alone cannot make a server vote against a host.
func (p *Poll) MustCopy() bool { return quorum.Believed(p.have) }

// IsDecided reports whether the vote is either to be copied, or was not agreed with this server's help.
func (p *Poll) IsDecided() bool { return p.MustCopy() || p.deny.Len() >= Witnesses }

// Answered returns the peers that have said yes or no.
func (p *Poll) Answered() disperse.Set { return p.have | p.deny }

// HoldsUnbroken reports whether a server's own stretches are one chain from the start of an epoch to a position.
func HoldsUnbroken(own []chain.Stretch, from uint32, to chain.Position) bool {
	stretch := stretchAt(own, from)
	if stretch == nil || !stretch.Whole {
		return false
	}
	end := chain.Position{Epoch: stretch.Epochs.Last, Index: stretch.Index}
	return end.Compare(to) >= 0
}
