package gather

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// Promise 28. Seven servers have lost the last host. A thief has left a badly signed last batch of every other host
// on the distant three, and has made those hosts slow to read.
func TestALongRunHearsALostTailBehindManySlowDisputedEnds(t *testing.T) {
	t.Parallel()
	hosts := smallHosts()
	last := hosts.names[len(hosts.names)-1]
	forTheLast := func(ofLast, ofOthers conduct) conduct {
		return func(c *call) error {
			if c.stream.Enrollment.Host == last {
				return ofLast(c)
			}
			return ofOthers(c)
		}
	}
	states := func(c *call) error {
		life := c.life()
		life.LastIndex = 2
		return c.send(c.statement(life))
	}
	stolen := on(wire.KindAskStatement, states, exceptProbes(after(4*time.Second, honest)))
	servers := []group{{7, after(time.Millisecond, forTheLast(empty, honest))}, {3, after(240*time.Millisecond, forTheLast(honest, stolen))}}

	alone := &crowd{names: []string{last}, streams: hosts.streams}
	if alone.rebuild(t, 1, servers...).signedEndsOfLast == 0 {
		t.Fatal("a rebuild of that host alone sees no signed end")
	}
	if o := hosts.rebuild(t, 1, servers...); o.signedEndsOfLast == 0 || o.incomplete > 0 {
		t.Errorf("the run sees %d signed ends of the host that is lost, and calls %d hosts incomplete", o.signedEndsOfLast, o.incomplete)
	}
}

// Promise 28. Seven servers have lost the last host. The distant three choke on another one, and so give no list of their heads.
func TestALongRunHearsALostTailOfServersThatGiveNoList(t *testing.T) {
	t.Parallel()
	hosts := smallHosts().behind(3, 240*time.Millisecond)
	forHost := func(number int, its, others conduct) conduct {
		return func(c *call) error {
			if c.stream.Enrollment.Host == hosts.names[number] {
				return its(c)
			}
			return others(c)
		}
	}
	near := after(time.Millisecond, forHost(len(hosts.names)-1, empty, honest))
	distant := exceptProbes(forHost(0, silent, honest))
	if o := hosts.rebuild(t, 4, group{3, distant}, group{7, near}); o.signedEndsOfLast == 0 || o.took > time.Minute {
		t.Errorf("%d signed ends of the host that is lost, after %v", o.signedEndsOfLast, o.took)
	}
}

// Promise 43. The liars refuse to list their heads. They name a further life of every host at the last moment, and never show it.
func TestLiarsWhoGiveNoListCannotHoldARunOfOneJob(t *testing.T) {
	t.Parallel()
	hosts := smallHosts()
	liar := func(c *call) error {
		if c.stream.Enrollment.Host == hosts.names[0] {
			return down(c)
		}
		return on(wire.KindAskStatement, after(340*time.Millisecond, claims(2)), exceptProbes(silent))(c)
	}
	o := hosts.rebuild(t, 1, group{3, liar}, group{7, after(time.Millisecond, honest)})
	if o.incomplete > 0 {
		t.Errorf("%d hosts are incomplete", o.incomplete)
	}
	knownbug.Expect(t, "each host waits for the signed ends that liars claim", func(t testing.TB) {
		if o.took > time.Minute {
			t.Errorf("%d hosts took %v", len(hosts.names), o.took)
		}
	})
}
