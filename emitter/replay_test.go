package emitter_test

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/server"
	"github.com/shardwitness/shardwitness/internal/server/store"
	"github.com/shardwitness/shardwitness/rebuild"
)

// startCounting starts a server that has run before, and returns what reads its counters.
func (w *world) startCounting(n int) (counter func(name string) int) {
	registry := prometheus.NewRegistry()
	s := must(server.Open(server.Config{
		Cluster: must(identity.LoadCluster(w.File()))(w.t), Identity: must(identity.Load(w.Identity(n)))(w.t),
		Data: w.Data(n), Now: w.now, Machine: testMachine{}, Store: store.Options{FS: w.disks[n]}, Metrics: registry,
	}))(w.t)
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

			// A relay without hosts dials only every two seconds. Repair would be done with so little by then.
			seven := cluster.All()[:7]
			w.stop(seven...)
			w.start(7, 8)
			counter := w.startCounting(9)
			time.Sleep(3 * time.Second)
			w.start(seven...)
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
