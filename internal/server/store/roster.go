package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"regexp"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/server/store/disk"
	"github.com/shardwitness/shardwitness/internal/server/store/frame"
)

// The roster is a small file with the path and the mount point of each disk that the store has used. It guards
// against mistakes: a disk that is left off the command line is still read, and a bare mount point is not taken for
// a new disk. What the store holds never depends on it.

const (
	rosterFile = "disks"

	// MaxDisks and MaxDiskPath bound what a server tells of its disks.
	MaxDisks    = 512
	MaxDiskPath = 1024
)

// openDisks comes before the segments are listed.
func (s *Store) openDisks() error {
	mountPoints, err := s.readRoster()
	if err != nil {
		return err
	}
	for role, paths := range [...][]string{inUse: s.opts.Disks, draining: s.opts.Drain} {
		for _, path := range paths {
			if err := s.addDisk(path, diskRole(role), mountPoints); err != nil {
				return err
			}
		}
	}
	named := len(s.disks.all)
	if named > MaxDisks {
		return fmt.Errorf("it can use at most %d disks", MaxDisks)
	}
	if named > 0 && !s.usesDisks() {
		return errors.New("a disk can only be drained onto others: name one with --disk")
	}
	for _, path := range slices.Sorted(maps.Keys(mountPoints)) {
		if s.diskAt(path) == nil && len(s.disks.all) < MaxDisks {
			s.disks.all = append(s.disks.all, s.newDisk(path, unlisted, mountPoints[path]))
		}
	}
	slices.SortStableFunc(s.disks.all, func(a, b *dataDisk) int { return cmp.Compare(a.role, b.role) })

	// A new path in the place of a known one is probably that one, mistyped.
	areAllNamed := len(s.disks.all) == named
	for _, d := range s.disks.all {
		if areAllNamed && d.role == inUse && mountPoints[d.Path()] == "" {
			d.MakePath()
		}
	}
	s.lookAtDisks()
	return nil
}

func (s *Store) addDisk(given string, role diskRole, mountPoints map[string]string) error {
	path, err := filepath.Abs(given)
	if err != nil {
		return err
	}
	if given == "" || len(path) > MaxDiskPath {
		return fmt.Errorf("%q cannot be the path of a disk", given)
	}
	if known := s.diskAt(path); known != nil {
		known.role = role // --drain goes before --disk
		return nil
	}
	s.disks.all = append(s.disks.all, s.newDisk(path, role, mountPoints[path]))
	return nil
}

func (s *Store) diskAt(path string) *dataDisk {
	for _, d := range s.disks.all {
		if d.Path() == path {
			return d
		}
	}
	return nil
}

func (s *Store) usesDisks() bool {
	return slices.ContainsFunc(s.disks.all, func(d *dataDisk) bool { return d.role == inUse })
}

func (s *Store) newDisk(path string, role diskRole, mountPoint string) *dataDisk {
	options := disk.Options{FS: s.fs, Path: path, Owner: s.opts.Owner.String(), IsOwner: ownerPattern.MatchString, IsBeingPut: s.isBeingPut,
		MountPoint: mountPoint, IsReadOnly: role == unlisted || s.IsReadOnly(), IsDraining: role == draining}
	return &dataDisk{Disk: disk.New(options), role: role, unverified: make(chan struct{}, 1), reported: disk.Sound}
}

func (s *Store) isBeingPut(object string) bool {
	f, _ := parseName(object)
	if f == nil {
		return false
	}
	_, isMoving := s.moving.Load(f.id)
	return isMoving
}

var ownerPattern = regexp.MustCompile(`^[0-9a-f]{16}-server[0-9]+$`)

func (s *Store) readRoster() (mountPoints map[string]string, err error) {
	r, err := s.readState(rosterFile, frame.Disks)
	mountPoints = map[string]string{}
	for r != nil && r.Err() == nil && r.Len() > 0 {
		path, mountPoint := r.Bytes(MaxDiskPath), r.Bytes(MaxDiskPath)
		if r.Err() == nil {
			mountPoints[string(path)] = string(mountPoint)
			s.disks.roster = codec.Bytes(codec.Bytes(s.disks.roster, path), mountPoint)
		}
	}
	return mountPoints, err
}

// keepRoster writes the roster if it has changed. After a failure, the next look tries again.
func (s *Store) keepRoster() {
	if len(s.disks.all) == 0 || !s.disks.rosterLock.TryLock() {
		return
	}
	defer s.disks.rosterLock.Unlock()
	var fields []byte
	for _, d := range s.disks.all {
		if mountPoint := d.Health().MountPoint; mountPoint != "" && !d.isForgotten {
			fields = codec.Bytes(codec.Bytes(fields, []byte(d.Path())), []byte(mountPoint))
		}
	}
	if !bytes.Equal(fields, s.disks.roster) && s.writeState(rosterFile, frame.Disks, fields) == nil {
		s.disks.roster = fields
	}
}

// renewRoster is for a start. It drops the unlisted disks of which nothing is needed.
//
// If a folder below a mount point has objects in use, and none is missing, the operator has moved the disk's there.
func (s *Store) renewRoster() error {
	needed, lost := s.bytesByDisk()
	for _, d := range s.disks.all {
		if d.Health().State == disk.Unmounted && needed[d] > 0 && len(lost) == 0 {
			d.ForgetMountPoint()
			d.Look()
		}
	}

	told := s.Disks()
	for _, d := range s.disks.all {
		d.isForgotten = !slices.ContainsFunc(told, func(status DiskStatus) bool { return status.Path == d.Path() })
	}
	s.keepRoster()
	return nil
}
