package store

import (
	"errors"
	"path/filepath"
	"sync/atomic"
	"syscall"

	"github.com/shardwitness/shardwitness/internal/durable"
)

// A file system can show free room that a quota withholds. So once a quota has refused a write, the store
// tries to take some room each second, and counts as having none for as long as that is refused too.
const (
	quotaTrialFile = "room" + tmpExt
	quotaTrialSize = 16 << 20
)

// A quotaState is what the store knows of a quota on its data folder.
type quotaState struct{ isSuspected, isFull atomic.Bool }

// NoteFailedWrite has the store look for a full quota, if that is what an error speaks of.
func (s *Store) NoteFailedWrite(err error) {
	if errors.Is(err, syscall.EDQUOT) {
		s.quota.isSuspected.Store(true)
	}
}

func (s *Store) followQuota() {
	if s.quota.isSuspected.Swap(false) || s.quota.isFull.Load() {
		s.quota.isFull.Store(errors.Is(s.tryToTakeRoom(), syscall.EDQUOT))
	}
}

func (s *Store) tryToTakeRoom() error {
	path := filepath.Join(s.dir, quotaTrialFile)
	out, err := s.fs.Open(path, durable.Create)
	if err != nil {
		return err
	}
	return errors.Join(durable.Allocate(out, 0, quotaTrialSize), out.Close(), s.fs.Remove(path))
}
