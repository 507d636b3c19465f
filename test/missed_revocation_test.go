//go:build slow

package test

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// R2: 'revoke host' stops every earlier life, remembered or not.
//
// The host is reinstalled: its first life is revoked and its second enrolled. The authority is lost
// before that cluster file is published, so the servers have nothing for it to take in.
func TestRevokeHostStopsALifeWhoseRevocationWasNeverPublished(t *testing.T) {
	t.Parallel()
	r := newForgetfulRig(t, "web-1")
	program := r.c.Programs.Shardwitness()
	second := filepath.Join(t.TempDir(), "identity")
	r.sign(r.c.Authority(), "revoke", "host", "web-1")
	r.exits(0, program, "keygen", "host", "web-1", "--identity", second)
	r.sign(r.c.Authority(), "enroll", "--new-life", "web-1", "--out", second, filepath.Join(second, identity.RequestFile))
	r.exits(0, program, "install", "--cluster", r.c.File(), "--identity", second, filepath.Join(second, "web-1.pem"))

	// The second life is stolen.
	r.sign(r.backup, "join", r.c.File())
	r.sign(r.backup, "revoke", "host", "web-1")
	r.ask(0, r.backup, "publish", "--timeout", "3m")

	out := labtest.Run(t, strings.NewReader("the thief's entry\n"), program, "emit", "--cluster", r.c.File(), "--identity", second, "--timeout", "20s")
	if out.Exit == 0 {
		t.Errorf("all ten servers have the revocation of web-1, and its thief still saves: %s", out.Stdout)
	}
}

// R34: a server opens no key share for a grant that any file which it has been shown revokes.
func TestARevocationOnAnotherBranchOutlastsARestart(t *testing.T) {
	t.Parallel()
	r := newForgetfulRig(t, "web-1")
	r.emit(r.c.Authority(), "web-1", "secret")
	r.sign(r.c.Authority(), "allowance", "set", "web-1", "--rate", "2MiB")
	r.ask(0, r.c.Authority(), "publish", "--timeout", "3m")
	must(t, r.c.WaitReady(t.Context(), cluster.All()...))

	r.sign(r.backup, "revoke", "investigator", "investigator")
	revoking, err := os.ReadFile(fileOf(r.backup))
	must(t, err)
	client, err := r.c.Client()
	must(t, err)
	defer client.Close()
	for server := range cluster.All() {
		client.Ask(t.Context(), server, &wire.ClusterFile{File: revoking}, nil) // it is refused, and remembered
	}
	if count, _ := countKeyShares(t.Context(), client, 0); count > 0 {
		t.Fatalf("server 0 gives %d key shares before its restart", count)
	}

	must(t, r.c.Stop(0))
	must(t, r.c.Start(t.Context(), 0))
	must(t, r.c.WaitReady(t.Context(), 0))
	countAfter, _ := countKeyShares(t.Context(), client, 0)
	if countAfter > 0 {
		t.Errorf("after a restart, and having heard all nine peers, server 0 gives %d key shares", countAfter)
	}
}

// R28. The site with four servers is down when a grant is revoked, and comes back before its link does.
// No server lies. The four see what they would if the others were destroyed, and any four must rebuild.
// So they open their key shares, and all that can be asked is that the operator was told.
func TestPublishNamesTheServersThatWouldStillObeyARevokedGrant(t *testing.T) {
	t.Parallel()
	r := newForgetfulRig(t, "web-1")
	r.emit(r.c.Authority(), "web-1", "secret")
	must(t, r.c.WaitReady(t.Context(), cluster.All()...))
	time.Sleep(3 * time.Second) // all ten have the entry
	site, others := []int{0, 1, 2, 3}, []int{4, 5, 6, 7, 8, 9}
	must(t, r.c.Stop(site...))
	r.sign(r.c.Authority(), "revoke", "investigator", "investigator")
	published := r.exits(3, r.c.Programs.Shardwitness(), "publish", "--cluster", fileOf(r.c.Authority()), "--identity", r.c.Host("web-1"), "--timeout", "3s")
	if !strings.Contains(string(published.Stderr), "Servers 0, 1, 2, 3 would still open key shares") {
		t.Errorf("publish says:\n%s", published.Stderr)
	}

	must(t, r.c.Stop(others...)) // out of the site's reach
	must(t, r.c.Start(t.Context(), site...))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	read, _ := labtest.Command(ctx, r.c.Programs.Shardwitness(), "rebuild", "--cluster", r.c.File(), "--identity", r.c.Investigator(), "web-1", "--format", "raw").Output()
	if string(read) != "secret\n" {
		t.Errorf("four servers that are all that is left give %q", read)
	}

	// One peer that has the revocation ends that.
	must(t, r.c.Start(t.Context(), others[0]))
	for said := ""; !strings.Contains(said, "is revoked"); {
		out := labtest.Run(t, nil, r.c.Programs.Shardwitness(), "rebuild", "--cluster", r.c.File(), "--identity", r.c.Investigator(), "web-1")
		said = string(out.Stderr)
		if ctx.Err() != nil {
			t.Fatalf("with a peer back, the revoked investigator gets %q, and is told: %s", out.Stdout, said)
		}
	}
}

// R28. A server that was cut off has missed as much as one that was paused, and knows that it has lost
// touch. Once the link is back its peers are in reach, so nothing keeps it from asking them first.
func TestASiteThatWasCutOffHearsOfARevocationFirst(t *testing.T) {
	t.Parallel()
	c := labtest.Create(t, "web-1")
	must(t, c.Proxy())
	must(t, c.Up(t.Context()))
	r := forgetfulRig{T: t, c: c}
	r.emit(c.Authority(), "web-1", "secret")
	client, err := c.Client()
	must(t, err)
	defer client.Close()
	site := []int{0, 1, 2, 3}
	for _, n := range site {
		for count := 0; count == 0; {
			count, err = countKeyShares(t.Context(), client, n)
			must(t, err)
		}
	}

	for _, n := range site {
		must(t, c.Cut(n, true))
	}
	r.sign(c.Authority(), "revoke", "investigator", "investigator")
	r.exits(3, c.Programs.Shardwitness(), "publish", "--cluster", fileOf(c.Authority()), "--identity", c.Host("web-1"), "--timeout", "20s")

	// The questions wait in the network, as those of anyone who keeps trying would.
	var asking sync.WaitGroup
	given := make([]int, len(site))
	for i, n := range site {
		asking.Go(func() { given[i], _ = countKeyShares(t.Context(), client, n) })
	}
	time.Sleep(200 * time.Millisecond)
	for _, n := range site {
		must(t, c.Cut(n, false))
	}
	asking.Wait()
	for i, count := range given {
		if count > 0 {
			t.Errorf("with its link back, server %d gave %d key shares to a revoked investigator", site[i], count)
		}
	}
}
