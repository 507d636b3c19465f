package server

import (
	"errors"
	"sync"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// This file keeps an old order from stopping a host that has come back (R50).
//
// An order that names a last epoch proves only that the life was silent when the servers were asked.
// The invariant is that the first honest server to obey one has seen for itself that the life is still silent.

var errMayBeRefuted = errors.New("this server cannot rule out that it has written since, and obeys that order only once four peers do")

// isUnrefuted reports whether the server knows that an order stops no life which has written past it.
func (s *Server) isUnrefuted(order *trust.Retirement) bool {
	isClosed := s.orders.List().Of(order.LifeName()) != nil || s.Cluster().IsLifeRevoked(order.LifeName())
	if order.Epoch == 0 || isClosed {
		return true
	}
	life := chain.RetiredStream(order)
	// The store is asked second, so that it has all that repair has fetched.
	return s.repairer.IsSettled(life) && s.store.Last(life) <= order.Epoch
}

// mayHaveToObey reports whether a peer has an order for a life, and nothing here refutes that yet.
// A new disk cannot judge an order before it has caught up, and must not vote against it meanwhile.
func (s *Server) mayHaveToObey(life trust.LifeName) bool {
	shown := s.unobeyed.of(life)
	return shown.peers != 0 && s.store.Last(chain.Stream(life)) <= shown.epoch
}

// unobeyedOrders remembers who has shown the signed orders that the server has left out.
// A restart forgets it, and the peers show it all again before the server votes.
type unobeyedOrders struct {
	mu     sync.Mutex
	byLife map[trust.LifeName]shownOrder
}

type shownOrder struct {
	peers disperse.Set
	epoch uint32 // the highest that any of them names
}

func (u *unobeyedOrders) of(life trust.LifeName) shownOrder {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.byLife[life]
}

// isRepeated reports whether a peer has shown so high an order before, and four still have not.
func (u *unobeyedOrders) isRepeated(peer int, order *trust.Retirement) bool {
	shown := u.of(order.LifeName())
	return peer != noPeer && shown.peers.Has(peer) && order.Epoch <= shown.epoch && shown.peers.Len() < disperse.Needed
}

// confirm notes that a peer has shown a signed order, and reports whether four have one for that life.
// One of them is honest, and refuses the life for good.
func (u *unobeyedOrders) confirm(peer int, order *trust.Retirement) bool {
	if peer == noPeer {
		return false
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.byLife == nil {
		u.byLife = map[trust.LifeName]shownOrder{}
	}
	shown := u.byLife[order.LifeName()]
	shown.peers = shown.peers.With(peer)
	shown.epoch = max(shown.epoch, order.Epoch)
	u.byLife[order.LifeName()] = shown
	return shown.peers.Len() >= disperse.Needed
}

// forget is for orders that are in force.
func (u *unobeyedOrders) forget(orders []trust.Retirement) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, order := range orders {
		delete(u.byLife, order.LifeName())
	}
}
