package fanout

import (
	"math/rand/v2"

	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file keeps a relay's roll, by which the servers echo many batches at once (R46).
//
// A server can check such a run only if it has all its names. So each is told the whole roll in order: by the
// share where that is sent in its turn, and otherwise by the bare name. One stream that has to wait, or that
// a server refuses, then keeps no other's echoes from being counted.

// A roll numbers the batches that are offered, and has the newest names.
type roll struct {
	names       [namesKept]chain.Hash
	first, next uint64
}

// newRoll begins anywhere, so that a server does not take it for the roll from before a restart.
func newRoll() *roll {
	first := namesKept + uint64(rand.Uint32())
	return &roll{first: first, next: first}
}

func (r *roll) add(name chain.Hash) (serial uint64) {
	r.names[r.next%namesKept] = name
	r.next++
	return r.next - 1
}

func (r *roll) oldest() uint64 { return max(r.first, r.next-namesKept) }

// placeFor returns the serial number with which a batch's share is sent, or zero for none. It first adds
// the names to the round that the server lacks before that.
func (c *connection) placeFor(r *request, lane lane, next *round) uint64 {
	if c.roll == nil || r.serial < c.roll.oldest() {
		return 0
	}
	if r.serial < c.told {
		return r.serial
	}
	isAheadOfItsTurn := lane == loud && !c.lines[quiet].isEmpty()
	if isAheadOfItsTurn {
		return 0 // or a full link would carry both the name and the share of all that it passes
	}
	c.tellNamesBefore(r.serial, next)
	c.told++
	return r.serial
}

// tellRest ends a round with the names of whatever is not just waiting for its turn.
func (c *connection) tellRest(next *round) {
	if c.roll != nil && c.lines[quiet].isEmpty() {
		c.tellNamesBefore(c.roll.next, next)
	}
}

func (c *connection) tellNamesBefore(end uint64, next *round) {
	if c.told == 0 {
		c.told = end - agree.MaxRun // a peer's run may begin so far back
	}
	c.told = max(c.told, c.roll.oldest())
	for c.told < end {
		m := message{part: bareNames, serial: c.told, names: make([]chain.Hash, min(end-c.told, wire.MaxRollNames))}
		for i := range m.names {
			m.names[i] = c.roll.names[c.told%namesKept]
			c.told++
		}
		next.messages = append(next.messages, m)
	}
}

// goOnAt tells the server which place comes next, unless it knows. Zero stands for none.
func (e *encoder) goOnAt(serial uint64, names []chain.Hash) error {
	if serial == e.nextSerial && len(names) == 0 {
		return nil
	}
	err := e.endShares()
	if err != nil {
		return err
	}
	e.nextSerial = serial + uint64(len(names))
	return e.conn.Queue(&wire.Roll{IsPaused: serial == 0, First: uint32(serial), Names: names})
}
