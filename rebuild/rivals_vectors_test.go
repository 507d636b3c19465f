package rebuild

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

const rivalsVectors = "../testdata/rivals.json"

func TestTheVectorsOfRivals(t *testing.T) {
	if *updateVectors {
		writeRivalsVectors(t)
	}
	checkVectors(t, rivalsVectors)
}

func writeRivalsVectors(t *testing.T) {
	var vectors []absenceVector
	add := func(name string, shown *script, file []*chain.LastSaved) {
		vectors = append(vectors, vectorOf(t, name, shown.run(t, numbers(1, 9), file).evidence.Bytes()))
	}
	own, thief := besideAThiefsSavedBatch(t)
	add("trusted receipts settle a fork", own.with(thief).trusting(), own.lastSaved())
	add("other receipts leave it", own.with(thief), thief.lastSaved())
	add("a purge of the next epoch", own.purgedFrom(t, 2), nil)
	add("a purge of the next checkpoint's receipts", besidePurgedReceipts(t, func(thief *script) { thief.batch(3, chain.Turn) }), nil)
	old := newScript(fixture.NewWithoutAgreement(), "web-1").dated(chain.Turn).switching().dated(chain.Stop)
	old.silent = 0b111
	add("an unmarked and a marked epoch from seven servers", old, nil)
	old.silent = 0b1111
	add("an unmarked and a marked epoch from six servers", old, nil)
	writeVectors(t, rivalsVectors, vectors)
}
