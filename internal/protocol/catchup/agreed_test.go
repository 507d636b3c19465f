package catchup

import (
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// holdsAgreed takes the checkpoints of some epochs for marked.
func (d disk) holdsAgreed(marked Ranges) HoldsAgreed {
	return func(epoch, through uint32, _ chain.Hash) bool {
		spans := d.outline(epoch).Spans
		return marked.Has(epoch) && len(spans) == 1 && spans[0].Indexes.First == 0 && through <= spans[0].Indexes.Last
	}
}

// hasRivalOf reports whether a disk has another record at r's position, or another checkpoint of its epoch.
func (d disk) hasRivalOf(r record) bool {
	return slices.ContainsFunc(d.records(), func(held record) bool {
		return held.epoch == r.epoch && (held.checkpoint != r.checkpoint || held.index == r.index && held.hash != r.hash)
	})
}

// R24. Every pair of disks is compared, with every choice of marked epochs. Memory may show more than the files have.
func TestComparingPositionsPassesOverOnlyTheRivalsOfMarkedRecords(t *testing.T) {
	disks := disk(1) << len(forked)
	stretches := make([][]chain.Stretch, disks)
	for d := range disks {
		stretches[d] = d.stretches()
	}
	const batchOfEpoch2 = disk(1) << 4
	for _, marked := range []Ranges{nil, {chain.Only(1)}, {chain.Only(2)}, {chain.Everything}} {
		for files := range disks {
			isLastEpoch := len(files.outline(3).Spans) == 0
			memory := files
			if isLastEpoch {
				memory |= batchOfEpoch2
			}
			own := &Holdings{Stretches: stretches[files], Keepable: chain.Everything, Holds: knowsNothing, HoldsAgreed: memory.holdsAgreed(marked)}
			for theirs := range disks {
				doubts := own.doubts(stretches[theirs])
				for _, r := range (theirs &^ files).records() {
					isRuledOut := marked.Has(r.epoch) && files.hasRivalOf(r)
					if !doubts.Has(r.epoch) && !isRuledOut {
						t.Fatalf("holding %08b against %08b with %v marked, epoch %d is not in doubt", files, theirs, marked, r.epoch)
					}
				}
			}
		}
	}
}

func TestAPeerThatIsBehindInAMarkedEpochLeavesNoDoubt(t *testing.T) {
	const all, lagging, withHole = disk(0b111), disk(0b011), disk(0b101)
	for _, theirs := range []disk{lagging, withHole} {
		own := &Holdings{Stretches: all.stretches(), Keepable: chain.Everything, Holds: knowsNothing}
		if len(own.doubts(theirs.stretches())) == 0 {
			t.Errorf("%03b leaves no doubt even in an unmarked epoch", theirs)
		}
		own.HoldsAgreed = all.holdsAgreed(Ranges{chain.Everything})
		if doubts := own.doubts(theirs.stretches()); len(doubts) > 0 {
			t.Errorf("%03b leaves %v in doubt", theirs, doubts)
		}
	}
}
