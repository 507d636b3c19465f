package repair

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/chain"
	"github.com/shardwitness/shardwitness/internal/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// faltering fills its first holes slowly, and fails at once at all the others.
type faltering struct {
	Holder
	slow atomic.Int32
}

func (h *faltering) Lacks(*wire.Listed, bool) (Lack, error) {
	if h.slow.Add(-1) < 0 {
		return Lack{}, errors.New("the disk is busy")
	}
	time.Sleep(time.Second)
	return Lack{}, nil
}

// A pass that went on would move its mark past the holes that it has left.
func TestAPassThatHasLeftHolesUntriedEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		holder := new(faltering)
		holder.slow.Store(workersPerPeer - 1)
		r := &Repairer{Config: Config{Holder: holder}}
		p := &pass{Repairer: r, f: &follower{retries: map[*hole]bool{}}}
		r.untried = map[epochKey][disperse.Servers]*hole{}
		for epoch := range uint32(4 * maxSampled) {
			p.holes = append(p.holes, &hole{Listed: wire.Listed{Outline: chain.Outline{Epoch: epoch}}})
		}
		holes := p.holes
		p.tryNew(t.Context(), false)
		if holes[len(holes)-1].tries > 0 || !p.hollow {
			t.Fatalf("%d of %d holes were tried, and the pass goes on", p.filled+p.wasted, len(holes))
		}
	})
}
