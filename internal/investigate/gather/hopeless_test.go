package gather

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// Each liar stalls at another step, so that none of the waits would overlap.
func TestLiarsBesideFourServersCannotTakeTurnsAtStalling(t *testing.T) {
	t.Parallel()
	stalls := exceptProbes(silent)
	atStatement := on(wire.KindAskStatement, stalls, honest)
	atListing := on(wire.KindAskOutlines, stalls, honest)
	atEpoch := on(wire.KindAskOutlines, exceptProbes(boasts), on(wire.KindFetch, stalls, honest))
	atInventedLife := on(wire.KindAskStatement, claims(2), stalls)
	six := &crowd{names: smallHosts().names[:6], streams: smallHosts().streams}
	for name, liars := range map[string][]group{
		"from the statement on": {{1, atStatement}, {1, atListing}, {1, atEpoch}},
		"from the listing on":   {{1, atListing}, {2, atEpoch}},
		"with an invented life": {{3, atInventedLife}},
	} {
		o := six.rebuild(t, len(six.names), append(liars, group{3, down}, group{4, after(time.Millisecond, honest)})...)
		t.Logf("%s: %v", name, o.took)
		if o.entries != len(six.names) || o.took > patience+patience/5 {
			t.Errorf("%s: %d of %d entries after %v", name, o.entries, len(six.names), o.took)
		}
	}
}

// The first liar has made the host incomplete, and answers again from then on. So seven are in reach at each later step.
func TestALiarWhoComesBackDoesNotLetAnotherStall(t *testing.T) {
	t.Parallel()
	var hasStalled atomic.Bool
	stallsOnce := exceptProbes(func(c *call) error {
		if !hasStalled.Swap(true) {
			return silent(c)
		}
		return honest(c)
	})
	slowListing := on(wire.KindAskOutlines, exceptProbes(after(time.Second, honest)), honest)
	onLaterPages := func(c *call) error {
		if q, isListing := c.question.(*wire.AskOutlines); isListing && q.Epochs.First > 1 || c.question.Kind() == wire.KindFetch {
			return silent(c)
		}
		return honest(c)
	}
	s := newStream(firstPageWidth + 1)
	r := s.rebuild(t, group{3, down}, group{5, slowListing}, group{1, stallsOnce}, group{1, exceptProbes(onLaterPages)})
	if r.entries != len(s.epochs) || r.took >= 2*patience {
		t.Errorf("%d of %d entries after %v", r.entries, len(s.epochs), r.took)
	}
}

// Three servers are down and one is silent, so seven are out of reach. Three of the four holders are slow.
func TestSlowHoldersLoseNothingWhenSevenAreOutOfReach(t *testing.T) {
	t.Parallel()
	s := newStream(3)
	slow := after(justInTime, honest)
	for prompt := range disperse.Needed {
		r := s.rebuild(t, group{3, down}, group{1, silent}, group{2, empty}, group{prompt, honest}, group{disperse.Needed - prompt, slow})
		if r.entries != len(s.epochs) {
			t.Errorf("with %d prompt holders, there are %d of %d entries", prompt, r.entries, len(s.epochs))
		}
	}
}

// Only three have failed, so a slow server is the seventh, however long the liar has stalled.
func TestAStallingLiarDoesNotEndTheWaitForASlowSeventh(t *testing.T) {
	t.Parallel()
	s := newStream(3)
	r := s.rebuild(t, group{2, down}, group{1, silent}, group{6, honest}, group{1, after(justInTime, honest)})
	if r.entries != len(s.epochs) || min(r.heard, r.heardOnWhereToLook) < disperse.Quorum {
		t.Errorf("%d entries, on the word of %d and %d servers", r.entries, r.heard, r.heardOnWhereToLook)
	}
}

// One of the four holders has lost a connection, so for a moment only three servers name the life. That must not pass for an invention.
func TestAHolderThatFailsOnceLosesNothingWhenSevenAreOutOfReach(t *testing.T) {
	t.Parallel()
	s := newStream(3)
	var hasFailed atomic.Bool
	failsOnce := func(c *call) error {
		if !hasFailed.Swap(true) {
			return down(c)
		}
		return honest(c)
	}
	r := s.newTrial(group{4, down}, group{2, empty}, group{3, honest}, group{1, failsOnce})
	synctest.Test(t, func(t *testing.T) {
		gatherer := New(r, patience)
		defer gatherer.Close()
		g := gatherer.newGathering(Job{Host: "web-1", Window: chain.Whole, Among: 1, Expect: func(uint64) {}}, r)
		g.health.setCaught(0, true)
		if _, err := g.run(t.Context()); err != nil || r.entries != len(s.epochs) {
			t.Errorf("%d of %d entries, and the error is %v", r.entries, len(s.epochs), err)
		}
	})
}
