//go:build slow

package authority

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// Each reinstalled host has its old life revoked, as the runbook says. However many of those there
// have been, the authority must still be able to answer a breach.
func TestRevokedHostsNeverKeepTheAuthorityFromAnsweringABreach(t *testing.T) {
	a := newAuthority(t, durable.OS)
	alice := identity.Request{Role: identity.Investigator, Name: "alice", Link: trust.Key{1}}
	_, err := a.Grant(alice, []string{"*"}, time.Now().Add(time.Hour))
	must(t, err)

	var fleet []string
	for i := range 40_000 {
		fleet = append(fleet, fmt.Sprintf("hv-%05d.fra.karst.example", i))
	}
	enroll := func() {
		var requests []identity.Request
		for _, name := range fleet {
			requests = append(requests, hostRequest(name))
		}
		_, err := a.EnrollOn(Terms{NewLives: []string{"*"}}, requests...)
		must(t, err)
	}
	size := func() int {
		c, err := a.Cluster()
		must(t, err)
		return len(c.Marshal())
	}

	enroll()
	before := size()
	_, err = a.RevokeHosts(HostRevocation{Hosts: fleet[:1]})
	must(t, err)
	_, err = a.RevokeHosts(HostRevocation{Hosts: fleet[1:2]})
	must(t, err)
	each := (size() - before) / 2
	t.Logf("one host in a command takes about %d bytes, so the file has room for %d of those", each, trust.MaxClusterSize/each)

	_, err = a.RevokeHosts(HostRevocation{Hosts: fleet[2:]})
	must(t, err)
	t.Logf("the whole fleet in one command takes %d of %d bytes", size(), trust.MaxClusterSize)

	// The fleet is reinstalled a second time, in ever smaller groups.
	enroll()
	left := fleet
	for _, group := range []int{4096, 512, 64, 8, 1} {
		for some := range slices.Chunk(left, group) {
			if _, err = a.RevokeHosts(HostRevocation{Hosts: some}); err != nil {
				break
			}
			left = left[len(some):]
		}
	}
	if len(left) > 0 {
		t.Errorf("%d hosts cannot be revoked: %v", len(left), err)
	}

	if _, err := a.Rekey(3, serverRequests()[3].Request); err != nil {
		t.Errorf("a stolen server cannot be re-keyed: %v", err)
	}
	if _, err := a.Hold(trust.Hold{Name: "case-17", Hosts: fleet[0], Since: time.Unix(1e9, 0), Until: time.Unix(2e9, 0)}); err != nil {
		t.Errorf("no hold can be placed: %v", err)
	}
	if _, err := a.Revoke(alice.Link, trust.Key{2}, trust.Key{3}); err != nil {
		t.Errorf("an investigator's keys cannot be revoked: %v", err)
	}
}
