package sender

import (
	"context"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/host/outbound"
	"github.com/shardwitness/shardwitness/internal/host/spool"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// writeOffers writes what the Outbox has for the server, until the connection ends.
func (c *connection) writeOffers(ctx context.Context) error {
	var round outbound.Round
	var message wire.OfferShare // used again for every share
	timer := time.NewTimer(0)
	defer timer.Stop()
	for ctx.Err() == nil {
		now := time.Now()
		c.sender.Do(func(o *outbound.Outbox) { round = o.NextOffers(c.server, round.Offers, now) })
		if round.Ping {
			err := c.wire.Send(&wire.Ping{})
			if err != nil {
				return err
			}
		}
		if len(round.Offers) > 0 {
			err := c.writeRound(round.Offers, &message, now)
			if err != nil {
				return err
			}
			continue
		}
		if !round.AskAgainAt.IsZero() {
			timer.Reset(round.AskAgainAt.Sub(now))
		}
		select {
		case <-c.sender.wake[c.server]:
		case <-timer.C:
		case <-ctx.Done():
		}
	}
	return nil
}

// writeRound sends the offers that were chosen at the time began, and clears them.
func (c *connection) writeRound(offers []outbound.Offer, message *wire.OfferShare, began time.Time) error {
	scratch := c.sender.scratches.Get().(*scratch)
	defer c.sender.scratches.Put(scratch)
	for i := range offers {
		err := c.queueOffer(&offers[i], message, scratch)
		if err != nil {
			return err
		}
	}
	if offers[0].Priority() == wire.Backfill {
		now := time.Now()
		c.sender.Do(func(o *outbound.Outbox) { o.BackfillWritten(c.server, now.Sub(began), now) })
	}
	// A server that reads nothing makes the flush wait. It must keep no shares in memory by that.
	clear(offers)
	message.Share.Data = nil
	return c.wire.Flush()
}

func (c *connection) queueOffer(offer *outbound.Offer, message *wire.OfferShare, scratch *scratch) error {
	head := wire.Offer{ID: offer.ID, Priority: offer.Priority()}
	if offer.IsCheckpoint() {
		return c.wire.Queue(&wire.LegacyCheckpoint{Offer: head, Checkpoint: offer.Item.Checkpoint.Encoded})
	}
	shares := offer.Shares
	if shares == nil {
		var err error
		shares, err = c.sender.readBack(offer.Item, scratch)
		if err != nil {
			c.withdraw(offer, err)
			return nil
		}
	}
	message.Set(head, shares, c.server)
	return c.wire.Queue(message)
}

// withdraw gives up on an offer whose batch cannot be read back. If the batch is saved,
// its file may simply have been removed. If it is not, its host cannot go on.
func (c *connection) withdraw(offer *outbound.Offer, cause error) {
	var awaited bool
	c.sender.Do(func(o *outbound.Outbox) {
		awaited = o.IsAwaited(offer.Item)
		o.Withdrawn(c.server, offer.ID)
	})
	if awaited {
		c.sender.config.Hosts.Unreadable(offer.Item, cause)
	}
}

// scratch is the memory in which one round's batches are read back, one by one.
type scratch struct {
	record []byte
	shares []byte
}

// readBack makes a spooled batch's shares again. They are good until the scratch is next used.
func (s *Sender) readBack(it *outbound.Item, scratch *scratch) (*chain.Batch, error) {
	scratch.record = slices.Grow(scratch.record, int(it.Place.Size))
	scratch.shares = slices.Grow(scratch.shares, int(it.SharesSize()))
	record, err := s.config.Hosts.ReadSpool(scratch.record, it.Place)
	if err != nil {
		return nil, err
	}
	if record.Header.Fingerprint != it.Header.Fingerprint {
		return nil, spool.ErrDamaged
	}
	codeword := disperse.Restore(scratch.shares, record.Ciphertext, &record.Leaves)
	return &chain.Batch{SignedHeader: record.Header, Tickets: record.Tickets, Codeword: codeword}, nil
}
