package attack

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/store"
	"github.com/shardwitness/shardwitness/internal/wire"
	"github.com/shardwitness/shardwitness/rebuild"
)

// These tests read below a cut that four servers have obeyed before the others got a legal hold (R33).

var (
	erasers = servers(6, 7, 8, 9)
	keepers = everyone &^ erasers
)

// onPunctualSite runs a test on simulated time. A split cut counts only if all four erasers are heard,
// and on the real clock a busy machine can make one of them later than an investigator waits.
func onPunctualSite(t *testing.T, r rules, test func(*testing.T, *site)) {
	onSimulatedTime(t, r, everyone, func(t *testing.T, s *site) {
		s.startAll(t)
		test(t, s)
	})
}

// onBothKindsOfSite runs a test with marked epochs, and with unmarked ones.
func onBothKindsOfSite(t *testing.T, test func(*testing.T, *site)) {
	t.Parallel()
	underBothRules(t, func(t *testing.T, r rules) { onPunctualSite(t, r, test) })
}

// splitByAHold has the erasers obey some cuts, and the keepers get a hold on all hosts before they hear of those.
func (s *site) splitByAHold(t *testing.T, cuts ...*trust.Cut) {
	t.Helper()
	s.stop(everyone)
	for i := range erasers.All() {
		disk, err := store.Open(filepath.Join(s.data(i), "store"), store.Options{FS: s.machines[i].Disk(), Owner: store.OwnerOf(s.Cluster.ID(), i)})
		check(t, err)
		for _, cut := range cuts {
			check(t, disk.AddCuts([]trust.Cut{*cut}))
		}
		check(t, disk.Close())
	}

	s.start(t, keepers)
	next := s.Cluster.Successor()
	next.Holds = []trust.Hold{{Name: "case-17", Hosts: "*"}}
	check(t, next.Sign(s.Authority))
	client := wire.NewClientOn(s.office, s.Cluster, wire.AsInvestigator(s.Investigator("*")))
	defer client.Close()
	var errs []error
	for i := range keepers.All() {
		errs = append(errs, client.Ask(patient(t), i, &wire.ClusterFile{File: next.Marshal()}, nil))
	}
	check(t, errors.Join(errs...))
	s.start(t, erasers)
	s.waitReady(t, everyone)
}

// beforeTheRefill has the erasers show nothing below an epoch, as they do until repair has brought that back.
func (v *investigator) beforeTheRefill(firstKept uint32, delay time.Duration) *investigator {
	story := rewriting(func(e *hostile.Epoch) {
		if e.Number < firstKept {
			e.Drop(chain.Everything)
		}
	})
	story.Delay = delay
	return v.hears(erasers, story)
}

func TestARebuildReadsWhatWasRefilledBelowACut(t *testing.T) {
	onBothKindsOfSite(t, func(t *testing.T, s *site) {
		h := s.host("held").fiveEpochs(t)
		s.splitByAHold(t, h.CutAt(h.at(4, 0).checkpoint))
		o := s.investigator(t).hears(servers(0, 1, 2), down).rebuild(t, whole(h))
		o.is(t, "intact; valid 1-100")
		o.hasExpired(t, "")
	})
}

// hasExpired fails the test unless just so much is reported as expired, as in "1-20".
func (o *outcome) hasExpired(t *testing.T, want string) {
	t.Helper()
	var spans []string
	for _, f := range o.found(rebuild.Expired) {
		spans = append(spans, span(f.Life, f.First, f.Last))
	}
	if got := strings.Join(spans, " "); got != want {
		t.Errorf("%q is said to have expired, want %q", got, want)
	}
}

// fiveEpochs writes the entries 1-100, and a clean stop.
func (h *host) fiveEpochs(t *testing.T) *host {
	t.Helper()
	h.epoch(t, 4, chain.Turn)
	h.epoch(t, 4, chain.Turn)
	return h.usual(t)
}

func TestARebuildReadsWhatIsOnHoldBelowAContestedCut(t *testing.T) {
	onBothKindsOfSite(t, testARebuildReadsWhatIsOnHoldBelowAContestedCut)
}

func testARebuildReadsWhatIsOnHoldBelowAContestedCut(t *testing.T, s *site) {
	h, twice := s.host("held").fiveEpochs(t), s.host("cut twice").fiveEpochs(t)
	s.publish(t, twice.CutAt(twice.at(2, 0).checkpoint), everyone)

	// The receipts of an outage are sealed only after it.
	outage := s.host("outage")
	for range 4 {
		outage.begin()
		outage.batch(perBatch, chain.Turn)
	}
	outage.epoch(t, 1, chain.Stop)
	outage.save(t)

	cut := h.CutAt(h.at(4, 0).checkpoint)
	s.splitByAHold(t, cut, twice.CutAt(twice.at(4, 0).checkpoint), outage.CutAt(outage.at(4, 0).checkpoint))

	read := func(v *investigator, r rebuild.Request, verdict, expired string) {
		t.Helper()
		o := v.beforeTheRefill(4, 0).rebuild(t, r)
		o.is(t, verdict)
		o.hasExpired(t, expired)
	}
	v := s.investigator(t)
	read(v, whole(h), "intact; valid 1-100", "")
	read(v, whole(outage), fmt.Sprintf("intact; valid 1-%d", 5*perBatch), "")
	read(v, whole(twice), "intact; valid 21-100", "1-20")
	read(v, rebuild.Request{Host: h.name(), From: 3, To: 7}, "intact; valid 3-7", "")
	read(v, rebuild.Request{Host: h.name(), From: 45, To: 65}, "intact; valid 45-65", "")
	read(v, rebuild.Request{Host: h.name(), From: 85, To: 90}, "intact; valid 85-90", "")
	read(v, between(h.at(2, 1), h.at(2, 2)), "intact; valid 21-30", "")

	// The first seven to answer include only three that have kept it.
	read(s.investigator(t).hears(servers(0, 1, 2), late), whole(h), "intact; valid 1-100", "")
	read(s.investigator(t).hears(servers(0, 1), down), whole(h), "intact; valid 1-100", "")
	read(s.investigator(t).hears(servers(0, 1, 2), down), whole(h), "intact; valid 61-100", "1-60")
}

// Promises 24, 47 and 75. The servers have erased for an earlier cut, and show only the one that the hold has overtaken.
func TestARebuildReadsWhatIsOnHoldBetweenTwoCuts(t *testing.T) {
	onBothKindsOfSite(t, testARebuildReadsWhatIsOnHoldBetweenTwoCuts)
}

func testARebuildReadsWhatIsOnHoldBetweenTwoCuts(t *testing.T, s *site) {
	h, ended := s.host("held").fiveEpochs(t), s.host("ended").fiveEpochs(t)
	s.splitByAHold(t, h.CutAt(h.at(5, 0).checkpoint), ended.CutWhole())

	erasedBelow := func(kept uint32) *hostile.Story {
		return rewriting(func(e *hostile.Epoch) {
			if e.Number < kept {
				e.Drop(chain.Everything)
			}
		})
	}
	read := func(v *investigator, r rebuild.Request, verdict, expired string) {
		t.Helper()
		o := v.rebuild(t, r)
		o.is(t, verdict)
		o.hasExpired(t, expired)
	}
	v := s.investigator(t).hears(everyone, erasedBelow(3))
	read(v, whole(h), "intact; valid 41-100", "1-40")
	read(v, rebuild.Request{Host: h.name(), From: 30, To: 50}, "intact; valid 41-50", "30-40")
	read(v, rebuild.Request{Host: h.name(), From: 41, To: 50}, "intact; valid 41-50", "")
	read(v, rebuild.Request{Host: h.name(), From: 3, To: 7}, "intact; valid", "3-7")
	if h.at(5, 0).checkpoint.Marked {
		read(v, whole(ended), "intact; valid 41-100", "1-40")
	} else {
		read(v, whole(ended), "intact; valid 41-80", "1-40 81-100")
	}

	// One honest server has yet to erase, so the liars can bring back pieces of what has expired.
	const liars, slow disperse.Set = 0b0111, 0b1000
	for _, lie := range []*hostile.Story{
		denyAll,
		inEpoch(2, func(e *hostile.Epoch) { e.Drop(chain.Everything) }),
		inEpoch(2, func(e *hostile.Epoch) { e.Drop(chain.Only(2)) }),
	} {
		o := s.investigator(t).hears(everyone&^liars&^slow, erasedBelow(3)).hears(liars, lie).rebuild(t, whole(h))
		o.is(t, "intact; valid 41-100", "intact; valid 1-20 41-100")
		o.hasExpired(t, span(1, o.Entries-60+1, 40))
	}
}

// Promise 47. The evidence has to show the quiet hold, since no cluster file contests the cut.
func TestARebuildReadsWhatIsOnAQuietHoldBetweenTwoCuts(t *testing.T) {
	onBothKindsOfSite(t, func(t *testing.T, s *site) {
		h := s.host("held").fiveEpochs(t)
		s.placeQuietHold(t, everyone)
		erased := rewriting(func(e *hostile.Epoch) {
			if e.Number < 3 {
				e.Drop(chain.Everything)
			}
		})
		cut := h.CutAt(h.at(5, 0).checkpoint)
		erased.Cut = showCut(cut).Cut
		onlyInAnswers := *erased
		onlyInAnswers.Statement = func(statement *chain.Statement) {
			for i := range statement.Lives {
				statement.Lives[i].Cut = nil
			}
		}
		for _, story := range []*hostile.Story{erased, &onlyInAnswers} {
			o := s.investigator(t).hears(everyone, story).rebuild(t, whole(h))
			o.is(t, "intact; valid 41-100")
			o.hasExpired(t, "1-40")
		}
	})
}

// Only three honest servers have kept the epochs, so the liars decide how much can be proven.
func TestLiarsAddNoFindingBelowAContestedCut(t *testing.T) {
	onBothKindsOfSite(t, testLiarsAddNoFindingBelowAContestedCut)
}

func testLiarsAddNoFindingBelowAContestedCut(t *testing.T, s *site) {
	h := s.host("held").fiveEpochs(t)
	s.splitByAHold(t, h.CutAt(h.at(4, 0).checkpoint))

	withholds := func(epoch uint32, indexes chain.Range) *hostile.Story {
		return inEpoch(epoch, func(e *hostile.Epoch) { e.Drop(indexes) })
	}
	for name, story := range map[string]*hostile.Story{
		"the first epoch":    withholds(1, chain.Everything),
		"an epoch":           withholds(2, chain.Everything),
		"the last below":     withholds(3, chain.Everything),
		"a batch":            withholds(2, chain.Only(2)),
		"the end of one":     withholds(2, chain.Range{First: 3, Last: 4}),
		"the key shares":     inEpoch(2, (*hostile.Epoch).SpoilKeyShare),
		"all of it":          denyAll,
		"by editing":         s.named(t, "edit", 0),
		"by mixing the lies": s.named(t, "mixed", 0),
	} {
		o := s.investigator(t).hearsFirst(servers(0, 1, 2), story).beforeTheRefill(4, late.Delay).rebuild(t, whole(h))
		expiredBeside := map[string]string{"61-100": "1-60", "1-20 61-100": "21-60", "1-40 61-100": "41-60", "1-100": "",
			"21-100": "1-20", "41-100": "1-40", "1-20 41-100": "21-40"}
		expired, isAllowed := expiredBeside[strings.TrimPrefix(o.String(), "intact; valid ")]
		if !isAllowed {
			t.Errorf("the rebuild gives %v", o)
		}
		o.is(t, o.String())
		o.hasExpired(t, expired)
		if t.Failed() {
			t.Fatalf("the liars withhold %s", name)
		}
	}
}

func TestARebuildReadsALifeThatIsOnHoldAndCutWhole(t *testing.T) {
	onBothKindsOfSite(t, testARebuildReadsALifeThatIsOnHoldAndCutWhole)
}

func testARebuildReadsALifeThatIsOnHoldAndCutWhole(t *testing.T, s *site) {
	h := s.host("held").usual(t)
	s.splitByAHold(t, h.CutWhole())

	// Nothing follows the last epoch, so only the servers' agreement can vouch for it.
	o := s.investigator(t).beforeTheRefill(trust.WholeLife, 0).rebuild(t, whole(h))
	if h.at(3, 0).checkpoint.Marked {
		o.is(t, "intact; valid 1-60")
		o.hasExpired(t, "")
	} else {
		o.is(t, "intact; valid 1-40")
		o.hasExpired(t, "41-60")
	}

	// Three servers show signed ends of what seven deny.
	o = s.investigator(t).hearsFirst(servers(0, 1, 2), denyAll).beforeTheRefill(trust.WholeLife, late.Delay).rebuild(t, whole(h))
	o.is(t, "intact; valid")
	o.hasExpired(t, "1-60")
}

// The host's own epoch was saved on the four erasers and on three liars. A thief has given his to the three others.
func TestAThiefsEpochIsNotValidWhereACutHasErasedItsRival(t *testing.T) {
	t.Parallel()
	s := unmarked.ownSite(t, everyone) // servers that agree store no rival
	const liars, laggards disperse.Set = 0b000111, 0b111000
	h := s.host("stolen")
	s.vouch(everyone, h.name()) // so each signs for what it alone has, as earlier releases do (R37)
	s.noRepair(h.name())
	h.epoch(t, 4, chain.Turn)
	h.save(t)
	thief := h.clone(t)
	thief.says = func(seq uint64) string { return fmt.Sprintf("thief %04d", seq) }

	// The thief comes first, since a server that has seen its peers' lists would ask them about his rivals (R16).
	thief.to = laggards
	thief.usual(t)
	h.to = liars | erasers
	h.usual(t)
	s.splitByAHold(t, h.CutAt(h.at(4, 0).checkpoint))

	f := &theft{site: s, victim: h, thief: thief}
	o := s.investigator(t).hearsFirst(liars, f.serving(thief.parts...)).beforeTheRefill(4, late.Delay).rebuild(t, rebuild.Request{Host: h.name(), To: 40})
	if len(o.valid) > 20 {
		t.Errorf("the rebuild gives %v", o)
	}
	o.is(t, o.String())
}

// Promise 47. The servers have obeyed the cut of one host. Only liars have those of the other, from before a quiet hold.
func TestLiarsCannotExpireWhatAQuietHoldKeeps(t *testing.T) {
	t.Parallel()
	s := ownSite(t, everyone)
	cut, held := s.host("cut").usual(t), s.host("held").usual(t)
	s.publish(t, cut.CutAt(cut.at(2, 0).checkpoint), everyone)
	s.placeQuietHold(t, everyone)

	liars := servers(0, 1, 2)
	for _, shown := range []*trust.Cut{held.CutAt(held.at(3, 0).checkpoint), held.CutWhole()} {
		o := s.investigator(t).hearsFirst(liars, showCut(shown)).rebuild(t, whole(held))
		o.is(t, "intact; valid 1-60")
		o.hasExpired(t, "")
	}
	for _, shown := range []*trust.Cut{nil, cut.CutWhole()} {
		o := s.investigator(t).hearsFirst(liars, showCut(shown)).rebuild(t, whole(cut))
		o.is(t, "intact; valid 21-60")
		o.hasExpired(t, "1-20")
	}

	wholeCut := &wire.Cut{Cut: *held.CutWhole()}
	listsWholeCut := &hostile.Story{Instead: func(_ int, question wire.Message) []wire.Message {
		if question.Kind() != wire.KindAskHeads {
			return nil
		}
		return []wire.Message{wholeCut}
	}}
	census, err := s.investigator(t).hearsFirst(liars, listsWholeCut).Hosts(patient(t))
	check(t, err)
	if len(census.Heads) != 2 || census.Heads[0].Expired || census.Heads[1].Expired {
		t.Errorf("the census has %+v", census.Heads)
	}
}

func TestLiarsCannotExpireWhatAQuietHoldKeepsOfARegistrarsHost(t *testing.T) {
	t.Parallel()
	s := marked.stoppedSite(t, everyone)
	registrar := s.AddRegistrar("provisioning", "held*")
	check(t, os.WriteFile(s.file, s.Cluster.Marshal(), 0o600))
	s.start(t, everyone)
	s.waitReady(t, everyone)
	held := s.host("held")
	held.Host = registrar.Enroll(held.name(), 1)
	held.usual(t)
	s.placeQuietHold(t, everyone)

	o := s.investigator(t).hearsFirst(servers(0, 1, 2), showCut(held.CutAt(held.at(3, 0).checkpoint))).rebuild(t, whole(held))
	o.is(t, "intact; valid 1-60")
	o.hasExpired(t, "")
}

// Promises 2 and 47. One server is down, so a cut only hides. A quiet hold overtakes it, and the servers' statements still show the cut.
func TestAQuietHoldBringsBackTheHiddenEntriesOfARegistrarsHost(t *testing.T) {
	t.Parallel()
	s := marked.stoppedSite(t, everyone)
	registrar := s.AddRegistrar("provisioning", "held*")
	check(t, os.WriteFile(s.file, s.Cluster.Marshal(), 0o600))
	s.start(t, everyone)
	s.waitReady(t, everyone)
	held := s.host("held")
	held.Host = registrar.Enroll(held.name(), 1)
	held.usual(t)

	nine := everyone.Without(9)
	s.stop(servers(9))
	s.publish(t, held.CutAt(held.at(3, 0).checkpoint), nine)
	s.placeQuietHold(t, nine)
	for server := range nine.All() {
		eventually(t, "a server has suspended the cut", func() bool {
			epochs := 0
			s.fetch(t, server, held.Stream(), wire.Checkpoints, func(f wire.Frame) error {
				if f.Kind == wire.KindHeldCheckpoint {
					epochs++
				}
				return nil
			})
			return epochs == 3
		})
	}
	s.waitReady(t, nine)

	o := s.investigator(t).rebuild(t, whole(held))
	o.is(t, "intact; valid 1-60")
	o.hasExpired(t, "")
}

func (s *site) placeQuietHold(t *testing.T, to disperse.Set) {
	t.Helper()
	hold := expiry.SealedHold{Revised: time.Now().Truncate(time.Second), StopsOthers: true}
	hold.Sign(s.Cluster, s.Authority)
	client := wire.NewClientOn(s.office, s.Cluster, wire.AsInvestigator(s.Investigator("*")))
	defer client.Close()
	for server := range to.All() {
		check(t, client.Ask(patient(t), server, &wire.SealedHold{SealedHold: hold}, nil))
	}
}
