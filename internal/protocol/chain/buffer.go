package chain

import (
	"math/bits"
	"sync"
)

// spare holds buffers for open batches, by the power of two of their capacity.
// They have no plaintext in them. So a quiet host keeps no buffer, and a busy
// one does not wait for fresh memory while its entries do.
var spare [32]sync.Pool

func getBuffer(size int) []byte {
	class := bits.Len(uint(max(size, 2<<10) - 1))
	if b, ok := spare[class].Get().(*[]byte); ok {
		return (*b)[:0]
	}
	return make([]byte, 0, 1<<class)
}

func putBuffer(b []byte) {
	if cap(b) > 0 {
		spare[bits.Len(uint(cap(b)-1))].Put(&b)
	}
}
