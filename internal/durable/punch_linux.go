package durable

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// Punch gives back the whole blocks among n bytes at an offset, which then read as
// zeros. It needs no free room, and leaves the size and all other bytes as they are.
//
// It returns errors.ErrUnsupported if the file system cannot do that, or if the file
// has another name, which may be someone's backup.
func Punch(f File, offset, n int64) error {
	file, isReal := f.(osFile)
	if !isReal {
		return errors.ErrUnsupported
	}
	var info unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &info); err != nil {
		return &os.PathError{Op: "stat", Path: file.Name(), Err: err}
	}
	if info.Nlink > 1 {
		return errors.ErrUnsupported
	}

	// A block that is shared with bytes that must stay is not touched at all.
	start := (offset + Block - 1) / Block * Block
	end := (offset + n) / Block * Block
	if start >= end {
		return nil
	}
	for {
		switch err := unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, start, end-start); err {
		case nil:
			return nil
		case unix.EINTR:
		default:
			return &os.PathError{Op: "punch", Path: file.Name(), Err: err} // EOPNOTSUPP is an ErrUnsupported
		}
	}
}
