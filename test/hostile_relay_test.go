package test

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/authority"
	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/badrelay"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

// A relay that only seemed hostile would let every other test of relays pass. So each kind
// must do its harm to a host that has no other relay, and the host must save all the same.
func TestEachHostileRelayHarmsAHostThatHasNoOther(t *testing.T) {
	t.Parallel()
	wentDirect := func(s emitter.Stats) bool { return s.FallenBack }
	hungUp := func(s emitter.Stats) bool { return s.Relays == 0 }
	for _, test := range []struct {
		how       string
		meanwhile func(*testing.T, *cluster.Cluster)
		isHarmed  func(emitter.Stats) bool
	}{
		{how: badrelay.Drop, isHarmed: wentDirect},
		{how: badrelay.Forge, isHarmed: hungUp},
		// An honest relay would still reach nine servers.
		{how: badrelay.Seven, meanwhile: func(t *testing.T, c *cluster.Cluster) { must(t, c.Stop(0)) }, isHarmed: wentDirect},
		// An honest relay would show the host the new file. Without it, the host takes no receipt (R30).
		{how: badrelay.HideRekey, meanwhile: rekeyServer3, isHarmed: hungUp},
	} {
		t.Run(test.how, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
			defer cancel()
			c := labtest.Create(t, "web-1")
			_, err := c.EnsureRelays(1)
			must(t, err)
			must(t, c.Up(ctx))
			must(t, c.StartRelays(ctx, test.how, 0))
			hostsFile := filepath.Join(t.TempDir(), "cluster.json") // which no operator updates
			must(t, os.WriteFile(hostsFile, c.Trust.Marshal(), 0o600))
			e, err := emitter.Open(ctx, emitter.Config{ClusterFile: hostsFile, Identities: []string{c.Host("web-1")}})
			must(t, err)
			defer func() { must(t, e.Close(ctx)) }()
			must(t, e.WaitOpened(ctx))
			if test.meanwhile != nil {
				test.meanwhile(t, c)
			}

			host := e.Hosts()[0]
			for !test.isHarmed(e.Stats()) {
				_, err := host.Append([]byte("an alarm"))
				must(t, err)
				host.Flush()
				must(t, cluster.Sleep(ctx, 20*time.Millisecond))
			}
			mark, err := host.Append([]byte("the last entry"))
			must(t, err)
			_, err = host.Wait(ctx, mark)
			must(t, err)
		})
	}
}

func rekeyServer3(t *testing.T, c *cluster.Cluster) {
	must(t, c.Stop(3))
	id, err := identity.Load(c.Identity(3))
	must(t, err)
	request, err := id.Rekey()
	must(t, err)
	a, err := authority.Open(c.Authority())
	must(t, err)
	c.Trust, err = a.Rekey(3, request)
	must(t, err)
	must(t, durable.WriteFile(durable.OS, c.File(), c.Trust.Marshal()))
	must(t, c.Start(t.Context(), 3))
	must(t, c.Publish(t.Context()))
}
