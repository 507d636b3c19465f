//go:build integration

package verifier

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

// Promise 21. Three lives are purged, and their hosts reinstalled. A purge has taken nothing of a time in which the servers refused its life.
func TestAPurgeDamagesNoWindowThatBeginsAfterItsLifeWasRefused(t *testing.T) {
	t.Parallel()
	firstPurged := map[string]string{"stopped": "2", "killed": "2", "whole": "1"}
	d := newDocket(t, "stopped", "killed", "whole")
	run := func(args ...string) {
		t.Helper()
		if out := labtest.Run(t, nil, d.c.Programs.Shardwitness(), args...); out.Exit != 0 {
			t.Fatalf("%v: exit %d\n%s", args, out.Exit, out.Stderr)
		}
	}
	now := func() string { return time.Now().UTC().Format(time.RFC3339Nano) }
	d.emit("stopped", "kept\n")
	d.crash("killed")
	beforeTheFlood := now()
	for host, epoch := range firstPurged {
		d.emit(host, "flood\n")
		run("revoke", "--authority", d.c.Authority(), "host", host, "--life", "1")
		run("purge", "--authority", d.c.Authority(), host, "--life", "1", "--from-epoch", epoch, "--yes")
	}
	beforeThePublishing := now()
	current := filepath.Join(d.c.Authority(), "cluster.json")
	run("publish", "--cluster", current, "--identity", d.c.Investigator(), "--timeout", "3m")

	for host := range firstPurged {
		must(t, os.RemoveAll(d.c.Host(host)))
		must(t, d.c.Enroll(t.Context(), host))
		d.emit(host, "reinstalled\n")
		d.emit(host, "and restarted\n")
		later := now()
		d.emit(host, "later\n")

		d.expect(damaged, host+"-whole", host)
		d.expect(damaged, host+"-flood", host, "--since", beforeTheFlood)
		d.expect(damaged, host+"-unpublished", host, "--since", beforeThePublishing)
		d.expect(intact, host+"-later", host, "--since", later)
		run("audit", "--cluster", current, "--identity", d.c.Investigator(), "--since", later, host)
	}
	d.compare("purged")
}

// Promise 21. The host is never reinstalled, so only another host's receipts show that the servers have its revocation.
func TestAPurgeOfAHostsOnlyLifeDamagesNoLaterWindowOfTheFleet(t *testing.T) {
	t.Parallel()
	d := newDocket(t, "bogus", "honest")
	current := filepath.Join(d.c.Authority(), "cluster.json")
	d.emit("bogus", "flood\n")
	for _, args := range [][]string{
		{"revoke", "--authority", d.c.Authority(), "host", "bogus", "--life", "1"},
		{"purge", "--authority", d.c.Authority(), "bogus", "--life", "1", "--from-epoch", "1", "--yes"},
		{"publish", "--cluster", current, "--identity", d.c.Investigator(), "--timeout", "3m"},
	} {
		if out := labtest.Run(t, nil, d.c.Programs.Shardwitness(), args...); out.Exit != 0 {
			t.Fatalf("%v: exit %d\n%s", args, out.Exit, out.Stderr)
		}
	}
	d.emit("honest", "after the purge\n")
	d.emit("honest", "and restarted\n")
	later := time.Now().UTC().Format(time.RFC3339Nano)
	d.emit("honest", "later\n")

	out := labtest.Run(t, nil, d.c.Programs.Shardwitness(), "audit", "--cluster", current, "--identity", d.c.Investigator(), "--since", later)
	knownbug.Expect(t, "only a later life of the same host, or a whole cut, excuses a purge", func(t testing.TB) {
		if out.Exit == 4 {
			t.Errorf("the audit says:\n%s", out.Stdout)
		}
	})
}
