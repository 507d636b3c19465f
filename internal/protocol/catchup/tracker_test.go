package catchup

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

const self = 9

var (
	web      = chain.Stream{Host: "web", Life: 1}
	savedAt  = chain.Position{Epoch: 5}
	liveAt   = chain.Position{Epoch: 6, Index: 1}
	longTime = time.Hour
)

// A bench drives a tracker by hand.
type bench struct {
	*Tracker
	t     *testing.T
	now   time.Duration
	turns []*Turn // handed out and not yet ended
}

func newBench(t *testing.T) *bench { return &bench{Tracker: NewTracker(self), t: t} }

func (b *bench) step(event Event) { b.turns = append(b.turns, b.Step(event, b.now)...) }

func (b *bench) wait(d time.Duration) {
	b.now += d
	b.step(Tick{})
}

// list has some peers show epoch 5 of these streams, which the server lacks.
func (b *bench) list(peers disperse.Set, streams ...chain.Stream) {
	for peer := range peers.All() {
		claims := map[chain.Stream]*Claim{}
		for _, stream := range streams {
			claims[stream] = &Claim{Stretches: []chain.Stretch{chainOf(5, 5)}, Doubts: Ranges{chain.Only(5)}, Entries: 10}
		}
		b.step(ListRead{Round: b.Round(), Peer: peer, Claims: claims})
	}
}

// endTurn ends the oldest turn, which either fills its epoch or fails at it.
func (b *bench) endTurn(filled, allAnswered bool) {
	b.t.Helper()
	if len(b.turns) == 0 {
		b.t.Fatal("no turn is under way")
	}
	turn := b.turns[0]
	b.turns = b.turns[1:]
	page := chain.Only(5)
	if filled {
		for peer := range turn.Exam.Doubters(page).All() {
			turn.Exam.Clear(peer, 5, nil)
		}
	}
	failed := turn.Exam.EndPage(page, allAnswered, false)
	_, more := turn.Exam.NextPage(nil)
	b.step(TurnEnded{Turn: turn, Fetched: filled, Failed: failed, Over: !more})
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
			if (len(b.turns) > 0) != ((holders & heard).Len() >= disperse.Needed) {
				fail("it fetches although it cannot, or does not although it can")
			}
			mayBeSaved := holders.Len() >= disperse.Needed
			if mayBeSaved && !later.NeedsPeerCheck(web, savedAt, 1) {
				fail("a rival would get a receipt")
			}
			if mayBeSaved && (soon.State == chain.Ready || later.StateFor(web.Host) == chain.Ready) {
				fail("it testifies that it has everything")
			}
			if mayBeSaved && (later.Unsettled == 0 && heard.Len() >= Witnesses || later.State == chain.Ready && later.Unrepaired == 0) {
				fail("the status hides the hole")
			}
			if heard.Len() >= Witnesses && later.NeedsPeerCheck(web, liveAt, 1) {
				fail("live writes wait for the peers")
			}

			// Liars are all that claim something, or are silent.
			liars := holders | peers(0, 8)&^heard
			unmoved := later.StateFor(web.Host) == chain.Ready && later.IsSure() && later.Unrepaired == 0
			if liars.Len() <= disperse.Liars && !unmoved {
				fail("three peers have held it back")
			}
		}
	}
}

func TestAFilledHoleMakesItReadyAndSure(t *testing.T) {
	b := newBench(t)
	b.list(peers(0, 5), web)
	b.expect(chain.CatchingUp, chain.CatchingUp, 0)
	b.endTurn(true, true) // it began with four lists, and so says nothing of the other two
	b.expect(chain.CatchingUp, chain.CatchingUp, 0)
	b.endTurn(true, true)
	b.expect(chain.Ready, chain.Ready, 0)
	if !b.View().IsSure() {
		t.Error("offers still need a peer check")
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
		_, isLoss := event.(FilesLost)
		if b.View().NeedsPeerCheck(web, liveAt, 1) != isLoss {
			t.Errorf("after %T, a peer check is needed: %v", event, !isLoss)
		}
		b.list(peers(6, 6))
		b.expect(chain.Ready, chain.Ready, 0)
	}
}

func TestAHoleThatKeepsFailingIsSetAsideAndTriedAgain(t *testing.T) {
	for _, allAnswered := range []bool{true, false} {
		b := newBench(t)
		b.list(peers(4, 8))
		b.list(peers(0, 3), web)
		for range maxFailedTurns {
			b.expect(chain.CatchingUp, chain.CatchingUp, 0)
			b.endTurn(false, allAnswered)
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
		for len(b.turns) > 0 {
			b.endTurn(true, true)
		}
		b.expect(chain.Ready, chain.Ready, 0)
	}
}

// Three liars and one honest peer are heard first, and the exam begins with those.
func TestFailuresDoNotCountUntilAllWhoClaimTheStreamAreAsked(t *testing.T) {
	for failures := range 2 * maxFailedTurns {
		b := newBench(t)
		b.list(peers(0, 3), web)
		for range failures {
			b.endTurn(false, true)
			b.wait(longestRest)
		}
		b.list(peers(4, 8), web)
		b.wait(0)
		b.expect(chain.CatchingUp, chain.CatchingUp, 0)
		b.endTurn(false, true)
		b.wait(0)
		b.expect(chain.CatchingUp, chain.CatchingUp, 0)
		if asked := b.turns[0].Exam.Doubters(chain.Only(5)); asked != peers(0, 8) {
			t.Fatalf("after %d failures the next turn asks only %09b", failures, asked)
		}
	}
}

func TestAFullDiskIsNoReasonToGiveUpOrToWaitLong(t *testing.T) {
	b := newBench(t)
	b.list(peers(0, 8), web)
	for range 100 {
		turn := b.turns[0]
		b.turns = nil
		b.step(TurnEnded{Turn: turn, OwnFault: true})
		b.expect(chain.CatchingUp, chain.CatchingUp, 0)
		b.wait(ownFaultRest)
		if len(b.turns) != 1 {
			t.Fatal("it has not been tried again")
		}
	}
}

func TestAStreamThatIsHeldBackLeavesItReadyAndBehind(t *testing.T) {
	b := newBench(t)
	b.list(peers(0, 8), web)
	b.step(TurnEnded{Turn: b.turns[0], OwnFault: true, HeldBack: true})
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
	for exams := range 20 {
		turn := b.turns[0]
		b.turns = nil
		b.step(TurnEnded{Turn: turn, Fetched: true})
		if exams >= maxFailedTurns {
			b.expect(chain.Ready, chain.CatchingUp, 1)
		}
		b.endTurn(false, true)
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
	b.endTurn(true, true)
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
	turn := b.turns[0]
	b.turns = nil
	for peer := range 4 {
		turn.Exam.Clear(peer, 5, nil)
	}
	turn.Exam.EndPage(chain.Only(5), true, false)
	b.step(TurnEnded{Turn: turn, Over: true})

	b.list(peers(0, 3), web)
	if len(b.turns) != 0 {
		t.Fatal("it looks again at once")
	}
	b.wait(longestRest)
	b.list(peers(0, 3), web)
	if len(b.turns) != 1 {
		t.Fatal("it never looks again")
	}
	b.expect(chain.Ready, chain.Ready, 0)

	// What it found before a loss says nothing of what it holds after it.
	b.turns = nil
	b.step(FilesLost{})
	b.list(peers(0, 8), web)
	b.expect(chain.CatchingUp, chain.CatchingUp, 0)
}

func TestStolenHostsLeaveTurnsForTheOthers(t *testing.T) {
	b := newBench(t)
	var stolen []chain.Stream
	for life := range uint32(100) {
		stolen = append(stolen, chain.Stream{Host: "stolen", Life: life + 1})
	}
	b.list(peers(0, 8), stolen...)
	for b.View().State != chain.Ready {
		b.endTurn(false, false)
		b.wait(longestRest)
	}
	if len(b.turns) != setAsideTurns {
		t.Fatalf("%d turns are under way", len(b.turns))
	}
	b.list(peers(0, 8), append(stolen, web)...)
	if last := b.turns[len(b.turns)-1]; last.Exam.Stream != web {
		t.Error("an honest host's hole waits for the stolen hosts")
	}
}

// A wiped server of a very large fleet cannot keep all that its peers list. It has to
// take writes all the same, and may not vote on its own word meanwhile.
func TestListsThatOverflowLetItStartButNotVouch(t *testing.T) {
	b := newBench(t)
	for peer := range 9 {
		b.step(ListRead{Round: b.Round(), Peer: peer, Overflowed: true})
	}
	b.expect(chain.CatchingUp, chain.CatchingUp, 0)
	if !b.View().NeedsPeerCheck(web, liveAt, 1) {
		t.Error("it votes without having compared everything")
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
		turn := b.turns[0]
		b.turns = nil
		for liar := range disperse.Liars {
			turn.Exam.ClearAbsent(liar, Ranges{chain.Only(5)})
		}
		turn.Exam.EndPage(chain.Only(5), true, true)
		b.step(TurnEnded{Turn: turn, Over: true})

		b.list(peers(0, 6), web)
		b.list(peers(7, 8))
		b.wait(time.Second)
		v := b.View()
		if len(b.turns) == 0 || v.BehindEntries == 0 || isAtStart && v.State == chain.Ready {
			t.Errorf("four honest peers have it, and it is %v, %d behind, with %d turns", v.State, v.BehindEntries, len(b.turns))
		}
	}
}
