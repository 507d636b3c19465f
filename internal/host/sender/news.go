package sender

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/shardwitness/shardwitness/internal/fanout"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// NewerClusterFiles returns the signed cluster files that are shown to the emitter, and that it does not know yet.
// It is for the time before Run. It asks the host's two relays, and the servers only if neither answers, since
// a whole fleet may be starting.
func (s *Sender) NewerClusterFiles(ctx context.Context) []*trust.Cluster {
	hosts := s.config.Hosts
	known := hosts.Known()
	limit := fanout.UsualFrame(known.Own)

	relays := s.rankedRelays()
	asked := min(len(relays), 2)
	shown, welcomes := askForFiles(ctx, known, asked, func(ctx context.Context, i int) (*wire.Conn, *wire.Welcome, error) {
		return wire.DialRelay(ctx, s.config.Machine, known.Own, relays[i].Address, relays[i].Key, hosts.Credentials(0), limit)
	})
	if welcomes > 0 {
		return shown
	}
	shown, _ = askForFiles(ctx, known, disperse.Servers, func(ctx context.Context, server int) (*wire.Conn, *wire.Welcome, error) {
		credentials := hosts.Credentials(server % s.config.HostCount) // any one host may be revoked
		return wire.DialWithLimit(ctx, s.config.Machine, known.Own, server, credentials, limit)
	})
	return shown
}

type dialOne func(ctx context.Context, which int) (*wire.Conn, *wire.Welcome, error)

// askForFiles makes some calls side by side, and hangs each up after its welcome. Four welcomes are
// enough, since one of those is honest.
func askForFiles(ctx context.Context, known trust.Known, calls int, dial dialOne) (shown []*trust.Cluster, welcomes int) {
	ctx, stop := context.WithTimeout(ctx, newsPatience)
	defer stop()
	answers := make([]*wire.Welcome, calls)
	var answered atomic.Int32
	var calling sync.WaitGroup
	for i := range calls {
		calling.Go(func() {
			conn, welcome, err := dial(ctx, i)
			if err != nil {
				return
			}
			conn.Close()
			answers[i] = welcome
			if answered.Add(1) == disperse.Needed {
				stop()
			}
		})
	}
	calling.Wait()

	for _, welcome := range answers {
		if welcome == nil || len(welcome.Cluster) == 0 {
			continue
		}
		if cluster, err := known.Parse(welcome.Cluster); err == nil {
			shown = append(shown, cluster)
		}
	}
	return shown, int(answered.Load())
}
