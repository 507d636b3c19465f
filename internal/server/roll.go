package server

import (
	"errors"

	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server/price"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file follows a relay's roll, so that the peers' runs of echoes can be checked (R46).

// A rollReader is where one connection stands in its relay's roll. Only the connection's goroutine uses it.
type rollReader struct {
	id agree.RollID // zero if the carrier has no roll
	// names have been read, and not yet passed on. The first has the place first, which is zero while shares get no places.
	first agree.Place
	names []chain.Hash
}

var errRollOfHost = errors.New("only a relay has a roll")

func (in *intake) readRoll(frame wire.Frame) error {
	if !in.from.isRelay {
		return errRollOfHost
	}
	m := wire.Roll{Names: in.roll.names}
	if err := frame.Decode(&m); err != nil {
		return err
	}
	in.burst.Bill += price.OfRoll(len(m.Names))
	if m.IsPaused || in.roll.id == 0 {
		in.roll.first = agree.Place{}
		return nil
	}
	first := agree.Place{Roll: in.roll.id, Serial: m.First}
	if len(m.Names) > 0 {
		in.server.voter.Learn(first, m.Names, false)
	}
	in.roll.first = first.Plus(len(m.Names))
	in.roll.names = m.Names[:0]
	return nil
}

// placeShares gives shares that have just been named their places.
func (in *intake) placeShares(shares []request) {
	roll := &in.roll
	for i := range shares {
		r := &shares[i]
		r.place = agree.Place{}
		if roll.first.Roll != 0 && r.priority != wire.Backfill {
			r.place = roll.first.Plus(len(roll.names))
			roll.names = append(roll.names, r.name)
		}
	}
	if len(roll.names) >= wire.MaxRollNames {
		in.passOnNames()
	}
}

func (in *intake) passOnNames() {
	roll := &in.roll
	if len(roll.names) > 0 {
		in.server.voter.Learn(roll.first, roll.names, true)
		roll.first = roll.first.Plus(len(roll.names))
		roll.names = roll.names[:0]
	}
}
