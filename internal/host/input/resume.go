package input

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// A storedFile is a slot that the last run has left.
type storedFile struct {
	slot string
	position
	sole *solePosition // if an earlier version of the program wrote it
}

// storedSlots returns the positions that the last run has left of some logs, by their paths and their slots.
func storedSlots(host *emitter.Host, isWanted func(path string) bool) map[string]map[string][]byte {
	byPath := map[string]map[string][]byte{}
	for _, slot := range host.Sources() {
		source, _, _ := strings.Cut(slot, slotSeparator)
		path, isOfFile := strings.CutPrefix(source, "file:")
		if !isOfFile || !isWanted(path) {
			continue
		}
		if byPath[path] == nil {
			byPath[path] = map[string][]byte{}
		}
		byPath[path][slot] = host.Position(slot)
	}
	return byPath
}

// decodeSlots returns the follower's slots in the order of their turns.
func (f *follower) decodeSlots(slots map[string][]byte) (stored []storedFile, _ error) {
	for slot, encoded := range slots {
		s := storedFile{slot: slot}
		var err error
		if len(encoded) == solePositionSize {
			s.sole = new(solePosition)
			*s.sole, err = decodeSolePosition(encoded)
			s.position = s.sole.position
			s.turn = maxOpenFiles // the files that were left come before it
		} else {
			s.position, err = decodePosition(encoded)
		}
		if err != nil {
			return nil, err
		}
		stored = append(stored, s)
	}
	slices.SortFunc(stored, func(a, b storedFile) int { return cmp.Compare(a.turn, b.turn) })

	// A crash came between the positions of some copies and that of the head, so they are found anew.
	for len(stored) > 0 && stored[len(stored)-1].isCopy {
		f.vacated = append(f.vacated, stored[len(stored)-1].slot)
		stored = stored[:len(stored)-1]
	}
	return stored, nil
}

// resume opens the files that the last run had, and finds its places in them. If it fails
// it has moved no position, and can be tried again.
func (f *follower) resume(stop context.Context, stored []storedFile) error {
	f.files, f.folder = nil, folder{known: map[listing]bool{}}
	began := time.Now()
	all, err := f.versions()
	if len(stored) == 0 && errors.Is(err, fs.ErrNotExist) {
		f.beginWithoutFolder(began)
		return nil
	}
	if err != nil {
		return err
	}
	if len(stored) == 0 {
		f.beginAfresh(all)
		return nil
	}
	err = f.reopen(stored, all)
	if err == nil {
		err = f.findPlaces(stop, stored, all)
	}
	if err != nil {
		closeAll(f.files)
	}
	return err
}

// beginWithoutFolder is for a first start at which the log's folder is missing. What is written there
// from now on is to be read, even if it is rotated before the next look. Older files may come
// with the folder, if it is mounted, and the head's times have those passed over.
func (f *follower) beginWithoutFolder(now time.Time) {
	f.add(&logFile{fileFacts: missingSince(now), isMissed: true})
}

// missingSince returns the facts of a head that stands for a log which was not there at some time.
func missingSince(then time.Time) fileFacts {
	since := then.Add(-fileTimeLag).UnixNano()
	return fileFacts{fileID: fileID{born: since}, modified: since, turn: maxOpenFiles, horizon: since}
}

// beginAfresh is for the first start, before which all rotated files were written.
func (f *follower) beginAfresh(all []version) {
	for _, v := range all {
		f.folder.known[v.listing()] = true
	}
	named, hasName := currentOf(all)
	if !hasName {
		f.beginWithoutLog(all, time.Now().UnixNano())
		return
	}
	file, err := f.open(named)
	if err != nil {
		f.beginWithoutLog(all, named.born) // the first look says why
		return
	}
	now := time.Now()
	horizon := max(named.born-1, horizonOf(all, now), f.lastCompressed(now))
	facts := fileFacts{fileID: named.fileID, modified: named.modified, turn: maxOpenFiles, horizon: horizon}
	head := &logFile{file: file, fileFacts: facts}
	if named.size > 0 {
		head.earlier = new(earlierFiles) // a live log must not wait for years of old ones
	}
	f.add(head)
	f.openEarlierFiles(all, named.born)
}

// beginWithoutLog is for a first start at which the log is missing, or cannot be opened. Without
// a position the next start would be a first one too, and pass over what is rotated meanwhile.
func (f *follower) beginWithoutLog(all []version, headBorn int64) {
	now := time.Now()
	dealtWith := max(f.lastCompressed(now), now.Add(-fileTimeLag).UnixNano())
	facts := fileFacts{modified: dealtWith, turn: maxOpenFiles, horizon: horizonOf(all, now)}
	f.add(&logFile{fileFacts: facts, isMissed: true})
	f.openEarlierFiles(all, headBorn)
}

// openEarlierFiles keeps the newest of the files that were made before headBorn and have
// no positions, from their present ends. A writer may still have one of them open. Later
// ones are successors or copies.
func (f *follower) openEarlierFiles(all []version, headBorn int64) (opened []version) {
	head := f.head()
	for _, v := range slices.Backward(all) {
		isEarlier := v.born != 0 && v.born < headBorn && !v.current
		if !isEarlier || f.fileOf(v) != nil || !f.hasRoom() {
			continue
		}
		file, err := f.open(v)
		if _, isOthers := f.owners.heldByOther(f, v); isOthers {
			continue
		}
		if err != nil {
			f.noteEarlierFileUnread(err)
			continue
		}
		end, err := place{start: v.size, offset: v.size, unended: endsWithinALine(file, v.size)}.sampledFrom(file)
		if err != nil {
			f.noteEarlierFileUnread(err)
			file.Close()
			continue
		}
		facts := fileFacts{fileID: v.fileID, modified: v.modified, turn: f.files[0].turn - 1, horizon: head.horizon, isLeft: true, neverHadName: true}
		l := &logFile{file: file, fileFacts: facts, at: end, slot: f.freeSlot(), size: v.size, searched: v.size}
		f.files = slices.Insert(f.files, 0, l)
		opened = append(opened, v)
	}
	return opened
}

// noteEarlierFileUnread is for a file that gets no position, and so is never looked at again.
func (f *follower) noteEarlierFileUnread(why error) {
	f.note(emitter.SourceLost, chain.PassedOver, fmt.Sprint("a rotated file cannot be read, so any lines that are still added to it are lost: ", why))
}

// reopen gives f a file for each that is stored. One that cannot be found stays closed.
func (f *follower) reopen(stored []storedFile, all []version) error {
	for i, s := range stored {
		l := &logFile{fileFacts: s.fileFacts, slot: s.slot, isStored: true, isMissed: true}
		l.activeAt = time.Unix(0, s.modified)
		if isFromBeforeFirstStart := s.turn < maxOpenFiles; isFromBeforeFirstStart {
			l.neverHadName = true // which an earlier release's position does not say
		}
		f.files = append(f.files, l)
		v, isListed := versionOf(all, s.fileID)
		_, isOthers := versionOf(f.othersFiles, s.fileID)
		if !isListed && !isOthers && s.inode != 0 && s.born != 0 && !f.missedByStart[s.fileID] {
			return errRotating // it has moved since the search
		}
		hasSnapshot := slices.ContainsFunc(stored[i+1:], func(later storedFile) bool { return later.fileID == s.fileID })
		if !isListed && !isOthers {
			f.reopenKept(l)
		}
		if !isListed || hasSnapshot {
			continue
		}
		var err error
		l.file, err = f.open(v)
		l.isMissed = err != nil
		if err == errRotating || err != nil && v.current {
			return err
		}
	}
	return nil
}

// findPlaces goes on from reopen, and seals what may have been missed while the emitter was down.
func (f *follower) findPlaces(stop context.Context, stored []storedFile, all []version) error {
	files, notesBefore := slices.Clone(f.files), f.lostNotes+f.cutNotes
	unfit := map[*logFile]chain.Cause{} // those that are read again from their starts
	for i, l := range files {
		if l.file == nil {
			continue
		}
		at, fits, err := stored[i].find(stop, l.file)
		if err != nil {
			return err
		}
		if fits && stored[i].wasEmptiedSince(l.file) {
			at, fits = place{}, false
		}
		seen := chain.Changed
		if fits && stored[i].mayCountLostLines(l.file) {
			seen = chain.Unchecked
			f.out.log.Warn("the machine has crashed, which may have taken the file's end, so it is read again from its start")
			at, fits = place{}, false
		}
		l.at, l.size, l.searched = at, at.offset, at.offset
		l.setChecked()
		if fits && stored[i].sole == nil {
			l.saved = l.positionAt(at, false) // an exact position stays for as long as it is true
			l.resumeAt(stored[i].position, f.name())
		}
		if !fits {
			unfit[l] = seen
		}
	}
	head, last := f.head(), stored[len(stored)-1]
	if last.sole != nil {
		f.convert(*last.sole, all)
	}
	for _, v := range all {
		f.folder.known[v.listing()] = v.begun() <= head.horizon
		if last.sole != nil && last.inode == 0 {
			f.folder.known[v.listing()] = v.modified <= last.modified
		}
	}
	f.nameWasOthers = f.nameIsOthers && f.othersBorn <= head.horizon // the last run has left this very file to the other
	own, _ := head.versionIn(all)
	if own.current {
		if err := f.checkHead(stop, last.position, unfit[files[len(files)-1]]); err != nil {
			return err
		}
	}

	for _, l := range files {
		if seen, isUnfit := unfit[l]; isUnfit && (l != head || !own.current) {
			f.note(emitter.SourceCut, seen, "a rotated file was truncated or rewritten while the emitter was down")
		}
	}
	if head.file == nil {
		compressed := f.lastCompressed(time.Now())
		if head.inode == 0 && compressed > max(head.modified, head.horizon) {
			f.note(emitter.SourceLost, chain.PassedOver, "a file was begun, rotated and compressed while the emitter was down")
		}
		head.modified = max(head.modified, compressed)
	}
	for _, l := range files {
		if l.file != nil || l.inode == 0 {
			continue
		}
		f.note(emitter.SourceLost, chain.Gone, "a file that was being read was compressed or removed: any lines added to it since are lost")
		l.fileID = fileID{}
	}
	for _, l := range files {
		if l.file == nil && l != head { // the head's slot keeps the horizon until there is another
			f.close(l)
		}
	}
	if f.firstSight != nil && f.lostNotes+f.cutNotes == notesBefore {
		f.noteUnlessContinuous(last.position)
	}
	return nil
}

// resumeAt has the text sealed that a start has found before a position. Any other text with as many
// lines of about the same length fits that too, and only a rebuild can tell that it was never read.
func (l *logFile) resumeAt(p position, input string) {
	if l.at.offset > 0 && !l.at.lacksSum {
		l.resumed = l.moveTo(p, l.at)
		l.resumed.Bookmark.Resumed = chain.SourceName(input)
	}
}

// checkHead is for a head that still has the log's name. It may have been emptied and filled
// again so that its position fits. It is told why that does not fit, if it does not.
func (f *follower) checkHead(stop context.Context, p position, whyUnfit chain.Cause) error {
	head := f.head()
	all, err := f.versions() // after the place was found, so that no truncation falls between the two
	if err != nil {
		return err
	}
	wasCopied, err := f.wasCopiedAndEmptied(all)
	if err != nil {
		return err
	}
	info, err := settledStat(head.file)
	if err != nil {
		return err
	}
	// A log changes only by growing. This one has had its end cut off, or has been
	// rewritten to the same length.
	changedInPlace := info.Size() == head.at.offset && info.ModTime().UnixNano() != p.modified
	// A position has no checksum, so other lines of about the same length fit it too.
	head.blindUntil = info.ModTime().UnixNano()
	head.seen = stampOf(info)
	stillFits := whyUnfit == chain.NoCause && !wasCopied
	// A writer that cuts its padding off leaves the same as one that has first rewritten the text to the same length.
	// Unless its blocks have shown that, only a rebuild can tell, by the bookmark.
	if stillFits && (p.endsInNULs || !changedInPlace) {
		if _, endsInNULs := head.endOfPadding(info.Size()); endsInNULs && !p.endsInNULs {
			f.note(emitter.SourceCut, chain.Changed, "the file has grown by NULs while the emitter was down: any lines that they have overwritten are lost")
		}
		return nil
	}
	seen := cmp.Or(whyUnfit, chain.Changed)
	if whyUnfit == chain.NoCause && wasCopied {
		seen = chain.Copied
	}
	return f.goOnAfterTruncation(head, seen, all, p.size, func(copied *logFile) (place, bool, error) {
		return p.find(stop, copied.file)
	})
}

// convert gives a head that was stored as a solePosition its horizon, and the earlier files
// their positions. Nothing says where the last run stopped in those. So if one has been
// written to since, lines may be missing, and that is sealed.
func (f *follower) convert(p solePosition, all []version) {
	head := f.head()
	head.horizon = max(p.newestRotated, p.born-1)
	if p.inode == 0 {
		head.horizon = p.modified
	}
	head.horizon = max(head.horizon, f.lastCompressed(time.Unix(0, p.modified)))
	readUntil := p.leftModified
	if p.exact || readUntil == 0 { // a clean stop read them once more
		readUntil = max(readUntil, p.modified)
	}
	for _, v := range f.openEarlierFiles(all, head.born) {
		if v.size > 0 && v.modified > readUntil {
			f.note(emitter.SourceLost, chain.Unchecked, "a rotated file was written to before it had a position: those lines may be lost")
		}
	}
	if own, _ := head.versionIn(all); own.current {
		isLater := func(v version) bool { return v.made() > p.newestRotated || f.fileOf(v) != nil }
		head.horizon = max(head.horizon, horizonOf(slices.DeleteFunc(slices.Clone(all), isLater), time.Now()))
	}
}
