package server_test

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/cutting"
	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/investigate/gather"
	"github.com/shardwitness/shardwitness/internal/investigate/watch"
	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/machine"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/retiring"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server"
	"github.com/shardwitness/shardwitness/rebuild"
)

func everyHost(string) bool { return true }

// loseLastRun has all servers accept the loss of a host's second run, or of its only one. The host web-2 is sound.
func (b *bench) loseLastRun(hasEarlierRun bool) *fixture.Host {
	mounts, h, sound := b.startWithDisks(), b.Enroll("web-1", 1), b.Enroll("web-2", 1)
	b.ready(all...)
	if hasEarlierRun {
		b.write(h, all, h.Begin(), h.Batch(chain.Stop, []byte("first")))
	}
	b.loseAndAccept(mounts,
		func() { b.write(h, all, h.Begin(), h.Batch(chain.Stop, []byte("lost"))) },
		func() { b.write(sound, all, sound.Begin(), sound.Batch(chain.Stop, []byte("sound"))) })
	return h
}

func TestAnAcceptedLostEndPutsOnlyItsLifeInDoubt(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		b.loseLastRun(true)
		client := b.asInvestigator("*")
		g := gather.New(client, patience)
		defer g.Close()
		ends, heard, err := g.ListStreams(t.Context(), everyHost)
		if err != nil || heard < 7 || len(ends) != 2 {
			t.Fatalf("%d servers have listed %d lives: %v", heard, len(ends), err)
		}
		if lost, sound := ends[0], ends[1]; !lost.EndIsUnsure || lost.IsStop || sound.EndIsUnsure || !sound.IsStop {
			t.Errorf("the ends are %+v", ends)
		}

		watcher := watch.New(client, watch.Limits{SilentAfter: time.Hour})
		defer watcher.Close()
		statuses, err := watcher.Look(t.Context(), nil)
		if err != nil || len(statuses) != 2 || statuses[0].State != watch.Silent {
			t.Errorf("the watcher sees %+v: %v", statuses, err)
		}
	})
}

// onRealDisk keeps a machine's network.
type onRealDisk struct{ machine.Machine }

func (onRealDisk) Disk() durable.FS { return durable.OS }

func TestALostEndLeavesTheNextLifeIntact(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		b.loseLastRun(true)
		next := b.Enroll("web-1", 2)
		b.write(next, all, next.Begin(), next.Batch(chain.Stop, []byte("new life")))
		time.Sleep(time.Minute)
		on := onRealDisk{b.machine}

		if _, report := b.rebuildOn(on, rebuild.Request{Host: "web-2"}); report.Verdict != rebuild.Intact {
			t.Errorf("another host is %s: %+v", report.Verdict, report.Findings)
		}
		if _, report := b.rebuildOn(on, rebuild.Request{Host: "web-1", Life: 1}); report.Verdict != rebuild.Incomplete {
			t.Errorf("the life with the lost end is %s: %+v", report.Verdict, report.Findings)
		}
		entries, report := b.rebuildOn(on, rebuild.Request{Host: "web-1", Life: 2})
		if len(entries) != 1 || entries[1] != "new life" {
			t.Errorf("the next life has the entries %v", entries)
		}
		knownbug.Expect(t, "a statement has one state for all lives of a host", func(t testing.TB) {
			if report.Verdict != rebuild.Intact {
				t.Errorf("the next life is %s: %+v", report.Verdict, report.Findings)
			}
		})
	})
}

func TestALifeThatIsAllLostIsStillNamed(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		b.loseLastRun(false)
		g := gather.New(b.asInvestigator("*"), patience)
		defer g.Close()
		hosts, heard, err := g.ListHosts(t.Context(), everyHost)
		if err != nil || heard < 7 || !slices.Equal(hosts, []string{"web-1", "web-2"}) {
			t.Errorf("%d servers have named %v: %v", heard, hosts, err)
		}
		if _, heard, _ := g.ListStreams(t.Context(), func(host string) bool { return host == "web-2" }); heard < 7 {
			t.Errorf("only %d servers count in a census of another host", heard)
		}
		ends, heard, _ := g.ListStreams(t.Context(), everyHost)
		if heard >= 7 && len(ends) < 2 {
			t.Error("a complete census leaves the life out")
		}
		knownbug.Expect(t, "a census has no place for a life of which nothing signed is left", func(t testing.TB) {
			if heard < 7 {
				t.Errorf("only %d servers count", heard)
			}
		})
	})
}

func TestALifeWithALostEndCanBeRetired(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		b.AddRegistrar("provisioning", "web-*")
		b.amendBeforeStart(func(*trust.Cluster) {})
		h := b.loseLastRun(true)
		b.publish(func(next *trust.Cluster) { next.Revoked = []trust.Key{h.Enrollment.Link} })
		time.Sleep(time.Minute)
		b.Cluster = b.servers[0].Cluster()
		answers, faults := cutting.AskEnds(t.Context(), b.operator(), patience)
		if err := errors.Join(faults[:]...); err != nil {
			t.Fatal(err)
		}
		knownbug.Expect(t, "no server signs for the end of a life whose end is lost", func(t testing.TB) {
			if orders := retiring.NewPlan(b.Cluster, answers, time.Now()).Orders; len(orders) != 1 {
				t.Errorf("the orders are %+v", orders)
			}
		})
	})
}

func TestARevokedLifeExpiresOnceItsLostEndIsOld(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		mounts, h, other := b.startWithDisks(), b.Enroll("web-1", 1), b.Enroll("web-2", 1)
		var skipped atomic.Int64
		now := func() time.Time { return time.Now().Add(time.Duration(skipped.Load())) }
		withDisks := b.tune
		b.tune = func(i int, c *server.Config) {
			withDisks(i, c)
			c.Now = now
		}
		b.ready(all...)
		b.write(h, all, h.Begin(), h.Batch(chain.Stop, []byte("first")))
		time.Sleep(time.Minute)
		between := time.Now().Truncate(time.Second)
		b.loseAndAccept(mounts,
			func() { b.write(h, all, h.Begin(), h.Batch(chain.Stop, []byte("lost"))) },
			func() { b.write(other, all, other.Begin(), other.Batch(chain.Stop, []byte("later"))) })
		b.publish(func(next *trust.Cluster) { next.Revoked = []trust.Key{h.Enrollment.Link} })
		time.Sleep(time.Minute)
		skipped.Store(int64(b.Cluster.Retention() + oneDay))
		time.Sleep(time.Minute)

		b.Cluster = b.servers[0].Cluster()
		cutsBy := func(date time.Time) []trust.Cut {
			asked, err := cutting.Ask(t.Context(), b.operator(), date, patience)
			if err != nil {
				t.Fatal(err)
			}
			plan, err := expiry.NewPlan(b.Cluster, asked.Answers, now())
			if err != nil {
				t.Fatal(err)
			}
			return plan.Cuts
		}
		if cuts := cutsBy(between); len(cuts) > 0 {
			t.Errorf("the lost end is younger than the date, and the cuts are %+v", cuts)
		}
		cuts := cutsBy(expiry.LatestDate(b.Cluster, now()))
		if len(cuts) != 1 || cuts[0].Epoch != trust.WholeLife || cuts[0].FirstSeq != 3 || trust.EndingIn(cuts[0].Checkpoint) != trust.EndIsOld {
			t.Errorf("the cuts are %+v", cuts)
		}
	})
}
