package sim

import (
	"path/filepath"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/server/store"
)

// lostDiskFault gives each server several disks, of which one now and then dies, hangs, is unmounted or is replaced.
const lostDiskFault = "lost-disk"

var dataDisks = []string{"/disks/a", "/disks/b", "/disks/c"}

// addDisks is for a process that starts. It finds its disks as the one before has left them.
func (n *node) addDisks(p *process, options *store.Options) {
	if !n.world.plan.hasDisks {
		return
	}
	mounts := faultfs.Mount(p.Disk(), dataDisks...)
	mounts.Set(n.disks.troubled, n.disks.trouble)
	n.disks.mounts = append(n.disks.mounts, mounts)
	options.FS, options.Disks, options.DiskAfter = mounts, dataDisks, time.Second
}

// nodeDisks is the state of a server's disks.
type nodeDisks struct {
	mounts   []*faultfs.Mounts // of all its processes, since a dead one may still wait for a disk that hangs
	troubled string
	trouble  faultfs.Trouble
}

func (d *nodeDisks) set(path string, trouble faultfs.Trouble) {
	d.troubled, d.trouble = path, trouble
	for _, mounts := range d.mounts {
		mounts.Set(path, trouble)
	}
}

// loseDisksFor strikes beside the plan's other faults, for as long as those do.
func (w *world) loseDisksFor(length time.Duration) {
	const strikes = 6
	for range strikes {
		w.sleep(w.dice.between(0, 2*length/strikes))
		f := &fault{world: w, kind: lostDiskFault, lasts: w.dice.between(0, 15*time.Second).Round(time.Millisecond)}
		w.spawn(&w.faulting, f.loseDisk)
	}
}

func (f *fault) loseDisk() {
	n := pick(f.dice, f.nodes...)
	if n.disks.trouble != faultfs.None || !f.canAffordToLose(n) {
		return
	}
	path, trouble := pick(f.dice, dataDisks...), pick(f.dice, faultfs.Dead, faultfs.Hanging, faultfs.Unmounted, faultfs.ReadOnly, faultfs.Full)
	isReplaced := trouble == faultfs.Dead && f.dice.oneIn(2)
	f.announce("%s of %s is %v, for %v (and is replaced: %v)", path, n.name, trouble, f.lasts, isReplaced)
	n.noteLoss()
	n.disks.set(path, trouble)
	n.losses.isOngoing = true
	f.sleep(f.lasts)
	n.losses.isOngoing = false
	if isReplaced {
		for _, file := range filesUnder(n.disk, path) {
			n.disk.Remove(file)
			n.disk.SyncDir(filepath.Dir(file))
		}
	}
	n.noteLoss()
	n.disks.set(path, faultfs.None)
}
