package gather

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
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

// A rebuild should wait for a liar's listing once and for its shares once, as an audit does.
func TestSlowLiarsCannotHoldUpARebuildOverAnUnsavedBatch(t *testing.T) {
	t.Parallel()
	liar := on(wire.KindAskStatement, honest, exceptProbes(after(time.Hour, honest)))
	r := newStream(2).newTrial(group{3, after(time.Millisecond, honest)}, group{4, after(time.Millisecond, holdsOnly(1))}, group{3, liar})
	took := r.tryTwice(t, false, func() {})[0]
	knownbug.Expect(t, "a rebuild gives a slow liar several tries over an unsaved batch", func(t testing.TB) {
		if took > 2*patience+patience/2 {
			t.Errorf("the rebuild took %v, with a patience of %v", took, patience)
		}
	})
}
