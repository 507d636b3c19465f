package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/server/store/frame"
	"github.com/shardwitness/shardwitness/internal/server/store/segment"
)

// remoteChunk is how much background work asks of the remote store at once.
const remoteChunk = 8 << 20

func (f *file) object() string { return f.stem() + segmentExt }

// moveSegments moves those that are old enough to the remote store, and younger ones
// too, the oldest first, for as long as the disk is filling. A server that has lost its
// bucket repairs far more in a day than its disk can hold.
//
// An object that cannot be removed stops no move, or the disk would fill for it.
func (s *Store) moveSegments() error {
	err := errors.Join(s.removeUnwanted(), s.moveWhatIsDue())
	s.remoteFaults.moving.Store(errors.Is(err, ErrRemote))
	return err
}

// moveWhatIsDue has several moves under way. One then reads back while another sends, and each
// can have a disk of its own. After a failure it begins no more.
func (s *Store) moveWhatIsDue() (failure error) {
	before := s.opts.Now().Add(-cmp.Or(s.opts.Remote.After, 7*24*time.Hour)).UnixMicro()
	areDisksFilling := s.areDisksFilling() // as they are if there are none
	ended, underWay := make(chan error), 0
	awaitOne := func() {
		failure = cmp.Or(failure, <-ended, s.measureSpace())
		underWay--
		areDisksFilling = s.areDisksFilling()
	}
	var keptBack int64 // from a lock, in the data folder
	for c := range s.candidates() {
		s.holdRoomToMove(c.segments[0])
		lacksRoom := areDisksFilling && (c.segments[0].onDisk && s.usesDisks() || s.isFilling())
		isDue := c.written() < before || lacksRoom
		if s.wouldOutlastExpiry(c) {
			isOverItsRoom := keptBack+blockBytesOf(c.segments) > s.total.Load()/keptFromLocks
			isDue = lacksRoom && (c.segments[0].onDisk || isOverItsRoom || s.AwaitsMoves())
			if !isDue && !c.segments[0].onDisk {
				keptBack += blockBytesOf(c.segments)
			}
		}
		if !isDue {
			continue
		}
		underWay++
		go func() { ended <- s.withClaim(c.segments, func() error { return s.moveToBucket(c.segments...) }) }()
		if underWay == s.bucket.moves {
			awaitOne()
		}
		if failure != nil {
			break
		}
	}
	for underWay > 0 {
		awaitOne()
	}
	return failure
}

// wouldOutlastExpiry reports whether the bucket would lock anew what an expiry has left of a segment. That is due
// with the next expiry or the end of a hold, and would then stay for a whole further lock. So it moves only for lack of room.
func (s *Store) wouldOutlastExpiry(c candidate) bool {
	cuts := s.Cuts()
	isReached := func(f *file) bool { return f.Oldest <= cuts.latestDate+mergePeriod }
	return s.remoteFaults.locks.Load() && len(cuts.Cuts) > 0 && slices.ContainsFunc(c.segments, isReached)
}

func (s *Store) isFilling() bool { return s.free.Load() < s.total.Load()/moveEarlyBelow }

// isMovable reports whether f is known to be sound. A move copies bytes as they are, so it
// would take holes along unseen.
func (f *file) isMovable() bool { return f.isLocalAndSound() && f.isVerified() }

// isLocalAndSound goes by the damage that has been found so far.
func (f *file) isLocalAndSound() bool { return !f.remote && f.Pieces > 0 && !f.hurt.Load() }

// AwaitsMoves reports whether the disk is nearly full, and moving segments will end that.
// Repair should then wait, since it can be faster than the remote store, and would take
// the room of live writes (R17).
func (s *Store) AwaitsMoves() bool {
	lacking := s.total.Load()/awaitMovesBelow - s.free.Load()
	if lacking <= 0 || s.bucket == nil && s.areDisksFilling() {
		return false
	}
	var movable int64
	for _, f := range s.view.Load().segments {
		// After a boot none is verified. That comes by itself, and the oldest then move first.
		if f.isLocalAndSound() && !f.onDisk {
			movable += f.Size
		}
	}
	return movable >= lacking
}

// moveToBucket replaces segments with an object in the remote store and a local file of
// its indexes, so that only reading share data ever waits for that store. A crash
// leaves a stray, or the parts of an upload, which a note then has dropped.
func (s *Store) moveToBucket(old ...*file) error {
	f := s.successorOf(old)
	f.remote = true
	losses := s.Losses()
	s.mayHaveUploads.Store(true)
	if err := durable.WriteFile(s.fs, s.pathOf(f, unwantedExt), nil); err != nil {
		return err
	}
	m := move{store: s, to: bucketPlace{ctx: s.ctx, bucket: s.bucket}, f: f, old: old}
	err := m.run()
	if isInForce := s.view.Load().has(f) || f.retired.Load(); !isInForce {
		s.unwanted.add(f, losses)
		return err
	}
	if err != nil {
		return err
	}
	err = s.withClaim([]*file{f}, func() error { return s.writeLastHeaders(f, m.lastHeaders) })
	return errors.Join(err, s.remove(s.pathOf(f, unwantedExt)))
}

// A bucketPlace is the remote store, as a move uses it.
type bucketPlace struct {
	ctx    context.Context
	bucket *bucket
}

func (p bucketPlace) put(f *file, from io.Reader, size int64) error {
	return p.bucket.put(p.ctx, f.object(), from, size)
}

func (p bucketPlace) version(f *file) (version, error) {
	found, err := p.bucket.stat(p.ctx, f.object(), f.RemoteSize)
	return found.version, err
}

func (p bucketPlace) readBack(f *file, each func([]byte) error) error {
	buffer := make([]byte, min(partsAtOnce*partSize, f.RemoteSize))
	for from := int64(0); from < f.RemoteSize; from += int64(len(buffer)) {
		got, err := p.bucket.readAt(p.ctx, f.object(), f.RemoteSize, buffer[:min(int64(len(buffer)), f.RemoteSize-from)], from)
		if err != nil {
			return err
		}
		for part := range slices.Chunk(got, partSize) {
			if err := each(part); err != nil {
				return err
			}
		}
	}
	return nil
}

func (bucketPlace) blame() error { return errCopyDiffers }

var errCopyDiffers = remoteError(errors.New("a segment does not read back as it was sent"))

// objectEnd returns how many bytes of its object a remote segment still counts on.
func (f *file) objectEnd() int64 {
	f.mu.RLock()
	defer f.mu.RUnlock()
	if f.cut {
		return f.cutTo
	}
	return f.RemoteSize
}

// lacksObject reports whether f is a moved segment whose object is missing.
func (f *file) lacksObject() bool { return f.isMoved() && f.objectEnd() == 0 }

// usableBytes returns how much of an object of some size can be f's blocks.
//
// An object that is too long is another object. But a segment that may have lost its directory
// knows only where its last block ends, and its own object goes on beyond that.
func (f *file) usableBytes(objectSize int64) int64 {
	mayLackDirectory := f.isBad(segment.UnknownMark)
	if objectSize > f.RemoteSize && !mayLackDirectory {
		return 0
	}
	return min(objectSize, f.RemoteSize)
}

// checkObjects brings the remote segments into line with the objects that exist.
//
// A missing object is a loss, even if the whole bucket is missing, and even if that is
// only because the operator has mistyped its name. The store cannot tell, and need not:
// it deletes nothing for a missing object, which counts again as soon as it is back.
func (s *Store) checkObjects() error {
	isLocal := func(f *file) bool { return !f.remote }
	segments := slices.DeleteFunc(slices.Clone(s.view.Load().segments), isLocal)
	noted := s.recallFailedReads()
	err := s.compareObjects(segments)
	if err == nil {
		err = s.readOldestObject(segments)
	}
	if err == nil {
		s.tryObjectsInTurn(segments)
		err = s.repeatFailedReads(segments)
	}
	s.noteFailedReads(segments, noted)
	s.objectsAreChecked.Store(err == nil)
	return err
}

// compareObjects asks by name for each object of which the listing says something
// new, since a listing may lag behind.
func (s *Store) compareObjects(segments []*file) error {
	listed, unknown := map[string]objectInfo{}, map[string]int64{}
	for _, f := range segments {
		listed[f.object()] = objectInfo{}
	}
	err := s.bucket.list(s.ctx, func(name string, found objectInfo) {
		if _, isOurs := listed[name]; isOurs {
			listed[name] = found
		} else if f, _ := s.parseOwnName(name); f != nil && len(unknown) < mostUnknownObjects {
			unknown[name] = found.size
		}
	})
	if err != nil {
		return err
	}
	s.newListing.Store(&bucketListing{segments: segments, unknown: unknown})
	wake(s.objectsChanged)
	for _, f := range segments {
		found := listed[f.object()]
		if found.isArchived {
			f.notGiven.CompareAndSwap(nil, &frame.Extent{Offset: 0, Length: 1})
		}
		seen, _ := f.ofObject.get()
		isSameVersion := found.version == seen || f.lacksObject()
		if f.usableBytes(found.size) == f.objectEnd() && isSameVersion {
			continue
		}
		if err := s.lookAtObject(f); err != nil {
			return err
		}
	}
	return nil
}

// readOldestObject reads one byte, because a remote store may list objects that it will
// not give out: the right to read has been withdrawn, or a rule has archived old ones.
func (s *Store) readOldestObject(segments []*file) error {
	for _, f := range segments {
		if f.lacksObject() {
			continue
		}
		_, err := s.readBlock(f, frame.Extent{Offset: 0, Length: 1})
		return unlessRetired(err)
	}
	return nil
}

// tryObjectsInTurn reads one byte of the next few objects. A rule that archives by size or by
// idleness may spare the oldest, and the scrub can take a month to come by.
//
// It stops at a failure, which repeatFailedReads then looks into.
func (s *Store) tryObjectsInTurn(segments []*file) {
	for range min(objectsTriedAtOnce, len(segments)) {
		f := segments[s.objectsTried.Add(1)%uint64(len(segments))]
		if f.lacksObject() {
			continue
		}
		if _, err := s.readBlock(f, frame.Extent{Offset: 0, Length: 1}); err != nil {
			return
		}
	}
}

// repeatFailedReads asks again for what the remote store has failed to give to any reader, and fails
// if that still does not come. So a failure that passes leaves the server ready, and one that lasts does not.
func (s *Store) repeatFailedReads(segments []*file) error {
	for _, f := range segments {
		failed := f.notGiven.Load()
		if failed == nil || f.lacksObject() {
			continue
		}
		_, err := s.readBlock(f, *failed)
		if unlessRetired(err) != nil {
			return fmt.Errorf("the object %s is listed, but cannot be read: %w", f.object(), err)
		}
		f.notGiven.CompareAndSwap(failed, nil) // another read may have failed meanwhile
	}
	return nil
}
