package store

import (
	"errors"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/server/store/segment"
)

// A crash between the renaming of a segment and the removal of the files that it replaces leaves both. Like any replaced
// file, such a leftover goes only once it has been compared with the store. That nearly always finds nothing. For five of the
// fleet's logs it takes a core for a minute, and for segments that were merged into the remote store, hours. So no start waits for it.
//
// A leftover gets no note, which would make the next start await it. That start finds it replaced, as this one has.

// isLeftover is for a file that a start has found replaced, and that is not being copied in. A log that has a segment
// to itself is compared at once, since the segment may lack a commit that had failed.
func (i *importer) isLeftover(f, replacement *file) bool {
	isOnlyLog := f.log != nil && replacement.first == replacement.last
	return !f.isMoved() && !isOnlyLog && !i.wasPutBack(f, replacement)
}

// errGivesWay ends the comparison of a leftover, which begins again later.
var errGivesWay = errors.New("the server is waiting for another file")

// compareLeftovers gives way to any file that the server is waiting for.
func (i *importer) compareLeftovers() (err error) {
	s := i.store
	for _, leftover := range i.leftovers {
		if s.HasUnfinishedCopies() {
			break
		}
		if f := i.findKept(leftover); f != nil {
			if failure := i.retryKeptFile(f, i.eachIndexSlowly); !errors.Is(failure, errGivesWay) {
				err = errors.Join(err, failure)
			}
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
		if err := visit(x); err != nil {
			return err
		}
		if i.store.HasUnfinishedCopies() {
			return errGivesWay
		}
		return pace(0, time.Since(began))
	})
}
