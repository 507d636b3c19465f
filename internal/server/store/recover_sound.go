package store

import (
	"errors"
	"path/filepath"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/server/store/frame"
	"github.com/shardwitness/shardwitness/internal/server/store/segment"
	"github.com/shardwitness/shardwitness/internal/server/store/wal"
)

// A killed server leaves a gigabyte of logs, and nearly always they are sound. In a virtual machine, touching that much
// fresh memory takes longer than all the rest of a start. So a sound log goes through a small buffer, and past the page cache.

// scanWindow has room for several of the largest frames.
const scanWindow = 4 << 20

var errNotSound = errors.New("the log is torn, damaged or unreadable")

// recoverIfSound does the work of recoverLog, if the log is all whole commits and nothing
// fails. Otherwise it leaves the file as it was, and its index to be made again.
func (s *Store) recoverIfSound(f *file, isLast bool) (isDone bool, err error) {
	if !isLast {
		return s.scanSoundLog(f, func([]byte) {}) == nil, nil
	}
	tmp := s.path(f) + tmpExt
	out, err := s.fs.Open(tmp, durable.Create|durable.Direct)
	if err != nil {
		return false, nil
	}
	again := segment.NewOutput(out, min(scanWindow, f.log.size.Load()), s.unpaced())
	err = s.scanSoundLog(f, func(b []byte) { again.Write(b) })
	if err == nil {
		err = again.End()
	}
	if errors.Join(err, again.Close()) != nil {
		return false, unlessFull(s.remove(tmp))
	}
	if err := s.fs.Rename(tmp, s.path(f)); err != nil {
		return false, unlessFull(s.remove(tmp))
	}
	if err := s.fs.SyncDir(filepath.Join(s.dir, logDir)); err != nil {
		return false, unlessFull(err)
	}
	return true, s.syncLog(f) // the copy has an identity of its own
}

// scanSoundLog indexes a log, and passes on its bytes in order.
func (s *Store) scanSoundLog(f *file, pass func([]byte)) error {
	scan := s.newLogScan(f)
	in := s.sweep(f, s.unpaced(), nil)
	size := f.log.size.Load()
	for at := int64(0); at < size; {
		end := min(frame.AlignUp(at+scanWindow), size)
		b, err := in.get(frame.Extent{Offset: at, Length: end - at})
		if err != nil {
			return err
		}
		sound := wal.ScanSound(b, at, f.id, scan.record, scan.commit)
		if sound == 0 || sound > len(b) || f.failedReads.Load() > 0 {
			return errNotSound
		}
		pass(b[:sound])
		at += int64(sound)
	}
	if len(scan.open) > 0 {
		return errNotSound
	}
	return nil
}
