package emitter_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A thief's epoch has become the floor (R14), so the host can never write again. It must
// say so, and not try for ever while its buffer fills.
func TestAHostBelowAThiefsFloorStopsAndSaysWhatToDo(t *testing.T) {
	t.Parallel()
	w := newWorld(t, "a")
	stolenKeys := must(identity.LoadTree(durable.OS, w.Host("a")))(t)
	stolenKeys.EraseThrough(1001)
	enrollment := must(identity.Load(w.Host("a")))(t).Enrollment
	forged := must(chain.PrepareEpoch(must(identity.LoadCluster(w.File()))(t), enrollment, stolenKeys.Next()))(t)
	check(t, forged.Begin(stolenKeys, chain.Tip{Checkpoint: chain.Hash{1}, Batch: chain.Hash{1}, NextSeq: 1000}, time.Now().UnixMicro()))
	shown := wire.Rival{Checkpoint: forged.Checkpoint.Append(nil)}
	w.puppets(func(o *offer) answers { return answers{o.refuse(wire.CodeExpired, shown)} }, 0, 1, 2, 3)

	host := w.open(w.config("a")).Hosts()[0]
	mark, err := host.Append([]byte("after a long silence"))
	if err == nil {
		_, err = host.Wait(w.ctx, mark)
	}
	if !errors.Is(err, emitter.ErrRival) || !strings.Contains(err.Error(), "epoch 1002") || !strings.Contains(err.Error(), "enroll") {
		t.Fatalf("the host got %v", err)
	}
}
