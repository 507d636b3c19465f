package repair

import "github.com/shardwitness/shardwitness/internal/protocol/chain"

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
