package store

import (
	"io/fs"
	"syscall"

	"github.com/shardwitness/shardwitness/internal/durable"
)

// A file system turns read-only when a write has failed. Its shares may still be needed for a rebuild,
// so the store opens on it as on a disk with no room at all, and changes nothing until its next start.

// A frozenDisk shows a read-only file system as a full one. It stays so even if that is mounted for
// writing again, since the start has skipped the syncs that must come before any write.
type frozenDisk struct{ durable.FS }

func noRoom(op, name string) error { return &fs.PathError{Op: op, Path: name, Err: syscall.ENOSPC} }

func (d frozenDisk) Open(name string, mode durable.Mode) (durable.File, error) {
	if mode&(durable.Write|durable.Create) != 0 {
		return nil, noRoom("open", name)
	}
	return d.FS.Open(name, mode)
}

func (d frozenDisk) Space(dir string) (free, total int64, err error) {
	_, total, err = d.FS.Space(dir)
	return 0, total, err
}

func (frozenDisk) Rename(from, _ string) error { return noRoom("rename", from) }

// Remove leaves the file. The store removes only what it passes over anyway.
func (frozenDisk) Remove(string) error   { return nil }
func (frozenDisk) MkdirAll(string) error { return nil }
func (frozenDisk) SyncDir(string) error  { return nil }

// IsReadOnly reports whether the store has found its file system read-only at the start. It then
// shows records that it could not sync, so the server must acknowledge none, not even a repeat (R8).
func (s *Store) IsReadOnly() bool {
	_, isFrozen := s.fs.(frozenDisk)
	return isFrozen
}
