package voting

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/server/ledger"
	"github.com/shardwitness/shardwitness/internal/wire"
)

func TestUncountedEchoesOfFourPeersHoldUpTheCarriersAndThoseOfThreeDoNot(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v := &Voter{ledger: ledger.New(ledger.Config{}), count: agree.NewCount[ledger.Ballot](1024, 1), uncounted: newUncountedFrames()}
		v.clock.lastRead = time.Now()
		full := &agree.Frame{Voted: make([]agree.Echo, wire.MaxEchoes/2), Stored: make([]agree.Echo, wire.MaxEchoes/2)}
		soon := func(wait func(context.Context) error) bool {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			return wait(ctx) == nil
		}
		for peer := 1; peer <= 4; peer++ {
			if !soon(v.ledger.AwaitRoom) {
				t.Fatalf("%d peers hold up the carriers", peer-1)
			}
			// Half of the peers send the largest frames, and half the smallest.
			frame, most := full, framesOfPeer/8
			if peer%2 == 0 {
				frame, most = new(agree.Frame), framesOfPeer
			}
			queued := 0
			for queued <= most && soon(func(ctx context.Context) error { return v.queueForCount(ctx, peer, frame) }) {
				queued++
			}
			if queued > most || queued < most/2 {
				t.Fatalf("peer %d has queued %d frames, and has room for about %d", peer, queued, most)
			}
		}
		if soon(v.ledger.AwaitRoom) {
			t.Fatal("the carriers go on although the count is behind")
		}
		go v.countFrames(t.Context())
		if !soon(v.ledger.AwaitRoom) {
			t.Fatal("the carriers wait although all is counted")
		}
	})
}
