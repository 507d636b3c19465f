package fanout

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/machine"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A lonelyHost counts its calls, none of which gets through.
type lonelyHost struct {
	machine.Real
	cluster     *trust.Cluster
	credentials *wire.Credentials
	calls       atomic.Int64
	failure     error
}

func (h *lonelyHost) Dial(context.Context, *net.Dialer, string) (net.Conn, error) {
	h.calls.Add(1)
	return nil, h.failure
}

func (h *lonelyHost) Known() trust.Known                { return trust.Known{Own: h.cluster} }
func (h *lonelyHost) Adopt(*trust.Cluster)              {}
func (h *lonelyHost) Credentials(int) *wire.Credentials { return h.credentials }
func (h *lonelyHost) Denied(int, *wire.Error)           {}

// callsInTenMinutes returns how often each server is called while an offer waits for it.
func callsInTenMinutes(t *testing.T, spread time.Duration, failure error) (calls int64) {
	world := fixture.New()
	host := world.Enroll("web-1", 1)
	checkpoint := host.Begin()
	synctest.Test(t, func(t *testing.T) {
		h := &lonelyHost{cluster: world.Cluster, credentials: wire.AsEmitter(host.Key, host.Enrollment), failure: failure}
		f := New(Config{Carrier: h, Machine: h, Log: slog.New(slog.DiscardHandler), DialSpread: spread})
		f.Open(nil).Offer(1, Offer{Checkpoint: &Checkpoint{Hash: checkpoint.Hash(), Encoded: checkpoint.Append(nil)}})
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		f.Run(ctx)
		calls = h.calls.Load() / disperse.Servers
	})
	return calls
}

// A fleet whose hosts all called again at once kept ten servers from saving anything.
func TestAHostOfAFleetCallsSeldomHoweverMuchItNeedsTheServers(t *testing.T) {
	t.Parallel()
	noRoom := errors.New("no room")
	if alone := callsInTenMinutes(t, 0, noRoom); alone < 6000 {
		t.Errorf("a lone host called each server only %d times", alone)
	}
	if ofAFleet := callsInTenMinutes(t, time.Minute, noRoom); ofAFleet < 7 || ofAFleet > 21 {
		t.Errorf("a host of a fleet called each server %d times", ofAFleet)
	}
}

// A call that the system refuses costs the server nothing, so the host finds it soon when it returns.
func TestAHostOfAFleetCallsAServerThatIsDownEveryFewSeconds(t *testing.T) {
	t.Parallel()
	refused := &net.OpError{Op: "dial", Net: "tcp", Err: syscall.ECONNREFUSED}
	if calls := callsInTenMinutes(t, time.Minute, refused); calls < 80 || calls > 241 {
		t.Errorf("a host of a fleet called each server %d times", calls)
	}
}
