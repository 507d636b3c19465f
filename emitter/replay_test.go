package emitter_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/server"
	"github.com/shardwitness/shardwitness/internal/server/store"
	"github.com/shardwitness/shardwitness/internal/wire"
	"github.com/shardwitness/shardwitness/rebuild"
)

// reopen opens a server that has run before.
func (w *world) reopen(n int, metrics prometheus.Registerer) *server.Server {
	return must(server.Open(server.Config{
		Cluster: must(identity.LoadCluster(w.File()))(w.t), Identity: must(identity.Load(w.Identity(n)))(w.t),
		Data: w.Data(n), Now: w.now, Machine: testMachine{}, Store: store.Options{FS: w.disks[n]}, Metrics: metrics,
	}))(w.t)
}

// startServingSharesIf starts such a server, which hangs up on every fetch while something is false.
func (w *world) startServingSharesIf(n int, serves *atomic.Bool) {
	story := &hostile.Story{Honest: true, Manner: func(question wire.Kind) hostile.Manner {
		if question == wire.KindFetch && !serves.Load() {
			return hostile.HangUp
		}
		return hostile.Prompt
	}}
	s := w.reopen(n, prometheus.NewRegistry())
	front := hostile.NewFront(s, must(identity.Load(w.Identity(n)))(w.t), new(hostile.Ring), func(*wire.Caller, string) *hostile.Story { return story })
	w.serve(n, func(ctx context.Context, l net.Listener) {
		front.Serve(ctx, l)
		s.Close()
	})
}

// startCounting starts such a server, and returns what reads its counters.
func (w *world) startCounting(n int) (counter func(name string) int) {
	registry := prometheus.NewRegistry()
	s := w.reopen(n, registry)
	w.serve(n, func(ctx context.Context, l net.Listener) {
		s.Serve(ctx, l)
		s.Close()
	})
	return func(name string) int {
		for _, family := range must(registry.Gather())(w.t) {
			if family.GetName() == "shardwitness_server_"+name {
				return int(family.Metric[0].GetCounter().GetValue())
			}
		}
		return -1
	}
}

// R47. The host is gone when the three return, so it resends nothing. The rebuild needs all their shares.
func TestServersThatReturnAreFilledByTheRelayOrElseByTheirPeers(t *testing.T) {
	t.Parallel()
	for name, isRelayRestarted := range map[string]bool{"the relay has stayed": false, "the relay was restarted": true} {
		runOnFakeClock(t, name, func(t *testing.T) {
			w := withRelays(t, 1)
			w.startServers()
			w.honestRelays(0)
			w.stop(7, 8, 9)
			e := w.open(w.hostsConfig())
			want := entries("a", 70, 100)
			for _, entry := range want {
				w.save(e.Hosts()[0], entry)
				time.Sleep(time.Second) // so there are two epochs
			}
			check(t, e.Close(w.ctx))
			if isRelayRestarted {
				w.honestRelays(0)
			}

			// Repair would race the replay, so the seven serve no shares while the relay has its turn.
			seven := cluster.All()[:7]
			var servesShares atomic.Bool
			servesShares.Store(isRelayRestarted)
			w.stop(seven...)
			for _, server := range seven {
				w.startServingSharesIf(server, &servesShares)
			}
			w.start(7, 8)
			counter := w.startCounting(9)
			time.Sleep(5 * time.Second)
			servesShares.Store(true)
			check(t, w.WaitReady(w.ctx, cluster.All()...))
			time.Sleep(5 * time.Second)
			replayed, repaired := counter("replayed_entries_total"), counter("repaired_entries_total")
			if isRelayRestarted && repaired != len(want) || !isRelayRestarted && replayed != len(want) {
				t.Errorf("%d entries were replayed, and %d repaired", replayed, repaired)
			}
			w.stop(seven[:6]...)
			if rebuilt, report := w.rebuild("a"); len(rebuilt) != len(want) || report.Verdict == rebuild.Damaged {
				t.Errorf("the last four servers give %d entries: %+v", len(rebuilt), report)
			}
		})
	}
}

// afterALostSite has a host save through a relay while servers 7 to 9 are away. Servers 0 to 3 then lose their disks,
// so only the relay has the fourth share. The host is gone, and all servers are down.
func afterALostSite(t *testing.T) (w *relayedWorld, saved [][]byte) {
	w = withRelays(t, 1)
	w.startServers()
	w.honestRelays(0)
	w.stop(7, 8, 9)
	e := w.open(w.hostsConfig())
	saved = entries("a", 70, 100)
	w.save(e.Hosts()[0], saved...)
	check(t, e.Close(w.ctx))
	time.Sleep(2 * time.Second)
	w.stop(cluster.All()...)
	clear(w.disks[:4])
	return w, saved
}

// runBriefly starts some servers, and gives the relay time to find them.
func (w *relayedWorld) runBriefly(servers ...int) {
	w.start(servers...)
	time.Sleep(5 * time.Second)
}

// R47.
func TestARelaysBacklogSavesWhatALostSiteHeld(t *testing.T) {
	t.Parallel()
	for name, aftermath := range map[string]func(w *relayedWorld){
		"three of the site get new keys first": func(w *relayedWorld) { w.loseKeys(0, 1, 3) },
		"the six are alone, and then all four get new keys": func(w *relayedWorld) {
			w.runBriefly(4, 5, 6, 7, 8, 9)
			w.stop(cluster.All()...)
			w.loseKeys(0, 1, 2, 3)
		},
		"the three are restarted before any others are up": func(w *relayedWorld) {
			w.runBriefly(7, 8, 9)
			w.stop(cluster.All()...)
		},
	} {
		runOnFakeClock(t, name, func(t *testing.T) {
			w, saved := afterALostSite(t)
			aftermath(w)
			w.runBriefly(cluster.All()...)
			check(t, w.WaitReady(w.ctx, cluster.All()...))
			w.expect("a", rebuild.Intact, saved)
		})
	}
}

// R47. Only three of the seven receipts are under keys that are still in force.
func TestARelaysBacklogOutlastsFourOfItsSignersKeys(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		w, saved := afterALostSite(t)
		w.loseKeys(0, 1, 2, 3)
		w.runBriefly(cluster.All()...)
		check(t, w.WaitReady(w.ctx, cluster.All()...))
		rebuilt, report := w.rebuild("a")
		if len(rebuilt) < len(saved) && report.Verdict == rebuild.Intact {
			t.Errorf("%d of %d entries are called intact", len(rebuilt), len(saved))
		}
		knownbug.Expect(t, "four new keys leave a backlog unproven", func(t testing.TB) {
			if len(rebuilt) != len(saved) {
				t.Errorf("%d of %d entries have come back", len(rebuilt), len(saved))
			}
		})
	})
}
