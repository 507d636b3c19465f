package store

import (
	"sync"
	"sync/atomic"
)

// At the fleet's rate, the logs and their rewriting take most of a disk. So a busy store encodes each
// commit into a copy of its log, and writes it from there. Neither the rewriter nor a reader then reads the log back.
//
// The copy only ever stands in for a sound log. Nothing is lost with it.

// A retainedLog has the bytes of all of a log's commits, or nothing.
type retainedLog struct {
	mu        sync.RWMutex // held to read the memory, and exclusively to give it back
	memory    atomic.Pointer[[]byte]
	isPartial atomic.Bool // a commit did not fit
}

// mostRetained is the newest log, and the two sets of logs that may be being rewritten.
func (s *Store) mostRetained() int { return 1 + rewritesAtOnce*s.logsOfSegment() }

// retainIfBusy is for a log that has no commit yet. It uses only memory that
// has been touched, since a commit must not wait for fresh pages.
func (s *Store) retainIfBusy(f *file) {
	logs := s.view.Load().logs
	if !s.opts.RetainsLogs || len(logs) == 0 || len(logs) >= s.mostRetained() {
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
	if !s.staysReady() || int(s.scratch.mappings.Load()) >= 1+rewritesAtOnce*s.opts.LogsAtOnce {
		return nil
	}
	return s.scratch.addTouched(s.usualScratch(), s.slowlyUnderLoad())
}

// at returns the memory for a commit, or nil if there is none.
func (r *retainedLog) at(offset int64, size int) []byte {
	memory := r.memory.Load()
	end := offset + int64(size)
	if memory == nil || end > int64(cap(*memory)) {
		r.isPartial.Store(true)
		return nil
	}
	return (*memory)[offset:end]
}

// retainedBytes returns the copy of a log's commits, or nil unless that can stand in for the file.
// The caller has claimed the log, or holds the copy's lock.
func (f *file) retainedBytes() []byte {
	r := &f.log.retained
	size := f.log.size.Load() // first, so that a commit which did not fit is not part of it
	memory := r.memory.Load()
	if memory == nil || r.isPartial.Load() || f.needsSuccessor() {
		return nil
	}
	return (*memory)[:size]
}

// isRetained may be out of date as soon as it returns.
func (f *file) isRetained() bool { return f.log != nil && f.retainedBytes() != nil }

// readRetained reports whether it has filled buf from the copy of a log.
func (f *file) readRetained(buf []byte, offset int64) bool {
	if f.log == nil {
		return false
	}
	f.log.retained.mu.RLock()
	defer f.log.retained.mu.RUnlock()
	bytes := f.retainedBytes()
	if offset+int64(len(buf)) > int64(len(bytes)) {
		return false
	}
	copy(buf, bytes[offset:])
	return true
}

// dropRetained is for a log that is no longer appended to. From then on it is read from the disk.
func (s *Store) dropRetained(f *file) {
	f.log.retained.mu.Lock()
	defer f.log.retained.mu.Unlock()
	if memory := f.log.retained.memory.Swap(nil); memory != nil {
		s.scratch.giveBack(*memory)
	}
}

// usualScratch has room for the commits that come while a full log is being ended.
func (s *Store) usualScratch() int64 { return s.opts.LogSize + s.opts.LogSize/8 }
