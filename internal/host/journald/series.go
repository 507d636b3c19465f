package journald

import (
	"encoding/hex"
	"path/filepath"
	"slices"
	"strings"
)

// A seriesName tells one series from all others.
//
// Since systemd 254 one journald uses one numbering for all its files, and each has some of
// the numbers. So the name also says whose records the files have, and where they are.
type seriesName struct {
	numbering  string // in hexadecimal
	whose      string // "system" or "user-1000", or empty for an upload
	isInMemory bool
	journald   string // the machine and the namespace of the one that wrote it, or empty for an upload
	lateFile   string // the id of its only file, if that came late
}

const (
	ofSystem = "system"
	inMemory = "memory"
	onDisk   = "disk"
)

// nameOf returns the identity of the series that f is of.
func (s *shelf) nameOf(f *file) seriesName {
	name := seriesName{numbering: hex.EncodeToString(f.numbering[:])}
	whose, _, _ := strings.Cut(filepath.Base(f.path), "@")
	whose = strings.TrimSuffix(strings.TrimSuffix(whose, "~"), ".journal")
	user, isUsers := strings.CutPrefix(whose, "user-")
	isUsers = isUsers && strings.Trim(user, "0123456789") == ""
	if whose != ofSystem && !isUsers {
		return name
	}
	name.whose, name.isInMemory = whose, s.isInMemory(f)
	name.journald = hex.EncodeToString(f.machine[:])
	return name
}

// isUpload reports whether systemd-journal-remote wrote the series, which numbers each by itself.
func (n seriesName) isUpload() bool { return n.journald == "" }

// takesFlushes reports whether journald copies to the series what it had in memory.
func (n seriesName) takesFlushes() bool { return n.whose == ofSystem && !n.isInMemory }

// key names the series' position.
func (n seriesName) key() string {
	numbering := n.numbering
	if n.isLate() {
		numbering += "+" + n.lateFile
	}
	if n.isUpload() {
		return seriesPrefix + numbering
	}
	where := onDisk
	if n.isInMemory {
		where = inMemory
	}
	return seriesPrefix + strings.Join([]string{numbering, n.whose, where, n.journald}, "/")
}

func parseSeriesKey(key string) (name seriesName, isOne bool) {
	rest, isOne := strings.CutPrefix(key, seriesPrefix)
	parts := strings.Split(rest, "/")
	name.numbering, name.lateFile, _ = strings.Cut(parts[0], "+")
	if len(parts) == 4 {
		name.whose, name.isInMemory, name.journald = parts[1], parts[2] == inMemory, parts[3]
	}
	return name, isOne
}

// A series is one file and those that it was rotated to, with how far they have been read.
type series struct {
	seriesName
	position
	key     string
	writer  *writer
	isSaved bool // the spool has this position

	files       []*file // that have records, oldest first
	isBegunAnew bool    // they are in memory, and no longer have the last record that was dealt with

	// next is the first sound record that has not been dealt with. It comes after so many damaged ones.
	next    record
	nextAt  place
	hasNext bool
	damaged uint64
}

// A place is the index of a file in a series, and that of a record in the file.
type place struct{ file, record int }

// moveTo has the reading go on from a place.
func (s *series) moveTo(at place) {
	s.damaged, s.hasNext = 0, false
	for ; at.file < len(s.files); at = (place{file: at.file + 1}) {
		for f := s.files[at.file]; at.record < f.records; at.record++ {
			s.next, s.hasNext = f.record(at.record)
			if s.hasNext {
				s.nextAt = at
				return
			}
			s.damaged++
		}
	}
	s.nextAt = at
}

// isDue reports whether the next record was there already at the look before the last.
func (s *series) isDue() bool {
	return s.hasNext && s.nextAt.record < s.next.file.due && s.failure() == nil
}

func (s *series) failure() error {
	for _, f := range s.files {
		if f.failure != nil {
			return f.failure
		}
	}
	return nil
}

// findLast returns the place after the last record that was dealt with, if the files still have that.
func (s *series) findLast() (_ place, isFound bool) {
	last := s.last()
	if last.number == 0 {
		return place{}, true
	}
	for i, f := range slices.Backward(s.files) {
		r, index, isFound := f.numbered(last.number)
		if isFound && r.instant == last.instant {
			return place{i, index + 1}, true
		}
	}
	return place{}, false
}

// lastSuch returns the last record that isWanted is true of, among the first ones, which isBefore is true of.
func (s *series) lastSuch(isBefore, isWanted func(record) bool) (_ record, after place, isFound bool) {
	for i, f := range slices.Backward(s.files) {
		for end := f.search(isBefore); end > 0; end-- {
			r, isSound := f.record(end - 1)
			if isSound && isWanted(r) {
				return r, place{i, end}, true
			}
		}
	}
	return record{}, place{}, false
}

func anyRecord(record) bool { return true }

// isReadToItsEnd reports whether the series can have no record that is still to be read.
func (s *series) isReadToItsEnd() bool {
	isOpen := func(f *file) bool {
		isOutdated := s.isBackup(f) && (f != s.files[len(s.files)-1] || s.seriesName == s.forFork(f))
		return !f.isFinished() && !isOutdated
	}
	return len(s.files) > 0 && !s.hasNext && !slices.ContainsFunc(s.files, isOpen) && s.failure() == nil
}
