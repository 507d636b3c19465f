package authority

import (
	"crypto/rand"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// fill has an amendment add ever fewer items of some 260 bytes, until there is no room for one.
func fill(t *testing.T, amend func(count int) error) {
	for count := breachReserve / 256; count > 0; count /= 4 {
		var err error
		for err == nil {
			err = amend(count)
		}
		if !errors.Is(err, errNoRoom) {
			t.Fatal(err)
		}
	}
}

func longNames(count int) (names []string) {
	for range count {
		names = append(names, fmt.Sprintf("%s%0220d", rand.Text(), 0))
	}
	return names
}

// withNoRoomForNames returns an authority whose file has little more than its reserve left.
func withNoRoomForNames(t *testing.T) *Authority {
	a := newAuthority(t, faultfs.New())
	const bytesForEach = 258
	names := longNames((trust.MaxClusterSize - breachReserve - 8<<10) / bytesForEach)
	_, err := a.RevokeHosts(HostRevocation{Hosts: names, Forgotten: true})
	must(t, err)
	return a
}

// The authority advises to revoke hosts by their keys once their names no longer fit.
func TestRevokedKeysLeaveRoomToAnswerABreach(t *testing.T) {
	t.Parallel()
	a := withNoRoomForNames(t)
	fill(t, func(count int) error {
		keys := make([]trust.Key, 3*count)
		for i := range keys {
			rand.Read(keys[i][:])
		}
		_, err := a.Revoke(keys...)
		return err
	})

	_, err := a.Rekey(3, serverRequests()[3].Request)
	must(t, err)
	_, err = a.Move(3, "clean.example.org:7400", "")
	must(t, err)
	_, err = a.Hold(trust.Hold{Name: "case", Hosts: "*"})
	must(t, err)
	_, err = a.RevokeInvestigators([]string{"alice"}, true)
	must(t, err)
	_, err = a.RevokeHosts(HostRevocation{Hosts: []string{trust.EveryHost}})
	must(t, err)
}

// useUpTheLastRoom leaves the file as hundreds of commands would that each revoke an investigator, in few steps.
func useUpTheLastRoom(t *testing.T, a *Authority) {
	fill(t, func(count int) error {
		_, err := a.amendWithin(upTo(trust.MaxClusterSize), func(c *trust.Cluster) error {
			c.RevokedHolders = append(c.RevokedHolders, longNames(count)...)
			return nil
		})
		return err
	})
}

func TestNoLongOrRoutineChangeTakesTheLastRoom(t *testing.T) {
	t.Parallel()
	a := withNoRoomForNames(t)
	_, err := a.Hold(trust.Hold{Name: "old-case", Hosts: "*"})
	must(t, err)
	_, err = a.RevokeInvestigators(longNames(770), true)
	must(t, err)

	var relays []RelaySpec
	for i, name := range longNames(100) {
		request := identity.Request{Role: identity.Relay, Name: name, Link: trust.Key{1, byte(i)}}
		relays = append(relays, RelaySpec{Request: request, Address: fmt.Sprintf("relay-%d:7410", i), Site: "dublin"})
	}
	_, err = a.AddRelays(relays...)
	refused(t, err, "no room")
	_, err = a.RevokeInvestigators(longNames(100), true)
	refused(t, err, "no room")

	// Short answers do go into the last reserve, and a hold can still be released there.
	c, err := a.Cluster()
	must(t, err)
	for len(c.Marshal()) < trust.MaxClusterSize-lastReserve+1024 {
		c, err = a.RevokeInvestigators(longNames(3), true)
		must(t, err)
	}
	_, err = a.AddRelays(relays[0])
	refused(t, err, "no room")
	_, err = a.Release("old-case")
	must(t, err)
}

func TestRevokingEveryHostMakesRoomInAFullFile(t *testing.T) {
	t.Parallel()
	a := newAuthority(t, faultfs.New())
	revoke := func(what HostRevocation) *trust.Cluster {
		c, err := a.RevokeHosts(what)
		must(t, err)
		return c
	}

	// These lives are revoked by number or by name, or not at all. The register has forgotten the last two.
	old := []*trust.Enrollment{newLife(t, a, "db")}
	revoke(HostRevocation{Hosts: []string{"db"}, Life: 1})
	for range 3 {
		old = append(old, newLife(t, a, "web"))
		revoke(HostRevocation{Hosts: []string{"web"}})
	}
	restore := backUpRegister(t, a)
	old = append(old, newLife(t, a, "web"), newLife(t, a, "gone"))
	restore()
	revoke(HostRevocation{Hosts: []string{"gone"}, Life: 1, Forgotten: true})

	// The fleet is revoked again and again, and answers to breaches take the rest.
	fleet := longNames((trust.MaxClusterSize - breachReserve - 8<<10) / 258 / 4)
	records, err := a.Records()
	must(t, err)
	for _, name := range fleet {
		records = append(records, Record{Request: hostRequest(name), Life: 1})
	}
	must(t, a.writeRegister(records))
	for range 4 {
		revoke(HostRevocation{Hosts: fleet})
	}
	useUpTheLastRoom(t, a)
	full, err := a.Cluster()
	must(t, err)

	c := revoke(HostRevocation{Hosts: []string{trust.EveryHost}})
	if size := len(c.Marshal()); size > trust.MaxClusterSize/4 {
		t.Fatalf("the file still has %d bytes", size)
	}
	for _, e := range old {
		refused(t, e.InForce(c, time.Now()), "revoked")
	}
	for _, host := range []string{"web", "db", "gone", "unknown", fleet[0]} {
		if c.TimesRevoked(host) <= full.TimesRevoked(host) {
			t.Errorf("the orders for %s went from %d to %d", host, full.TimesRevoked(host), c.TimesRevoked(host))
		}
	}
	for _, host := range []string{"db", "gone"} {
		next := newLife(t, a, host)
		must(t, next.InForce(c, time.Now()))
		if next.Life != 2 {
			t.Errorf("the next life of %s is %d", host, next.Life)
		}
	}
	_, err = a.Rekey(3, serverRequests()[3].Request)
	must(t, err)
	revoke(HostRevocation{Hosts: fleet})
}

// The life counts more orders than the file has, since a restore has lost them. Only its number was revoked.
func TestFoldingKeepsALifeRevokedThatCountsLostOrders(t *testing.T) {
	record := Record{Request: hostRequest("web"), Life: 1, TimesRevoked: 5}
	c := &trust.Cluster{Version: 3, Revocations: []trust.Revocation{{ID: "a", Since: 2, Lives: []trust.LifeName{{Host: "web", Life: 1}}}}}
	must(t, foldOrders(c, []Record{record}))
	if !record.IsRevoked(c) {
		t.Errorf("it is not revoked by %v", c.Revocations)
	}
}

func TestABreachCanBeAnsweredHoweverManyCameBefore(t *testing.T) {
	t.Parallel()
	a := withNoRoomForNames(t)
	useUpTheLastRoom(t, a)
	inForce, err := a.Cluster()
	must(t, err)
	spreads := func(next *trust.Cluster, err error) {
		t.Helper()
		must(t, err)
		read, err := trust.Known{Own: inForce}.Parse(next.Marshal())
		must(t, err)
		if len(next.Marshal()) > inForce.SizeLimit() || !read.Supersedes(inForce) {
			t.Fatalf("those who have version %d do not take version %d", inForce.Version, next.Version)
		}
		inForce = read
	}
	for _, server := range []int{3, 4} {
		spreads(a.Rekey(server, serverRequests()[server].Request))
	}
	restore := backUp(t, a)
	spreads(a.RevokeInvestigators([]string{"alice"}, true))
	spreads(delegate(t, a, "*"), nil)
	spreads(a.RevokeRegistrars("provisioning"))

	restore()
	_, err = a.Hold(trust.Hold{Name: "case", Hosts: "*"})
	must(t, err)
	join(t, a, inForce)
	spreads(a.Cluster())
}
