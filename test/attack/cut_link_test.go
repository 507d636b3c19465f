package attack

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

func (s *site) cutLink(first, second disperse.Set) {
	for i := range first.All() {
		s.tell(second, s.Cluster.Servers[i].Current().Sign, down)
	}
	for i := range second.All() {
		s.tell(first, s.Cluster.Servers[i].Current().Sign, down)
	}
}

// Promise 84. The cluster has no relays, and the host is in the smaller of two sites whose link is cut.
func TestAHostBehindACutLinkSavesWithoutRelays(t *testing.T) {
	onSimulatedTime(t, marked, 0, func(t *testing.T, s *site) {
		large, small := servers(0, 1, 2, 3), servers(4, 5, 6)
		s.cutLink(large, small)
		s.start(t, everyone)
		dir, key := s.enroll(t, "small-site")
		s.tell(large, key, down)
		w := s.writer(t, dir)
		w.write(t, 1, 5)
		time.Sleep(time.Minute)
		knownbug.Expect(t, "a host cannot call through a third site", func(t testing.TB) {
			if saved := w.host.Stats().Saved; saved < 5 {
				t.Errorf("%d of 5 entries are saved after a minute", saved)
			}
		})
	})
}

// Promise 40. The servers of the largest site reach none of the others. The host reaches all ten.
func TestAHostThatReachesTenHonestServersSaves(t *testing.T) {
	onSimulatedTime(t, marked, 0, func(t *testing.T, s *site) {
		large := servers(0, 1, 2, 3)
		s.cutLink(large, everyone&^large)
		s.start(t, everyone)
		dir, _ := s.enroll(t, "web")
		w := s.writer(t, dir)
		w.write(t, 1, 5)
		time.Sleep(time.Minute)
		knownbug.Expect(t, "saving takes seven servers that reach each other", func(t testing.TB) {
			if saved := w.host.Stats().Saved; saved < 5 {
				t.Errorf("%d of 5 entries are saved after a minute", saved)
			}
		})
	})
}
