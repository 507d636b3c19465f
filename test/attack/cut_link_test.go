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
