package store

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"sync/atomic"
)

// This file makes it seen if the remote store will not do its work. A wrong name or key would
// otherwise show only at the first move, after a week, and a missing right at the first expiry.

// probeObject cannot be the name of a segment.
const probeObject = "probe"

// remoteFaults says which kinds of work failed the last time that they were tried.
type remoteFaults struct{ probing, moving atomic.Bool }

// RemoteFails reports whether the remote store fails to take or to remove objects. The log says why.
func (s *Store) RemoteFails() bool {
	return s.remoteFaults.probing.Load() || s.remoteFaults.moving.Load()
}

// probeRemote does with one small object all that a segment will need.
func (s *Store) probeRemote() (err error) {
	defer func() { s.remoteFaults.probing.Store(err != nil) }()
	sent := []byte(rand.Text())
	if err := s.bucket.put(s.ctx, probeObject, bytes.NewReader(sent), int64(len(sent))); err != nil {
		return fmt.Errorf("putting an object: %w", err)
	}
	got, err := s.bucket.readAt(s.ctx, probeObject, int64(len(sent)), make([]byte, len(sent)), 0)
	if err != nil {
		return fmt.Errorf("reading an object: %w", err)
	}
	if !bytes.Equal(got, sent) {
		return remoteError(errors.New("an object does not read back as it was sent: does another server have the same prefix?"))
	}
	if err := s.bucket.list(s.ctx, func(string, objectInfo) {}); err != nil {
		return fmt.Errorf("listing the objects: %w", err)
	}

	// Under Object Lock no version can go so soon. Whether one can later shows only then.
	err = s.bucket.remove(s.ctx, probeObject)
	if errors.Is(err, errVersionStays) {
		s.opts.Logger.Warn("the bucket keeps versions, and one cannot be removed yet: expiry needs the right to remove them, and any lock to have ended", "error", err)
		return nil
	}
	if err != nil {
		return fmt.Errorf("removing an object: %w", err)
	}
	return nil
}
