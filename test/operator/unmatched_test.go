//go:build integration

package operator

import (
	"path/filepath"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

func TestOrdersThatMatchNoLife(t *testing.T) {
	p := newProvisioner(t)
	must(t, p.Up(t.Context()))
	p.delegate()
	request := p.run(nil, "keygen", "host", "web-1", "--identity", filepath.Join(p.dir, "web-1"))
	p.as(p.registrar(), request, "registrar", "enroll", "-")
	p.amend(nil, "revoke", "host", "*", "--yes")
	again := p.try(p.registrar(), string(request), "registrar", "enroll", "--timeout", "2m", "-")
	knownbug.Expect(t, "a registrar signs the keys of an unwritten host after the fleet's revocation", func(t testing.TB) {
		if again.Exit != 1 {
			t.Errorf("the enrollment of revoked keys exits with %d", again.Exit)
		}
	})

	p.run(nil, "revoke", "host", "web-01", "--authority", p.Authority())
	p.run(nil, "hold", "case", "--hosts", "web-*", "--future-hosts", "--yes", "--authority", p.Authority())
	publish := func() int {
		file := filepath.Join(p.Authority(), "cluster.json")
		return labtest.Run(t, nil, p.Programs.Shardwitness(), "publish", "--cluster", file, "--identity", p.Investigator(), "--timeout", "2m").Exit
	}
	if exit := publish(); exit != 4 {
		t.Fatalf("publishing a misspelt revocation exits with %d", exit)
	}
	exit := publish()
	knownbug.Expect(t, "a repeated publish forgets a misspelt order", func(t testing.TB) {
		if exit != 4 {
			t.Errorf("its repeat exits with %d", exit)
		}
	})
}

func TestKeysThatWereRevokedUnwrittenAreNeverSignedAgain(t *testing.T) {
	p := newProvisioner(t)
	must(t, p.Up(t.Context()))
	p.delegate()
	request := p.run(nil, "keygen", "host", "web-1", "--identity", filepath.Join(p.dir, "web-1"))
	p.as(p.registrar(), request, "registrar", "enroll", "-")
	p.run(nil, "revoke", "host", "web-1", "--authority", p.Authority())
	file := filepath.Join(p.Authority(), "cluster.json")
	published := labtest.Run(t, nil, p.Programs.Shardwitness(), "publish", "--cluster", file, "--identity", p.Investigator(), "--timeout", "2m")
	if published.Exit != 4 {
		t.Fatalf("publishing the revocation of an unwritten host exits with %d", published.Exit)
	}
	again := p.try(p.registrar(), string(request), "registrar", "reinstall", "--timeout", "2m", "-")
	knownbug.Expect(t, "nobody knows the keys of a life that was revoked unwritten", func(t testing.TB) {
		if again.Exit == 0 {
			t.Error("the registrar signs the revoked keys")
		}
	})
}
