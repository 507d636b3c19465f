package input

import (
	"bytes"
	"context"
	"hash/crc32"
	"io"
	"os"

	"golang.org/x/sys/unix"

	"github.com/shardwitness/shardwitness/internal/protocol/seal"
)

// sampleSize bounds the two samples by which a file's text is recognised.
const sampleSize = 1 << 10

// A place is where a file has been read to. It has checksums of the bytes at the
// file's start and before offset, by which a truncation is noticed whatever follows
// it. They are in memory only while those bytes are in a file, and are sealed in
// bookmarks: what goes on the disk in the clear is a position.
type place struct {
	start      int64 // where the reading began: zero, but in a file from before the first start
	offset     int64 // just after the last line that was dealt with
	lines      int64 // newlines between the two
	unended    bool  // the last line had none
	head, tail sample
	text       textSum // of all between start and offset
	lacksSum   bool    // that text was passed over unread
}

type sample struct{ size, sum uint32 }

func sampleOf(f *os.File, offset, size int64) (sample, error) {
	var buf [sampleSize]byte
	defer clear(buf[:])
	_, err := f.ReadAt(buf[:size], offset)
	return sample{uint32(size), crc32.ChecksumIEEE(buf[:size])}, err
}

// sampledFrom returns p with the samples that f has for it.
func (p place) sampledFrom(f *os.File) (_ place, err error) {
	size := min(p.offset, sampleSize)
	p.head, err = sampleOf(f, 0, size)
	if err == nil {
		p.tail, err = sampleOf(f, p.offset-size, size)
	}
	return p, err
}

// after returns the place that follows the next line, which is given with its newline.
func (p place) after(line []byte) place {
	if p.offset == int64(p.head.size) {
		head := line[:min(len(line), sampleSize-int(p.offset))]
		p.head = sample{p.head.size + uint32(len(head)), crc32.Update(p.head.sum, crc32.IEEETable, head)}
	}
	tail := line[max(0, len(line)-sampleSize):]
	p.tail = sample{uint32(len(tail)), crc32.ChecksumIEEE(tail)}
	p.text.add(line)
	p.offset += int64(len(line))
	p.unended = line[len(line)-1] != '\n'
	if !p.unended {
		p.lines++
	}
	return p
}

// isIn reports whether f has the bytes that led up to p.
func (p place) isIn(f *os.File) bool {
	has := func(want sample, offset int64) bool {
		got, err := sampleOf(f, offset, int64(want.size))
		return err == nil && got == want
	}
	return has(p.head, 0) && has(p.tail, p.offset-int64(p.tail.size))
}

// endsWithinALine reports whether the first size bytes of f end in half a line.
func endsWithinALine(f *os.File, size int64) bool {
	var last [1]byte
	defer clear(last[:])
	_, err := f.ReadAt(last[:], size-1)
	return err == nil && last[0] != '\n'
}

// beginsWith reports whether f begins with the first size bytes of other, going by both
// ends of those.
func beginsWith(f, other *os.File, size int64) bool {
	end, err := place{offset: size}.sampledFrom(other)
	return err == nil && end.isIn(f)
}

// passLines reads f from offset until it has passed the wanted number of newlines, or
// has reached limit or the file's end, or ctx has ended. It returns how far it got, and adds what it has passed to text.
func passLines(ctx context.Context, f *os.File, offset, wanted, limit int64, text *textSum) (reached, lines int64, err error) {
	buf := make([]byte, min(max(limit-offset, 0), 256<<10))
	defer clear(buf)
	for lines < wanted && offset < limit && err == nil {
		afterHole := min(skipHole(f, offset), limit)
		text.inLine += afterHole - offset
		offset = afterHole
		var n int
		n, err = f.ReadAt(buf[:min(int64(len(buf)), limit-offset)], offset)
		seal.Erasing(func() { // a search leaves text in registers
			for rest := buf[:n]; len(rest) > 0 && lines < wanted; {
				line, _, ended := bytes.Cut(rest, newline)
				length := len(line)
				if ended {
					length++
					lines++
				}
				text.add(rest[:length])
				rest, offset = rest[length:], offset+int64(length)
			}
		})
		if ctx.Err() != nil {
			break
		}
	}
	if err == io.EOF {
		err = nil
	}
	return offset, lines, err
}

// passZeros returns the first offset from a given one on that has no NUL, or how far it got before limit or the end of ctx.
func passZeros(ctx context.Context, f *os.File, offset, limit int64) (int64, error) {
	var first [1]byte
	defer clear(first[:])
	if _, err := f.ReadAt(first[:], offset); err != nil || first[0] != 0 {
		return offset, nil // the reading of the line meets any error too
	}
	buf := make([]byte, 64<<10)
	defer clear(buf)
	for offset < limit && ctx.Err() == nil {
		offset = min(skipHole(f, offset), limit)
		n, err := f.ReadAt(buf[:min(int64(len(buf)), limit-offset)], offset)
		rest := len(bytes.TrimLeft(buf[:n], "\x00"))
		offset += int64(n - rest)
		if rest > 0 || err == io.EOF {
			break
		}
		if err != nil {
			return 0, err
		}
	}
	return offset, nil
}

// skipHole returns the next offset at which f has data, or else its size. A hole has no
// newline, and whoever can write to a file can make one of terabytes in no time.
func skipHole(f *os.File, offset int64) int64 {
	info, err := f.Stat() // first, or what is appended after the seek would pass for a hole
	if err != nil {
		return offset
	}
	data, err := unix.Seek(int(f.Fd()), offset, unix.SEEK_DATA)
	switch err {
	case nil:
		return max(offset, data)
	case unix.ENXIO:
		return max(offset, info.Size())
	}
	return offset
}
