package journald

import "io"

const (
	blockSize  = 4 << 10
	blockCount = 256
)

// blocks caches parts of files. A record is some thirty small objects, most of which it shares
// with its neighbours, and a call to the kernel for each would take longer than all the rest.
//
// journald goes on writing into a block. So the cache is wiped whenever headers are read, and
// a block then has all that those headers count.
type blocks [blockCount]block

type block struct {
	of     *file // nil if the block is free
	offset uint64
	size   int
	bytes  [blockSize]byte
}

func (c *blocks) wipe() {
	for i := range c {
		if c[i].of != nil {
			c[i] = block{}
		}
	}
}

// read fills p from an offset of f, and reports whether f has so many bytes.
func (f *file) read(p []byte, offset uint64) bool {
	for len(p) > 0 {
		within := offset % blockSize
		b := f.blockAt(offset - within)
		if int(within) >= b.size {
			return false
		}
		n := copy(p, b.bytes[within:b.size])
		p = p[n:]
		offset += uint64(n)
	}
	return true
}

func (f *file) blockAt(offset uint64) *block {
	b := &f.cache[(offset/blockSize+uint64(f.id[0]))%blockCount]
	if b.of == f && b.offset == offset {
		return b
	}
	n, err := f.handle.ReadAt(b.bytes[:], int64(offset))
	if err != nil && err != io.EOF {
		f.failure = err
	}
	b.of, b.offset, b.size = f, offset, n
	return b
}
