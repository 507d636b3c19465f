package relay

import (
	"math/bits"
	"sync"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A codedBatch is a batch with its ten shares, in memory that is used again. As garbage, a thousand hosts'
// batches would cause a collection every few seconds, and each of those holds up the batches that it meets.
type codedBatch struct {
	chain.Batch
	buffer disperse.Buffer
	class  int
}

// spareBatches has those that nobody uses, by class.
var spareBatches [sizeClasses]sync.Pool

// classOf rounds the size of a ciphertext up, by less than a quarter.
func classOf(size int) (class, rounded int) {
	last := size/disperse.Unit - 1
	dropped := max(bits.Len(uint(last))-3, 0)
	kept := last >> dropped
	return 4*dropped + kept, (kept + 1) << dropped * disperse.Unit
}

// sizeClasses is just enough for chain.MaxBatch.
const sizeClasses = 48

// code computes the shares, the root and the fingerprint of a batch. The result keeps nothing of m.
func code(m *wire.RelayBatch, checkpoint chain.Hash) *codedBatch {
	class, rounded := classOf(len(m.Ciphertext))
	b, isSpare := spareBatches[class].Get().(*codedBatch)
	if !isSpare {
		b = &codedBatch{class: class}
		b.buffer.Grow(rounded)
	}
	b.SignedHeader = m.Header
	b.Tickets = m.Tickets
	b.Codeword = b.buffer.Encode(m.Ciphertext)
	b.Checkpoint = checkpoint
	b.Root = b.Codeword.Root()
	b.Fingerprint = b.Sum()
	return b
}

// Return implements fanout.Loan.
func (b *codedBatch) Return() { spareBatches[b.class].Put(b) }
