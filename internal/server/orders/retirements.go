package orders

import (
	"errors"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/lives"
	"github.com/shardwitness/shardwitness/internal/server/price"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file has the orders that close a life to all writers (R50). A stop names no epoch, and is always obeyed.
//
// An order that names a last epoch proves only that the life was silent when the servers were asked, and its host may have
// come back. The invariant is that the first honest server to obey one has seen for itself that the life is still silent.

// Retirements returns the orders in force, one for each closed life that has not expired.
func (k *Keeper) Retirements() *lives.List { return k.retirements.List() }

// Stops returns every stop that the server has ever had. Among the orders in force, the weekly expiry replaces a
// stop by an order that says where the life ended. A registrar must still be able to tell that host from a retired one.
func (k *Keeper) Stops() *lives.List { return k.stops.List() }

// IsRefused reports whether a life can save nothing more here.
func (k *Keeper) IsRefused(e *trust.Enrollment, cluster *trust.Cluster) bool {
	return e.IsRevoked(cluster) || k.Retirements().Of(e.LifeName()) != nil
}

// MayHaveToRetire reports whether a peer has an order for a life, and nothing here refutes that yet.
// A new disk cannot judge an order before it has caught up, and must not vote against it meanwhile.
func (k *Keeper) MayHaveToRetire(life chain.Stream) bool {
	epoch := k.unobeyed.highestShown(life)
	return epoch > 0 && k.server.Store.Last(life) <= epoch
}

// TakeRetirements puts into force those that outrank the server's own. It takes none if one of those is forged.
// If it leaves out one that the life may have refuted it takes the others, and tells a publisher so. Peers show it again.
func (k *Keeper) TakeRetirements(from Source, orders []trust.Retirement) error {
	var leftOut error
	var higher []trust.Retirement
	for _, order := range orders {
		life := chain.RetiredStream(&order)
		if !order.IsOrder() {
			return refusef(wire.CodeInvalid, "the retirement of %s is a notice, and not an order", order.LifeName())
		}
		isHigher := order.Outranks(k.Retirements().Of(order.LifeName())) && k.isStillNeeded(&order)
		isNewStop := order.IsStop() && order.Outranks(k.Stops().Of(order.LifeName()))
		if !isHigher && !isNewStop {
			continue
		}
		isUnrefuted := k.isUnrefuted(&order)
		if !isUnrefuted && k.unobeyed.isRepeated(from, life, order.Epoch) {
			continue
		}
		if err := k.verify(from, &order); err != nil {
			return err
		}
		if isUnrefuted || k.unobeyed.confirm(from, life, order.Epoch) {
			higher = append(higher, order)
		} else if !from.isPeer() {
			leftOut = refusef(wire.CodeLater, "%s: this server cannot rule out that it has written since, and obeys that order only once four peers do", order.LifeName())
		}
	}
	if len(higher) == 0 && k.retirements.IsSaved() && k.stops.IsSaved() {
		return leftOut
	}
	// They are all in one file, as the cuts are.
	if err := from.charge(price.KeptCut * budget.Work(len(k.Retirements().All))); err != nil {
		return err
	}
	if err := k.reportUnsaved(from, k.obeyRetirements(higher)); err != nil {
		return err
	}
	return leftOut
}

// obeyRetirements fails only if the disk does, and the orders are then in force all the same.
func (k *Keeper) obeyRetirements(orders []trust.Retirement) error {
	// The ledger comes first, so that nothing gets a receipt once a statement can show the order.
	for _, order := range orders {
		k.server.Ledger.Stop(chain.RetiredStream(&order))
	}
	err := k.retirements.Update(orders, k.isStillNeeded)
	for _, order := range orders {
		k.unobeyed.forget(chain.RetiredStream(&order))
	}
	k.server.AfterRetiring()
	return errors.Join(err, k.stops.Update(orders, (*trust.Retirement).IsStop))
}

// isUnrefuted reports whether the server knows that an order stops no life which has written past it.
func (k *Keeper) isUnrefuted(order *trust.Retirement) bool {
	isClosed := k.Retirements().Of(order.LifeName()) != nil || k.Cluster().IsLifeRevoked(order.LifeName())
	if order.IsStop() || isClosed {
		return true
	}
	life := chain.RetiredStream(order)
	// The store is asked second, so that it has all that repair has fetched.
	return k.server.Repairer.IsSettled(life) && k.server.Store.Last(life) <= order.Epoch
}

// isStillNeeded is false once the life is cut whole. The cut then refuses all that the order would, for ever.
func (k *Keeper) isStillNeeded(order *trust.Retirement) bool {
	return !k.IsCutWhole(chain.RetiredStream(order))
}

func (k *Keeper) dropRetirementsOfCutLives() {
	k.warnIfUnsaved(k.retirements.Update(nil, k.isStillNeeded))
}
