package gather

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
)

func failsToRead(*call) error { return &wire.Error{Code: wire.CodeFailed, Text: "slow down"} }

// Promise 4. The bucket of the fourth holder fails every read that touches one object.
func TestAnObjectThatCannotBeReadHidesNoOtherEpoch(t *testing.T) {
	t.Parallel()
	s := newStream(20)
	for name, fault := range map[string]conduct{"it asks for patience": failsToRead, "it is silent": silent} {
		holder := func(c *call) error {
			if c.question.(*wire.Fetch).Epochs.Has(7) {
				return fault(c)
			}
			return honest(c)
		}
		if r := s.rebuild(t, group{3, honest}, group{1, onShares(holder, honest)}, group{6, down}); r.entries != 19 {
			t.Errorf("%s: %d entries, and 19 can be read", name, r.entries)
		}
	}
}

// It gets its allowance, and the rest of the chunk that is then being read.
func TestAServerThatCanReadNothingIsNotAskedForEachEpoch(t *testing.T) {
	t.Parallel()
	r := long().newTrial(group{3, honest}, group{1, onShares(after(200*time.Millisecond, failsToRead), honest)}, group{6, down})
	r.run(t, Job{Window: chain.Whole, Among: 1})
	if r.took > 3*patience {
		t.Errorf("the rebuild took %v", r.took)
	}
}

// Promise 4. The bucket of the fourth holder is silent for the objects of the first 40 epochs.
func TestManySilentObjectsHideNoLaterEpoch(t *testing.T) {
	t.Parallel()
	holder := func(c *call) error {
		if c.question.(*wire.Fetch).Epochs.First <= 40 {
			return silent(c)
		}
		return after(2*time.Second, honest)(c)
	}
	r := newStream(60).rebuild(t, group{3, honest}, group{1, onShares(holder, honest)}, group{6, down})
	knownbug.Expect(t, "epochs that cannot be read use up the time of those that can", func(t testing.TB) {
		if r.entries != 20 {
			t.Errorf("%d entries, and 20 can be read", r.entries)
		}
	})
}
