package store

import (
	"cmp"
	"errors"
	"slices"
)

// errGone stops work that would replace a file which has been deleted. Someone
// may only have moved it away, and its replacement would keep it from counting
// when they bring it back.
var errGone = errors.New("a file has been deleted")

func isGone(f *file) bool { return f.gone.Load() }

// tidySegments takes deleted segments out of the view and the catalogue, and
// takes in those that have been put back.
func (s *Store) tidySegments() error {
	return errors.Join(s.importer.takeInEndedCopies(), s.dropAndAdopt())
}

func (s *Store) dropAndAdopt() error {
	s.dropGoneSegments()
	s.unlistDropped()
	if !s.mayHaveReturned.Swap(false) {
		return nil
	}
	err := errors.Join(s.reportForeignFiles(), s.adoptReturned())
	if err != nil {
		s.mayHaveReturned.Store(true)
	}
	return err
}

// dropGoneSegments changes nothing for readers, who already pass over them.
func (s *Store) dropGoneSegments() {
	if !slices.ContainsFunc(s.view.Load().segments, isGone) {
		return
	}
	a := &s.account
	a.mu.Lock()
	defer a.mu.Unlock()
	s.viewMu.Lock()
	defer s.viewMu.Unlock()
	old := s.view.Load()
	var kept []*file
	for _, f := range old.segments {
		if isGone(f) && !f.claimed {
			a.dropped = append(a.dropped, f)
			defer f.retired.Store(true)
		} else {
			kept = append(kept, f)
		}
	}
	s.view.Store(newView(old.logs, kept, old.merges+1))
}

// dropLog takes a deleted log, which is no longer appended to, out of the view.
func (s *Store) dropLog(f *file) {
	s.viewMu.Lock()
	v := *s.view.Load()
	v.logs = slices.DeleteFunc(slices.Clone(v.logs), func(g *file) bool { return g == f })
	s.view.Store(&v)
	s.viewMu.Unlock()
	f.retired.Store(true)
	s.catchUp()
	s.dropRetained(f)
	f.log.saving.Lock()
	defer f.log.saving.Unlock()
	s.remove(s.pathOf(f, logIndexExt)) // one that stays is never read
}

func (s *Store) unlistDropped() {
	a := &s.account
	a.mu.Lock()
	dropped := a.dropped
	a.dropped = nil
	a.mu.Unlock()
	if len(dropped) > max(maxTraced, len(s.view.Load().segments)) {
		s.catalogue.Discard() // it is quicker to list what is left
		return
	}
	for _, f := range dropped {
		// An older catalogue may have named a segment that has since been put back. One that
		// came back during the removal would have the same id, and lose its new rows.
		s.adopting.Lock()
		if s.view.Load().byID[f.id] == nil && s.ctx.Err() == nil {
			s.unlist(f)
		}
		s.adopting.Unlock()
	}
}

// adoptReturned enters the segments that the store did not make, if they are whole
// and fit into a gap. The others are left for the next start to judge.
func (s *Store) adoptReturned() (failure error) {
	names, err := s.sortedSegmentNames()
	if err != nil {
		return unlessMissing(err)
	}
	var returned []*file
	for _, name := range names {
		f, ext := s.parseOwnName(name)
		readable := ext == segmentExt || ext == onDiskExt || ext == remoteExt && s.bucket != nil
		if f != nil && readable && s.view.Load().byID[f.id] == nil && !hasNote(f, names) {
			returned = append(returned, f)
		}
	}
	slices.SortFunc(returned, compareFiles)
	for _, f := range returned {
		failure = cmp.Or(failure, s.adopt(f))
	}
	return failure
}

// hasPlaceFor reports whether a segment may enter the view. Files replace each other by their log numbers, so two may
// share one only where nothing is ever removed (readonly.go).
func (s *Store) hasPlaceFor(f *file) bool {
	v := s.view.Load()
	return !v.overlaps(f) || s.IsReadOnly() && !v.hasID(f.id)
}

func (s *Store) adopt(f *file) error {
	s.adopting.Lock()
	defer s.adopting.Unlock()
	if !s.hasPlaceFor(f) {
		return nil
	}
	size, err := s.sizeOf(f)
	whole := false
	if err == nil {
		whole, err = s.hasTrailer(f, size) // it may still be being copied
	}
	if whole {
		return s.takeIn(f)
	}
	s.handles.drop(f)
	return err
}

// takeIn enters a segment that fits into a gap. The caller holds adopting.
func (s *Store) takeIn(f *file) error {
	s.opts.Logger.Info("a segment has been put back", "file", f.stem())
	// What the server has read meanwhile is as wrong now as after a loss.
	s.losses.begin()
	f.ofObject.set(version{}, neverVerified)
	err := s.enter(f, nil)
	s.placeObject(f)
	s.losses.add(lossOfAnything)
	if err != nil {
		s.handles.drop(f)
	}
	return err
}
