package attack

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
	"github.com/shardwitness/shardwitness/rebuild"
)

// claimCut has statements carry a cut that the authority has not signed.
func claimCut(epoch uint32, firstSeq uint64) *hostile.Story {
	return statement(func(s *chain.Statement) {
		for i := range s.Lives {
			stream := chain.Stream{Host: s.Host, Life: s.Lives[i].Life}
			s.Lives[i].Cut = hostile.ForgeCut(stream, epoch, firstSeq)
			s.Lives[i].Epochs.First = min(epoch, s.Lives[i].Epochs.Last)
		}
	})
}

// showCut has statements and answers carry a given cut, or none.
func showCut(cut *trust.Cut) *hostile.Story {
	return &hostile.Story{Cut: func(chain.Stream, *trust.Cut) *trust.Cut { return cut }}
}

// The host was cut off for longer than the retention, and has saved its backlog today.
// Its first epochs claim to be old, and their receipts are sealed only in the last. Four
// servers say that they have expired (R33).
func TestABacklogThatWasSavedTodayOutlivesAForgedCut(t *testing.T) {
	t.Parallel()
	const outage = 100 * 24 * time.Hour
	liars := servers(0, 1, 2, 3)
	s := sharedSite(t, everyone)
	h := s.host("backlog")
	h.Now -= outage.Microseconds()
	for range 3 {
		h.begin()
		h.batch(perBatch, chain.Turn)
	}
	h.Now += outage.Microseconds()
	h.epoch(t, 1, chain.Stop)
	h.save(t)

	o := s.investigator(t).hears(liars, claimCut(3, 2*perBatch+1)).rebuild(t, whole(h))
	if o.Verdict != rebuild.Intact || o.Entries != 4*perBatch {
		t.Errorf("%d entries were saved today, and the rebuild gives: %v", 4*perBatch, o)
	}
}

// publish gives some servers a cut.
func (s *site) publish(t *testing.T, cut *trust.Cut, to disperse.Set) {
	t.Helper()
	key, grant := s.Investigator("*")
	client := wire.NewClientOn(s.office, s.Cluster, wire.AsInvestigator(key, grant))
	defer client.Close()
	for server := range to.All() {
		check(t, client.PublishCuts(patient(t), server, []trust.Cut{*cut}))
	}
}

// isExpiredBelow fails the test unless the entries below a number are reported as expired, and no others.
func (o *outcome) isExpiredBelow(t *testing.T, firstKept uint64) {
	t.Helper()
	expired := o.found(rebuild.Expired)
	if len(expired) != 1 || expired[0].First != 1 || expired[0].Last != firstKept-1 {
		t.Errorf("the entries below %d have expired, and the report has %+v", firstKept, expired)
	}
}

// The stream has been cut twice. Whatever liars say of that, one honest server is enough.
func TestLiesAboutCutsChangeNoAnswer(t *testing.T) {
	t.Parallel()
	s := sharedSite(t, everyone)
	h := s.host("cut twice").usual(t)
	older, newer := h.CutAt(h.at(2, 0).checkpoint), h.CutAt(h.at(3, 0).checkpoint)
	s.publish(t, older, everyone)
	s.publish(t, newer, everyone)

	stories := map[string]*hostile.Story{
		"withhold the cut":     showCut(nil),
		"replay the older cut": showCut(older),
		"forge a whole cut":    showCut(hostile.ForgeCut(h.Stream(), trust.WholeLife, 61)),
		"show another host's":  {Instead: answerOutlinesWith(s.host("other").usual(t).CutWhole())},
	}
	for _, how := range []string{"edit", "drop", "reorder", "invent", "mixed"} {
		stories[how] = s.named(t, how, 0)
	}
	for name, story := range stories {
		run(t, "three "+name, func(t *testing.T) {
			o := s.investigator(t).hearsFirst(servers(0, 1, 2), story).rebuild(t, whole(h))
			o.is(t, "intact; valid 41-60")
			o.isExpiredBelow(t, 41)
		})
	}
	run(t, "six withhold it, and three are down", func(t *testing.T) {
		o := s.investigator(t).hears(servers(0, 1, 2, 3, 4, 5), showCut(nil)).hears(servers(6, 7, 8), down).rebuild(t, whole(h))
		o.is(t, "intact; valid 41-60")
		o.isExpiredBelow(t, 41)
	})
	run(t, "ten replay the older cut", func(t *testing.T) {
		s.investigator(t).hears(everyone, showCut(older)).rebuild(t, whole(h)).is(t, "damaged; valid 41-60; gap 21-40")
	})
}

func answerOutlinesWith(cut *trust.Cut) func(int, wire.Message) []wire.Message {
	return func(_ int, question wire.Message) []wire.Message {
		if question.Kind() != wire.KindAskOutlines {
			return nil
		}
		return []wire.Message{&wire.Cut{Cut: *cut}}
	}
}

func TestALifeThatIsCutWholeIsReportedAndListed(t *testing.T) {
	t.Parallel()
	s := sharedSite(t, everyone)
	name := unique("cut whole")
	old := s.life(name, 1).usual(t)
	s.publish(t, old.CutWhole(), everyone)
	current := s.life(name, 2).usual(t)

	v := s.investigator(t)
	o := v.rebuild(t, whole(current))
	o.is(t, "intact; valid 2:1-60")
	o.isExpiredBelow(t, 61)

	audit, err := v.Audit(patient(t), name, time.Time{}, time.Time{})
	check(t, err)
	if audit.Verdict != rebuild.Unbroken || audit.Count(rebuild.Expired) != 1 || audit.Entries != 60 {
		t.Errorf("the audit gives %+v", audit)
	}

	census, err := v.Hosts(patient(t))
	check(t, err)
	heads := slices.DeleteFunc(census.Heads, func(h rebuild.Head) bool { return h.Host != name })
	if !census.Complete || len(heads) != 2 || !heads[0].Expired || heads[0].LastSeq != 60 || heads[1].Expired {
		t.Errorf("the census is complete: %v, and has %+v", census.Complete, heads)
	}
}

// A hold is placed on two hosts. The servers have obeyed an earlier cut of one. The cuts of the other
// are by a restored authority that has forgotten the hold, and only liars show them (R33).
func TestARebuildObeysAContestedCutOnlyIfFourServersShowIt(t *testing.T) {
	t.Parallel()
	s := ownSite(t, everyone)
	cut, gone, held := s.host("cut").usual(t), s.host("gone").usual(t), s.host("held").usual(t)
	s.publish(t, cut.CutAt(cut.at(3, 0).checkpoint), everyone)
	s.publish(t, gone.CutWhole(), everyone)
	forgetful := []*trust.Cut{held.CutAt(held.at(3, 0).checkpoint), held.CutWhole()}

	next := s.Cluster.Successor()
	next.Holds = []trust.Hold{{Name: "case-17", Hosts: "*"}}
	check(t, next.Sign(s.Authority))
	client := wire.NewClient(s.Cluster, wire.AsInvestigator(s.Investigator("*")))
	defer client.Close()
	for server := range everyone.All() {
		check(t, client.Ask(patient(t), server, &wire.ClusterFile{File: next.Marshal()}, nil))
	}

	// Each investigator begins with the file that lacks the hold, and hears the liars first.
	liars := servers(0, 1, 2)
	for _, shown := range forgetful {
		v := s.investigator(t).hearsFirst(liars, showCut(shown))
		o := v.rebuild(t, whole(held))
		o.is(t, "intact; valid 1-60")
		if expired := o.found(rebuild.Expired); len(expired) > 0 {
			t.Errorf("what is on hold is said to have expired: %+v", expired)
		}
	}

	v := s.investigator(t).hearsFirst(liars, showCut(nil)).hears(servers(7, 8, 9), down)
	o := v.rebuild(t, whole(cut))
	o.is(t, "intact; valid 41-60")
	o.isExpiredBelow(t, 41)
	v.rebuild(t, whole(gone)).isExpiredBelow(t, 61)

	listsWholeCut := &hostile.Story{Instead: func(_ int, question wire.Message) []wire.Message {
		if question.Kind() != wire.KindAskHeads {
			return nil
		}
		return []wire.Message{&wire.Cut{Cut: *forgetful[1]}}
	}}
	census, err := s.investigator(t).hearsFirst(liars, listsWholeCut).Hosts(patient(t))
	check(t, err)
	if len(census.Heads) != 3 {
		t.Errorf("the census has %+v", census.Heads)
	}
	for _, head := range census.Heads {
		if head.Expired != (head.Host == gone.name()) {
			t.Errorf("the census has %+v", head)
		}
	}
}

// Sixty entries were saved, and the signers of the cut could agree only on forty.
func TestACensusSaysThatTheEndOfAWholeCutIsUnsure(t *testing.T) {
	t.Parallel()
	s := sharedSite(t, everyone)
	h := s.host("unsure").usual(t)
	cut := h.CutWhole()
	cut.FirstSeq, cut.EndIsUnsure = 41, true
	check(t, cut.Sign(s.Cluster, s.Authority))
	s.publish(t, cut, everyone)

	census, err := s.investigator(t).Hosts(patient(t))
	check(t, err)
	i := slices.IndexFunc(census.Heads, func(head rebuild.Head) bool { return head.Host == h.name() })
	if i < 0 {
		t.Fatal("the census lacks the host")
	}
	if head := census.Heads[i]; !head.Expired || head.LastSeq != 40 || !head.EndIsUnsure {
		t.Errorf("the census has %+v", head)
	}
}

// The investigator has the restored authority's cluster file, and the honest servers have the branch with
// the hold. The liars' cut is not contested by the file that the rebuild goes by, so it must not end intact (R34).
func TestACutThatOnlyAnotherBranchContestsLeavesARebuildIncomplete(t *testing.T) {
	t.Parallel()
	s := ownSite(t, everyone)
	held := s.host("held").usual(t)
	withHold, restored := s.Cluster.Successor(), s.Cluster.Successor()
	withHold.Holds = []trust.Hold{{Name: "case-17", Hosts: "*"}}
	check(t, withHold.Sign(s.Authority))
	check(t, restored.Sign(s.Authority))
	client := wire.NewClient(s.Cluster, wire.AsInvestigator(s.Investigator("*")))
	defer client.Close()
	for server := range everyone.All() {
		check(t, client.Ask(patient(t), server, &wire.ClusterFile{File: withHold.Marshal()}, nil))
	}
	cut := held.CutAt(held.at(3, 0).checkpoint)
	check(t, cut.Sign(restored, s.Authority))

	s.file = filepath.Join(t.TempDir(), "cluster.json")
	check(t, os.WriteFile(s.file, restored.Marshal(), 0o600))
	o := s.investigator(t).hearsFirst(servers(0, 1, 2), showCut(cut)).rebuild(t, whole(held))
	if o.Verdict != rebuild.Incomplete {
		t.Errorf("the rebuild gives %v", o)
	}
}
