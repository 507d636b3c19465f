package server_test

import (
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/investigate/export"
	"github.com/shardwitness/shardwitness/internal/investigate/fleet"
	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server"
	"github.com/shardwitness/shardwitness/internal/wire"
	"github.com/shardwitness/shardwitness/rebuild"
)

// Parts wait for company by the clock, so on a real one the count would depend on what else the machine does.
func TestRebuildingAllHostsAsksOneQuestionForFifty(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		const hosts = 2000
		const entriesOfHost = 4
		registries := b.withMetrics()
		round := fleet.Round{Jobs: fleet.UsualJobs, Progress: func(int, int) {}}
		for _, h := range b.plantFleet(all, hosts) {
			round.Hosts = append(round.Hosts, h.stream.Host)
		}
		b.start(all...)
		var before [disperse.Servers]float64
		for _, i := range all {
			b.level(i)
		}
		for _, i := range all {
			before[i] = counterIn(t, registries[i], "questions_total", "parts")
		}

		round.Investigator = b.connectInvestigator()
		summary, err := round.Rebuild(t.Context(), t.TempDir(), fleet.Order{Format: export.JSONL})
		if err != nil {
			t.Fatal(err)
		}
		if summary.Entries != hosts*entriesOfHost || summary.Tally[rebuild.Incomplete] > 0 {
			t.Errorf("%d entries, of hosts that are %v", summary.Entries, summary.Tally)
		}
		for _, i := range all {
			asked := counterIn(t, registries[i], "questions_total", "parts") - before[i]
			t.Logf("server %d was asked %v questions", i, asked)
			if asked > hosts/50 {
				t.Errorf("server %d was asked %v questions about %d hosts", i, asked, hosts)
			}
		}
	})
}

// withMetrics gives each server a registry. No server may have started.
func (b *bench) withMetrics() *[disperse.Servers]*prometheus.Registry {
	registries := new([disperse.Servers]*prometheus.Registry)
	b.tune = func(i int, c *server.Config) {
		registries[i] = prometheus.NewRegistry()
		c.Metrics = registries[i]
	}
	return registries
}

// connectInvestigator returns an investigator who may read all hosts.
func (b *bench) connectInvestigator() *rebuild.Investigator {
	b.t.Helper()
	must := func(err error) {
		b.t.Helper()
		if err != nil {
			b.t.Fatal(err)
		}
	}
	dir, file := filepath.Join(b.dir, "investigator"), filepath.Join(b.dir, "cluster.json")
	id, request, err := identity.CreateOn(b.machine.Disk(), dir, identity.Investigator, "halden")
	must(err)
	grant := &trust.Grant{Holder: "halden", Link: request.Link, Hosts: []string{"*"}, NotAfter: time.Now().Add(time.Hour).Truncate(time.Second)}
	must(grant.Sign(b.Cluster, b.Authority))
	must(id.Install(identity.EncodeGrant(grant)))
	must(durable.WriteFile(b.machine.Disk(), file, b.Cluster.Marshal()))
	investigator, err := rebuild.ConnectOn(b.machine, file, dir)
	must(err)
	b.t.Cleanup(func() { investigator.Close() })
	return investigator
}

// Beside three liars, a rebuild needs the word of every honest server. One that stalls is a fourth fault,
// and may leave a host incomplete. It costs no entry, and a round's second try outlasts a short stall.
func TestAnHonestServerThatStallsBesideThreeLiarsCostsARoundNoEntry(t *testing.T) {
	const hosts, entriesOfHost, stalling = 40, 4, 5
	for stall, want := range map[time.Duration]rebuild.Verdict{15 * time.Second: rebuild.Intact, 3 * time.Minute: rebuild.Incomplete} {
		t.Run(stall.String(), func(t *testing.T) {
			onSimulatedTime(t, func(t *testing.T, b *bench) {
				round := fleet.Round{Jobs: fleet.UsualJobs, Progress: func(int, int) {}}
				for _, h := range b.plantFleet(all, hosts) {
					round.Hosts = append(round.Hosts, h.stream.Host)
				}
				var stallEnds atomic.Int64
				waitsOutTheStall := func(wire.Kind) hostile.Manner {
					time.Sleep(time.Until(time.Unix(0, stallEnds.Load())))
					return hostile.Prompt
				}
				b.stories = map[int]*hostile.Story{stalling: {Honest: true, Manner: waitsOutTheStall}}
				for _, liar := range []int{1, 4, 7} {
					b.stories[liar] = &hostile.Story{Manner: hostile.Always(hostile.Silent)}
				}
				b.start(all...)
				b.ready(0, 2, 3, 5, 6, 8, 9)

				round.Investigator = b.connectInvestigator()
				stallEnds.Store(time.Now().Add(stall).UnixNano())
				summary, err := round.Rebuild(t.Context(), t.TempDir(), fleet.Order{Format: export.JSONL})
				if err != nil {
					t.Fatal(err)
				}
				time.Sleep(stall) // for the questions that still wait
				if summary.Entries != hosts*entriesOfHost || summary.Tally[want] != hosts {
					t.Errorf("%d entries, of hosts that are %v", summary.Entries, summary.Tally)
				}
			})
		})
	}
}
