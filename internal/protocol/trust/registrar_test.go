package trust_test

import (
	"crypto/ed25519"
	"errors"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

func TestARegistrarsLivesOutlastAJoinAndItsRevocation(t *testing.T) {
	w := fixture.New()
	_, key, _ := ed25519.GenerateKey(nil)
	signed := func(c *trust.Cluster, err error) *trust.Cluster {
		t.Helper()
		if err == nil {
			err = c.Sign(w.Authority)
		}
		if err == nil {
			c, err = trust.ParseCluster(c.Marshal())
		}
		if err != nil {
			t.Fatal(err)
		}
		return c
	}
	listing := func(pattern string, revoked ...trust.Key) *trust.Cluster {
		next := w.Cluster.Successor()
		next.Revoked = revoked
		next.Registrars = []trust.Registrar{{Name: "provisioning", Key: trust.PublicKey(key), Hosts: []string{pattern}, Until: time.Unix(2e9, 0).UTC(), LivesADay: 10}}
		return signed(next, nil)
	}
	ours, theirs := listing("web-*"), listing("db-*", trust.PublicKey(key))
	web, mail := w.Enroll("web-1", 1).Enrollment, w.Enroll("mail-1", 1).Enrollment
	if err := ours.Registrars[0].Enroll(ours, web, key); err != nil {
		t.Fatal(err)
	}
	if err := ours.Registrars[0].Enroll(ours, mail, key); err == nil {
		t.Error("it enrolls a host that it does not cover")
	}

	joined := signed(trust.Join(ours, theirs, trust.ShortDigest{}))
	issuer, err := web.Issuer(joined)
	if err != nil || issuer == nil || !errors.Is(issuer.InForce(joined, time.Unix(1e9, 0)), trust.ErrRevoked) {
		t.Errorf("the issuer is %+v (%v), and should be revoked", issuer, err)
	}
	if _, err := mail.Issuer(joined); err == nil {
		t.Error("its signature counts for a host that it does not cover")
	}
	if web.Verify(joined) == nil {
		t.Error("its signature passes for the authority's")
	}
}
