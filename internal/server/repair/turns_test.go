package repair

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

func TestServersThatStartedTogetherReadAndServeOneListAtATime(t *testing.T) {
	const uptime = 47 * time.Second
	for self := range disperse.Servers {
		reads, serves := map[time.Duration]bool{}, map[time.Duration]bool{}
		for peer := range disperse.Everyone.Without(self).All() {
			rest := untilTurnOf(peer, self, uptime)
			if next := untilTurnOf(peer, self, uptime+rest); rest > longestListRest || next != longestListRest {
				t.Fatalf("it rests for %v, and then for %v", rest, next)
			}
			reads[rest.Truncate(time.Second)] = true
			serves[untilTurnOf(self, peer, uptime).Truncate(time.Second)] = true
		}
		if len(reads) != disperse.Servers-1 || len(serves) != disperse.Servers-1 {
			t.Errorf("server %d reads after %v, and serves after %v", self, reads, serves)
		}
	}
}
