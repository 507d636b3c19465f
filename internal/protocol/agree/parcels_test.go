package agree

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/parcel"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
)

func someOf(random *rand.Rand, places parcel.Set) parcel.Set {
	return places & parcel.Set(random.Uint64()|random.Uint64())
}

// R46. The server syncs and stores a parcel in random parts, and its peers speak of other parts, in any order.
// After each step, each place is agreed or secured just if counting it by itself says so.
func TestEachPlaceOfAParcelCountsAsItWouldAlone(t *testing.T) {
	names, root := someNames(parcel.MaxItems), chain.Hash{1}
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		c := newCounter(smallestRing)
		var own, storedHere parcel.Set
		var voted, stored [parcel.MaxItems]disperse.Set
		var secured []chain.Hash
		for range 40 {
			peer := 1 + random.IntN(disperse.Servers-1)
			switch places := someOf(random, parcel.First(parcel.MaxItems)); random.IntN(10) {
			case 0:
				if places &^= own; places != 0 {
					c.voteIn(root, places, names)
					own |= places
				}
			case 1:
				places &= own &^ storedHere
				storedHere |= places
				var said parcel.Set
				for place := range places.All() {
					for _, claim := range c.store(names[place]) {
						said |= claim.Places
					}
				}
				if said != places {
					t.Fatalf("seed %d: it has stored %b, and says %b", seed, places, said)
				}
			case 2, 3, 4, 5:
				c.echoIn(peer, peer, root, places)
				for place := range places.All() {
					voted[place] = voted[place].With(peer)
				}
			default:
				c.sayStored(peer, peer, root, places)
				for place := range places.All() {
					stored[place] = stored[place].With(peer)
				}
			}

			secured = append(secured, namesOf(c.TakeSecured())...)
			for place, name := range names {
				isSecured := storedHere.Has(place) && stored[place].Len() >= 6
				isAgreed := own.Has(place) && voted[place].Len() >= 6
				// What is secured first need not be agreed any more.
				if got := slices.Contains(c.agreed, name); got && !isAgreed || isAgreed && !got && !isSecured {
					t.Fatalf("seed %d, place %d: agreed is %v", seed, place, got)
				}
				if slices.Contains(secured, name) != isSecured {
					t.Fatalf("seed %d, place %d: secured is %v", seed, place, !isSecured)
				}
			}
		}
	}
}

// R36. Peer 1 echoes both places, and then loses its disk. A relay has it echo the second again and again.
func TestALaterEchoOfAParcelKeepsNoOtherPlaceFresh(t *testing.T) {
	names, root := someNames(2), chain.Hash{1}
	for _, isVotedFirst := range []bool{false, true} {
		c := newCounter(smallestRing)
		if isVotedFirst {
			c.voteIn(root, 0b11, names)
		}
		c.echoIn(1, 1, root, 0b11)
		c.sayStored(1, 1, root, 0b11)
		for c.now < quorum.PeerFreshFor-EchoedWithin {
			c.now += time.Second
			c.renewNonce()
			c.echoIn(1, 1, root, 0b10)
			c.sayStored(1, 1, root, 0b10)
		}
		c.voteIn(root, 0b11, names)
		c.echoIn(2, 6, root, 0b11)
		c.expect(t, names[1])
		c.sayStored(2, 6, root, 0b11)
		c.store(names...)
		if secured := namesOf(c.TakeSecured()); !slices.Equal(secured, names[1:]) {
			t.Errorf("%d are secured", len(secured))
		}
	}
}

// The first echo is about to expire when the second comes, which still has its whole time.
func TestAnEarlierEchoOfAParcelDoesNotShortenALaterOne(t *testing.T) {
	names, root := someNames(2), chain.Hash{1}
	c := newCounter(smallestRing)
	c.echoIn(1, 6, root, 0b01)
	c.now += admittedFor - time.Second
	c.renewNonce()
	c.echoIn(1, 6, root, 0b10)
	c.now += admittedFor - time.Second
	c.voteIn(root, 0b11, names)
	c.expect(t, names[1])
}

func TestARecordIsSaidToBeStoredInEachOfItsParcelsAndTheirEchoesAreNotAdded(t *testing.T) {
	names := someNames(3)
	c := newCounter(smallestRing)
	c.voteIn(chain.Hash{1}, 0b111, names)
	c.voteIn(chain.Hash{2}, 0b11, []chain.Hash{names[2], names[2]})
	c.vote(names[2])
	c.echoIn(1, 5, chain.Hash{1}, 0b100)
	c.echoIn(6, 9, chain.Hash{2}, 0b01)
	c.expect(t)

	want := []Claim{{Root: names[2], Places: Alone}, {Root: chain.Hash{2}, Places: 0b11}, {Root: chain.Hash{1}, Places: 0b100}}
	if said := c.store(names[2]); !slices.Equal(said, want) {
		t.Errorf("it says %v", said)
	}
}

// A peer takes a word that recalls an echo for all of that echo's places.
func TestAWordHasTheNumberOfAnEchoOnlyIfItIsForJustThosePlaces(t *testing.T) {
	names := someNames(4)
	c := newCounter(smallestRing)
	echo := func(root chain.Hash, tallied, voted parcel.Set, names ...chain.Hash) (number uint64) {
		c.voteIn(root, tallied, names)
		claim := Claim{Root: root, Places: voted}
		c.Number(&claim)
		return claim.Number
	}
	whole := echo(chain.Hash{1}, 0b1, 0b1, names[0])
	c.Number(&Claim{Root: chain.Hash{9}, Places: 0b1}) // which has no tally
	echo(chain.Hash{2}, 0b01, 0b11, names[1])
	echo(chain.Hash{3}, 0b11, 0b11, names[2], names[3])

	for i, want := range []uint64{whole, 0, 0, 0} {
		if said := c.store(names[i]); len(said) != 1 || said[0].Number != want {
			t.Errorf("of record %d it says %v, want the number %d", i, said, want)
		}
	}
}

func TestOnlyThePlacesThatAreNotSecuredAreLate(t *testing.T) {
	names, root := someNames(3), chain.Hash{1}
	c := newCounter(smallestRing)
	c.voteIn(root, 0b111, names)
	c.sayStored(1, 6, root, 0b101)
	c.store(names...)
	if late := c.takeLate(talliedFor); !slices.Equal(late, names[1:2]) {
		t.Errorf("%d are late", len(late))
	}
}

// R26. A thief has the item in place 0 of an honest relay's parcel, and sends that parcel again and again. So each
// server echoes his place as often, before or after this one has its votes.
func TestAParcelThatIsSentAgainAndAgainBuriesNeitherItsTallyNorItsEchoes(t *testing.T) {
	names, root := someNames(3), chain.Hash{1}
	echo := func(c *counter) {
		c.echoIn(1, 6, root, 0b111)
		for range 1000 {
			c.echoIn(1, 6, root, 0b001)
			c.sayStored(1, 6, root, 0b001)
		}
	}
	vote := func(c *counter) {
		c.voteIn(root, 0b111, names)
		for range 1000 {
			c.voteIn(root, 0b001, names)
		}
	}
	for _, steps := range [][]func(*counter){{echo, vote}, {vote, echo}} {
		c := newCounter(4096)
		for _, step := range steps {
			step(c)
		}
		c.expect(t, names...)
	}
}

// R26. A carrier makes up parcels that have one hopeless record in every place.
func TestSeatsAreBoundedAndThoseThatMakeRoomAreLate(t *testing.T) {
	const room = 1024
	names := slices.Repeat(someNames(1), parcel.MaxItems)
	c := newCounter(room)
	for _, root := range someNames(room) {
		c.voteIn(root, parcel.First(parcel.MaxItems), names)
	}
	if seats := int(c.tallies.count) * parcel.MaxItems; seats > seatsForTally*room+seatsAtOnce+parcel.MaxItems {
		t.Errorf("the tallies have %d seats", seats)
	}
	if late := len(c.TakeLate(talliedFor)); late != room*parcel.MaxItems {
		t.Errorf("%d seats are late", late)
	}
}
