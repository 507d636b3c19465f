package input

import (
	"cmp"
	"os"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// copytruncate copies the head and then empties it. What was written in between is in
// neither, and nothing shows whether there was any. So every truncation is sealed as a
// note, and the copies only serve to lose and to repeat as little as can be.

// strangers returns the rotated files that were written since the head's horizon, and
// whose text the head does not have, oldest first. Each is a copy of what the head had
// before it was emptied, or has nothing to do with it.
func (f *follower) strangers(all []version) ([]version, error) {
	head := f.head()
	named, isListed := head.versionIn(all)
	if !isListed || !named.current {
		return nil, nil
	}
	now := time.Now().UnixNano()
	var found []version
	for _, v := range all {
		isNew := v.modified > head.horizon && v.modified <= now
		if !isNew || v.size == 0 || f.fileOf(v) != nil {
			continue
		}
		err := f.peek(v, func(file *os.File) {
			// logrotate's renamecopy moves the log away, and then copies it to a rotated name.
			hasIt := func(l *logFile) bool { return (l == head || l.isMissed) && beginsWith(l.file, file, v.size) }
			if !slices.ContainsFunc(f.files, hasIt) {
				found = append(found, v)
			}
		})
		if err == errRotating { // after any other error, the note for an emptied head covers this file
			return nil, err
		}
	}
	slices.SortStableFunc(found, func(a, b version) int { return cmp.Compare(a.modified, b.modified) })
	return found, nil
}

// wasCopiedAndEmptied reports whether there is a stranger since which the head has changed.
func (f *follower) wasCopiedAndEmptied(all []version) (bool, error) {
	strangers, err := f.strangers(all)
	if err != nil || len(strangers) == 0 {
		return false, err
	}
	info, err := f.head().file.Stat()
	if err != nil {
		return false, err
	}
	return strangers[0].modified <= info.ModTime().UnixNano(), nil
}

// passStrangers moves the head's horizon past those that have come while it kept its text,
// such as an old log that was unpacked. They will then never be taken for its copies.
func (f *follower) passStrangers(all []version, now time.Time) {
	head := f.head()
	strangers, _ := f.strangers(all) // the next look tries again
	if len(strangers) == 0 || f.checkText(head, all) != nil {
		return
	}
	for _, v := range strangers {
		if now.Sub(time.Unix(0, v.modified)) >= rotationQuiet {
			head.horizon = v.modified
		}
	}
}

// noteEmptyCopies is for a head that was empty when it was copied. Nothing else shows its
// truncation, and a line may have come just before that. Any copy is empty at first, so this waits.
func (f *follower) noteEmptyCopies(all []version, now time.Time) {
	head := f.head()
	for _, v := range all {
		isNew := v.modified > head.horizon && now.Sub(time.Unix(0, v.modified)) >= rotationQuiet
		if !isNew || v.size > 0 || f.fileOf(v) != nil {
			continue
		}
		if strangers, err := f.strangers(all); err != nil || len(strangers) > 0 {
			return // the horizon must not pass them
		}
		f.note(emitter.SourceCut, chain.Copied, "the file has an empty copy: if it was then truncated, any lines that came in between are lost")
		head.horizon = v.modified
	}
}

// goOnAfterTruncation seals what was seen of l, and has it read again from its start.
// If it is the head, its copies come first. It had been read for about readSize bytes, and
// find returns that place in a copy, if the copy has it.
func (f *follower) goOnAfterTruncation(l *logFile, seen chain.Cause, all []version, readSize int64, find func(copied *logFile) (place, bool, error)) error {
	var strangers []version
	var err error
	if l == f.head() {
		strangers, err = f.strangers(all)
	}
	if err != nil {
		return err
	}
	copies, err := f.openCopies(strangers)
	horizon := max(l.horizon, f.lastCompressed(time.Now()))
	for _, v := range strangers {
		horizon = max(horizon, v.modified)
	}
	for _, copied := range copies {
		horizon = max(horizon, copied.modified)
	}
	if err == nil {
		copies, err = unreadOf(copies, readSize, find)
	}
	if err != nil {
		closeAll(copies)
		return err
	}

	f.note(emitter.SourceCut, seen, "the file was truncated or rewritten: any lines that were unread, and are in no copy, are lost")
	l.lag.end(&f.out.signs)
	l.at, l.size, l.longest, l.searched = place{}, 0, 0, 0
	l.isDue, l.isAtRest = false, false
	l.seen, l.check, l.padding = stamp{}, recheck{}, padding{}
	l.endsInNULs = false
	l.hasUnnotedChange, l.resumed = false, nil // this note covers them
	l.horizon = horizon
	if info, err := l.file.Stat(); err == nil { // or the next start would see this change again
		l.modified = info.ModTime().UnixNano()
	}
	if len(copies) == 0 {
		return nil
	}
	for _, copied := range copies {
		f.add(copied)
	}
	f.moveToEnd(l)
	return nil
}

// openCopies leaves out a backup whose text the next copy has too.
func (f *follower) openCopies(strangers []version) (copies []*logFile, _ error) {
	for _, v := range strangers[:min(len(strangers), f.maxFiles)] {
		file, err := f.open(v)
		if err != nil {
			return copies, err
		}
		// It may have been half made when it was listed.
		if info, err := file.Stat(); err == nil {
			v.size, v.modified = info.Size(), info.ModTime().UnixNano()
		}
		if last := len(copies) - 1; last >= 0 && isShorterCopy(copies[last], file, v.size) {
			copies[last].file.Close()
			copies = copies[:last]
		}
		facts := fileFacts{fileID: v.fileID, modified: v.modified, isCopy: true, neverHadName: true}
		copies = append(copies, &logFile{file: file, fileFacts: facts, size: v.size, isDue: true})
	}
	return copies, nil
}

func isShorterCopy(copied *logFile, of *os.File, size int64) bool {
	return copied.size < size && beginsWith(of, copied.file, copied.size)
}

// unreadOf returns the copies that have lines which are still to be read, and closes the rest.
func unreadOf(copies []*logFile, readSize int64, find func(*logFile) (place, bool, error)) ([]*logFile, error) {
	if len(copies) == 0 {
		return nil, nil
	}
	first := copies[0]
	at, fits, err := find(first)
	if err != nil {
		return copies, err
	}
	if fits {
		first.at, first.searched = at, at.offset
		return copies, nil
	}
	// The file went on growing, and being read, between its copying and its truncation.
	if first.size <= readSize {
		first.file.Close()
		return copies[1:], nil
	}
	return copies, nil
}

func closeAll(files []*logFile) {
	for _, l := range files {
		l.file.Close()
	}
}
