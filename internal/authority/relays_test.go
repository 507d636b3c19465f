package authority

import (
	"crypto/rand"
	"testing"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/identity"
)

func relaySpec(name, address string) RelaySpec {
	spec := RelaySpec{Request: identity.Request{Role: identity.Relay, Name: name}, Address: address, Site: "site"}
	rand.Read(spec.Request.Link[:])
	return spec
}

func TestARelayIsAddedDrainedPutBackAndRevoked(t *testing.T) {
	a, spec := newAuthority(t, durable.OS), relaySpec("r0", "relay.example:7410")
	added, err := a.AddRelays(spec)
	must(t, err)
	again, err := a.AddRelays(spec)
	must(t, err)
	if again.Digest() != added.Digest() {
		t.Error("adding the same relay again signed a new version")
	}

	drained, err := a.DrainRelays("r0")
	must(t, err)
	if r, isListed := drained.RelayOf(spec.Request.Link); !isListed || !r.Drained {
		t.Errorf("after draining: %+v", drained.Relays)
	}
	back, err := a.AddRelays(spec)
	must(t, err)
	if r, isListed := back.RelayOf(spec.Request.Link); !isListed || r.Drained {
		t.Errorf("after adding it again: %+v", back.Relays)
	}

	revoked, err := a.RevokeRelays("r0")
	must(t, err)
	if len(revoked.Relays) > 0 || !revoked.IsRevoked(spec.Request.Link) {
		t.Errorf("after revoking: %+v", revoked.Relays)
	}
	if revoked.KeysDigest() != added.KeysDigest() {
		t.Error("a change of relays counts as a re-keying, so hosts without it could save nothing")
	}
	_, err = a.AddRelays(spec)
	refused(t, err, "is revoked")
	_, err = a.AddRelays(relaySpec("r0", spec.Address))
	must(t, err)
}

func TestRelaysThatCannotBeListed(t *testing.T) {
	a := newAuthority(t, durable.OS)
	c, err := a.AddRelays(relaySpec("r0", "relay.example:7410"))
	must(t, err)
	withServersKey, ofHost := relaySpec("r1", "other.example:7410"), relaySpec("r1", "other.example:7410")
	withServersKey.Request.Link = c.Servers[0].Current().Sign
	ofHost.Request = hostRequest("r1")
	for _, test := range []struct {
		spec RelaySpec
		want string
	}{
		{relaySpec("r0", "other.example:7410"), "another key"},
		{relaySpec("r1", "relay.example:7410"), "address of its own"},
		{relaySpec("r1", c.Servers[0].Address), "address of its own"},
		{relaySpec("r1", "other.example"), "HOST:PORT"},
		{withServersKey, "another machine's"},
		{ofHost, "has the role"},
	} {
		_, err := a.AddRelays(test.spec)
		refused(t, err, test.want)
	}
	_, err = a.DrainRelays("r1")
	refused(t, err, "no relay named")
}
