package batching

import (
	"cmp"
	"context"
	"encoding/pem"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/host/outbound"
	"github.com/shardwitness/shardwitness/internal/host/spool"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

func (e *Emitter) start(ctx context.Context) error {
	err := e.loadCluster()
	if err != nil {
		return err
	}
	for index := range e.config.Identities {
		e.hosts = append(e.hosts, newHost(e, index))
	}
	err = e.eachHost(ctx, runtime.GOMAXPROCS(0), (*Host).loadIdentity)
	if err != nil {
		return err
	}
	err = e.recover(ctx)
	if err != nil {
		return err
	}
	e.learnNewestCluster(ctx)

	// A host with a full disk must still start. The tidier then writes the copy later.
	err = e.writeClusterCopy()
	if err != nil && !durable.IsFull(err) {
		return err
	}

	e.tasks.Go(e.runWriter)
	err = e.eachHost(ctx, runtime.GOMAXPROCS(0), (*Host).startSealing)
	if err != nil {
		return err
	}
	// A disk that cannot take the checkpoints should fail Open, not the first entry.
	allErased := e.forAll(func(h *Host) bool { return h.erasedThrough >= h.firstEpoch || h.startIsPutOff.Load() })
	err = e.await(ctx, func() bool { return allErased() || e.room.diskFull.Load() })
	err = cmp.Or(e.Err(), err)
	if err != nil {
		return err
	}

	e.isOpen.Store(true)
	e.tasks.Go(e.runReporter)
	e.tasks.Go(e.runTidier)
	e.tasks.Go(e.keepTalliesSynced)
	e.tasks.Go(e.watchForFreezes)
	e.tasks.Go(e.watchForRenewals)
	e.tasks.Go(func() { e.sender.Run(e.running) })
	return nil
}

// loadIdentity reads h's identity, and locks it so that no second emitter can use its keys.
func (h *Host) loadIdentity() (err error) {
	config := &h.e.config
	dir := config.Identities[h.index]
	h.identity, err = identity.LoadFrom(config.Machine.Disk(), dir)
	if err != nil {
		return err
	}
	err = h.identity.Expect(identity.Host)
	if err != nil {
		return err
	}
	err = h.identity.Enrollment.Verify(h.e.cluster())
	if err != nil {
		return err
	}
	h.useEdition(h.identity.Enrollment)
	h.identityLock, err = config.Machine.LockFile(filepath.Join(dir, identity.TreeFile))
	if err != nil {
		return err
	}
	h.tree, err = identity.LoadTree(config.FS, dir)
	if err != nil {
		return err
	}
	if h.tree.Root() != h.identity.Enrollment.Root {
		return fmt.Errorf("the checkpoint keys in %s are not those that were enrolled: %w", dir, ErrNeedsNewLife)
	}
	return nil
}

// recover opens the spool, and hands the Outbox what earlier runs left unsaved.
func (e *Emitter) recover(ctx context.Context) error {
	found, err := e.openSpool()
	if err != nil {
		return err
	}
	streams, err := e.streamsOfHosts(found)
	if err != nil {
		return err
	}
	err = e.eachHost(ctx, maxErasing, func(h *Host) error { return h.resume(streams[h.stream()]) })
	if err != nil {
		return err
	}
	for _, h := range e.hosts {
		h.resend(streams[h.stream()])
	}
	err = e.saveStates()
	if err != nil {
		return err
	}
	err = e.resumeTallies()
	if err != nil {
		return err
	}
	err = e.reserveForStates()
	if err != nil {
		return err
	}
	e.disk.written(0, e.usableRoom())
	err = e.keepRoomAhead()
	if err != nil {
		return err
	}
	e.recovered = true
	return nil
}

// openSpool opens the spool, and lists its files.
func (e *Emitter) openSpool() (*spool.Contents, error) {
	opened, found, err := spool.Open(e.config.FS, e.config.Spool, fileSize(e.config.Buffer))
	if errors.Is(err, spool.ErrOtherFormat) {
		return nil, fmt.Errorf("%w. It may hold entries that are not saved: run the release that wrote it until it stops cleanly, and give this one an empty folder", err)
	}
	if err == nil {
		e.spool = opened
		err = e.checkDamage(found)
	}
	if errors.Is(err, spool.ErrDamaged) {
		return nil, fmt.Errorf("%w. Going on could reuse sequence numbers: move %s aside and, unless the last run stopped cleanly, %w", err, e.config.Spool, ErrNeedsNewLife)
	}
	if err != nil {
		return nil, err
	}
	for _, number := range slices.Sorted(maps.Keys(found.Files)) {
		e.files = append(e.files, &spoolFile{number: number, size: found.Files[number]})
	}
	if found.Open {
		e.lastFile().open = true
	}
	return found, nil
}

// checkDamage lets the hosts go on if the log's damage, if any, has taken only records that are saved.
//
// That goes for hosts that are not given too. This run would remove the damaged file, and with it
// all that shows their loss. Only a life that a later one has replaced never writes again.
func (e *Emitter) checkDamage(found *spool.Contents) error {
	if found.Damage == nil {
		return nil
	}
	for name, stream := range found.Streams {
		replacesIt := func(h *Host) bool { return h.stream().Host == name.Host && h.stream().Life > name.Life }
		if stream.MayLackItsEnd && !slices.ContainsFunc(e.hosts, replacesIt) {
			return found.Damage
		}
	}
	e.log.Warn("the spool is damaged, but only in records that are saved already: check its disk", "damage", found.Damage)
	return nil
}

// streamsOfHosts returns what the spool knows of each host's stream. It keeps the files
// that have unsaved items of any other stream.
func (e *Emitter) streamsOfHosts(found *spool.Contents) (map[chain.Stream]*spool.Stream, error) {
	streams := map[chain.Stream]*spool.Stream{}
	for _, h := range e.hosts {
		name := h.stream()
		if streams[name] != nil {
			return nil, fmt.Errorf("two of the identities are %s: give each host once", name)
		}
		streams[name] = cmp.Or(found.Streams[name], &spool.Stream{Saved: spool.NewLife(name), Last: spool.NewLife(name)})
	}
	for name, other := range found.Streams {
		if streams[name] != nil || len(other.Unsaved) == 0 {
			continue
		}
		e.log.Warn("the spool holds unsaved batches of a host that was not given: they stay until it is", "host", name)
		for _, pending := range other.Unsaved {
			e.file(pending.Place.File).unsettled++
		}
	}
	return streams, nil
}

// resume checks that the spool, the key file and the receipts file tell one story, and
// sets h to go on from there.
//
// Keys are erased and receipts are got only for what is spooled. So if either file is
// ahead, the spool is missing something, and going on could use a sequence number twice.
func (h *Host) resume(spooled *spool.Stream) error {
	config := &h.e.config
	proven, provenToStop := h.provenAfter(spooled.Last.Position)
	stoppedCleanly := provenToStop && proven.Epoch+1 == h.tree.Next()
	keysAreAhead := h.tree.Next() > spooled.Last.Epoch+1
	receiptsAreAhead := proven.Epoch > 0
	if stoppedCleanly {
		// Such a host needs nothing from its old spool, but its inputs do. That is kept
		// with the new state, so that a crash cannot come between the move and their notes.
		proven.Sources = spool.Merge(spooled.Last.Sources, []spool.Source{{Name: movedSource, Position: []byte{1}}})
		*spooled = spool.Stream{Saved: proven, Last: proven}
		h.stateChanged = true
	} else if keysAreAhead || receiptsAreAhead {
		return fmt.Errorf("%s has written more than the spool %s knows of. Going on could reuse sequence numbers: use the spool of its last run or, if that is lost, %w",
			h.stream(), config.Spool, ErrNeedsNewLife)
	}

	if isNewLife := h.stream().Life > 1 && spooled.Last.Epoch == 0; isNewLife {
		// The positions have stayed with the life before, just as they do with an old spool.
		spooled.Saved.Sources = []spool.Source{{Name: movedSource, Position: []byte{1}}}
		spooled.Last.Sources = slices.Clone(spooled.Saved.Sources)
		h.stateChanged = true
	}

	last := &spooled.Last
	if last.Epoch > 0 {
		checkpoint, err := chain.ParseCheckpoint(last.Checkpoint)
		if err != nil || checkpoint.Enrollment.Root != h.identity.Enrollment.Root {
			return fmt.Errorf("the spool %s was written by another %s, with other keys: choose an empty folder", config.Spool, h.stream())
		}
	}
	if h.tree.Next() <= last.Epoch {
		// A crash came between the checkpoint and the erasure of its key.
		h.tree.EraseThrough(last.Epoch)
		err := identity.ImageOf(h.tree).Save(config.FS, h.identity.Dir)
		if err != nil {
			return err
		}
	}

	h.state = spooled.Saved
	h.savedThrough.Store(spooled.Saved.Tip.NextSeq - 1 - spooled.Saved.GivenUp)
	h.erasedThrough = last.Epoch
	h.firstEpoch = last.Epoch + 1
	h.resumedAt = *last
	h.positions = last.Sources
	for _, source := range inputPositions(h.positions) {
		h.sources[source.Name] = true
	}
	return nil
}

// checkReach refuses a spool that once had later entries of h than it has now. Servers may hold those.
func (h *Host) checkReach(reach uint64) error {
	if reach <= h.FirstSeq() {
		return nil
	}
	return fmt.Errorf("%w: the end of %s is missing, with entries %d to %d of %s. Going on could reuse sequence numbers: put its last file back or, if that is lost, %w",
		spool.ErrDamaged, h.e.config.Spool, h.FirstSeq(), reach-1, h.stream(), ErrNeedsNewLife)
}

// provenAfter returns how far h's receipts file shows its stream to be saved, if
// that is after the given position, and whether the emitter stopped there.
func (h *Host) provenAfter(known chain.Position) (proven spool.State, stopped bool) {
	file, _ := durable.ReadFile(h.e.config.FS, filepath.Join(h.identity.Dir, ReceiptsFile)) // a new host has none
	block, _ := pem.Decode(file)
	if block == nil {
		return spool.State{}, false
	}
	last, err := chain.ParseLastSaved(block.Bytes)
	if err != nil || last.Checkpoint.Enrollment.Root != h.tree.Root() {
		return spool.State{}, false
	}
	header := &last.Header
	position := chain.Position{Epoch: last.Checkpoint.Epoch, Index: header.Index}
	if position.Compare(known) <= 0 || !last.Valid(h.e.cluster()) {
		return spool.State{}, false
	}
	proven = spool.State{
		Stream:     h.stream(),
		Position:   position,
		Tip:        chain.Tip{Checkpoint: header.Checkpoint, Batch: header.Fingerprint, NextSeq: header.NextSeq()},
		End:        header.End,
		Time:       header.MaxTime,
		Checkpoint: last.Checkpoint.Append(nil),
	}
	return proven, header.End == chain.Stop
}

// resend hands the Outbox what earlier runs left in the spool. No other goroutine runs yet.
func (h *Host) resend(spooled *spool.Stream) {
	e := h.e
	saved := h.leftSaved(spooled)
	items := h.leftUnsaved(spooled)
	for _, it := range slices.Concat(saved, items) {
		if it.InSpool {
			h.noteCheckpointFile(it)
		}
	}
	for _, it := range items {
		e.room.unsaved.Add(it.Cost)
		h.unsavedBytes.Add(it.Cost)
		if it.InSpool {
			e.file(it.Place.File).unsettled++
		}
	}
	h.keepRoomForOwedReceipts(items)
	h.startMeter()
	e.sender.Do(func(o *outbound.Outbox) {
		o.Resumed(h.index, h.erasedThrough)
		now := time.Now()
		for _, it := range saved {
			o.SavedEarlier(it, disperse.Everyone&^spooled.MayLack(it.Checkpoint.Epoch), now)
		}
		for _, it := range items {
			o.Spooled(it, nil, h.pace(), now)
		}
	})
}

// keepRoomForOwedReceipts does so for the checkpoints that are offered again. They are
// those of the last epochs before this run, with none left out.
func (h *Host) keepRoomForOwedReceipts(offeredAgain []*outbound.Item) {
	var checkpoints uint32
	for _, it := range offeredAgain {
		if it.IsCheckpoint() {
			checkpoints++
		}
	}
	h.e.disk.keepForReceipts(int64(checkpoints))
	h.roomReleasedThrough = h.firstEpoch - 1 - checkpoints
}

// leftSaved makes items of what earlier runs saved, and some server may lack (R31). It leaves
// out batches whose checkpoint had to go because the spool was crowded.
func (h *Host) leftSaved(spooled *spool.Stream) (items []*outbound.Item) {
	var current *outbound.Checkpoint
	for _, record := range spooled.Passed {
		encoded := record.Checkpoint
		isOfAnotherEpoch := current == nil || current.Epoch != record.Epoch
		if isOfAnotherEpoch && record.Epoch == spooled.Saved.Epoch {
			encoded = spooled.Saved.Checkpoint
		}
		if isOfAnotherEpoch {
			parsed, err := chain.ParseCheckpoint(encoded)
			if err != nil {
				continue
			}
			current = outbound.CheckpointOf(parsed)
		}
		items = append(items, &outbound.Item{Host: h.index, Checkpoint: current, Header: record.Header, InSpool: true, Place: record.Place})
	}
	return items
}

// leftUnsaved makes items of what earlier runs left unsaved, and notes how far they got.
func (h *Host) leftUnsaved(spooled *spool.Stream) (items []*outbound.Item) {
	var current *outbound.Checkpoint
	saved := &spooled.Saved
	parsed, err := chain.ParseCheckpoint(saved.Checkpoint)
	if err == nil { // a new life has none
		current = outbound.CheckpointOf(parsed)
		h.cutThrough.Store(current.Epoch)
		if saved.Noted {
			h.receiptsSavedThrough = current.Epoch
		} else {
			// Its receipts died with the last run, but the servers will give new ones.
			h.receiptsSavedThrough = current.Epoch - 1 // or the state would not be here: see mayPass
			items = append(items, h.checkpointItem(current))
		}
	}
	for _, pending := range spooled.Unsaved {
		header := pending.Header
		var it *outbound.Item
		if pending.Checkpoint != nil {
			parsed, _ := chain.ParseCheckpoint(pending.Checkpoint) // the spool has parsed it before
			current = outbound.CheckpointOf(parsed)
			it = h.checkpointItem(current)
		} else {
			cost := int64(header.Size) + batchCost
			it = &outbound.Item{Host: h.index, Checkpoint: current, Header: header, Cost: cost, Made: time.Now(), Sources: pending.Sources}
			it.CarriesReceipts = pending.CarriesReceipts
			h.receiptsSealedThrough = max(h.receiptsSealedThrough, it.CarriesReceipts)
		}
		it.InSpool = true
		it.Place = pending.Place
		items = append(items, it)
		h.cutThrough.Store(pending.Epoch)
	}
	return items
}

// startSealing opens the first epoch of this run, unless h may not write or has to put that off.
//
// A run costs a checkpoint and a stop. On a full disk those take room that is kept for receipts,
// and enough runs during one outage would leave none. The spool could then never free itself.
// So such a run seals nothing until there is room, or it gains nothing by waiting. Its stream
// truly shows meanwhile that the host was not recording (R25).
func (h *Host) startSealing() error {
	if h.state.Stopped != "" {
		detail := strings.TrimPrefix(h.state.Stopped, ErrRival.Error())
		h.stop(fmt.Errorf("%w%s", ErrRival, detail))
		return nil
	}
	err := h.identity.Enrollment.InForce(h.e.cluster(), time.Now())
	if err != nil {
		h.stop(fmt.Errorf("%w: %w", ErrDenied, err))
		return nil
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	owesReceipts := h.roomReleasedThrough < h.resumedAt.Epoch
	if owesReceipts && h.e.disk.isUsedUp() {
		h.startIsPutOff.Store(true)
		h.turnTimer.Reset(putOffStartRetry)
		return nil
	}
	return h.beginFirstEpoch(h.e.config.Now())
}

// startIfThereIsRoom looks again at a start that was put off. The caller holds h.mu.
func (h *Host) startIfThereIsRoom(now time.Time) {
	if h.e.disk.isUsedUp() && !h.gainsNothingByWaiting() {
		h.e.disk.want(checkpointRoom) // so that the last file goes too, once all of it is saved
		h.turnTimer.Reset(putOffStartRetry)
		return
	}
	h.startLate(now)
	h.cutOwedReceipts(max(h.resumedAt.Epoch, h.cutThrough.Load()))
}

// gainsNothingByWaiting reports whether a start that was put off should use the room that is kept
// for it. All that earlier runs left must be saved, and one of two things must hold.
//
// Either some of that waits for receipts to be sealed (R11). Those are then all in hand, and the spool
// records which batch carries them, so this is needed only once, however many runs it takes to save
// that batch. Or the spool has given back all that it can, and something else has filled the disk.
func (h *Host) gainsNothingByWaiting() bool {
	e := h.e
	e.mu.Lock()
	defer e.mu.Unlock()
	return h.allSaved() && (len(h.unpassed) > 0 || totalSize(e.files) <= e.closingRoomSize())
}

// startLate opens an epoch that was put off: the run's first, or the first after a freeze. The caller holds h.mu.
func (h *Host) startLate(now time.Time) {
	h.startIsPutOff.Store(false)
	h.sealedFreezes = h.e.freezesSoFar() // the stream shows that it was not recording until now
	var err error
	if h.lastClose == (chain.Tip{}) {
		err = h.beginFirstEpoch(now)
	} else {
		h.e.disk.overdraw(checkpointRoom)
		err = h.beginEpoch(h.lastClose, now, EpochLength)
	}
	if err != nil {
		h.stop(err)
		return
	}
	h.cutForSourceNotes()
	h.e.room.freed.raise()
	h.e.disk.answered.raise() // an Append that has found no epoch waits for this
}

// beginFirstEpoch gives that epoch a random length, so that hosts that start together do
// not turn together. The caller holds h.mu.
func (h *Host) beginFirstEpoch(now time.Time) (err error) {
	tip := h.resumedAt.Tip
	if h.resumedAt.End == chain.Turn {
		tip, err = h.replaceLostEpoch()
		if err != nil {
			return err
		}
	}
	h.e.disk.overdraw(checkpointRoom)
	length := EpochLength - rand.N(EpochLength-time.Second)
	err = h.beginEpoch(tip, now, length)
	if err != nil {
		return err
	}
	h.sealEarlierRefusals()
	return nil
}

// replaceLostEpoch is for a run that died after it had spooled an epoch's close, and before
// it had spooled the next checkpoint. If this run's first checkpoint followed that close, the
// stream would say that the emitter had run on, and a rebuild would call the crash intact (R22).
//
// So the epoch that was lost is opened again, at the time of the close, and is left without
// a close of its own. replaceLostEpoch returns its end. The caller holds h.mu.
func (h *Host) replaceLostEpoch() (chain.Tip, error) {
	h.e.disk.overdraw(checkpointRoom)
	err := h.beginEpoch(h.resumedAt.Tip, time.UnixMicro(h.resumedAt.Time), EpochLength)
	if err != nil {
		return chain.Tip{}, err
	}
	lost := h.epoch.checkpoint
	eraseEpoch(h.epoch.keys)
	h.epoch = nil
	return chain.Tip{Checkpoint: lost.Hash, Batch: lost.Hash, NextSeq: lost.FirstSeq}, nil
}
