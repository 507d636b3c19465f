package emitter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/shardwitness/shardwitness/internal/host/spool"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/seal"
)

// The servers beyond the seventh are waited for in rounds, while they keep answering.
const (
	stragglerWait   = time.Second
	stragglerRounds = 5
)

// Close stops every stream cleanly, waits until all is saved, and writes each
// host's receipts file. If ctx ends first it returns ErrUnsaved, and all that was
// accepted is in the spool for the next start; if that should not be so, it
// returns a *LostError instead. If a host was stopped, the others
// are closed all the same and its error is returned.
func (e *Emitter) Close(ctx context.Context) error {
	e.closeOnce.Do(func() {
		unsaved := e.drain(ctx)
		disk := e.shutDown()
		e.closeErr = cmp.Or(e.Err(), e.lost(), disk, unsaved)
		for _, h := range e.hosts {
			if h.end(ErrClosed); h.Err() != ErrClosed {
				e.closeErr = cmp.Or(e.closeErr, h.Err())
			}
		}
	})
	return e.closeErr
}

// lost accounts for entries that were accepted and never reached the spool. No
// other goroutine runs any longer.
func (e *Emitter) lost() error {
	var entries uint64
	for _, h := range e.hosts {
		if !h.stopped {
			entries += h.accepted.Load() - h.spooledEntries
		}
	}
	if entries > 0 {
		return &LostError{entries}
	}
	return nil
}

// awaitSpooled waits until all that was cut is in the spool. It does so whatever
// ctx says, unless the disk is full.
func (e *Emitter) awaitSpooled(ctx context.Context) error {
	spooled := func() bool { return e.room.unspooled.Load() == 0 }
	err := e.await(context.Background(), func() bool { return spooled() || e.room.diskFull.Load() })
	if err == nil && e.await(ctx, spooled) != nil {
		return spool.ErrFull
	}
	return err
}

func (e *Emitter) drain(ctx context.Context) error {
	e.closing.Store(true)
	e.eachHost(context.Background(), runtime.GOMAXPROCS(0), (*Host).refuseMore)
	e.room.freed.raise()
	// The closing batch is the last that can carry its checkpoint's receipts.
	early := e.await(ctx, e.forAll((*Host).allSaved))
	// The closes overdraw the disk's room, so the entries have to have used theirs.
	err := e.awaitSpooled(ctx)
	if err == nil {
		e.eachHost(context.Background(), runtime.GOMAXPROCS(0), (*Host).stopStream)
		err = e.awaitSpooled(ctx)
	}
	if err == nil {
		err = cmp.Or(early, e.await(ctx, e.forAll((*Host).allSaved)))
	}
	if err != nil {
		return fmt.Errorf("%w (%w)", ErrUnsaved, err)
	}
	e.awaitStragglers(ctx)
	return nil
}

// awaitStragglers gives every server that is up the chance to get everything.
// Repair would bring it too, but seconds later, and the margin is thin until then.
func (e *Emitter) awaitStragglers(ctx context.Context) {
	lacks := func(l *link) bool {
		return !l.gone && slices.ContainsFunc(e.files, func(f *file) bool { return f.unsaved == 0 && f.lacking[l.server] > 0 })
	}
	for round, answering := 0, true; round < stragglerRounds && answering; round++ {
		e.awaitFor(ctx, stragglerWait, func() bool { return !slices.ContainsFunc(e.links[:], lacks) })
		e.mu.Lock()
		answering = slices.ContainsFunc(e.links[:], func(l *link) bool {
			return lacks(l) && l.conn != nil && time.Since(l.conn.answered) < stragglerWait/2
		})
		e.mu.Unlock()
	}
}

func (e *Emitter) awaitFor(ctx context.Context, d time.Duration, done func() bool) {
	ctx, cancel := context.WithTimeout(ctx, d)
	defer cancel()
	e.await(ctx, done)
}

// forAll returns a condition for await: that each host has stopped, or has met
// done at some time.
func (e *Emitter) forAll(done func(*Host) bool) func() bool {
	rest := e.hosts
	return func() bool {
		for len(rest) > 0 && (rest[0].stopped || done(rest[0])) {
			rest = rest[1:]
		}
		return len(rest) == 0
	}
}

func (h *Host) allSaved() bool { return h.unsavedBytes.Load() == 0 }

// refuseMore ends appending. The stop gets a batch of its own, so that even a
// short stream has something proven after its entries.
func (h *Host) refuseMore() error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.closed = true; h.epoch != nil && h.epoch.Sealer.Pending() > 0 {
		h.cut(h.e.config.Now(), chain.More, true)
	}
	return nil
}

// stopStream cuts the batch that says that the emitter is stopping.
func (h *Host) stopStream() error {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.stopping = true
	h.queueAllNotes()
	for h.epoch != nil {
		end := chain.Stop
		h.ledger.Lock()
		if len(h.witnessed) > chain.MaxWitnessed || len(h.sourceNotes) > chain.MaxSourceNotes {
			end = chain.More
		}
		h.ledger.Unlock()
		h.promiseRoom(0, end)
		h.cut(h.e.config.Now(), end, true)
	}
	return nil
}

// shutDown ends the goroutines, puts the disk in order, erases every key and
// lets go of the folders. It also undoes an Open that failed.
func (e *Emitter) shutDown() (err error) {
	e.stop()
	e.tasks.Wait()
	for _, h := range e.hosts {
		h.eraseAll()
	}
	wipeKeys(e.unwritten.take(nil))
	if e.recovered {
		err = e.lastTrim()
	}
	if e.spool != nil {
		err = cmp.Or(err, e.spool.Close())
	}
	for _, h := range e.hosts {
		if h.lock != nil {
			h.lock.Close()
		}
	}
	e.wipeDeadKeys()
	return err
}

func (e *Emitter) lastTrim() error {
	for _, it := range e.saved.take(nil) {
		it.host.report(it)
	}
	var err error
	if e.lastFileIsSaved() { // otherwise it stays, and its room is the next start's
		err = e.endFile()
	}
	// On a full disk the next start sends again what was saved, and finds room as it can.
	err = cmp.Or(err, unlessFull(e.trim(true, true)), unlessFull(e.keepClosingRoom()))
	return cmp.Or(err, e.eachHost(context.Background(), maxErasing, (*Host).writeLastProof))
}

func unlessFull(err error) error {
	if errors.Is(err, spool.ErrFull) {
		return nil
	}
	return err
}

// writeLastProof is writeProof, but a full disk does not fail a run that has saved everything.
func (h *Host) writeLastProof() error {
	err := h.writeProof()
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		h.e.log.Warn("could not refresh the receipts file", "error", err)
		return nil
	}
	return err
}

func (h *Host) eraseAll() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.closed = true
	h.turning.Stop()
	h.dropPrepared()
	h.signing.Lock()
	defer h.signing.Unlock()
	if h.epoch != nil {
		prepared{epoch: h.epoch.Epoch}.erase()
	}
	if h.tree != nil {
		*h.tree = seal.Tree{}
	}
	if h.erasure != nil {
		h.erasure.keys.Wipe()
	}
	h.epoch, h.unsigned = nil, nil
}
