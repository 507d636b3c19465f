package authority

import (
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

var registrarsRequest = identity.Request{Role: identity.Investigator, Name: "provisioning", Link: trust.Key{7, 7}}

func delegate(t *testing.T, a *Authority, pattern string) *trust.Cluster {
	t.Helper()
	c, grant, err := a.Delegate(registrarsRequest, Delegation{Hosts: []string{pattern}, Until: time.Unix(4e9, 0), LivesADay: 10})
	must(t, err)
	refused(t, grant.CheckOpens(), "opens no entries")
	return c
}

func TestAJoinKeepsARegistrarsPatternsAndItsRevocation(t *testing.T) {
	a := newAuthority(t, faultfs.New())
	restore := backUp(t, a)
	delegate(t, a, "web-*")
	forgotten, err := a.RevokeRegistrars("provisioning")
	must(t, err)
	_, _, err = a.Delegate(registrarsRequest, Delegation{Hosts: []string{"*"}, Until: time.Unix(4e9, 0), LivesADay: 10})
	refused(t, err, "revoked")
	restore()

	delegate(t, a, "db-*")
	join(t, a, forgotten)
	c, err := a.Cluster()
	must(t, err)
	if len(c.Registrars) != 1 || !c.IsDelegated("web-1") || !c.IsDelegated("db-1") || !c.Registrars[0].IsRevoked(c) {
		t.Errorf("the join has %+v", c.Registrars)
	}
	_, err = a.Enroll(hostRequest("web-1"))
	refused(t, err, "only a registrar")
}

func TestAHostsBreachCanBeAnsweredInAFullFile(t *testing.T) {
	t.Parallel()
	a := withNoRoomForNames(t)
	delegate(t, a, "*")
	useUpTheLastRoom(t, a)
	orders, err := a.Stop([]trust.LifeName{{Host: "web", Life: 1}}, time.Now())
	must(t, err)
	c, err := a.Cluster()
	must(t, err)
	must(t, orders[0].Verify(c))
}

func TestARevokedKeyKeepsItsVersion(t *testing.T) {
	a := newAuthority(t, faultfs.New())
	life := newLife(t, a, "web")
	revoking, err := a.Revoke(life.Link)
	must(t, err)
	later, err := a.Revoke(life.Link, trust.Key{1})
	must(t, err)
	if since, _ := later.RevokedSince("web", 1, life); since != revoking.Version || !slices.Equal(later.Revoked, []trust.Key{life.Link, {1}}) {
		t.Errorf("it counts as revoked from version %d, and was by %d", since, revoking.Version)
	}
}

func TestARestoredAuthorityRevokesNoRegistrarByAKeyThatItRemembers(t *testing.T) {
	a := newAuthority(t, faultfs.New())
	delegate(t, a, "web-*")
	restore := backUp(t, a)
	newKeys := registrarsRequest
	newKeys.Link = trust.Key{8, 8}
	inForce, _, err := a.Delegate(newKeys, Delegation{Hosts: []string{"web-*"}, Until: time.Unix(4e9, 0), LivesADay: 10})
	must(t, err)
	restore()

	_, err = a.RevokeRegistrars(newKeys.Name)
	refused(t, err, "shardwitness join")
	_, err = a.RevokeRelays("relay")
	refused(t, err, "shardwitness join")

	join(t, a, inForce)
	c, err := a.RevokeRegistrars(newKeys.Name)
	must(t, err)
	if !c.IsRevoked(newKeys.Link) {
		t.Error("the registrar's present key is not revoked")
	}
}
