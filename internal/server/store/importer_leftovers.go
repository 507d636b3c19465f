package store

import (
	"errors"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/server/store/segment"
)

// A crash between the renaming of a segment and the removal of its logs leaves both. Like any replaced file, such a
// log goes only once it has been compared with the store. For five of the fleet's logs that takes a core for a minute,
// and nearly always finds nothing. So no start waits for it.
//
// A leftover gets no note, which would make the next start await it. That start finds it replaced, as this one has.

// isLeftover is for a log that a start has found replaced, and that is not being copied in. One that has a segment
// to itself is compared at once, since the segment may lack a commit that had failed.
func (i *importer) isLeftover(log, replacement *file) bool {
	isOfSeveral := replacement.first < replacement.last
	return isOfSeveral && !i.wasPutBack(log, replacement)
}

// compareLeftovers gives way to any file that the server is waiting for.
func (i *importer) compareLeftovers() (err error) {
	s := i.store
	for _, leftover := range i.leftovers {
		if s.HasUnfinishedCopies() {
			break
		}
		if f := i.findKept(leftover); f != nil {
			err = errors.Join(err, i.retryKeptFile(f, i.eachIndexSlowly))
		}
	}
	i.leftovers = slices.DeleteFunc(i.leftovers, func(f *file) bool {
		_, err := s.fs.Stat(s.path(f))
		return isMissing(err)
	})
	return err
}

// eachIndexSlowly is eachKeptIndex for a server that may need its processors for catching up.
func (i *importer) eachIndexSlowly(f *file, visit func(*segment.Index) error) error {
	pace := i.store.slowlyUnderLoad()
	return i.eachKeptIndex(f, func(x *segment.Index) error {
		began := time.Now()
		if err := visit(x); err != nil || i.store.HasUnfinishedCopies() {
			return err
		}
		return pace(0, time.Since(began))
	})
}
