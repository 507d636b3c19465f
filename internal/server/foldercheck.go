package server

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/shardwitness/shardwitness/internal/durable"
)

// A folderCheck notices that someone has changed the data folder under a running server. The
// store checks its own files; this is for the folder's lock, its owner and the orders.
type folderCheck struct {
	locked uint64        // the identity of the folder that is locked
	owner  *durable.Info // the owner file, as it was when last found right
}

// checkFolder stops the server if the folder has become another's. Any other
// failure is tried again at the next check.
func (s *Server) checkFolder() {
	err := s.reclaimFolder()
	_, isOfTheDisk := errors.AsType[*fs.PathError](err)
	switch {
	case err == nil:
		s.warnOfFolder(errors.Join(s.orders.RestoreFiles(), s.notices.Restore()))
	case isOfTheDisk:
		s.warnOfFolder(err)
	default:
		s.fail(err)
	}
}

// warnOfFolder says nothing of a full disk, which shows in the status.
func (s *Server) warnOfFolder(err error) {
	if err != nil && !durable.IsFull(err) {
		s.log.Warn("cannot check the data folder", "error", err)
	}
}

// reclaimFolder reads the owner file only if someone has touched it.
func (s *Server) reclaimFolder() error {
	if err := s.lockAgainIfReplaced(); err != nil {
		return err
	}
	found, err := s.fs.Stat(filepath.Join(s.config.Data, ownerFile))
	if err == nil && s.folder.owner != nil && found == *s.folder.owner {
		return nil
	}
	if err := s.checkOwner(s.Cluster().ID()); err != nil {
		return err
	}
	s.folder.owner = &found
	return nil
}

// lockAgainIfReplaced is needed since the lock stays with a folder that is
// deleted or moved, and a second server could then start in the new one.
func (s *Server) lockAgainIfReplaced() error {
	dir := s.config.Data
	if err := s.fs.MkdirAll(dir); err != nil {
		return err
	}
	found, err := s.fs.Stat(dir)
	if err != nil || found.Identity == s.folder.locked {
		return err
	}
	lock, err := s.fs.Lock(dir)
	if err != nil {
		return err
	}
	s.log.Warn("the data folder has been deleted or replaced", "folder", dir)
	s.lock.Close()
	s.lock = lock
	s.folder.locked = found.Identity
	return nil
}
