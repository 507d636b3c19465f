package gather

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

var silent = after(time.Hour, honest)

// onShares answers the questions for shares in one way, and the others in another.
func onShares(these, others conduct) conduct {
	return func(c *call) error {
		if q, isFetch := c.question.(*wire.Fetch); isFetch && q.Want&wire.Data != 0 {
			return these(c)
		}
		return others(c)
	}
}

// changesInTheWait answers in one way during a head start, and in another once three silent servers have been waited for.
func changesInTheWait(early, later conduct) conduct {
	began := sync.OnceValue(time.Now)
	return func(c *call) error {
		if time.Since(began()) < farAway {
			return early(c)
		}
		return later(c)
	}
}

// rebuildAlone gathers the stream as the only job, which must give all its memory back.
func (s *stream) rebuildAlone(t *testing.T, groups ...group) *trial {
	r := s.newTrial(groups...)
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		gatherer := New(r, patience)
		g := gatherer.newGathering(Job{Host: "web-1", Window: chain.Whole, Among: 1, Expect: func(uint64) {}}, r)
		if _, err := g.run(t.Context()); err != nil {
			t.Error(err)
		}
		r.took = time.Since(began)
		gatherer.Close()
		synctest.Wait()
		if used := g.account.used.Load(); used != 0 {
			t.Errorf("%d bytes are still booked", used)
		}
	})
	return r
}

func TestSharesAreFetchedDuringTheWaitForSignedEnds(t *testing.T) {
	t.Parallel()
	s := newStream(100)
	var asked atomic.Int32
	takesAWhile := func(c *call) error {
		if c.question.(*wire.Fetch).Epochs.Has(1) {
			asked.Add(1)
		}
		return after(100*time.Millisecond, honest)(c)
	}
	r := s.rebuildAlone(t, group{7, onShares(takesAWhile, honest)}, group{3, silent})
	if r.entries != len(s.epochs) || r.heard < disperse.Quorum || r.took != farAway+hedgeAfter {
		t.Errorf("%d entries, on the word of %d servers, after %v", r.entries, r.heard, r.took)
	}
	if asked.Load() > disperse.Quorum {
		t.Errorf("the first epoch was asked for %d times", asked.Load())
	}
}

func TestAHeadStartTakesNoDenialFromBeforeTheWait(t *testing.T) {
	t.Parallel()
	s := newStream(3)
	for name, early := range map[string]conduct{
		"of shares":      onShares(empty, honest),
		"of some shares": onShares(holdsOnly(2), honest),
		"of an epoch":    on(wire.KindAskStatement, honest, holdsOnly(2)),
	} {
		r := s.rebuildAlone(t, group{7, changesInTheWait(early, honest)}, group{3, silent})
		if r.entries != len(s.epochs) {
			t.Errorf("after an early denial %s, there are %d of %d entries", name, r.entries, len(s.epochs))
		}
	}
}

// The early listings call the epoch closed after its first batch, and the second comes during the wait.
func TestAnEpochThatHasGrownSinceTheHeadStartIsReadAgain(t *testing.T) {
	t.Parallel()
	s := newLifeIn(fixture.New(), 1, 0)
	s.seal(chain.More, []byte("entry"))
	grown := disk{1: {{sealed: s.epochs[0], more: []*chain.Batch{s.Batch(chain.Turn, []byte("entry"))}}}}
	listsAsClosed := func(c *call) error {
		answers := c.truth()
		answers[0].(*wire.Listed).Outline.Spans[0].End = chain.Turn
		return c.send(answers...)
	}
	early := on(wire.KindAskOutlines, listsAsClosed, honest)
	if r := s.rebuildAlone(t, group{7, changesInTheWait(early, grown.serve)}, group{3, silent}); r.entries != 2 {
		t.Errorf("%d of 2 entries", r.entries)
	}
}

func TestServersThatAreGoneAfterAHeadStartDoNotCountAsHeard(t *testing.T) {
	t.Parallel()
	s := newStream(3)
	r := s.rebuildAlone(t, group{6, honest}, group{1, changesInTheWait(honest, down)}, group{3, silent})
	if r.entries != len(s.epochs) || r.heard != 6 {
		t.Errorf("%d entries, on the word of %d servers", r.entries, r.heard)
	}
}

// One liar gives no statement, and two claim a life that they never show.
func TestTheTwoWaitsForSignedEndsOverlap(t *testing.T) {
	t.Parallel()
	r := newStream(3).rebuildAlone(t, group{7, after(time.Millisecond, honest)}, group{1, silent}, group{2, on(wire.KindAskStatement, claims(2), silent)})
	if r.entries != 3 || r.took >= 2*farAway {
		t.Errorf("%d entries after %v", r.entries, r.took)
	}
}

// Seven servers have lost the last epoch. Its only holder speaks while a liar is already being asked for its end.
func TestAStatementThatComesDuringTheOverlapIsFollowedUp(t *testing.T) {
	t.Parallel()
	liar := on(wire.KindAskStatement, claims(2), silent)
	r := newStream(3).rebuildAlone(t, group{7, holdsOnly(2)}, group{1, silent}, group{1, liar}, group{1, after(farAway, honest)})
	if r.signedEnds == 0 {
		t.Error("the rebuild sees no signed end")
	}
}

// The holder of a lost epoch is far away, and is still shaking hands when the others are asked.
func TestAServerThatIsStillBeingCalledIsHeardOnItsEnd(t *testing.T) {
	t.Parallel()
	const handshake = 600 * time.Millisecond
	r := newStream(3).newTrial(group{9, holdsOnly(2)}, group{1, on(wire.KindAskStatement, after(handshake, honest), honest)})
	synctest.Test(t, func(t *testing.T) {
		g := New(r, patience)
		defer g.Close()
		job := Job{Host: "web-1", Window: chain.Whole, Among: 1, ConnectedBy: time.Now().Add(handshake / 2), Expect: func(uint64) {}}
		if _, err := g.Run(t.Context(), job, r); err != nil || r.signedEnds == 0 {
			t.Errorf("%d signed ends, and the error is %v", r.signedEnds, err)
		}
	})
}
