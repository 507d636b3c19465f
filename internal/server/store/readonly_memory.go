package store

import (
	"bytes"
	"strings"
	"sync"
)

// memoryFiles are the indexes that a read-only store has made from objects.
type memoryFiles struct {
	mu     sync.Mutex
	byName map[string]*memoryFile
	room   int64 // bytes that may still be written
}

// A memoryFile is written once, from front to back.
type memoryFile struct {
	among    *memoryFiles
	name     string
	contents []byte // under among.mu
}

func isUnfinishedIndexes(name string) bool {
	return strings.HasSuffix(name, onDiskExt+tmpExt) || strings.HasSuffix(name, remoteExt+tmpExt)
}

func (m *memoryFiles) create(name string) *memoryFile {
	m.remove(name)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.byName[name] = &memoryFile{among: m, name: name}
	return m.byName[name]
}

func (m *memoryFiles) find(name string) *memoryFile {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.byName[name]
}

func (m *memoryFiles) rename(from, to string) (isFound bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	f, isFound := m.byName[from]
	if isFound {
		delete(m.byName, from)
		m.byName[to] = f
	}
	return isFound
}

func (m *memoryFiles) remove(name string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if f, isFound := m.byName[name]; isFound {
		m.room += int64(len(f.contents))
		delete(m.byName, name)
	}
}

func (f *memoryFile) WriteAt(b []byte, offset int64) (int, error) {
	f.among.mu.Lock()
	defer f.among.mu.Unlock()
	if offset != int64(len(f.contents)) || int64(len(b)) > f.among.room {
		return 0, noRoom("write", f.name)
	}
	f.among.room -= int64(len(b))
	f.contents = append(f.contents, b...)
	return len(b), nil
}

func (f *memoryFile) written() []byte {
	f.among.mu.Lock()
	defer f.among.mu.Unlock()
	return f.contents
}

func (f *memoryFile) ReadAt(b []byte, offset int64) (int, error) {
	return bytes.NewReader(f.written()).ReadAt(b, offset)
}

func (f *memoryFile) Size() (int64, error) { return int64(len(f.written())), nil }
func (f *memoryFile) Truncate(int64) error { return noRoom("truncate", f.name) }
func (f *memoryFile) Sync() error          { return nil }
func (f *memoryFile) Close() error         { return nil }
