package server

import (
	"testing"
	"testing/synctest"

	"github.com/shardwitness/shardwitness/internal/flow"
)

// R26. A relay can make its own newcomers wait for as long as it likes.
func TestARelayThatWaitsForItsNewcomersLeavesItsTurnToOthers(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		in := &intake{turns: make(flow.Places, 1), newcomers: make(chan struct{}, 1)}
		in.turns.Enter()
		in.awaitRoomForNewcomer()
		go in.awaitRoomForNewcomer()
		synctest.Wait()
		if len(in.turns) > 0 {
			t.Error("it keeps its turn while it waits")
		}
		<-in.newcomers
		synctest.Wait()
		if len(in.turns) == 0 {
			t.Error("it goes on without a turn")
		}
	})
}
