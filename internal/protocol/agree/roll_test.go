package agree

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// The serial numbers of the first roll soon wrap around.
var honestStart, otherStart = Place{Roll: 1, Serial: math.MaxUint32 - 2}, Place{Roll: 2}

func newCounterWithRolls(room int) *counter {
	c := newCounter(room)
	c.KeepRolls(slices.Values([]RollID{honestStart.Roll, otherStart.Roll}))
	return c
}

func (c *counter) learnAt(first Place, names ...chain.Hash) {
	c.Learn(first, names, true, c.now)
	c.agreed = append(c.agreed, c.TakeAgreed()...)
}

func (c *counter) voteAt(first Place, names ...chain.Hash) (firstTally uint32) {
	var places []Place
	for i := range names {
		places = append(places, first.Plus(i))
	}
	firstTally = c.Open(names, names, places, c.now)
	c.agreed = append(c.agreed, c.TakeAgreed()...)
	return firstTally
}

// echoRun has the peers from first to last echo some names as one run.
func (c *counter) echoRun(first, last int, at Place, names ...chain.Hash) {
	for peer := first; peer <= last; peer++ {
		run := Run{First: at, Length: len(names), Tag: c.echoers[peer].TagOfRun(DigestOf(names))}
		c.Hear(peer, &Frame{Nonce: c.nonce, First: c.echoed[peer], Runs: []Run{run}}, c.now)
		c.echoed[peer] += uint32(len(names))
		c.agreed = append(c.agreed, c.TakeAgreed()...)
	}
}

func TestRunsCountWhetherTheyComeBeforeTheNamesOrTheVotesOrAfterBoth(t *testing.T) {
	names := someNames(MaxRun)
	c := newCounterWithRolls(1024)
	c.echoRun(1, 2, honestStart, names...)
	c.learnAt(honestStart, names[:7]...)
	c.learnAt(honestStart.Plus(7), names[7:]...)
	c.echoRun(3, 4, honestStart, names...)
	c.voteAt(honestStart, names...)
	c.echoRun(4, 5, honestStart, names...)
	c.expect(t)
	c.echoRun(6, 9, honestStart, names...)
	c.expect(t, names...)
}

func TestARunCountsAlthoughTheServerHasRefusedANeighbour(t *testing.T) {
	names := someNames(3)
	c := newCounterWithRolls(1024)
	c.learnAt(honestStart, names...)
	c.voteAt(honestStart.Plus(1), names[1])
	c.echoRun(1, 6, honestStart, names...)
	c.expect(t, names[1])
}

func TestARelayThatGivesOnePlaceTwoNamesHasNeitherCounted(t *testing.T) {
	names := someNames(3)
	theirs, ours := names[:2], []chain.Hash{names[0], names[2]}
	c := newCounterWithRolls(1024)
	c.learnAt(honestStart, ours...)
	c.voteAt(honestStart, ours...)
	c.echoRun(1, 9, honestStart, theirs...)
	c.expect(t)

	// A second copy has the peers echo it by name.
	c.echo(1, 6, names[0])
	c.expect(t, names[0])
}

func TestAVoteThatComesAfterItsNameIsForgottenStillFindsItsEchoes(t *testing.T) {
	names := someNames(2000)
	c := newCounterWithRolls(64)
	c.learnAt(honestStart, names[:2]...)
	c.echoRun(1, 6, honestStart, names[:2]...)
	c.learnAt(honestStart.Plus(2), names[2:]...)
	c.voteAt(honestStart, names[:2]...)
	c.expect(t, names[:2]...)
}

func TestFloodsOfNamesAndRunsAreBoundedAndPushOutNothingOfOthers(t *testing.T) {
	const room = 1024
	names := someNames(100 * room)
	c := newCounterWithRolls(room)
	c.echoRun(1, 6, honestStart, names[:2]...)
	c.learnAt(otherStart, names...)
	for i := range 10 * room {
		c.echoRun(7, 9, honestStart.Plus(5+i), names[:2]...)
		c.echoRun(1, 9, otherStart.Plus(len(names)+i), names[:2]...)
	}
	for _, r := range c.rolls {
		if len(r.lines) > room || len(r.waiting[9]) > room {
			t.Errorf("a roll has %d lines, and %d runs of a liar", len(r.lines), len(r.waiting[9]))
		}
	}
	c.voteAt(honestStart, names[:2]...)
	c.learnAt(honestStart, names[:2]...)
	c.expect(t, names[:2]...)
}

func TestRelaysWhoseKeysBeginAlikeHaveNoRoll(t *testing.T) {
	relays := []trust.Relay{{Key: trust.Key{1, 2, 3, 4, 5}}, {Key: trust.Key{1, 2, 3, 4, 6}}, {Key: trust.Key{0, 0, 0, 0, 1}}, {Key: trust.Key{0, 0, 0, 9}}}
	if rolls := RollsOf(relays); !maps.Equal(rolls, map[trust.Key]RollID{relays[3].Key: 9}) {
		t.Errorf("the rolls are %v", rolls)
	}
}

// R46. Two relays give a few places a few names, anew each time and for each server. Peers start again and reuse
// their numbers. Whatever is agreed or secured has to have been said lately, of that very name, by six peers.
func TestNoRelayCanHaveAnEchoOrAWordCountedForAnotherName(t *testing.T) {
	decided := map[bool]int{}
	for seed := range uint64(1500) {
		random := rand.New(rand.NewPCG(seed, 0))
		c := newCounterWithRolls(64)
		names := someNames(2 + random.IntN(3))
		anyName := func() chain.Hash { return names[random.IntN(len(names))] }

		type saying struct {
			peer     int
			name     chain.Hash
			isStored bool
		}
		saidAt := map[saying]time.Duration{}
		var numbered [disperse.Servers][]chain.Hash
		check := func(taken []chain.Hash, isStored bool) {
			for _, name := range taken {
				peers := 0
				for peer := range disperse.Servers {
					if at, wasSaid := saidAt[saying{peer, name, isStored}]; wasSaid && c.now-at < quorum.PeerFreshFor-EchoedWithin {
						peers++
					}
				}
				if peers < peersToEcho {
					t.Fatalf("seed %d: a name is decided by %d peers; as stored: %v", seed, peers, isStored)
				}
				decided[isStored]++
			}
		}

		// Four peers never have the first name, so nothing may ever decide that.
		for range 600 {
			peer := 1 + random.IntN(9)
			place := []Place{honestStart, otherStart}[random.IntN(8)/7].Plus(random.IntN(3))
			switch step := random.IntN(100); {
			case step < 8:
				c.learnAt(place, anyName(), anyName())
			case step < 14:
				name := anyName()
				c.NoteStored(c.voteAt(place, name), name, c.now)
			case step < 70:
				run := []chain.Hash{anyName(), anyName()}[:1+random.IntN(2)]
				if peer > 5 && slices.Contains(run, names[0]) {
					continue
				}
				for _, name := range run {
					saidAt[saying{peer, name, false}] = c.now
				}
				numbered[peer] = append(numbered[peer], run...)
				c.echoRun(peer, peer, place, run...)
			case step < 94:
				frame, stored := Frame{Nonce: c.nonce}, anyName()
				for number, name := range numbered[peer] {
					if name == stored && (peer < 6 || seed%2 == 0 || name != names[1]) {
						frame.Stored = append(frame.Stored, uint32(number))
						saidAt[saying{peer, name, true}] = c.now
					}
				}
				c.Hear(peer, &frame, c.now)
			case step < 98:
				key := Key{byte(random.Uint32()), byte(random.Uint32()), 1}
				c.echoers[peer], c.echoed[peer], numbered[peer] = NewEchoer(key), 0, nil
				c.Connect(peer, key, c.now)
				c.renewNonce()
			default:
				c.now += time.Duration(random.IntN(3000)) * time.Millisecond
				c.renewNonce()
			}
			check(c.agreed, false)
			check(c.TakeSecured(), true)
			c.agreed = nil
			c.now++
		}
	}
	if decided[false] < 1000 || decided[true] < 200 {
		t.Errorf("too little was decided: %v", decided)
	}
}

// R36.
func TestARunThatHasWaitedTooLongForItsNamesOrItsVotesCountsForNothing(t *testing.T) {
	names := someNames(4)
	c := newCounterWithRolls(1024)
	c.learnAt(honestStart, names[:2]...)
	c.echoRun(1, 9, honestStart, names[:2]...)
	c.echoRun(1, 9, honestStart.Plus(2), names[2:]...)
	c.now += admittedFor
	c.renewNonce()
	for peer := 1; peer < disperse.Servers; peer++ {
		c.Hear(peer, &Frame{Nonce: c.nonce, Stored: []uint32{0, 1, 2, 3}}, c.now)
	}
	c.voteAt(honestStart, names...)
	c.learnAt(honestStart.Plus(2), names[2:]...)
	c.expect(t)
}

// R41. Peer 6 starts again between its echo and the vote, and then uses the same numbers for other names.
func TestAWordOnANewLinkIsNotTakenForOneOnARunOfTheOld(t *testing.T) {
	names := someNames(4)
	c := newCounterWithRolls(1024)
	c.learnAt(honestStart, names...)
	c.echoRun(1, 6, honestStart, names[:2]...)
	c.Connect(6, Key{6}, c.now)
	c.echoed[6] = 0
	c.renewNonce()
	c.echoRun(6, 6, honestStart.Plus(2), names[2:]...)

	c.NoteStored(c.voteAt(honestStart.Plus(1), names[1]), names[1], c.now)
	c.storeLastEchoed(1, 6)
	if len(c.TakeSecured()) > 0 {
		t.Error("it is secured, although only five peers have stored it")
	}
}

// The example of docs/formats/wire.md.
func TestTheTagOfARunIsAsSpecified(t *testing.T) {
	var key Key
	var names [2]chain.Hash
	for i := range byte(32) {
		key[i%16], names[0][i], names[1][i] = i%16, 0x20+i, 0x40+i
	}
	if tag := NewEchoer(key).TagOfRun(DigestOf(names[:])); tag != 0xe8358d608df737dd {
		t.Errorf("it is %016x", tag)
	}
}
