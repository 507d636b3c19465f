package gather

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// holdsOnly is an honest server that has the first so many epochs.
func holdsOnly(epochs int) conduct {
	return func(c *call) error {
		c.stream = &stream{Host: c.Host, epochs: c.epochs[:epochs]}
		return honest(c)
	}
}

// tryTwice gathers the host as a round does when it is left unfinished, and returns how long each try took.
func (r *trial) tryTwice(t *testing.T, isAudit bool, between func()) (took [2]time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		g := New(r, patience)
		defer g.Close()
		for try := range took {
			began := time.Now()
			r.entries = 0
			job := Job{Host: "web-1", Window: chain.Whole, HeadersOnly: isAudit, Among: 1, Expect: func(uint64) {}}
			if _, err := g.Run(t.Context(), job, r); err != nil {
				t.Error(err)
			}
			took[try] = time.Since(began)
			between()
			g.Forgive()
		}
	})
	return took
}

// A dead host's last epochs are on three honest servers, and three others could each be the fourth holder.
func TestLiarsAreHeardOutOnlyOnceOverWhatWasNeverSaved(t *testing.T) {
	t.Parallel()
	stalls := after(time.Hour, honest)
	for name, liar := range map[string]conduct{
		"silent":                   stalls,
		"silent, except to probes": exceptProbes(stalls),
		"only a statement":         on(wire.KindAskStatement, honest, exceptProbes(stalls)),
		"all but shares":           stallsOnFetches,
		"hangs up just in time":    on(wire.KindAskStatement, honest, exceptProbes(after(justInTime, down))),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, unsaved := range []int{1, 5} {
				s := newStream(1 + unsaved)
				servers := []group{{3, after(time.Millisecond, honest)}, {4, after(time.Millisecond, holdsOnly(1))}, {3, liar}}
				audit := s.newTrial(servers...).tryTwice(t, true, func() {})
				if audit[0] > 2*patience+patience/2 || audit[1] > patience/2 {
					t.Errorf("with %d unsaved epochs, the two tries of an audit took %v", unsaved, audit)
				}
				r := s.newTrial(servers...)
				rebuild := r.tryTwice(t, false, func() {})
				if rebuild[0] > 7*patience || rebuild[1] > patience/2 || r.entries != 1 {
					t.Errorf("with %d unsaved epochs, the two tries of a rebuild took %v, for %d entries", unsaved, rebuild, r.entries)
				}
			}
		})
	}
}

// Three liars deny the stream. Its fourth honest holder hangs during the first try, and is back for the second.
func TestAServerThatWasHeardOutInVainStillCountsInASecondTry(t *testing.T) {
	t.Parallel()
	s := newStream(3)
	var isBack atomic.Bool
	hangsAtFirst := func(c *call) error {
		if !isBack.Load() {
			return after(time.Hour, honest)(c)
		}
		return after(time.Millisecond, honest)(c)
	}
	r := s.newTrial(group{3, after(time.Millisecond, honest)}, group{1, on(wire.KindFetch, exceptProbes(hangsAtFirst), honest)}, group{6, empty})
	r.tryTwice(t, false, func() { isBack.Store(true) })
	if r.entries != len(s.epochs) {
		t.Errorf("%d of %d entries", r.entries, len(s.epochs))
	}
}

// Each unsaved epoch is a hole. The liars answer truly, and as slowly as they may.
func TestManyUnsavedEpochsAreNotEachReadAgain(t *testing.T) {
	t.Parallel()
	took := func(epochs int) time.Duration {
		s := newBacklog(epochs, chain.More)
		liar := on(wire.KindAskStatement, honest, on(wire.KindFetch, exceptProbes(after(justInTime, empty)), honest))
		return s.rebuild(t, group{3, honest}, group{4, holdsOnly(1)}, group{3, liar}).took
	}
	if few, many := took(10), took(60); few > time.Minute || many > time.Minute {
		t.Errorf("10 epochs take %v, and 60 take %v", few, many)
	}
}

// timeOverUnsaved returns how long a rebuild takes if all but the stream's first epoch is on three honest servers alone.
func (s *stream) timeOverUnsaved(t *testing.T, liar conduct) time.Duration {
	r := s.newTrial(group{3, after(time.Millisecond, honest)}, group{4, after(time.Millisecond, holdsOnly(1))}, group{3, liar})
	return r.tryTwice(t, false, func() {})[0]
}

// A rebuild waits for a liar's listing once and for its shares once, or else for its shares twice.
func TestSlowLiarsCannotHoldUpARebuildOverAnUnsavedBatch(t *testing.T) {
	t.Parallel()
	for name, liar := range map[string]conduct{
		"only a statement": on(wire.KindAskStatement, honest, exceptProbes(after(time.Hour, honest))),
		"all but shares":   stallsOnFetches,
	} {
		if took := newStream(2).timeOverUnsaved(t, liar); took > 2*patience+patience/2 {
			t.Errorf("%s: the rebuild took %v, with a patience of %v", name, took, patience)
		}
	}
}

// The honest holders of the unsaved epoch list it last, so the liars are asked for each epoch apart.
// Which servers are chosen first is left to chance, and so this is played several times.
func TestAQuestionThatIsNoLongerNeededIsNotPutToASlowLiarAgain(t *testing.T) {
	t.Parallel()
	prompt := after(time.Millisecond, honest)
	listsLast := on(wire.KindAskOutlines, after(5*time.Millisecond, honest), prompt)
	for range 10 {
		r := newStream(2).newTrial(group{3, listsLast}, group{4, after(time.Millisecond, holdsOnly(1))}, group{3, stallsOnFetches})
		if took := r.tryTwice(t, false, func() {})[0]; took > 2*patience+patience/2 {
			t.Fatalf("the rebuild took %v, with a patience of %v", took, patience)
		}
	}
}

// The liars list the unsaved epochs and then give nothing of them, each just before their time is up.
func TestLiarsWhoNeverRunOutOfTimeAreHeardOutOnlyOnce(t *testing.T) {
	t.Parallel()
	liar := on(wire.KindFetch, exceptProbes(after(justInTime, empty)), after(justInTime, honest))
	if took := newStream(6).timeOverUnsaved(t, liar); took > time.Minute {
		t.Errorf("the rebuild took %v", took)
	}
}

// Six servers deny a batch that may be saved, so its fourth holder is needed. That one always takes a second for shares.
func TestAFourthHolderThatStallsOnceLosesNothing(t *testing.T) {
	t.Parallel()
	s := newStream(1)
	for _, kind := range []wire.Kind{wire.KindAskOutlines, wire.KindFetch} {
		var hasStalled atomic.Bool
		slow := on(wire.KindFetch, after(time.Second, honest), honest)
		stallsOnce := func(c *call) error {
			if !hasStalled.Swap(true) {
				return after(time.Hour, honest)(c)
			}
			return slow(c)
		}
		r := s.rebuild(t, group{3, honest}, group{1, on(kind, stallsOnce, slow)}, group{6, empty})
		if r.entries != 1 {
			t.Errorf("a stall in a question of kind %d has lost the entry", kind)
		}
	}
}

// The liars answer all but the questions for data, so that no challenge catches them.
func TestSlowLiarsCannotHoldUpARebuildOverManyUnsavedEpochs(t *testing.T) {
	t.Parallel()
	liar := func(c *call) error {
		if fetch, isFetch := c.question.(*wire.Fetch); isFetch && fetch.Want&wire.Data != 0 {
			return after(time.Hour, honest)(c)
		}
		return honest(c)
	}
	took := newBacklog(20, chain.More).timeOverUnsaved(t, liar)
	if took > time.Minute {
		t.Errorf("the rebuild took %v", took)
	}
}

// Six servers deny a stream, so its fourth holder is needed. That one always takes a second for shares, and a thief has made it
// choke on the first epochs. Until the last epoch it looks like a liar who stalls, so to hurry such liars would lose that epoch (R18).
func TestAFourthHolderThatChokesOnManyEpochsStillGivesTheNext(t *testing.T) {
	t.Parallel()
	const choked = 6
	holder := func(c *call) error {
		fetch, isFetch := c.question.(*wire.Fetch)
		if !isFetch || fetch.Want&wire.Data == 0 {
			return honest(c)
		}
		if fetch.Epochs.First <= choked {
			return after(time.Hour, honest)(c)
		}
		return after(time.Second, honest)(c)
	}
	if r := newStream(choked+1).rebuild(t, group{3, honest}, group{1, holder}, group{6, empty}); r.entries != 1 {
		t.Errorf("%d entries, and the last epoch has one", r.entries)
	}
}

// The fourth holder of the second epoch is honest and slow. For each host, it loses the connection on which it was
// asked for the first epoch, which others have supplied by then. A second try would have cleared its name.
func TestAHolderIsNotBlamedForAQuestionThatWasNotRepeated(t *testing.T) {
	t.Parallel()
	var hasFailed atomic.Bool
	holder := func(c *call) error {
		fetch, isFetch := c.question.(*wire.Fetch)
		switch {
		case !isFetch || fetch.Want&wire.Data == 0:
			return honest(c)
		case fetch.Epochs.Has(2):
			return after(8*time.Second, honest)(c)
		case !hasFailed.Swap(true):
			return after(7*time.Second, down)(c)
		}
		return honest(c)
	}
	listsLast := on(wire.KindAskOutlines, after(5*time.Millisecond, honest), honest)
	deniesAll := on(wire.KindAskStatement, honest, empty)
	r := newStream(2).newTrial(group{1, holder}, group{3, listsLast}, group{3, holdsOnly(1)}, group{3, deniesAll})
	synctest.Test(t, func(t *testing.T) {
		g := New(r, patience)
		defer g.Close()
		for host := range 8 {
			hasFailed.Store(false)
			r.entries = 0
			job := Job{Host: "web-1", Window: chain.Whole, Among: 1, Expect: func(uint64) {}}
			if _, err := g.Run(t.Context(), job, r); err != nil {
				t.Error(err)
			}
			if r.entries != 2 {
				t.Errorf("host %d has %d of 2 entries", host, r.entries)
			}
		}
	})
}

// Each epoch is owed a full try, and a server runs four reads at once. The liars get no more than that takes.
func TestUnsavedEpochsAreAskedForFourAtATime(t *testing.T) {
	t.Parallel()
	took := newBacklog(1+chain.MaxUnsavedEpochs, chain.More).timeOverUnsaved(t, onShares(silent, honest))
	// One try goes on all of them together, and one on the last four being divided between two chunks.
	if took > (2+chain.MaxUnsavedEpochs/4)*patience+patience/2 {
		t.Errorf("the rebuild took %v", took)
	}
}

// The fourth holder runs four reads at once, and chokes on all epochs but one, wherever that lies.
func TestEpochsThatChokeAHolderDoNotTakeAllItsPlaces(t *testing.T) {
	t.Parallel()
	s := newStream(11)
	for good := range uint32(len(s.epochs)) {
		places := sync.OnceValue(func() chan struct{} { return make(chan struct{}, 4) })
		holder := func(c *call) error {
			select {
			case places() <- struct{}{}:
				defer func() { <-places() }()
			case <-c.Done():
				return c.Err()
			}
			if c.question.(*wire.Fetch).Epochs != chain.Only(good+1) {
				return silent(c)
			}
			return after(justInTime, honest)(c)
		}
		if r := s.rebuild(t, group{3, honest}, group{1, onShares(holder, honest)}, group{6, empty}); r.entries != 1 {
			t.Errorf("%d entries, and epoch %d has one", r.entries, good+1)
		}
	}
}
