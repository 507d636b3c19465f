package agree

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fuzz"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/parcel"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
)

// A namedVote stands for a ballot.
type namedVote struct {
	name chain.Hash
	seat Seat
}

func (v *namedVote) Seat() *Seat { return &v.seat }

func namesOf(votes []*namedVote) (names []chain.Hash) {
	for _, v := range votes {
		names = append(names, v.name)
	}
	return names
}

// A counter is server 0, with links to all nine peers.
type counter struct {
	*Count[*namedVote]
	now     time.Duration
	echoers [disperse.Servers]*Echoer
	nonce   Nonce
	votes   map[chain.Hash]*namedVote
	agreed  []chain.Hash
}

func newCounter(room int) *counter {
	c := &counter{Count: NewCount[*namedVote](room, 0x9e3779b97f4a7c15), votes: map[chain.Hash]*namedVote{}}
	for peer := 1; peer < disperse.Servers; peer++ {
		c.echoers[peer] = NewEchoer(Key{byte(peer)})
		c.Connect(peer, Key{byte(peer)})
	}
	c.renewNonce()
	return c
}

func (c *counter) renewNonce() {
	c.nonce[0]++
	for peer := 1; peer < disperse.Servers; peer++ {
		c.NoteNonce(peer, c.nonce, c.now)
	}
}

// voteIn opens one tally, for the names in some places of a parcel.
func (c *counter) voteIn(root chain.Hash, places parcel.Set, names []chain.Hash) {
	var votes []*namedVote
	for place := range places.All() {
		name := names[place]
		if c.votes[name] == nil {
			c.votes[name] = &namedVote{name: name}
		}
		votes = append(votes, c.votes[name])
	}
	c.Open(&root, places, 0, votes, c.now)
	c.agreed = append(c.agreed, namesOf(c.TakeAgreed())...)
}

// vote takes each name as a parcel of one.
func (c *counter) vote(names ...chain.Hash) {
	for i := range names {
		c.voteIn(names[i], Alone, names[i:])
	}
}

func (c *counter) hearFrame(peer int, frame *Frame) {
	c.Hear(peer, frame, c.now)
	c.agreed = append(c.agreed, namesOf(c.TakeAgreed())...)
}

func (c *counter) hearRaw(peer int, echoes ...Echo) {
	c.hearFrame(peer, &Frame{Nonce: c.nonce, Voted: echoes})
}

// echoIn has the peers from first to last echo some places of a parcel.
func (c *counter) echoIn(first, last int, root chain.Hash, places parcel.Set) {
	for peer := first; peer <= last; peer++ {
		c.hearRaw(peer, c.echoers[peer].Echo(&root, places))
	}
}

// echo has them echo some names, each alone.
func (c *counter) echo(first, last int, names ...chain.Hash) {
	for peer := first; peer <= last; peer++ {
		var echoes []Echo
		for i := range names {
			echoes = append(echoes, c.echoers[peer].Echo(&names[i], Alone))
		}
		c.hearRaw(peer, echoes...)
	}
}

func (c *counter) takeLate(now time.Duration) []chain.Hash { return namesOf(c.TakeLate(now)) }

func (c *counter) expect(t *testing.T, want ...chain.Hash) {
	t.Helper()
	if !slices.Equal(c.agreed, want) {
		t.Fatalf("%d names are agreed, want %d", len(c.agreed), len(want))
	}
}

func someNames(count int) (names []chain.Hash) {
	for i := range count {
		names = append(names, sha256.Sum256(fmt.Append(nil, i)))
	}
	return names
}

func TestSixPeersAndAnOwnVoteAgreeInAnyOrder(t *testing.T) {
	name := someNames(1)[0]
	for early := range disperse.Everyone + 1 {
		early = early.Without(0)
		c := newCounter(smallestRing)
		for peer := range early.All() {
			c.echo(peer, peer, name, name)
		}
		c.expect(t)
		c.vote(name)
		heard := early
		for peer := 1; peer < disperse.Servers; peer++ {
			if isAgreed := len(c.agreed) > 0; isAgreed != (heard.Len() >= 6) {
				t.Fatalf("after the echoes of %010b, agreed is %v", heard, isAgreed)
			}
			c.echo(peer, peer, name)
			heard = heard.With(peer)
		}
		c.expect(t, name)
	}
}

func TestAnEchoCountsOnlyForItsNameAndItsLink(t *testing.T) {
	name := someNames(1)[0]
	sameLocator := name
	sameLocator[31]++
	c := newCounter(smallestRing)
	c.echo(1, 5, name)
	c.echo(6, 6, sameLocator)
	c.echo(7, 7, name)
	c.Connect(7, Key{77})
	c.renewNonce()
	c.vote(name)
	c.echo(7, 7, name)
	c.echo(6, 6, sameLocator)
	c.hearRaw(8, c.echoers[1].Echo(&name, Alone))
	c.hearFrame(9, &Frame{Nonce: Nonce{99}, Voted: []Echo{c.echoers[9].Echo(&name, Alone)}})
	c.hearFrame(9, &Frame{Nonce: c.nonce, Stored: []Echo{c.echoers[9].Echo(&name, Alone)}})
	c.echoIn(9, 9, name, ^Alone)
	c.expect(t)

	c.echo(6, 6, name)
	c.expect(t, name)
}

// R36. One peer's echo is held back, at any of three places, for all the time that it may count.
func TestNoEchoCountsForLong(t *testing.T) {
	name := someNames(1)[0]
	const step = 250 * time.Millisecond
	wasEverAgreed := false
	for inTransit := time.Duration(0); inTransit <= quorum.PeerFreshFor; inTransit += step {
		for beforeVote := time.Duration(0); beforeVote <= quorum.PeerFreshFor; beforeVote += step {
			for beforeOthers := time.Duration(0); beforeOthers <= quorum.PeerFreshFor; beforeOthers += step {
				c := newCounter(smallestRing)
				c.now += inTransit
				c.echo(1, 1, name)
				c.now += beforeVote
				c.vote(name)
				c.now += beforeOthers
				c.renewNonce()
				c.echo(2, 6, name)
				wasEverAgreed = wasEverAgreed || len(c.agreed) > 0
				if len(c.agreed) > 0 && EchoedWithin+c.now >= quorum.PeerFreshFor {
					t.Fatalf("an echo has counted %v after its nonce", c.now)
				}
			}
		}
	}
	if !wasEverAgreed {
		t.Fatal("no echo has counted at all")
	}
}

// R26. Three liars echo each name early and wrongly, over and over, and invent far more than there is room for.
func TestLiarsDisplaceNoHonestEcho(t *testing.T) {
	const room = 1 << 10
	names := someNames(room - 1)
	twin := names[0]
	twin[31]++
	names = append(names, twin)

	c := newCounter(room)
	junk := make([]Echo, 10*room)
	lie := func() {
		for liar := 7; liar <= 9; liar++ {
			for i := range junk {
				junk[i] = Echo{Locator: rand.Uint32(), Tag: rand.Uint64(), Places: parcel.First(parcel.MaxItems)}
			}
			c.hearRaw(liar, junk...)
			for i := range junk {
				junk[i].Locator = locatorOf(&names[i%len(names)])
			}
			c.hearRaw(liar, junk...)
		}
	}
	lie()
	c.echo(1, 3, names...)
	lie()
	c.vote(names...)
	c.echo(4, 5, names...)
	lie()
	c.expect(t)
	c.echo(6, 6, names...)
	c.expect(t, names...)

	if allocated := fuzz.AllocatedBy(lie); allocated > 64<<10 {
		t.Errorf("more lies took %d more bytes", allocated)
	}
}

// After a stall, a peer's echoes for a whole backlog come before the votes.
func TestAPeerHasItsWholeRoomForEarlyEchoes(t *testing.T) {
	names := someNames(32 << 10)
	c := newCounter(len(names))
	c.echo(1, 6, names...)
	c.vote(names...)
	c.expect(t, names...)
}

func TestEachVoteIsSecuredOrLate(t *testing.T) {
	names := someNames(1000)
	c := newCounter(256)
	c.tallies.newest = math.MaxUint32 - 500 // so that the serial numbers pass 32 bits
	var late []chain.Hash
	for i, name := range names {
		c.vote(name)
		if i%3 > 0 {
			c.echo(1, 6, name)
			c.sayStored(1, 6, name, Alone)
			c.store(name)
		}
		c.now += 100 * time.Microsecond
		late = append(late, c.takeLate(c.now)...)
	}
	if len(late) == 0 || len(late) > len(names)/3-256/3+1 {
		t.Errorf("%d are late already, and only those that were pushed out should be", len(late))
	}
	late = append(late, c.takeLate(c.now+longestPause)...)
	c.NoteAnswered(probesAtOnce)
	late = append(late, c.takeLate(c.now+longestPause)...)
	for i, name := range names {
		if isLate := slices.Contains(late, name); isLate != (i%3 == 0) {
			t.Fatalf("for vote %d, late is %v", i, isLate)
		}
	}
	if secured := namesOf(c.TakeSecured()); len(late)+len(secured) != len(names) || !slices.Equal(secured, c.agreed) || !c.IsIdle() {
		t.Errorf("of %d votes, %d are late, %d agreed and %d secured", len(names), len(late), len(c.agreed), len(secured))
	}
}

func TestAPeerIsHeardOnlyWhileItQuotesNewNonces(t *testing.T) {
	c := newCounter(smallestRing)
	c.echo(1, 6)
	if got := c.Hears(c.now); got != 0b1111110 {
		t.Errorf("it hears %010b", got)
	}
	c.now += admittedFor
	c.echo(1, 3)
	c.renewNonce()
	c.echo(4, 5)
	if got := c.Hears(c.now); got != 0b110000 {
		t.Errorf("later it hears %010b", got)
	}
}

// Whatever three liars send, five honest echoes agree on nothing, and six do.
func FuzzEchoesOfLiars(f *testing.F) {
	names := someNames(2)
	f.Add(append(names[0][:20:20], names[1][:20]...))
	fuzz.Limit{Fixed: 512 << 10}.Run(f, func(t *testing.T, input []byte) {
		var lies []Echo
		for ; len(input) >= 20; input = input[20:] {
			lies = append(lies, Echo{binary.BigEndian.Uint32(input), binary.BigEndian.Uint64(input[4:]), parcel.Set(binary.BigEndian.Uint64(input[12:]))})
		}
		c := newCounter(smallestRing)
		c.hearRaw(7, lies...)
		c.echo(1, 5, names...)
		c.hearRaw(8, lies...)
		c.vote(names...)
		c.hearRaw(9, lies...)
		c.expect(t)
		c.echo(6, 6, names...)
		c.expect(t, names...)
	})
}

func TestWhileNothingIsSecuredOnlyAFewVotesAreAskedAboutUnlessThatHelps(t *testing.T) {
	c := newCounter(4096)
	names := someNames(2000)
	c.vote(names...)
	if asked := c.takeLate(longestPause); len(asked) != probesAtOnce+1 || asked[probesAtOnce] != names[len(names)-1] {
		t.Errorf("%d votes are asked about at once, and the newest should be one", len(asked))
	}
	c.NoteAnswered(probesAtOnce)
	if asked := len(c.takeLate(longestPause)); asked != probesForAnswered*probesAtOnce {
		t.Errorf("%d follow once those are decided", asked)
	}
	if c.takeLate(talliedFor); !c.IsIdle() {
		t.Error("some are not asked about although no echo can decide them any more")
	}
}
