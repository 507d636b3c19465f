package repair

import (
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// findSignedCopy returns a header with a good signature, or nil. It tries each signature once.
//
// In an unmarked epoch nothing can take the place of that check (R37). Honest peers take a batch on its ticket,
// so four may agree on a worthless signature. A signed batch that follows it may be on too few servers to last.
func (e *servedEpoch) findSignedCopy(c *chain.Checkpoint, hash chain.Hash, b *servedBatch) *chain.SignedHeader {
	for peer := range b.from.All() {
		header := &b.copies[peer].SignedHeader
		if slices.Contains(b.worthless, header.Signature) {
			continue
		}
		e.unpaidSignatures++
		if header.SignedUnder(c, hash) {
			return header
		}
		b.worthless = append(b.worthless, header.Signature)
	}
	return nil
}
