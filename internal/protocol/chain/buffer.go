package chain

import (
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/seal"
)

// spare holds buffers for open batches and for loans, by their class.
// They have no plaintext in them. So a quiet host keeps no buffer, and a busy
// one does not wait for fresh memory while its entries do.
var spare [2 * 32]sync.Pool

// classOf rounds a size up to a power of two, or to three quarters of one. A full batch is just over
// a power of two, so those alone would take twice its size.
func classOf(size int) (class, capacity int) {
	power := bits.Len(uint(max(size, 4) - 1))
	if smaller := 3 << (power - 2); size <= smaller {
		return 2*power - 1, smaller
	}
	return 2 * power, 1 << power
}

func getBuffer(size int) []byte {
	class, capacity := classOf(size)
	if b, ok := spare[class].Get().(*[]byte); ok {
		return (*b)[:0]
	}
	return make([]byte, 0, capacity)
}

func putBuffer(b []byte) {
	if cap(b) > 0 {
		class, _ := classOf(cap(b))
		spare[class].Put(&b)
	}
}

// A loan is the memory of a batch's shares. Later batches use it again once each holder has returned it.
// As garbage, the shares of a busy host would take a third of its time. A holder that never returns it costs only that.
type loan struct {
	memory  []byte
	holders atomic.Int32
}

// newLoan has room for the shares of so many bytes of ciphertext, and one holder.
func newLoan(size int) *loan {
	l := &loan{memory: getBuffer(disperse.Expanded(size))}
	l.holders.Store(1)
	return l
}

// RestoreBatch makes the shares of a signed batch again. The caller holds the result.
func RestoreBatch(header SignedHeader, tickets *[disperse.Servers]seal.Tag, ciphertext []byte, leaves *[disperse.Servers]Hash) *Batch {
	l := newLoan(len(ciphertext))
	return &Batch{SignedHeader: header, Tickets: *tickets, Codeword: disperse.Restore(l.memory, ciphertext, leaves), loan: l}
}

// Hold adds a holder of b's codeword. Only somebody who holds it may call that. A nil batch has none.
func (b *Batch) Hold() {
	if b != nil && b.loan != nil {
		b.loan.holders.Add(1)
	}
}

// Return ends one holder's use of b's codeword.
func (b *Batch) Return() {
	if b != nil && b.loan != nil && b.loan.holders.Add(-1) == 0 {
		putBuffer(b.loan.memory)
	}
}
