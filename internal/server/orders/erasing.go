package orders

import (
	"crypto/hmac"
	"crypto/sha256"
	"slices"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/price"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file decides when a server erases what a cut or a purge hides (R33).
//
// A legal hold may have reached only peers that are away. The invariant is that a server erases nothing until it has
// every hold that an honest peer had when the order came. Either all nine peers have shown theirs since then,
// or the authority has named all of its own since then, in a clearance. No clock has a say.

// unerasedOrders are orders that the server has obeyed, and has not erased for.
type unerasedOrders struct {
	cuts   []*trust.Cut
	purges []trust.Purge
}

func (k *Keeper) unerasedOrders() unerasedOrders {
	k.adopting.Lock()
	defer k.adopting.Unlock()
	waitsForNothing := func(order trust.Purge) bool { return order.FromEpoch == trust.Suspended || k.erasablePurges[order] }
	return unerasedOrders{cuts: k.server.Store.UnerasedCuts(), purges: slices.DeleteFunc(k.purgesUnder(k.Cluster()), waitsForNothing)}
}

// withoutHeld leaves out the orders that may take what is on hold. Those wait for the release, whoever is heard.
func (k *Keeper) withoutHeld(orders unerasedOrders) (unheld unerasedOrders) {
	for _, cut := range orders.cuts {
		if !k.mayTakeWhatIsHeld(cut) {
			unheld.cuts = append(unheld.cuts, cut)
		}
	}
	for _, order := range orders.purges {
		alone := &trust.Cluster{Purges: []trust.Purge{order}}
		if !slices.ContainsFunc(k.Known().Others, alone.PurgesWhatIsHeldBy) {
			unheld.purges = append(unheld.purges, order)
		}
	}
	return unheld
}

// eraseIfAllAreHeard lists the orders before it looks at the peers. Each new order makes the peers' earlier answers
// stop counting, so answers that still count are later than all orders in that list.
func (k *Keeper) eraseIfAllAreHeard() {
	orders := k.unerasedOrders()
	if len(orders.cuts)+len(orders.purges) > 0 && k.server.Repairer.HasAllPeersFiles() {
		k.erase(orders)
	}
}

// erase is for orders against which the server now has all holds.
func (k *Keeper) erase(orders unerasedOrders) {
	orders = k.withoutHeld(orders)
	k.server.Store.AllowErasing(orders.cuts)
	if len(orders.purges) == 0 {
		return
	}
	k.adopting.Lock()
	defer k.adopting.Unlock()
	for _, order := range orders.purges {
		k.erasablePurges[order] = true
	}
	k.server.Store.SetUnerasedPurges(k.reviewErasablePurges(k.purgesUnder(k.Cluster())))
	for _, order := range orders.purges {
		k.server.Ledger.ForgetPurged(chain.Stream{Host: order.Host, Life: order.Life}, order.FromEpoch)
	}
}

// reviewErasablePurges forgets those that are no longer in force, and returns the lives of all other purges.
// The caller holds k.adopting.
func (k *Keeper) reviewErasablePurges(inForce []trust.Purge) (unerased map[chain.Stream]bool) {
	erasable, unerased := map[trust.Purge]bool{}, map[chain.Stream]bool{}
	for _, order := range inForce {
		if k.erasablePurges[order] {
			erasable[order] = true
		} else {
			unerased[chain.Stream{Host: order.Host, Life: order.Life}] = true
		}
	}
	k.erasablePurges = erasable
	return unerased
}

// waitFor names orders that were listed before the call. It names all cuts together, and those only rise.
// So a name that is still the same stands for no cut that has come since it was given out.
func (k *Keeper) waitFor(orders unerasedOrders) (wait expiry.Wait) {
	if len(orders.cuts) > 0 {
		wait.Cuts = k.secretName(k.server.Store.Cuts().Digest[:])
	}
	var purges []byte
	for _, order := range orders.purges {
		purges = codec.U32(append(purges, order.Enrollment[:]...), order.FromEpoch)
		purges = expiry.AppendDate(purges, order.Ordered)
	}
	if len(purges) > 0 {
		wait.Purges = k.secretName(purges)
	}
	return wait
}

// secretName is the same after a restart, and only this server can work it out.
func (k *Keeper) secretName(of []byte) trust.Digest {
	mac := hmac.New(sha256.New, k.server.Key.Seed())
	mac.Write([]byte("shardwitness/2 wait\x00"))
	mac.Write(of)
	return trust.Digest(mac.Sum(nil))
}

// Wait names what the server would erase if it had a clearance.
func (k *Keeper) Wait(asker Source) (expiry.Wait, error) {
	orders, err := k.ordersToClear(asker)
	if err != nil {
		return expiry.Wait{}, err
	}
	return k.waitFor(orders), nil
}

// TakeClearance passes over a wait that is not the server's present one, so it is safe to repeat.
// A clearance is neither kept nor passed on: it names each server's wait, and is spent once that has erased.
func (k *Keeper) TakeClearance(from Source, clearance *expiry.Clearance) error {
	orders, err := k.ordersToClear(from)
	if err != nil {
		return err
	}
	if err := k.verify(from, clearance); err != nil {
		return err
	}
	if !clearance.NamesOnly(k.Known(), k.Holds()) {
		return refusef(wire.CodeInvalid, "this server lacks the authority's cluster file, or one of its sealed holds: publish those first")
	}
	own, cleared := k.waitFor(orders), clearance.Waits[k.server.Index]
	if own.Cuts != cleared.Cuts {
		orders.cuts = nil
	}
	if own.Purges != cleared.Purges {
		orders.purges = nil
	}
	k.erase(orders)
	return nil
}

func (k *Keeper) ordersToClear(asker Source) (unerasedOrders, error) {
	if err := asker.charge(price.KeptCut * budget.Work(k.server.Store.StreamCount())); err != nil {
		return unerasedOrders{}, err
	}
	k.eraseIfAllAreHeard() // or an order that has just come would seem to need a clearance
	return k.withoutHeld(k.unerasedOrders()), nil
}
