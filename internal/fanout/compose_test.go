package fanout

import (
	"context"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// readAll returns how many bytes come before the clock next has to move.
func readAll(from net.Conn) int64 {
	from.SetReadDeadline(time.Now().Add(time.Nanosecond))
	bytes, _ := io.Copy(io.Discard, from)
	return bytes
}

func TestEachServerGetsABacklogAsFastAsItReadsAndWaitsForNoOther(t *testing.T) {
	t.Parallel()
	const hosts, size = 40, 200 << 10
	host := fixture.New().Enroll("web-1", 1)
	checkpoint := &Checkpoint{Hash: host.Begin().Hash(), Marked: true}
	batch := host.Batch(chain.More, make([]byte, size))
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		f := New(Config{Packs: true, Spacing: testSpacing})
		var servers [disperse.Servers]net.Conn
		for server := range servers {
			own, theirs := net.Pipe()
			defer own.Close()
			servers[server] = theirs
			s := f.newSocket(server, wire.NewConn(own))
			f.sockets[server] = s
			f.dispatcher.connected(server)
			go s.writeRounds(ctx)
		}
		for range hosts {
			f.Open(nil).Offer(1, Offer{Checkpoint: checkpoint, Batch: batch})
		}
		go (&composer{fanout: f}).run(ctx)

		// The first seven read one after another within a beat, and the others much later.
		for server, conn := range servers {
			if server >= disperse.Quorum {
				time.Sleep(time.Second)
			}
			if bytes := readAll(conn); bytes < hosts*size/disperse.Needed {
				t.Errorf("server %d is sent only %d bytes", server, bytes)
			}
		}
	})
}
