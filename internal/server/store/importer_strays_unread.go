package store

import (
	"errors"
	"slices"
	"sync/atomic"

	"github.com/shardwitness/shardwitness/internal/durable"
)

// A stray may have records of any stream, and nothing else in the store says so. Comparing with the peers cannot
// show them either, if the peers have the same strays, as after all data folders were put back from a backup.
//
// The invariant is that the store denies nothing while it has seen a stray that it has not read, or has yet
// to list its bucket. It takes writes meanwhile, as a store with an empty disk does.

// unreadStrays says where there may be some.
type unreadStrays struct {
	onDisks, inBucket atomic.Bool
	// read has the strays that are still there although they have been read. Only settleStrays uses it.
	read map[strayCopy]bool
}

// expectStrays is for a start, which has looked at the disks and not at the bucket.
func (i *importer) expectStrays() {
	i.unreadStrays.read = map[strayCopy]bool{}
	i.unreadStrays.inBucket.Store(i.store.bucket != nil)
	i.reviewStrays(i.findStrays(nil), nil)
}

// reviewStrays is given all the strays that were found with a listing.
func (i *importer) reviewStrays(strays []*file, listing *bucketListing) {
	u := &i.unreadStrays
	onDisks, inBucket := false, false
	found := make(map[strayCopy]bool, len(strays))
	for _, f := range strays {
		seen := copyOfStray(f)
		found[seen] = true
		hasLeftItsDisk := seen.disk != nil && !seen.disk.Has(f.object())
		if !u.read[seen] && !hasLeftItsDisk && !i.store.view.Load().hasID(f.id) {
			onDisks = onDisks || f.onDisk
			inBucket = inBucket || f.remote
		}
	}
	u.onDisks.Store(onDisks)
	if listing != nil {
		mayHaveLeftOut := len(listing.unknown) >= mostUnknownObjects
		u.inBucket.Store(inBucket || mayHaveLeftOut)
	}

	for seen := range u.read {
		wasLookedFor := seen.disk != nil || listing != nil
		if wasLookedFor && !found[seen] {
			delete(u.read, seen)
		}
	}
}

// noteAttempt is given how the reading of a stray has ended. One that is damaged or has gone has nothing more to give.
func (u *unreadStrays) noteAttempt(seen strayCopy, err error) {
	hasGone := errors.Is(err, errNoObject)
	mayGiveMore := lacksRoom(err) || errors.Is(err, ErrRemote) && !hasGone
	if !mayGiveMore {
		u.read[seen] = true
	}
}

// A stray that is being copied onto a disk counts like a file that is being copied into the data folder.

// placeOfStray names one copy of a stray, however that changes.
func placeOfStray(f *file) strayCopy { return strayCopy{id: f.id, disk: f.disk.Load()} }

// awaitStrays is for a start. Besides copies, it awaits the strays that go on where an older data folder ends:
// they share log numbers with its files, and its segments do not cover them. They are few, and cannot be indexed where they lie.
func (i *importer) awaitStrays() {
	s := i.store
	v := s.view.Load()
	for _, f := range i.findStrays(nil) {
		if i.awaitStrayIfCopied(f) || s.IsReadOnly() || !v.overlaps(f) {
			continue
		}
		if !v.covers(f) {
			s.opts.Logger.Info("a file may have records that the store lacks, and is read before the server is ready", "file", f.stem())
			i.hasAwaited.Store(true)
			i.awaitedStrays.Store(placeOfStray(f), true)
		}
	}
}

func (i *importer) isStrayAwaited(f *file) bool {
	_, isAwaited := i.awaitedStrays.Load(placeOfStray(f))
	return isAwaited
}

// awaitStrayIfCopied reports whether a stray has a writer, and no end yet. It then counts until settleStrays has read it.
func (i *importer) awaitStrayIfCopied(f *file) bool {
	s := i.store
	d := f.disk.Load()
	if i.isStrayAwaited(f) {
		return !d.IsAtRest(f.object(), copyOfStray(f).seen) // the last look may not have seen its end
	}
	if d == nil || s.IsReadOnly() || !d.IsBeingWritten(f.object()) {
		return false
	}
	if f.RemoteSize >= durable.Block {
		if object, _ := s.layoutOfObject(f, func(int64) {}); object.ID != 0 {
			return false
		}
	}
	s.opts.Logger.Info("a file is still being written, and is kept until that has ended", "file", f.stem(), "disk", d.Path())
	i.hasAwaited.Store(true)
	i.awaitedStrays.Store(placeOfStray(f), true)
	delete(i.straysTried, copyOfStray(f))
	return true
}

// forgetCopiedStraysBut ends the wait for those that have gone, or have entered the view.
func (i *importer) forgetCopiedStraysBut(strays []*file) {
	for place := range i.awaitedStrays.Range {
		if !slices.ContainsFunc(strays, func(f *file) bool { return placeOfStray(f) == place }) {
			i.awaitedStrays.Delete(place)
		}
	}
}
