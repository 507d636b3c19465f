package catchup

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// listAt has some peers show one stretch of web, of which the server has nothing.
// With none, they show nothing.
func (b *bench) listAt(peers disperse.Set, askedAt time.Duration, stretches ...chain.Stretch) {
	own := &Holdings{Keepable: chain.Everything}
	for peer := range peers.All() {
		claims := map[chain.Stream]*Claim{}
		if len(stretches) > 0 {
			claims[web] = own.Claim(stretches)
		}
		b.step(ListRead{Round: b.Round(), Peer: peer, AskedAt: askedAt, Claims: claims})
	}
}

// failPass has every try of a pass fail.
func (b *bench) failPass(allAnswered bool) {
	for range triesAtAPage {
		b.endVisit(false, allAnswered)
		b.wait(longestRest)
	}
}

// The server is level, and then misses a batch. Each peer holds it or not, and is heard or not.
func TestALaterHoleCountsAgainstTheMarginWhoeverIsHeard(t *testing.T) {
	for heard := range peers(0, 8) + 1 {
		if heard.Len() < Witnesses {
			continue
		}
		for holders := range peers(0, 8) + 1 {
			b := newBench(t)
			b.list(heard)
			b.list(holders&heard, web)
			v := b.View()
			unheard := peers(0, 8) &^ heard
			mayBeSaved := (holders | unheard).Len() >= disperse.Needed
			if (v.Unsettled == 1) != mayBeSaved || v.Unheard != unheard {
				t.Fatalf("with holders %09b and heard %09b, it says %+v", holders, heard, v)
			}
		}
	}
}

func TestALaterHoleThatHasFailedCountsAgainstTheMarginUnlessItIsJunk(t *testing.T) {
	for _, c := range []struct {
		name        string
		heard       disperse.Set
		allAnswered bool
		unsettled   uint64
	}{
		{"a holder has not answered", peers(0, 8), false, 1},
		{"a peer is not heard", peers(0, 7), true, 1},
		{"all holders have served junk", peers(0, 8), true, 0},
	} {
		b := newBench(t)
		b.list(c.heard)
		b.list(peers(0, 3), web)
		b.failPass(c.allAnswered)
		if v := b.View(); v.Unsettled != c.unsettled || v.Unrepaired != 1 {
			t.Errorf("when %s, it says %+v", c.name, v)
		}
	}
}

// An epoch had only a batch that nobody could rebuild. Its host then saves one more in it.
func TestWhatThePeersHaveGotSinceAFailureIsNotJunk(t *testing.T) {
	b := newBench(t)
	b.listAt(peers(0, 8), 0)
	before := chainOf(5, 5)
	b.listAt(peers(0, 3), 0, before)
	b.failPass(true)
	b.listAt(peers(0, 3), 0, before)
	if v := b.View(); v.Unsettled != 0 {
		t.Fatalf("it lacks only junk, and says %+v", v)
	}

	since := before
	since.Index++
	since.Tip[0]++
	b.listAt(peers(0, 3), 0, since)
	if v := b.View(); v.Unsettled != 1 || v.StateFor(web.Host) == chain.Ready {
		t.Errorf("it has never asked for the new batch, and says %+v", v)
	}
}

func TestTheComparisonIsAsOldAsTheListsThatItNeeds(t *testing.T) {
	const early, late = time.Second, time.Minute
	b := newBench(t)
	expect := func(when string, want time.Duration) {
		t.Helper()
		if v := b.View(); v.ComparedAt != want || v.Unsettled != 0 {
			t.Errorf("when %s, it says %+v, and should have compared at %v", when, v, want)
		}
	}
	b.listAt(peers(0, 8), early)
	b.listAt(peers(0, 4), late)
	expect("four lists are old", early)
	b.listAt(peers(5, 5), late)
	expect("three lists are old", late)
	b.listAt(peers(5, 5), late, chainOf(5, 5))
	expect("three lists are old, and a new one shows something", early)
	b.listAt(peers(6, 6), late)
	expect("two lists are old, and a new one shows something", late)
}

// The server has nothing of an epoch. Of its peers, some hold that, some await it, some cannot say what they await, and the rest have nothing.
func TestWhatThePeersAwaitCountsAgainstTheMargin(t *testing.T) {
	const holds, awaits, cannotSay, kinds = 0, 1, 2, 4
	own := &Holdings{Keepable: chain.Everything}
	claim := own.Claim([]chain.Stretch{chainOf(5, 5)})
	for mix := range kinds * kinds * kinds * kinds * kinds {
		b := newBench(t)
		b.list(peers(0, 8))
		couldHave := 0
		for peer, rest := 0, mix; peer < 5; peer, rest = peer+1, rest/kinds {
			list := ListRead{Round: b.Round(), Peer: peer}
			switch rest % kinds {
			case holds:
				list.Claims = map[chain.Stream]*Claim{web: claim}
			case awaits:
				list.Awaited.Doubts = map[chain.Stream]Ranges{web: claim.Doubts}
			case cannotSay:
				list.Awaited.IsUnknown = true
			default:
				continue
			}
			b.step(list)
			couldHave++
		}
		v := b.View()
		if isOut := v.Unsettled > 0 || v.MayLackAwaited; isOut != (couldHave >= disperse.Needed) || v.State != chain.Ready {
			t.Fatalf("in mix %d, %d peers could have the epoch, and it says %+v", mix, couldHave, v)
		}
		if v.MayLackAwaitedOf(web) && couldHave < disperse.Needed {
			t.Fatalf("in mix %d, %d peers make it read its disk", mix, couldHave)
		}
	}
}

// Three lists are old, and cannot be left out: with a fourth peer, their peers could have what the server lacks.
func TestTheComparisonIsAsOldAsTheListsThatWhatIsAwaitedNeeds(t *testing.T) {
	const early, late = time.Second, time.Minute
	b := newBench(t)
	b.listAt(peers(0, 8), early)
	b.listAt(peers(0, 4), late)
	awaited := Awaited{Doubts: map[chain.Stream]Ranges{web: {chain.Only(5)}}}
	b.step(ListRead{Round: b.Round(), Peer: 5, AskedAt: late, Awaited: awaited})
	if v := b.View(); v.ComparedAt != early || v.MayLackAwaited {
		t.Errorf("it says %+v", v)
	}
}
