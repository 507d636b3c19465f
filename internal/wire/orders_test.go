package wire_test

import (
	"context"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A holdLister answers any question with its holds.
type holdLister struct {
	cluster *trust.Cluster
	holds   []expiry.SealedHold
}

func (l holdLister) Cluster() *trust.Cluster { return l.cluster }

func (l holdLister) Ask(_ context.Context, _ int, _ wire.Message, each func(wire.Frame) error) error {
	for _, hold := range l.holds {
		m := &wire.SealedHold{SealedHold: hold}
		if err := each(wire.Frame{Kind: m.Kind(), Body: m.Append(nil)}); err != nil {
			return err
		}
	}
	return nil
}

// All kinds of order are read by the same code.
func TestALiarCannotProlongAListWithSignedOrders(t *testing.T) {
	world := fixture.New()
	signed := func(id byte) expiry.SealedHold {
		hold := expiry.SealedHold{ID: [16]byte{id}, Revised: time.Now().Truncate(time.Second)}
		hold.Sign(world.Cluster, world.Authority)
		return hold
	}
	for name, c := range map[string]struct {
		listed []expiry.SealedHold
		taken  int
	}{
		"sorted":   {[]expiry.SealedHold{signed(0), signed(1), signed(2)}, 3},
		"repeated": {[]expiry.SealedHold{signed(1), signed(1)}, 0},
		"unsorted": {[]expiry.SealedHold{signed(1), signed(2), signed(1)}, 0},
	} {
		holds, err := wire.ListSealedHolds(t.Context(), holdLister{world.Cluster, c.listed}, 0, nil)
		if len(holds) != c.taken || (err == nil) != (c.taken > 0) {
			t.Errorf("of the %s list, %d are taken (%v)", name, len(holds), err)
		}
	}
}
