package gather

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// lostEverything answers as a server whose objects have gone missing since its statement.
func lostEverything(c *call) error { return c.send(&wire.Mark{State: chain.Starting}) }

// R24.
func TestAnAnswerThatLowersItsServersStateIsNoDenial(t *testing.T) {
	t.Parallel()
	for name, loser := range map[string]conduct{
		"before the outlines": on(wire.KindAskStatement, honest, lostEverything),
		"before the fetch":    on(wire.KindFetch, lostEverything, honest),
	} {
		r := newStream(3).rebuild(t, group{10, loser})
		if r.heard >= disperse.Quorum {
			t.Errorf("all was lost %s, and %d servers count as heard", name, r.heard)
		}
		r = newStream(3).rebuild(t, group{3, loser}, group{7, honest})
		if r.entries != 3 || r.heard < disperse.Quorum {
			t.Errorf("three servers lost all %s: %d entries, and %d servers heard", name, r.entries, r.heard)
		}
	}
}
