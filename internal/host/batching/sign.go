package batching

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/host/outbound"
	"github.com/shardwitness/shardwitness/internal/host/spool"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// An unspooled is a checkpoint or a batch from when it is made until it is in the spool.
// Then its item goes to the Outbox, and the rest is dropped.
type unspooled struct {
	host   *Host
	item   *outbound.Item
	onDisk int64 // the room that it was promised there
	record spool.Record

	// For a batch.
	draft     *chain.Draft  // until it is signed
	signer    *chain.Signer // until it is signed
	dispersed sync.Once
	shares    *chain.Batch // from then on, unless memory is short

	// For a checkpoint: the key file without its key.
	keys identity.TreeImage
}

// checkpointItem returns the item by which a checkpoint of h is offered.
func (h *Host) checkpointItem(c *outbound.Checkpoint) *outbound.Item {
	it := &outbound.Item{Host: h.index, Checkpoint: c, Cost: checkpointCost, Made: time.Now()}
	it.Header.Fingerprint = c.Hash
	it.Header.FirstSeq = c.FirstSeq
	return it
}

func (u *unspooled) disperse() {
	u.dispersed.Do(func() { u.draft.Disperse() })
}

// sign returns once a batch, and every batch of h before it, is signed and queued for
// the spool.
//
// Dispersal is the costly part, and runs in parallel. Signing has to go in order, because
// each header names the one before. So whoever is ready first also signs what is before it.
func (h *Host) sign(batch *unspooled) {
	batch.disperse()
	h.signing.Lock()
	defer h.signing.Unlock()
	through := slices.Index(h.unsigned, batch) + 1 // zero if a later batch has seen to it
	for _, next := range h.unsigned[:through] {
		h.signNext(next)
	}
	h.unsigned = slices.Delete(h.unsigned, 0, through)
}

// signNext signs h's oldest unsigned batch. The caller holds h.signing.
func (h *Host) signNext(u *unspooled) {
	e := h.e
	u.disperse()
	signed := u.signer.Sign(u.draft)
	u.draft = nil
	u.signer = nil
	u.item.Header = signed.SignedHeader
	u.record = spool.Record{
		Stream:     h.stream(),
		Epoch:      u.item.Checkpoint.Epoch,
		Header:     signed.SignedHeader,
		Tickets:    signed.Tickets,
		Leaves:     signed.Codeword.Leaves(),
		Sources:    u.item.Sources,
		Ciphertext: signed.Codeword.Ciphertext(),

		CarriesReceipts: u.item.CarriesReceipts,
	}
	diskIsBehind := e.room.unspooled.Load() > e.room.cache/2
	if diskIsBehind {
		// The shares are two and a half times as large. They can be made again from the spool.
		u.record.Ciphertext = bytes.Clone(u.record.Ciphertext)
		signed.Return()
	} else {
		u.shares = signed
	}
	worthASync := u.item.Urgent || signed.Size >= outbound.RoundSize
	e.toWrite.put(u)
	if worthASync {
		e.hurry.raise()
	}
}
