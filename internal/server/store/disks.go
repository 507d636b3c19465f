package store

import (
	"errors"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/gate"
	"github.com/shardwitness/shardwitness/internal/server/store/disk"
	"github.com/shardwitness/shardwitness/internal/server/store/frame"
)

// This file finds the objects of the segments that have moved to disks (R43).
//
// Nothing records which disk has which object. An object's name is unique, and it is wherever a look finds
// it. So disks may change places, and an operator may copy objects from one to another. One that no disk
// has is missing, just as in a bucket: its indexes stay, and say exactly what to repair.

// A dataDisk is one of the disks, as the store uses it.
type dataDisk struct {
	*disk.Disk
	role        diskRole
	isTaking    atomic.Bool   // a move to it is under way
	unremovable sync.Map      // the names of unwanted objects that it has failed to remove, with Store.Losses at that time
	unverified  chan struct{} // wakes the reading of its objects
	isForgotten bool          // it is left out of the roster
	reported    disk.State    // the last that was logged; only its looks use this
}

type diskRole int

const (
	inUse    diskRole = iota
	draining          // it takes nothing, and its objects move to the others
	unlisted          // an earlier run was given it, and this one was not; it is only read
)

// A diskSet is all of a store's disks.
type diskSet struct {
	all []*dataDisk // by role; it never changes

	placing   gate.Lock   // held to decide where an object is
	mustPlace atomic.Bool // a reader has missed an object that a look may not miss

	rosterLock gate.Lock
	roster     []byte // as it was last read or written
}

// lookAtDisk never fails, so that it is never put off: a loss must be noticed in time.
func (s *Store) lookAtDisk(d *dataDisk) error {
	hasChanged := d.Look()
	s.reportHealth(d)
	wasMissed := s.disks.mustPlace.Swap(false)
	if hasChanged || wasMissed {
		s.placeObjects()
	}
	s.keepRoster()
	return nil
}

// lookAtDisks looks at all side by side, so a start waits only once for those that hang.
func (s *Store) lookAtDisks() {
	var looking sync.WaitGroup
	for _, d := range s.disks.all {
		looking.Go(func() {
			d.Look()
			s.reportHealth(d)
		})
		if s.opts.manual {
			looking.Wait()
		}
	}
	looking.Wait()
}

func (s *Store) reportHealth(d *dataDisk) {
	health := d.Health()
	switch {
	case health.State == d.reported:
	case health.State == disk.Sound:
		s.opts.Logger.Info("a disk is in order again", "disk", d.Path(), "bytes", health.Held)
	case health.State == disk.Unwritable:
		s.opts.Logger.Error("a disk cannot be written: drain it, and replace it", "disk", d.Path(), "error", health.Cause)
	case d.role != unlisted:
		s.opts.Logger.Error("a disk is away: what it had is repaired from the peers, and counts again if it comes back",
			"disk", d.Path(), "state", health.State, "error", health.Cause)
	}
	d.reported = health.State
}

// placeObjects brings the segments into line with what the disks were last seen to have.
func (s *Store) placeObjects() error {
	for _, f := range s.view.Load().segments {
		s.placeObject(f)
	}
	if len(s.disks.all) > 0 {
		wake(s.objectsChanged)
	}
	return nil
}

// placeObject does so for one segment. It must follow each time that a segment enters the view, since
// the look that has seen its disk go may have come just before.
func (s *Store) placeObject(f *file) {
	if !f.onDisk {
		return
	}
	s.disks.placing.Lock()
	defer s.disks.placing.Unlock()
	d, found := s.findObject(f)
	usable := f.usableBytes(found.Size)
	if usable > 0 {
		f.disk.Store(d)
		s.see(f, &f.ofObject, found)
		if f.ofObject.isSuspect() {
			wake(d.unverified)
		}
	}
	s.followObject(f, usable)
}

// findObject returns the disk that has the most of f's object. Of equals, it prefers one that is in use.
func (s *Store) findObject(f *file) (best *dataDisk, most durable.Info) {
	name := f.object()
	if d := f.disk.Load(); d != nil && d.role == inUse {
		if found := d.Object(name); found.Size == f.RemoteSize {
			return d, found
		}
	}
	for _, d := range s.disks.all {
		if found := d.Object(name); f.usableBytes(found.Size) > f.usableBytes(most.Size) {
			best, most = d, found
		}
	}
	return best, most
}

// isOn reports whether a disk has f's object.
func (f *file) isOn(d *dataDisk) bool { return f.disk.Load() == d && !f.lacksObject() }

// A diskAway is errNoObject for a disk.
type diskAway struct{}

func (diskAway) Error() string        { return "the disk with those records is away" }
func (diskAway) Is(target error) bool { return target == errNoObject }

// isDetached reports whether an error says that a whole device or mount has gone.
func isDetached(err error) bool {
	number, _ := errors.AsType[syscall.Errno](err)
	return slices.Contains([]syscall.Errno{syscall.ENODEV, syscall.ENXIO, syscall.ENOTCONN, syscall.ESTALE}, number)
}

// readFromDisk is readAt for an object. A bad sector is damage like any other.
func (s *Store) readFromDisk(f *file, buf []byte, offset int64, mode durable.Mode) (b []byte, err error) {
	err = fs.ErrNotExist
	d := f.disk.Load()
	if d != nil && !f.lacksObject() {
		b, err = d.ReadAt(f.object(), buf, offset, mode)
	}
	switch {
	case len(b) < len(buf) && f.retired.Load():
		return nil, errRetired
	case err == nil || durable.IsShortage(err):
		return b, err
	case isUnreadable(err) && !isDetached(err):
		f.failedReads.Add(1)
		n := readAroundBadBlocks(buf, offset, len(b), func(block []byte, at int64) (int, error) {
			got, err := d.ReadAt(f.object(), block, at, mode)
			return len(got), err
		})
		return buf[:n], nil
	}
	s.loseBlocks(f, 0)
	s.disks.mustPlace.Store(true)
	return nil, diskAway{}
}

// punchObject is punch for an object. That is no reason to read it again.
func (s *Store) punchObject(f *file, blocks []frame.Extent) error {
	d, name := f.disk.Load(), f.object()
	if d == nil || f.lacksObject() {
		return diskAway{}
	}
	for _, e := range blocks {
		before, err := d.Punch(name, e.Offset, e.Length)
		if err != nil {
			return err
		}
		s.noteOwnChange(f, &f.ofObject, before, d.Object(name))
		if err := s.sleep(0); err != nil {
			return err
		}
	}
	return nil
}

// removeFromItsDisk removes the copy of an unwanted object that the store has used. Any other copy
// may be sounder than that, and is found later, as a stray.
func (s *Store) removeFromItsDisk(f *file) {
	d, name := f.disk.Load(), f.object()
	losses := s.Losses()
	if d != nil && d.Has(name) && d.Remove(name) != nil {
		d.unremovable.Store(name, losses) // the failure shows in the disk's health
	}
}

// hasSecondCopy reports whether another of some disks has a file with the name of f's object.
func (f *file) hasSecondCopy(disks []*dataDisk) bool {
	own, name := f.disk.Load(), f.object()
	return slices.ContainsFunc(disks, func(d *dataDisk) bool { return d != own && d.Has(name) })
}

// disksWithUnusedFiles returns the named disks that have files besides the objects which the store reads there.
func (s *Store) disksWithUnusedFiles() (disks []*dataDisk) {
	used := map[*dataDisk]int{}
	for _, f := range s.view.Load().segments {
		if f.onDisk && !f.lacksObject() {
			used[f.disk.Load()]++
		}
	}
	for _, d := range s.disks.all {
		if d.role != unlisted && d.Count() != used[d] && !s.isDuplicate(d) {
			disks = append(disks, d)
		}
	}
	return disks
}

// A DiskStatus describes one disk for the operator.
type DiskStatus struct {
	Path string
	// State is a disk.State or, of a sound disk, "full", "draining", "drained", "unlisted" or "duplicate".
	State       string
	Free, Total int64
	// Held is the bytes of the objects on it, and Lost of those that it has lost since the start and that are still awaited.
	Held, Lost int64
}

// NeedsOperator reports whether something is wrong with the disk.
func (d DiskStatus) NeedsOperator() bool {
	return !slices.Contains([]string{string(disk.Sound), "full", "draining", "drained"}, d.State)
}

// Disks describes the disks, as of a second ago. It never waits for one.
func (s *Store) Disks() (all []DiskStatus) {
	if len(s.disks.all) == 0 {
		return nil
	}
	needed, lost := s.bytesByDisk()
	for _, d := range s.disks.all {
		health := d.Health()
		status := DiskStatus{Path: d.Path(), State: string(health.State), Free: max(health.Free, 0), Total: health.Total, Held: health.Held, Lost: lost[d]}
		mayHaveWhatIsLost := health.State != disk.Sound && lost[d]+lost[nil] > 0
		switch {
		case d.role == unlisted && (health.Held == 0 && !mayHaveWhatIsLost || s.isDuplicate(d)):
			continue
		case s.isDuplicate(d):
			status.State = "duplicate"
		case health.State != disk.Sound:
		case d.role == unlisted:
			status.State = "unlisted"
		case d.role == draining:
			status.State = "draining"
		case s.roomOn(health) < min(s.opts.SegmentSize, health.Total/16):
			status.State = "full"
		}
		isReadable := health.IsListed && (health.State == disk.Sound || health.State == disk.Unwritable)
		if d.role == draining && isReadable && needed[d] == 0 && !s.mayHaveWantedObject(d) {
			status.State = "drained"
		}
		all = append(all, status)
	}
	return all
}

// isDuplicate reports whether an earlier path leads to the same disk.
func (s *Store) isDuplicate(d *dataDisk) bool {
	folder := d.Health().Folder
	isSame := func(other *dataDisk) bool { return other.Health().Folder == folder }
	return folder != [2]uint64{} && slices.ContainsFunc(s.disks.all[:slices.Index(s.disks.all, d)], isSame)
}

// mayHaveWantedObject also counts the strays that are not settled yet, or not since the last loss.
func (s *Store) mayHaveWantedObject(d *dataDisk) bool {
	return slices.ContainsFunc(d.Names(), func(name string) bool {
		losses, _ := d.unremovable.Load(name)
		isUnwanted := losses == s.Losses()
		f, _ := s.parseOwnName(name)
		return f != nil && !isUnwanted
	})
}

// roomOn leaves a disk the same reserve as the data folder.
func (s *Store) roomOn(health disk.Health) int64 { return health.Free - s.reserveOf(health.Total) }

// bytesByDisk adds up the segments' objects that each disk has, and those that it was the last to have.
func (s *Store) bytesByDisk() (needed, lost map[*dataDisk]int64) {
	needed, lost = map[*dataDisk]int64{}, map[*dataDisk]int64{}
	for _, f := range s.view.Load().segments {
		if f.onDisk && f.lacksObject() {
			lost[f.disk.Load()] += f.RemoteSize
		} else if f.onDisk {
			needed[f.disk.Load()] += f.RemoteSize
		}
	}
	return needed, lost
}
