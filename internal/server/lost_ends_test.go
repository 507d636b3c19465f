package server_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/cutting"
	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/investigate/gather"
	"github.com/shardwitness/shardwitness/internal/investigate/watch"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/machine"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/registrar"
	"github.com/shardwitness/shardwitness/internal/server"
	"github.com/shardwitness/shardwitness/internal/wire"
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

// closeLostEnd follows the runbook: it revokes a life, and purges it from the epoch after the last that is left.
func (b *bench) closeLostEnd(h *fixture.Host, lastLeft uint32) {
	b.publish(func(next *trust.Cluster) {
		purgeFrom(h, lastLeft+1)(next)
		next.Purges[0].Ordered = time.Now().UTC().Truncate(time.Second)
	})
	time.Sleep(time.Minute)
	b.Cluster = b.servers[0].Cluster()
}

// loseEndOfAnEpoch is loseLastRun for the second half of the only run.
func (b *bench) loseEndOfAnEpoch() *fixture.Host {
	mounts, h, sound := b.startWithDisks(), b.Enroll("web-1", 1), b.Enroll("web-2", 1)
	b.ready(all...)
	checkpoint := h.Begin()
	b.write(h, all, checkpoint, h.Batch(chain.More, []byte("first")))
	b.loseAndAccept(mounts,
		func() { b.write(h, all, checkpoint, h.Batch(chain.Stop, []byte("lost"))) },
		func() { b.write(sound, all, sound.Begin(), sound.Batch(chain.Stop, []byte("sound"))) })
	return h
}

// Promises 21, 27 and 94.
func TestAPurgeClosesALostEndAndLeavesTheNextLifeIntact(t *testing.T) {
	for name, c := range map[string]struct {
		lose     func(*bench) *fixture.Host
		lastLeft uint32 // an epoch, and also the number of entries
	}{
		"its last epoch":      {func(b *bench) *fixture.Host { return b.loseLastRun(true) }, 1},
		"the end of an epoch": {(*bench).loseEndOfAnEpoch, 1},
		"all of the life":     {func(b *bench) *fixture.Host { return b.loseLastRun(false) }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			onSimulatedTime(t, func(t *testing.T, b *bench) {
				h, next := c.lose(b), b.Enroll("web-1", 2)
				b.write(next, all, next.Begin(), next.Batch(chain.Stop, []byte("new life")))
				time.Sleep(time.Minute)
				on := onRealDisk{b.machine}
				if _, report := b.rebuildOn(on, rebuild.Request{Host: "web-2"}); report.Verdict != rebuild.Intact {
					t.Errorf("another host is %s: %+v", report.Verdict, report.Findings)
				}

				b.closeLostEnd(h, c.lastLeft)
				entries, report := b.rebuildOn(on, rebuild.Request{Host: "web-1", Life: 1})
				isPurgedFromTheLoss := func(f rebuild.Finding) bool { return f.Kind == rebuild.Purged && f.First == uint64(c.lastLeft)+1 }
				if len(entries) != int(c.lastLeft) || report.Count(rebuild.Unavailable) > 0 || !slices.ContainsFunc(report.Findings, isPurgedFromTheLoss) {
					t.Errorf("the life with the lost end has the entries %v, and is %s: %+v", entries, report.Verdict, report.Findings)
				}
				entries, report = b.rebuildOn(on, rebuild.Request{Host: "web-1", Life: 2})
				if len(entries) != 1 || entries[1] != "new life" || report.Verdict != rebuild.Intact {
					t.Errorf("the next life has the entries %v, and is %s: %+v", entries, report.Verdict, report.Findings)
				}
				g := gather.New(b.asInvestigator("*"), patience)
				defer g.Close()
				if ends, heard, err := g.ListStreams(t.Context(), everyHost); err != nil || heard < 7 {
					t.Errorf("%d servers count in a census of %d lives: %v", heard, len(ends), err)
				}
			})
		})
	}
}

// Promise 27.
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
		if ends, heard, _ := g.ListStreams(t.Context(), everyHost); heard >= 7 && len(ends) < 2 {
			t.Error("a complete census leaves the life out")
		}
	})
}

// Promise 81. The last that is left of the life is a clean stop, and its second run is lost.
func TestALostEndIsNeitherStoppedNorRetiredUntilItIsClosed(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		h := b.loseLastRun(true)
		b.publish(func(next *trust.Cluster) { next.Revoked = []trust.Key{h.Enrollment.Link} })
		time.Sleep(time.Minute)
		b.Cluster = b.servers[0].Cluster()
		for _, since := range []time.Time{{}, time.Now()} {
			_, report := b.rebuildOn(onRealDisk{b.machine}, rebuild.Request{Host: "web-1", Since: since})
			if _, isStopped := report.StopAtEnd(); isStopped || report.Count(rebuild.Stopped) > 0 || report.Verdict != rebuild.Incomplete {
				t.Errorf("since %v it is %s, ends in a stop (%v), and has the findings %+v", since, report.Verdict, isStopped, report.Findings)
			}
		}

		watcher := watch.New(b.asInvestigator("*"), watch.Limits{SilentAfter: time.Hour})
		defer watcher.Close()
		expectState := func(want watch.State) {
			statuses, err := watcher.Look(t.Context(), nil)
			if err != nil || len(statuses) != 2 || statuses[0].State != want {
				t.Errorf("the watcher sees %+v, and should call the first %s: %v", statuses, want, err)
			}
		}
		expectState(watch.Silent)
		b.publish(func(next *trust.Cluster) {
			purgeFrom(h, 2)(next)
			next.Revoked = next.Revoked[:1]
		})
		time.Sleep(time.Minute)
		expectState(watch.Retired)
	})
}

// Promises 48 and 51. A purge ends a life as a retirement would, so none has to name the checkpoint that is lost.
func TestARegistrarReplacesALifeWhoseLostEndIsClosedAndItExpires(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		listed := b.AddRegistrar("provisioning", "web-*")
		b.amendBeforeStart(func(*trust.Cluster) {})
		var skipped atomic.Int64
		now := func() time.Time { return time.Now().Add(time.Duration(skipped.Load())) }
		mounts, h, other := b.startWithDisksAndClock(now), listed.Enroll("web-1", 1), listed.Enroll("web-2", 1)
		b.ready(all...)
		b.write(h, all, h.Begin(), h.Batch(chain.Stop, []byte("first")))
		b.loseAndAccept(mounts,
			func() { b.write(h, all, h.Begin(), h.Batch(chain.Stop, []byte("lost"))) },
			func() { b.write(other, all, other.Begin(), other.Batch(chain.Stop, []byte("later"))) })
		b.closeLostEnd(h, 1)

		client := wire.NewClientOn(b.machine, b.Cluster, wire.AsInvestigator(listed.Private, listed.Grant))
		defer client.Close()
		provisioning := registrar.New(client, listed.Private, patience, now)
		defer provisioning.Close()
		newKeys := listed.Enroll("web-1", 2).Enrollment
		request := identity.Request{Role: identity.Host, Name: "web-1", Link: newKeys.Link, Root: newKeys.Root}
		if next, err := provisioning.Reinstall(t.Context(), request); err != nil || next.Life != 2 {
			t.Errorf("the host is reinstalled as %+v: %v", next, err)
		}

		skipped.Store(int64(b.Cluster.Retention() + oneDay))
		time.Sleep(time.Minute)
		cuts := b.cutsBy(expiry.LatestDate(b.Cluster, now()), now())
		if len(cuts) != 1 || cuts[0].Host != "web-1" || cuts[0].Epoch != trust.WholeLife || trust.EndingIn(cuts[0].Checkpoint) != trust.EndIsOld {
			t.Errorf("the cuts are %+v", cuts)
		}
	})
}

func (b *bench) startWithDisksAndClock(now func() time.Time) *faultfs.Mounts {
	mounts := b.startWithDisks()
	withDisks := b.tune
	b.tune = func(i int, c *server.Config) {
		withDisks(i, c)
		c.Now = now
	}
	return mounts
}

// cutsBy returns those to which the servers consent for a date.
func (b *bench) cutsBy(date, now time.Time) []trust.Cut {
	asked, err := cutting.Ask(b.t.Context(), b.operator(), date, patience)
	if err != nil {
		b.t.Fatal(err)
	}
	plan, err := expiry.NewPlan(b.Cluster, asked.Answers, now)
	if err != nil {
		b.t.Fatal(err)
	}
	return plan.Cuts
}

func TestARevokedLifeExpiresOnceItsLostEndIsOld(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		var skipped atomic.Int64
		now := func() time.Time { return time.Now().Add(time.Duration(skipped.Load())) }
		mounts, h, other := b.startWithDisksAndClock(now), b.Enroll("web-1", 1), b.Enroll("web-2", 1)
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
		if cuts := b.cutsBy(between, now()); len(cuts) > 0 {
			t.Errorf("the lost end is younger than the date, and the cuts are %+v", cuts)
		}
		cuts := b.cutsBy(expiry.LatestDate(b.Cluster, now()), now())
		if len(cuts) != 1 || cuts[0].Epoch != trust.WholeLife || cuts[0].FirstSeq != 3 || trust.EndingIn(cuts[0].Checkpoint) != trust.EndIsOld {
			t.Errorf("the cuts are %+v", cuts)
		}
	})
}
