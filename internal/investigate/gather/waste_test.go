package gather

import (
	"cmp"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/seal"
	"github.com/shardwitness/shardwitness/internal/wire"
)

const (
	justInTime = patience - time.Second
	// bound is what liars may add whose answers take up to the patience.
	bound = 17 * patience
)

func hangUp(*call) error { return io.EOF }

// repeats sends the true answer without end, fast enough to earn more time.
func repeats(c *call) error {
	for answers := c.truth(); ; {
		if err := cmp.Or(c.send(answers...), sleep(c, time.Second)); err != nil {
			return err
		}
	}
}

// phantoms lists every epoch that it is asked about.
func phantoms(c *call) error {
	q := c.question.(*wire.AskOutlines)
	for n := q.Epochs.First; n <= q.Epochs.Last; n++ {
		if err := c.send(&wire.Listed{Stream: q.Stream, Outline: chain.Outline{Epoch: n, Spans: []chain.Span{{Tip: chain.Hash{1}}}}}); err != nil {
			return err
		}
	}
	return nil
}

// boasts lists something more in each epoch than there is.
func boasts(c *call) error {
	answers := c.truth()
	for _, m := range answers {
		o := &m.(*wire.Listed).Outline
		o.Spans = append(o.Spans, chain.Span{Checkpoint: o.Spans[0].Checkpoint, Indexes: chain.Only(9), Tip: chain.Hash{1}})
	}
	return c.send(answers...)
}

// floods answers with more than fits, unless it is asked about one epoch alone.
func floods(c *call) error {
	if q := c.question.(*wire.Fetch); q.Epochs.First < q.Epochs.Last {
		return c.send(&wire.HeldRun{Epoch: q.Epochs.First, Run: flood})
	}
	return honest(c)
}

var flood = make([]byte, maxFetch+1)

func claims(lives int) conduct {
	return func(c *call) error {
		all, many := chain.Range{First: 1, Last: seal.MaxEpoch}, []chain.Life{}
		for i := range lives {
			many = append(many, chain.Life{Life: uint32(i + 1), Epochs: all, Start: 1, Touched: []chain.Range{all}})
		}
		return c.send(c.statement(many...))
	}
}

// With three more servers down, a rebuild needs the liars to make seven. What
// that costs must not depend on how long the stream or their lists are.
func TestLiarsWasteABoundedTime(t *testing.T) {
	t.Parallel()
	s := long()
	for name, c := range map[string]struct{ outlines, fetches conduct }{
		"the same shares without end": {boasts, repeats},
		"phantoms, denied late":       {phantoms, after(justInTime, empty)},
		"phantoms, and true shares":   {phantoms, after(justInTime, honest)},
		"phantoms, and hanging up":    {phantoms, after(justInTime, hangUp)},
		"too much, unless alone":      {boasts, after(justInTime, floods)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			liar := on(wire.KindAskStatement, claims(1), on(wire.KindAskOutlines, c.outlines, c.fetches))
			r := s.rebuild(t, group{3, liar}, group{3, down}, group{4, after(time.Millisecond, honest)})
			if r.took > bound || r.entries != len(s.epochs) {
				t.Errorf("%d of %d entries after %v, want all within %v", r.entries, len(s.epochs), r.took, bound)
			}
		})
	}
}

// More than three can make a rebuild fail, but not go on for days.
func TestManyLiarsWasteABoundedTime(t *testing.T) {
	t.Parallel()
	s := newStream(3)
	for name, liar := range map[string]conduct{
		"epochs": on(wire.KindAskStatement, claims(1), on(wire.KindAskOutlines, phantoms, after(justInTime, honest))),
		"lives":  on(wire.KindAskStatement, claims(200), after(time.Second, honest)),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if r := s.rebuild(t, group{5, liar}, group{5, honest}); r.took > bound || r.entries != len(s.epochs) {
				t.Errorf("%d of %d entries after %v, want all within %v", r.entries, len(s.epochs), r.took, bound)
			}
		})
	}
}

// breaksOnce loses the connection at the first try of every question.
func breaksOnce(then conduct) conduct {
	var tried sync.Map
	return func(c *call) error {
		if _, again := tried.LoadOrStore(c.question, true); !again {
			return after(justInTime, hangUp)(c)
		}
		return then(c)
	}
}

// misled is an honest holder to which a thief has given an unsigned header in every epoch.
func misled(c *call) error {
	if c.question.Kind() == wire.KindAskOutlines {
		return boasts(c)
	}
	return honest(c)
}

// The only four holders take far longer, in all, than a liar may waste.
func TestSlowHoldersAreNeverGivenUpOn(t *testing.T) {
	t.Parallel()
	s := long()
	slow, liar := after(justInTime, honest), on(wire.KindAskOutlines, boasts, on(wire.KindFetch, empty, honest))
	for name, holders := range map[string][]group{
		"slow":                       {{4, slow}},
		"on a link that breaks":      {{3, slow}, {1, on(wire.KindFetch, breaksOnce(slow), slow)}},
		"one misled by a thief":      {{3, slow}, {1, after(justInTime, misled)}},
		"all four misled by a thief": {{4, after(justInTime, misled)}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := s.rebuild(t, append(holders, group{3, liar}, group{3, empty})...)
			if r.entries != len(s.epochs) || r.heard < disperse.Quorum || r.took < 6*patience {
				t.Errorf("%d of %d entries, on the word of %d servers, after %v", r.entries, len(s.epochs), r.heard, r.took)
			}
		})
	}
}

// recalls is an honest holder that also says something of earlier lives.
func recalls(earlier ...chain.Life) conduct {
	return on(wire.KindAskStatement, func(c *call) error { return c.send(c.statement(append(slices.Clip(earlier), c.life())...)) }, honest)
}

// Nothing signed is found in a life that has expired, or that was never saved. The
// time that takes must not cost the next life its only four holders.
func TestAnEmptyLifeIsNotHeldAgainstHonestServers(t *testing.T) {
	t.Parallel()
	liar := on(wire.KindAskStatement, claims(1), on(wire.KindAskOutlines, phantoms, after(justInTime, honest)))
	first := chain.Only(1)
	unsaved := chain.Life{Life: 1, Epochs: first, Start: 1, Touched: []chain.Range{first}}
	s := newLife(9, 3)
	var expired []chain.Life
	for i := range uint32(8) {
		cut := s.World.Enroll("web-1", i+1).CutAt(&chain.Checkpoint{Epoch: 100, FirstSeq: 1})
		expired = append(expired, chain.Life{Life: i + 1, Cut: cut})
	}
	for name, servers := range map[string][]group{
		"expired, and liars stall": {{4, recalls(expired[0])}, {3, liar}, {2, empty}, {1, down}},
		"unsaved, and liars stall": {{1, recalls(unsaved)}, {3, honest}, {3, liar}, {2, empty}, {1, down}},
		"expired, on slow servers": {{4, after(justInTime, recalls(expired...))}, {6, empty}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if r := s.rebuild(t, servers...); r.entries != len(s.epochs) {
				t.Errorf("%d of %d entries after %v", r.entries, len(s.epochs), r.took)
			}
		})
	}
}

// Until the seventh honest statement is in, a life that three liars invent might have been
// saved. Once it is in, the rebuild must not go on waiting for them to back their claim.
func TestNobodyWaitsForLiarsOnceSevenDenyTheirInvention(t *testing.T) {
	t.Parallel()
	s := newStream(3)
	const late = time.Second
	stallsOnInvention := func(c *call) error {
		if c.question.(*wire.Fetch).Stream.Life == 2 {
			return after(time.Hour, hangUp)(c)
		}
		return honest(c)
	}
	invents := func(c *call) error {
		invented := c.life()
		invented.Life = 2
		return c.send(c.statement(c.life(), invented))
	}
	liar := on(wire.KindAskStatement, invents, on(wire.KindFetch, stallsOnInvention, honest))
	r := s.rebuild(t, group{3, liar}, group{6, honest}, group{1, on(wire.KindAskStatement, after(late, honest), honest)})
	if r.took > 2*late || r.entries != len(s.epochs) {
		t.Errorf("%d of %d entries after %v, although the seventh honest statement came after %v", r.entries, len(s.epochs), r.took, late)
	}
}
