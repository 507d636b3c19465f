package emitter

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/host/spool"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
)

// maxProofs bounds a host's unsaved batches that keep their receipts. They are
// wanted only for the receipts file, which any recent batch will do for.
const maxProofs = 16

// An item is a checkpoint or a batch on its way to the servers.
type item struct {
	host       *Host
	head       *head
	header     chain.SignedHeader // of a checkpoint: its hash as the fingerprint, and FirstSeq
	sources    []spool.Source
	made       time.Time
	cost       int64
	onDisk     int64 // the room that it was promised there
	urgent     bool
	refilledBy int64  // its host's meter when it was cut; zero for what an earlier run left
	notes      uint32 // the last epoch whose checkpoint's receipts it carries
	work       *work

	// Guarded by Emitter.mu, once the item is spooled.
	batch      *chain.Batch // nil if it is only on disk
	file       *file
	place      spool.Place
	slot       int // in file.items
	tally      quorum.Tally
	keepsVotes bool
	votes      []quorum.Receipt
	bounced    disperse.Set             // servers that have asked for its checkpoint
	held       disperse.Set             // servers that need not be sent it again
	sentOn     [disperse.Servers]uint32 // the connection on which it awaits an answer
	done       bool                     // it needs no more receipts
}

func checkpointItem(h *Host, c *head) *item {
	it := &item{host: h, head: c, made: time.Now(), cost: checkpointCost}
	it.header.Fingerprint, it.header.FirstSeq = c.hash, c.firstSeq
	return it
}

func (it *item) isCheckpoint() bool { return it.header.Index == 0 }

func (it *item) position() chain.Position {
	return chain.Position{Epoch: it.head.epoch, Index: it.header.Index}
}

// count takes a checked receipt. The caller holds e.mu.
func (e *Emitter) count(it *item, server int, v quorum.Receipt) {
	it.host.denied &^= disperse.Set(0).With(server)
	if it.done || !it.tally.Count(it.header.Fingerprint, v) {
		return
	}
	if it.keepsVotes {
		if it.votes == nil {
			it.votes = make([]quorum.Receipt, 0, disperse.Quorum)
		}
		it.votes = append(it.votes, v)
	}
	e.settle(it)
}

// settle passes on it, and whatever waited behind it, once its tally allows. A
// checkpoint comes before its batches, so none of them is reported before it.
func (e *Emitter) settle(it *item) {
	if it.done || !it.tally.Settled() {
		return
	}
	e.finish(it)
	h := it.host
	for h.released > 0 && h.unsaved[0].done {
		it = h.unsaved[0]
		h.unsaved[0], h.unsaved, h.released = nil, h.unsaved[1:], h.released-1
		if it.file != nil { // or else the state has passed it, and it was offered again for its receipts
			h.state.Advance(it.head.epoch, it.head.encoded, &it.header, it.sources)
			h.state.Noted, h.dirty = h.state.Noted || it.notes == it.head.epoch, true
			h.state.RefilledBy = cmp.Or(it.refilledBy, h.state.RefilledBy)
			if !it.tally.Saved() {
				h.state.GivenUp += uint64(it.header.Count)
			} else if it.header.Count > 0 {
				h.state.GivenUp = 0
			}
			if it.file.unsaved--; it.file.unsaved == 0 && !it.file.open {
				e.untidy.raise()
			}
		}
		e.unsaved--
		e.saved.put(it)
	}
}

// finish marks an item as needing no more receipts, and frees its shares.
func (e *Emitter) finish(it *item) {
	if it.batch != nil {
		e.cached -= it.expanded()
	}
	it.done, it.batch = true, nil
}

// report tells the hosts and the caller what is saved, in order.
func (e *Emitter) report() {
	var items []*item
	for e.saved.wait(e.running) {
		items = e.saved.take(items)
		for _, it := range items {
			it.host.report(it)
		}
		e.mu.Lock()
		e.moved = time.Now()
		for _, it := range items {
			if it.tally.Saved() {
				e.lastSave = e.moved
				if len(it.votes) > 0 && !it.isCheckpoint() {
					it.host.proof = &proof{it.head, it.header, it.votes}
				}
			}
			it.votes = nil
			e.room.refund(it)
		}
		e.mu.Unlock()
		e.retryPutOffNotes()
		e.room.freed.raise()
		e.progress.raise()
	}
}

func (h *Host) report(it *item) {
	switch {
	case !it.tally.Saved():
		if it.header.Count > 0 {
			h.givenUp.Add(uint64(it.header.Count))
			h.e.log.Error("giving up on entries whose epoch the servers have expired", "host", h.Name(), "first", it.header.FirstSeq, "count", it.header.Count)
		}
	case it.isCheckpoint():
		w := chain.Witnessed{Epoch: it.head.epoch, Checkpoint: it.head.hash, Receipts: quorum.WithPaths(it.votes)}
		h.ledger.Lock()
		h.witnessed = append(h.witnessed, w)
		h.ledger.Unlock()
		if h.cutThrough.Load() >= it.head.epoch {
			go h.cutForNotes(it.head.epoch)
		}
	default:
		h.noted, h.withheld = max(h.noted, it.notes), append(h.withheld, it)
		h.announce()
	}
}

// announce tells the caller of the saved batches whose checkpoint's receipts are
// saved too. Until then an old copy of the key file could sign a rival that
// nothing tells from the true checkpoint, and the batches would be lost in a fork
// (R21). Nearly always the epoch's first batch carries them, and nothing waits.
func (h *Host) announce() {
	n := 0
	for _, it := range h.withheld {
		if !quorum.Reportable(it.head.epoch, it.header.Count > 0, h.noted) {
			break
		}
		if n++; h.e.config.OnSaved != nil {
			h.e.config.OnSaved(Saved{h, it.header.FirstSeq, uint64(it.header.Count), it.header.Fingerprint})
		}
		if it.header.Count > 0 { // the numbers before an empty batch may have been given up
			h.savedThrough.Store(it.header.NextSeq() - 1)
		}
	}
	h.withheld = slices.Delete(h.withheld, 0, n)
	h.savedMore.raise()
}

// stop ends h alone. What it has not saved stays in the spool.
func (h *Host) stop(reason error) {
	e := h.e
	e.mu.Lock()
	if h.stopped {
		e.mu.Unlock()
		return
	}
	for _, it := range h.unsaved {
		e.finish(it)
		e.room.refund(it)
	}
	e.unsaved -= h.released
	h.stopped, h.unsaved, h.released = true, nil, 0
	e.stopped++
	all := e.stopped == len(e.hosts)
	e.mu.Unlock()
	h.end(reason)
	if all {
		e.fail(reason)
	} else {
		e.log.Error("a host has stopped", "host", h.Name(), "error", reason)
	}
	e.room.freed.raise()
	e.progress.raise()
}
