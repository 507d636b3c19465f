package store

// report records that a block or an index of f is damaged.
func (s *Store) report(f *file, mark int64, loss Loss) {
	if f.isBad(mark) {
		return
	}
	if f.log != nil {
		// No record may join a run between its being marked and being reported.
		f.log.mu.RLock()
		defer f.log.mu.RUnlock()
	}
	s.hurt(f, loss, "stored records are damaged", func() { f.bad[mark] = true })
}

// loseFile records that a file's name is gone. Its handle may still be open, but
// what is read through that would not outlast the process.
func (s *Store) loseFile(f *file) {
	if !f.gone.Load() {
		s.hurt(f, lossOfAnything, "a file has been deleted", func() { f.gone.Store(true) })
	}
}

// loseBlocks records that a log, or a segment's blocks, now end at size.
func (s *Store) loseBlocks(f *file, size int64) {
	if !f.isCutAt(size + 1) {
		s.noteAway(f)
		s.hurt(f, lossOfAnything, "a file has been cut short, replaced or taken away", func() { f.cutAt(size) })
	}
}

// followObject brings a moved segment into line with how much of its object is there.
func (s *Store) followObject(f *file, usable int64) {
	if usable < f.RemoteSize {
		s.loseBlocks(f, usable)
	} else if f.lacksSomeOfObject() {
		s.regainObject(f)
	}
}

// regainObject undoes loseBlocks for a moved segment whose object is whole again.
// Like a loss, that has the segment's indexes read again, and the server compare anew.
//
// The search for a purge's holes passes over a missing object, so that is made again too.
func (s *Store) regainObject(f *file) {
	ordered := s.orderedStreams()
	a := &s.account
	a.mu.Lock()
	defer a.mu.Unlock()
	if !s.view.Load().has(f) || !f.isCutAt(f.RemoteSize) {
		return
	}
	s.opts.Logger.Info("the object of a moved segment is back", "file", f.stem())
	s.losses.begin()
	f.uncut()
	s.absences.Add(1) // what was never saved counts again
	s.searchAgain(ordered)
	a.fileChanged(f)
	a.leaveToTrace(f)
}

// hurt records, by calling mark, that f has lost something. It is the only way
// in which a file comes to hold less. If the loss does not name its stream, the
// file is left for traceLosses, which Stretches waits for.
func (s *Store) hurt(f *file, loss Loss, what string, mark func()) {
	defer s.handles.drop(f) // the name may lead to another file by now
	a := &s.account
	a.mu.Lock()
	defer a.mu.Unlock()
	if f.retired.Load() {
		// Its records are in another file. A reader who still has its parts must find it
		// missing and look again, and a mark would have that reader pass over them.
		return
	}
	if !s.view.Load().has(f) {
		f.mark(mark) // nobody reads it yet
		return
	}
	if !f.hurt.Load() || f.lacksOnlyPurged {
		f.lacksOnlyPurged = loss != lossOfAnything && loss.Epochs.First > s.punchable.Load().lastUnpurged(loss.Stream)
		if !f.lacksOnlyPurged {
			s.counts.damaged.Add(1)
			s.opts.Logger.Warn(what+": what is lost will be repaired", "file", f.stem())
		}
	}
	s.losses.begin()
	f.mark(mark)
	if f.log == nil {
		a.fileChanged(f)
	}
	if loss == lossOfAnything {
		a.leaveToTrace(f)
		return
	}
	if st := s.streams.find(loss.Stream); st != nil && f.log == nil {
		a.doubt(st, loss.Epochs)
	}
	s.losses.add(loss)
}

// leaveToTrace is called with mu held.
func (a *account) leaveToTrace(f *file) {
	if !f.untraced {
		f.untraced = true
		a.untraced = append(a.untraced, f)
	}
}

// awaitLossUnderWay returns once every loss that Losses has counted is shown to readers.
func (s *Store) awaitLossUnderWay() {
	s.account.mu.Lock()
	defer s.account.mu.Unlock()
}
