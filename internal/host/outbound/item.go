package outbound

import (
	"time"

	"github.com/shardwitness/shardwitness/internal/host/spool"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
)

// A Checkpoint is an epoch's checkpoint, as far as its batches need it.
type Checkpoint struct {
	Epoch    uint32
	Hash     chain.Hash
	FirstSeq uint64
	Encoded  []byte
}

// An Item is a checkpoint or a batch on its way to the servers.
//
// Nobody changes the exported fields once the Outbox has the item, so any goroutine
// may read them. The others belong to the Outbox.
type Item struct {
	Host       int // an index into the emitter's hosts
	Checkpoint *Checkpoint
	// Header is the batch's. That of a checkpoint has only its hash as the
	// fingerprint, and FirstSeq.
	Header chain.SignedHeader
	Urgent bool  // someone is waiting: the servers should commit it at once
	Cost   int64 // what it takes of the emitter's buffer
	Made   time.Time

	// InSpool is false only for a checkpoint that an earlier run saved, and that is
	// offered again because its receipts died with that run.
	InSpool bool
	Place   spool.Place

	// What the host records once the item is settled. The Outbox only carries these.
	Sources         []spool.Source
	RefilledBy      int64  // the host's meter when the batch was cut; zero if an earlier run cut it
	CarriesReceipts uint32 // the last epoch whose checkpoint's receipts are sealed in it

	shares *chain.Batch // nil if they have to be made again from the spool
	file   *spoolFile   // nil unless InSpool
	slot   int          // in file.items

	tally         quorum.Tally
	keepsReceipts bool
	receipts      []quorum.Receipt
	finished      bool // it needs no more receipts: it is settled, or its host has stopped

	holders          disperse.Set             // see markHeldBy
	lackedCheckpoint disperse.Set             // servers that have refused it for want of its checkpoint
	openOn           [disperse.Servers]uint32 // for each server, the connection on which it awaits an answer
}

// IsCheckpoint reports whether the item is its epoch's checkpoint, and not a batch.
func (it *Item) IsCheckpoint() bool { return it.Header.Index == 0 }

// Position returns where the item stands in its host's stream.
func (it *Item) Position() chain.Position {
	return chain.Position{Epoch: it.Checkpoint.Epoch, Index: it.Header.Index}
}

// SharesSize returns the memory that all ten of a batch's shares take.
func (it *Item) SharesSize() int64 { return int64(disperse.Expanded(int(it.Header.Size))) }

// offerSize returns about how many bytes it takes to offer the item to one server.
func (it *Item) offerSize() int {
	if it.IsCheckpoint() {
		return len(it.Checkpoint.Encoded)
	}
	return offerOverhead + int(it.Header.Size)/disperse.Needed
}

// markHeldBy notes that a server need not be sent the item again. Once that is so of
// all ten, the Outbox forgets the item.
//
// The server's bare word is enough, because it comes over that server's own
// connection, counts towards no quorum, and can deprive only the one who gives it.
func (it *Item) markHeldBy(server int) {
	if it.holders.Has(server) {
		return
	}
	it.holders = it.holders.With(server)
	if it.file == nil {
		return
	}
	it.file.lacking[server]--
	if it.holders == disperse.Everyone {
		it.file.items[it.slot] = nil
	}
}

func isFinished(it *Item) bool { return it.finished }
