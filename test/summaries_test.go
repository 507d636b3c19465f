package test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

// An intruder pads his line until it is too long to be taken.
func TestRefusalsAreInEverySummary(t *testing.T) {
	t.Parallel()
	c := labtest.Up(t, "padded", "plain")
	if out := labtest.Emit(t, c, "padded", strings.NewReader("before\n"+largestEntry+"y\nafter\n")); out.Exit != 65 {
		t.Fatalf("emit exited with %d: %s", out.Exit, out.Stderr)
	}
	emitText(t, c, "plain", "one\n")
	investigate(t, c, 0, []string{"audit"}, "padded  source", "refused entries", "hosts that need a look: 1", "0 damaged, but 1 had trouble")
	investigate(t, c, 0, []string{"rebuild", "--all", "--out", t.TempDir()}, "0 damaged, but 1 refused entries\n")
}

func TestAFolderThatIsResumedLearnsOfAPurge(t *testing.T) {
	t.Parallel()
	c := labtest.Up(t, "web-1", "web-2")
	emitText(t, c, "web-1", "kept\n")
	emitText(t, c, "web-1", "purged\n")
	emitText(t, c, "web-2", "one\n")
	dir := t.TempDir()
	args := []string{"rebuild", "web-1", "web-2", "--out", dir, "--format", "raw"}
	investigate(t, c, 0, args)
	purgeWeb1(t, c)
	investigate(t, c, 4, args, "1 hosts intact, 0 open, 0 incomplete, 1 damaged", "1 were kept from an earlier run", filepath.Join(dir, "earlier"))
	investigate(t, c, 4, args, "2 were kept from an earlier run")

	// The first attempt is now the only copy of what was purged.
	earlier, err := filepath.Glob(filepath.Join(dir, "earlier", "web-1@*", "entries.raw"))
	if err != nil || len(earlier) != 1 {
		t.Fatalf("the earlier attempts are %q (%v)", earlier, err)
	}
	if text, _ := os.ReadFile(earlier[0]); string(text) != "kept\npurged\n" {
		t.Errorf("the earlier attempt has %q", text)
	}
}

func TestAKeptVerdictThatTheServersCannotConfirmIsIncomplete(t *testing.T) {
	t.Parallel()
	c := labtest.Up(t, "web-1")
	emitText(t, c, "web-1", "one\n")
	dir := t.TempDir()
	args := []string{"rebuild", "web-1", "--out", dir, "--format", "raw"}
	investigate(t, c, 0, args)
	for n := range 7 {
		must(t, c.Stop(n))
	}
	investigate(t, c, 3, args, "0 hosts intact, 0 open, 1 incomplete")

	// What the first run got stays in its place, and counts again once the servers answer.
	for n := range 7 {
		must(t, c.Start(t.Context(), n))
	}
	must(t, c.WaitReady(t.Context(), cluster.All()...))
	investigate(t, c, 0, args, "1 hosts intact", "1 were kept from an earlier run")
}

// Servers that withhold the end as well, the second time, must not make a loss look milder.
func TestAFolderThatIsResumedKeepsItsGaps(t *testing.T) {
	t.Parallel()
	c := labtest.Up(t, "web-1")
	for range 6 {
		emitText(t, c, "web-1", "line\n")
	}
	args := []string{"rebuild", "web-1", "--out", t.TempDir(), "--format", "raw"}
	restartAll := func(how string) {
		must(t, c.Stop(cluster.All()...))
		must(t, c.StartHostile(t.Context(), how, cluster.All()...))
		must(t, c.WaitReady(t.Context(), cluster.All()...))
	}
	restartAll("drop")
	investigate(t, c, 4, args, "1 damaged")
	restartAll("truncate")
	investigate(t, c, 4, args, "1 damaged", "1 were kept from an earlier run")
}

// crashFirstLife has web-1 save an entry and crash.
func crashFirstLife(t *testing.T) forgetfulRig {
	r := newForgetfulRig(t, "web-1")
	c := r.c
	crashing := newEmitRig(t, c, "web-1")
	log := crashing.path("auth.log")
	must(t, os.WriteFile(log, []byte("before the crash\n"), 0o644))
	crashing.start("--follow", log)
	crashing.untilSaved(1)
	crashing.kill()
	return r
}

func (r forgetfulRig) beginNextLife() {
	must(r, os.RemoveAll(r.c.Host("web-1")))
	must(r, r.c.Enroll(r.Context(), "web-1"))
}

func (r forgetfulRig) expectSince(exit int, since time.Time) {
	for _, command := range []string{"rebuild", "audit"} {
		r.ask(exit, r.c.Authority(), command, "web-1", "--since", since.Format(time.RFC3339Nano))
	}
}

// R22. The new life's first run has the revocation before the servers do.
func TestAnAuditKnowsSinceWhenACrashedLifeWasRevoked(t *testing.T) {
	t.Parallel()
	r := crashFirstLife(t)
	c := r.c
	r.beginNextLife() // one that began after the order would wait for the servers to have that
	r.sign(c.Authority(), "revoke", "host", "web-1", "--life", "1")
	r.emit(c.Authority(), "web-1", "unpublished")
	unpublished := time.Now()
	r.ask(0, c.Authority(), "publish", "--timeout", "3m")
	r.emit(c.Authority(), "web-1", "published")
	published := time.Now()
	r.emit(c.Authority(), "web-1", "in the window")

	r.expectSince(5, unpublished)
	r.expectSince(0, published)
}

// R22. Where the host is revoked as a whole, the new life's entries wait in its spool until the servers have the order.
func TestANewLifeSavesOnceItsHostsRevocationIsPublished(t *testing.T) {
	saveOncePublished(t)
}

// R22. So they do where the old life was revoked by its number.
func TestANewLifeSavesOnceTheRevocationOfTheOldOnesNumberIsPublished(t *testing.T) {
	saveOncePublished(t, "--life", "1")
}

func saveOncePublished(t *testing.T, revokeFlags ...string) {
	t.Parallel()
	r := crashFirstLife(t)
	c := r.c
	r.sign(c.Authority(), append([]string{"revoke", "host", "web-1"}, revokeFlags...)...)
	r.beginNextLife()
	early := labtest.Run(t, strings.NewReader("unpublished\n"), c.Programs.Shardwitness(),
		"emit", "--cluster", c.File(), "--identity", c.Host("web-1"), "--timeout", "3s")
	if early.Exit != 75 {
		t.Fatalf("emit: exit %d\n%s", early.Exit, early.Stderr)
	}
	unpublished := time.Now()
	r.ask(0, c.Authority(), "publish", "--timeout", "3m")
	r.emit(c.Authority(), "web-1", "published")
	published := time.Now()
	r.emit(c.Authority(), "web-1", "in the window")

	r.expectSince(5, unpublished)
	r.expectSince(0, published)
	if out := labtest.Rebuild(t, c, "web-1", "--format", "raw"); !strings.HasSuffix(string(out.Stdout), "unpublished\npublished\nin the window\n") {
		t.Errorf("the rebuild gives %q", out.Stdout)
	}
}
