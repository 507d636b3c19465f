package faultfs

import (
	"bytes"
	"cmp"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
)

// Sector is the most that a disk writes whole.
const Sector = 512

// A Loss says what a crash does to everything that was not synced.
type Loss int

// The losses.
const (
	LoseAll  Loss = iota
	LoseData      // but keep the names
	KeepAll
	Tear // keep or lose each sector, each truncation and each name by chance
)

// Losses lists them all, for a test to loop over.
var Losses = []Loss{LoseAll, LoseData, KeepAll, Tear}

func (l Loss) String() string { return [...]string{"lose-all", "lose-data", "keep-all", "tear"}[l] }

// A renaming takes one name away, gives one, or does both at once.
type renaming struct {
	from, to string
	node     *node
	step     int
}

// An entry is a name on the disk. Folders are synced in any order, so it notes
// the step that made it, and an earlier one cannot undo that. It has no node if
// the name was removed.
type entry struct {
	node *node
	step int
}

func (r renaming) apply(disk map[string]entry) {
	if r.from != "" && disk[r.from].step <= r.step {
		disk[r.from] = entry{nil, r.step}
	}
	if r.to != "" && disk[r.to].step <= r.step {
		disk[r.to] = entry{r.node, r.step}
	}
}

func (r renaming) name() string { return cmp.Or(r.to, r.from) }

func (f *FS) rename(op string, r renaming) error {
	return f.step(op, r.name(), func(persist bool) {
		r.step = f.steps
		if delete(f.names, r.from); r.to != "" {
			f.names[r.to] = r.node
			r.node.changed = f.steps
		}
		if persist {
			r.apply(f.disk)
		} else {
			f.unsynced = append(f.unsynced, r)
		}
	})
}

func (f *FS) syncDir(dir string) {
	f.unsynced = slices.DeleteFunc(f.unsynced, func(r renaming) bool {
		here := filepath.Dir(r.name()) == dir
		if here {
			r.apply(f.disk)
		}
		return here
	})
}

// successor returns the disk that follows f, with no files yet. Steps count on.
func (f *FS) successor() *FS {
	next := New()
	next.dirs, next.capacity, next.steps = maps.Clone(f.dirs), f.capacity, f.steps
	return next
}

// Crash cuts the power: f halts, and the result is the disk at the next boot.
// It may be called again for another outcome of the same crash. The same seed
// tears the same way.
func (f *FS) Crash(loss Loss, seed uint64) *FS {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.halted = true
	return f.afterCrash(loss, seed)
}

// Image returns the disk that a Crash would leave now, and lets f go on. With
// KeepAll it is a backup, and with LoseAll it is what is really synced.
func (f *FS) Image(loss Loss, seed uint64) *FS {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.afterCrash(loss, seed)
}

// HasSynced reports whether any file that every Crash would keep contains the
// given bytes, in its synced part.
func (f *FS) HasSynced(wanted []byte) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	doomed := map[*node]bool{}
	for _, r := range f.unsynced {
		if r.to == "" {
			doomed[f.disk[r.from].node] = true // a crash may keep its removal
		}
	}
	for _, e := range f.disk {
		if e.node != nil && !doomed[e.node] && bytes.Contains(e.node.disk, wanted) {
			return true
		}
	}
	return false
}

func (f *FS) afterCrash(loss Loss, seed uint64) *FS {
	next, random := f.successor(), rand.New(rand.NewPCG(seed, 0))
	keep := func() bool { return loss == KeepAll || loss == Tear && random.IntN(2) == 0 }
	disk := maps.Clone(f.disk)
	for _, r := range f.unsynced {
		if loss == LoseData || keep() {
			r.apply(disk)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(disk)) {
		if old := disk[name].node; old != nil {
			data := old.after(keep)
			n := &node{data: data, disk: bytes.Clone(data), changed: old.changed}
			next.names[name], next.disk[name] = n, entry{node: n}
		}
	}
	return next
}

// after returns the file with those unsynced pieces that keep picks. A sector
// that is lost before one that is kept reads as it did before, or as zeros.
func (n *node) after(keep func() bool) []byte {
	b := bytes.Clone(n.disk)
	for _, c := range n.unsynced {
		if c.truncate && keep() {
			b = c.apply(b)
		}
		for len(c.data) > 0 {
			size := min(int64(len(c.data)), Sector-c.offset%Sector)
			if keep() {
				b = change{offset: c.offset, data: c.data[:size]}.apply(b)
			}
			c.offset, c.data = c.offset+size, c.data[size:]
		}
	}
	return b
}

// Kill is kill -9: f halts, and the result is what the next process finds. It
// sees all that was written, and a Crash can still lose what was not synced.
func (f *FS) Kill() *FS {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.halted = true
	next, copies := f.successor(), map[*node]*node{nil: nil}
	clone := func(n *node) *node {
		if _, ok := copies[n]; !ok {
			copies[n] = &node{data: bytes.Clone(n.data), disk: bytes.Clone(n.disk), unsynced: slices.Clone(n.unsynced), changed: n.changed}
		}
		return copies[n]
	}
	for name, n := range f.names {
		next.names[name] = clone(n)
	}
	for name, e := range f.disk {
		next.disk[name] = entry{clone(e.node), e.step}
	}
	for _, r := range f.unsynced {
		r.node = clone(r.node)
		next.unsynced = append(next.unsynced, r)
	}
	return next
}
