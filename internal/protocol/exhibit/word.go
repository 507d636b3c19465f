package exhibit

import (
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// UnsignedWord returns the word by which a server says that it stores one batch.
//
// Its nonce is all zeros, which that of a challenge never is (R37). So no host counts it,
// and no word that was given to a host passes in an exhibit.
func UnsignedWord(h *chain.SignedHeader, server int, time int64) chain.Word {
	indexes := chain.Only(h.Index)
	return chain.Word{
		Server:     uint8(server),
		Time:       time,
		Kind:       chain.WordHeldNow,
		Checkpoint: h.Checkpoint,
		Indexes:    []chain.Range{indexes},
		Digests:    []chain.Hash{chain.DigestOfMarks(indexes, func(uint32) chain.Mark { return h.Mark() })},
	}
}

// Vouches reports whether a word says that its server stores a batch, under that server's newest key in a cluster file.
func Vouches(word *chain.Word, h *chain.SignedHeader, cluster *trust.Cluster) bool {
	want := UnsignedWord(h, int(word.Server), word.Time)
	isOfBatch := word.Checkpoint == want.Checkpoint && slices.Equal(word.Indexes, want.Indexes) && slices.Equal(word.Digests, want.Digests)
	return word.Kind == want.Kind && word.Nonce == want.Nonce && isOfBatch && word.Verify(cluster)
}
