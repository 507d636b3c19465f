package gather

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// hasCut is an honest server that has deleted what lies below a cut.
func hasCut(cut *trust.Cut) conduct {
	return func(c *call) error {
		if c.question.Kind() == wire.KindAskStatement {
			life := keptPart(new(c.life()), cut.Epoch)
			life.Cut = cut
			return c.send(c.statement(*life))
		}
		if err := c.send(&wire.Cut{Cut: *cut}); err != nil {
			return err
		}
		c.stream = &stream{Host: c.Host, epochs: c.epochs[cut.Epoch-1:]}
		return honest(c)
	}
}

// Nine servers lack the cut, or withhold it. They are asked for nothing below it.
func TestARebuildStartsAtTheHighestCutThatItIsShown(t *testing.T) {
	t.Parallel()
	s := newStream(12)
	older, newer := s.CutAt(s.epochs[2].Checkpoint), s.CutAt(s.epochs[8].Checkpoint)
	isBelowCut := func(c *call) error {
		fetch, isFetch := c.question.(*wire.Fetch)
		if isFetch && fetch.Epochs.First < newer.Epoch {
			t.Errorf("server %d is asked for the epochs %v", c.server, fetch.Epochs)
		}
		return honest(c)
	}
	r := s.rebuild(t, group{1, hasCut(newer)}, group{3, hasCut(older)}, group{3, isBelowCut}, group{3, down})
	if r.entries != 4 || r.heard < 7 || !slices.Equal(r.cuts, []uint32{9}) {
		t.Errorf("%d entries from %d servers, after the cuts %v", r.entries, r.heard, r.cuts)
	}
}

// The cut is published once the servers have listed their epochs, and have begun to send them.
func TestACutReachesTheSinkBeforeTheHoleThatItExplains(t *testing.T) {
	t.Parallel()
	s := long()
	cut := s.CutAt(s.epochs[len(s.epochs)-3].Checkpoint)
	cutsMidway := on(wire.KindFetch, func(c *call) error {
		isFirstChunk := c.question.(*wire.Fetch).Epochs.Has(1)
		if isFirstChunk {
			return honest(c)
		}
		// Time moves only once all else waits, so the first chunk is in the sink by then.
		return after(time.Millisecond, hasCut(cut))(c)
	}, honest)

	r := s.rebuild(t, group{10, cutsMidway})
	if !slices.Equal(r.cuts, []uint32{cut.Epoch}) || r.heard < 7 {
		t.Fatalf("the cuts %v, from %d servers", r.cuts, r.heard)
	}
	if r.entriesBeforeCut == 0 || r.entriesBeforeCut != int(r.lastEpochBeforeCut) {
		t.Errorf("%d entries came before the cut, in the epochs up to %d", r.entriesBeforeCut, r.lastEpochBeforeCut)
	}
	if r.lastEpoch != uint32(len(s.epochs)) {
		t.Errorf("it ended at epoch %d of %d", r.lastEpoch, len(s.epochs))
	}
}

func TestForgedAndEndlessCutsCostNoEntries(t *testing.T) {
	t.Parallel()
	s := newStream(6)
	first := s.CutAt(s.epochs[0].Checkpoint)
	raised := *first
	raised.Epoch = 5
	endless := func(c *call) error {
		for {
			if err := c.send(&wire.Cut{Cut: *first}); err != nil {
				return err
			}
		}
	}
	for name, liar := range map[string]conduct{"forged": hasCut(&raised), "endless": on(wire.KindAskStatement, honest, endless)} {
		r := s.rebuild(t, group{3, liar}, group{4, honest}, group{3, empty})
		if r.entries != len(s.epochs) || slices.Contains(r.cuts, raised.Epoch) {
			t.Errorf("%s: %d entries, after the cuts %v", name, r.entries, r.cuts)
		}
	}
}

// Three honest servers have not been given the cut yet, and three liars are silent. What
// the three say of a window that reaches below the cut cannot be checked there.
func TestServersThatLackACutStillCount(t *testing.T) {
	t.Parallel()
	s := newStream(maxDetour + 2*maxUnchecked)
	cut := s.CutAt(s.epochs[len(s.epochs)-3].Checkpoint)
	window := chain.Whole
	window.From = 2
	r := s.rebuildWindow(t, window, group{4, hasCut(cut)}, group{3, honest}, group{3, down})
	if r.entries != 3 || r.heardOnWhereToLook < 7 {
		t.Errorf("%d entries, from %d servers", r.entries, r.heardOnWhereToLook)
	}
}

// A life is cut whole between the servers' lists and their showing of its end.
func TestACutThatOvertakesACensusIsListedAndLeavesItComplete(t *testing.T) {
	t.Parallel()
	s := newStream(1)
	forged := *s.CutWhole()
	forged.FirstSeq++
	expired := LastSigned{Stream: s.Stream(), Position: chain.Position{Epoch: trust.WholeLife}, NextSeq: s.CutWhole().FirstSeq}
	for cut, want := range map[*trust.Cut][]LastSigned{s.CutWhole(): {expired}, &forged: nil} {
		ends, heard := s.newTrial(group{10, isOvertakenBy(cut)}).census(t)
		if isSigned := want != nil; !slices.Equal(ends, want) || (heard >= 7) != isSigned {
			t.Errorf("with a signed cut (%v): the ends %+v from %d servers", isSigned, ends, heard)
		}
	}
}

// listsThrough is a server that lists an epoch as the last of the stream.
func listsThrough(epoch uint32) conduct {
	return func(c *call) error {
		head := &wire.Listed{Stream: c.Stream(), Outline: chain.Outline{Epoch: epoch}}
		head.Outline.Add(c.epochs[epoch-1].Span())
		return c.send(head, &wire.Mark{State: chain.Ready, ClusterDigest: c.World.Cluster.Digest()})
	}
}

// isOvertakenBy is a server that lists the first epoch, and has obeyed a cut when it is asked to show that.
func isOvertakenBy(cut *trust.Cut) conduct {
	return on(wire.KindAskHeads, listsThrough(1), func(c *call) error { return c.send(&wire.Cut{Cut: *cut}) })
}

func (r *trial) census(t *testing.T) (ends []LastSigned, heard int) {
	synctest.Test(t, func(t *testing.T) {
		g := New(r, patience)
		defer g.Close()
		var err error
		ends, heard, err = g.ListStreams(t.Context(), func(string) bool { return true })
		if err != nil {
			t.Fatal(err)
		}
	})
	return ends, heard
}

// Three servers are behind, and a cut takes all that they have listed. Three others are down.
func TestServersWhoseListsAreOvertakenByACutStillCount(t *testing.T) {
	t.Parallel()
	s := newStream(3)
	cut := s.CutAt(s.epochs[2].Checkpoint)
	holder := after(time.Second, on(wire.KindAskHeads, listsThrough(3), hasCut(cut)))
	ends, heard := s.newTrial(group{3, isOvertakenBy(cut)}, group{4, holder}, group{3, down}).census(t)
	if heard < 7 || len(ends) != 1 || ends[0].Epoch != 3 {
		t.Errorf("%d servers give the ends %+v", heard, ends)
	}
}

// A learner is a client that gets a newer cluster file from the first server that names it.
type learner struct {
	*trial
	newer      *trust.Cluster
	hasLearned atomic.Bool
}

func (l *learner) Known() trust.Known { return trust.Known{Own: l.Cluster()} }

func (l *learner) Cluster() *trust.Cluster {
	if l.hasLearned.Load() {
		return l.newer
	}
	return l.trial.Cluster()
}

func (l *learner) LearnFile(context.Context, int) error {
	l.hasLearned.Store(true)
	return nil
}

// The investigator's file is from before a hold. One liar keeps the newer file to itself, and is
// the first to answer, with a cut of the whole life that no honest server has obeyed (R33).
func TestACensusWeighsACutByTheFileThatItEndsWith(t *testing.T) {
	t.Parallel()
	s := newStream(1)
	withHold := s.World.Cluster.Successor()
	withHold.Holds = []trust.Hold{{Name: "case-17", Hosts: "*"}}
	if err := withHold.Sign(s.World.Authority); err != nil {
		t.Fatal(err)
	}
	lists := func(c *call) error {
		head := &wire.Listed{Stream: s.Stream(), Outline: chain.Outline{Epoch: 1}}
		head.Outline.Add(s.epochs[0].Span())
		return c.send(head, &wire.Mark{State: chain.Ready, ClusterDigest: withHold.Digest()})
	}
	r := &learner{trial: &trial{stream: s}, newer: withHold}
	for server := range r.servers {
		r.servers[server] = after(time.Millisecond, on(wire.KindAskHeads, lists, honest))
	}
	r.servers[0] = func(c *call) error { return c.send(&wire.Cut{Cut: *s.CutWhole()}) }
	synctest.Test(t, func(t *testing.T) {
		g := New(r, patience)
		defer g.Close()
		ends, heard, err := g.ListStreams(t.Context(), func(string) bool { return true })
		if err != nil || heard < 7 || len(ends) != 1 || ends[0].Epoch != 1 {
			t.Errorf("%d servers give the ends %+v, and the error %v", heard, ends, err)
		}
	})
}

// Ten honest servers list a life, and obey a cut before they are asked to show its end.
func TestALifeThatIsCutDuringACensusIsStillListed(t *testing.T) {
	t.Parallel()
	s := newStream(3)
	for name, cut := range map[string]*trust.Cut{"whole": s.CutWhole(), "part": s.CutAt(s.epochs[2].Checkpoint)} {
		ends, heard := s.newTrial(group{10, isOvertakenBy(cut)}).census(t)
		if heard >= 7 && len(ends) != 1 {
			t.Errorf("%s: %d lives, on the word of %d servers", name, len(ends), heard)
		}
	}
}

// Promise 27.
func TestThreeLiarsNeitherHideNorInventTheLivesThatAListLeavesOut(t *testing.T) {
	t.Parallel()
	s := newStream(1)
	leavesOut := func(upTo time.Time) conduct {
		return on(wire.KindAskHeads, func(c *call) error {
			if err := listsThrough(1)(c); err != nil || upTo.IsZero() {
				return err
			}
			cut := *s.CutWhole()
			cut.Host, cut.Date = "gone", upTo
			return c.send(&wire.Cut{Cut: cut})
		}, honest)
	}
	var never time.Time
	lastYear, today := time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC), time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	for _, c := range []struct{ truth, lie time.Time }{{lastYear, never}, {lastYear, today}, {never, today}} {
		r := s.newTrial(group{3, leavesOut(c.lie)}, group{4, leavesOut(c.truth)}, group{3, down})
		synctest.Test(t, func(t *testing.T) {
			g := New(r, patience)
			defer g.Close()
			ends, heard, err := g.ListStreams(t.Context(), func(string) bool { return true })
			if err != nil || heard < 7 || len(ends) != 1 || !g.LeftOutUpTo().Equal(c.truth) {
				t.Errorf("with %+v, %d servers give %d lives, and leave out those up to %v: %v", c, heard, len(ends), g.LeftOutUpTo(), err)
			}
		})
	}
}
