package input

import (
	"context"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/host/batching"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
)

// Nobody looks at the logs while the emitter is down, and the kernel keeps no reports. So a start
// seals a note of loss unless it can show that it has missed nothing (R25):
//
//   - of a log: the same file still has the name, by the same links, and is unchanged or still begins with lines that were read.
//   - of a pattern: no name has come or gone in its folders.
//
// The search for rotated files and copies only recovers lines. No claim rests on what it finds, since
// an intruder can remove one file from the middle of any series.

// A sight is what a path or a pattern was like when the emitter began to read.
type sight struct {
	named   map[string]namedFile // by path, if a file had that
	folders folderTimes          // of a pattern
}

// A namedFile is the one that a log's path leads to.
type namedFile struct {
	version
	links int64 // see sumOfLinks
}

func namedFileAt(path string) (named namedFile, hasName bool) {
	named.version, hasName = versionAt(path)
	if hasName {
		named.links, _ = sumOfLinks(path) // after an error the sum is another, which proves nothing
	}
	return named, hasName
}

// rememberLinks comes after a look, at which the head had the log's name.
func (f *follower) rememberLinks() {
	if !f.hasLinks {
		f.links = 0
	} else if sum, err := sumOfLinks(f.path); err == nil {
		f.links = sum
	}
}

// linksSource names the position that has f.links. Release 7989df8b would refuse a file's position that had more.
func (f *follower) linksSource() string { return "sum of links:" + f.path }

func (f *follower) loadLinks() {
	if position := (*batching.Host)(f.out.host).Position(f.linksSource()); position != nil {
		f.links = codec.NewReader(position).I64()
		f.savedLinks = f.links
	}
}

func (f *follower) saveLinks(isStopping bool) error {
	if len(f.files) == 0 { // a member that retires leaves no position
		f.links = 0
	}
	if f.links == f.savedLinks {
		return nil
	}
	var position []byte
	if f.links != 0 {
		position = codec.I64(nil, f.links)
	}
	err := f.out.setPosition(moveTo(f.linksSource(), position), isStopping)
	if err == nil {
		f.savedLinks = f.links
	}
	return err
}

// A firstSight is empty until it has been taken, which a file system that hangs can put off for ever.
type firstSight = atomic.Pointer[sight]

// takeFirstSights has the kernel watch the logs' folders, and then looks at those. It comes before the emitter says
// that it is reading. So whatever happens after that is reported by the kernel, and never passes for a change in the stop.
func (s *Set) takeFirstSights(stop context.Context, host *emitter.Host) {
	patience, cancel := context.WithTimeout(stop, longestWaitForOthers)
	defer cancel()
	var looking sync.WaitGroup
	for _, a := range s.adapters {
		switch a := a.(type) {
		case *follower:
			looking.Go(a.takeFirstSight)
		case *pattern:
			looking.Go(func() { a.takeFirstSight(host) })
		}
	}
	go func() {
		looking.Wait()
		cancel()
	}()
	<-patience.Done()
}

func (f *follower) takeFirstSight() {
	folder := filepath.Dir(f.path)
	f.visits.watch(folder, folder) // the first look reports a failure
	seen := &sight{named: map[string]namedFile{}}
	seen.lookAt(f.path, f.visits)
	f.firstSight.Store(seen)
}

func (p *pattern) takeFirstSight(host *emitter.Host) {
	paths, searched, _ := p.glob.expand(p.folders) // the first look reports any trouble
	for _, folder := range searched {
		p.visits.watch(folder, folder)
		if p.glob.hasLogsIn(folder) {
			p.visits.watchWrites(folder)
		}
	}
	seen := &sight{named: map[string]namedFile{}, folders: p.timesOfFolders(searched, danglingLinks(paths))}
	for path := range storedSlots(host, p.isMembersPath) {
		seen.lookAt(path, p.visits)
	}
	p.firstSight.Store(seen)
}

func (s *sight) lookAt(path string, all *visits) {
	all.watchTarget(path)
	if named, hasName := namedFileAt(path); hasName {
		s.named[path] = named
	}
}

// isContinuedBy reports whether the file with a log's name is that of the head's position, and could not have been
// emptied unseen. If lines were read of it, the start checks those. If none were, then only its time can tell.
func (p position) isContinuedBy(named version) bool {
	hasLinesToCheck := p.lines > 0 || p.unended
	return named.fileID == p.fileID && (hasLinesToCheck || named.modified == p.modified)
}

// hasMissedNothing takes the head's position, and the file that has the log's name now, if one has.
func (f *follower) hasMissedNothing(head position, named namedFile, hasName bool) bool {
	if f.nameWasOthers {
		return true // the follower of that file answers for it
	}
	isContinuous := func(named namedFile) bool {
		return head.isContinuedBy(named.version) && (f.links == 0 || f.links == named.links)
	}
	if hasName && isContinuous(named) { // its file system may have been mounted since the first sight
		return true
	}
	if seen := f.firstSight.Load(); seen != nil {
		named, hasName = seen.named[f.path]
	}
	if !hasName {
		return f.patternKnowsFolders
	}
	return isContinuous(named)
}

// noteUnlessContinuous is for a start that has seen nothing else of which to tell.
func (f *follower) noteUnlessContinuous(head position) {
	named, hasName := namedFileAt(f.path)
	if !f.hasMissedNothing(head, named, hasName) {
		f.note(emitter.SourceLost, chain.NoCause, "the log was rotated, relinked or missing while the emitter was down, or was empty and has changed: nothing shows that all its lines are read")
	}
}

// folderTimes has the times at which names last came or went in a pattern's folders.
type folderTimes struct {
	sum    int64 // which shows a change whatever the clock has done
	latest int64
}

// timesOfFolders takes those that a pattern has searched, and its links that lead to no file.
// The links on the way to its folder count too, since it may have no member that would notice them.
func (p *pattern) timesOfFolders(searched, danglingLinks []string) (times folderTimes) {
	times.sum, _ = sumOfLinks(p.glob.root()) // after an error the sum is another, which proves nothing
	add := func(folder string) {
		changed := changeTimeOf(folder)
		times = folderTimes{times.sum + changed, max(times.latest, changed)}
	}
	for _, folder := range searched {
		add(folder)
	}
	for _, link := range danglingLinks {
		add(filepath.Dir(targetOf(link)))
	}
	return times
}

// A patternPosition is what the spool keeps of a pattern.
type patternPosition struct {
	since      time.Time // see pattern.since
	sumOfTimes int64     // of its folders then
	hasSum     bool      // release 7989df8b kept none
}

func (p patternPosition) encode() []byte {
	return codec.I64(codec.I64(nil, p.since.UnixNano()), p.sumOfTimes)
}

func decodePatternPosition(b []byte) (p patternPosition) {
	if b == nil {
		return p
	}
	r := codec.NewReader(b)
	p.since = time.Unix(0, r.I64())
	if p.hasSum = r.Len() > 0; p.hasSum {
		p.sumOfTimes = r.I64()
	}
	return p
}

func (p patternPosition) isContinuedBy(times folderTimes) bool {
	if !p.hasSum {
		return times.latest <= p.since.UnixNano()
	}
	return times.sum == p.sumOfTimes
}

// noteUnlessContinuous is for the first look of a run, which has just set p.times.
func (p *pattern) noteUnlessContinuous() {
	if p.saved.since.IsZero() || p.saved.isContinuedBy(p.times) {
		return
	}
	if seen := p.firstSight.Load(); seen == nil || !p.saved.isContinuedBy(seen.folders) {
		p.noteLoss(chain.NoCause, "files have come or gone in the pattern's folders while the emitter was down: nothing shows that all its logs are read")
	}
}
