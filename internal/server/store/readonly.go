package store

import (
	"errors"
	"io/fs"
	"syscall"

	"github.com/shardwitness/shardwitness/internal/durable"
)

// A file system turns read-only when a write has failed, and an image is so from the start. Its shares may still be
// needed for a rebuild, so the store opens on it as on a disk with no room at all, and changes nothing until its next start.
//
// Such a store cannot take back what it lacks of a file outside its view. So it leaves none outside: it lists replaced
// files and strays beside those that share their log numbers, and readers drop the copies. As in any
// other store, a stray that it has not listed keeps it from denying anything.

// A frozenDisk shows a read-only file system as a full one. It stays so even if that is mounted for
// writing again, since the start has skipped the syncs that must come before any write.
// It takes only the indexes of objects, and keeps those in memory.
type frozenDisk struct {
	durable.FS
	indexes *memoryFiles
}

// freeze is given how many bytes of indexes may be kept.
func freeze(disk durable.FS, room int64) frozenDisk {
	return frozenDisk{FS: disk, indexes: &memoryFiles{byName: map[string]*memoryFile{}, room: room}}
}

func noRoom(op, name string) error { return &fs.PathError{Op: op, Path: name, Err: syscall.ENOSPC} }

func (d frozenDisk) Open(name string, mode durable.Mode) (durable.File, error) {
	if mode&durable.Create != 0 && isUnfinishedIndexes(name) {
		return d.indexes.create(name), nil
	}
	if mode&(durable.Write|durable.Create) != 0 {
		return nil, noRoom("open", name)
	}
	if f := d.indexes.find(name); f != nil {
		return f, nil
	}
	return d.FS.Open(name, mode)
}

func (d frozenDisk) Stat(name string) (durable.Info, error) {
	if f := d.indexes.find(name); f != nil {
		size, err := f.Size()
		return durable.Info{Size: size}, err
	}
	return d.FS.Stat(name)
}

func (d frozenDisk) Space(dir string) (free, total int64, err error) {
	_, total, err = d.FS.Space(dir)
	return 0, total, err
}

func (d frozenDisk) Rename(from, to string) error {
	if !d.indexes.rename(from, to) {
		return noRoom("rename", from)
	}
	return nil
}

// Remove leaves a file of the disk. The store removes only what it passes over anyway.
func (d frozenDisk) Remove(name string) error {
	d.indexes.remove(name)
	return nil
}

func (frozenDisk) MkdirAll(string) error { return nil }
func (frozenDisk) SyncDir(string) error  { return nil }

// IsReadOnly reports whether the store has found its file system read-only at the start. It then
// shows records that it could not sync, so the server must acknowledge none, not even a repeat (R8).
func (s *Store) IsReadOnly() bool {
	_, isFrozen := s.fs.(frozenDisk)
	return isFrozen
}

// listAllFiles is for the start of a read-only store, which has no writes to hurry for. What the
// background would find within seconds then counts from the first answer on.
func (s *Store) listAllFiles() error {
	failure := errors.Join(s.checkFiles(), s.tidySegments(), s.importer.settleStrays(), s.importer.indexCutShort())
	_, err := s.examineHidden(s.view.Load().segments, s.purges.Load())
	return errors.Join(failure, err)
}

// LastWritten returns when the newest record that the store holds was appended, in microseconds, or else 0.
func (s *Store) LastWritten() (latest int64) {
	s.catchUp()
	v := s.view.Load()
	for _, f := range v.segments {
		latest = max(latest, f.Written)
	}
	for _, f := range v.logs {
		for _, st := range s.streams.inOrder() {
			_ = f.readParts(st, func(part *logPart) { latest = max(latest, part.Written) }) // a replaced log has none
		}
	}
	return latest
}
