package relay_test

import (
	"fmt"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/wire"
)

func TestARelayDoesNotWelcomeARevokedRegistrarsNewLives(t *testing.T) {
	const livesADay = 5
	var stolen *fixture.Registrar
	b := newBenchIn(t, func(addresses ...string) *fixture.World {
		w := fixture.New(addresses...)
		stolen = w.AddRegistrar("provisioning", "*")
		w.Cluster.Registrars[0].LivesADay = livesADay
		w.Cluster.RevokeKey(stolen.Key)
		if err := w.Cluster.Sign(w.Authority); err != nil {
			t.Fatal(err)
		}
		return w
	}, 0)

	welcomed := 0
	for i := range 4 * livesADay {
		h := stolen.Enroll(fmt.Sprint("false-", i), 1)
		if _, err := b.dial(wire.AsEmitter(h.Key, h.Enrollment)); err == nil {
			welcomed++
		}
	}
	knownbug.Expect(t, "a relay welcomes any number of a revoked registrar's new lives", func(t testing.TB) {
		if welcomed > livesADay {
			t.Errorf("it has welcomed %d", welcomed)
		}
	})
}
