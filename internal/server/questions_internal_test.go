package server

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/flow"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// R17, R26. One of the four peers never reads beyond the first part.
func TestListsAreMadeInTurnsAndWhole(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const streams = 2*wire.MaxStreamsListed + 1
		turns := make(flow.Places, 1)
		var atWork, listed atomic.Int64
		newList := func() *lister {
			return &lister{turns: turns, left: make([]chain.Stream, streams), stretchesOf: func(chain.Stream) ([]chain.Stretch, error) {
				if atWork.Add(1) > 1 {
					t.Error("two lists are made at once")
				}
				time.Sleep(time.Microsecond)
				atWork.Add(-1)
				return make([]chain.Stretch, 1), nil
			}}
		}
		newList().nextPart()
		var peers sync.WaitGroup
		for range 3 {
			peers.Go(func() {
				list := newList()
				for count, _ := list.nextPart(); count > 0; count, _ = list.nextPart() {
					listed.Add(int64(len(list.part.Streams)))
				}
			})
		}
		peers.Wait()
		if listed.Load() != 3*streams {
			t.Errorf("three lists have %d streams", listed.Load())
		}
	})
}
