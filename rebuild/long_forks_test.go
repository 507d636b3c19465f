package rebuild

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// These tests plant rivals on honest servers, so they are of a cluster without agreement (R37).

// P1 and R21. After a crash, a thief has a stale receipt for a rival of the host's next checkpoint, which starts at a far number.
func TestARivalAtAFarNumberDoesNotForkTheRestOfALife(t *testing.T) {
	s := unmarkedHost(t).dated(chain.More)
	far, near := s.thief(), s.thief()
	far.Tip.NextSeq = 1 + chain.MaxEpochEntries + 1
	near.Tip.NextSeq = 1 + chain.MaxEpochEntries
	far.dated(chain.Stop)
	near.dated(chain.Stop)
	s.dated(chain.Turn).dated(chain.Turn).dated(chain.Stop)
	s.with(far).run(t, chain.Whole, nil).is(t, "damaged; valid 1-24; open-end 7; inserted 1048578-1048583; 6 apart")

	// An epoch may have so many entries, so this one could be the host's.
	s.with(near).run(t, numbers(1, 24), nil).is(t, "damaged; valid 1-6; fork 7-24; open-end 1048583; 18 apart")

	// Nor is anything withheld for the far one while it is awaited.
	onFourServers(far.epochs...)
	s.silent = 0b1
	if o := s.with(far).run(t, chain.Whole, nil); ranges(o.valid) != " 1-24" {
		t.Errorf("with a server away, the rebuild gives %v", o)
	}
}

// P1. A thief adds a long batch to an epoch that ended in a crash. He needs no receipt for it.
func TestAnOldLongRivalForksWhatAHostSavesInLaterEpochs(t *testing.T) {
	s := unmarkedHost(t).dated(chain.More)
	copied := s.thief().batch(100, chain.More)
	s.dated(chain.Turn).dated(chain.Turn).dated(chain.Stop)
	o := s.with(copied).run(t, chain.Whole, nil)
	for seq := uint64(1); seq < s.Tip.NextSeq; seq++ {
		if fault := o.faultAt(seq, seq <= 6); fault != "" {
			t.Errorf("entry %d %s: %v", seq, fault, o)
		}
	}
	o.reports(t, Damaged, "fork 7-106; open-end 107; 118 apart")
	o.keepsThePast(t)
	o.hasNothingOfTheThiefs(t)
}
