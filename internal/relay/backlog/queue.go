package backlog

import (
	"crypto/rand"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A file has blocks for one server. Its queue's lock guards its fields.
type file struct {
	durable.File
	begunAt time.Time

	ends      []int64 // of its blocks; only the writer changes this
	isClosed  bool    // it takes no more blocks
	isWriting bool    // one is being added

	// A file is sent from its beginning, since each block builds on those before it. These are of the present pass.
	sent         int64 // how much the server has answered for
	hasLeftovers bool  // it has not stored all of that

	failedAt time.Time // when the last pass ended that had leftovers, if any has
}

// createFile returns a file that has no name, so that its room is free again once the process ends.
func createFile(disk durable.FS, dir string) (*file, error) {
	name := filepath.Join(dir, "shardwitness-backlog-"+rand.Text())
	created, err := disk.Open(name, durable.Create)
	if err != nil {
		return nil, err
	}
	if err := disk.Remove(name); err != nil {
		created.Close()
		return nil, err
	}
	return &file{File: created, begunAt: time.Now(), isWriting: true}, nil
}

func (f *file) size() int64 {
	if len(f.ends) == 0 {
		return 0
	}
	return f.ends[len(f.ends)-1]
}

// unstored returns the bytes of which the server may still lack something.
func (f *file) unstored() int64 {
	if f.hasLeftovers {
		return f.size()
	}
	return f.size() - f.sent
}

// A queue has one server's files, oldest first. One goroutine writes, and one delivers. Neither
// uses the disk while it holds the lock.
type queue struct {
	mu    sync.Mutex
	files []*file
	bytes int64 // of all of them
	// current is the one of them that is being sent, if any. The server has its slots bound.
	current *file
	// retryFrom is when the next file may be sent that has failed before.
	retryFrom time.Time
}

func (q *queue) size() int64 {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.bytes
}

// waiting returns the bytes that the server has yet to store.
func (q *queue) waiting() int64 {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.current == nil {
		return q.bytes
	}
	return q.bytes - q.current.size() + q.current.unstored()
}

// isDue reports whether there is something to send now.
func (q *queue) isDue() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.firstDue() != nil
}

// firstDue returns the oldest file that has never failed, or else the one that has rested longest. The caller holds the lock.
func (q *queue) firstDue() (due *file) {
	now := time.Now()
	for _, f := range q.files {
		if f.sent == f.size() {
			continue
		}
		if f.failedAt.IsZero() {
			return f
		}
		hasRested := now.Sub(f.failedAt) >= leastRetry && !now.Before(q.retryFrom)
		if hasRested && (due == nil || f.failedAt.Before(due.failedAt)) {
			due = f
		}
	}
	return due
}

func (q *queue) add(f *file) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.files = append(q.files, f)
}

// beginWriting returns the last file if it takes another block, and otherwise nil.
func (q *queue) beginWriting(fileSize int64, longestWritten time.Duration) *file {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.files) == 0 {
		return nil
	}
	last := q.files[len(q.files)-1]
	last.isClosed = last.isClosed || last.size() >= fileSize || time.Since(last.begunAt) >= longestWritten
	if last.isClosed {
		return nil
	}
	last.isWriting = true
	return last
}

// endWriting notes a block that was added to a file. Without one, the file is closed.
func (q *queue) endWriting(f *file, written int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	f.isWriting = false
	f.isClosed = f.isClosed || written == 0
	if written > 0 {
		f.ends = append(f.ends, f.size()+int64(written))
		q.bytes += int64(written)
	}
}

// removeIfEmpty is for a file that has just been closed. A disk that takes nothing would otherwise leave one at each try.
func (q *queue) removeIfEmpty(f *file) {
	q.drop(func() *file {
		if f.size() > 0 {
			return nil
		}
		return f
	})
}

// oldest returns when the first file was begun.
func (q *queue) oldest() (begunAt time.Time, hasFile bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.files) == 0 {
		return time.Time{}, false
	}
	return q.files[0].begunAt, true
}

// drop calls choose under the lock, and drops the file that it returns, unless that is nil or gone already.
// It returns the file's size, and how much of that was not stored.
func (q *queue) drop(choose func() *file) (size, unstored int64) {
	q.mu.Lock()
	f := choose()
	place := slices.Index(q.files, f)
	if place < 0 {
		q.mu.Unlock()
		return 0, 0
	}
	q.files = slices.Delete(q.files, place, place+1)
	size, unstored = f.size(), f.unstored()
	q.bytes -= size
	if q.current == f {
		q.current = nil
	}
	q.mu.Unlock()
	f.Close()
	return size, unstored
}

// dropFirstIf is for the writer. It drops the first file if something is true of it.
func (q *queue) dropFirstIf(isUnwanted func(*file) bool) (size, unstored int64) {
	return q.drop(func() *file {
		if len(q.files) == 0 || !isUnwanted(q.files[0]) {
			return nil
		}
		return q.files[0]
	})
}

func (q *queue) dropFirst() (size, unstored int64) {
	return q.dropFirstIf(func(*file) bool { return true })
}

// dropBegunBefore returns the bytes that were not stored.
func (q *queue) dropBegunBefore(limit time.Time) (allUnstored uint64) {
	for {
		size, unstored := q.dropFirstIf(func(f *file) bool { return f.begunAt.Before(limit) })
		if size == 0 {
			return allUnstored
		}
		allUnstored += uint64(unstored)
	}
}

// A portion is some whole blocks of a file.
type portion struct {
	file     *file
	from, to int64
}

// next returns what the server is to be offered now, if there is anything.
func (q *queue) next() (p portion, found bool) {
	q.drop(func() *file {
		// The last file stays current while it may grow, unless another is waiting.
		isOver := q.isSentWhole() && (q.current.isClosed || q.firstDue() != nil)
		if !isOver {
			return nil
		}
		return q.endPass()
	})

	q.mu.Lock()
	defer q.mu.Unlock()
	if q.current == nil {
		q.current = q.firstDue()
	}
	f := q.current
	if f == nil || f.sent == f.size() {
		return portion{}, false
	}
	fitting, _ := slices.BinarySearch(f.ends, f.sent+wire.MaxPortion+1)
	return portion{file: f, from: f.sent, to: f.ends[fitting-1]}, true
}

// isSentWhole reports whether the server has answered for all of the current file. The caller holds the lock.
func (q *queue) isSentWhole() bool {
	return q.current != nil && q.current.sent == q.current.size() && !q.current.isWriting
}

// endPass lets go of the current file, and returns it if it can be dropped. The caller holds the lock.
//
// One with leftovers rests, and the others pass it meanwhile. A server may lack the room or the peers for days, and a liar
// may never store anything. So a retry that fails puts off the next, which bounds the rate of what is sent in vain (R26).
// One that succeeds does not, so all follow at once when the trouble is over.
func (q *queue) endPass() (stored *file) {
	f := q.current
	if q.isSentWhole() && !f.hasLeftovers {
		return f
	}
	if f.hasLeftovers {
		if !f.failedAt.IsZero() {
			q.retryFrom = time.Now().Add(leastRetry + time.Duration(f.size())*time.Second/retriedPerSecond)
		}
		f.failedAt = time.Now()
	}
	q.current, f.sent, f.hasLeftovers = nil, 0, false
	return nil
}

// noteAnswer moves on past a portion.
func (q *queue) noteAnswer(p portion, isAllStored bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	p.file.sent = p.to
	p.file.hasLeftovers = p.file.hasLeftovers || !isAllStored
}

// noteUnreadable is for a portion that cannot be read. The connection then ends, and the file is tried again after a rest.
func (q *queue) noteUnreadable(p portion) {
	q.mu.Lock()
	defer q.mu.Unlock()
	p.file.isClosed, p.file.hasLeftovers = true, true
}

// rewind is for the end of a connection, with which the server forgets the slots. A file that it has not
// answered for to the end begins again. It returns how many bytes will thus be sent twice.
func (q *queue) rewind() (repeated int64) {
	q.drop(func() *file {
		if q.current == nil {
			return nil
		}
		if !q.isSentWhole() {
			repeated = q.current.sent
		}
		return q.endPass()
	})
	return repeated
}
