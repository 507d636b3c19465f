package repair

import (
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// untilTurnOf returns how long a server of a large fleet waits before it reads a peer's next list. That is
// at most longestListRest, in which each peer has one turn.
//
// Such a list has megabytes. Nine at once would fill the link and the processors for a tenth of a second.
func untilTurnOf(peer, self int, uptime time.Duration) time.Duration {
	place := time.Duration((peer - self + disperse.Servers) % disperse.Servers)
	return longestListRest - (uptime+place*longestListRest/disperse.Servers)%longestListRest
}
