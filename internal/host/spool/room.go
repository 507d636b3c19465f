package spool

import (
	"cmp"
	"errors"
	"path/filepath"

	"github.com/shardwitness/shardwitness/internal/durable"
)

// Another program can fill the disk at any moment, so free space promises
// nothing. The spool takes blocks before it needs them, as zeros in three places:
//
//   - at the end of the log's last file, for the entries that are being accepted
//   - in the closing file, for stopping cleanly and for starting again
//   - at the end of the state file, for recording what may be removed
//
// On a file system that copies on write, zeros hold nothing. There a ballast holds as much as
// all three, and gives it up to the writes that find the disk full.
const (
	ballastFile = "ballast"
	closingFile = "closing-room"
	nextLogFile = "next-log" // a file of the log, until it has its room
)

// Room returns how many bytes of records the log can take although the disk is full.
// Like the other methods for the log's room, it is for the goroutine that appends.
func (s *Spool) Room() int64 {
	if s.ballast == nil {
		return s.log.room()
	}
	return min(s.log.room(), max(s.ballast.Size()-s.roomBesideLog(), 0))
}

// roomBesideLog is the part of a ballast that is not for entries.
func (s *Spool) roomBesideLog() int64 {
	return s.closingRoom + s.wantedForState.Load() + durable.BallastSlack
}

// findBallast comes before any write.
func (s *Spool) findBallast() (err error) {
	if !durable.CopiesOnWrite(s.fs, s.dir) {
		return nil
	}
	s.ballast, err = durable.OpenBallast(s.fs, filepath.Join(s.dir, ballastFile))
	s.log.ballast = s.ballast
	s.state.ballast = s.ballast
	return err
}

// HasClosingRoom reports whether the closing file is there, and not yet used.
func (s *Spool) HasClosingRoom() bool { return s.closingRoom > 0 }

// KeepClosingRoom sets n bytes aside, unless that has been done. Append uses
// them for a record that finds no other room. Any error but ErrFull is final.
func (s *Spool) KeepClosingRoom(n int64) error {
	if s.closingRoom >= n {
		return nil
	}
	mode := durable.Create
	if s.closingRoom > 0 {
		mode = durable.Write // an earlier run had fewer hosts
	}
	f, err := s.fs.Open(filepath.Join(s.dir, closingFile), mode)
	if err != nil {
		return orFull(err)
	}
	err = orFull(durable.Allocate(f, s.closingRoom, n-s.closingRoom))
	if err == nil {
		s.closingRoom = n
	} else if errors.Is(err, ErrFull) {
		// A part of it is of no use, and the state may need those blocks.
		undoErr := orFull(f.Truncate(s.closingRoom))
		if undoErr != nil {
			err = undoErr
		}
	}
	return errors.Join(err, f.Close())
}

// Grow makes Room at least n. If the disk has less, it takes what there is and
// returns ErrFull. Any other error is final.
func (s *Spool) Grow(n int64) error {
	err := s.growLog(n)
	if isFinal(err) || s.ballast == nil {
		return err
	}
	return cmp.Or(orFull(s.ballast.Hold(n+s.roomBesideLog())), err)
}

func (s *Spool) growLog(n int64) error {
	if s.log.file == nil {
		err := s.startFile(min(n, leastGrowth))
		if err != nil {
			return err
		}
	}
	step := n - s.log.room()
	for s.log.room() < n {
		step = max(min(step, n-s.log.room()), leastGrowth)
		err := s.log.extend(step)
		if errors.Is(err, ErrFull) && step > leastGrowth {
			step /= 2
		} else if err != nil {
			return err
		}
	}
	return nil
}

// makeRoomFor sees to it that a record of n bytes fits into the log's last file. On a
// full disk, the closing file becomes that file.
func (s *Spool) makeRoomFor(n int64) error {
	err := s.growLog(n)
	if !errors.Is(err, ErrFull) || s.closingRoom < n {
		return err
	}
	f, err := s.fs.Open(filepath.Join(s.dir, closingFile), durable.Write)
	if err != nil {
		return err
	}
	err = s.switchTo(f, closingFile, s.closingRoom)
	if err != nil {
		return err
	}
	s.closingRoom = 0
	return nil
}

// startFile moves on to a new file of the log that has n bytes of room. The old
// file gives its room back only once the new one has its own. So after ErrFull,
// the old one can go on being used.
func (s *Spool) startFile(n int64) error {
	name := filepath.Join(s.dir, nextLogFile)
	f, err := s.fs.Open(name, durable.Create)
	if err != nil {
		return orFull(err)
	}
	err = durable.Allocate(f, 0, n)
	if err != nil {
		undoErr := cmp.Or(f.Close(), orFull(s.fs.Remove(name)))
		if undoErr != nil {
			return undoErr
		}
		return orFull(err)
	}
	return s.switchTo(f, nextLogFile, n)
}

// switchTo makes f, which has the given name and holds only zeros, the log's last file.
func (s *Spool) switchTo(f durable.File, name string, room int64) error {
	err := s.EndFile()
	if err == nil {
		err = orFull(s.fs.Rename(filepath.Join(s.dir, name), s.logName(s.number+1)))
	}
	if err != nil {
		f.Close()
		return err
	}
	s.number++
	s.log.file = f
	s.log.padded = room
	return s.fs.SyncDir(s.dir)
}

// EndFile gives the last file's room back, and makes the next Append start a new
// file, so that all earlier ones may be removed. It is for the goroutine that appends.
// After ErrFull the file goes on.
func (s *Spool) EndFile() error {
	log := &s.log
	if log.file == nil {
		return nil
	}
	if log.err != nil {
		return log.close() // it stays the last file, which the next Open puts in order
	}
	// Only the last file may end in anything but a whole frame. So the zeros have to
	// be gone for good before a later file exists.
	err := log.truncate(log.size)
	if errors.Is(err, ErrFull) {
		return err
	}
	return errors.Join(err, log.close())
}

// Reserve sets n bytes aside for later calls of Save, and more for positions. Without that, a disk that
// the log has filled could never be freed. If the disk has less, Reserve takes
// what there is and returns ErrFull. Any other error is final.
func (s *Spool) Reserve(n int64) error {
	// Each frame repeats all of its stream's positions, and a followed log can have hundreds.
	const frames, lengths = 2, 4
	for _, state := range s.states {
		for _, source := range state.Sources {
			n += frames * int64(len(source.Name)+len(source.Position)+lengths)
		}
	}
	s.wantedForState.Store(n)
	s.stateRoom = min(n, reserveStep)
	state := &s.state
	if state.err != nil || state.room() >= n*7/8 {
		return state.err
	}
	end := state.size + state.room()
	zeros := make([]byte, min(n-state.room(), reserveStep))
	written, err := state.file.WriteAt(zeros, end)
	state.padded = end + int64(written)
	err = orFull(err)
	state.keepIfFinal(err)
	return err
}
