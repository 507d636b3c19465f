package store

import "sync/atomic"

// At the fleet's rate, the logs, their rewriting and the merges take most of a disk. So a busy
// store encodes each commit into a copy of its log, writes it from there, and does not read the log back.
//
// The copy only ever stands in for a sound log. Nothing is lost with it.

// mostRetained is the newest log, and the two that may be being rewritten.
const mostRetained = 3

// A retainedLog has the bytes of all of a log's commits, or nothing.
type retainedLog struct{ memory atomic.Pointer[[]byte] }

// retainIfBusy is for a log that has no commit yet. It uses only memory that
// has been touched, since a commit must not wait for fresh pages.
func (s *Store) retainIfBusy(f *file) {
	logs := s.view.Load().logs
	if !s.opts.RetainsLogs || len(logs) == 0 || len(logs) >= mostRetained {
		return
	}
	if logs[len(logs)-1].log.size.Load() < s.logSize() && !s.staysReady() {
		return
	}
	if memory := s.scratch.pop(s.logSize()); memory != nil {
		f.log.retained.memory.Store(&memory)
	}
}

func (s *Store) staysReady() bool {
	return s.opts.RetainsLogs && s.opts.StaysReady != nil && s.opts.StaysReady()
}

// prepareScratch touches the memory for one more log, until there is enough. The first logs of a load would
// otherwise be read into fresh pages. That takes so long that the next ones find no memory free, and are read back too.
func (s *Store) prepareScratch() error {
	if !s.staysReady() || s.scratch.mappings.Load() >= mostRetained {
		return nil
	}
	return s.scratch.addTouched(s.usualScratch())
}

// at returns the memory for a commit, or nil if there is none. A log that gets nil once is not whole in memory.
func (r *retainedLog) at(offset int64, size int) []byte {
	memory := r.memory.Load()
	end := offset + int64(size)
	if memory == nil || end > int64(cap(*memory)) {
		return nil
	}
	return (*memory)[offset:end]
}

// takeRetained returns the copy of a log that is no longer appended to, or nil. The
// caller gives it back to the scratch. Any second attempt reads the disk.
func (s *Store) takeRetained(f *file) []byte {
	memory := f.log.retained.memory.Swap(nil)
	if memory == nil {
		return nil
	}
	isWhole := f.log.size.Load() <= int64(cap(*memory))
	if !isWhole || f.needsSuccessor() {
		s.scratch.giveBack(*memory)
		return nil
	}
	return *memory
}

// dropRetained is for a log that will not be rewritten.
func (s *Store) dropRetained(f *file) {
	if memory := s.takeRetained(f); memory != nil {
		s.scratch.giveBack(memory)
	}
}

// usualScratch has room for the commits that come while a full log is being ended.
func (s *Store) usualScratch() int64 { return s.opts.LogSize + s.opts.LogSize/8 }
