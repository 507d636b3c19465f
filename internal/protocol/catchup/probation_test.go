package catchup

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
)

var db = chain.Stream{Host: "db", Life: 1}

// A trial is a bench whose server is on probation.
type trial struct {
	*bench
	Probation
	termsDrawn int
}

func newTrial(t *testing.T) *trial {
	return &trial{bench: newBench(t), Probation: NewProbation(0, quorum.Probation)}
}

// pass lets time pass, and reviews the probation before and after.
func (r *trial) pass(d time.Duration) {
	for _, d := range []time.Duration{0, d} {
		r.wait(d)
		if r.Review(r.Tracker, nil) {
			r.termsDrawn++
		}
	}
}

func (r *trial) expectFaulty(when string, forWeb, forDB bool, termsDrawn int) {
	r.t.Helper()
	isAsExpected := r.Faulty.Has(web) == forWeb && r.Faulty.Has(db) == forDB && r.Faulty.IsNone() == (!forWeb && !forDB)
	if !isAsExpected || r.termsDrawn != termsDrawn {
		r.t.Fatalf("%s, it has drawn %d terms, and is a fault for %+v", when, r.termsDrawn, r.Faulty)
	}
}

// listUndecided has some peers list a vote of some lives that could be neither copied nor ruled out.
func (r *trial) listUndecided(listers, unanswering disperse.Set, streams ...chain.Stream) {
	for peer := range listers.All() {
		list := ListRead{Round: r.Round(), Peer: peer, AskedAt: r.now, Undecided: map[chain.Stream]disperse.Set{}}
		for _, stream := range streams {
			list.Undecided[stream] = unanswering
		}
		r.step(list)
	}
}

// R36.
func TestAProbationIsAWaitAComparisonAndASecondWait(t *testing.T) {
	r := newTrial(t)
	r.pass(quorum.FirstWait - time.Millisecond)
	r.list(peers(0, 8))
	r.pass(longTime)
	r.expectFaulty("after lists that were asked for too early", true, true, 0)

	r.list(peers(0, 4))
	r.pass(longTime)
	r.expectFaulty("after five lists", true, true, 0)

	r.list(peers(5, 5))
	r.pass(quorum.SecondWait - time.Millisecond)
	r.expectFaulty("during the second wait", true, true, 1)
	r.pass(time.Millisecond)
	r.expectFaulty("after the second wait", false, false, 1)
}

func TestTheSecondWaitBeginsOnlyOnceTheRefillIsOver(t *testing.T) {
	r := newTrial(t)
	r.pass(quorum.FirstWait)
	r.list(peers(4, 8))
	r.list(peers(0, 3), web)
	r.pass(longTime)
	r.expectFaulty("during the refill", true, true, 0)
	r.endVisit(true, true)
	r.pass(quorum.SecondWait - time.Millisecond)
	r.expectFaulty("during the second wait", true, true, 1)
	r.pass(time.Millisecond)
	r.expectFaulty("after the second wait", false, false, 1)
}

// R36. A stream that a thief keeps unsettled must not put the checkpoints of all others under peer checks.
func TestOnlyLivesThatStayUnsettledAreLackingAfterAComparison(t *testing.T) {
	r := newTrial(t)
	r.list(peers(0, 8))
	r.pass(quorum.FirstWait)
	expectLacking := func(forWeb bool) {
		t.Helper()
		r.pass(0)
		if r.Lacking.Has(web) != forWeb || r.Lacking.Has(db) || r.Lacking.IsNone() == forWeb {
			t.Fatalf("it may lack something of %+v", r.Lacking)
		}
	}
	r.list(peers(0, 8), web)
	expectLacking(true)
	r.list(peers(0, 8), web, db)
	expectLacking(true)
	r.list(peers(0, 8), db)
	expectLacking(false)
}

// R16. A dead host has left votes on two servers, and two others are silent.
func TestAnUndecidedVoteUnsettlesOnlyItsLifeUntilASecondWaitAfterItIsDecided(t *testing.T) {
	r := newTrial(t)
	r.pass(quorum.FirstWait)
	r.list(peers(2, 6))
	r.listUndecided(peers(0, 1), peers(7, 8), web)
	r.pass(longTime)
	r.expectFaulty("while the vote is undecided", true, false, 1)
	if r.Unanswering(r.Lacking) != peers(7, 8) {
		t.Errorf("it waits for the peers %09b", r.Unanswering(r.Lacking))
	}

	r.list(peers(0, 1))
	r.pass(quorum.SecondWait - time.Millisecond)
	r.expectFaulty("just after it is decided", true, false, 2)
	r.pass(time.Millisecond)
	r.expectFaulty("a second wait later", false, false, 2)
}

// Each peer lists the undecided vote, lists the record, is not heard, or has neither.
func TestALifeIsLackingJustIfFourPeersCouldHaveItsUndecidedVote(t *testing.T) {
	const peersInMix, kinds = 5, 4
	for mix := range kinds * kinds * kinds * kinds * kinds {
		r := newTrial(t)
		r.list(peers(0, 8))
		r.pass(quorum.FirstWait)
		r.list(peers(peersInMix, 8))
		couldHave := 0
		for peer, rest := 0, mix; peer < peersInMix; peer, rest = peer+1, rest/kinds {
			switch rest % kinds {
			case 0:
				r.listUndecided(peers(peer, peer), 0, web)
			case 1:
				r.list(peers(peer, peer), web)
			case 2: // its latest list is from before the first wait ended
			default:
				r.list(peers(peer, peer))
				continue
			}
			couldHave++
		}
		r.pass(0)
		if r.Lacking.Has(web) != (couldHave >= disperse.Needed) {
			t.Fatalf("in mix %d, %d peers could have it, and it may lack something of %+v", mix, couldHave, r.Lacking)
		}
	}
}

func TestLivesThatAreSettledOneByOneShareTheirTerms(t *testing.T) {
	r := newTrial(t)
	r.pass(quorum.FirstWait)
	r.listUndecided(peers(0, 8), 0, web, db)
	r.pass(time.Second)
	r.listUndecided(peers(0, 8), 0, web)
	r.pass(quorum.SecondWait - time.Second)
	r.expectFaulty("when the first of the second waits is over", true, true, 2)
	r.pass(quorum.SecondWait)
	r.expectFaulty("when the next is over", true, false, 2)
}
