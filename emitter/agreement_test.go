package emitter_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/authority"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// beforeAgreement returns a world with one host, a, whose cluster has yet to be switched. Nothing runs in it.
func beforeAgreement(t *testing.T) *world {
	return worldOf(t, must(cluster.CreateWith(false, t.TempDir(), nil))(t), "a")
}

// switchToAgreement puts a cluster file with the switch where servers and hosts look for one.
func (w *world) switchToAgreement() {
	w.Trust = must(must(authority.Open(w.Authority()))(w.t).SwitchToAgreement())(w.t)
	check(w.t, os.WriteFile(w.File(), w.Trust.Marshal(), 0o644))
}

// expectUnsaved fails the test if an entry is saved within a minute, or its host stops.
func (w *world) expectUnsaved(h *emitter.Host, mark emitter.Mark, although string) {
	w.t.Helper()
	ctx, cancel := context.WithTimeout(w.ctx, time.Minute)
	defer cancel()
	if _, err := h.Wait(ctx, mark); !errors.Is(err, context.DeadlineExceeded) {
		w.t.Fatalf("the wait for an entry ends with %v, although %s", err, although)
	}
}

// R11. A receipt for a fingerprint would also be one for a copy with a spoiled signature.
func TestInAMarkedEpochOnlyReceiptsForNamesCount(t *testing.T) {
	t.Parallel()
	for _, route := range []string{"direct", "by relays"} {
		runOnFakeClock(t, route, func(t *testing.T) {
			w := withRelays(t, 2)
			w.switchToAgreement()
			config := w.hostsConfig()
			config.ClusterFile = w.File()
			if route == "direct" {
				w.firewall.isOpen.Store(true)
			} else {
				w.honestRelays(0, 1)
			}
			w.puppets(forShares(func(o *offer) answers {
				return answers{o.ack(o.header.Fingerprint, o.server, o.server)}
			}), cluster.All()...)
			e := w.open(config)
			h := e.Hosts()[0]
			w.expectUnsaved(h, must(h.Append([]byte("one")))(t), "all receipts are for its fingerprint")

			w.puppets(honest, cluster.All()...)
			w.save(h, []byte("two"))
			check(t, e.Close(w.ctx))
			last := lastSaved(t, w.Host("a"))
			_, isForName := chain.Saved(w.Trust, 1, last.Header.Name(), last.Receipts)
			if !last.Checkpoint.Marked || !isForName || !last.Valid(w.Trust) {
				t.Error("the receipts file does not have receipts for the name of a marked batch")
			}
		})
	}
}

// R37. A host marks its epochs whatever its cluster file says, and keeps them until the servers take writes.
func TestNothingIsSavedBeforeTheSwitchAndNothingIsLost(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		w := beforeAgreement(t)
		w.start(cluster.All()...)
		e := w.open(w.config("a"))
		h := e.Hosts()[0]
		w.expectUnsaved(h, must(h.Append([]byte("before")))(t), "the cluster has not switched")
		for _, n := range cluster.All() {
			if w.servers[n].Voting().OpenVotes > 0 {
				t.Errorf("server %d has voted", n)
			}
		}

		w.stop(cluster.All()...)
		w.switchToAgreement()
		var sawUnmarked atomic.Bool
		w.puppets(func(o *offer) answers {
			if !must(chain.ParseCheckpoint(o.checkpoint))(t).Marked {
				sawUnmarked.Store(true)
			}
			return honest(o)
		}, cluster.All()...)
		if last := w.save(h, []byte("after")); last != 2 {
			t.Errorf("the last number is %d", last)
		}
		if sawUnmarked.Load() {
			t.Error("the host has left an epoch unmarked")
		}
	})
}

// R30 and R37. The switch counts as a change of keys.
func TestAHostFromWhichTheSwitchIsHiddenSavesNothing(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		w := beforeAgreement(t)
		config := w.config("a")
		config.ClusterFile = filepath.Join(t.TempDir(), "cluster.json")
		check(t, os.WriteFile(config.ClusterFile, w.Trust.Marshal(), 0o600))
		w.switchToAgreement()
		w.puppets(honest, cluster.All()...) // puppets show no cluster file
		h := w.open(config).Hosts()[0]
		w.expectUnsaved(h, must(h.Append([]byte("one")))(t), "the host does not know of the switch")

		check(t, os.WriteFile(config.ClusterFile, w.Trust.Marshal(), 0o600))
		w.save(h, []byte("two"))
	})
}

func refuseForAVote(o *offer) answers { return answers{o.refuse(wire.CodeRival, wire.Rival{})} }

// R7. Two copies of a host that split the votes would otherwise wait for ever.
func TestAHostStopsOnceFourServersRefuseOneItemForARival(t *testing.T) {
	t.Parallel()
	for name, refuse := range map[string]func(*offer) answers{"a checkpoint": refuseForAVote, "a batch": forShares(refuseForAVote)} {
		runOnFakeClock(t, name, func(t *testing.T) {
			w := newWorld(t, "a")
			w.puppets(refuse, 0, 1, 2)
			w.puppets(honest, 4, 5, 6, 7, 8, 9)
			config := w.config("a")
			e := w.open(config)
			h := e.Hosts()[0]
			w.expectUnsaved(h, must(h.Append([]byte("one")))(t), "only three refuse it, again and again")

			w.puppets(refuse, 3)
			eventually(t, "the host has stopped", func() bool { return errors.Is(e.Err(), emitter.ErrRival) })
			e.Kill()
		})
	}
}

// R7 and R29.
func TestAHostBehindRelaysStopsOnlyForWhatItHearsItself(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		w := withRelays(t, 2)
		w.honestRelays(0, 1)
		w.puppets(refuseForAVote, cluster.All()...)
		e := w.open(w.hostsConfig())
		h := e.Hosts()[0]
		w.expectUnsaved(h, must(h.Append([]byte("one")))(t), "only relays speak of a rival")

		w.firewall.isOpen.Store(true)
		eventually(t, "the host has stopped", func() bool { return errors.Is(e.Err(), emitter.ErrRival) })
	})
}
