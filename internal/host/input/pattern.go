package input

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/host/batching"
)

// A pattern gives each path that matches it a follower, which is one of its members. A member is like
// the follower of a path that was given, with the same positions. But its log may go for good, and
// the member then retires.
type pattern struct {
	*following
	glob glob
	out  *sink

	// since is a time by which each log that matched had a member. What was rotated
	// since then is read, although its log was not known yet. It is zero at the first start.
	since    time.Time
	watch    visitWatch
	watched  map[string]bool // the folders that the last look has searched
	dangling map[string]bool // the links without a member whose targets are watched
	group    *errgroup.Group

	firstSight firstSight
	times      folderTimes // at the last look
	saved      patternPosition

	writeWatch writeWatch

	matches map[string]bool // at the last look
	logs    int32           // its part of logCount
	gone    []*follower     // the members whose names are not there, in the order in which they went

	mu        sync.Mutex
	members   map[string]*follower // by path
	retiredAt time.Time            // when one last has

	complaint string
}

var (
	errTooManyLogs = fmt.Errorf("more than %d logs match the patterns: remove old ones, or narrow a pattern", mostMembers)
	errRetired     = errors.New("the log is gone, and all its files are closed")
)

func (p *pattern) source() string { return "pattern:" + string(p.glob) }

func (p *pattern) run(stop context.Context, out *sink) error {
	p.out, p.members = out, map[string]*follower{}
	p.group, stop = errgroup.WithContext(stop)
	looker := (*batching.Host)(out.host).LookerSinceStart(patternInterval)
	p.saved = decodePatternPosition(out.host.Position(p.source()))
	p.since = p.saved.since
	if err := p.resumeMembers(stop); err != nil {
		return err
	}
	for {
		looker.Look()
		isLast := out.catchUp.hasBegun()
		trouble := p.look(stop)
		if lacksRoom := trouble == errBufferFull || trouble == batching.ErrBackpressure; isLast && !lacksRoom {
			out.catchUp.done(out) // each new log has a member, for which the stop waits
		}
		out.signs.showLife()
		if trouble == nil && p.isPositionDue() {
			p.savePosition(false) // if that fails, it stays due
		}
		p.reportTrouble(trouble)
		if !pause(stop, patternInterval) {
			break
		}
	}
	looker.End()
	p.accountForVisits(p.visits.all())
	p.writeWatch.end(p.written, out)
	p.savePosition(true) // if that fails, the last will do

	ended := make(chan error, 1)
	go func() { ended <- p.group.Wait() }()
	for { // each member is left behind by itself if it is stuck
		select {
		case err := <-ended:
			return err
		case <-time.After(patternInterval):
			out.signs.showLife()
		}
	}
}

// resumeMembers starts those of the last run. It first waits for the pattern's folder: if that
// is still to be mounted, their files would pass for removed.
func (p *pattern) resumeMembers(stop context.Context) error {
	byPath := storedSlots(p.out.host, p.isMembersPath)
	for len(byPath) > 0 {
		_, err := os.Stat(p.glob.root())
		if err == nil {
			break
		}
		p.out.signs.showLife()
		p.reportTrouble(err)
		if p.out.catchUp.hasBegun() {
			p.out.catchUp.done(p.out)
		}
		if !pause(stop, patternInterval) {
			return nil
		}
	}
	p.out.catchUp.expect(p.out, p.out)
	p.owners.expect(len(byPath))
	positions := map[*follower][]storedFile{}
	for path, slots := range byPath {
		f := p.newMember(path)
		f.looker = (*batching.Host)(p.out.host).LookerSinceStart(followInterval)
		f.firstSight, f.patternKnowsFolders = &p.firstSight, !p.since.IsZero()
		stored, err := f.decodeSlots(slots)
		if err != nil {
			return err
		}
		p.owners.seek(f, stored)
		positions[f] = stored
	}
	for f, stored := range positions {
		p.start(stop, f, func() []storedFile {
			f.reserve(stored)
			f.owners.awaitOthers(stop)
			return stored
		})
	}
	p.owners.awaitOthers(stop)
	return nil
}

// look gives the new matches their members.
func (p *pattern) look(stop context.Context) error {
	began := time.Now()
	endedVisits, presentVisits := p.visits.all()
	paths, searched, trouble := p.glob.expand(p.folders)
	dangling := danglingLinks(p.withoutPresentLogs(paths))
	isFirstLook := p.watched == nil
	p.watchVisits(searched)
	p.times = p.timesOfFolders(searched, dangling)
	if isFirstLook {
		p.noteUnlessContinuous()
	}
	if p.writeWatch.isDue() {
		p.noteNamelessWrites()
	}
	if p.since.IsZero() && len(paths) == 0 {
		p.out.log.Warn("no file matches the pattern yet")
	}
	p.countMembers(paths)
	p.names.forgetAllBut(p.owners.isHeld)
	for _, path := range p.owners.pathsOfRenamed() { // they are open already, so the bound is not for them
		if p.lacksMember(path) {
			trouble = cmp.Or(trouble, p.add(stop, path))
		}
	}
	paths = slices.DeleteFunc(paths, func(path string) bool { return p.hasMember(path) || !p.needsMember(path) })
	for _, path := range append(paths, p.rotatedUnseen(searched)...) {
		switch {
		case stop.Err() != nil:
			return nil
		case !p.lacksMember(path):
		case p.logCount.Load() >= mostMembers:
			trouble = cmp.Or(trouble, errTooManyLogs)
		default:
			trouble = cmp.Or(trouble, p.add(stop, path))
		}
	}
	p.watchTargets(dangling)
	p.accountForVisits(endedVisits, presentVisits)
	if trouble == nil || p.since.IsZero() {
		p.since = began
	}
	return trouble
}

// rotatedUnseen returns the logs that were made and rotated since the last look. They may have no file with their name.
func (p *pattern) rotatedUnseen(searched []string) (logs []string) {
	since := p.since.Add(-fileTimeLag)
	for _, folder := range searched {
		info, err := os.Stat(folder)
		if p.since.IsZero() || err != nil || info.ModTime().Before(since) {
			continue
		}
		names, _ := p.folders.names(folder) // expand has reported any trouble
		for _, name := range names {
			path := filepath.Join(folder, name)
			if p.hasMember(path) || p.glob.matches(path) {
				continue
			}
			log := p.glob.logOf(path)
			if log == "" || p.hasMember(log) {
				continue
			}
			if v, isRegular := versionAt(path); isRegular && v.begun() > since.UnixNano() && p.needsMember(path) {
				logs = append(logs, log)
			}
		}
	}
	return logs
}

func (p *pattern) isMembersPath(path string) bool { return p.given.patternOf(path) == p.glob }

func (p *pattern) lacksMember(path string) bool { return !p.hasMember(path) && p.isMembersPath(path) }

// needsMember reports false for what is no log, and for a file that is being read already, as a rotated one is.
// A link to a device does get one, since whatever is logged there is lost, and the member says so.
func (p *pattern) needsMember(path string) bool {
	info, err := os.Stat(path)
	if err != nil {
		return !errors.Is(err, fs.ErrNotExist)
	}
	if !info.Mode().IsRegular() {
		return !info.IsDir() && isLink(path)
	}
	v := versionFrom(path, info)
	if p.matches[path] {
		p.names.record(v)
	}
	held, isHeld := p.owners.heldByOther(nil, v)
	return !isHeld || held == fromItsEnd
}

// add spools a new member's first position itself, so that since may move on.
func (p *pattern) add(stop context.Context, path string) error {
	f := p.newMember(path)
	var stored []storedFile
	if !p.since.IsZero() {
		first := storedFile{slot: f.source(), position: position{fileFacts: missingSince(p.since)}}
		if err := p.out.setPosition(moveTo(first.slot, first.encode()), false); err != nil {
			return err
		}
		stored = append(stored, first)
	}
	f.looker = (*batching.Host)(p.out.host).LookerSinceNow(followInterval)
	p.start(stop, f, func() []storedFile { return stored })
	p.setLogs(p.logs + 1)
	return nil
}

func (p *pattern) newMember(path string) *follower {
	f := p.newFollower(path, maxOpenFiles)
	f.isMember = true
	return f
}

// start runs a member from the positions that prepare returns, with all that an input of its own would have.
func (p *pattern) start(stop context.Context, f *follower, prepare func() []storedFile) {
	p.mu.Lock()
	p.members[f.path] = f
	p.mu.Unlock()
	f.out = &sink{
		emitter: p.out.emitter, host: p.out.host, input: p.out.input.Part(f.name()), abort: p.out.abort,
		rule: p.out.rule, linger: p.out.linger, log: p.out.log.With("file", f.path), catchUp: p.out.catchUp,
	}
	f.out.catchUp.expect(f.out, f.out)
	p.group.Go(func() error {
		defer f.out.catchUp.done(f.out)
		stopping, beginStop := context.WithCancel(stop)
		defer beginStop()
		defer context.AfterFunc(f.out.catchUp.signal, beginStop)()
		endWatch := f.out.watchForDelays(context.WithoutCancel(stop), stopping)
		defer endWatch()
		err := untilStuck(stopping, f.out, func() error { return f.follow(stop, prepare()) })
		if err != nil && err != errRetired {
			return fmt.Errorf("%s: %w", f.path, err)
		}
		if err == errRetired {
			p.retire(f)
		}
		return nil
	})
}

func (p *pattern) retire(f *follower) {
	f.out.input.Remove()
	p.owners.keepOnly(f, nil)
	p.visits.unwatch(targetKey(f.path))
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.members, f.path)
	p.retiredAt = time.Now()
}

func (p *pattern) hasMember(path string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.members[path] != nil
}

// isPositionDue is true after a retirement: if that log came again, its old copies would otherwise pass for new.
// And a start after a kill should not doubt a change of the folders that this run has seen.
func (p *pattern) isPositionDue() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	haveFoldersChanged := p.times.sum != p.saved.sumOfTimes
	return !p.saved.hasSum || p.retiredAt.After(p.saved.since) || haveFoldersChanged && p.since.Sub(p.saved.since).Abs() >= lookEvery
}

func (p *pattern) savePosition(isStopping bool) {
	position := patternPosition{since: p.since, sumOfTimes: p.times.sum, hasSum: true}
	if !p.since.IsZero() && p.out.setPosition(moveTo(p.source(), position.encode()), isStopping) == nil {
		p.saved = position
	}
}

func (p *pattern) reportTrouble(trouble error) {
	if trouble == nil {
		p.complaint = ""
		return
	}
	p.out.input.Report(emitter.SourceUnreadable, 0)
	if trouble.Error() != p.complaint {
		p.complaint = trouble.Error()
		p.out.log.Warn("some logs that match the pattern may not be read", "error", trouble)
	}
}
