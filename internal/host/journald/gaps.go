package journald

import (
	"regexp"
	"slices"
	"strconv"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/seal"
)

// Four things show that records were removed before they were read, and each is sealed as a note
// before a position moves past it: the last record read is gone from a series that was not closed,
// the first start's backlog has shrunk, a file is damaged, or the numbers skip.

// findPlace has s go on after its last record. If that is lost, it goes back to the last one that is
// known to have been dealt with, since the numbers after that may have been given out again.
func (r *Reader) findPlace(s *series) {
	at, isFound := s.findLast()
	// Nothing in memory is ever put back. But journald begins there anew after a flush, with any numbers.
	if isFound || s.isInMemory || len(s.files) == 0 {
		s.moveTo(at)
		beginsElsewhere := s.firstUnread != (instant{}) && s.firstUnread != s.next.instant
		s.isBegunAnew = s.isInMemory && (!isFound || beginsElsewhere)
		return
	}
	last := s.last()
	isNumberedAsRead := func(other record) bool { return other.number <= last.number }
	// Nothing is added to a backup, so none of its numbers was given out again. Its boots may be forgotten.
	wasRead := func(other record) bool { return s.covers(other) || s.isBackup(other.file) && other.date <= last.date }
	_, afterLowerNumbers, hasLowerNumbers := s.lastSuch(isNumberedAsRead, anyRecord)
	kept, at, hasKept := s.lastSuch(isNumberedAsRead, wasRead)
	s.moveTo(at)
	if s.failure() != nil {
		return
	}

	isOnlyBackupLeft := hasKept && at == afterLowerNumbers && s.isBackup(kept.file)
	if !hasLowerNumbers || isOnlyBackupLeft { // old files were removed, as they are to make room
		s.passEmptiedFiles()
		r.noteGoneUnlessSeamless(s)
		return
	}
	r.stream.NoteLoss(chain.Changed, "a journal file has lost records that were read, so later ones may be gone unread too")
	if hasKept {
		s.goBackTo(kept)
	} else {
		s.stretches = nil
	}
	s.forgetSkipsAfter(s.last().number)
	s.backlogThrough, s.backlogLeft = 0, 0
	s.isClosed, s.isLossNoted, s.isSaved = false, true, false
}

// passEmptiedFiles is for removed files before the next record of s. A vacuum frees their blocks even
// while they are open, and the records that were read must not count as damaged.
func (s *series) passEmptiedFiles() {
	for i, f := range slices.Backward(s.files[:s.nextAt.file]) {
		if f.lastNumber <= s.last().number && !f.hasName() {
			s.moveTo(place{file: i + 1})
			return
		}
	}
}

// wasRotatedAtLast reports whether s has a file without records that began right after the last
// record read. A rotation hands the last number on to the new file, so the old one had no more.
func (r *Reader) wasRotatedAtLast(s *series) bool {
	for _, f := range r.shelf.files {
		isEmptySuccessor := f.records == 0 && f.lastNumber == s.last().number && r.shelf.nameOf(f) == s.identity()
		if isEmptySuccessor && !f.isGone && !s.isBackup(f) {
			return true
		}
	}
	return false
}

func (r *Reader) noteGoneUnlessSeamless(s *series) {
	goesOn := func(f *file) bool { return f.firstNumber == s.last().number+1 }
	if s.last().number == 0 || !slices.ContainsFunc(s.files, goesOn) {
		r.noteGone(s)
	}
}

// countBacklog returns how many records of the first start's backlog s still has to deal with.
func (s *series) countBacklog() uint64 {
	count := s.damaged
	for i := s.nextAt.file; i < len(s.files); i++ {
		f := s.files[i]
		end := f.records
		if f.lastNumber > s.backlogThrough {
			end = f.search(func(r record) bool { return r.number <= s.backlogThrough })
		}
		if i == s.nextAt.file {
			end -= min(end, s.nextAt.record)
		}
		count += uint64(end)
	}
	return count
}

// noteGoneBacklog is for records that were there at the first start, whose numbers may skip without a note.
// A series that is gone or begun anew may have been flushed, and is judged by noteGone.
func (r *Reader) noteGoneBacklog(s *series) {
	if s.backlogThrough == 0 || len(s.files) == 0 || s.isBegunAnew {
		return
	}
	left := s.countBacklog()
	if left == s.backlogLeft || s.failure() != nil {
		return
	}
	if left < s.backlogLeft {
		r.stream.Note(chain.SourceDropped, s.backlogLeft-left, "records that were in the journal at the first start are gone unread")
	}
	s.backlogLeft, s.isSaved = left, false
}

// isInExcusedBacklog reports whether numbers may skip before the next record of s without a note.
// That takes room for the skip, since their file may yet come.
func (s *series) isInExcusedBacklog() bool {
	return s.next.number <= s.backlogThrough && len(s.skips) < mostSkips
}

// noteGone is for a series whose last record read has been removed, with all before it.
func (r *Reader) noteGone(s *series) {
	if s.isClosed {
		return
	}
	if s.isInMemory || !r.wasRotatedAtLast(s) {
		r.stream.NoteLoss(chain.Gone, "the last record read is no longer in the journal, so later ones may be gone unread too")
	}
	s.isClosed, s.isSaved = true, false
}

// noteGoneSeries is for those that have no file left. One that was in memory waits until what may
// be its copies has been read: see flushedFrom.
func (r *Reader) noteGoneSeries(hasReadAllDue bool) {
	mayHaveCopies := func(s *series) bool { return s.takesFlushes() && (s.hasNext && !hasReadAllDue || s.failure() != nil) }
	for _, s := range r.series {
		if len(s.files) > 0 || s.isClosed {
			continue
		}
		mayHaveItsCopies := func(disk *series) bool { return disk.namespace() == s.namespace() && mayHaveCopies(disk) }
		if !s.isInMemory || !slices.ContainsFunc(r.series, mayHaveItsCopies) {
			r.noteGone(s)
		}
	}
}

// noteRemovalInUse is for a series that has been read. A file that is gone is then closed, although
// journald goes on writing to it for some seconds. Only in memory does it remove such files itself.
func (r *Reader) noteRemovalInUse(s *series) {
	wasInUse := func(f *file) bool { return f.isGone && !f.isFinished() && !s.isBackup(f) }
	if !s.isInMemory && slices.ContainsFunc(s.files, wasInUse) {
		r.stream.NoteLoss(chain.Gone, "a journal file was removed before it was rotated, so any records that are still added to it are lost")
		s.isClosed, s.isSaved = true, false
	}
}

// noteDamage is for the damaged records before the next one of s, or at its end.
func (r *Reader) noteDamage(s *series) {
	if s.damaged == 0 || s.isLossNoted || s.failure() != nil {
		return
	}
	r.stream.Note(chain.SourceDropped, s.damaged, "a journal file counts records that are damaged")
	s.isLossNoted, s.isSaved = true, false
}

// noteGap is for the numbers before the next record of s.
func (r *Reader) noteGap(s *series) {
	if missing := r.missingBeforeNext(s); missing > 0 {
		r.stream.Note(chain.SourceDropped, missing, "records are missing from the journal")
	}
}

// missingBeforeNext returns how many numbers were given out before that of the next record, and were never seen.
//
// journald gives a record the number after the higher of two: the last one in the record's file,
// and the last one that it gave out in any file. So the numbers of one series skip whenever a user
// logs, and those of one boot skip when journald is started again. A record is missing only if both skip.
func (r *Reader) missingBeforeNext(s *series) uint64 {
	next := s.next
	expected := max(s.last().number, s.writer.counts[next.boot]) + 1
	if next.number <= expected || s.isInExcusedBacklog() || s.isLossNoted {
		return 0
	}
	// A file that is rotated hands on its last number. Since systemd 254 the next may be of another series.
	for _, other := range s.writer.series {
		if other.whose == s.whose && other.last().number+1 == next.number {
			return 0
		}
	}
	// The initrd's journald hands it on too, although it may have another machine id.
	for _, other := range r.inMemory {
		if other.numbering == s.numbering && other.writer != s.writer && other.last().number+1 == next.number {
			return 0
		}
	}
	if memory, _ := r.flushedFrom(s); memory != nil {
		return 0
	}
	return r.missingDespiteFlush(s, next.number-expected)
}

// countAfter returns the highest number that the writer of s is known to have given out with its next record.
// A lower one than before may be that of a copy. It is believed where journald says that it counts anew.
func (r *Reader) countAfter(s *series) uint64 {
	next := s.next
	count := s.writer.counts[next.boot]
	if next.number >= count {
		return next.number
	}
	if s.comesLate() {
		return count
	}
	if s.last().number == 0 {
		return next.number
	}
	if said := r.saidByJournald(next); said == saysStarted || flushReport.MatchString(said) {
		return next.number
	}
	return count
}

// missingDespiteFlush takes how many numbers skip before the next record of s. Some may have gone to records
// in memory that were flushed before they were read. Those are no loss, since s has copies with other numbers.
//
// journald ends a flush with a record that says how many it has copied. Up to systemd 253 the numbers
// skip just before that record. In 254 and 255 they skip before the copies.
func (r *Reader) missingDespiteFlush(s *series, skipped uint64) uint64 {
	if !s.takesFlushes() {
		return skipped
	}
	if copied := r.flushedBefore(s.next); copied > 0 {
		// The numbers since the last one before the copies went to the originals, and to any that were removed from memory.
		before := s.last().number - min(copied, s.last().number)
		for _, other := range s.writer.series {
			if read, _ := other.stretchOf(s.next.boot); other != s {
				before = max(before, read.number)
			}
		}
		return s.next.number - min(s.next.number, before+copied+1)
	}
	for _, f := range s.files {
		report, _, isFound := f.numbered(s.next.number + skipped)
		if isFound && report.boot == s.next.boot && r.flushedBefore(report) == skipped {
			return 0
		}
	}
	return skipped
}

var flushReport = regexp.MustCompile(`^Time spent on flushing to .* for ([0-9]+) entries\.$`)

// flushedBefore returns how many records were copied by the flush that a record reports, or zero if it reports none.
func (r *Reader) flushedBefore(report record) (copied uint64) {
	if match := flushReport.FindStringSubmatch(r.saidByJournald(report)); match != nil {
		copied, _ = strconv.ParseUint(match[1], 10, 64)
	}
	return copied
}

// saidByJournald returns the message of a record that is journald's own, or else nothing.
func (r *Reader) saidByJournald(about record) string {
	_, said := r.originOf(about)
	return said
}

// Two of the ways by which journald gets a record.
const (
	fromJournald = "driver"
	fromKernel   = "kernel"
)

// originOf returns how journald got a record, and its message if it is journald's own.
func (r *Reader) originOf(about record) (transport, said string) {
	seal.Erasing(func() {
		defer r.fields.wipe()
		if r.fields.load(about) != nil {
			return
		}
		transport = string(r.fields.first("_TRANSPORT")) // no client can choose a field whose name begins with an underscore
		if transport == fromJournald {
			said = string(r.fields.first("MESSAGE"))
		}
	})
	return transport, said
}
