package journald

import (
	"encoding/hex"
	"maps"
	"slices"
)

// A file can come after later ones of its series have been read, as when a journal is being copied.
// So a position keeps the numbers that it has skipped between files. A file that ends in
// one of those was not read to its end, and gets a series of its own.

// A skip is the numbers between the end of one file and the first record that was read after it.
type skip struct {
	after, before uint64
	isInBacklog   bool // so no note speaks of them
}

// keepSkip comes before s moves past its next record. If there is no room for the skip,
// a note has been sealed of what is missing in it: see isInExcusedBacklog.
func (s *series) keepSkip() {
	if s.nextAt.record > 0 || s.isInMemory || s.isLate() {
		return
	}
	isOutlived := func(k skip) bool { return !k.isInBacklog && k.before < s.files[0].firstNumber }
	s.skips = slices.DeleteFunc(s.skips, isOutlived)

	after := s.last().number
	for _, f := range s.files[:s.nextAt.file] {
		if f.lacking == 0 { // or else its end may yet come
			after = max(after, f.lastNumber)
		}
	}
	if after < s.next.number-1 && len(s.skips) < mostSkips {
		s.skips = append(s.skips, skip{after: after, before: s.next.number, isInBacklog: s.next.number <= s.backlogThrough})
	}
}

// skippedEndOf reports whether s has skipped the last records of f. If it had read the
// others while f still grew, it returns the last of those.
func (s *series) skippedEndOf(f *file) (lastRead record, hasSkipped bool) {
	for _, k := range s.skips {
		if f.lastNumber <= k.after || f.lastNumber >= k.before {
			continue
		}
		if f.firstNumber > k.after {
			return record{}, true
		}
		lastRead, index, isFound := f.numbered(k.after)
		_, hasMore := f.record(index + 1)
		return lastRead, isFound && (hasMore || f.lacking == 0)
	}
	return record{}, false
}

// forLate returns the name of the series that f has if it came late.
func (n seriesName) forLate(f *file) seriesName {
	n.lateFile = hex.EncodeToString(f.id[:])
	return n
}

func (n seriesName) isLate() bool { return n.lateFile != "" }

// isNumberedAgain reports whether f is unread, and was begun after the file of s that has the highest numbers.
//
// A user's new file takes its first number from journald's count, which can go back at a flush or a boot.
// A date alone proves nothing, since a clock can be set back.
func (r *Reader) isNumberedAgain(s *series, f, highest *file, files []*file) bool {
	if s.isUpload() || s.whose == ofSystem || f.firstDate <= highest.firstDate || f.firstNumber == highest.firstNumber {
		return false
	}
	first, isSound := f.record(0)
	other, isOtherSound := highest.record(0)
	if !isSound || !isOtherSound {
		return false
	}
	read, _ := s.stretchOf(first.boot)
	if isUnread := first.monotonic > read.monotonic && first.date > s.last().date; !isUnread {
		return false
	}
	if first.boot == other.boot {
		return first.monotonic > other.monotonic
	}
	isInUse := !f.isFinished() && !s.isBackup(f)
	return isInUse || r.isOfNewBoot(s, files, first)
}

// isOfNewBoot reports whether a file's first record is of a boot that s has not come to yet. It takes all files of s.
func (r *Reader) isOfNewBoot(s *series, files []*file, first record) bool {
	if _, isKnown := s.stretchOf(first.boot); isKnown {
		return false
	}
	// A position forgets its oldest boot first. So one that has the boot of an earlier file would have this one too.
	isEarlierAndKnown := func(f *file) bool {
		its, isSound := f.record(0)
		return isSound && its.number <= first.number && s.covers(its)
	}
	if slices.ContainsFunc(files, isEarlierAndKnown) {
		return true
	}
	boots := r.bootsOfSystem(s)
	return slices.Index(boots, first.boot) > slices.Index(boots, s.last().boot) // old files are removed first
}

// bootsOfSystem returns those in the system's files that share the numbering of s, oldest first. Their numbers never go back.
func (r *Reader) bootsOfSystem(s *series) (boots []id) {
	name := s.identity()
	name.whose = ofSystem
	isOthers := func(f *file) bool { return r.shelf.nameOf(f) != name || s.isBackup(f) }
	for _, f := range s.oldestFirst(slices.DeleteFunc(slices.Collect(maps.Values(r.shelf.files)), isOthers)) {
		for i := 0; i < f.records; i++ {
			if next, isSound := f.record(i); isSound {
				boots = append(boots, next.boot)
				i = max(i, f.search(func(other record) bool { return other.number < next.number || other.boot == next.boot })-1)
			}
		}
	}
	return boots
}

// addSeriesIfLate takes a file of s, the one that has the highest numbers, and all of them.
func (r *Reader) addSeriesIfLate(s *series, f, highest *file, files []*file) {
	if r.find(s.forLate(f)) != nil {
		return
	}
	if r.isNumberedAgain(s, f, highest, files) {
		r.addSeries(s.forLate(f))
		return
	}
	lastRead, hasSkipped := s.skippedEndOf(f)
	if !hasSkipped {
		return
	}
	late := r.addSeries(s.forLate(f))
	late.backlogThrough = f.lastNumber // the numbers around its records were judged when s skipped them
	late.endsInBackup = s.isBackup(f)
	if lastRead.number > 0 {
		late.pass(lastRead, lastRead.number)
	}
}

// comesLate reports whether a later record than the next one of s has been read on the disk.
// The next one then says nothing of how far journald has counted by now.
func (s *series) comesLate() bool {
	return slices.ContainsFunc(s.writer.series, func(other *series) bool {
		read, _ := other.stretchOf(s.next.boot)
		return !other.isInMemory && read.monotonic > s.next.monotonic
	})
}
