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
	Marked   bool // as in chain.Checkpoint
	Encoded  []byte

	ClusterVersion uint32 // to whose keys its key shares are wrapped
}

// CheckpointOf returns what the batches of c's epoch need of it.
func CheckpointOf(c *chain.Checkpoint) *Checkpoint {
	return &Checkpoint{Epoch: c.Epoch, Hash: c.Hash(), FirstSeq: c.FirstSeq, Marked: c.Marked, Encoded: c.Append(nil), ClusterVersion: c.ClusterVersion}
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

	serial uint64       // its place among its host's items of this run, from 0
	shares *chain.Batch // nil if they have to be made again from the spool

	settledBefore int64 // the bytes that its host had settled when it was spooled

	keepsReceipts bool
	receipts      []quorum.Receipt
	savedAt       time.Time     // zero until it is saved
	isWeak        bool          // it is only weakly stored (R52), which the Outbox treats as a save in all but what it reports
	saveTook      time.Duration // by the route that brought its first receipts
	finished      bool          // it needs no more receipts: it is saved or cut, or its host has stopped
	firstAnswer   answer        // of the two routes that it went by

	ledToCut       bool         // see Outbox.Cut
	refusedAsRival disperse.Set // by servers that the host has called directly (R7)

	// For the margin (R31).
	file      *spoolFile   // nil unless it is kept for the margin
	holders   disperse.Set // by a receipt or a word
	doubted   disperse.Set // former holders that are being asked again
	missingOn disperse.Set // servers whose word has left it out, and to which it is yet to be resent
	resentTo  disperse.Set
}

// IsCheckpoint reports whether the item is its epoch's checkpoint, and not a batch.
func (it *Item) IsCheckpoint() bool { return it.Header.Index == 0 }

// ReceiptHash returns what the item's receipts must be for (R11).
func (it *Item) ReceiptHash() chain.Hash {
	if it.IsCheckpoint() {
		return it.Checkpoint.Hash
	}
	return it.Header.ReceiptHash(it.Checkpoint.Marked)
}

// Position returns where the item stands in its host's stream.
func (it *Item) Position() chain.Position {
	return chain.Position{Epoch: it.Checkpoint.Epoch, Index: it.Header.Index}
}

// SharesSize returns the memory that all ten of a batch's shares take.
func (it *Item) SharesSize() int64 { return int64(disperse.Expanded(int(it.Header.Size))) }

// offerSize returns what the item counts for in a route's window.
func (it *Item) offerSize() int64 {
	if it.IsCheckpoint() {
		return offerOverhead + int64(len(it.Checkpoint.Encoded))
	}
	return offerOverhead + int64(it.Header.Size)
}

// shareSize returns about how many bytes it takes to resend the item to one server.
func (it *Item) shareSize() int64 { return shareOverhead + int64(it.Header.Size)/disperse.Needed }

func (it *Item) isSaved() bool { return !it.savedAt.IsZero() }

func (it *Item) wasCut() bool { return it.finished && !it.isSaved() }

func (it *Item) needsReceipts() bool { return !it.finished }

func isFinished(it *Item) bool { return it.finished }
