package refill

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// Three liars give receipts and answer questions, but send no echoes, and one more server is down. Only questions
// can then decide. The first goes after 250 ms, and the record must not wait for another rest once it is stored.
func TestLiarsWithoutEchoesCostASaveOneWaitAndNotTwo(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		liars := servers(7, 8, 9)
		h, checkpoint := s.begin("web-1")
		s.takeOver(liars)
		s.tell(liars, &hostile.Story{Honest: true, Manner: func(question wire.Kind) hostile.Manner {
			if question == wire.KindListen {
				return hostile.Silent
			}
			return hostile.Prompt
		}})
		s.stop(servers(0))
		time.Sleep(10 * time.Second)
		s.save(h, everyone&^servers(0), checkpoint, h.Batch(chain.More, []byte("the first")))

		for range 10 {
			time.Sleep(1010 * time.Millisecond)
			began := time.Now()
			s.save(h, everyone&^servers(0), checkpoint, h.Batch(chain.More, []byte("by questions")))
			if took := time.Since(began); took > 450*time.Millisecond {
				t.Errorf("a save took %v", took)
			}
		}
	})
}
