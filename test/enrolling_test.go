//go:build slow

package test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

// An enrollingRig follows "Without a registrar" in docs/deploy.md, which configuration management may repeat.
type enrollingRig struct {
	forgetfulRig
	dir      string
	requests map[string][]byte // what each host's last keygen printed
}

// newEnrollingRig has enrolled web-1. No server runs.
func newEnrollingRig(t *testing.T) enrollingRig {
	t.Parallel()
	r := enrollingRig{forgetfulRig{T: t, c: labtest.Create(t)}, t.TempDir(), map[string][]byte{}}
	r.keygen("web-1")
	if out, isEnrolled := r.enrollAll("web-1"); !isEnrolled {
		t.Fatalf("enroll: exit %d\n%s", out.Exit, out.Stderr)
	}
	return r
}

func (r enrollingRig) keygen(host string) {
	r.requests[host] = labtest.Run(r, nil, r.c.Programs.Shardwitness(), "keygen", "host", host, "--identity", filepath.Join(r.dir, host)).Stdout
}

// enrollAll hands in all requests, and reports whether that gave the host an enrollment.
func (r enrollingRig) enrollAll(host string) (out labtest.Output, isEnrolled bool) {
	var all bytes.Buffer
	for _, request := range r.requests {
		all.Write(request)
	}
	enrollments := r.TempDir()
	out = labtest.Run(r, &all, r.c.Programs.Shardwitness(), "enroll", "--authority", r.c.Authority(), "--out", enrollments, "-")
	_, err := os.Stat(filepath.Join(enrollments, host+".pem"))
	return out, err == nil
}

func TestAHostThatRanKeygenTwiceIsEnrolled(t *testing.T) {
	r := newEnrollingRig(t)
	r.keygen("web-2")
	r.keygen("web-2")
	out, isEnrolled := r.enrollAll("web-2")
	if !isEnrolled {
		t.Errorf("enroll exits with %d, and web-2 is not enrolled\n%s", out.Exit, out.Stderr)
	}
}

func TestARevokedHostsOldRequestKeepsNoOtherFromBeingEnrolled(t *testing.T) {
	r := newEnrollingRig(t)
	r.sign(r.c.Authority(), "revoke", "host", "web-1")
	r.keygen("web-2")
	out, isEnrolled := r.enrollAll("web-2")
	if !isEnrolled {
		t.Errorf("enroll exits with %d, and web-2 is not enrolled\n%s", out.Exit, out.Stderr)
	}
}

// To publish such a file would stop server 4, and leave the stolen keys of server 3 in force.
func TestRekeyRefusesARequestUnderAnotherServersNumber(t *testing.T) {
	t.Parallel()
	r := forgetfulRig{T: t, c: labtest.Create(t)}
	program := r.c.Programs.Shardwitness()
	server, err := identity.Load(r.c.Identity(3))
	must(t, err)
	request := filepath.Join(t.TempDir(), "request.json")
	must(t, os.WriteFile(request, r.exits(0, program, "keygen", "server", server.Name, "--rekey", "--identity", r.c.Identity(3)).Stdout, 0o600))

	out := labtest.Run(t, nil, program, "rekey", "--authority", r.c.Authority(), "4", request)
	if out.Exit == 0 {
		t.Errorf("server 4 now has the new keys of server 3\n%s", out.Stderr)
	}
}

// The investigator is granted a second key after the authority's backup was made.
func TestRevokingAnInvestigatorStopsAForgottenGrant(t *testing.T) {
	t.Parallel()
	r := newForgetfulRig(t, "web-1")
	program := r.c.Programs.Shardwitness()
	emitText(t, r.c, "web-1", "secret\n")
	second, grant := filepath.Join(t.TempDir(), "identity"), filepath.Join(t.TempDir(), "grant.pem")
	r.exits(0, program, "keygen", "investigator", "investigator", "--identity", second)
	granted := r.exits(0, program, "grant", "--authority", r.c.Authority(), "--days", "14", "--hosts", "web-1", filepath.Join(second, identity.RequestFile))
	must(t, os.WriteFile(grant, granted.Stdout, 0o600))
	r.exits(0, program, "install", "--cluster", r.c.File(), "--identity", second, grant)
	must(t, r.c.WaitReady(t.Context(), cluster.All()...))
	rebuild := []string{"rebuild", "--cluster", r.c.File(), "--identity", second, "web-1", "--format", "raw"}
	r.exits(0, program, rebuild...)

	r.sign(r.backup, "revoke", "investigator", "investigator")
	r.exits(0, program, "publish", "--cluster", fileOf(r.backup), "--identity", r.c.Host("web-1"), "--timeout", "3m")
	read := labtest.Run(t, nil, program, rebuild...).Stdout
	if len(read) > 0 {
		t.Errorf("all ten servers have the revocation, and the investigator reads %q", read)
	}
}

// The host is enrolled after the authority's backup was made, and is reinstalled after the restore.
func TestARestoredAuthorityGivesNoLifesNumberOutAgain(t *testing.T) {
	t.Parallel()
	r := newForgetfulRig(t)
	program := r.c.Programs.Shardwitness()
	must(t, r.c.Enroll(t.Context(), "web-1"))
	emitText(t, r.c, "web-1", "the first life\n")
	must(t, r.c.WaitReady(t.Context(), cluster.All()...))

	second := filepath.Join(t.TempDir(), "identity")
	r.exits(0, program, "keygen", "host", "web-1", "--identity", second)
	if out := labtest.Run(t, nil, program, "enroll", "--authority", r.backup, "--out", second, filepath.Join(second, identity.RequestFile)); out.Exit != 0 {
		t.Logf("the restored authority refuses: %s", out.Stderr)
		return
	}
	r.exits(0, program, "install", "--cluster", r.c.File(), "--identity", second, filepath.Join(second, "web-1.pem"))
	out := labtest.Run(t, strings.NewReader("the second life\n"), program, "emit", "--cluster", r.c.File(), "--identity", second)
	if out.Exit != 0 {
		t.Errorf("the host that it has enrolled saves nothing: exit %d\n%s", out.Exit, out.Stderr)
	}
}
