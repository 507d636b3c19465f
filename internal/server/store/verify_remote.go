package store

import (
	"bytes"
	"cmp"
	"fmt"
	"path/filepath"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/server/store/frame"
)

// An object in the remote store is vouched for like a file: only in the version in which the store has read
// all of it. A copied bucket can have holes behind the right names and lengths, just as a copied disk can.

// notRecorded is the version under which an older release has listed every remote object in the catalogue.
// That release had read the object back, so the first version that is seen is taken for that one.
var notRecorded = version{}

// lookAtObject notes how the object of a remote segment is now.
func (s *Store) lookAtObject(f *file) error {
	found, err := s.bucket.stat(s.ctx, f.object(), f.RemoteSize)
	if err != nil {
		return err
	}
	usable := f.usableBytes(found.size)
	if usable > 0 {
		// This comes first, or an object that is back would count as verified for a moment.
		s.seeObject(f, found.version)
	}
	s.followObject(f, usable)
	return nil
}

func (s *Store) seeObject(f *file, now version) {
	v := &f.ofObject
	v.mu.Lock()
	v.seen = now
	isFromOlderRelease := v.verified == notRecorded
	v.mu.Unlock()
	if isFromOlderRelease {
		s.vouchFor(f, v, now)
	}
}

// verifyObjects reads the remote objects that are not verified. Someone is waiting, so the scrub's rate
// does not apply. One that is not given out holds up no other.
func (s *Store) verifyObjects() (failure error) {
	pace := s.paceOn(nil)
	for _, f := range s.view.Load().segments {
		if !f.remote || !f.hasUnverifiedObject() {
			continue
		}
		err := s.verifyObject(f, pace)
		failure = cmp.Or(failure, unlessAway(unlessRetired(err)))
		if err := s.sleep(0); err != nil {
			return err
		}
	}
	return failure
}

func (s *Store) verifyObject(f *file, pace pacer) error {
	if err := s.lookAtObject(f); err != nil || f.lacksObject() {
		return err
	}
	seen, _ := f.ofObject.get() // before the reading, so that a change during it counts
	if err := s.scrubSegment(f, pace); err != nil {
		return err
	}
	if !f.lacksObject() { // the reading passes over the blocks of one that has gone meanwhile
		s.vouchFor(f, &f.ofObject, seen)
	}
	return nil
}

// failedReadsFile keeps a restart from ending the doubt about an object that is not given out. Each
// line has a segment's id, and the offset and the length of a read that has yet to succeed.
const (
	failedReadsFile = "failed-reads"
	failedReadLine  = "%x %d %d\n"
)

// recallFailedReads has the reads in that file repeated, and returns its text.
func (s *Store) recallFailedReads() []byte {
	text, _ := durable.ReadFile(s.fs, filepath.Join(s.dir, failedReadsFile)) // most stores never have one
	for line := range bytes.Lines(text) {
		var id uint64
		var e frame.Extent
		_, err := fmt.Sscanf(string(line), failedReadLine, &id, &e.Offset, &e.Length)
		f := s.view.Load().byID[id]
		if err == nil && f != nil && e.Offset >= 0 && e.Length > 0 && e.Length <= f.RemoteSize {
			f.notGiven.CompareAndSwap(nil, &e)
		}
	}
	return text
}

// noteFailedReads brings the file up to date, given its present text.
func (s *Store) noteFailedReads(segments []*file, noted []byte) {
	var text []byte
	for _, f := range segments {
		if e := f.notGiven.Load(); e != nil {
			text = fmt.Appendf(text, failedReadLine, f.id, e.Offset, min(e.Length, f.RemoteSize))
		}
	}
	if bytes.Equal(text, noted) {
		return
	}
	if err := durable.WriteFile(s.fs, filepath.Join(s.dir, failedReadsFile), text); err != nil {
		s.opts.Logger.Warn("cannot note which objects the remote store has not given out", "error", err)
	}
}
