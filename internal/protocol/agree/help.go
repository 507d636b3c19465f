package agree

import (
	"math"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// help counts, for each peer, the votes of which it has lately said that it has stored the record.
type help struct {
	words   [disperse.Servers]float64
	ofSixth float64 // the words of the sixth most helpful
	fadedAt time.Duration
}

// Bystanders returns those that have lately done under half as much towards saves as the sixth most helpful peer.
// It includes the server's own place, and is only for tuning.
func (c *Count[B]) Bystanders(now time.Duration) (peers disperse.Set) {
	h := &c.help
	kept := math.Exp(-(now - h.fadedAt).Seconds() / helpLasts.Seconds())
	h.fadedAt = now
	ranked := h.words
	slices.Sort(ranked[:])
	h.ofSixth = ranked[disperse.Servers-peersToEcho]
	for peer, words := range h.words {
		if words < h.ofSixth/2 {
			peers = peers.With(peer)
		}
		h.words[peer] *= kept
	}
	return peers
}

// SecuredRate returns about how many votes echoes were securing in a second, at the last call of Bystanders.
func (c *Count[B]) SecuredRate() float64 { return c.help.ofSixth / helpLasts.Seconds() }
