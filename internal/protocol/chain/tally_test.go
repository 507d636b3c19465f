package chain_test

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
)

func TestTalliesCountEntriesHoweverManyHolesThereAre(t *testing.T) {
	const entriesOfSpan = 7
	var holdings chain.Holdings
	for spans := uint64(1); spans <= 64; spans++ {
		span := chain.Span{Indexes: chain.Only(uint32(2 * spans)), FirstSeq: 100 * spans, NextSeq: 100*spans + entriesOfSpan}
		span.Tip[0] = byte(spans)
		holdings.Add(1, &span)
		holdings.Read(codec.NewReader(holdings.Append(nil)))

		var entries uint64
		for _, tally := range holdings.Tallies() {
			entries += tally.Entries
		}
		if entries != spans*entriesOfSpan {
			t.Fatalf("%d spans of %d entries are counted as %d", spans, entriesOfSpan, entries)
		}
	}
}
