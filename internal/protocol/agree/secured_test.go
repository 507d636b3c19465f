package agree

import (
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/parcel"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
)

// sayStored has the peers from first to last say that they have stored some places of a parcel.
func (c *counter) sayStored(first, last int, root chain.Hash, places parcel.Set) {
	for peer := first; peer <= last; peer++ {
		c.hearFrame(peer, &Frame{Nonce: c.nonce, Stored: []Echo{c.echoers[peer].Echo(&root, places)}})
	}
}

// store has this server store some records, and returns what it tells its peers.
func (c *counter) store(names ...chain.Hash) []Claim {
	for _, name := range names {
		c.NoteStored(c.votes[name])
	}
	return c.TakeStored(c.now)
}

// R41. Any of the peers may have stored the record before this server is even offered it.
func TestSixPeersAndAnOwnCopySecureInAnyOrder(t *testing.T) {
	name := someNames(1)[0]
	for early := range disperse.Everyone + 1 {
		c := newCounter(smallestRing)
		stored := early.Without(0)
		for peer := range stored.All() {
			c.echo(peer, peer, name)
			c.sayStored(peer, peer, name, Alone)
		}
		c.vote(name)
		for peer := range (disperse.Everyone &^ stored).Without(0).All() {
			c.echo(peer, peer, name)
		}
		order := []int{1, 2, 3, 4, 5, 6, 7, 8, 9, 0}
		if early.Has(0) {
			slices.Reverse(order)
		}
		secured := 0
		for _, server := range order {
			if server == 0 {
				c.store(name)
			} else {
				c.sayStored(server, server, name, Alone)
			}
			stored = stored.With(server)
			secured += len(c.TakeSecured())
			if areEnough := stored.Has(0) && stored.Len() >= disperse.Quorum; areEnough != (secured == 1) {
				t.Fatalf("the servers %010b have stored it, and it was secured %d times", stored, secured)
			}
		}
	}
}

func TestAWordCountsOnlyForItsRootItsPlaceAndItsLink(t *testing.T) {
	names := someNames(2)
	c := newCounter(smallestRing)
	c.vote(names[1], names[0])
	c.store(names[0])
	c.echo(1, 9, names[0])
	c.sayStored(1, 5, names[0], Alone)

	c.sayStored(6, 6, names[1], Alone)
	c.sayStored(7, 7, names[0], ^Alone)
	c.hearFrame(7, &Frame{Nonce: Nonce{99}, Stored: []Echo{c.echoers[7].Echo(&names[0], Alone)}})
	c.Connect(8, Key{88})
	c.renewNonce()
	c.sayStored(8, 8, names[0], Alone)
	if len(c.TakeSecured()) > 0 {
		t.Fatal("a record is secured that six servers have stored")
	}
	c.sayStored(9, 9, names[0], Alone)
	if secured := namesOf(c.TakeSecured()); !slices.Equal(secured, names[:1]) {
		t.Errorf("%d are secured", len(secured))
	}
}

// R36. One peer's word waits on its way, for the other peers, or for this server's own disk.
func TestNoWordOnAStoredRecordCountsForLong(t *testing.T) {
	name := someNames(1)[0]
	const step = 500 * time.Millisecond
	var longest time.Duration
	for inTransit := time.Duration(0); inTransit <= quorum.PeerFreshFor; inTransit += step {
		for forOthers := time.Duration(0); forOthers <= quorum.PeerFreshFor; forOthers += step {
			for forDisk := time.Duration(0); forDisk <= quorum.PeerFreshFor; forDisk += step {
				c := newCounter(smallestRing)
				c.vote(name)
				c.echo(1, 6, name)
				c.now += inTransit
				c.sayStored(1, 1, name, Alone)
				c.now += forOthers
				c.renewNonce()
				c.sayStored(2, 6, name, Alone)
				c.now += forDisk
				c.store(name)
				if len(c.TakeSecured()) > 0 {
					longest = max(longest, c.now)
				}
			}
		}
	}
	if longest == 0 || EchoedWithin+longest >= quorum.PeerFreshFor {
		t.Errorf("a word has counted until %v after its nonce", longest)
	}
}

// R41.
func TestAnswersSecureOnlyWhatSevenHaveSynced(t *testing.T) {
	for stored := range disperse.Servers {
		for _, ownSyncTakes := range []time.Duration{0, time.Second, quorum.PeerFreshFor} {
			q := NewInquirer[*ballot]()
			b := &ballot{isStored: ownSyncTakes == 0}
			q.Add(b, 0)
			inquiry := q.NextInquiry(1, 0)
			isSecured := false
			for peer := 1; peer < disperse.Servers; peer++ {
				standing := Queued
				if peer <= stored {
					standing = Stored
				}
				_, secured := q.TakeAnswer(inquiry, peer, []Standing{standing}, 0)
				isSecured = isSecured || len(secured) > 0
			}
			if !b.isStored {
				b.isStored = true
				isSecured = isSecured || q.AddStored(b, ownSyncTakes)
			}
			if isSecured != (stored >= 6 && ownSyncTakes < quorum.PeerFreshFor) {
				t.Errorf("with %d peers, and a sync of %v, secured is %v", stored, ownSyncTakes, isSecured)
			}
		}
	}
}

// Starved peers answer in turn, and each is silent the next time.
func TestAnswersToDifferentAskingsCountTogetherWhileTheyAreFresh(t *testing.T) {
	for apart, want := range map[time.Duration]int{askAgainAfter: 1, quorum.PeerFreshFor / 5: 0} {
		q := NewInquirer[*ballot]()
		q.Add(new(ballot), 0)
		agreed := 0
		for peer := 1; peer <= 6; peer++ {
			now := time.Duration(peer-1) * apart
			inquiry := q.NextInquiry(1, now)
			q.TakeAnswer(inquiry, peer-1, []Standing{Silent}, now)
			agreed += len(onlyAgreed(q.TakeAnswer(inquiry, peer, []Standing{Voted}, now)))
		}
		if agreed != want {
			t.Errorf("six answers that are %v apart have agreed %d times", apart, agreed)
		}
	}
}

func TestVotesThatWaitInAQueueAreNotAskedAboutUnlessTheyTakeFarLongerOrItStops(t *testing.T) {
	const step, queue = 50 * time.Millisecond, 6
	names := someNames(100)
	c := newCounter(1024)
	lateAt := map[int]int{}
	for now := range 100 {
		c.now += step
		c.renewNonce()
		c.vote(names[now])
		if due := now - queue; due >= 0 && due != 40 && now < 80 {
			c.echo(1, 6, names[due])
			c.sayStored(1, 6, names[due], Alone)
			c.store(names[due])
		}
		for _, name := range c.takeLate(c.now) {
			lateAt[slices.Index(names, name)] = now
		}
	}
	for vote := queue; vote < 80-queue; vote++ {
		if at, isLate := lateAt[vote]; isLate != (vote == 40) || at > vote+lateAtTimesUsual*queue {
			t.Errorf("vote %d: late is %v, at step %d", vote, isLate, at)
		}
	}
	if at := lateAt[80-queue]; at != 79+int(lateAfter/step) {
		t.Errorf("the first vote behind a stop is late at step %d", at)
	}
}

func TestWhileWorkQueuesNoVoteIsAskedAboutThatEchoesCanStillDecide(t *testing.T) {
	c := newCounter(1024)
	c.NoteQueueing(true)
	c.vote(someNames(100)...)
	if late := c.takeLate(talliedFor - 1); len(late) > 0 {
		t.Errorf("%d are asked about", len(late))
	}
	if late := c.takeLate(talliedFor); len(late) != 100 {
		t.Errorf("only %d are asked about in the end", len(late))
	}
}

func TestOnlyPeersThatStoreSoonCountAsPrompt(t *testing.T) {
	name := someNames(1)[0]
	c := newCounter(smallestRing)
	c.vote(name)
	c.echo(1, 9, name)
	c.sayStored(1, 6, name, Alone)
	c.now += promptWithin
	c.sayStored(7, 8, name, Alone)
	if prompt := c.TakePromptPeers(); prompt != 0b1111110 {
		t.Errorf("the peers %010b are prompt", prompt)
	}
	if prompt := c.TakePromptPeers(); prompt != 0 {
		t.Errorf("the peers %010b are still prompt, although they have said nothing since", prompt)
	}
}
