package relay

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// R26. The thieves hold the half that goes to whoever asks first, and none holds more than one large batch.
func TestManyStolenHostsLeaveAnotherRoomForTheLargestBatch(t *testing.T) {
	const idleHosts, batch = 400, chain.MaxEntry
	r := new(Relay)
	r.memory.limit = budget.MinMemory / memoryPerRequestMemory
	r.sessions.byKey = map[trust.Key]*session{}
	connect := func(holding int64) {
		s, number := new(session), len(r.sessions.byKey)
		s.held.Store(holding)
		r.memory.used.Add(holding)
		r.sessions.byKey[trust.Key{byte(number), byte(number >> 8)}] = s
	}
	for range idleHosts {
		connect(0)
	}
	thieves := 0
	for ; thieves < 100 && r.makeRoom(0, batch); thieves++ {
		connect(batch)
	}
	knownbug.Expect(t, "many stolen hosts leave another no room at a relay for the largest batch", func(t testing.TB) {
		if !r.makeRoom(0, batch) {
			t.Errorf("with %d thieves, a host that has nothing open is turned away", thieves)
		}
	})
}
