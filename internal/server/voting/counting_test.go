package voting

import (
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server/ledger"
)

func TestARelayIsReadWhileTheCountIsLockedAndItsNamesAreBounded(t *testing.T) {
	t.Parallel()
	v := &Voter{ledger: ledger.New(ledger.Config{}), clock: clock{lastRead: time.Now()}, count: agree.NewCount[*ledger.Ballot](1024, 1)}
	v.count.KeepRolls(slices.Values([]agree.RollID{1}))
	place := agree.Place{Roll: 1, Serial: 1 << 30}
	names := make([]chain.Hash, 100)

	v.lockCount()
	v.Learn(place, names)
	v.unlockCount()
	now := v.lockCount()
	if !v.count.IsRecent(place, now) {
		t.Error("the next to lock the count does not find the names in it")
	}
	v.unlockCount()

	for range 3 * maxUnlearnt / len(names) {
		place = place.Plus(len(names))
		v.Learn(place, names)
		if waiting := len(v.unlearnt.names); waiting >= maxUnlearnt {
			t.Fatalf("%d names are waiting", waiting)
		}
	}
}
