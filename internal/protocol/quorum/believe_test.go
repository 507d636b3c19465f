package quorum_test

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
)

func TestThreeClaimsAreNotBelieved(t *testing.T) {
	t.Parallel()
	now := time.Unix(1e9, 0)
	for claimants := range disperse.Everyone + 1 {
		var claims [disperse.Servers]time.Time
		for server := range claimants.All() {
			claims[server] = now.Add(time.Duration(server+1) * time.Second)
		}
		want := serversIn(claimants) >= 4
		if quorum.Believed(claimants) != want {
			t.Fatalf("the claim of %010b: want believed %v", claimants, want)
		}
		until := quorum.BelievedUntil(claims)
		if until.After(now) != want {
			t.Fatalf("the lapsing claims of %010b are believed until %v", claimants, until)
		}
		standing := 0
		for _, claim := range claims {
			if !claim.Before(until) {
				standing++
			}
		}
		if want && standing != 4 {
			t.Fatalf("the claims of %010b are believed until %d are left", claimants, standing)
		}
	}
}

func TestOnlyFourServersMakeAHostWaitLonger(t *testing.T) {
	t.Parallel()
	const idle, busy = 10, 255
	for claimants := range disperse.Everyone + 1 {
		loads := [disperse.Servers]uint8{idle, idle, idle, idle, idle, idle, idle, idle, idle, idle}
		for server := range claimants.All() {
			loads[server] = busy
		}
		want := uint8(idle)
		if serversIn(claimants) >= 4 {
			want = busy
		}
		if got := quorum.BelievedLoad(loads); got != want {
			t.Fatalf("with %010b busy the load is %d, want %d", claimants, got, want)
		}
	}
}
