package store

import (
	"errors"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fuzz"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// An epoch with a rival is read whole to be sorted out. A thief can put one rival into each
// epoch of a chapter, and that must not make a question read them all before its first answer.
func TestRivalsAreSortedOutOneEpochAtATime(t *testing.T) {
	const epochs, shares, units = 40, 16, 1024
	const epochBytes = shares * units * 64
	// What is measured is the whole process, and the background work reads these same epochs.
	s, h := open(t, t.TempDir(), Options{manual: true}), newHost(0)
	for range epochs {
		records := []Record{h.begin(0)}
		thief := *h
		records = append(records, thief.share(1))
		for range shares {
			records = append(records, h.share(units))
		}
		must(t, s.Append(records))
	}
	settle(t, s)

	enough := errors.New("enough")
	middle := chain.Whole
	middle.From, middle.To = 100, 200
	for name, question := range map[string]func(){
		"the first outline": func() { s.Outlines(h.stream, chain.Everything, func(chain.Outline) error { return enough }) },
		"the first block": func() {
			s.Read(h.stream, chain.Everything, chain.Everything, true, func(Block) error { return enough })
		},
		"a statement": func() { s.Locate(h.stream, middle, freeOfCharge) },
	} {
		if allocated := fuzz.AllocatedBy(question); allocated > epochs*epochBytes/4 {
			t.Errorf("%s took %d bytes, where one epoch has %d", name, allocated, epochBytes)
		}
	}
}
