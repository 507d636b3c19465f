package emitter_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/authority"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/rebuild"
)

// startAfterRekeying gives server 0 new keys, and leaves servers 0 to 6 running, so that each save needs it.
// It returns the configuration of a host that has the cluster file from before.
func (w *world) startAfterRekeying(request identity.Request) emitter.Config {
	config := w.config("a")
	config.ClusterFile = filepath.Join(w.t.TempDir(), "old.json")
	check(w.t, os.WriteFile(config.ClusterFile, w.Trust.Marshal(), 0o600))
	w.Trust = must(must(authority.Open(w.Authority()))(w.t).Rekey(0, request))(w.t)
	check(w.t, os.WriteFile(w.File(), w.Trust.Marshal(), 0o600))
	w.start(cluster.All()...)
	check(w.t, w.WaitReady(w.ctx, cluster.All()...))
	w.stop(7, 8, 9)
	return config
}

func TestAHostThatHasLearntOfARekeyingGoesOnWithANewSpool(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		w := newWorld(t, "a")
		config := w.startAfterRekeying(must(must(identity.Load(w.Identity(0)))(t).Rekey())(t))
		written := entries("a", 2, 10)
		for _, entry := range written {
			config.Spool = t.TempDir()
			e := w.open(config)
			w.save(e.Hosts()[0], entry)
			check(t, e.Close(w.ctx))
		}
		w.expect("a", rebuild.Intact, written)
	})
}

// loseKeysOfServer0 returns its request for new ones.
func (w *world) loseKeysOfServer0() identity.Request {
	name := must(identity.Load(w.Identity(0)))(w.t).Name
	check(w.t, os.RemoveAll(w.Identity(0)))
	_, request, err := identity.Create(w.Identity(0), identity.Server, name)
	check(w.t, err)
	return request
}

func TestAStartWithAnOldClusterFileNeedsNoKeyThatAServerHasLost(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		w := newWorld(t, "a")
		e := w.open(w.startAfterRekeying(w.loseKeysOfServer0()))
		mark := must(e.Hosts()[0].Append([]byte("an entry")))(t)
		ctx, cancel := context.WithTimeout(w.ctx, patience)
		defer cancel()
		must(e.Hosts()[0].Wait(ctx, mark))(t)
	})
}

func TestWhatIsSealedInAnOutageNeedsNoKeyThatAServerHasLost(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		w := newWorld(t, "a")
		config := w.startAfterRekeying(w.loseKeysOfServer0())
		seven := cluster.All()[:7]
		w.stop(seven...)
		e := w.open(config)
		mark := must(e.Hosts()[0].Append([]byte("an entry")))(t)
		w.start(seven...)
		ctx, cancel := context.WithTimeout(w.ctx, patience)
		defer cancel()
		must(e.Hosts()[0].Wait(ctx, mark))(t)
	})
}
