package gather

import (
	"sync/atomic"
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// Promise 43. Six servers say that the life has only just begun, so any hole may be a batch on its way.
// Every second epoch is withheld. The later epochs, which show that it was saved, must not be fetched anew for each.
func TestManyHolesDoNotHaveTheLaterEpochsFetchedForEach(t *testing.T) {
	t.Parallel()
	const epochs = 201
	for name, whole := range map[string]*stream{"each saved at once": newStream(epochs), "each saved late": newBacklog(epochs, chain.Turn)} {
		s := &stream{Host: whole.Host}
		for i := 0; i < epochs; i += 2 {
			s.epochs = append(s.epochs, whole.epochs[i])
		}
		var fetches [1 + epochs]atomic.Int64
		counts := func(c *call) error {
			for _, e := range s.epochs {
				if c.question.(*wire.Fetch).Epochs.Has(e.Epoch) {
					fetches[e.Epoch].Add(1)
				}
			}
			return honest(c)
		}
		hasOnlyTheFirst := func(c *call) error {
			short := *c
			short.stream = &stream{Host: s.Host, epochs: s.epochs[:1]}
			return honest(&short)
		}
		r := s.newTrial(group{1, onShares(counts, honest)}, group{3, honest}, group{6, hasOnlyTheFirst})
		r.run(t, Job{Window: chain.Whole, Among: 1})
		if r.entries != len(s.epochs) {
			t.Errorf("%s: %d of %d entries", name, r.entries, len(s.epochs))
		}
		var most int64
		for i := range fetches {
			most = max(most, fetches[i].Load())
		}
		t.Logf("%s: an epoch is fetched up to %d times", name, most)
		if most > 6 {
			t.Errorf("%s: one server is asked %d times for one epoch", name, most)
		}
	}
}

// Promise 43. All servers say that a window begins far later than it does, so the walk has to go back again and again.
func TestAWalkThatGoesBackDoesNotFetchItsWindowEachTime(t *testing.T) {
	t.Parallel()
	const epochs = 60
	var fetches atomic.Int64
	states := func(c *call) error {
		life := c.life()
		life.Start = epochs - 10
		return c.send(c.statement(life))
	}
	counts := func(c *call) error {
		if c.question.(*wire.Fetch).Epochs.Has(epochs) {
			fetches.Add(1)
		}
		return honest(c)
	}
	window := chain.Whole
	window.From = 3
	r := newStream(epochs).newTrial(group{1, on(wire.KindAskStatement, states, onShares(counts, honest))},
		group{3, on(wire.KindAskStatement, states, honest)}, group{6, down})
	r.run(t, Job{Window: window, Among: 1})
	if r.entries < epochs-2 {
		t.Errorf("%d entries", r.entries)
	}
	if fetches.Load() > 2 {
		t.Errorf("one server is asked %d times for the last epoch", fetches.Load())
	}
}
