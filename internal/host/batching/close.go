package batching

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/host/outbound"
	"github.com/shardwitness/shardwitness/internal/host/spool"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/seal"
)

// Close stops every stream cleanly, waits until all is saved, and writes each host's
// receipts file. Of several errors it returns the gravest.
func (e *Emitter) Close(ctx context.Context) error {
	e.closeOnce.Do(func() {
		unsavedErr := e.drain(ctx)
		diskErr := e.shutDown()
		e.closeErr = cmp.Or(e.lost(), e.Err(), diskErr, unsavedErr)
		for _, h := range e.hosts {
			h.end(ErrClosed) // a host that has stopped keeps its own reason
			if h.Err() != ErrClosed {
				e.closeErr = cmp.Or(e.closeErr, h.Err())
			}
		}
	})
	return e.closeErr
}

// Abandon ends e without closing its streams or tidying its spool, as a crash does.
func (e *Emitter) Abandon() {
	e.closeOnce.Do(func() {
		e.recovered = false
		e.shutDown()
	})
}

// lost accounts for entries that were taken and never reached the spool. They count as refused from now on,
// so that all which a closed emitter calls accepted is in the spool. No other goroutine runs any longer.
func (e *Emitter) lost() error {
	var entries uint64
	for _, h := range e.hosts {
		unspooled := h.accepted.Swap(h.spooledEntries) - h.spooledEntries
		h.refused.Add(unspooled)
		entries += unspooled
	}
	if entries > 0 {
		return &LostError{Entries: entries, failure: e.Err()}
	}
	return nil
}

// drain stops the streams, and waits until all is saved.
//
// A stop is dated when its host stopped taking entries, however long the servers take, or an
// intruder who cuts them off could hide that time (R25). So a stop cannot carry receipts that
// come much later: a batch that claims to be older than its receipts shows a wrong clock.
// If the spool waits for such receipts (R11), one more epoch carries them, as the next run's would.
func (e *Emitter) drain(ctx context.Context) error {
	err := e.stopStreams(ctx, e.hosts, (*Host).refuseMore)
	if err == nil {
		err = e.stopStreams(ctx, e.hostsThatOweReceipts(), (*Host).reopenForReceipts)
	}
	if err != nil {
		return fmt.Errorf("%w (%w)", ErrUnsaved, err)
	}
	e.awaitStragglers(ctx)
	return nil
}

// stopStreams has each of the hosts date its stop, cuts their closing batches, and waits
// until all is saved.
func (e *Emitter) stopStreams(ctx context.Context, hosts []*Host, dateStop func(*Host)) error {
	e.receiptsLateAfter.Store(int64(e.uptime() + stopWaitsForReceipts))
	shareOut(hosts, runtime.GOMAXPROCS(0), dateStop)
	e.room.freed.raise()

	// The closing batch is the last that can carry its checkpoint's receipts, so those are
	// waited for first. If they do not come, the stream is closed in the spool all the same.
	briefly, cancel := context.WithTimeout(ctx, stopWaitsForReceipts)
	defer cancel()
	e.await(briefly, e.forAll((*Host).allSaved))

	// The closing batches overdraw the disk's room, so the entries have to have used theirs.
	err := e.awaitSpooled(ctx)
	if err != nil {
		return err
	}
	shareOut(hosts, runtime.GOMAXPROCS(0), (*Host).stopStream)
	err = e.awaitSpooled(ctx)
	if err != nil {
		return err
	}
	return e.await(ctx, e.forAll((*Host).allSaved))
}

// receiptsAreLate reports whether receipts that come now are too late for a stop that is under way.
func (e *Emitter) receiptsAreLate() bool {
	lateAfter := time.Duration(e.receiptsLateAfter.Load())
	return lateAfter != 0 && e.uptime() > lateAfter
}

// hostsThatOweReceipts returns those with saved items that still wait for a
// checkpoint's receipts to be saved.
func (e *Emitter) hostsThatOweReceipts() (owing []*Host) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, h := range e.hosts {
		if !h.stopped && len(h.unpassed) > 0 {
			owing = append(owing, h)
		}
	}
	return owing
}

// awaitSpooled waits until all that was cut is in the spool. It does so whatever
// ctx says, unless the disk is full, and whatever has failed, unless that is the writer.
func (e *Emitter) awaitSpooled(ctx context.Context) error {
	allSpooled := func() bool { return e.room.unspooled.Load() == 0 }
	err := e.awaitUnless(context.Background(), e.writing, func() bool { return allSpooled() || e.room.diskFull.Load() })
	if err != nil {
		return err
	}
	err = e.awaitUnless(ctx, e.writing, allSpooled)
	if err != nil {
		return spool.ErrFull
	}
	return nil
}

// awaitStragglers gives every server that is up the chance to get everything (R31). Repair
// would bring it too, but seconds later, and the margin is thin until then.
func (e *Emitter) awaitStragglers(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, stragglerWait)
	defer cancel()
	e.sender.Do(func(o *outbound.Outbox) { o.Closing(time.Now()) })
	e.await(ctx, func() (isLevel bool) {
		e.sender.Do(func(o *outbound.Outbox) { isLevel = o.IsLevel() })
		return isLevel
	})
}

func (h *Host) allSaved() bool { return h.unsavedBytes.Load() == 0 }

// refuseMore ends appending, and dates the stop. The stop gets a batch of its own, so
// that even a short stream has something proven after its entries.
func (h *Host) refuseMore() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.closed {
		return
	}
	h.spoolSilences()
	now := h.e.config.Now()
	if h.epoch != nil && h.epoch.sealer().Pending() > 0 {
		h.cut(now, chain.More, true)
	} else {
		h.proveLastMoments(now)
	}
	h.stoppedAt, h.stopUptime = now, h.e.uptime()
	if frozen := h.unsealedFreeze(now); frozen != nil {
		h.stoppedAt = h.sealFreeze(frozen)
	}
	h.closed = true
}

// reopenForReceipts opens an epoch after h's stop, and dates the stop of that one. It
// takes no entries, only the receipts that came too late for the first stop.
func (h *Host) reopenForReceipts() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.handover.Lock()
	h.witnessed = append(h.witnessed, h.lateReceipts...)
	h.lateReceipts = nil
	h.handover.Unlock()

	h.sealedFreezes = h.e.freezesSoFar() // the first stop covers them
	h.stoppedAt, h.stopUptime = h.e.config.Now(), h.e.uptime()
	if h.startIsPutOff.Load() {
		h.startLate(h.stoppedAt)
		return
	}
	h.e.disk.overdraw(checkpointRoom)
	err := h.beginEpoch(h.lastClose, h.stoppedAt, EpochLength)
	if err != nil {
		h.stop(err)
	}
}

// stopStream cuts the batch that says that the emitter is stopping. Notes that it
// cannot carry go into others before it.
func (h *Host) stopStream() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.stopping = true
	h.queueAllNotes()
	for h.epoch != nil {
		end := chain.More
		if h.notesFitTheStop() {
			end = chain.Stop
		}
		h.promiseRoom(0, end)
		h.cut(h.e.config.Now(), end, true)
	}
}

// shutDown ends the goroutines, puts the disk in order, erases every key and
// lets go of the folders. It also undoes an Open that failed.
func (e *Emitter) shutDown() (err error) {
	e.stop()
	e.stopWriting()
	e.tasks.Wait()
	for _, h := range e.hosts {
		h.eraseAll()
	}
	wipeKeys(e.toWrite.take(nil))
	if e.recovered {
		err = e.tidyForNextRun()
	}
	if e.spool != nil {
		err = cmp.Or(err, e.spool.Close())
	}
	for _, h := range e.hosts {
		if h.identityLock != nil {
			h.identityLock.Close()
		}
	}
	e.wipeDeadKeys()
	return err
}

// tidyForNextRun leaves the disk with only what the next run needs. A full disk does not
// fail it: the next start then sends again what was saved, and finds room as it can.
//
// That includes saved batches which some server may lack (R31), unless the disk is short of room.
func (e *Emitter) tidyForNextRun() error {
	e.report(e.toReport.take(nil))
	tallyErr := e.syncTallies()
	var endErr error
	if e.lastFileIsSaved() { // otherwise it stays, and its room is the next start's
		endErr = e.endFile()
	}
	for _, h := range e.hosts {
		h.checkpointFile = nil // no further batch will need it
	}
	spare, _ := e.findSpareFiles(e.diskIsShort() || !e.spool.HasClosingRoom())
	removeErr := unlessFull(e.removeFiles(spare))
	roomErr := unlessFull(e.keepClosingRoom())
	receiptsErr := e.eachHost(context.Background(), maxErasing, (*Host).writeLastReceiptsFile)
	return cmp.Or(tallyErr, endErr, removeErr, roomErr, receiptsErr)
}

// writeLastReceiptsFile is writeReceiptsFile, but a full disk does not fail a run that
// has saved everything.
func (h *Host) writeLastReceiptsFile() error {
	err := h.writeReceiptsFile()
	if durable.IsFull(err) {
		h.e.log.Warn("could not refresh the receipts file", "error", err)
		return nil
	}
	return err
}

// eraseAll wipes every key that h has in memory.
func (h *Host) eraseAll() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.closed = true
	h.turnTimer.Stop()
	h.dropPrepared()

	h.signing.Lock()
	defer h.signing.Unlock()
	h.unsigned = nil
	if h.epoch != nil {
		eraseEpoch(h.epoch.keys)
		h.epoch = nil
	}
	if h.tree != nil {
		*h.tree = seal.Tree{}
	}
	if h.nextErasure != nil {
		h.nextErasure.keys.Wipe()
	}
}
