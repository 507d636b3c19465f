package journald

import (
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// A backup stands in for an original only while the originals go on from it. Once an older journal has been put
// back, journald gives the backup's numbers to other records. And a backup does not show where its original ended.

// forFork returns the name of the series that the backup f has if the originals have parted from it.
func (n seriesName) forFork(f *file) seriesName {
	n.lateFile = fmt.Sprintf("%x-%x", f.id[:], crc32.ChecksumIEEE([]byte(f.folderSuffix())))
	return n
}

// splitOffForks gives a series of its own to each backup of s from which the originals have parted.
func (r *Reader) splitOffForks(s *series, filesOf map[*series][]*file) {
	files := filesOf[s]
	originals := slices.DeleteFunc(slices.Clone(files), s.isBackup)
	filesOf[s] = nil
	for _, f := range files {
		its := s
		if s.isBackup(f) {
			if fork := r.find(s.forFork(f)); fork != nil {
				its = fork
			} else if f.hasPartedFrom(originals) {
				its = r.addFork(s, f)
			}
		}
		filesOf[its] = append(filesOf[its], f)
	}
}

// addFork returns a new series for f, which goes on after what s has read of it.
// A position does not say which of two histories it has followed, hence the note.
func (r *Reader) addFork(s *series, f *file) *series {
	r.stream.NoteLoss(chain.Changed, "the journal and a copy of it have different histories, so records may be missing or in the stream twice")
	fork := r.addSeries(s.forFork(f))
	fork.backlogThrough, fork.endsInBackup = f.lastNumber, true
	last := s.last()
	if end := f.search(func(other record) bool { return other.number <= last.number && other.date <= last.date }); end > 0 {
		if lastRead, isSound := f.record(end - 1); isSound {
			fork.pass(lastRead, lastRead.number)
		}
	}
	return fork
}

// hasPartedFrom reports whether the originals have records that do not fit into the history of the backup f.
func (f *file) hasPartedFrom(originals []*file) bool {
	for _, original := range originals {
		if original.id != f.id {
			continue
		}
		lastShared := min(f.records, original.records) - 1
		ours, isSound := f.record(lastShared)
		theirs, isTheirsSound := original.record(lastShared)
		if isSound && isTheirsSound && ours.instant != theirs.instant {
			return true
		}
		if original.records >= f.records {
			return false
		}
	}
	return slices.ContainsFunc(originals, func(original *file) bool {
		comesBefore := original.lastNumber < f.firstNumber && original.lastDate <= f.firstDate
		comesAfter := original.firstNumber > f.lastNumber
		return original.id != f.id && !comesBefore && !comesAfter
	})
}

// noteGoneOriginal is for a series whose newest file is left only in a backup.
// It takes all files of s, before they replace those of the last look.
func (r *Reader) noteGoneOriginal(s *series, files []*file) {
	if len(files) == 0 {
		return
	}
	distinct := s.oldestFirst(slices.Clone(files))
	newest := distinct[len(distinct)-1]
	goesOn := func(f *file) bool { return !s.isBackup(f) && f.firstNumber >= newest.firstNumber }
	endsInBackup := !slices.ContainsFunc(files, goesOn)
	if endsInBackup == s.endsInBackup {
		return
	}
	wasKnown := s.last().number > 0 || s.backlogThrough > 0
	wasOnlyMoved := slices.Contains(s.files, newest)
	if endsInBackup && wasKnown && !wasOnlyMoved {
		r.noteGone(s)
	}
	s.endsInBackup, s.isSaved = endsInBackup, false
}
