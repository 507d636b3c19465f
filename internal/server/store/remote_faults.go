package store

import (
	"bytes"
	"context"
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
type remoteFaults struct {
	probing, moving atomic.Bool
	// hasListedProbe says that the store has shown, in this run, that what is put there can be read and found again.
	hasListedProbe atomic.Bool
	// locks says that the bucket has locked the last probe, and keepsExpired that a lock is keeping records which have expired.
	locks, keepsExpired atomic.Bool
}

// moveOnceProbed keeps segments from going where no listing would find them, and so no cut or purge.
func (s *Store) moveOnceProbed() error {
	if !s.remoteFaults.hasListedProbe.Load() {
		return nil
	}
	return s.moveSegments()
}

// RemoteFails reports whether the remote store fails to take or to remove objects. The log says why.
func (s *Store) RemoteFails() bool {
	return s.remoteFaults.probing.Load() || s.remoteFaults.moving.Load() || s.remoteFaults.keepsExpired.Load()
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
	isListed := false
	if err := s.bucket.list(s.ctx, func(name string, _ objectInfo) { isListed = isListed || name == probeObject }); err != nil {
		return fmt.Errorf("listing the objects: %w", err)
	}
	if !isListed {
		return remoteError(errors.New("an object that was put there is not listed: is the URL of the form https://HOST/BUCKET/PREFIX?"))
	}
	err = s.probeRemoval() // before any move, which has to know whether the bucket locks
	if !s.remoteFaults.hasListedProbe.Swap(true) {
		wake(s.mayMove)
	}
	return err
}

func (s *Store) probeRemoval() error {
	err := s.bucket.remove(s.ctx, probeObject)
	if errors.Is(err, errVersionStays) {
		return s.probeRemovalOfVersions(err)
	}
	if err != nil {
		return fmt.Errorf("removing an object: %w", err)
	}
	s.remoteFaults.locks.Store(false)
	return nil
}

// probeRemovalOfVersions tells Object Lock from a missing right, which a store may refuse in the same words.
// The marker that now hides the probe is a version too, and no lock covers a marker.
func (s *Store) probeRemovalOfVersions(refusal error) error {
	ctx, cancel := context.WithTimeout(s.ctx, s.bucket.timeout)
	defer cancel()
	key := s.bucket.key(probeObject)
	objects, err := s.bucket.listVersions(ctx, key, func(name string) bool { return name == probeObject })
	if err != nil {
		return fmt.Errorf("listing the versions of an object: %w", err)
	}
	markers := objects[probeObject].markers
	if len(markers) == 0 {
		return fmt.Errorf("removing an object: %w", refusal)
	}
	if err := s.bucket.removeVersion(ctx, key, markers[0]); err != nil {
		return fmt.Errorf("removing a version, which takes the right s3:DeleteObjectVersion: %w", err)
	}
	s.remoteFaults.locks.Store(true)
	s.opts.Logger.Info("the bucket locks new objects, so expiry will wait for their locks to end", "refusal", refusal)
	return nil
}
