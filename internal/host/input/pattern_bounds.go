package input

import "slices"

// Only the logs that are there count towards mostMembers. A member whose name has gone keeps its files
// open for any writer that they still have. Those members have a bound of their own, beyond which
// the ones that went first give their files up.

// countMembers takes the paths that match at present.
func (p *pattern) countMembers(paths []string) {
	p.matches = map[string]bool{}
	for _, path := range paths {
		p.matches[path] = true
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	newlyGone := map[*follower]bool{}
	for path, f := range p.members {
		if p.matches[path] {
			f.isSurplus.Store(false)
		} else {
			newlyGone[f] = true
		}
	}
	p.gone = slices.DeleteFunc(p.gone, func(f *follower) bool { return !newlyGone[f] })
	for _, f := range p.gone {
		delete(newlyGone, f)
	}
	for f := range newlyGone {
		p.gone = append(p.gone, f)
	}
	p.setLogs(int32(len(p.members) - len(p.gone)))

	surplus := max(0, len(p.gone)-mostGoneMembers/len(p.given.patterns))
	for _, f := range p.gone[:surplus] {
		f.isSurplus.Store(true)
	}
}

func (p *pattern) setLogs(logs int32) {
	p.logCount.Add(logs - p.logs)
	p.logs = logs
}

// retireIfDone comes just after a look. It reports whether f is a member without a log, and has no file and no position left.
func (f *follower) retireIfDone() bool {
	// A name that leads to a file which is read only from its end would get a new member at once.
	isStillNeeded := f.nameIsOthers && f.othersRank == fromItsEnd
	if !f.isMember || !f.isNameless || isStillNeeded {
		return false
	}
	if f.isSurplus.Load() {
		for _, l := range slices.Clone(f.files) {
			if l.file != nil && l.searched >= l.size && !l.hasGrown() {
				f.giveUp(l)
			}
		}
		f.forgetClosedFiles()
	}
	hasFile := func(l *logFile) bool { return l.file != nil }
	if slices.ContainsFunc(f.files, hasFile) || len(f.closed) > 0 {
		return false
	}
	for _, l := range slices.Clone(f.files) {
		f.close(l)
	}
	return f.savePositions(false) == nil // or the next step tries again
}
