package flow

import (
	"testing"
	"time"
)

// At a server, a request that is being worked on cannot be dropped, and one that waits for its debts stays so for long.
func TestAKeyThatCannotGiveWayShieldsNoOther(t *testing.T) {
	var room Room[string]
	terms := Terms{Own: 1, Most: 100, Shared: 100, IsMoving: true}
	room.Take("shield", 60, terms, 0, nil)
	room.Take("flood", 40, terms, 0, nil)
	giveWay := func(key string) int64 {
		if key == "shield" {
			return 0
		}
		room.Release(key, 20, time.Minute)
		return 20
	}
	if !room.Take("honest", 10, terms, time.Minute, giveWay) {
		t.Error("the honest host is refused, although the flood could give way")
	}
}
