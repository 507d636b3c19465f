package outbound

import (
	"fmt"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
)

// A Check asks the caller to check a server's signature. That is slow, so it is done
// between two events, while those of other servers go on.
type Check struct {
	// Hashes has what was offered under the IDs that the server named. It is nil if
	// there is nothing to check.
	Hashes []chain.Hash
	// Unpaid says that the server has caused more checks than its offers pay for, and
	// should have to wait afterwards (R26).
	Unpaid bool
}

// Acknowledged takes the IDs and the load of an acknowledgment. If it asks for a check,
// the server's next answer has to be ReceiptsChecked, or the connection has to end.
func (o *Outbox) Acknowledged(server int, ids []uint64, load uint8, now time.Time) (Check, error) {
	r := &o.routes[server]
	c := r.connection
	err := c.takeAnswered(ids)
	if err != nil {
		return Check{}, err
	}
	o.setLoad(server, load)
	decidesSomething := slices.ContainsFunc(c.beingClosed, func(f Offer) bool { return !f.Item.finished })
	if !decidesSomething {
		// Seven others were faster. A signature that decides nothing is not worth checking.
		o.closeAsHeld(r, now)
		return Check{}, nil
	}
	check := Check{Hashes: make([]chain.Hash, len(c.beingClosed)), Unpaid: c.paidChecks == 0}
	for i := range c.beingClosed {
		check.Hashes[i] = c.beingClosed[i].hash()
	}
	c.paidChecks = max(c.paidChecks-1, 0)
	return check, nil
}

// ReceiptsChecked counts the receipts of a Check that has passed (R11).
func (o *Outbox) ReceiptsChecked(server int, checked *quorum.Checked, now time.Time) {
	r := &o.routes[server]
	for i, offer := range r.connection.beingClosed {
		if !offer.preface {
			o.countReceipt(offer.Item, checked.Receipt(i), now)
		}
	}
	o.closeAsHeld(r, now)
}

// Kept takes a server's unsigned answer to backfill. It counts towards no quorum.
func (o *Outbox) Kept(server int, ids []uint64, now time.Time) error {
	r := &o.routes[server]
	err := r.connection.takeAnswered(ids)
	if err != nil {
		return err
	}
	for _, offer := range r.connection.beingClosed {
		if offer.lane != backfill {
			return fmt.Errorf("%w: it answers a live offer without a receipt", ErrProtocol)
		}
	}
	o.closeAsHeld(r, now)
	return nil
}

// takeAnswered moves the offers that an answer names to beingClosed.
func (c *connection) takeAnswered(ids []uint64) error {
	c.liveness.heard = true
	if len(ids) == 0 {
		return fmt.Errorf("%w: it answers nothing", ErrProtocol)
	}
	c.beingClosed = c.beingClosed[:0]
	for _, id := range ids {
		offer, err := c.open.take(id)
		if err != nil {
			return err
		}
		c.beingClosed = append(c.beingClosed, offer)
	}
	return nil
}

// closeAsHeld closes the offers in beingClosed, which the server says that it has stored.
func (o *Outbox) closeAsHeld(r *route, now time.Time) {
	c := r.connection
	for i := range c.beingClosed {
		offer := &c.beingClosed[i]
		o.closeOffer(r, offer)
		offer.markHeldBy(r.server)
	}
	clear(c.beingClosed)
	c.beingClosed = c.beingClosed[:0]
	c.lastAnswer = now
	o.effects.Progressed = true
}
