package test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shardwitness/shardwitness/internal/authority"
	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/host/spool"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

// loseKeys gives some servers new keys in place of their old ones.
func loseKeys(t *testing.T, c *cluster.Cluster, servers ...int) {
	signer, err := authority.Open(c.Authority())
	must(t, err)
	for _, n := range servers {
		old, err := identity.Load(c.Identity(n))
		must(t, err)
		must(t, os.RemoveAll(c.Identity(n)))
		_, request, err := identity.Create(c.Identity(n), identity.Server, old.Name)
		must(t, err)
		c.Trust, err = signer.Rekey(n, request)
		must(t, err)
	}
	must(t, os.WriteFile(c.File(), c.Trust.Marshal(), 0o600))
}

// Each request is first stored weakly. Its client is confirmed only for a second copy, which is saved.
func TestNoClientIsConfirmedForWeaklyStoredEntries(t *testing.T) {
	t.Parallel()
	c := labtest.Create(t)
	start := func(host string) *emitRig {
		r := newEmitRig(t, c, host)
		must(t, c.Enroll(t.Context(), host))
		r.start(bothListeners...)
		return r
	}
	running, killed := start("running"), start("killed")
	running.giveUp(running.begin("k", "twice"))
	killed.giveUp(killed.begin("k", "twice"))
	loseKeys(t, c, 0, 1, 2, 3)
	must(t, c.Up(t.Context()))

	running.insist("k", "twice")
	if counts := running.stopWith(1); counts.Saved != 1 || !strings.Contains(running.out.String(), `"weakly_stored": 1}`) {
		t.Errorf("its last line is %s", &running.out)
	}
	running.expect("twice", "twice")

	// The spool has let go of the weak copy by the time of the kill, and still knows the key.
	killed.logged(`(stored but cannot be saved)`)
	killed.insist("other", "later")
	killed.until("the spool's state has passed it", func() bool { return killed.spooledThrough() == 2 })
	killed.kill()
	killed.start(bothListeners...)
	killed.insist("k", "twice")
	killed.stop()
	got, _ := killed.rebuilt(5)
	killed.same(got, []string{"twice", "later", "twice"})
}

// spooledThrough returns the last number that the spool's state has passed.
func (r *emitRig) spooledThrough() uint64 {
	found, _ := spool.Inspect(durable.OS, filepath.Join(r.c.Host(r.host), "spool")) // the emitter may be writing it
	for _, stream := range found.Streams {
		return stream.Saved.Tip.NextSeq - 1
	}
	return 0
}
