package emitter

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/host/spool"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
)

// ReceiptsFile, in a host's identity folder, proves how far its stream was
// saved. Given to a rebuild, it turns a tail that was cut off into a truncation.
const ReceiptsFile = "receipts.pem"

const (
	tidyEvery     = 5 * time.Second
	proofsPerTidy = 16 // receipts files refreshed each time, since each costs two syncs
	// A busy spool writes into the pages of the files that it has just removed. On a
	// virtual machine, pages that have long been free cost more than the write. So
	// only the newest files stay in memory, also while a server's absence keeps them all.
	filesInMemory = 4
)

// fileSize cuts the buffer into files small enough to be freed in good time.
func fileSize(buffer int64) int64 {
	return min(max(buffer/16, 4<<10), max(buffer/128, 16<<20), 64<<20)
}

// A file is one file of the spool. It is guarded by Emitter.mu.
type file struct {
	number  uint64
	size    int64
	open    bool    // more may be added
	evicted bool    // from the page cache
	items   []*item // nil where all ten servers hold the item
	unsaved int
	lacking [disperse.Servers]int
}

// fileOf returns the file that a record was just written to.
func (e *Emitter) fileOf(p spool.Place) *file {
	if n := len(e.files); n > 0 && e.files[n-1].number == p.File {
		return e.files[n-1]
	} else if n > 0 {
		e.files[n-1].open = false
		e.untidy.raise()
	}
	e.files = append(e.files, &file{number: p.File, open: true})
	return e.files[len(e.files)-1]
}

func (f *file) add(it *item, p spool.Place) {
	it.file, it.place, it.slot = f, p, len(f.items)
	f.items, f.size = append(f.items, it), max(f.size, int64(p.Offset)+int64(p.Size))
	f.unsaved++
	for i := range f.lacking {
		f.lacking[i]++
	}
}

// hold notes that a server need not be sent the item again.
func (it *item) hold(server int) {
	if it.held.Has(server) || it.file == nil {
		return
	}
	it.held = it.held.With(server)
	it.file.lacking[server]--
	if it.held == disperse.Everyone {
		it.file.items[it.slot] = nil
	}
}

func (e *Emitter) spoolBytes() (n int64) {
	for _, f := range e.files {
		n += f.size
	}
	return n
}

// tidy does the slow disk work that no entry waits for.
func (e *Emitter) tidy() {
	ticker := time.NewTicker(tidyEvery)
	defer ticker.Stop()
	version, turn := e.cluster.Load().Version, 0
	for {
		var tick bool
		select {
		case <-e.running.Done():
			e.syncCluster(version, false)
			return
		case <-e.untidy:
		case <-ticker.C:
			tick = true
		}
		if err := e.trim(tick, false); err != nil && !errors.Is(err, spool.ErrFull) {
			e.fail(fmt.Errorf("writing the spool: %w", err))
			return
		}
		e.evict()
		e.mu.Lock()
		cutOff := e.connected() < disperse.Servers
		e.mu.Unlock()
		version = e.syncCluster(version, tick && cutOff)
		for i := 0; tick && i < min(proofsPerTidy, len(e.hosts)); i++ {
			turn = (turn + 1) % len(e.hosts)
			if err := e.hosts[turn].writeProof(); err != nil {
				e.log.Warn("could not refresh the receipts file", "error", err)
			}
		}
	}
}

// trim records how far the streams are saved, and then removes the files that
// are not needed. Unless it is due, it waits until there is much to remove.
func (e *Emitter) trim(due, closing bool) error {
	e.mu.Lock()
	short := e.diskIsShort() || e.stateIsShort
	spare, size := e.spareFiles(closing || short)
	e.findPinning(size)
	if short && !closing {
		due = len(spare) > 0 // the room that is left must go to a write that frees some
	} else if len(spare) > 0 {
		due = due || len(spare) >= filesInMemory/2 || e.spoolBytes() >= e.config.Buffer-2*fileSize(e.config.Buffer)
	}
	if !due {
		e.mu.Unlock()
		return e.reserve()
	}
	var states []spool.State
	var dirty []*Host
	for _, h := range e.hosts {
		if h.dirty {
			states, dirty, h.dirty = append(states, h.state), append(dirty, h), false
		}
	}
	e.mu.Unlock()

	err := e.spool.Save(states)
	e.mu.Lock()
	if err != nil {
		for _, h := range dirty {
			h.dirty = true
		}
		spare = nil
	}
	e.files = slices.DeleteFunc(e.files, func(f *file) bool { return slices.Contains(spare, f) })
	e.mu.Unlock()
	for _, f := range spare {
		if err := e.spool.Remove(f.number); err != nil {
			return err
		}
	}
	if err != nil || closing {
		return err
	}
	return e.reserve()
}

// evict frees the memory of old files that are kept only for backfill.
func (e *Emitter) evict() {
	var numbers []uint64
	e.mu.Lock()
	for _, f := range e.files[:max(len(e.files)-filesInMemory, 0)] {
		if f.unsaved == 0 && !f.evicted {
			f.evicted, numbers = true, append(numbers, f.number)
		}
	}
	e.mu.Unlock()
	for _, number := range numbers {
		e.spool.Evict(number)
	}
}

// reserve sets aside room to record the state of every host. A full disk is no error.
func (e *Emitter) reserve() error {
	err := e.spool.Reserve(min(int64(len(e.hosts)+4)*checkpointCost, e.config.Buffer/8+checkpointCost))
	e.stateIsShort = errors.Is(err, spool.ErrFull)
	if e.stateIsShort {
		return nil
	}
	return err
}

// spareFiles chooses the files to remove, and returns the size of the rest. What
// is saved but missing on some server stays, for backfill, while there is room.
func (e *Emitter) spareFiles(all bool) (spare []*file, size int64) {
	size = e.spoolBytes()
	items := 0
	for _, f := range e.files {
		items += f.waitingForBackfill()
	}
	for _, f := range e.files {
		if f.open || f.unsaved > 0 {
			continue
		}
		diskIsCrowded := size > e.config.Buffer-3*fileSize(e.config.Buffer)
		memoryIsCrowded := items > backfillItems+len(e.hosts)*backfillItemsPerHost
		if all || f.waitingForBackfill() == 0 || diskIsCrowded || memoryIsCrowded {
			spare = append(spare, f)
			size -= f.size
			items -= f.waitingForBackfill()
		}
	}
	return spare, size
}

// waitingForBackfill returns about how many of f's items are saved, and in memory
// only because some server lacks them.
func (f *file) waitingForBackfill() int {
	return max(slices.Max(f.lacking[:])-f.unsaved, 0)
}

// findPinning holds back the hosts whose few unsaved batches keep old files, full
// of what others have saved, from being removed. Otherwise one host that the
// servers put off could make the spool grow without a bound.
func (e *Emitter) findPinning(size int64) {
	over := size > e.config.Buffer
	if !over && !e.pinned {
		return
	}
	e.pinned = over
	for _, h := range e.hosts {
		h.pinning.Store(over && len(h.unsaved) > 0 && h.unsaved[0].file != nil && !h.unsaved[0].file.open &&
			h.unsaved[0].file.number <= e.files[len(e.files)/2].number)
	}
	e.room.freed.raise()
}

// A proof is a saved batch with its seven receipts.
type proof struct {
	head   *head
	header chain.SignedHeader
	votes  []quorum.Receipt
}

// writeProof refreshes h's receipts file, if more has been saved since.
func (h *Host) writeProof() error {
	h.e.mu.Lock()
	p := h.proof
	h.proof = nil
	h.e.mu.Unlock()
	if p == nil {
		return nil
	}
	c, err := chain.ParseCheckpoint(p.head.encoded)
	if err != nil {
		return err
	}
	last := chain.LastSaved{Checkpoint: c, Header: p.header, Receipts: quorum.WithPaths(p.votes)}
	file := last.PEM()
	return durable.WriteFile(h.e.config.fs, filepath.Join(h.identity.Dir, ReceiptsFile), file)
}
