package input

import (
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// Each visit is accounted for by a file that some follower has opened, or else by a note (R25).

const (
	whyUnopened   = "a file got a log's name, and had gone before it could be opened"
	whyOverflowed = "too many files have come and gone to tell whether all were read"
)

// A visitWatch is an input's use of the visits.
type visitWatch struct {
	overflows int // that it has noted
	hasFailed bool
}

func (w *visitWatch) watch(all *visits, folder string, out *sink) {
	w.warnOnce(all.watch(folder, folder), folder, out)
}

func (w *visitWatch) watchTarget(all *visits, link string, out *sink) {
	w.warnOnce(all.watchTarget(link), link, out)
}

func (w *visitWatch) warnOnce(err error, path string, out *sink) {
	if err != nil && !w.hasFailed {
		w.hasFailed = true
		out.log.Warn("inotify cannot watch a folder, so a file that comes and goes between two looks may go unseen", "path", path, "error", err)
	}
}

// lookAndAccount is look, and then checks what the kernel had reported before it.
func (f *follower) lookAndAccount(now time.Time) error {
	ended, present := f.visits.take(f.path)
	f.endedVisits = append(f.endedVisits, ended...)
	notesBefore := f.lostNotes
	trouble := f.look(now)
	if trouble == errRotating && len(f.endedVisits) <= f.maxFiles {
		return trouble
	}
	named, _ := currentOf(f.folder.versions)
	head := f.fileOf(named)
	if f.nameIsOthers {
		f.visits.settle(f.path, present)
	} else if head != nil && f.visits.settle(f.path, present) {
		head.hasVisit = true
	}
	isUnopened := func(v *visit) bool { return !f.accountFor(v, head) }
	if slices.ContainsFunc(f.endedVisits, isUnopened) && f.lostNotes == notesBefore {
		f.note(emitter.SourceLost, chain.Visited, whyUnopened)
	}
	f.endedVisits = nil
	if !f.isMember && f.visits.haveOverflowed(&f.watch.overflows) {
		f.note(emitter.SourceLost, chain.Overflowed, whyOverflowed)
	}
	return trouble
}

// accountFor reports whether a file is open that may be that of an ended visit. The one that has the name is not.
func (f *follower) accountFor(v *visit, named *logFile) bool {
	file, isKnown := f.visits.fileOf(v)
	if l := f.fileOf(file); isKnown && l != nil && l.rank() != fromItsEnd {
		l.hasVisit = true // it may have had one before, if it was moved away and back
		return true
	}
	isNewEnough := func(born int64) bool { return born == 0 || born >= v.cameAfter }
	for _, l := range f.files {
		mayBeIt := isNewEnough(l.born) || v.wasMovedIn && l.openedAt >= v.cameAfter
		if l != named && l.file != nil && !l.isCopy && !l.hasVisit && mayBeIt {
			l.hasVisit = true
			return true
		}
	}
	return slices.ContainsFunc(f.othersFiles, func(other version) bool {
		return !other.current && (isNewEnough(other.born) || v.wasMovedIn && other.changed >= v.cameAfter)
	})
}

// watchVisits takes the folders that a look has searched.
func (p *pattern) watchVisits(searched []string) {
	before := p.watched
	p.watched = map[string]bool{}
	for _, folder := range searched {
		p.watched[folder] = true
		p.watch.watch(p.visits, folder, p.out)
		if p.glob.hasLogsIn(folder) {
			p.visits.watchWrites(folder)
		}
	}
	for folder := range before {
		if !p.watched[folder] {
			p.visits.unwatch(folder)
		}
	}
}

// accountForVisits deals with those of the paths that a look has left without a member. They are from before that look.
func (p *pattern) accountForVisits(ended []string, present map[string]*visit) {
	for path, v := range present {
		if p.lacksMember(path) && !p.needsMember(path) {
			p.visits.settle(path, v)
		}
	}
	var visited string
	for _, path := range ended {
		if !p.lacksMember(path) {
			continue
		}
		if unopened, _ := p.visits.take(path); len(unopened) > 0 {
			visited = path
		}
	}
	if visited != "" {
		p.noteLoss(chain.Visited, whyUnopened+": "+visited)
	}
	if p.visits.haveOverflowed(&p.watch.overflows) {
		p.noteLoss(chain.Overflowed, whyOverflowed)
	}
}

func (p *pattern) noteLoss(seen chain.Cause, why string) {
	p.out.warn(why)
	p.out.reportSeen(emitter.SourceLost, seen)
}

// Close ends the watches of all followers.
func (f *follower) Close() error {
	f.visits.close()
	f.written.close()
	return nil
}

// Close ends the watches of all followers.
func (p *pattern) Close() error {
	p.visits.close()
	p.written.close()
	return nil
}
