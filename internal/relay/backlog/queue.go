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
	pulled    int64   // how much the server has been sent on the present connection
	isClosed  bool    // it takes no more blocks
	isWriting bool    // one is being added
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

// A queue has one server's files, oldest first. One goroutine writes, and one delivers. Neither
// uses the disk while it holds the lock.
type queue struct {
	mu    sync.Mutex
	files []*file
	bytes int64 // of all of them
}

func (q *queue) size() int64 {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.bytes
}

// waiting returns the bytes that the server has yet to pull.
func (q *queue) waiting() int64 {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.files) == 0 {
		return 0
	}
	return q.bytes - q.files[0].pulled
}

func (q *queue) add(f *file) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.files = append(q.files, f)
}

// beginWriting returns the last file if it takes another block, and otherwise nil.
func (q *queue) beginWriting(fileSize int64) *file {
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
	f.isClosed = written == 0
	if written > 0 {
		f.ends = append(f.ends, f.size()+int64(written))
		q.bytes += int64(written)
	}
}

// removeIfEmpty is for a file that has just been closed. A disk that takes nothing would otherwise leave one at each try.
func (q *queue) removeIfEmpty(f *file) {
	q.mu.Lock()
	place := slices.Index(q.files, f)
	isRemoved := place >= 0 && f.size() == 0
	if isRemoved {
		q.files = slices.Delete(q.files, place, place+1)
	}
	q.mu.Unlock()
	if isRemoved {
		f.Close()
	}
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

// dropFirstIf drops the first file if something is true of it, and returns it or nil.
func (q *queue) dropFirstIf(isUnwanted func(*file) bool) *file {
	var dropped *file
	q.mu.Lock()
	if len(q.files) > 0 && isUnwanted(q.files[0]) {
		dropped = q.files[0]
		q.files = slices.Delete(q.files, 0, 1)
		q.bytes -= dropped.size()
	}
	q.mu.Unlock()
	if dropped != nil {
		dropped.Close()
	}
	return dropped
}

// dropFirst is for the writer. It returns the first file's size, and how much of it was not pulled.
func (q *queue) dropFirst() (size, unpulled int64) {
	f := q.dropFirstIf(func(*file) bool { return true })
	if f == nil {
		return 0, 0
	}
	return f.size(), f.size() - f.pulled
}

// dropBegunBefore is for the writer too, and returns the bytes that were not pulled.
func (q *queue) dropBegunBefore(limit time.Time) (unpulled uint64) {
	for {
		f := q.dropFirstIf(func(f *file) bool { return f.begunAt.Before(limit) })
		if f == nil {
			return unpulled
		}
		unpulled += uint64(f.size() - f.pulled)
	}
}

// A portion is some whole blocks of a file.
type portion struct {
	file     *file
	from, to int64
	left     int64 // bytes of the queue after it
}

// next returns what the server is to be offered now, if there is anything.
func (q *queue) next() (p portion, found bool) {
	isFinished := func(f *file) bool { return f.isClosed && f.pulled == f.size() }
	for q.dropFirstIf(isFinished) != nil {
	}

	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.files) == 0 || q.files[0].pulled == q.files[0].size() {
		return portion{}, false
	}
	f := q.files[0]
	fitting, _ := slices.BinarySearch(f.ends, f.pulled+wire.MaxPortion+1)
	to := f.ends[fitting-1]
	return portion{file: f, from: f.pulled, to: to, left: q.bytes - to}, true
}

// notePulled moves on past a portion, unless its file has been dropped meanwhile.
func (q *queue) notePulled(p portion) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.files) > 0 && q.files[0] == p.file {
		p.file.pulled = p.to
	}
}

// discard drops the file of a portion that cannot be read.
func (q *queue) discard(p portion) {
	q.dropFirstIf(func(f *file) bool { return f == p.file && !f.isWriting })
}

// rewind is for the end of a connection, with which the server forgets the slots. A file that
// it has not pulled to the end begins again. It returns how many bytes will thus be sent twice.
func (q *queue) rewind() (repeated int64) {
	q.dropFirstIf(func(f *file) bool {
		isFinished := f.pulled == f.size() && !f.isWriting
		if !isFinished {
			repeated, f.pulled = f.pulled, 0
		}
		return isFinished
	})
	return repeated
}
