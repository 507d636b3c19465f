package store

import (
	"errors"
	"path/filepath"
	"slices"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server/store/frame"
	"github.com/shardwitness/shardwitness/internal/server/store/segment"
)

// A file that the disk has failed to read is deleted only once the store holds all that is still
// wanted of it in other files.
//
// A bad sector and a fault that will pass look alike for as long as they last. Rewriting cannot
// wait to find out, since its backlog would stop all writes. So it goes on with what it can read,
// and the old file is kept: it stays where it is, outside the view, and a note says that it must
// not be removed. What can be read of it later is appended to the log. More often repair has
// brought the same records by then, and the file goes without being read again.

// keepUnread writes the note on a file that is about to be replaced. That of a log has its index,
// if that is whole. Otherwise nothing would say what the unread part holds.
func (s *Store) keepUnread(f *file) error {
	if f.onDisk {
		f.isKept = true // as a stray, which needs no note
		return nil
	}
	var note []byte
	if f.log != nil && !f.isBad(segment.UnknownMark) {
		for encoded := range s.framesOfLogIndex(f, 0) {
			note = append(note, encoded...)
		}
	}
	if err := durable.WriteFile(s.fs, s.pathOf(f, keptExt), note); err != nil {
		return err
	}
	f.isKept = true
	s.opts.Logger.Warn("the disk cannot read all of a file, which is kept until it can, or until the rest is repaired", "file", f.stem())
	return nil
}

// hasNote reports whether f is kept, given the names in the segments' folder.
func hasNote(f *file, sortedNames []string) bool {
	_, found := slices.BinarySearch(sortedNames, f.stem()+keptExt)
	return found
}

func (s *Store) sortedSegmentNames() ([]string, error) {
	names, err := s.fs.List(filepath.Join(s.dir, segmentDir))
	slices.Sort(names)
	return names, err
}

func (s *Store) retryKeptFiles() error { return s.retryKept(func(*file) bool { return true }) }

// isReadAtStart chooses among the kept files. A start reads logs anyway, but a segment can be far larger. So can the logs
// that a crash has left beside a segment of several, and unless the server awaits those, they are left to the background too.
func (s *Store) isReadAtStart(f *file) bool {
	if f.log == nil {
		return false
	}
	_, isAwaited := s.copies.paths.Load(s.path(f))
	isOfSeveral := func(g *file) bool { return g.first < g.last && g.first <= f.first && f.last <= g.last }
	return isAwaited || !slices.ContainsFunc(s.view.Load().segments, isOfSeveral)
}

// retryKept tries again to read some of the kept files.
func (s *Store) retryKept(isWanted func(*file) bool) error {
	names, err := s.sortedSegmentNames()
	if err != nil {
		return unlessMissing(err)
	}
	for _, name := range names {
		noted, ext := s.parseOwnName(name)
		if noted == nil || ext != keptExt || s.view.Load().hasID(noted.id) {
			continue
		}
		if f := s.findKept(noted); f != nil && isWanted(f) {
			err = errors.Join(err, s.retryKeptFile(f))
		}
	}
	return err
}

// findKept returns the file that a note is about. It returns nil if that is away or
// cannot even be looked at. The note stays, since the file may come back.
func (s *Store) findKept(noted *file) *file {
	for _, ext := range []string{logExt, remoteExt, segmentExt} {
		found, err := s.fs.Stat(s.pathOf(noted, ext))
		if err != nil || ext == remoteExt && s.bucket == nil {
			continue
		}
		f, _ := parseName(noted.stem() + ext)
		if ext == logExt {
			f.log = newLogIndex()
			f.log.size.Store(found.Size)
		}
		return f
	}
	return nil
}

// retryKeptFile takes back what the store lacks of f, and removes f unless a read has failed.
//
// As in a rewrite, bytes that are wrong for the first time are read again. A scan of a log
// marks no damage, so there are always two passes. The second finds little that is lacking.
func (s *Store) retryKeptFile(f *file) error {
	defer s.handles.drop(f)
	before := s.look(f)
	if f.log != nil {
		f.log.size.Store(before.Size)
	}
	if durable.IsBeingWritten(s.fs, s.path(f)) {
		s.awaitCopy(f)
		return nil
	}
	for pass := 1; ; pass++ {
		marks := f.marks()
		if err := s.eachKeptIndex(f, func(x *segment.Index) error { return s.takeBack(f, x) }); err != nil {
			return err
		}
		if f.failedReads.Load() > 0 || f.gone.Load() {
			s.copies.paths.Delete(s.path(f)) // it now waits for the disk
			return nil
		}
		if pass > 1 && f.marks() == marks {
			break
		}
	}
	if s.mayHaveMore(f, before) {
		s.awaitCopy(f)
		return nil
	}
	s.copies.paths.Delete(s.path(f))     // it has been read, even if it cannot be removed
	if err := s.syncCuts(); err != nil { // what they hide was not taken back
		return err
	}
	s.opts.Logger.Info("all that is wanted of a kept file is held again", "file", f.stem())
	var err error
	if f.remote && f.hasDamagedIndexes() {
		err = s.removeLarge(f) // its object is then a stray
	} else {
		err = s.removeSegment(f)
	}
	if err != nil {
		return err
	}
	return s.remove(s.pathOf(f, keptExt))
}

func (s *Store) eachKeptIndex(f *file, visit func(*segment.Index) error) error {
	if f.log == nil {
		_, err := s.eachIndex(f, s.behindCommits(), func(x *segment.Index, _ frame.Extent) error { return visit(x) })
		return err
	}
	note, _ := durable.ReadFile(s.fs, s.pathOf(f, keptExt)) // without it, the log is scanned
	if _, isWhole := s.decodeLogIndex(f, note); !isWhole {
		f.log.logParts = logParts{}
		scan := func(b []byte) error {
			s.scanLog(f, b)
			return nil
		}
		if err := s.withLog(f, s.behindCommits(), scan); err != nil {
			return err
		}
	}
	for _, x := range s.indexesOf(f) {
		if err := visit(&x); err != nil {
			return err
		}
	}
	return nil
}

// takeBack appends those pieces of a kept file's index that are wanted, lacking and sound.
func (s *Store) takeBack(f *file, x *segment.Index) error {
	d := decoder{store: s, stream: x.Stream, source: s.readBlock}
	pieces := appendPieces(nil, f, x.Pieces)
	if err := s.provePurged(&d, pieces); err != nil {
		return err
	}
	slices.SortFunc(pieces, comparePieces)
	for epoch := range byEpoch(pieces) {
		lacking, err := s.piecesToTakeBack(f, x.Stream, epoch)
		if err != nil {
			return err
		}
		records, err := d.records(lacking)
		if err != nil {
			return err
		}
		if err := s.appendTakenBack(records); err != nil {
			return err
		}
	}
	return s.sleep(0)
}

// piecesToTakeBack chooses among those that f has of one epoch.
//
// No read shows what the store has of a purged epoch. So a piece of it that may not be deleted is taken back once in any case.
func (s *Store) piecesToTakeBack(f *file, name chain.Stream, pieces []piece) (chosen []piece, err error) {
	epoch := pieces[0].Epoch
	if epoch < s.unexpired(name).First {
		return nil, nil
	}
	if s.unexpired(name).Has(epoch) {
		lacking, err := s.lackingPieces(name, pieces)
		if _, isAwaited := s.copies.paths.Load(s.path(f)); isAwaited && errors.Is(err, ErrRemote) {
			return s.unlistedPieces(name, pieces) // a second copy is better than no writes until the bucket is back
		}
		return lacking, err
	}
	for _, p := range pieces {
		if s.isProvenPurged(name, &p.Piece) {
			continue
		}
		if _, wasTaken := f.hiddenTakenBack.Swap(p.Extents[0].Offset, true); !wasTaken {
			chosen = append(chosen, p)
		}
	}
	return chosen, nil
}

// errAwaitsMoves keeps what is taken back, like repair, from using up the room of live writes (R17).
var errAwaitsMoves = errors.New("the data folder has no room to spare until segments have moved")

func (s *Store) appendTakenBack(records []Record) error {
	if len(records) == 0 {
		return nil
	}
	if s.Full() {
		return ErrFull
	}
	if s.AwaitsMoves() {
		return errAwaitsMoves
	}
	// What the server has read meanwhile is as wrong now as after a loss.
	s.losses.begin()
	defer s.losses.add(Loss{records[0].Stream, chain.Only(records[0].Epoch)})
	return s.Append(records)
}

// unlistedPieces leaves out those of one epoch's pieces that the view's indexes list just as they are.
// That is nearly all, and their blocks need not be read at each attempt.
func (s *Store) unlistedPieces(name chain.Stream, pieces []piece) ([]piece, error) {
	listed := map[chain.Span]bool{}
	err := s.walk(name, chain.Only(pieces[0].Epoch), func(parts []part, left *chain.Range) error {
		held, err := s.untidyPieces(name, parts, *left)
		for _, p := range held {
			listed[p.Span] = true
		}
		return err
	})
	return slices.DeleteFunc(slices.Clone(pieces), func(p piece) bool { return listed[p.Span] }), err
}

// lackingPieces returns those of one epoch's pieces of which the view lacks some record. It goes by
// hashes and not by positions, since a rival may have taken the place of an unread batch.
func (s *Store) lackingPieces(name chain.Stream, pieces []piece) (lacking []piece, err error) {
	pieces, err = s.unlistedPieces(name, pieces)
	if len(pieces) == 0 || err != nil {
		return nil, err
	}
	indexes := pieces[0].Span.Indexes
	for _, p := range pieces {
		indexes = indexes.Hull(p.Span.Indexes)
	}
	before := map[chain.Hash]chain.Hash{} // for the hash of each record that is held, that of the one before
	err = s.Read(name, chain.Only(pieces[0].Epoch), indexes, false, func(b Block) error {
		records, err := parseBlock(b.Bytes, b.Checkpoint)
		for _, r := range records {
			span := r.Share.Span()
			if b.Checkpoint {
				span = r.Checkpoint.Span()
			}
			before[span.Tip] = span.Prev
		}
		return err
	})
	for _, p := range pieces {
		hash, isHeld := p.Span.Tip, true
		for index := p.Span.Indexes.First; index <= p.Span.Indexes.Last && isHeld; index++ {
			hash, isHeld = before[hash]
		}
		if !isHeld {
			lacking = append(lacking, p)
		}
	}
	return lacking, err
}

// records returns the records of those pieces that are sound.
func (d *decoder) records(pieces []piece) (all []Record, err error) {
	for i := range pieces {
		p := &pieces[i]
		block, err := d.block(p)
		if err != nil {
			return nil, err
		}
		if block == nil {
			continue
		}
		records, err := parseBlock(slices.Clone(block), p.IsCheckpoint())
		if err != nil {
			return nil, err
		}
		for _, r := range records {
			r.Stream, r.Epoch, r.Received = d.stream, p.Epoch, p.Received
			all = append(all, r)
		}
	}
	return all, nil
}

// parseBlock returns records that have only their checkpoint or their share.
func parseBlock(block []byte, isCheckpoint bool) (records []Record, err error) {
	if isCheckpoint {
		checkpoint, err := chain.ParseCheckpoint(block)
		if err != nil {
			return nil, err
		}
		return []Record{{Checkpoint: checkpoint}}, nil
	}
	shares, err := chain.ParseRun(nil, block)
	for _, share := range shares {
		records = append(records, Record{Share: share})
	}
	return records, err
}
