package proof

import "github.com/shardwitness/shardwitness/internal/protocol/chain"

// This file gives out what an exhibit takes from a proven epoch (R42).

// Ciphertext returns nil unless the prover has kept it. It lasts only as long as the epoch's arena.
func (b *Batch) Ciphertext() []byte { return b.ciphertext }

// Saving returns the set of receipts that saves the checkpoint, or nil if none does.
func (r *Receipts) Saving() []chain.Receipt {
	if !r.Saved() {
		return nil
	}
	return r.goodSet()
}
