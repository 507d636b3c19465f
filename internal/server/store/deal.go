package store

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/shardwitness/shardwitness/internal/server/store/disk"
	"github.com/shardwitness/shardwitness/internal/server/store/frame"
)

// dealSegments moves to the disks the segments that no merge will take, and those on a disk that is being drained.
// While the data folder is filling, all of its own move first. One that finds no disk with room stays where it is.
//
// A segment with a second copy moves too. That gives it a new name, so that both copies can be removed
// with no need to prove that they are two files.
//
// Several goroutines run this, each writing to another disk, since one disk is slower than the fleet.
func (s *Store) dealSegments() (failure error) {
	before := s.opts.Now().Add(-s.opts.DiskAfter).UnixMicro()
	drainWaits := false
	mayHaveCopies := s.disksWithUnusedFiles()
	for _, f := range s.view.Load().segments {
		isDue := s.rank(f) == rankFinal || f.Written < before || s.isFilling()
		if f.onDisk {
			from := f.disk.Load()
			isToDrain := from != nil && from.role == draining || len(mayHaveCopies) > 0 && f.hasSecondCopy(mayHaveCopies)
			drainWaits = drainWaits || isToDrain && s.hasUrgentSegments()
			isDue = isToDrain && !drainWaits
		}
		if !isDue || !f.isMovable() {
			continue
		}
		s.holdRoomToMove(f)
		err := s.withClaim([]*file{f}, func() error { return s.deal(f) })
		if errors.Is(err, ErrClosed) {
			return err
		}
		failure = cmp.Or(failure, err)
	}
	return failure
}

// hasUrgentSegments reports whether the data folder is filling, and a move could free some of it.
func (s *Store) hasUrgentSegments() bool {
	return s.isFilling() && slices.ContainsFunc(s.view.Load().segments, func(f *file) bool { return !f.onDisk && f.isMovable() })
}

// deal tries one disk after another, for as long as it is the disks that fail.
func (s *Store) deal(old *file) error {
	for {
		to := s.takeDisk(old.blockBytes())
		if to == nil {
			return nil
		}
		err := s.moveToDisk(old, to)
		to.isTaking.Store(false)
		if err == nil || to.Health().State == disk.Sound {
			return err
		}
	}
}

// takeDisk reserves the emptiest of the disks that are idle and have the room, if there is one.
func (s *Store) takeDisk(size int64) *dataDisk {
	var candidates []*dataDisk
	fill := map[*dataDisk]float64{}
	for _, d := range s.disks.all {
		health := d.Health()
		if d.role == inUse && health.State == disk.Sound && s.roomOn(health) >= size {
			candidates = append(candidates, d)
			fill[d] = float64(health.Held) / float64(health.Held+health.Free)
		}
	}
	slices.SortStableFunc(candidates, func(a, b *dataDisk) int { return cmp.Compare(fill[a], fill[b]) })
	for _, d := range candidates {
		wasTaken := d.isTaking.Swap(true)
		if !wasTaken {
			return d
		}
	}
	return nil
}

// moveToDisk is move for a disk. What a crash leaves there is a stray object.
func (s *Store) moveToDisk(old *file, to *dataDisk) error {
	f := s.newFile(old.first, old.last, old.generation+1)
	f.onDisk, f.RemoteSize = true, old.blockBytes()
	f.disk.Store(to)
	err := s.moveAs(f, old, func(pace pacer) error {
		if err := to.Put(f.object(), &sweepReader{in: s.sweepBlocks(old, pace)}, f.RemoteSize); err != nil {
			return err
		}
		written := versionOf(to.Object(f.object()))
		f.ofObject.set(written, written)
		return s.compareCopy(f, old, pace)
	})
	if s.view.Load().has(f) {
		s.placeObject(f)
	} else if !f.retired.Load() {
		s.removeFromItsDisk(f)
	}
	return err
}

// compareCopy reads all of a new object back from its disk, and the original once more.
func (s *Store) compareCopy(f, old *file, pace pacer) error {
	original, copied := s.sweepBlocks(old, pace), s.sweepBlocks(f, s.unpaced())
	for offset := int64(0); offset < f.RemoteSize; offset += sweepSize {
		part := frame.Extent{Offset: offset, Length: min(sweepSize, f.RemoteSize-offset)}
		want, err := original.get(part)
		if err != nil {
			return err
		}
		got, err := copied.get(part)
		if err != nil {
			return err
		}
		if int64(len(got)) != part.Length || !bytes.Equal(got, want) {
			return f.disk.Load().NoteWrite(errors.New("a segment does not read back as it was written"))
		}
	}
	return nil
}

// areDisksFilling reports whether the disks together have less than a part of their room left.
func (s *Store) areDisksFilling() bool {
	var room, total int64
	for _, d := range s.disks.all {
		if health := d.Health(); d.role == inUse && health.State == disk.Sound {
			room += max(0, s.roomOn(health))
			total += health.Total
		}
	}
	return room <= total/disksFillingBelow
}
