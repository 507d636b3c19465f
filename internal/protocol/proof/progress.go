package proof

import "github.com/shardwitness/shardwitness/internal/protocol/chain"

// SavedThrough returns the last position that e shows to have been saved (R35). It goes only
// by those of its checkpoints and headers that lie at or before the horizon.
//
// A header need not have opened, since the host has signed it. Nor need it beat its rivals:
// where there are any, the host's keys were copied, and a thief can cause damage anyway.
func (e *SignedEpoch) SavedThrough(horizon chain.Position) chain.Position {
	start := chain.Position{Epoch: e.Epoch}
	if start.Compare(horizon) > 0 {
		return chain.Position{}
	}
	saved := chain.SavedWhenSent(start, chain.More)
	if e.isSummary {
		return saved // its one header is not the host's
	}
	for _, br := range e.Branches {
		for _, b := range br.Batches {
			at := chain.Position{Epoch: e.Epoch, Index: b.Index}
			if at.Compare(horizon) > 0 {
				break
			}
			saved = saved.Later(chain.SavedWhenSealed(e.Epoch, &b.Header))
			saved = saved.Later(chain.SavedWhenSent(at, b.End))
		}
	}
	return saved
}

// SavedByNow is SavedThrough, by all of e's headers.
func (e *SignedEpoch) SavedByNow() chain.Position {
	return e.SavedThrough(chain.Position{Epoch: e.Epoch, Index: chain.MaxEpochBatches})
}
