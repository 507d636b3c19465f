package attack

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/rebuild"
)

// With three servers down, only the liars can make up the seven that a complete answer takes (R18). Nothing tells
// them from honest servers that are slow, so they are waited for. That must cost a run a bounded time, and not each host.
func TestLiarsBesideFourServersCostARunABoundedTime(t *testing.T) {
	onSimulatedTime(t, marked, accomplices, func(t *testing.T, s *site) {
		s.startAll(t)
		v := s.investigator(t).hears(laggards, down)
		for liar := range accomplices.All() {
			v.hears(servers(liar), s.named(t, "slow", liar))
		}
		var hosts []*host
		for range 12 {
			hosts = append(hosts, s.host("small").usual(t))
		}
		began := time.Now()
		for _, h := range hosts {
			if o := v.rebuild(t, whole(h)); ranges(o.valid) != "1-60" {
				t.Errorf("a rebuild gives %v", o)
			}
		}
		if took := time.Since(began); took > 10*rebuild.DefaultPatience {
			t.Errorf("%d hosts took %v", len(hosts), took)
		}
	})
}
