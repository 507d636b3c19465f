package voting_test

import (
	"crypto/ed25519"
	"fmt"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/offers"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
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

// offerInRoll has each server told a roll that begins where first says.
func (all carriers) offerInRoll(first func(server int) uint32, batches ...*chain.Batch) {
	for _, to := range all {
		to.conn.Queue(&wire.Roll{First: first(to.server)})
		to.conn.Send(offers.Batches(0, wire.Live, to.server, batches...))
	}
}

// R46. The peers' runs cannot be checked by any server, or by the seventh. Either way a second copy is saved as soon as a first would be.
func TestARelayThatGarblesItsRollCannotHoldBackASecondCopy(t *testing.T) {
	for name, first := range map[string]func(server int) uint32{
		"no two servers hear each other": func(server int) uint32 { return 1000 * uint32(server) },
		"six have stored it":             func(int) uint32 { return 1 },
	} {
		t.Run(name, func(t *testing.T) {
			onCluster(t, withTwoRelays, func(t *testing.T, c *cluster) {
				host := c.Enroll("web-1", 1)
				checkpoint := host.Begin()
				hostile, spare := c.dialAs(wire.AsRelay(relayKey(0)), 0, 6), c.dialAs(wire.AsRelay(relayKey(1)), 0, 6)
				for _, relay := range []carriers{hostile, spare} {
					relay.offer(wire.Live, checkpoint)
					relay.expect(t, time.Second, "receipt:1")
				}
				made := batches(host, 3, 100)

				// While one sync is held, the next two batches come into one group, and so into one run.
				var releases []func()
				for server := range 7 {
					releases = append(releases, c.holdSyncs(server))
				}
				hostile.offer(wire.Urgent, nil, made[0])
				time.Sleep(20 * time.Millisecond)
				hostile.offerInRoll(first, made[1:]...)
				hostile[6].conn.Send(&wire.Roll{First: first(6), Names: []chain.Hash{{1}}})
				time.Sleep(time.Millisecond)
				for _, release := range releases {
					release()
				}
				hostile.expect(t, beforeAnyQuestion, "receipt:1")

				spare.offer(wire.Live, nil, made[1:]...)
				spare.expect(t, beforeAnyQuestion, "receipt:2")
			})
		})
	}
}

// R46. The relay gives one place to a batch at six servers, and to its rival at four.
func TestRivalsInOnePlaceOfARollGetNoEchoesOfEachOther(t *testing.T) {
	onCluster(t, withTwoRelays, func(t *testing.T, c *cluster) {
		host := c.Enroll("web-1", 1)
		checkpoint := host.Begin()
		relay := c.dialAs(wire.AsRelay(relayKey(0)), 0, 9)
		relay.offer(wire.Live, checkpoint)
		relay.expect(t, time.Second, "receipt:1")
		made := batches(host, 3, 100)
		var releases []func()
		for server := range relay {
			releases = append(releases, c.holdSyncs(server))
		}
		relay.offer(wire.Urgent, nil, made[0])
		time.Sleep(20 * time.Millisecond)
		alike := func(int) uint32 { return 1 }
		relay[:6].offerInRoll(alike, made[1], made[2])
		relay[6:].offerInRoll(alike, made[1], c.rivalOf(checkpoint, made[2]))
		time.Sleep(time.Millisecond)
		for _, release := range releases {
			release()
		}
		relay.expect(t, 15*time.Second, "later:1 receipt:2")
	})
}
