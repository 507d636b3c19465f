package store

import (
	"errors"
	"maps"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/store/catalogue"
	"github.com/shardwitness/shardwitness/internal/server/store/segment"
)

func (s *Store) newCatalogue() *catalogue.Catalogue {
	o := catalogue.Options{Dir: filepath.Join(s.dir, catalogueDir), IsReadOnly: s.IsReadOnly(),
		Cache: s.opts.CatalogueCache, Logger: s.opts.Logger, Reconcile: s.reconcile}
	// Pebble writes from goroutines of its own. So a test that numbers the steps
	// of a simulated disk, to fail each in turn, has its files kept in memory.
	if !s.opts.manual || s.fs == durable.OS || s.opts.catalogueOnDisk {
		o.Disk = s.fs
	}
	return catalogue.New(o)
}

// tendCatalogue reopens a catalogue that has failed, or that can go back to the disk.
func (s *Store) tendCatalogue() error {
	c := s.catalogue
	hasRoomAgain := c.IsOverlaid() && s.free.Load() >= s.reserve()
	if !c.HasFailed() && !hasRoomAgain {
		return nil
	}
	s.measureSpace() // it fails if the folder is gone, which Pebble makes again
	return c.Renew()
}

// reconcile opens the catalogue, and brings it and the account into line with
// the segments of the view. The catalogue may be older than they are, or newer,
// or empty. A start and a running store go the same way here. The caller holds
// the catalogue's lock exclusively.
func (s *Store) reconcile() (err error) {
	c, a := s.catalogue, &s.account
	a.mu.Lock()
	a.loaded = false
	a.mu.Unlock()

	if err := c.Open(!s.hasRoomForCatalogue(), s.fillCatalogue); err != nil {
		return err
	}
	a.mu.Lock()
	a.loaded = true
	a.mu.Unlock()
	return nil
}

// hasRoomForCatalogue reports whether the catalogue may be written to the disk. That keeps what a
// start has listed if it is killed. But it must leave room for the cuts, since nothing is deleted
// before they are written, and only deleting ends a full disk.
func (s *Store) hasRoomForCatalogue() bool { return s.free.Load() >= s.reserve()/catalogueLeaves }

// fillCatalogue lists the segments that a catalogue lacks which has just been opened.
func (s *Store) fillCatalogue() error {
	unlisted, err := s.loadAccount()
	if err != nil {
		return err
	}
	began, told := s.elapsed(), s.elapsed()
	for done, f := range unlisted {
		if now := s.elapsed(); now-told >= catalogue.SaveEvery && done > 0 {
			toGo := (now - began) / time.Duration(done) * time.Duration(len(unlisted)-done)
			s.opts.Logger.Info("listing segments in the catalogue", "done", done, "of", len(unlisted), "to_go", toGo.Round(time.Second).String())
			told = now
		}
		s.catalogue.LetPebbleCatchUp()
		l, err := s.list(f, true, runtime.GOMAXPROCS(0))
		if err != nil {
			return catalogue.SegmentError{Err: err}
		}
		s.account.mu.Lock()
		s.count(f, l)
		s.account.mu.Unlock()
		if err := s.saveIfDue(); err != nil {
			return err
		}
		if !s.catalogue.IsOverlaid() && s.measureSpace() == nil && !s.hasRoomForCatalogue() {
			return syscall.ENOSPC // the rest is listed in memory
		}
	}
	s.noteVanished(unlisted)
	if err := s.saveAccount(); err != nil {
		return err
	}
	s.catalogue.Save(s.elapsed())
	return nil
}

// loadAccount replaces the account with the catalogue's. It leaves the segments
// that this counts and that are gone or hurt to be traced, and returns those
// that it does not count.
func (s *Store) loadAccount() (unlisted []*file, err error) {
	c, a := s.catalogue, &s.account
	loaded, err := c.LoadAccount(s.opts.Owner.stamp())
	if err != nil {
		return nil, err
	}
	for name := range loaded.Streams {
		s.streams.ensure(name)
	}
	segments := loaded.Segments

	ordered := s.orderedStreams()
	a.mu.Lock()
	defer a.mu.Unlock()
	a.changedStreams, a.changedFiles = nil, nil
	var savedCuts []*trust.Cut
	for _, st := range s.streams.inOrder() {
		saved, found := loaded.Streams[st.name]
		st.account = streamAccount{holdings: saved.Holdings}
		a.noteIfUnread(st)
		raise(&st.last, saved.Last)
		if saved.Cut != nil {
			savedCuts = append(savedCuts, saved.Cut)
		}
		if st.cut.Load().FirstKept() > saved.Cut.FirstKept() {
			a.streamChanged(st)
		}
		if found {
			s.followPurge(st, saved.Unpurged)
		}
	}
	anyIsNew := s.enforceCuts(savedCuts)
	if anyIsNew {
		s.cuts.fileIsBehind.Store(true)
	}
	s.doubtBelowSuspendedCuts()
	for _, st := range s.streams.inOrder() {
		s.doubtUnlistedBelowCut(st)
	}
	for _, f := range a.untraced {
		_, f.counted = segments[f.id]
	}
	for _, f := range s.view.Load().segments {
		var saved *catalogue.Segment
		saved, f.counted = segments[f.id]
		delete(segments, f.id)
		if f.counted && f.isMoved() && saved.Cut {
			s.noteAway(f)
			s.losses.begin() // an older catalogue may not know that the object is back
			defer s.disks.mustPlace.Store(true)
		}
		if f.counted && len(saved.Marks) > 0 && slices.Max(saved.Marks) >= awaitedBit {
			s.noteAway(f)
			s.losses.begin()
		}
		if f.counted {
			f.restore(saved)
		} else if !f.gone.Load() {
			unlisted = append(unlisted, f)
		}
		if f.counted && f.hurt.Load() {
			a.fileChanged(f)
			a.leaveToTrace(f)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(segments)) {
		missing := &file{id: id, counted: true}
		missing.Since = segments[id].Since
		missing.retired.Store(true)
		a.fileChanged(missing)
		a.leaveToTrace(missing)
		a.dropped = append(a.dropped, missing)
	}
	s.restorePunchable(loaded.Punchable, unlisted, ordered)
	return unlisted, nil
}

// restore takes over what the catalogue knows of f.
func (f *file) restore(saved *catalogue.Segment) {
	if !f.described {
		f.ofObject.set(saved.Object, saved.Object)
	}
	f.describe(saved.Info, saved.Verified, saved.Verified)
	if len(saved.Marks) == 0 && !saved.Cut {
		return
	}
	f.mark(func() {
		for _, mark := range saved.Marks {
			f.addMark(mark)
		}
		if saved.Cut {
			f.cutAt(saved.CutTo)
		}
	})
}

// describe sets what is known of a segment, the first time that it is known.
// Afterwards others read it without a lock.
func (f *file) describe(info segment.Info, changed, verified version) {
	if !f.described {
		f.described, f.Info = true, info
		f.ofFile.set(changed, verified)
	}
}

// saveAccount writes all that has changed in the account in one batch, so a
// crash leaves the streams' keys true of the segments that have keys. The
// caller holds the catalogue's lock.
func (s *Store) saveAccount() error {
	c, a := s.catalogue, &s.account
	a.saving.Lock()
	defer a.saving.Unlock()
	a.mu.Lock()
	for len(a.untraced) > 0 {
		a.mu.Unlock()
		if err := s.traceLosses(); err != nil {
			return err
		}
		a.mu.Lock()
	}
	changes := s.takeChanges()
	a.mu.Unlock()
	return c.WriteAccount(changes)
}

// takeChanges returns what the catalogue lacks of the account. The caller holds the account's lock.
func (s *Store) takeChanges() catalogue.Changes {
	a := &s.account
	changes := catalogue.Changes{Streams: make([]catalogue.ChangedStream, 0, len(a.changedStreams)), Segments: map[uint64]*catalogue.Segment{}}
	stamp := s.opts.Owner.stamp()
	for _, st := range a.changedStreams {
		saved := catalogue.Stream{Stamp: stamp, Last: st.last.Load(), Cut: st.cut.Load(),
			Unpurged: s.lastUnpurged(st.name), Holdings: st.account.holdings}
		changes.Streams = append(changes.Streams, catalogue.ChangedStream{Name: st.name, Stream: saved})
		st.account.isUnsaved = false
	}
	for id, f := range a.changedFiles {
		changes.Segments[id] = nil
		if f.counted && !f.gone.Load() && !f.retired.Load() {
			changes.Segments[id] = f.saved()
		}
	}
	if a.hasPunchableChanged {
		changes.Punchable = map[chain.Stream]uint32{}
		maps.Copy(changes.Punchable, s.punchable.Load().from)
	}
	a.changedStreams = a.changedStreams[:0]
	clear(a.changedFiles)
	a.hasPunchableChanged = false
	return changes
}

// saveIfDue writes the account only when Pebble is about to write to the disk,
// since most streams change with each of the many segments in between. The caller
// holds the catalogue's lock.
func (s *Store) saveIfDue() error {
	if !s.catalogue.IsSaveDue(s.elapsed()) {
		return s.traceLosses()
	}
	err := s.saveAccount()
	s.catalogue.Save(s.elapsed())
	return err
}

// saveAccountIfOpen is for a store that closes. A failure only costs the next start time.
func (s *Store) saveAccountIfOpen() { s.catalogue.UseIfOpen(s.saveAccount) }

// enter lists a new segment, and shows it to readers in place of old. Reading
// its indexes back for that also checks that they reached the disk.
func (s *Store) enter(f *file, old []*file) error {
	// A merge only moves records, and changes no stream's holdings.
	addsRecords := len(old) == 0 || old[0].log != nil
	var failure error // of the segment, not of the catalogue
	err := s.catalogue.Use(func() error {
		failure = s.listAndPublish(f, old, addsRecords)
		return nil
	})
	return errors.Join(err, failure)
}

func (s *Store) listAndPublish(f *file, old []*file, addsRecords bool) error {
	if addsRecords {
		s.account.counting.Lock()
		defer s.account.counting.Unlock()
	}
	l, err := s.list(f, addsRecords, 1)
	if err != nil {
		return err
	}
	isJustWritten := len(old) > 0
	if f.gone.Load() || f.hurt.Load() && isJustWritten {
		return errors.New("a new segment does not read back: check the disk")
	}
	if isJustWritten {
		l.verified = l.changed
	}
	s.publish(f, old, l)
	// The segment is in force now, whatever becomes of the catalogue.
	if err := s.saveIfDue(); err != nil {
		s.catalogue.Fail(err)
	}
	return nil
}

// count takes a listed segment into the account. The caller holds its lock.
func (s *Store) count(f *file, l *listing) {
	a := &s.account
	if _, verified := f.ofObject.get(); f.remote && !f.described && verified == notRecorded {
		f.ofObject.set(version{}, neverVerified) // neither a move nor the catalogue speaks for it
	}
	f.describe(l.info, l.changed, l.verified)
	f.counted = true
	a.fileChanged(f)
	for _, listed := range l.streams {
		if listed.account.holdings == listed.without {
			listed.with.Expire(listed.firstKept())
			a.change(listed.stream, listed.with, listed.epochs)
		} else {
			a.doubt(listed.stream, listed.epochs)
		}
	}
	if f.hurt.Load() {
		a.leaveToTrace(f)
		// Indexes that could not be read name streams that its contents do not.
		s.losses.add(lossOfAnything)
	}
}

// unlist removes the rows of a segment that has been replaced or lost. Readers
// pass over such rows, so any that a failure or a crash leaves only take room.
func (s *Store) unlist(f *file) {
	c := s.catalogue
	err := s.catalogue.Use(func() error {
		// Its contents are needed until it is traced, and its key is gone.
		if err := s.saveAccountUnlessItHas(f); err != nil {
			return err
		}
		return c.Unlist(f.id, f.possibleTiers(), func(name chain.Stream) uint32 { return s.unexpired(name).First })
	})
	if err != nil {
		s.opts.Logger.Debug("rows of a replaced segment stay in the catalogue", "file", f.stem(), "error", err)
	}
}

// saveAccountUnlessItHas saves once for all the segments that one merge has replaced.
// They are removed over many seconds, in each of which most streams change again.
func (s *Store) saveAccountUnlessItHas(f *file) error {
	a := &s.account
	a.saving.Lock() // a save that has taken f's change may not have written it yet
	a.mu.RLock()
	hasIt := a.changedFiles[f.id] == nil && len(a.untraced) == 0
	a.mu.RUnlock()
	a.saving.Unlock()
	if hasIt {
		return nil
	}
	return s.saveAccount()
}

// saved returns what the catalogue keeps of a segment.
func (f *file) saved() *catalogue.Segment {
	saved := &catalogue.Segment{Info: f.Info}
	_, saved.Verified = f.ofFile.get()
	_, saved.Object = f.ofObject.get()
	f.mu.RLock()
	defer f.mu.RUnlock()
	saved.Marks, saved.Cut, saved.CutTo = slices.Sorted(maps.Keys(f.bad)), f.cut, f.cutTo
	return saved
}
