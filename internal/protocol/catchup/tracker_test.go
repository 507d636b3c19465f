package catchup

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

const self = 9

var (
	web      = chain.Stream{Host: "web", Life: 1}
	savedAt  = uint32(5)
	liveAt   = uint32(6)
	longTime = time.Hour
)

// A bench drives a tracker by hand.
type bench struct {
	*Tracker
	t       *testing.T
	now     time.Duration
	entries uint64                 // of each claim
	visits  []*Visit               // handed out and not yet ended
	terms   [disperse.Servers]Term // that the peers name
	mute    disperse.Set           // the peers that name none
}

func newBench(t *testing.T) *bench { return &bench{Tracker: NewTracker(self), t: t, entries: 10} }

// step first has the peers stand by their lists, as each that is in touch does every second.
func (b *bench) step(event Event) {
	for peer := range (peers(0, 8) &^ b.mute).All() {
		named := TermNamed{Round: b.Round(), Peer: peer, AskedAt: b.now, Term: b.terms[peer]}
		b.stepOnce(named)
	}
	b.stepOnce(event)
}

// stepOnce also checks that the view is what a new one would be, if that is quick.
func (b *bench) stepOnce(event Event) {
	b.visits = append(b.visits, b.Step(event, b.now)...)
	if b.Streams() > 10 {
		return
	}
	if kept, fresh := sorted(b.View()), sorted(b.makeView(b.listers())); !reflect.DeepEqual(kept, fresh) {
		b.t.Fatalf("after %T the view is %+v, and should be %+v", event, kept, fresh)
	}
}

func sorted(v *View) View {
	inOrder := *v
	inOrder.unsettledStreams = slices.SortedFunc(v.UnsettledStreams(), chain.Stream.Compare)
	for peer := range inOrder.thinEnds {
		inOrder.thinEnds[peer] = v.ThinEnds(peer)
	}
	return inOrder
}

func TestNoViewIsMadeWhileOnlyTimePasses(t *testing.T) {
	b := newBench(t)
	b.list(peers(0, 8), web)
	b.wait(time.Second)
	first := b.View()
	for range 60 {
		b.wait(time.Second)
	}
	if b.View() != first {
		t.Error("it has made another, although every list still counts")
	}
}

func (b *bench) wait(d time.Duration) {
	b.now += d
	b.step(Tick{})
}

// list has some peers show epoch 5 of these streams, which the server lacks.
func (b *bench) list(peers disperse.Set, streams ...chain.Stream) {
	for peer := range peers.All() {
		claims := map[chain.Stream]*Claim{}
		for _, stream := range streams {
			claims[stream] = &Claim{Stretches: []chain.Stretch{chainOf(5, 5)}, Doubts: Ranges{chain.Only(5)}, Entries: b.entries}
		}
		b.step(ListRead{Round: b.Round(), Peer: peer, AskedAt: b.now, Term: b.terms[peer], Claims: claims})
	}
	b.endIdleVisits()
}

// takeVisit removes the oldest visit that is under way.
func (b *bench) takeVisit() *Visit {
	b.t.Helper()
	if len(b.visits) == 0 {
		b.t.Fatal("no visit is under way")
	}
	visit := b.visits[0]
	b.visits = b.visits[1:]
	return visit
}

// endVisit ends the oldest visit, which either fills its epoch or fails at it.
func (b *bench) endVisit(filled, allAnswered bool) {
	b.t.Helper()
	visit := b.takeVisit()
	page := chain.Only(5)
	if filled {
		for peer := range visit.Pass.Doubters(page).All() {
			visit.Pass.Clear(peer, 5, nil)
		}
	}
	b.handBack(visit, Page{Epochs: page, Fetched: filled, IsConclusive: allAnswered})
}

// handBack ends a visit that has tried a page.
func (b *bench) handBack(visit *Visit, page Page) {
	visit.Pass.EndPage(page)
	outcome := Finished
	if _, more := visit.Pass.NextPage(nil); more {
		outcome = Continued
	}
	b.step(VisitEnded{Visit: visit, Outcome: outcome})
}

// endIdleVisits ends the visits that have nothing to ask, as their comparison would.
func (b *bench) endIdleVisits() {
	for i := 0; i < len(b.visits); {
		visit := b.visits[i]
		if _, hasPage := visit.Pass.NextPage(nil); hasPage {
			i++
			continue
		}
		b.visits = slices.Delete(b.visits, i, i+1)
		b.step(VisitEnded{Visit: visit, Outcome: Finished})
	}
}

func (b *bench) expect(state, stateForWeb chain.State, unrepaired uint64) {
	b.t.Helper()
	v := b.View()
	if v.State != state || v.StateFor(web.Host) != stateForWeb || v.Unrepaired != unrepaired {
		b.t.Fatalf("it is %v, %v for the host, with %d unrepaired; want %v, %v, %d",
			v.State, v.StateFor(web.Host), v.Unrepaired, state, stateForWeb, unrepaired)
	}
}

func peers(first, last int) disperse.Set {
	var set disperse.Set
	for peer := first; peer <= last; peer++ {
		set = set.With(peer)
	}
	return set
}

// mayLack reports whether the tracker holds it possible that the server lacks something saved in an epoch.
func (t *Tracker) mayLack(stream chain.Stream, epoch uint32) bool {
	head, isUnsettled := t.frontier[stream]
	return !t.hasWitnesses || isUnsettled && epoch <= head
}

// Each of the nine peers either has a batch that this server lacks or does not, and
// is either heard or not. The lists come in the order of the peers, so every order of
// arrival is among the cases too.
func TestEveryMixOfHoldersAndSilentPeers(t *testing.T) {
	for holders := range peers(0, 8) + 1 {
		for heard := range peers(0, 8) + 1 {
			b := newBench(t)
			for peer := range heard.All() {
				if holders.Has(peer) {
					b.list(peers(peer, peer), web)
				} else {
					b.list(peers(peer, peer))
				}
			}
			soon := b.View()
			b.wait(longTime)
			later := b.View()
			fail := func(why string) {
				t.Fatalf("with holders %09b and heard %09b, %s", holders, heard, why)
			}

			if (soon.State == chain.Starting) != (heard.Len() < Witnesses) {
				fail("it is " + soon.State.String())
			}
			if (len(b.visits) > 0) != ((holders & heard).Len() >= disperse.Needed) {
				fail("it fetches although it cannot, or does not although it can")
			}
			mayBeSaved := holders.Len() >= disperse.Needed
			if mayBeSaved && !b.mayLack(web, savedAt) {
				fail("it does not miss what was saved")
			}
			if mayBeSaved && (soon.State == chain.Ready || later.StateFor(web.Host) == chain.Ready) {
				fail("it testifies that it has everything")
			}
			if mayBeSaved && (later.Unsettled == 0 && heard.Len() >= Witnesses || later.State == chain.Ready && later.Unrepaired == 0) {
				fail("the status hides the hole")
			}
			if heard.Len() >= Witnesses && b.mayLack(web, liveAt) {
				fail("an epoch that no peer has is in doubt")
			}

			// Liars are all that claim something, or are silent.
			liars := holders | peers(0, 8)&^heard
			unmoved := later.StateFor(web.Host) == chain.Ready && !b.mayLack(web, savedAt) && later.Unrepaired == 0
			if liars.Len() <= disperse.Liars && !unmoved {
				fail("three peers have held it back")
			}
		}
	}
}

func TestAFilledHoleMakesItReadyAndSettled(t *testing.T) {
	b := newBench(t)
	b.list(peers(0, 5), web)
	b.expect(chain.CatchingUp, chain.CatchingUp, 0)
	b.endVisit(true, true) // it began with four lists, and so says nothing of the other two
	b.expect(chain.CatchingUp, chain.CatchingUp, 0)
	b.endVisit(true, true)
	b.expect(chain.Ready, chain.Ready, 0)
	if b.mayLack(web, savedAt) {
		t.Error("the stream is still unsettled")
	}
}

func TestNothingHeardBeforeAPauseOrALossCounts(t *testing.T) {
	for _, event := range []Event{Paused{}, FilesLost{}, PeerFailed{Round: 1, Peer: 0}} {
		b := newBench(t)
		b.list(peers(0, 5))
		b.expect(chain.Ready, chain.Ready, 0)
		earlier := b.Round()

		b.step(event)
		for peer := range 9 {
			b.step(ListRead{Round: earlier, Peer: peer})
		}
		b.list(peers(1, 5))
		b.expect(chain.CatchingUp, chain.CatchingUp, 0)
		b.list(peers(6, 6))
		b.expect(chain.Ready, chain.Ready, 0)
	}
}

func TestAPauseDoesNotMakeItBehindInNothing(t *testing.T) {
	b := newBench(t)
	b.list(peers(0, 8), web)
	b.step(Paused{})
	if behind := b.View().BehindEntries; behind != 10 {
		t.Errorf("before it has heard its peers again, it is %d entries behind", behind)
	}
	b.list(peers(0, 5))
	if behind := b.View().BehindEntries; behind != 0 {
		t.Errorf("its peers show nothing more, and it is %d entries behind", behind)
	}
}

func TestAHoleThatKeepsFailingLetsItBeReadyAndIsTriedAgain(t *testing.T) {
	for _, allAnswered := range []bool{true, false} {
		b := newBench(t)
		b.list(peers(4, 8))
		b.list(peers(0, 3), web)
		for range triesAtAPage {
			b.expect(chain.CatchingUp, chain.CatchingUp, 0)
			b.endVisit(false, allAnswered)
			b.wait(longestRest)
		}
		stateForWeb := chain.CatchingUp
		if allAnswered {
			stateForWeb = chain.Ready // what is left was never saved
		}
		b.expect(chain.Ready, stateForWeb, 1)

		if settled := b.View().Unsettled == 0; settled != allAnswered {
			t.Errorf("when all holders have answered is %v, it is settled: %v", allAnswered, settled)
		}

		// Lists that say the same again must not make it unready again.
		b.list(peers(0, 3), web)
		b.expect(chain.Ready, stateForWeb, 1)
		for len(b.visits) > 0 {
			b.endVisit(true, true)
		}
		b.expect(chain.Ready, chain.Ready, 0)
	}
}

// Three liars and one honest peer are heard first, and the pass begins with those.
func TestFailuresDoNotCountUntilAllWhoClaimTheStreamAreAsked(t *testing.T) {
	for failures := range 2 * triesAtAPage {
		b := newBench(t)
		b.list(peers(0, 3), web)
		for range failures {
			b.endVisit(false, true)
			b.wait(longestRest)
		}
		b.list(peers(4, 8), web)
		b.wait(0)
		b.expect(chain.CatchingUp, chain.CatchingUp, 0)
		b.endVisit(false, true)
		b.wait(0)
		b.expect(chain.CatchingUp, chain.CatchingUp, 0)
		if asked := b.visits[0].Pass.Doubters(chain.Only(5)); asked != peers(0, 8) {
			t.Fatalf("after %d failures the next visit asks only %09b", failures, asked)
		}
	}
}

func TestAFullDiskIsNoReasonToGiveUpOrToWaitLong(t *testing.T) {
	b := newBench(t)
	b.list(peers(0, 8), web)
	for range 100 {
		b.step(VisitEnded{Visit: b.takeVisit(), Outcome: OwnFault})
		b.expect(chain.CatchingUp, chain.CatchingUp, 0)
		b.wait(ownFaultRest)
		if len(b.visits) != 1 {
			t.Fatal("it has not been tried again")
		}
	}
}

func TestAStreamThatIsHeldBackLeavesItReadyAndBehind(t *testing.T) {
	b := newBench(t)
	b.list(peers(0, 8), web)
	b.step(VisitEnded{Visit: b.takeVisit(), Outcome: HeldBack}) // it began with four lists
	b.expect(chain.CatchingUp, chain.CatchingUp, 0)
	b.wait(ownFaultRest)
	b.step(VisitEnded{Visit: b.takeVisit(), Outcome: HeldBack})
	b.expect(chain.Ready, chain.CatchingUp, 1)
	if b.View().BehindEntries == 0 {
		t.Error("it says that it is behind in nothing")
	}
}

func TestALaterHoleMarksOnlyItsHost(t *testing.T) {
	b := newBench(t)
	b.list(peers(0, 8))
	b.list(peers(0, 3), web)
	b.expect(chain.Ready, chain.CatchingUp, 0)
	if behind := b.View().BehindEntries; behind != 10 {
		t.Errorf("it is behind by %d entries", behind)
	}
	b.wait(longTime)
	b.expect(chain.Ready, chain.CatchingUp, 0)
}

// The thief's stream has an epoch that can never be filled, and always something new that can.
func TestAThiefCannotKeepItUnreadyByLettingSomeFetchesSucceed(t *testing.T) {
	b := newBench(t)
	b.list(peers(4, 8))
	b.list(peers(0, 3), web)
	for tries := range 20 {
		if tries >= triesAtAPage {
			b.expect(chain.Ready, chain.CatchingUp, 1)
		}
		b.handBack(b.takeVisit(), Page{Epochs: chain.Only(5), Fetched: true})
		b.wait(longestRest)
	}
}

func TestAThiefCannotMakeItUnreadyAgainWhileThreePeersAreAway(t *testing.T) {
	b := newBench(t)
	b.list(peers(1, 5))
	b.list(peers(0, 0), web)
	b.expect(chain.CatchingUp, chain.CatchingUp, 0)
	b.wait(lateLists)
	b.expect(chain.CatchingUp, chain.CatchingUp, 0) // their lists may still be on the way
	for peer := range peers(6, 8).All() {
		b.step(PeerFailed{Round: b.Round(), Peer: peer})
	}
	b.wait(0)
	b.expect(chain.Ready, chain.CatchingUp, 1)
	b.list(peers(1, 3), web)
	b.expect(chain.Ready, chain.CatchingUp, 1)
	b.endVisit(true, true)
	b.expect(chain.Ready, chain.Ready, 0)
}

func TestTheLastThreeListsAreAwaitedForAWhileAndNoLonger(t *testing.T) {
	for _, failAtOnce := range []bool{true, false} {
		b := newBench(t)
		b.list(peers(1, 5))
		b.list(peers(0, 0), web)
		deadline := 30 * time.Second
		if failAtOnce {
			deadline = 5 * time.Second
			for peer := range peers(6, 8).All() {
				b.step(PeerFailed{Round: b.Round(), Peer: peer})
			}
		}
		b.wait(deadline - time.Second)
		b.expect(chain.CatchingUp, chain.CatchingUp, 0)
		b.wait(time.Second)
		b.expect(chain.Ready, chain.CatchingUp, 1)
	}
}

func TestHoldingMoreThanThePeersIsNotBeingBehind(t *testing.T) {
	b := newBench(t)
	b.list(peers(0, 8))
	b.list(peers(0, 3), web)
	visit := b.takeVisit()
	for peer := range 4 {
		visit.Pass.Clear(peer, 5, nil)
	}
	b.handBack(visit, Page{Epochs: chain.Only(5), IsConclusive: true})

	b.list(peers(0, 3), web)
	if len(b.visits) != 0 || b.View().BehindEntries != 0 {
		t.Fatal("it looks again at once, or says that it is behind")
	}
	b.expect(chain.Ready, chain.Ready, 0)
	b.wait(believeAfreshEvery)
	b.list(peers(0, 3), web)
	if len(b.visits) != 1 {
		t.Fatal("it never looks again")
	}
	b.expect(chain.Ready, chain.Ready, 0)
	b.list(peers(0, 3), web)
	b.expect(chain.Ready, chain.Ready, 0)
	b.endVisit(true, true)
	b.list(peers(0, 3), web)
	b.expect(chain.Ready, chain.Ready, 0)
	if len(b.visits) != 0 || b.View().BehindEntries != 0 {
		t.Fatal("it is still behind after it has looked again")
	}

	// What it found before a loss says nothing of what it holds after it.
	b.visits = nil
	b.step(FilesLost{})
	b.list(peers(0, 8), web)
	b.expect(chain.CatchingUp, chain.CatchingUp, 0)
}

// The peers had lost the epoch when they denied it, and have it again.
func TestARecheckThatFailsMakesTheStreamBehind(t *testing.T) {
	b := newBench(t)
	b.list(peers(0, 8))
	b.list(peers(0, 3), web)
	b.endVisit(true, true)
	b.wait(believeAfreshEvery)
	b.list(peers(0, 3), web)
	for range triesAtAPage {
		b.endVisit(false, false)
		b.wait(longestRest)
	}
	b.list(peers(0, 3), web)
	b.expect(chain.Ready, chain.CatchingUp, 1)
}

func TestARefillOutlastsFailuresAndEndsOnceItIsFilled(t *testing.T) {
	b := newBench(t)
	b.list(peers(4, 8))
	b.list(peers(0, 3), web)
	for range 2 * triesAtAPage {
		b.endVisit(false, false)
		b.wait(longestRest)
	}
	b.step(PeerFailed{Round: b.Round(), Peer: 0})
	b.endVisit(false, false)
	b.wait(longestRest)
	b.list(peers(0, 0), web)
	b.wait(longestRest)
	if !b.visits[0].Refill.Has(5) {
		t.Error("what the peers held at the start counts as new writing")
	}

	b.endVisit(true, true)
	b.list(peers(0, 3))
	b.list(peers(0, 3), web)
	if b.visits[0].Refill.Has(5) {
		t.Error("what the host has added since counts as a refill")
	}
}

// fleet returns so many lives of one host.
func fleet(host string, lives uint32) []chain.Stream {
	var streams []chain.Stream
	for life := range lives {
		streams = append(streams, chain.Stream{Host: host, Life: life + 1})
	}
	return streams
}

func TestStolenHostsLeaveVisitsForTheOthers(t *testing.T) {
	b := newBench(t)
	stolen := fleet("stolen", Visits+100)
	b.list(peers(0, 8), stolen...)
	for b.State() != chain.Ready {
		for range len(b.visits) {
			b.endVisit(false, false)
		}
		b.wait(longestRest)
	}
	if len(b.visits) != retryVisits {
		t.Fatalf("%d visits are under way", len(b.visits))
	}
	b.list(peers(0, 8), append(stolen, web)...)
	if last := b.visits[len(b.visits)-1]; last.Pass.Stream != web {
		t.Error("an honest host's hole waits for the stolen hosts")
	}
}

// The last five lists were read before the first streams were filled, and arrive afterwards.
func TestWhatIsFilledDoesNotCountAsBehindUntilTheEnd(t *testing.T) {
	b := newBench(t)
	streams := fleet("web", 3*Visits)
	b.list(peers(0, 3), streams...)
	b.list(peers(4, 8), streams...)
	for range 2 * Visits {
		b.endVisit(true, true)
	}
	if first := b.lags[streams[0]]; first.entries > 0 {
		t.Errorf("the first stream is still %d entries behind", first.entries)
	}
}

// Three of the six holders go away while the server catches up, so that every stream fails.
func TestASecondFaultDoesNotMakeEveryStreamAThiefs(t *testing.T) {
	b := newBench(t)
	streams := fleet("web", 4*retryVisits)
	b.list(peers(6, 8))
	b.list(peers(0, 5), streams...)
	for b.State() != chain.Ready {
		for range len(b.visits) {
			b.endVisit(false, false)
		}
		b.wait(longestRest)
	}
	for peer := range 3 {
		b.step(PeerFailed{Round: b.Round(), Peer: peer})
	}
	for len(b.visits) > 0 {
		b.endVisit(false, false)
	}

	b.list(peers(0, 2), streams...)
	if behind := b.View().BehindEntries; len(b.visits) != len(streams) || behind != 10*uint64(len(streams)) {
		t.Errorf("with the holders back, it is %d entries behind, and visits %d streams at once", behind, len(b.visits))
	}
}

// Two honest holders are away, and the other two and two liars serve too few true shares.
func TestAFailureWithoutSomeHoldersIsNoProofOfJunk(t *testing.T) {
	b := newBench(t)
	b.list(peers(6, 8))
	b.list(peers(0, 5), web)
	b.endVisit(false, false)
	b.wait(longestRest)
	b.step(PeerFailed{Round: b.Round(), Peer: 0})
	b.step(PeerFailed{Round: b.Round(), Peer: 1})
	for range 3 * triesAtAPage {
		b.endVisit(false, b.visits[0].Pass.Doubters(chain.Only(5)) == peers(2, 5))
		b.wait(longestRest)
	}
	b.list(peers(0, 1), web)
	if v := b.View(); v.Unsettled != 1 || v.StateFor(web.Host) == chain.Ready {
		t.Errorf("%d streams are unsettled, and it says %v of the host", v.Unsettled, v.StateFor(web.Host))
	}
}

// R31. A host may be the only one that can bring what liars withhold.
func TestAHostIsKeptFromResendingOnlyWhileRepairHasNotFailed(t *testing.T) {
	behindBy := func(entries uint64) *bench {
		b := newBench(t)
		b.entries = entries
		b.list(peers(4, 8))
		b.list(peers(0, 3), web)
		return b
	}
	if behindBy(farBehind / 2).View().IsLeftToRepair(web) {
		t.Error("a server that lacks little takes nothing from the host")
	}
	b := behindBy(farBehind)
	if v := b.View(); !v.IsLeftToRepair(web) || v.IsLeftToRepair(chain.Stream{Host: "another", Life: 1}) {
		t.Error("it is not just the stream that is behind which is left to repair")
	}
	for range 20 {
		b.endVisit(false, false)
		b.wait(longestRest / 8)
		for len(b.visits) == 0 {
			b.wait(time.Second)
		}
		if b.View().IsLeftToRepair(web) {
			t.Fatal("repair has failed, and the host still may not resend")
		}
	}
}

// The sweep's invariant, under random orders of lists, failures and visits. Peers 0 to 3
// hold a saved batch that this server never gets. The others say whatever they like.
func TestWhatIsLackingStaysUnsettledWhateverTheOthersDo(t *testing.T) {
	holders := peers(0, 3)
	for seed := range uint64(2000) {
		dice := rand.New(rand.NewPCG(seed, 0))
		b := newBench(t)
		for step := range 100 {
			peer := dice.IntN(9)
			switch dice.IntN(8) {
			case 0:
				b.step(PeerFailed{Round: b.Round(), Peer: peer})
			case 1:
				b.wait(time.Duration(dice.IntN(20)) * time.Second)
			case 2, 3, 4:
				if holders.Has(peer) || dice.IntN(2) == 0 {
					b.list(peers(peer, peer), web)
				} else {
					b.list(peers(peer, peer))
				}
			default:
				if len(b.visits) == 0 {
					continue
				}
				visit := b.takeVisit()
				denying := disperse.Set(dice.Uint32()) & peers(4, 8)
				for other := range denying.All() {
					visit.Pass.ClearAbsent(other, Ranges{chain.Only(5)})
				}
				// If all four holders had served it, it would have passed.
				isConclusive := visit.Pass.Doubters(chain.Only(5))&holders != holders
				b.handBack(visit, Page{Epochs: chain.Only(5), IsConclusive: isConclusive})
			}

			v := b.View()
			hidesIt := v.State == chain.Ready && (v.Unsettled == 0 || v.Unrepaired == 0)
			if hidesIt || !b.mayLack(web, savedAt) {
				t.Fatalf("seed %d, step %d: it lacks a saved batch, and says %+v", seed, step, v)
			}
		}
	}
}

// A wiped server of a very large fleet cannot keep all that its peers list. It has to
// take writes all the same, and may not vouch for anything meanwhile.
func TestListsThatOverflowLetItStartButNotVouch(t *testing.T) {
	b := newBench(t)
	for peer := range 9 {
		b.step(ListRead{Round: b.Round(), Peer: peer, Overflowed: true})
	}
	b.expect(chain.CatchingUp, chain.CatchingUp, 0)
	if !b.mayLack(web, liveAt) {
		t.Error("it vouches without having compared everything")
	}
}

// BenchmarkLevelList is the comparison of one peer's list of a fleet of 40,000 hosts.
func BenchmarkLevelList(b *testing.B) {
	own, theirs := []chain.Stretch{chainOf(1, 129_600)}, []chain.Stretch{chainOf(2, 129_600)}
	for b.Loop() {
		for range 40_000 {
			if Doubts(own, theirs, knowsNothing).Has(129_600) {
				b.Fatal("in doubt")
			}
		}
	}
}

// Three liars list what an honest peer lists, and then say that they have none of it.
func TestAFalseAlarmHoldsOnlyForThePeersThatRaisedIt(t *testing.T) {
	for _, isAtStart := range []bool{true, false} {
		b := newBench(t)
		if !isAtStart {
			b.list(peers(0, 8))
		}
		b.list(peers(0, 3), web)
		visit := b.takeVisit()
		for liar := range disperse.Liars {
			visit.Pass.ClearAbsent(liar, Ranges{chain.Only(5)})
		}
		b.handBack(visit, Page{Epochs: chain.Only(5), IsConclusive: true, WasEmpty: true})

		b.list(peers(0, 6), web)
		b.list(peers(7, 8))
		b.wait(time.Second)
		v := b.View()
		if len(b.visits) == 0 || v.BehindEntries == 0 || isAtStart && v.State == chain.Ready {
			t.Errorf("four honest peers have it, and it is %v, %d behind, with %d visits", v.State, v.BehindEntries, len(b.visits))
		}
	}
}
