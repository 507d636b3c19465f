package catalogue

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fuzz"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
)

// FuzzAccount gives the decoders of the account's values bytes that have passed their checksum.
func FuzzAccount(f *testing.F) {
	span := chain.Span{Indexes: chain.Only(1), FirstSeq: 1, NextSeq: 4}
	var held chain.Holdings
	held.Add(1, &span)
	f.Add(Stream{Holdings: &held}.append(nil))
	f.Add(new(Segment).append(nil))
	fuzz.Run(f, func(t *testing.T, b []byte) {
		readSavedSegment(codec.NewReader(b))
		if p, err := newPack(1, b, 0); err == nil {
			p.scan(p.search([]byte{keyFresh}, len(b)/8), []byte{keyFresh + 1}, func(uint32, uint64, *codec.Reader) bool { return true })
		}
		r := codec.NewReader(b)
		if saved := readSavedStream(r); r.Done() == nil {
			saved.Holdings.Add(1, &span)
			saved.Holdings.Stretches()
		}
	})
}
