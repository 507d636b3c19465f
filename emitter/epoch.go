package emitter

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/host/spool"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// maxPrepared bounds the epochs that are prepared ahead. One is enough unless
// they turn faster than a core can prepare them.
const maxPrepared = 4

// turnSpacing spreads out the turns that were put off, which would otherwise all
// come in the second after room is back, ahead of the entries.
const turnSpacing = 2 * time.Millisecond

// An epoch is the open epoch of a host.
type epoch struct {
	*chain.Epoch
	head *head
	ends time.Time
}

// A head is an epoch's checkpoint, as its batches need it.
type head struct {
	epoch    uint32
	hash     chain.Hash
	firstSeq uint64
	encoded  []byte
}

type prepared struct {
	epoch *chain.Epoch
	err   error
}

func (p prepared) erase() {
	p.epoch.Sealer.Erase()
	p.epoch.Signer.Erase()
}

// work is what an item needs only until it is spooled.
type work struct {
	draft     *chain.Draft
	signer    *chain.Signer
	dispersed sync.Once

	record spool.Record

	keys identity.TreeImage // for a checkpoint: the key file without its key
}

func (w *work) disperse() { w.dispersed.Do(func() { w.draft.Disperse() }) }

// turnIfDue runs on the epoch's timer, so that silence is sealed too.
func (h *Host) turnIfDue() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.writable() != nil {
		return
	}
	now := h.e.config.Now()
	if !h.mustTurn(now) {
		h.turning.Reset(min(max(h.epoch.ends.Sub(now), time.Second), EpochLength))
	} else if !h.turn(now) {
		h.turning.Reset(time.Second + rand.N(min(time.Duration(len(h.e.hosts))*turnSpacing, EpochLength)))
	}
}

// turn ends the epoch, unless it is empty and room is short or many other hosts are
// waiting: an idle host in a long outage then keeps one long epoch. So does
// one whose disk is full, but it takes no entry meanwhile.
func (h *Host) turn(now time.Time) bool {
	if h.epoch.Sealer.NextSeq() == h.epoch.head.firstSeq && (!h.e.room.ample(h) || h.e.room.opening.Load() > mostOpening) {
		return false
	}
	if !h.promiseRoom(0, chain.Turn) {
		return false
	}
	h.cut(now, chain.Turn, false)
	return true
}

// cut ends the open batch, and leaves dispersal and signing to another goroutine.
func (h *Host) cut(now time.Time, end chain.End, urgent bool) {
	if it := h.cutOnly(now, end, urgent); it != nil {
		go h.sign(it)
	}
}

// cutOnly ends the open batch, and the epoch if need be. It returns the batch
// if that is still to be signed. The caller holds h.mu, and has had the room
// promised that it takes to end the batch in this way.
func (h *Host) cutOnly(now time.Time, end chain.End, urgent bool) *item {
	ep := h.epoch
	if end == chain.More && ep.Sealer.LastBatch() {
		end = chain.Turn
	}
	// After a freeze the batch says that the emitter stopped, although an epoch follows at once.
	sealedEnd, sealedAt := end, now
	frozen := h.unsealedFreeze(now)
	if frozen != nil && (end != chain.More || h.promiseRoom(0, chain.Turn)) {
		sealedEnd, sealedAt = chain.Stop, h.sealFreeze(frozen)
		if end == chain.More {
			end = chain.Turn
		}
	}
	h.sealedAt = now
	if ep.Sealer.Pending() > 0 {
		h.cutThrough.Store(ep.head.epoch) // first, so that receipts which come too late for this batch find it set
	}
	h.loadNotes()
	open := h.open
	notes := chain.Notes{Refused: open.refused, Witnessed: open.witnessed, Sources: open.sourceNotes}
	draft := ep.Sealer.Cut(sealedAt.UnixMicro(), notes, sealedEnd)
	h.open = openBatch{}
	h.e.wipeDeadKeys()

	it := &item{host: h, head: ep.head, made: time.Now(), urgent: urgent, sources: open.sources,
		cost: int64(draft.Header.Size) + batchCost + sourcesCost(open.sources), work: &work{draft: draft, signer: &ep.Signer}}
	h.spend(int64(draft.Header.Size)+trust.BatchOverhead-open.reserved, now)
	it.refilledBy = h.meter.refilledBy()
	it.onDisk = open.onDisk
	if end == chain.Turn {
		it.onDisk -= checkpointRoom // that part goes with the next checkpoint
	}
	if n := len(notes.Witnessed); n > 0 {
		it.notes = notes.Witnessed[n-1].Epoch
	}
	h.e.room.charge(h, it.cost-open.reserved)
	h.signing.Lock()
	h.unsigned = append(h.unsigned, it)
	h.signing.Unlock()
	if end == chain.More {
		return it
	}
	h.sign(it) // the next checkpoint names its fingerprint
	h.epoch = nil
	if end == chain.Turn {
		tip := chain.Tip{Checkpoint: ep.head.hash, Batch: it.header.Fingerprint, NextSeq: it.header.NextSeq()}
		if err := h.begin(tip, now, EpochLength); err != nil {
			h.stop(err)
		}
	}
	return nil
}

func sourcesCost(sources []spool.Source) (n int64) {
	for _, s := range sources {
		n += 2 * int64(len(s.Name)+len(s.Position))
	}
	return n
}

// sign returns once it, and every batch before it, is signed and queued for the
// spool. Batches are dispersed in parallel, but signed in order.
func (h *Host) sign(it *item) {
	h.signing.Lock()
	if slices.Contains(h.unsigned, it) {
		w := it.work
		h.signing.Unlock()
		w.disperse()
		h.signing.Lock()
	}
	defer h.signing.Unlock()
	n := slices.Index(h.unsigned, it) + 1
	for _, next := range h.unsigned[:n] {
		w := next.work
		w.disperse()
		next.batch = w.signer.Sign(w.draft)
		b, r := next.batch, &w.record
		next.header, w.draft, w.signer = b.SignedHeader, nil, nil
		*r = spool.Record{Stream: h.stream(), Epoch: next.head.epoch, Header: b.SignedHeader, Tickets: b.Tickets,
			Leaves: b.Codeword.Leaves(), Sources: next.sources, Ciphertext: b.Codeword.Ciphertext()}
		if h.e.room.unspooled.Load() > h.e.room.cache/2 {
			next.batch, r.Ciphertext = nil, bytes.Clone(r.Ciphertext) // behind a slow disk, only what it needs
		}
		if h.e.unwritten.put(next); next.urgent || next.header.Size >= roundSize {
			h.e.hurry.raise()
		}
	}
	h.unsigned = slices.Delete(h.unsigned, 0, n)
}

// begin opens the next epoch. Entries may be tagged into it at once: only
// sending has to wait until its checkpoint's key is gone from the disk (R6).
func (h *Host) begin(tip chain.Tip, now time.Time, length time.Duration) error {
	p := h.takePrepared()
	if p.err == nil {
		p.err = p.epoch.Begin(h.tree, tip, now.UnixMicro())
	}
	if p.err != nil {
		p.erase()
		return p.err
	}
	h.sealedAt = now
	c := p.epoch.Checkpoint
	h.epoch = &epoch{p.epoch, &head{c.Epoch, p.epoch.Signer.Prev, c.FirstSeq, c.Append(nil)}, now.Add(length)}
	it := checkpointItem(h, h.epoch.head)
	it.work = &work{record: spool.Record{Stream: h.stream(), Epoch: c.Epoch, Checkpoint: it.head.encoded}, keys: identity.ImageOf(h.tree)}
	it.onDisk = checkpointRoom
	h.spend(trust.CheckpointCost, now)
	h.e.room.chargeCheckpoint(h)
	h.e.unwritten.put(it)
	h.turning.Reset(length)
	h.e.wipeDeadKeys()
	return nil
}

// takePrepared returns the keys of the next epoch, and starts on the one after.
func (h *Host) takePrepared() prepared {
	depth := max(len(h.next), 1)
	if len(h.next) > 0 && len(h.next[0]) == 0 {
		depth = min(depth+1, maxPrepared)
	}
	h.prepare(depth + 1)
	p := <-h.next[0]
	h.next = slices.Delete(h.next, 0, 1)
	if p.epoch.Checkpoint.ClusterVersion != h.e.cluster.Load().Version {
		p.erase()
		h.dropPrepared()
		return h.takePrepared()
	}
	return p
}

// prepare sees to it that the next n epochs are prepared, or being prepared.
func (h *Host) prepare(n int) {
	for len(h.next) < n {
		ready, number := make(chan prepared, 1), h.tree.Next()+uint32(len(h.next))
		h.next = append(h.next, ready)
		go func() {
			ep, err := chain.PrepareEpoch(h.e.cluster.Load(), h.identity.Enrollment, number)
			ready <- prepared{ep, err}
		}()
	}
}

func (h *Host) dropPrepared() {
	for _, ready := range h.next {
		(<-ready).erase()
	}
	h.next = nil
}
