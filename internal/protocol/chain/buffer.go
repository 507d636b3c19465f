package chain

import (
	"math/bits"
	"sync"
)

// spare holds buffers for open batches and for shares on loan, by their class.
// They have no plaintext in them. So a quiet host keeps no buffer, and a busy
// one does not wait for fresh memory while its entries do.
var spare [2 * 32]sync.Pool

// classOf rounds a size up to a power of two, or to three quarters of one. A full batch is just over
// a power of two, so those alone would take twice its size.
func classOf(size int) (class, capacity int) {
	power := bits.Len(uint(max(size, 2<<10) - 1))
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
