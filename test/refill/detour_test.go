package refill

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// cutOff cuts the link between two sites, and waits until the servers have noticed.
func (s *site) cutOff(one, other disperse.Set) {
	s.deafen(one, other)
	s.deafen(other, one)
	time.Sleep(10 * time.Second)
}

// P5. Seven servers are left, and one of them has to pass on all that the two other sites say to each other.
func TestOneCutLinkAndThreeServersDownDoNotStopWrites(t *testing.T) {
	t.Parallel()
	first, second, third := servers(0, 1, 2, 3), servers(4, 5, 6), servers(7, 8, 9)
	for name, c := range map[string]struct{ one, other, down disperse.Set }{
		"the large site and a small one": {first, second, servers(0, 8, 9)},
		"the two small sites":            {second, third, servers(0, 1, 2)},
	} {
		t.Run(name, func(t *testing.T) {
			onSite(t, func(t *testing.T, s *site) {
				h, checkpoint := s.begin("web-1")
				up := everyone &^ c.down
				s.stop(c.down)
				s.cutOff(c.one, c.other)
				s.save(h, up, checkpoint, h.Batch(chain.More, []byte("through the third site")))

				// A server that starts has to hear six peers before it takes an offer (R16).
				s.stop(servers(4))
				s.start(servers(4))
				time.Sleep(10 * time.Second)
				s.save(h, up, checkpoint, h.Batch(chain.More, []byte("after a restart")))

				// Once the link is back, nothing goes through the third site any more.
				s.letHear(everyone, everyone)
				time.Sleep(5 * time.Second)
				s.save(h, up, checkpoint, h.Batch(chain.More, []byte("directly")))
				for i := range ((c.one | c.other) & up).All() {
					if !s.nodes[i].log.hasLine("no longer calling a site through") {
						t.Errorf("server %d keeps to its detour", i)
					}
				}
			})
		})
	}
}

// P5. Two of the third site's servers take each call, and pass nothing on. One more server is down.
func TestLiarsInTheThirdSiteCannotBlockADetour(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		liars := servers(7, 8)
		h, checkpoint := s.begin("web-1")
		s.takeOver(liars)
		s.tell(liars, &hostile.Story{Manner: func(wire.Kind) hostile.Manner { return hostile.Silent }})
		s.stop(servers(0))
		s.cutOff(servers(0, 1, 2, 3), servers(4, 5, 6))
		time.Sleep(10 * time.Second)
		s.save(h, everyone&^liars.With(0), checkpoint, h.Batch(chain.More, []byte("through server 9")))
	})
}
