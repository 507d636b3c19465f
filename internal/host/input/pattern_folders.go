package input

import (
	"context"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
)

// Nothing tells a log that was made and removed while the emitter was down from any other change of its folder.
// So a pattern's position has the times of its folders, and a start that finds others seals a note (R25).

// folderChanges has what timesOf gave for a pattern's folders.
type folderChanges struct {
	atStart     atomic.Int64
	last, saved int64
	savedAt     time.Time
	hasLooked   bool
}

// timesOf returns a number that changes when a name comes or goes in any of some folders.
func timesOf(folders []string) (sum int64) {
	for _, folder := range folders {
		info, err := os.Stat(folder) // the pattern's looks report any trouble
		if err == nil && info.IsDir() {
			sum += info.Sys().(*syscall.Stat_t).Ctim.Nano() // tar and rsync put the other time back
		}
	}
	return sum
}

// areDue reports whether the position should be spooled, so that a start after a kill does not doubt a change that this run has seen.
func (c *folderChanges) areDue() bool { return c.last != c.saved && time.Since(c.savedAt) >= lookEvery }

// lookAtPatternsFolders comes before the emitter says that it is reading, so a log that is made after that
// never passes for a change during the stop. A file system that hangs is not waited for.
func (s *Set) lookAtPatternsFolders(stop context.Context) {
	patience, cancel := context.WithTimeout(stop, longestWaitForOthers)
	defer cancel()
	for _, a := range s.adapters {
		p, isPattern := a.(*pattern)
		if !isPattern {
			continue
		}
		looking, done := context.WithCancel(patience)
		go func() {
			defer done()
			paths, searched, _ := p.glob.expand(p.folders)
			p.changes.atStart.Store(timesOf(withFoldersOfTargets(searched, danglingLinks(paths))))
		}()
		<-looking.Done()
	}
}

// watchFolders takes those that a look has searched, and those that its dangling links lead into.
// They may have been mounted only after the start.
func (p *pattern) watchFolders(searched []string) {
	c := &p.changes
	c.last = timesOf(searched)
	isFirstSinceAStop := !c.hasLooked && !p.since.IsZero()
	if isFirstSinceAStop && c.saved != c.atStart.Load() && c.saved != c.last {
		p.out.warn("files have come or gone in the pattern's folders while the emitter was down: any log that did both is lost")
		p.out.input.Report(emitter.SourceLost, 0)
	}
	c.hasLooked = true
}

// isWatchedByPattern reports whether any file that had the log's name during a stop has changed a
// pattern's folder, so that the pattern seals the note. Where a link leads is in no such folder,
// and a new pattern knows nothing of the stop.
func (f *follower) isWatchedByPattern() bool { return f.patternHasPosition && !isLink(f.path) }

func isLink(path string) bool {
	info, err := os.Lstat(path)
	return err == nil && info.Mode()&os.ModeSymlink != 0
}
