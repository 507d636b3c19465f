package input

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/host/descriptors"
)

// The kernel reports nothing of a folder until that is watched. So a pattern searches each
// new folder for signs of a log that has come and gone before that. And the watch of the folder above shows
// one that has itself gone by then (R25).

// newFolders is part of the visits, and under their lock.
type newFolders struct {
	patterns  []glob
	unwatched map[string]bool
	moving    map[uint32]movingFolder // by the renaming's cookie
	gone      map[glob]string         // one that each pattern has yet to note
}

type movingFolder struct {
	path         string
	wasUnwatched bool
}

// add takes the kernel's report of a folder.
func (n *newFolders) add(event unix.InotifyEvent, path string) {
	if !slices.ContainsFunc(n.patterns, func(g glob) bool { return g.leadsThrough(path) }) {
		return
	}
	wasUnwatched := n.unwatched[path]
	delete(n.unwatched, path)
	if event.Mask&unix.IN_MOVED_FROM != 0 {
		n.moving[event.Cookie] = movingFolder{path, wasUnwatched}
		return
	}
	if wasUnwatched {
		n.lose(path)
	}
	from, isRenamed := n.moving[event.Cookie]
	delete(n.moving, event.Cookie)
	if event.Mask&unix.IN_DELETE == 0 && (!isRenamed || from.wasUnwatched) {
		n.unwatched[path] = true
	}
}

// endMoves comes after all reports, when the folders that are still moving have left the patterns.
func (n *newFolders) endMoves() {
	for _, from := range n.moving {
		if from.wasUnwatched {
			n.lose(from.path)
		}
	}
	clear(n.moving)
}

func (n *newFolders) lose(path string) {
	for _, g := range n.patterns {
		if g.leadsThrough(path) {
			n.gone[g] = path
		}
	}
}

// takeGoneFolder returns one of the pattern's that has come and gone without a watch since the last call.
func (v *visits) takeGoneFolder(g glob) (path string, hasGone bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	path, hasGone = v.newFolders.gone[g]
	delete(v.newFolders.gone, g)
	return path, hasGone
}

// noteLossInNewFolder is for a folder that has only just got its watch.
func (p *pattern) noteLossInNewFolder(folder string) {
	since := p.since.Add(-fileTimeLag).UnixNano()
	names, _ := p.folders.names(folder) // expand has reported any trouble
	isPackedLog := func(name string) bool { return p.isPackedLog(filepath.Join(folder, name), since) }
	if slices.ContainsFunc(names, isPackedLog) || endsInRemoval(folder, since) {
		p.out.warn("a file has left a new folder before that could be watched: if it was a log, its lines are lost", "folder", folder)
		p.out.input.Report(emitter.SourceLost, 0)
	}
}

func (p *pattern) isPackedLog(path string, since int64) bool {
	original := strings.TrimSuffix(path, filepath.Ext(path))
	isOfLog := isPacked(path) && (p.glob.finds(original) || p.glob.logOf(original) != "")
	if !isOfLog {
		return false
	}
	v, isRegular := versionAt(path)
	return isRegular && v.modified > since
}

// endsInRemoval reports whether a folder's last change came after a time, and has taken a name away.
// One that brings a name also sets the time of change of that name's file.
func endsInRemoval(folder string, since int64) bool {
	info, err := os.Stat(folder)
	if err != nil || !info.IsDir() {
		return false
	}
	modified := info.ModTime().UnixNano()
	wasDatedBack := modified != changedAt(info) // as by tar
	born := bornAt(unix.AT_FDCWD, folder)
	if wasDatedBack || born == 0 || modified <= max(born, since) {
		return false
	}
	entries, err := descriptors.ReadDir(folder)
	mayHaveComeLast := func(entry os.DirEntry) bool {
		info, err := entry.Info()
		return err != nil || changedAt(info) >= modified-int64(fileTimeLag)
	}
	if err != nil || slices.ContainsFunc(entries, mayHaveComeLast) {
		return false
	}
	return timesOf([]string{folder}) == modified // or the file that came last may have gone since
}

func changedAt(info os.FileInfo) int64 { return info.Sys().(*syscall.Stat_t).Ctim.Nano() }
