package catchup

import (
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// A ThinEnd is the end of a peer's claim on a stream, if too few peers list that epoch for a fetch.
// So it was never saved, unless more than three servers have lost their data.
type ThinEnd struct {
	Stream  chain.Stream
	At      chain.Position
	NextSeq uint64
}

// ThinEnds returns those of one peer, in the order of their streams.
func (v *View) ThinEnds(peer int) []ThinEnd {
	return slices.SortedFunc(slices.Values(v.thinEnds[peer]), func(a, b ThinEnd) int { return a.Stream.Compare(b.Stream) })
}

func (t *Tracker) thinEnds(listers disperse.Set) (ends [disperse.Servers][]ThinEnd) {
	if t.State() != chain.Ready {
		return ends
	}
	for stream, l := range t.lags {
		for peer := range (l.doubters & listers).All() {
			claim := l.claims[peer]
			last := &claim.Stretches[len(claim.Stretches)-1]
			at := chain.Position{Epoch: last.Epochs.Last, Index: last.Index}
			if claim.Doubts.Has(at.Epoch) && !l.wanted.Has(at.Epoch) {
				ends[peer] = append(ends[peer], ThinEnd{Stream: stream, At: at, NextSeq: last.NextSeq})
			}
		}
	}
	return ends
}
