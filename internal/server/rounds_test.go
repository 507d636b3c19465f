package server_test

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
)

func TestARelayIsServedInRoundsAndAfterThem(t *testing.T) {
	b := newBench(t)
	relay := wire.AsRelay(b.addRelay())
	b.start(all...)
	b.ready(all...)
	rounds := b.servers[0].Rounds()
	c := b.carrierAs(relay)
	h := b.Enroll("web-1", 1)

	for range 3 {
		b.eventually("the relay to be read in rounds", func() bool {
			for range 100_000 { // as many other relays would
				rounds.NoteArrival()
			}
			for range 10 {
				c.ping()
			}
			time.Sleep(time.Millisecond)
			return b.servers[0].HasBusyRelays()
		})
		for _, item := range epoch(h, 10, chain.Turn) {
			c.saves(item)
		}
		b.eventually("the quiet relay to leave them", func() bool { return !b.servers[0].HasBusyRelays() })
		c.saves(epoch(h, 3, chain.Turn)...)
	}
}
