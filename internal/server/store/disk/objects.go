package disk

import (
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/shardwitness/shardwitness/internal/durable"
)

// chunkSize is how much Put writes at once.
const chunkSize = 1 << 20

// ReadAt returns fewer bytes than buf holds if the object ends, or with an error.
func (d *Disk) ReadAt(name string, buf []byte, offset int64, mode durable.Mode) ([]byte, error) {
	b, err := d.read(name, len(buf), offset, mode)
	return buf[:copy(buf, b)], err
}

// read has memory of its own, since a read that hangs may fill that long after the caller has gone.
func (d *Disk) read(name string, length int, offset int64, mode durable.Mode) ([]byte, error) {
	return call(d, func() ([]byte, error) {
		in, err := d.fs.Open(filepath.Join(d.folder, name), mode)
		if err != nil {
			return nil, err
		}
		defer in.Close()
		b := durable.Aligned(length)
		n, err := in.ReadAt(b, offset)
		if errors.Is(err, io.EOF) || durable.EndsWithinBlock(mode, n, err) {
			err = nil
		}
		return b[:n], err
	})
}

// Put stores all that a reader gives, which is about size bytes and a multiple of durable.Block. The object has its name only once
// it is whole and synced. A chunk of zeros takes no room, so a move keeps what a purge has freed.
func (d *Disk) Put(name string, from io.Reader, size int64) error {
	if d.opts.IsReadOnly {
		return errors.ErrUnsupported
	}
	path := filepath.Join(d.folder, name)
	if err := d.write(path+tmpExt, durable.Create, func(durable.File) error { return nil }); err != nil {
		return err
	}
	buf := durable.Aligned(int(min(chunkSize, max(size, durable.Block))))
	var offset int64
	for isLast := false; !isLast; {
		n, err := io.ReadFull(from, buf)
		isLast = err == io.EOF || err == io.ErrUnexpectedEOF
		if err != nil && !isLast {
			return err
		}
		chunk, at := buf[:n], offset
		offset += int64(n)
		if !slices.ContainsFunc(chunk, func(b byte) bool { return b != 0 }) {
			continue
		}
		writeChunk := func(out durable.File) error {
			_, err := out.WriteAt(chunk, at)
			return err
		}
		if err := d.write(path+tmpExt, durable.Write, writeChunk); err != nil {
			return err
		}
	}
	end := func(out durable.File) error {
		if err := out.Truncate(offset); err != nil { // in case that it ends with zeros
			return err
		}
		return out.Sync()
	}
	if err := d.write(path+tmpExt, durable.Write, end); err != nil {
		return err
	}
	return d.change(name, func() error {
		if err := d.fs.Rename(path+tmpExt, path); err != nil {
			return err
		}
		return d.fs.SyncDir(d.folder)
	})
}

// write opens a file for one step, since no open file may outlast a call.
func (d *Disk) write(path string, mode durable.Mode, step func(durable.File) error) error {
	err := d.do(func() error {
		out, err := d.fs.Open(path, mode|durable.Direct)
		if err != nil {
			return err
		}
		return errors.Join(step(out), out.Close())
	})
	if err != nil {
		return d.NoteWrite(err)
	}
	return nil
}

// Remove needs no sync. If a crash undoes it, the store finds the object again.
func (d *Disk) Remove(name string) error {
	return d.change(name, func() error {
		err := d.fs.Remove(filepath.Join(d.folder, name))
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

// IsBeingWritten is durable.IsBeingWritten for an object. It is false if the disk hangs.
func (d *Disk) IsBeingWritten(name string) bool {
	isWritten, _ := call(d, func() (bool, error) { return durable.IsBeingWritten(d.fs, filepath.Join(d.folder, name)), nil })
	return isWritten
}

// IsAtRest reports whether an object has no writer, and is still as it was seen. The writer
// is asked for first, so that a copy which ends in between shows as a change.
func (d *Disk) IsAtRest(name string, seen durable.Info) bool {
	path := filepath.Join(d.folder, name)
	isAtRest, _ := call(d, func() (bool, error) {
		if durable.IsBeingWritten(d.fs, path) {
			return false, nil
		}
		now, err := d.fs.Stat(path)
		return err == nil && now.Size == seen.Size && now.Changed == seen.Changed, nil
	})
	return isAtRest
}

// Punch is durable.Punch for an object. It also returns how that was just before.
func (d *Disk) Punch(name string, offset, length int64) (before durable.Info, err error) {
	path := filepath.Join(d.folder, name)
	if before, err = d.stat(path); err != nil {
		return before, err
	}
	return before, d.change(name, func() error {
		out, err := d.fs.Open(path, durable.Write)
		if err != nil {
			return err
		}
		defer out.Close()
		return durable.Punch(out, offset, length)
	})
}

// change runs work on an object, and notes how that is afterwards.
func (d *Disk) change(name string, work func() error) error {
	if d.opts.IsReadOnly {
		return errors.ErrUnsupported
	}
	d.changing.Lock()
	defer d.changing.Unlock()
	if err := d.do(work); err != nil {
		return d.NoteWrite(err)
	}
	after, err := d.stat(filepath.Join(d.folder, name))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	d.note(name, after)
	return nil
}

// NoteWrite makes the disk unwritable if a failure is its fault, and writable after a success. It returns err.
func (d *Disk) NoteWrite(err error) error {
	isBlameless := durable.IsShortage(err) || errors.Is(err, errors.ErrUnsupported) || errors.Is(err, fs.ErrNotExist)
	if !isBlameless {
		d.mu.Lock()
		d.writeFailure = err
		d.mu.Unlock()
	}
	return err
}
