package gather

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// aboutAMinute is the run's account, a patience for each further liar, and a little for the looks.
const aboutAMinute = 65 * time.Second

// trickles sends junk, just fast enough to earn more time.
func trickles(c *call) error {
	for epoch := uint32(1); ; epoch++ {
		var junk wire.Message
		switch q := c.question.(type) {
		case *wire.Fetch:
			junk = &wire.HeldRun{Epoch: q.Epochs.First, Run: flood[:70<<10]}
		case *wire.AskOutlines:
			junk = &wire.Listed{Stream: q.Stream, Outline: chain.Outline{Epoch: q.Epochs.First + epoch, Spans: manySpans()[:800]}}
		}
		if err := after(time.Second, func(c *call) error { return c.send(junk) })(c); err != nil {
			return err
		}
	}
}

// Promise 43.
func TestAllTheWaitsOfARebuildShareOneAccount(t *testing.T) {
	t.Parallel()
	prompt := after(time.Millisecond, honest)
	atShares := onShares(trickles, honest)
	atListing := on(wire.KindAskStatement, claims(1), on(wire.KindAskOutlines, exceptProbes(trickles), honest))
	atBoast := on(wire.KindAskOutlines, exceptProbes(boasts), atShares)
	s := newBacklog(1+chain.MaxUnsavedEpochs, chain.More)
	for name, c := range map[string]struct {
		servers []group
		entries int
	}{
		"junk for missing shares":     {[]group{{3, atShares}, {4, down}, {3, prompt}}, 0},
		"junk at different steps":     {[]group{{1, atListing}, {2, atBoast}, {3, down}, {4, prompt}}, len(s.epochs)},
		"stalls beside three holders": {[]group{{3, on(wire.KindAskStatement, honest, exceptProbes(silent))}, {4, down}, {3, prompt}}, 0},
		"junk for unsaved epochs":     {[]group{{3, atShares}, {4, holdsOnly(1)}, {3, prompt}}, 1},
		"stalls for unsaved epochs":   {[]group{{3, onShares(silent, honest)}, {4, holdsOnly(1)}, {3, prompt}}, 1},
	} {
		r := s.newTrial(c.servers...)
		r.run(t, Job{Window: chain.Whole, Among: 1})
		t.Logf("%s: %v", name, r.took)
		if r.took > aboutAMinute || r.entries != c.entries {
			t.Errorf("%s: %d of %d entries after %v", name, r.entries, c.entries, r.took)
		}
	}
}

// Promise 43. The questions of all chunks are put at the start, and stand in line for the liars.
func TestQuestionsThatStandInLineEndWithTheAccount(t *testing.T) {
	t.Parallel()
	r := newStream(30*chunkSize/epochCost).newTrial(group{3, onShares(silent, honest)}, group{4, down}, group{3, honest})
	r.run(t, Job{Window: chain.Whole, Among: 1})
	t.Log(r.took)
	if r.took > aboutAMinute+patiencesOfRun*patience {
		t.Fatalf("the rebuild took %v, which is over a whole account too long", r.took)
	}
	knownbug.ExpectAtTimes(t, "a rebuild can wait for a second account", func(t testing.TB) {
		if r.took > aboutAMinute {
			t.Errorf("the rebuild took %v", r.took)
		}
	})
}

// Promise 4. Liars spend the account before anything is fetched, and one of the only four holders is slow.
func TestLiarsWhoSpendTheAccountCostASlowHolderNothing(t *testing.T) {
	t.Parallel()
	s := long()
	liar := on(wire.KindAskStatement, claims(1), exceptProbes(trickles))
	r := s.rebuild(t, group{3, liar}, group{3, down}, group{3, honest}, group{1, onShares(after(justInTime, honest), honest)})
	if r.entries != len(s.epochs) {
		t.Errorf("%d of %d entries after %v", r.entries, len(s.epochs), r.took)
	}
}

// R16, R28. The only four holders are paused again and again, and wait for their peers as long as a server may.
func TestARebuildOutwaitsHoldersThatAskForNews(t *testing.T) {
	t.Parallel()
	const pauses = 5 * time.Second
	holder := onShares(after(wire.LongestWaitForNews+pauses, honest), honest)
	if r := newStream(1).rebuild(t, group{4, holder}, group{6, down}); r.entries != 1 {
		t.Errorf("%d entries after %v", r.entries, r.took)
	}
	r := newStream(1).rebuild(t, group{4, holder}, group{3, down}, group{3, empty})
	knownbug.Expect(t, "holders get no time for news if liars make up the seven", func(t testing.TB) {
		if r.entries != 1 {
			t.Errorf("beside liars, %d entries after %v", r.entries, r.took)
		}
	})
}

func TestASpentAccountRecoversInALongRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		account := &waitingTime{patience: patience, isLinkBusy: func() bool { return false }}
		wait := account.begin()
		time.Sleep(time.Minute)
		wait.end()
		if time.Sleep(time.Minute); !account.isSpent() {
			t.Error("it has time left after a minute")
		}
		if time.Sleep(time.Hour); account.isSpent() {
			t.Error("it has no time left after an hour")
		}
	})
}
