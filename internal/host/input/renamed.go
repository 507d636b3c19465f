package input

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// A file that is given the name of another followed log, and not by a rotation, is that log from then on.
// Its follower passes it on with its position, so that its lines have the new name and its copies are found (R25).

// inTransit holds the files that have been passed on and are not yet adopted, so that nobody opens them anew.
var inTransit = new(follower)

// passOnRenamedFiles looks at the files that may have more to be read, and do not have the log's name.
func (f *follower) passOnRenamedFiles(g glance) {
	for _, l := range slices.Clone(f.files) {
		if l.file == nil || l.isCopy || l.onDevice() == g.named || l.isLeft && l.searched >= l.size {
			continue
		}
		path := f.otherLogOf(l)
		if path == "" {
			continue
		}
		// A rotation may give a wholly new name, as from latest.log to a date. Such a file
		// stays until it is left, so that its last lines come before those of its successor.
		hasSuccessor := g.named != inodeOnDevice{}
		mayBeRotated := hasSuccessor && isRotatedName(filepath.Base(path), filepath.Base(f.path))
		if l.isLeft || !mayBeRotated {
			f.passOn(l, path) // if the buffer has no room for that, the next step tries again
		}
	}
}

// otherLogOf returns the followed path that l has been renamed to, or nothing. A link
// keeps its files, since they have had other names all along.
func (f *follower) otherLogOf(l *logFile) string {
	path := f.presentPath(l)
	if f.target.path != "" || isLabelled(filepath.Base(path), filepath.Base(f.path)) {
		return ""
	}
	if !f.given.has(path) || path == f.path {
		return ""
	}
	if v, isRegular := versionAt(path); !isRegular || !l.is(v) {
		return ""
	}
	return path
}

// presentPath returns what an open file is called now.
func (f *follower) presentPath(l *logFile) string {
	path, _ := os.Readlink(nameInProc(l.file))
	// The kernel's path has no links, and the ones that were given may have.
	root := filepath.Dir(f.path)
	if f.isMember {
		root = f.given.patternOf(f.path).root()
	}
	if rest, isUnder := strings.CutPrefix(path, realPath(root)+"/"); isUnder {
		return filepath.Join(root, rest)
	}
	return path
}

// passOn spools l's position as that of the other log's head, before it empties its own slot. After a
// crash in between, the start gives the file to the follower that has both its name and a position.
func (f *follower) passOn(l *logFile, path string) {
	if f.savePositions(false) != nil {
		return
	}
	f.noteOwedChange(l)
	passed := &logFile{
		file: l.file, fileFacts: l.fileFacts, at: l.at, isStored: true,
		size: l.size, longest: l.longest, searched: l.searched, seen: l.seen, check: l.check,
	}
	passed.isLeft, passed.isAtRest, passed.neverHadName = false, false, false
	passed.turn = time.Now().UnixNano() // after any turn that the other has counted up to
	passed.slot = fmt.Sprint("file:", path, slotSeparator, passed.turn)
	passed.saved = passed.positionAt(passed.at, false)
	if f.out.setPosition(passed.moveTo(passed.saved, passed.at), false) != nil {
		return
	}
	f.lastPassedOn = version{fileID: l.fileID, device: l.onDevice().device, path: path}
	f.out.catchUp.expect(passed, f.out)
	f.owners.passOn(passed, path)
	l.file = nil
	f.forget(l)
	f.savePositions(false) // if that fails, it is tried again before any line is read
}

// adoptRenamedFiles makes a file that another follower has passed on the head.
func (f *follower) adoptRenamedFiles() {
	for _, l := range f.owners.adopt(f) {
		f.lastRound = lastRound{}
		f.out.catchUp.expect(f.out, f.out)
		f.out.catchUp.done(l)
		before := f.head()
		f.files = append(f.files, l)
		f.folder.listedAt = time.Time{}
		f.nameWasOthers = false
		if before == nil {
			continue
		}
		l.turn = max(l.turn, before.turn+1)
		l.horizon = max(l.horizon, before.horizon)
		if before.file == nil {
			f.close(before)
		} else if all, err := f.listVersions(); err == nil {
			f.noteIfMissing(before, all)
		}
	}
}

func (o *owners) passOn(l *logFile, path string) {
	file := l.onDevice()
	o.mu.Lock()
	defer o.mu.Unlock()
	o.claims[file] = l.claimOf(inTransit, time.Now())
	o.renamed[path] = append(o.renamed[path], l)
}

func (o *owners) adopt(f *follower) []*logFile {
	o.mu.Lock()
	defer o.mu.Unlock()
	files := o.renamed[f.path]
	delete(o.renamed, f.path)
	for _, l := range files {
		o.claims[l.onDevice()] = l.claimOf(f, time.Now())
		f.taken = append(f.taken, l.onDevice())
	}
	return files
}

// pathsOfRenamed returns those whose followers have files to adopt.
func (o *owners) pathsOfRenamed() []string {
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.Collect(maps.Keys(o.renamed))
}
