package store

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
)

// A stray may have records of any stream, and nothing else in the store says so. Comparing with the peers cannot
// show them either, if the peers have the same strays, as after all data folders were put back from a backup.
//
// The invariant is that the store denies nothing while it has seen a stray that it has not read, or has yet
// to list its bucket. It takes writes meanwhile, as a store with an empty disk does.

// unreadStrays says where there may be some.
type unreadStrays struct {
	onDisks, inBucket atomic.Bool
	// cutShort has the remote segments whose indexes have lost their end. A mend makes their objects strays.
	cutShort sync.Map
	// read has the strays that are still there although they have been read. Only settleStrays uses it.
	read map[strayCopy]bool
}

// MayHoldMore reports whether a file or an object may have records that the store has yet to read. They may be of any stream.
func (s *Store) MayHoldMore() bool {
	u := &s.unreadStrays
	return s.HasUnfinishedCopies() || countOf(&u.cutShort) > 0 || u.onDisks.Load() || u.inBucket.Load()
}

// expectStrays is for a start, which has looked at the disks and not at the bucket.
// A read-only store can take no stray in, so it would wait for ever.
func (s *Store) expectStrays() {
	s.unreadStrays.read = map[strayCopy]bool{}
	if !s.IsReadOnly() {
		s.unreadStrays.inBucket.Store(s.bucket != nil)
		s.findAndReviewStrays(nil)
	}
}

// findAndReviewStrays is given the listing of the bucket, if there is a new one.
func (s *Store) findAndReviewStrays(listing *bucketListing) []*file {
	var handedOver []*file
	for key := range s.unreadStrays.cutShort.Range {
		if f := key.(*file); listing != nil && s.showsAsStray(f, listing) {
			handedOver = append(handedOver, f)
		}
	}
	strays := s.findStrays(listing)
	s.reviewStrays(strays, listing)
	for _, f := range handedOver {
		s.unreadStrays.cutShort.Delete(f)
	}
	return strays
}

// showsAsStray reports whether a listing would show the object of a remote segment as a stray, unless new indexes cover it.
func (s *Store) showsAsStray(f *file, listing *bucketListing) bool {
	v := s.view.Load()
	if v.has(f) || slices.Contains(listing.segments, f) {
		return false
	}
	return v.hasID(f.id) || !s.isSeenTo(f)
}

// reviewStrays is given all the strays that were found with a listing.
func (s *Store) reviewStrays(strays []*file, listing *bucketListing) {
	u := &s.unreadStrays
	onDisks, inBucket := false, false
	found := make(map[strayCopy]bool, len(strays))
	for _, f := range strays {
		seen := copyOfStray(f)
		found[seen] = true
		hasLeftItsDisk := seen.disk != nil && !seen.disk.Has(f.object())
		if !u.read[seen] && !hasLeftItsDisk && !s.view.Load().hasID(f.id) {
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
