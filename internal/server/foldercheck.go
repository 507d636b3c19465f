package server

import (
	"bytes"
	"errors"
	"io/fs"
	"path/filepath"
	"sync/atomic"

	"github.com/shardwitness/shardwitness/internal/durable"
)

// A folderCheck notices that someone has changed the data folder under a running
// server. The store checks its own files; this is for the folder's lock, its owner
// and its copy of the cluster file. An older copy of that would undo a revocation
// at the next start, until the peers had passed on the newer one again.
type folderCheck struct {
	locked uint64                  // the identity of the folder that is locked
	sound  map[string]durable.Info // the files, as they were when last found right

	// hasFailedToKeep says that a file is out of date although nobody has touched it. Any goroutine sets it.
	hasFailedToKeep atomic.Bool
}

// checkFolder stops the server if the folder has become another's. Any other
// failure is tried again at the next check.
func (s *Server) checkFolder() {
	err := s.restoreFolder()
	if err == nil {
		return
	}
	_, isOfTheDisk := errors.AsType[*fs.PathError](err)
	if !isOfTheDisk {
		s.fail(err)
		return
	}
	if !durable.IsFull(err) {
		s.log.Warn("cannot check the data folder", "error", err)
	}
}

func (s *Server) restoreFolder() error {
	if err := s.lockAgainIfReplaced(); err != nil {
		return err
	}
	ownerErr := s.ifChanged(ownerFile, func() error { return s.checkOwner(s.Cluster().ID()) })
	if ownerErr != nil {
		return ownerErr
	}
	if s.folder.hasFailedToKeep.Swap(false) {
		delete(s.folder.sound, clusterCopy)
		delete(s.folder.sound, otherBranches)
	}
	copyErr := s.ifChanged(clusterCopy, s.restoreClusterCopy)
	if copyErr != nil || len(s.Known().Others) == 0 {
		return copyErr
	}
	return s.ifChanged(otherBranches, s.restoreOtherBranches)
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

// ifChanged calls restore, unless the file is untouched since restore last passed it.
func (s *Server) ifChanged(name string, restore func() error) error {
	found, err := s.fs.Stat(filepath.Join(s.config.Data, name))
	sound, known := s.folder.sound[name]
	if err == nil && known && found == sound {
		return nil
	}
	if err := restore(); err != nil {
		return err
	}
	s.folder.sound[name] = found
	return nil
}

func (s *Server) restoreClusterCopy() error {
	s.adopting.Lock()
	defer s.adopting.Unlock()
	return s.restoreFile(clusterCopy, s.Cluster().Marshal())
}

func (s *Server) restoreOtherBranches() error {
	s.adopting.Lock()
	defer s.adopting.Unlock()
	return s.restoreFile(otherBranches, encodeBranches(s.Known().Others))
}

func (s *Server) restoreFile(name string, current []byte) error {
	name = filepath.Join(s.config.Data, name)
	kept, _ := durable.ReadFile(s.fs, name) // one that cannot be read is written again too
	if bytes.Equal(kept, current) {
		return nil
	}
	return durable.WriteFile(s.fs, name, current)
}
