package store

import (
	"errors"
	"maps"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

const batchSize = 1 << 20

// withCatalogue runs use with the catalogue's lock held. If the catalogue turns
// out to be damaged, it has it made again, and then runs use again.
func (s *Store) withCatalogue(use func() error) error {
	c := s.catalogue
	for failures := 0; ; failures++ {
		c.mu.RLock()
		made, shortages, err := c.made, c.shortages.Load(), c.usable()
		if err == nil {
			err = use()
		}
		c.mu.RUnlock()
		if err == nil || failures == 2 || errors.Is(err, ErrClosed) || c.ranShort(shortages, err) {
			return err
		}
		if err := s.restoreCatalogue(made, err); err != nil {
			return err
		}
	}
}

// restoreCatalogue replaces the catalogue that failed, unless another caller has.
func (s *Store) restoreCatalogue(made uint64, cause error) error {
	c := s.catalogue
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return ErrClosed
	} else if c.made != made {
		return nil
	}
	if !errors.Is(cause, errNoCatalogue) {
		s.opts.Logger.Warn("the catalogue is damaged, and is being made again", "error", cause)
		c.damaged.Store(true)
	}
	return s.reconcile()
}

// tendCatalogue reopens a catalogue that has failed, or that can go back to the disk.
func (s *Store) tendCatalogue() error {
	c := s.catalogue
	hasRoomAgain := c.overlaid.Load() && s.free.Load() >= s.reserve()
	if !c.damaged.Load() && !c.stuck.Load() && !hasRoomAgain {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	s.measureSpace() // it fails if the folder is gone, which Pebble makes again
	return s.reconcile()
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

	full := !s.hasRoomForCatalogue()
	for range 3 {
		shortages := c.shortages.Load()
		err = s.reconcileOnce(full)
		if err == nil {
			c.complete = true
			a.mu.Lock()
			a.loaded = true
			a.mu.Unlock()
			return nil
		}
		if c.ranShort(shortages, err) || errors.As(err, new(unreadableSegment)) {
			break
		} else if errors.Is(err, syscall.ENOSPC) {
			full = true
			continue
		}
		s.opts.Logger.Warn("the catalogue is damaged, and is being made again", "error", err)
		c.damaged.Store(true)
	}
	c.stuck.Store(true) // so that it is tried again
	return err
}

// hasRoomForCatalogue reports whether the catalogue may be written to the disk. That keeps what a
// start has listed if it is killed. But it must leave room for the cuts, since nothing is deleted
// before they are written, and only deleting ends a full disk.
func (s *Store) hasRoomForCatalogue() bool { return s.free.Load() >= s.reserve()/catalogueLeaves }

// An unreadableSegment is a failure to list that is not the catalogue's fault.
type unreadableSegment struct{ error }

func (e unreadableSegment) Unwrap() error { return e.error }

func (s *Store) reconcileOnce(overlaid bool) error {
	if err := s.catalogue.reopen(overlaid); err != nil {
		return err
	}
	unlisted, err := s.loadAccount()
	if err != nil {
		return err
	}
	for _, f := range unlisted {
		l, err := s.list(f, true)
		if err != nil {
			return unreadableSegment{err}
		}
		s.account.mu.Lock()
		s.count(f, l)
		s.account.mu.Unlock()
		if err := s.saveIfDue(); err != nil {
			return err
		}
		if !overlaid && s.measureSpace() == nil && !s.hasRoomForCatalogue() {
			return syscall.ENOSPC // the rest is listed in memory
		}
	}
	s.noteVanished(unlisted)
	if err := s.saveAccount(); err != nil {
		return err
	}
	s.catalogue.save(s.elapsed())
	return nil
}

// A savedSegment is the value of a segment's key.
type savedSegment struct {
	segmentInfo
	verified int64
	marks    []int64
	cut      bool
	cutTo    int64
}

// A savedStream is the value of a stream's key.
type savedStream struct {
	stamp    uint64 // of the owner
	last     uint32
	cut      *trust.Cut // or nil
	unpurged uint32     // the holdings leave out all later epochs
	holdings *chain.Holdings
}

// loadAccount replaces the account with the catalogue's. It leaves the segments
// that this counts and that are gone or hurt to be traced, and returns those
// that it does not count.
func (s *Store) loadAccount() (unlisted []*file, err error) {
	c, a := s.catalogue, &s.account
	segments, streams := map[uint64]savedSegment{}, map[*stream]savedStream{}
	stamp := s.opts.Owner.stamp()
	var punchable map[chain.Stream]uint32
	err = errors.Join(c.scanAll(keyPunchable, func(_, value *codec.Reader) {
		punchable = readPunchable(value)
	}), c.scanAll(keySegment, func(key, value *codec.Reader) {
		segments[key.U64()] = readSavedSegment(value)
	}), c.scanAll(keyStream, func(key, value *codec.Reader) {
		var name chain.Stream
		name.Read(key)
		saved := readSavedStream(value)
		if saved.stamp != stamp {
			// Another server's holdings are not true here. Such a catalogue
			// counts as damaged: it has nothing that its owner cannot make again.
			value.Fail()
		}
		if key.Err() == nil && value.Err() == nil {
			streams[s.streams.ensure(name)] = saved
		}
	}))
	if err != nil {
		return nil, err
	}

	ordered := s.orderedStreams()
	a.mu.Lock()
	defer a.mu.Unlock()
	a.changedStreams, a.changedFiles = nil, nil
	var savedCuts []*trust.Cut
	for _, st := range s.streams.inOrder() {
		saved, found := streams[st]
		st.account = streamAccount{holdings: saved.holdings}
		a.noteIfUnread(st)
		raise(&st.last, saved.last)
		if saved.cut != nil {
			savedCuts = append(savedCuts, saved.cut)
		}
		if st.firstKept() > saved.cut.FirstKept() {
			a.streamChanged(st)
		}
		if found {
			s.followPurge(st, saved.unpurged)
		}
	}
	anyIsNew := s.enforceCuts(savedCuts)
	if anyIsNew {
		s.cuts.fileIsBehind.Store(true)
	}
	for _, f := range a.untraced {
		_, f.counted = segments[f.id]
	}
	for _, f := range s.view.Load().segments {
		var saved savedSegment
		saved, f.counted = segments[f.id]
		delete(segments, f.id)
		if f.counted {
			f.restore(&saved)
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
		missing.since = segments[id].since
		missing.retired.Store(true)
		a.fileChanged(missing)
		a.leaveToTrace(missing)
		a.dropped = append(a.dropped, missing)
	}
	s.restorePunchable(punchable, unlisted, ordered)
	return unlisted, nil
}

// restore takes over what the catalogue knows of f.
func (f *file) restore(saved *savedSegment) {
	f.describe(saved.segmentInfo, saved.verified, saved.verified)
	if len(saved.marks) == 0 && !saved.cut {
		return
	}
	f.mark(func() {
		for _, mark := range saved.marks {
			f.bad[mark] = true
		}
		if saved.cut {
			f.cutAt(saved.cutTo)
		}
	})
}

// describe sets what is known of a segment, the first time that it is known.
// Afterwards others read it without a lock.
func (f *file) describe(info segmentInfo, changed, verified int64) {
	if !f.described {
		f.described, f.segmentInfo = true, info
		f.changed.Store(changed)
		f.verified.Store(verified)
	}
}

// saveAccount writes all that has changed in the account in one batch, so a
// crash leaves the streams' keys true of the segments that have keys. The
// caller holds the catalogue's lock.
func (s *Store) saveAccount() error {
	c, a := s.catalogue, &s.account
	c.saving.Lock()
	defer c.saving.Unlock()
	a.mu.Lock()
	for len(a.untraced) > 0 {
		a.mu.Unlock()
		if err := s.traceLosses(); err != nil {
			return err
		}
		a.mu.Lock()
	}
	streams := make(map[*stream]savedStream, len(a.changedStreams))
	stamp := s.opts.Owner.stamp()
	for st := range a.changedStreams {
		streams[st] = savedStream{stamp, st.last.Load(), st.cut.Load(), s.lastUnpurged(st.name), st.account.holdings}
	}
	segments := map[uint64][]byte{} // nil for those that no longer count
	for id, f := range a.changedFiles {
		segments[id] = nil
		if f.counted && !f.gone.Load() && !f.retired.Load() {
			segments[id] = f.appendSaved(nil)
		}
	}
	clear(a.changedStreams)
	clear(a.changedFiles)
	punchable, hasPunchableChanged := s.punchable.Load(), a.hasPunchableChanged
	a.hasPunchableChanged = false
	a.mu.Unlock()
	if len(streams)+len(segments) == 0 && !hasPunchableChanged {
		return nil
	}

	batch := c.db.NewBatch()
	defer batch.Close()
	var key, value []byte
	var err error
	if hasPunchableChanged {
		err = batch.Set([]byte{keyPunchable}, appendPunchable(nil, punchable), nil)
	}
	for st, saved := range streams {
		key, value = st.name.Append(append(key[:0], keyStream)), saved.append(value[:0])
		err = errors.Join(err, batch.Set(key, value, nil))
	}
	for id, value := range segments {
		if value == nil {
			err = errors.Join(err, batch.Delete(segmentKey(id), nil))
		} else {
			err = errors.Join(err, batch.Set(segmentKey(id), value, nil))
		}
	}
	if err == nil {
		err = batch.Commit(pebble.NoSync)
	}
	if err != nil {
		c.fail(err)
	}
	c.unsaved.Store(true)
	return err
}

// saveIfDue writes the account only when Pebble is about to write to the disk,
// since most streams change with each of the many segments in between. The caller
// holds the catalogue's lock.
func (s *Store) saveIfDue() error {
	if int64(s.elapsed()) < s.catalogue.nextSave.Load() {
		return s.traceLosses()
	}
	err := s.saveAccount()
	s.catalogue.save(s.elapsed())
	return err
}

// saveAccountIfOpen is for a store that closes. A failure only costs the next start time.
func (s *Store) saveAccountIfOpen() {
	c := s.catalogue
	c.mu.RLock()
	defer c.mu.RUnlock()
	if c.usable() == nil {
		s.saveAccount()
	}
}

// enter lists a new segment, and shows it to readers in place of old. Reading
// its indexes back for that also checks that they reached the disk.
func (s *Store) enter(f *file, old []*file) error {
	// A merge only moves records, and changes no stream's holdings.
	addsRecords := len(old) == 0 || old[0].log != nil
	var failure error // of the segment, not of the catalogue
	err := s.withCatalogue(func() error {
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
	l, err := s.list(f, addsRecords)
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
		s.catalogue.fail(err)
	}
	return nil
}

// A listing is what was learnt from a segment's indexes.
type listing struct {
	info     segmentInfo
	changed  int64
	verified int64
	streams  []listedStream
}

// A listedStream is a stream's holdings without and with a segment.
type listedStream struct {
	*stream
	without, with *chain.Holdings
	epochs        chain.Range // of the segment
}

// list writes a segment's rows and its contents. If the segment's records are
// new to the account, it also works out the streams' holdings with them. The
// caller holds the catalogue's lock.
func (s *Store) list(f *file, addsRecords bool) (*listing, error) {
	l := listing{verified: neverVerified}
	if stat, err := s.fs.Stat(s.path(f)); err == nil {
		l.changed = stat.Changed // otherwise the first check looks at the file again
	}
	var key, value, contents []byte
	var endOfBlocks int64
	batch := s.catalogue.db.NewBatch()
	defer batch.Close()
	d, err := s.eachIndex(f, s.unpaced(), func(x *index, at extent) error {
		for i := range x.pieces {
			endOfBlocks = max(endOfBlocks, x.pieces[i].extents[0].end())
		}
		m, st := summarize(x.pieces, x.written), s.streams.ensure(x.stream)
		l.info.add(&m, len(x.pieces))
		raise(&st.last, m.bounds().Last)
		if addsRecords {
			s.addIndex(&l, st, x, m.bounds())
		}
		contents = m.bounds().Append(x.stream.Append(contents))
		key, value = rowKey(key[:0], f.tier(), x.stream, x.chapter(), f.id), appendRow(value[:0], &m, at)
		if f.tier() == keyMerged {
			if err := widenChapter(batch, x.stream, &m); err != nil {
				return err
			}
		}
		return errors.Join(batch.Set(key, value, nil), commitIfLarge(batch))
	})
	if err != nil {
		return nil, err
	}
	l.info.size, l.info.remoteSize, l.info.since = d.size, d.remoteSize, d.since
	if f.remote && d.salvaged {
		l.info.remoteSize = endOfBlocks // all that the indexes need of the object: see usableBytes
	}
	return &l, errors.Join(batch.Set(contentsKey(f.id), contents, nil), batch.Commit(pebble.NoSync))
}

// addIndex relies on a segment having each stream's indexes together.
func (s *Store) addIndex(l *listing, st *stream, x *index, epochs chain.Range) {
	if n := len(l.streams); n == 0 || l.streams[n-1].stream != st {
		s.account.mu.RLock()
		without := st.account.holdings
		s.account.mu.RUnlock()
		l.streams = append(l.streams, listedStream{st, without, cloneOf(without), epochs})
	}
	listed := &l.streams[len(l.streams)-1]
	listed.epochs = listed.epochs.Hull(epochs)
	unpurged := s.lastUnpurged(st.name)
	for i := range x.pieces {
		if p := &x.pieces[i]; p.epoch <= unpurged {
			listed.with.Add(p.epoch, &p.span)
		}
	}
}

// count takes a listed segment into the account. The caller holds its lock.
func (s *Store) count(f *file, l *listing) {
	a := &s.account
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

func commitIfLarge(batch *pebble.Batch) error {
	if batch.Len() < batchSize {
		return nil
	}
	defer batch.Reset()
	return batch.Commit(pebble.NoSync)
}

// unlist removes the rows of a segment that has been replaced or lost. Readers
// pass over such rows, so any that a failure or a crash leaves only take room.
func (s *Store) unlist(f *file) {
	c := s.catalogue
	err := s.withCatalogue(func() error {
		// Its contents are needed until it is traced, and its key is gone.
		if err := s.saveAccount(); err != nil {
			return err
		}
		batch := c.db.NewBatch()
		defer batch.Close()
		var key []byte
		_, err := c.contents(f, func(name chain.Stream, epochs chain.Range) error {
			for _, tier := range f.possibleTiers() {
				key = rowKey(key[:0], tier, name, chapterOf(epochs.First), f.id)
				if err := batch.Delete(key, nil); err != nil {
					return err
				}
			}
			if err := s.dropChapterIfCut(batch, name, chapterOf(epochs.First)); err != nil {
				return err
			}
			return commitIfLarge(batch)
		})
		return errors.Join(err, batch.Delete(contentsKey(f.id), nil), batch.Commit(pebble.NoSync))
	})
	if err != nil {
		s.opts.Logger.Debug("rows of a replaced segment stay in the catalogue", "file", f.stem(), "error", err)
	}
}

func segmentKey(id uint64) []byte { return codec.U64([]byte{keySegment}, id) }

func contentsKey(id uint64) []byte { return codec.U64([]byte{keyContents}, id) }

func (n *segmentInfo) add(m *summary, pieces int) {
	if n.pieces == 0 {
		n.oldest, n.newest = m.oldest, m.newest
	}
	n.pieces += uint64(pieces)
	n.written, n.oldest, n.newest = max(n.written, m.written), min(n.oldest, m.oldest), max(n.newest, m.newest)
}

// appendSaved appends the value of a segment's key.
func (f *file) appendSaved(b []byte) []byte {
	b = codec.U64(codec.I64(codec.I64(b, f.size), f.remoteSize), f.pieces)
	for _, t := range [...]int64{f.since, f.written, f.oldest, f.newest, f.verified.Load()} {
		b = codec.I64(b, t)
	}
	f.mu.RLock()
	defer f.mu.RUnlock()
	b = codec.I64(codec.Bool(b, f.cut), f.cutTo)
	b = codec.Uvarint(b, len(f.bad))
	for _, mark := range slices.Sorted(maps.Keys(f.bad)) {
		b = codec.I64(b, mark)
	}
	return b
}

func readSavedSegment(r *codec.Reader) (saved savedSegment) {
	saved.segmentInfo = segmentInfo{r.I64(), r.I64(), r.U64(), r.I64(), r.I64(), r.I64(), r.I64()}
	saved.verified, saved.cut, saved.cutTo = r.I64(), r.Bool(), r.I64()
	for range r.Count(maxFrame, 8) {
		saved.marks = append(saved.marks, r.I64())
	}
	return saved
}

// append writes the cut with the holdings. They count records below it that
// merges have since removed, so it must not fall if the cuts file is lost.
func (saved savedStream) append(b []byte) []byte {
	b = codec.U64(b, saved.stamp)
	b = codec.U32(b, saved.last)
	b = trust.AppendOptionalCut(b, saved.cut)
	b = codec.U32(b, saved.unpurged)
	if saved.holdings == nil {
		return new(chain.Holdings).Append(b)
	}
	return saved.holdings.Append(b)
}

func readSavedStream(r *codec.Reader) savedStream {
	saved := savedStream{stamp: r.U64(), last: r.U32(), cut: trust.ReadOptionalCut(r), unpurged: r.U32(), holdings: new(chain.Holdings)}
	saved.holdings.Read(r)
	return saved
}
