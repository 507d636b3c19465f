package trust_test

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

func TestAJoinStopsTheLivesThatEitherBranchBeganAfterItsOwnRevocation(t *testing.T) {
	shared := trust.Revocation{ID: "shared", Since: 2, Hosts: []string{"db"}}
	long := &trust.Cluster{Version: 9, Revocations: []trust.Revocation{shared, {ID: "long", Since: 7, Hosts: []string{"web"}}}}
	short := &trust.Cluster{Version: 3, Revocations: []trust.Revocation{shared, {ID: "short", Since: 3, Hosts: []string{"web"}}}}
	web := &trust.Enrollment{Host: "web", Life: 2, TimesRevoked: 1}
	db := &trust.Enrollment{Host: "db", Life: 2, TimesRevoked: 1}

	for _, orders := range [][]trust.Revocation{trust.JoinRevocations(long, short), trust.JoinRevocations(short, long)} {
		joined := &trust.Cluster{Version: 10, Revocations: orders}
		if !web.IsRevoked(joined) || db.IsRevoked(joined) {
			t.Errorf("the join has the orders %v", orders)
		}
		// A server with version 9 had one order for web, and only the join gave it both.
		for timesRevoked, want := range []uint32{7, 10} {
			e := &trust.Enrollment{TimesRevoked: uint32(timesRevoked)}
			if since, _ := joined.RevokedSince("web", 1, e); since != want {
				t.Errorf("after %d revocations, a life is stopped since version %d, want %d", timesRevoked, since, want)
			}
		}
	}
}
