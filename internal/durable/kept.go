package durable

import (
	"bytes"

	"github.com/shardwitness/shardwitness/internal/gate"
)

// A KeptFile is the copy on disk of something that its owner has in memory. Memory is the truth:
// if a write fails, or someone deletes or changes the file, Restore writes it again.
type KeptFile struct {
	disk FS
	name string

	mu       gate.Lock
	contents func() []byte // nil while there is nothing to keep
	isBehind bool          // the last write has failed, so even the right bytes may be unsynced
	sound    *Info         // the file, as it was when it was last found right
}

// NewKeptFile does not touch the disk.
func NewKeptFile(disk FS, name string) *KeptFile { return &KeptFile{disk: disk, name: name} }

// Read returns what the disk has.
func (f *KeptFile) Read() ([]byte, error) { return ReadFile(f.disk, f.name) }

// Expect says what the file should have, and leaves the disk to the next Restore.
// The function is called again for each repair, and must always return the same bytes.
func (f *KeptFile) Expect(contents func() []byte) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.contents, f.sound = contents, nil
}

// Write is Expect, and writes the file at once.
func (f *KeptFile) Write(contents func() []byte) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.contents, f.sound = contents, nil
	return f.write()
}

// Restore writes the file again unless it is right. That costs one Stat while nobody touches it.
func (f *KeptFile) Restore() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.contents == nil {
		return nil
	}
	if f.isBehind {
		return f.write()
	}
	// This comes before the read, so that the next call notices a change between the two.
	found, err := f.disk.Stat(f.name)
	if err == nil && f.sound != nil && found == *f.sound {
		return nil
	}
	kept, err := f.Read()
	if err != nil || !bytes.Equal(kept, f.contents()) {
		return f.write()
	}
	f.sound = &found
	return nil
}

// IsSaved reports whether the last write has succeeded.
func (f *KeptFile) IsSaved() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return !f.isBehind
}

func (f *KeptFile) write() error {
	err := WriteFile(f.disk, f.name, f.contents())
	f.isBehind, f.sound = err != nil, nil
	return err
}
