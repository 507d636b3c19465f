package durable

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/shardwitness/shardwitness/internal/gate"
)

const (
	// ballastStep is the most that a ballast grows by, or pays for, in one write.
	ballastStep = 64 << 10
	// BallastSlack is what a write may take beyond its bytes: the rest of its blocks, and the file
	// system's own records of them. ZFS has blocks of up to this size by default.
	BallastSlack = 128 << 10
)

// A Ballast holds room for a write that has to succeed on a full disk, such as one after which
// files may be removed. It is a file of random bytes, so no file system can compress it away.
// Nothing reads it, and a crash only leaves it shorter. A nil Ballast holds no room.
type Ballast struct {
	fs   FS
	name string

	mu   gate.Lock // keeps it from growing back into room that a write is about to use
	size atomic.Int64
}

// OpenBallast takes over the file that an earlier run has left, if there is one.
func OpenBallast(fsys FS, name string) (*Ballast, error) {
	info, err := fsys.Stat(name)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	b := &Ballast{fs: fsys, name: name}
	b.size.Store(info.Size)
	return b, nil
}

// IsFull reports whether an error says that a disk, or a quota, has no room.
func IsFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// Size returns the bytes that it holds.
func (b *Ballast) Size() int64 {
	if b == nil {
		return 0
	}
	return b.size.Load()
}

// Hold makes it hold at least n bytes, and gives back what is far beyond that. If the disk has too
// little, it takes what there is and returns an error for which IsFull is true.
func (b *Ballast) Hold(n int64) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.Size() > 4*n {
		return b.shrinkTo(2 * n)
	}
	if b.Size() >= n {
		return nil
	}
	err := b.takeFreeRoom(n)
	if err == nil && b.Size() < n {
		return &fs.PathError{Op: "write", Path: b.name, Err: syscall.ENOSPC}
	}
	return err
}

// takeFreeRoom grows up to a size, as far as the disk says that it can.
func (b *Ballast) takeFreeRoom(size int64) error {
	free, _, err := b.fs.Space(filepath.Dir(b.name))
	if err != nil {
		return err
	}
	return b.growTo(min(size, b.Size()+free))
}

func (b *Ballast) growTo(size int64) error {
	if size <= b.Size() {
		return nil
	}
	mode := Write
	if b.Size() == 0 {
		mode = Create
	}
	f, err := b.fs.Open(b.name, mode)
	if errors.Is(err, fs.ErrNotExist) {
		b.size.Store(0) // somebody has made room by removing it
		f, err = b.fs.Open(b.name, Create)
	}
	if err != nil {
		return err
	}
	random := make([]byte, ballastStep)
	for b.Size() < size && err == nil {
		step := random[:min(size-b.Size(), ballastStep)]
		rand.Read(step)
		var written int
		written, err = f.WriteAt(step, b.Size())
		b.size.Add(int64(written))
	}
	return errors.Join(err, f.Close())
}

func (b *Ballast) shrinkTo(size int64) error {
	f, err := b.fs.Open(b.name, Write)
	if errors.Is(err, fs.ErrNotExist) {
		b.size.Store(0)
		return nil
	}
	if err != nil {
		return err
	}
	err = f.Truncate(size)
	if err == nil {
		b.size.Store(size)
		err = f.Sync() // some file systems give the blocks out again only after that
	}
	return errors.Join(err, f.Close())
}

// WriteAt writes p to f, out of the ballast's room if the disk is full. It succeeds if the ballast
// holds BallastSlack more than p takes, unless another program is quicker to take what is given up.
//
// A write that fails keeps the blocks that it got, and on a file system that copies on write the next try
// cannot use them. So the ballast never gives up just enough, and never stakes more than one step on a try.
func (b *Ballast) WriteAt(f File, p []byte, offset int64) error {
	_, err := f.WriteAt(p, offset)
	if !IsFull(err) || b.Size() == 0 {
		return err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for step := range slices.Chunk(p, ballastStep) {
		if err := b.writeStep(f, step, offset); err != nil {
			return err
		}
		offset += int64(len(step))
	}
	return nil
}

// writeStep takes back at once what the write has left, or the slack would be spent with each step.
func (b *Ballast) writeStep(f File, step []byte, offset int64) error {
	held := b.Size()
	for {
		if err := b.shrinkTo(max(b.Size()-int64(len(step))-BallastSlack, 0)); err != nil {
			return err
		}
		_, err := f.WriteAt(step, offset)
		if err == nil {
			break
		}
		if !IsFull(err) || b.Size() == 0 {
			return err
		}
	}
	if err := b.takeFreeRoom(held); !IsFull(err) {
		return err
	}
	return nil
}

// Release gives up all of its room, for work that cannot be repeated.
func (b *Ballast) Release() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.shrinkTo(0)
}
