//go:build integration

package operator

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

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
	if again.Exit != 1 {
		t.Errorf("the enrollment of revoked keys exits with %d", again.Exit)
	}
	newKeys := p.run(nil, "keygen", "host", "web-1", "--identity", filepath.Join(p.dir, "web-1-new"), "--cluster", p.currentFile())
	p.as(p.registrar(), newKeys, "registrar", "enroll", "-")

	p.run(nil, "revoke", "host", "web-01", "--authority", p.Authority())
	p.run(nil, "hold", "case", "--hosts", "web-*", "--future-hosts", "--yes", "--authority", p.Authority())
	if exit := p.publish(); exit != 4 {
		t.Fatalf("publishing a misspelt revocation exits with %d", exit)
	}
	if exit := p.publish(); exit != 4 {
		t.Errorf("its repeat exits with %d", exit)
	}
	p.run(nil, "release", "case", "--yes", "--authority", p.Authority())
	if exit := p.publish(); exit != 0 {
		t.Errorf("publishing a later file exits with %d", exit)
	}
}

func (p *provisioner) publish() (exit int) {
	file := filepath.Join(p.Authority(), "cluster.json")
	return labtest.Run(p.t, nil, p.Programs.Shardwitness(), "publish", "--cluster", file, "--identity", p.Investigator(), "--timeout", "2m").Exit
}

// revokeUnwritten enrolls web-1, revokes it, and returns its request.
func (p *provisioner) revokeUnwritten() []byte {
	must(p.t, p.Up(p.t.Context()))
	p.delegate()
	request := p.run(nil, "keygen", "host", "web-1", "--identity", filepath.Join(p.dir, "web-1"))
	p.as(p.registrar(), request, "registrar", "enroll", "-")
	p.run(nil, "revoke", "host", "web-1", "--authority", p.Authority())
	if exit := p.publish(); exit != 4 {
		p.t.Fatalf("publishing the revocation of an unwritten host exits with %d", exit)
	}
	return request
}

func TestKeysThatWereRevokedUnwrittenAreNeverSignedAgain(t *testing.T) {
	p := newProvisioner(t)
	request := p.revokeUnwritten()
	expectRefusal := func(step string) {
		t.Helper()
		out := p.try(p.registrar(), string(request), "registrar", step, "--timeout", "2m", "-")
		if out.Exit != 1 || !strings.Contains(string(out.Stderr), "then revoked or stopped") {
			t.Errorf("%s exits with %d for the revoked keys: %s", step, out.Exit, out.Stderr)
		}
	}
	expectRefusal("reinstall")

	p.live("web-1", 1, "saved with new keys\n")
	p.as(p.registrar(), nil, "registrar", "retire", "web-1")
	expectRefusal("enroll")
	if copies, _ := os.ReadDir(filepath.Join(p.registrar(), "signed")); len(copies) != 1 {
		t.Errorf("the registrar keeps %d enrollments, and only the revoked one is unknown to the servers", len(copies))
	}
}

func TestARegistrarWithoutItsCopiesSignsNoRevokedKeys(t *testing.T) {
	p := newProvisioner(t)
	request := p.revokeUnwritten()
	must(t, os.RemoveAll(filepath.Join(p.registrar(), "signed")))
	again := p.try(p.registrar(), string(request), "registrar", "reinstall", "--timeout", "2m", "-")
	if again.Exit != 1 || !strings.Contains(string(again.Stderr), "from before its revocation") {
		t.Errorf("the revoked keys give exit code %d: %s", again.Exit, again.Stderr)
	}

	// A host that has made its keys with an outdated file gets new ones with the current one.
	setup := []string{"setup", "host", "web-1", "--new-keys", "--identity", filepath.Join(p.dir, "web-1"), "--cluster", p.currentFile()}
	fresh := labtest.Run(t, nil, p.Programs.Shardwitness(), setup...).Stdout
	p.as(p.registrar(), fresh, "registrar", "reinstall", "-")
	if repeated := labtest.Run(t, nil, p.Programs.Shardwitness(), setup...).Stdout; string(repeated) != string(fresh) {
		t.Error("the same command replaces the keys again")
	}
}
