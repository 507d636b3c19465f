package batching

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/host/outbound"
	"github.com/shardwitness/shardwitness/internal/host/spool"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// runTidier does the slow disk work that no entry waits for.
func (e *Emitter) runTidier() {
	// Emitters that start together on one disk should not all write their files at one moment.
	ticker := time.NewTicker(tidyEvery + rand.N(tidyEvery))
	defer ticker.Stop()
	lastRefreshed := 0
	watch := identity.ClusterWatch{Disk: e.config.Machine.Disk(), Name: e.config.ClusterFile, Log: e.log}
	for {
		isTick := false
		select {
		case <-e.running.Done():
			e.keepCluster()
			return
		case <-e.untidy:
		case <-ticker.C:
			isTick = true
			ticker.Reset(tidyEvery)
		}
		err := unlessFull(e.trim(isTick))
		if err != nil {
			e.fail(fmt.Errorf("writing the spool: %w", err))
			return
		}
		e.evict()
		if isTick && e.sender.ConnectedServers() < disperse.Servers {
			// The servers may have moved or have new keys, and then none can show the new file.
			// Relays may not want to.
			watch.Reread(*e.known.Load(), e.adopt)
		}
		e.keepCluster()
		if isTick {
			lastRefreshed = e.refreshReceiptsFiles(lastRefreshed)
		}
	}
}

// refreshReceiptsFiles does so for a few hosts after the given one, and returns the last.
func (e *Emitter) refreshReceiptsFiles(host int) int {
	for range min(receiptsFilesPerTidy, len(e.hosts)) {
		host = (host + 1) % len(e.hosts)
		err := e.hosts[host].writeReceiptsFile()
		if err != nil {
			e.log.Warn("could not refresh the receipts file", "error", err)
		}
	}
	return host
}

func unlessFull(err error) error {
	if errors.Is(err, spool.ErrFull) {
		return nil
	}
	return err
}

// trim removes the files that are not needed. That costs a sync, so between ticks it
// waits until there is much to remove.
func (e *Emitter) trim(isTick bool) error {
	diskIsShort := e.diskIsShort() || e.stateIsShort
	spare, spoolSize := e.findSpareFiles(diskIsShort)
	due := isTick
	if diskIsShort {
		due = len(spare) > 0 // the room that is left must go to a write that frees some
	} else if len(spare) > 0 {
		nearlyFull := spoolSize >= e.config.Buffer-2*fileSize(e.config.Buffer)
		due = isTick || nearlyFull || len(spare) >= filesInMemory/2
	}
	if due {
		err := e.removeFiles(spare)
		if err != nil {
			return err
		}
	}
	return e.reserveForStates()
}

// findSpareFiles returns the files that may be removed, and the size of all files.
func (e *Emitter) findSpareFiles(keepNone bool) (spare []*spoolFile, spoolSize int64) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.sender.Do(func(o *outbound.Outbox) {
		for _, f := range e.files {
			f.awaitingBackfill = o.AwaitingBackfill(f.number)
		}
	})
	e.markNeededCheckpoints()
	spare = spareFiles(e.files, e.config.Buffer, len(e.hosts), keepNone)
	spoolSize = totalSize(e.files)
	e.findPinning(spoolSize - totalSize(spare))
	return spare, spoolSize
}

// removeFiles records how far the streams are saved, and only then removes files. A crash
// between the two leaves records that the next start skips. In the other order it could
// leave a host without its last sequence number.
func (e *Emitter) removeFiles(spare []*spoolFile) error {
	err := e.saveStates()
	if err != nil {
		return err
	}
	for _, f := range spare {
		e.sender.Do(func(o *outbound.Outbox) { o.FileRemoved(f.number) })
		err := e.spool.Remove(f.number)
		if err != nil {
			return err
		}
		e.mu.Lock()
		e.files = slices.DeleteFunc(e.files, func(other *spoolFile) bool { return other == f })
		e.mu.Unlock()
	}
	return nil
}

// saveStates writes the states that have changed.
func (e *Emitter) saveStates() error {
	var changed []*Host
	var states []spool.State
	e.mu.Lock()
	for _, h := range e.hosts {
		if h.stateChanged {
			h.stateChanged = false
			changed = append(changed, h)
			states = append(states, h.state)
		}
	}
	e.sender.Do(func(o *outbound.Outbox) {
		for i, h := range changed {
			state := &states[i]
			state.SetUnconfirmed(o.UnconfirmedBelow(h.index, state.FirstRecentEpoch()))
		}
	})
	e.mu.Unlock()

	err := e.spool.Save(states)
	if err != nil {
		e.mu.Lock()
		for _, h := range changed {
			h.stateChanged = true
		}
		e.mu.Unlock()
	}
	return err
}

// reserveForStates sets aside room to record the state of every host. Without it a full
// disk could never be freed, since no file is removed before that. A full disk is no error.
func (e *Emitter) reserveForStates() error {
	forEveryHost := int64(len(e.hosts)+4) * checkpointCost
	err := e.spool.Reserve(min(forEveryHost, e.config.Buffer/8+checkpointCost) + e.expectedPositions.Load())
	e.stateIsShort = errors.Is(err, spool.ErrFull)
	return unlessFull(err)
}

// ExpectPositions sets room aside in the state for so many bytes of positions, beyond those that it has.
// It is for an input that can add many during an outage, in which the log may take all the rest of the disk.
func (h *Host) ExpectPositions(size int64) {
	h.e.expectedPositions.Add(size)
	h.e.untidy.raise()
}

// evict frees the memory of old files that are kept only for backfill.
func (e *Emitter) evict() {
	var numbers []uint64
	e.mu.Lock()
	old := e.files[:max(len(e.files)-filesInMemory, 0)]
	for _, f := range old {
		isRecent := time.Since(f.begun) < inMemoryFor
		if f.unsettled == 0 && !f.evicted && !isRecent {
			f.evicted = true
			numbers = append(numbers, f.number)
		}
	}
	e.mu.Unlock()
	for _, number := range numbers {
		e.spool.Evict(number)
	}
}

// findPinning holds back the hosts whose few unsaved batches keep old files, full of
// what others have saved, from being removed. Otherwise one host that the servers put
// off could make the spool grow without a bound. The caller holds e.mu.
func (e *Emitter) findPinning(keptSize int64) {
	isOver := keptSize > e.config.Buffer
	if !isOver && !e.pinned {
		return
	}
	e.pinned = isOver
	e.sender.Do(func(o *outbound.Outbox) {
		for _, h := range e.hosts {
			oldest := o.Oldest(h.index)
			if len(h.unpassed) > 0 {
				oldest = h.unpassed[0].Item
			}
			h.pinning.Store(isOver && e.isInAnOldFile(oldest))
		}
	})
	e.room.freed.raise()
}

// isInAnOldFile reports whether an item that no state has passed, which may be nil, is in
// the older half of the spool. The caller holds e.mu.
func (e *Emitter) isInAnOldFile(it *outbound.Item) bool {
	if it == nil || !it.InSpool {
		return false
	}
	middle := e.files[len(e.files)/2]
	return it.Place.File <= middle.number && !e.file(it.Place.File).open
}
