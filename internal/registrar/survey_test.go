package registrar

import (
	"errors"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// Life 1 is saved: servers 0 to 6 have stored it, and the first three of those lie. Any servers may be silent.
func TestThreeLiarsCanNeitherHideALifeNorHaveANumberSkipped(t *testing.T) {
	w, strangers := fixture.New(), fixture.New()
	saved := chain.Life{Life: 1, Enrollment: trust.Digest{1}}
	lies := map[string][]chain.Life{
		"nothing":         nil,
		"a later life":    {saved, {Life: 2, Enrollment: trust.Digest{2}}},
		"other keys":      {{Life: 1, Enrollment: trust.Digest{2}}},
		"a forged order":  {saved, {Life: 2, Order: strangers.Stop("web", 2, time.Now())}},
		"a forged expiry": {saved, {Life: 2, Cut: strangers.Enroll("web", 2).CutWhole()}},
	}
	for name, lie := range lies {
		for answering := range disperse.Everyone + 1 {
			var statements []*chain.Statement
			for server := range answering.All() {
				s := &chain.Statement{Question: chain.Question{Host: "web"}, Server: uint8(server)}
				if server < disperse.Liars {
					s.Lives = lie
				} else if server < disperse.Quorum {
					s.Lives = []chain.Life{saved}
				}
				statements = append(statements, s)
			}
			lives, err := livesIn(w.Cluster, statements)
			if errors.Is(err, ErrTryAgain) && answering != disperse.Everyone {
				continue
			}
			if err != nil || nextLife(w.Cluster, "web", lives).Life != 2 || lives[0].enrollment != saved.Enrollment {
				t.Fatalf("liars show %s, and servers %v answer: got %d lives (%v)", name, answering, len(lives), err)
			}
		}
	}
}
