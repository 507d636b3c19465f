package spool

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/shardwitness/shardwitness/internal/durable"
)

// An appender adds groups of frames to a file, with one sync each.
type appender struct {
	file   durable.File
	size   int64  // of the frames that are synced
	padded int64  // zeros follow them up to here
	group  []byte // the frames for the next commit
	err    error  // see keepIfFinal

	owesCutBack bool // parts of frames may follow size

	ballast *durable.Ballast // nil if the zeros hold their room

	nextPrewrite int64 // the size at which prewriteAhead next writes zeros
}

// commit writes and syncs the group. A crash meanwhile can tear this group, but no earlier one.
func (a *appender) commit() error {
	if a.err != nil {
		return a.err
	}
	err := a.write(a.takeGroup())
	a.keepIfFinal(err)
	return err
}

// keepIfFinal has an error returned from now on, unless it says that the disk is full.
// After any other, nobody knows what the file holds, and a later sync could succeed
// without having written what this one lost.
func (a *appender) keepIfFinal(err error) {
	if !errors.Is(err, ErrFull) {
		a.err = err
	}
}

func (a *appender) takeGroup() []byte {
	group := a.group
	a.group = group[:0]
	if cap(group) > max(groupBufferSlack*len(group), smallGroupBuffer) {
		a.group = nil
	}
	return group
}

func (a *appender) write(group []byte) error {
	if a.owesCutBack {
		err := a.cutBack()
		if err != nil {
			return err
		}
	}
	err := writeAt(a.file, group, a.size, a.ballast)
	if errors.Is(err, ErrFull) {
		// The next group may be shorter, and must not be followed by frames of this one.
		return cmp.Or(a.cutBack(), err)
	}
	if err != nil {
		return err
	}
	a.size += int64(len(group))
	a.prewriteAhead(len(group))
	return a.file.Sync()
}

// cutBack removes all that follows the frames. Until that has succeeded, nothing more is written.
func (a *appender) cutBack() error {
	a.padded = 0
	err := a.truncate(a.size)
	a.owesCutBack = err != nil
	return err
}

// truncate sets the file's size for good. Under a full quota of Btrfs, even shortening it gives ErrFull.
func (a *appender) truncate(size int64) error {
	err := orFull(a.file.Truncate(size))
	if err != nil {
		return err
	}
	return a.file.Sync()
}

// writeAt writes into room that was set aside, which a ballast may be holding.
func writeAt(f durable.File, b []byte, offset int64, ballast *durable.Ballast) error {
	return orFull(ballast.WriteAt(f, b, offset))
}

// prewriteAhead follows the write of a group. Now and then it prepares the room for small groups,
// so that one sync has the file system record the blocks of the next fifty.
//
// A large group puts that off. In a busy spool the small groups are flushes, and each of
// them would wait for zeros that the next large group overwrites.
func (a *appender) prewriteAhead(groupSize int) {
	if groupSize > smallGroup {
		a.nextPrewrite = a.size + prewriteStep
	}
	if a.size < a.nextPrewrite {
		return
	}
	n := min(a.room(), prewriteStep)
	durable.Prewrite(a.file, a.size, n)
	a.nextPrewrite = a.size + n
}

// room returns how many bytes of zeros follow the frames.
func (a *appender) room() int64 { return max(a.padded-a.size, 0) }

// extend adds n bytes of room.
func (a *appender) extend(n int64) error {
	end := a.size + a.room()
	err := durable.Allocate(a.file, end, n)
	if err != nil {
		return orFull(err)
	}
	a.padded = end + n
	return nil
}

func (a *appender) close() (err error) {
	if a.file != nil {
		err = a.file.Close()
	}
	a.file = nil
	a.size = 0
	a.padded = 0
	a.nextPrewrite = 0
	return err
}

// orFull marks an error as ErrFull if it says that the disk, or a quota, has no room.
func orFull(err error) error {
	if durable.IsFull(err) {
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	return err
}

// isFinal reports whether err is an error, and not ErrFull.
func isFinal(err error) bool { return err != nil && !errors.Is(err, ErrFull) }
