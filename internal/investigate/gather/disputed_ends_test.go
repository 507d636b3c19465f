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
	o := hosts.rebuild(t, 1, servers...)
	knownbug.Expect(t, "a run passes over the disputed ends that are not shown within five seconds", func(t testing.TB) {
		if o.signedEndsOfLast == 0 && o.incomplete == 0 {
			t.Error("the run sees no signed end of the host that is lost, and calls no host incomplete")
		}
	})
}
