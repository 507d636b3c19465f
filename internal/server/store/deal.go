package store

import (
	"cmp"
	"errors"
	"io"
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
	for c := range s.candidates() {
		isDue := c.isFinal || c.written() < before || s.isFilling()
		f := c.segments[0]
		if f.onDisk {
			from := f.disk.Load()
			isToDrain := from != nil && from.role == draining || len(mayHaveCopies) > 0 && f.hasSecondCopy(mayHaveCopies)
			drainWaits = drainWaits || isToDrain && s.hasUrgentSegments()
			isDue = isToDrain && !drainWaits
		}
		if !isDue {
			continue
		}
		s.holdRoomToMove(c.segments[0])
		err := s.withClaim(c.segments, func() error { return s.deal(c.segments) })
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
func (s *Store) deal(old []*file) error {
	for {
		to := s.takeDisk(blockBytesOf(old))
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

func (s *Store) moveToDisk(old []*file, to *dataDisk) error {
	f := s.successorOf(old)
	f.onDisk = true
	f.disk.Store(to)
	m := move{store: s, to: diskPlace{store: s, disk: to}, f: f, old: old}
	err := m.run()
	if s.view.Load().has(f) {
		s.placeObject(f)
	} else if !f.retired.Load() && s.removeIndexesForGood(f) == nil {
		s.removeFromItsDisk(f)
	}
	return err
}

// A diskPlace is one of the disks, as a move uses it.
type diskPlace struct {
	store *Store
	disk  *dataDisk
}

func (p diskPlace) put(f *file, from io.Reader, size int64) error {
	return p.disk.Put(f.object(), from, size)
}

func (p diskPlace) version(f *file) (version, error) {
	return versionOf(p.disk.Object(f.object())), nil
}

func (p diskPlace) readBack(f *file, each func([]byte) error) error {
	in := p.store.sweepBlocks(f, p.store.unpaced())
	for offset := int64(0); offset < f.RemoteSize; offset += sweepSize {
		part, err := in.get(frame.Extent{Offset: offset, Length: min(sweepSize, f.RemoteSize-offset)})
		if err != nil {
			return err
		}
		if err := each(part); err != nil {
			return err
		}
	}
	return nil
}

func (p diskPlace) blame() error {
	return p.disk.NoteWrite(errors.New("a segment does not read back as it was written"))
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
