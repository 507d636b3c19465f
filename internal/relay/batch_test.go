package relay

import (
	"bytes"
	"crypto/rand"
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

func TestEverySizeHasAClassThatIsLessThanAQuarterLarger(t *testing.T) {
	var sizeOf [sizeClasses]int
	for size := disperse.Unit; size <= chain.MaxBatch; size += disperse.Unit {
		class, rounded := classOf(size)
		if rounded < size || rounded >= size+size/4 || sizeOf[class] != 0 && sizeOf[class] != rounded {
			t.Fatalf("%d bytes get %d, in class %d, which has had %d", size, rounded, class, sizeOf[class])
		}
		sizeOf[class] = rounded
	}
}

func TestABatchInUsedMemoryIsCodedLikeANewOne(t *testing.T) {
	for _, units := range []int{20, 17, 19, 1, 1, 20} {
		m := wire.RelayBatch{Ciphertext: make([]byte, units*disperse.Unit)}
		rand.Read(m.Ciphertext)
		want := disperse.Encode(slices.Clone(m.Ciphertext))
		b := code(&m, chain.Hash{})
		clear(m.Ciphertext)
		for server := range disperse.Servers {
			isSamePath := slices.Equal(b.Codeword.AppendPath(nil, server), want.AppendPath(nil, server))
			if b.Root != want.Root() || !isSamePath || !bytes.Equal(b.Codeword.Share(server), want.Share(server)) {
				t.Fatalf("with %d units, the share of server %d differs", units, server)
			}
		}
		b.Return()
	}
}
