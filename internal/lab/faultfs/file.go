package faultfs

import (
	"bytes"
	"io"
	"io/fs"
	"syscall"
	"unsafe"

	"github.com/shardwitness/shardwitness/internal/durable"
)

// A node is the contents of a file, whatever its name.
type node struct {
	data     []byte // what the process sees
	disk     []byte // what is on the disk for certain
	unsynced []change

	identity uint64 // given when it is first asked for
	changed  int    // the step that last changed or renamed it
}

// A change writes data at an offset, or truncates there.
type change struct {
	offset   int64
	data     []byte
	truncate bool
}

func (c change) end() int64 { return c.offset + int64(len(c.data)) }

func (c change) apply(b []byte) []byte {
	if short := c.end() - int64(len(b)); short > 0 {
		b = append(b, make([]byte, short)...)
	}
	if c.truncate {
		return b[:c.offset]
	}
	copy(b[c.offset:], c.data)
	return b
}

func (n *node) sync() {
	for _, c := range n.unsynced {
		n.disk = c.apply(n.disk)
	}
	n.unsynced = nil
}

type file struct {
	fs     *FS
	node   *node
	name   string
	mode   durable.Mode
	closed bool
}

func (h *file) enter(op string, call func() error) error {
	return h.fs.enter(op, h.name, func(string) error {
		if h.closed {
			return fs.ErrClosed
		}
		return call()
	})
}

// check refuses what the kernel would.
func (h *file) check(b []byte, offset int64) error {
	misaligned := (uintptr(unsafe.Pointer(unsafe.SliceData(b)))|uintptr(len(b))|uintptr(offset))%durable.Block != 0
	if offset < 0 || h.mode&durable.Direct != 0 && len(b) > 0 && misaligned {
		return syscall.EINVAL
	}
	return nil
}

func (h *file) change(op string, c change) error {
	if h.mode&(durable.Write|durable.Create) == 0 {
		return syscall.EBADF
	}
	return h.fs.step(op, h.name, func(persist bool) {
		n := h.node
		n.changed = h.fs.steps
		n.data, n.unsynced = c.apply(n.data), append(n.unsynced, c)
		if persist {
			n.sync()
		}
	})
}

func (h *file) ReadAt(b []byte, offset int64) (n int, err error) {
	err = h.enter("read", func() error {
		if err := h.check(b, offset); err != nil {
			return err
		}
		if n = copy(b, h.node.data[min(offset, int64(len(h.node.data))):]); n < len(b) {
			return io.EOF
		}
		return nil
	})
	return n, err
}

func (h *file) WriteAt(b []byte, offset int64) (n int, err error) {
	err = h.enter("write", func() error {
		if err := h.check(b, offset); err != nil || len(b) == 0 {
			return err
		}
		room := int64(len(h.node.data)) + max(h.fs.capacity-h.fs.used(), 0) - offset
		if fits := min(int64(len(b)), room); fits > 0 {
			if err := h.change("write", change{offset: offset, data: bytes.Clone(b[:fits])}); err != nil {
				return err
			}
			n = int(fits)
		}
		if n < len(b) {
			return syscall.ENOSPC
		}
		return nil
	})
	return n, err
}

func (h *file) Truncate(size int64) error {
	return h.enter("truncate", func() error {
		if err := h.check(nil, size); err != nil {
			return err
		}
		return h.change("truncate", change{offset: size, truncate: true})
	})
}

// Sync fails as Linux does: what it could not write stays readable and counts as
// clean, so a second Sync succeeds without saving it.
func (h *file) Sync() error {
	return h.enter("fsync", func() error {
		err := h.fs.step("fsync", h.name, func(bool) { h.node.sync() })
		if !h.fs.halted { // a process that died first has made the kernel drop nothing
			h.node.unsynced = nil
		}
		return err
	})
}

func (h *file) Size() (size int64, err error) {
	err = h.enter("stat", func() error {
		size = int64(len(h.node.data))
		return nil
	})
	return size, err
}

func (h *file) Close() error {
	return h.enter("close", func() error {
		h.closed = true
		return nil
	})
}
