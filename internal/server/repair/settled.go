package repair

import (
	"github.com/shardwitness/shardwitness/internal/protocol/catchup"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// IsSettled reports whether the server is ready, and no four peers could hold anything of a stream that it lacks (R24).
func (r *Repairer) IsSettled(stream chain.Stream) bool {
	p := r.published.Load()
	if r.stateNow(p, p.view.StateFor(stream.Host)) != chain.Ready {
		return false
	}
	for unsettled := range p.view.UnsettledStreams() {
		if unsettled == stream {
			return false
		}
	}
	return true
}

// IsLeftToRepair reports whether a stream's host should resend nothing for now.
// A server that is starting cannot tell yet how far it is behind, and takes all its streams for lacking something.
func (r *Repairer) IsLeftToRepair(stream chain.Stream) bool {
	view := r.published.Load().view
	mayBeFarBehind := view.State == chain.Starting && catchup.IsFarBehind(0, uint64(r.holder.StreamCount()))
	return mayBeFarBehind || r.hasBacklog() || view.IsLeftToRepair(stream)
}

// MayMake reports whether the server makes shares for its peers just now (R44).
func (r *Repairer) MayMake() bool { return r.State() == chain.Ready && !r.hasBacklog() }
