package voting_test

import (
	"crypto/ed25519"
	"fmt"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/offers"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/parcel"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// beforeAnyQuestion is time enough for echoes, and too little for the questions that follow late ones.
const beforeAnyQuestion = 60 * time.Millisecond

func relayKey(n byte) ed25519.PrivateKey { return ed25519.NewKeyFromSeed(append(make([]byte, 31), n)) }

func withTwoRelays(cluster *trust.Cluster) {
	for n := range byte(2) {
		name := fmt.Sprint("relay-", n)
		cluster.Relays = append(cluster.Relays, trust.Relay{Name: name, Site: cluster.Servers[0].Site, Address: name + ":7000", Key: trust.PublicKey(relayKey(n))})
	}
}

// offerParcel sends each server a parcel of some batches. It has one more item, which is not carried, and which last names.
func (all carriers) offerParcel(last func(server int) chain.Hash, batches ...*chain.Batch) {
	for _, to := range all {
		names := append(namesOf(batches), last(to.server))
		to.sendColumn(names, parcel.First(len(batches)), batches...)
	}
}

func differentToEach(server int) chain.Hash { return chain.Hash{1, byte(server)} }
func alike(int) chain.Hash                  { return chain.Hash{1} }

func namesOf(batches []*chain.Batch) (names []chain.Hash) {
	for _, batch := range batches {
		names = append(names, batch.Name())
	}
	return names
}

// sendColumn sends the shares of the carried batches, all in slot 0.
func (to *carrier) sendColumn(names []chain.Hash, carried parcel.Set, batches ...*chain.Batch) {
	m := &wire.Parcel{Shares: offers.Batches(0, wire.Live, to.server, batches...).Shares}
	m.Set(names, carried)
	to.conn.Send(m)
}

// takeSigned returns the leaves, other than zeros, for which a server has signed in its ParcelAcks since the last call. The
// names are those of the one parcel that it was sent.
func (c *cluster) takeSigned(to *carrier, names []chain.Hash) (signed parcel.Set) {
	c.t.Helper()
	to.mu.Lock()
	defer to.mu.Unlock()
	for _, ack := range to.parcelAcks {
		var hashes []chain.Hash
		for _, part := range ack.Parts {
			signed |= part.Items
			for place := range part.Items.All() {
				hashes = append(hashes, names[place])
			}
		}
		if _, isGood := ack.Check(c.Cluster, to.server, hashes); !isGood {
			c.t.Fatalf("server %d has signed for other leaves than those of its answer", to.server)
		}
	}
	to.parcelAcks = nil
	return signed
}

// beginByRelay has a host's checkpoint saved through a relay, at the first so many servers.
func (c *cluster) beginByRelay(relay byte, servers int, checkpoint *chain.Checkpoint) carriers {
	all := c.dialAs(wire.AsRelay(relayKey(relay)), 0, servers-1)
	all.offer(wire.Live, checkpoint)
	all.expect(c.t, time.Second, "receipt:1")
	return all
}

// R46.
func TestAWholeParcelIsSavedByEchoesAndSignedForByItsRoot(t *testing.T) {
	onCluster(t, withTwoRelays, func(t *testing.T, c *cluster) {
		host := c.Enroll("web-1", 1)
		relay := c.beginByRelay(0, 7, host.Begin())
		for _, size := range []int{1, 2, 17, parcel.MaxItems} {
			made := batches(host, size, 100)
			for _, to := range relay {
				to.sendColumn(namesOf(made), parcel.First(size), made...)
			}
			relay.expect(t, beforeAnyQuestion, fmt.Sprint("receipt:", size))
			for _, to := range relay {
				if signed := c.takeSigned(to, namesOf(made)); signed != parcel.First(size) {
					t.Fatalf("of %d items, server %d has signed for %b", size, to.server, signed)
				}
			}
		}
	})
}

// R46. The peers' echoes add up at no server, or not at the seventh. Either way a second copy is saved as soon as a first would be.
// So it is if the relay goes on to wrap the batches in many more parcels.
func TestARelayThatGarblesItsParcelCannotHoldBackASecondCopy(t *testing.T) {
	for _, furtherParcels := range []int{0, 3} {
		for name, last := range map[string]func(server int) chain.Hash{
			"no two servers hear each other": differentToEach,
			"six have stored it":             nil,
		} {
			t.Run(fmt.Sprint(name, ", ", furtherParcels), func(t *testing.T) {
				onCluster(t, withTwoRelays, func(t *testing.T, c *cluster) {
					host := c.Enroll("web-1", 1)
					checkpoint := host.Begin()
					hostile, spare := c.beginByRelay(0, 7, checkpoint), c.beginByRelay(1, 7, checkpoint)
					made := batches(host, 2, 100)
					if last != nil {
						hostile.offerParcel(last, made...)
					} else {
						// Server 7 helps the six to agree, and then goes.
						helper := c.dialAs(wire.AsRelay(relayKey(0)), 7, 7)
						helper.offer(wire.Live, checkpoint)
						helper.expect(t, time.Second, "receipt:1")
						c.holdCommits(7)
						append(helper, hostile[:6]...).offerParcel(alike, made...)
						hostile[6:].offerParcel(differentToEach, made...)
					}
					hostile.expect(t, beforeAnyQuestion, "")

					spare.offerParcel(func(int) chain.Hash { return chain.Hash{2} }, made...)
					for i := range furtherParcels {
						hostile.offerParcel(func(server int) chain.Hash { return chain.Hash{3, byte(i), byte(server)} }, made...)
					}
					spare.expect(t, beforeAnyQuestion, "receipt:2")
				})
			})
		}
	}
}

// R46. Six servers get a batch, and four its rival in the same place. Each parcel's other batch is saved.
func TestRivalsInOnePlaceOfAParcelGetNoEchoesOfEachOther(t *testing.T) {
	onCluster(t, withTwoRelays, func(t *testing.T, c *cluster) {
		host := c.Enroll("web-1", 1)
		checkpoint := host.Begin()
		relay := c.beginByRelay(0, 10, checkpoint)
		made := batches(host, 2, 100)
		relay[:6].offerParcel(alike, made[0], made[1])
		relay[6:].offerParcel(alike, made[0], c.rivalOf(checkpoint, made[1]))
		relay.expect(t, 15*time.Second, "later:1 receipt:1")
	})
}

// R26. The parcel has a share with a bad ticket, a rival of its own first item, and that item again.
func TestABadItemCostsOnlyItselfAndGetsNoLeaf(t *testing.T) {
	onCluster(t, withTwoRelays, func(t *testing.T, c *cluster) {
		host := c.Enroll("web-1", 1)
		checkpoint := host.Begin()
		relay := c.beginByRelay(0, 7, checkpoint)
		made := batches(host, 3, 100)
		forged := *made[2]
		forged.Signature[0]++
		items := []*chain.Batch{made[0], &forged, made[1], made[0], c.rivalOf(checkpoint, made[0])}
		for _, to := range relay {
			to.sendColumn(namesOf(items), parcel.First(len(items)), items...)
		}
		relay.expect(t, beforeAnyQuestion, "invalid:1 receipt:3 rival:1")
		for _, to := range relay {
			if signed := c.takeSigned(to, namesOf(items)); signed != 0b01101 {
				t.Fatalf("server %d has signed for the places %05b", to.server, signed)
			}
		}
	})
}

// R26. A share in a slot that was never bound has no name. It is refused, and the connection goes on.
func TestAnItemWithoutANameEndsNoConnection(t *testing.T) {
	onCluster(t, withTwoRelays, func(t *testing.T, c *cluster) {
		host := c.Enroll("web-1", 1)
		relay := c.beginByRelay(0, 7, host.Begin())
		made := batches(host, 2, 100)
		for _, to := range relay {
			m := &wire.Parcel{Shares: append(offers.Batches(5, wire.Live, to.server, made[1]).Shares, offers.Batches(0, wire.Live, to.server, made[0]).Shares...)}
			m.Set(make([]chain.Hash, 2), parcel.First(2))
			to.conn.Send(m)
		}
		relay.expect(t, beforeAnyQuestion, "checkpoint:1 receipt:1")
		relay.offerParcel(alike, made[1])
		relay.expect(t, beforeAnyQuestion, "receipt:1")
	})
}

// R46. The relay holds an item back from the seventh server, and sends it later in the same parcel.
func TestAParcelThatComesInTwoPartsIsCountedUnderOneRoot(t *testing.T) {
	onCluster(t, withTwoRelays, func(t *testing.T, c *cluster) {
		host := c.Enroll("web-1", 1)
		relay := c.beginByRelay(0, 7, host.Begin())
		made := batches(host, 3, 100)
		for _, to := range relay[:6] {
			to.sendColumn(namesOf(made), 0b111, made...)
		}
		relay[6].sendColumn(namesOf(made), 0b011, made[:2]...)
		relay.expect(t, beforeAnyQuestion, "receipt:2")
		relay[6].sendColumn(namesOf(made), 0b100, made[2])
		relay.expect(t, beforeAnyQuestion, "receipt:1")
	})
}

// R8, R11. A host has to hear "later" in time, since only then does it offer the record again to the others.
func TestFurtherParcelsDoNotKeepAnOfferFromBeingPutOff(t *testing.T) {
	onCluster(t, withTwoRelays, func(t *testing.T, c *cluster) {
		host := c.Enroll("web-1", 1)
		checkpoint := host.Begin()
		hostile, spare := c.beginByRelay(0, 7, checkpoint), c.beginByRelay(1, 7, checkpoint)
		made := batches(host, 1, 100)
		spare[:6].offerParcel(alike, made...)
		for i := range byte(3) {
			time.Sleep(3 * time.Second)
			hostile[:6].offerParcel(func(int) chain.Hash { return chain.Hash{2, i} }, made...)
		}
		spare[:6].expect(t, pastExpiry-9*time.Second, "later:1")
	})
}
