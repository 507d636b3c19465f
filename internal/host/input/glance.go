package input

import (
	"context"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// A glance is what a few calls tell of a log. Its fields are zero for what is not there.
type glance struct {
	named         inodeOnDevice
	size          int64
	changed       unix.Timespec // by a write, a truncation or a renaming
	folder        inodeOnDevice
	folderChanged unix.Timespec
	liveBytes     int64 // of the open files that are not left, whatever their names
}

// glance also times the looks, and so seals any gap. One counts only if the last round has been read to its end,
// since a line that waits behind a backlog can be changed unseen.
func (f *follower) glance() glance {
	if !f.isInARound() {
		f.looker.Look()
	}
	var named, folder unix.Stat_t
	unix.Stat(f.path, &named)
	unix.Stat(filepath.Dir(f.path), &folder)
	g := glance{
		named: inodeOnDevice{named.Dev, named.Ino}, size: named.Size, changed: named.Ctim,
		folder: inodeOnDevice{folder.Dev, folder.Ino}, folderChanged: folder.Mtim,
	}
	for _, l := range f.files {
		if l.file == nil || l.isLeft {
			continue
		}
		if l.onDevice() == g.named {
			g.liveBytes += g.size
		} else if info, err := l.file.Stat(); err == nil {
			g.liveBytes += info.Size()
		}
	}
	f.lastGlance = g
	return g
}

// hasReadAllOf reports whether all that cannot wait for a second would show as a change of a glance.
func (f *follower) hasReadAllOf(g glance) bool {
	var searched int64
	for _, l := range f.files {
		if l.isDue || l.hurriedBytes > 0 && !l.isChecked() {
			return false
		}
		if !l.isLeft {
			searched += l.searched
		}
	}
	return searched == g.liveBytes
}

// awaitChange keeps a quiet log cheap, since a pattern can match a thousand.
func (f *follower) awaitChange(stop context.Context, before glance, until time.Time) {
	interval := followInterval
	if isDormant := time.Since(time.Unix(before.changed.Unix())) > dormantAfter; isDormant && f.isMember {
		interval *= time.Duration(1 + f.owners.count()/filesAtFullPace)
	}
	interval = min(interval, lookEvery/2)
	f.looker.SetInterval(interval)
	looks := time.NewTicker(interval)
	defer looks.Stop()
	for time.Now().Before(until) && f.glance() == before {
		f.out.signs.showLife()
		select {
		case <-stop.Done():
			return
		case <-f.lastRoundIsDue():
			return
		case <-looks.C:
		}
	}
}
