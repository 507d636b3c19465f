package server

import (
	"context"
	"slices"
	"sync"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/server/price"
	"github.com/shardwitness/shardwitness/internal/server/store"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file makes the small pieces of many hosts for one question (R44). It reads them in one go, and
// makes them side by side, so that the other three shares of all of them come in a few questions too.

func isMade(part wire.Part) bool {
	q, isFetch := part.(*wire.Fetch)
	return isFetch && q.Want&wire.Made != 0
}

func areAllMade(parts []wire.Part) bool {
	return !slices.ContainsFunc(parts, func(part wire.Part) bool { return !isMade(part) })
}

// An order is one part of such a question.
type order struct {
	number int
	piece  *heldPiece

	failure error
}

// makeMany answers a question of which all parts are to be made.
func (a *sharedAnswer) makeMany() error {
	s := a.server
	taker := s.Cluster().IndexOf(a.to.key)
	if !a.to.isPeer() || taker < 0 {
		return errPeersOnly
	}
	if !s.repairer.MayMake() {
		return errCannotMake
	}
	ctx, cancel := context.WithCancel(a.to.meter.Context())
	defer cancel()
	endMaking, err := s.repairer.BeginMaking(ctx, taker)
	if err != nil {
		return err
	}
	defer endMaking()

	orders, err := a.readOrders()
	if err != nil {
		return err
	}
	var makers sync.WaitGroup
	defer makers.Wait()
	defer cancel()
	ended := make(chan *order, len(orders))
	unsent := 0
	for _, o := range orders {
		if err := a.charge(price.MadePiece + price.MadeByte*budget.Work(o.piece.size)); err != nil {
			return err
		}
		makers.Go(func() {
			o.failure = s.makePiece(ctx, taker, a.parts[o.number].(*wire.Fetch), o.piece)
			ended <- o
		})
		for unsent++; len(ended) > 0; unsent-- {
			if err := a.sendMade(<-ended); err != nil {
				return err
			}
		}
	}
	for ; unsent > 0; unsent-- {
		if err := a.sendNextMade(ended); err != nil {
			return err
		}
	}
	return nil
}

// readOrders reads this server's own shares. It hands back the parts that it cannot make together with the others.
// It has one of the peer's places only while it reads, since the making waits for that peer's own answers too.
func (a *sharedAnswer) readOrders() (orders []*order, err error) {
	endRead, err := a.beginRead(budget.SharedRead, manyHosts)
	if err != nil {
		return nil, err
	}
	defer endRead()

	reader := store.ManyReader{Store: a.server.store, Limit: sharedPartBytes}
	reader.Visit = func(want store.Want, read func(each func(store.Block) error) error) error {
		a.unpaid += price.SharedFetch
		a.chargeForFragments(want.Stream)
		piece := new(heldPiece) // one from the pool may have far more memory than is charged
		err := a.readPiece(piece, a.parts[want.Tag].(*wire.Fetch), piece.copying(read))
		if err != nil || len(piece.shares) == 0 || a.holdMemory(disperse.Servers*piece.size) != nil {
			return a.handBack(want.Tag, 0)
		}
		orders = append(orders, &order{number: want.Tag, piece: piece})
		return nil
	}
	var wants []store.Want
	for number, part := range a.parts {
		q := part.(*wire.Fetch)
		if err := a.admit(q); err != nil {
			return nil, err
		}
		wants = append(wants, store.Want{Stream: q.Stream, Epochs: q.Epochs, Indexes: q.Indexes, Data: true, Tag: number})
	}
	if err := reader.Local(wants); err != nil {
		return nil, err
	}
	if err := reader.FromRemote(); err != nil {
		return nil, err
	}
	return orders, a.handBackAll(&reader.Left)
}

// copying returns a read whose blocks outlast the store's buffer.
func (p *heldPiece) copying(read func(each func(store.Block) error) error) func(each func(store.Block) error) error {
	return func(each func(store.Block) error) error {
		return read(func(block store.Block) error {
			block.Bytes = p.copyOf(block.Bytes)
			return each(block)
		})
	}
}

// sendNextMade first sends what is queued if it has to wait. A liar may draw out a thief's piece, and must not hold up the others.
func (a *sharedAnswer) sendNextMade(ended <-chan *order) error {
	if len(ended) == 0 {
		if err := a.flush(); err != nil {
			return err
		}
	}
	return a.sendMade(<-ended)
}

func (a *sharedAnswer) sendMade(o *order) error {
	return a.sendPart(o.number, func() error {
		if o.failure != nil {
			return o.failure
		}
		return a.send(&o.piece.made, 0)
	})
}
