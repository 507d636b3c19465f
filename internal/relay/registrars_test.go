package relay_test

import (
	"fmt"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

const livesADay = 5

func withARegistrar(t *testing.T, isRevoked bool, test func(*testing.T, *bench, *fixture.Registrar)) {
	var stolen *fixture.Registrar
	onAFakeClockIn(t, func(addresses ...string) *fixture.World {
		w := fixture.New(addresses...)
		stolen = w.AddRegistrar("provisioning", "*")
		w.Cluster.Registrars[0].LivesADay = livesADay
		if isRevoked {
			w.Cluster.RevokeKey(stolen.Key)
		}
		if err := w.Cluster.Sign(w.Authority); err != nil {
			t.Fatal(err)
		}
		return w
	}, 0, func(t *testing.T, b *bench) { test(t, b, stolen) })
}

func TestARelayDoesNotWelcomeARevokedRegistrarsNewLives(t *testing.T) {
	withARegistrar(t, true, func(t *testing.T, b *bench, stolen *fixture.Registrar) {
		welcomed := 0
		for i := range 4 * livesADay {
			h := stolen.Enroll(fmt.Sprint("false-", i), 1)
			if _, err := b.dial(wire.AsEmitter(h.Key, h.Enrollment)); err == nil {
				welcomed++
			}
		}
		if welcomed > livesADay {
			t.Errorf("it has welcomed %d", welcomed)
		}
	})
}

func TestARevocationClearsARelayOfFalseHostsAndKeepsTheTrueOnes(t *testing.T) {
	withARegistrar(t, false, func(t *testing.T, b *bench, stolen *fixture.Registrar) {
		b.start(0, 1, 2, 3, 4, 5, 6, 7, 8, 9)
		host := &caller{Host: stolen.Enroll("web-1", 1), bench: b}
		host.connect()
		host.open()
		for i := range 4 * livesADay {
			(&caller{Host: stolen.Enroll(fmt.Sprint("false-", i), 1), bench: b}).connect()
		}

		b.publish(func(c *trust.Cluster) { c.RevokeKey(stolen.Key) })
		host.expect(&wire.ClusterFile{})
		b.eventually("most false hosts are gone", func() bool { return b.relay.Stats().Hosts == 1+livesADay })
		host.save()
		host.connect()
	})
}
