package sim

import (
	"fmt"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// The record is the simulator's own knowledge of every checkpoint and batch that
// anyone has signed. It asks no server: what a host wrote it reads from the
// host's spool, and what a server holds it looks for on the server's disk.
type record struct {
	items  []*item // in the order in which they became known
	byHash map[chain.Hash]*item
	saved  []*item // those that an emitter has reported as saved, in that order

	byReceiptHash map[chain.Hash]*item
}

func newRecord() record {
	return record{byHash: map[chain.Hash]*item{}, byReceiptHash: map[chain.Hash]*item{}}
}

// An item is a checkpoint or a batch.
type item struct {
	stream     *stream
	hash       chain.Hash
	checkpoint *chain.Checkpoint // its own, or that of its epoch
	opening    *item             // the checkpoint's item; for a checkpoint, itself
	header     chain.Header      // zero for a checkpoint
	signature  trust.Signature   // of that header
	// parts has bytes that each server must keep, and that occur nowhere else: its
	// share of a batch, or its wrapped key share of a checkpoint.
	parts   [disperse.Servers][]byte
	written time.Time
	flaw    string // why no honest server may take it, if a thief has made it so

	// isSignedForByHonest says that some server has given a receipt for it while it did not lie.
	isSignedForByHonest bool
	// securedBy has those servers. Their receipts never lapse (R41).
	securedBy disperse.Set

	receipts [disperse.Servers]time.Time // when each server's first was seen
	quorumAt time.Time                   // when the seventh was
	savedAt  time.Time                   // when an emitter reported it

	checkedByHost disperse.Set // the servers whose receipts an emitter has checked
	// lapsed has the servers that have lost it since they last signed for it, and are no longer faults.
	lapsed disperse.Set
}

func (it *item) isCheckpoint() bool { return it.opening == it }

func (it *item) String() string {
	if it.isCheckpoint() {
		return fmt.Sprintf("checkpoint %d of %s (%x, from entry %d)", it.checkpoint.Epoch, it.stream.name, it.hash[:3], it.checkpoint.FirstSeq)
	}
	return fmt.Sprintf("batch %d.%d of %s (%x, %d entries from %d)", it.checkpoint.Epoch, it.header.Index, it.stream.name, it.hash[:3], it.header.Count, it.header.FirstSeq)
}

// hasReceiptFrom reports whether anyone has seen a receipt of n's for it.
func (it *item) hasReceiptFrom(n *node) bool { return !it.receipts[n.index].IsZero() }

// isOwedBy reports whether n has given a receipt for it that has not lapsed.
func (it *item) isOwedBy(n *node) bool { return it.hasReceiptFrom(n) && !it.lapsed.Has(n.index) }

// isRivalOf reports whether two items cannot be in one stream (R9). It is written
// apart from the product's own test, which it is there to check.
func (it *item) isRivalOf(other *item) bool {
	if it.stream != other.stream || it == other {
		return false
	}
	isOfSameEpoch := it.checkpoint.Epoch == other.checkpoint.Epoch
	if isOfSameEpoch && (it.opening != other.opening || it.header.Index == other.header.Index) {
		return true
	}
	return it.runsInto(other) || other.runsInto(it)
}

// runsInto reports whether it has used sequence numbers at which a later item starts, however
// far apart the two are.
func (it *item) runsInto(later *item) bool {
	return it.position().Compare(later.position()) < 0 && it.nextSeq() > later.firstSeq()
}

func (it *item) position() chain.Position {
	return chain.Position{Epoch: it.checkpoint.Epoch, Index: it.header.Index}
}

func (it *item) firstSeq() uint64 { return max(it.checkpoint.FirstSeq, it.header.FirstSeq) }

func (it *item) nextSeq() uint64 { return max(it.checkpoint.FirstSeq, it.header.NextSeq()) }

// addCheckpoint returns the item for c, which is new unless c is known.
func (r *record) addCheckpoint(s *stream, c *chain.Checkpoint) *item {
	hash := c.Hash()
	if known := r.byHash[hash]; known != nil {
		return known
	}
	it := &item{stream: s, hash: hash, checkpoint: c}
	it.opening = it
	r.byReceiptHash[hash] = it
	for server := range it.parts {
		it.parts[server] = c.KeyShares[server].Ciphertext[:]
	}
	return r.add(it)
}

// addBatch returns a new item for a batch whose checkpoint is known.
func (r *record) addBatch(header *chain.SignedHeader, shares *disperse.Codeword) *item {
	opening := r.byHash[header.Checkpoint]
	it := &item{stream: opening.stream, hash: header.Fingerprint, checkpoint: opening.checkpoint, opening: opening, header: header.Header}
	it.signature = header.Signature
	r.byReceiptHash[header.ReceiptHash(opening.checkpoint.Marked)] = it
	for server := range it.parts {
		it.parts[server] = shares.Share(server)
	}
	return r.add(it)
}

func (r *record) add(it *item) *item {
	it.written = time.Now()
	r.items, r.byHash[it.hash] = append(r.items, it), it
	return it
}

// hasSynced reports whether n's part of an item, and of its checkpoint, would be
// on n's disk after any power cut.
func (n *node) hasSynced(it *item) bool {
	return n.disk.HasSynced(it.parts[n.index]) && n.disk.HasSynced(it.opening.parts[n.index])
}

// A stream is one life of one host, whoever writes it.
type stream struct {
	name string
	dir  string // of its identity, on its emitter's disk
	id   chain.Stream

	written      map[uint64][]string // by sequence number; a crash or a clone can make several
	saved        map[uint64]string
	savedThrough uint64

	// stolen says that a thief or a clone has had the host's keys. By then the
	// entries up to safeThrough were saved, and nothing may ever displace those (P4).
	stolen      bool
	safeThrough uint64

	crashes []*crash // that its emitters have found at their starts

	crashed     bool // an emitter of it ended without a clean stop
	clockJumped bool // its sealed times may be wrong

	cuts      []*signedCut
	published uint32 // the epoch of the highest cut that seven servers have taken
}

// lastWritten returns the highest sequence number that the host or a clone has used.
func (s *stream) lastWritten() (seq uint64) {
	for len(s.written[seq+1]) > 0 {
		seq++
	}
	return seq
}
