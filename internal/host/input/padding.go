package input

import (
	"bytes"
	"io"
	"io/fs"
	"os"
)

// Some writers give their log its size beforehand, and then fill it, perhaps through a mapping. That changes
// neither its size nor, for a while, its time. So the NULs at a file's end are not text yet. A follower
// takes the file to end before them, and looks there in each round (R25). A writer may have set the size by writing
// one byte at the end, so a lone byte after the NULs is padding too.
//
// A line that was overwritten with NULs before it was seen looks the same. So a start notes NULs that have come in the stop.
// While the emitter runs, such a line came and went between two looks, which no report covers (R38).

const (
	// leastHole is how many NULs in a row are no text. Fewer may be, as in UTF-16.
	leastHole = 4
	// paddingBlock is how much is read at once in the search for the end of the text.
	paddingBlock = 16 << 10
)

// A padding is what the last look has found of a file that ends in NULs. It is zero for any other.
type padding struct {
	begins     int64
	ends       int64 // before any lone byte
	searchedAt stamp // when all of it was last searched for text
}

// textSize takes what l is like now, and returns its size without any padding.
func (l *logFile) textSize(info fs.FileInfo) int64 {
	p, size := &l.padding, info.Size()
	end, isPadded := size, size > l.size
	if isPadded {
		end, isPadded = l.endOfPadding(size)
	}
	if !isPadded {
		*p = padding{}
		return size
	}
	l.paddedSize = size
	known := min(max(p.begins, l.size), end)
	p.begins, p.ends = known, end
	if p.searchedAt.size == size {
		p.begins = endOfTextAt(l.file, known, end)
	}
	// A writer that has not gone on where it was may have left a hole.
	if p.begins == known && p.searchedAt != stampOf(info) {
		p.begins, p.searchedAt = endOfLastText(l.file, known, end), stampOf(info)
	}
	return p.begins
}

func (l *logFile) isPadded() bool { return l.padding != padding{} }

// endOfPadding reports whether l, at a given size, ends in NULs and perhaps a lone byte, and where those NULs end.
func (l *logFile) endOfPadding(size int64) (end int64, isPadded bool) {
	var buffer [leastHole + 1]byte
	defer clear(buffer[:])
	last := buffer[:min(size, int64(len(buffer)))]
	if _, err := l.file.ReadAt(last, size-int64(len(last))); err != nil || size == 0 {
		isJustCutOff := err == io.EOF && l.isPadded()
		return size, isJustCutOff
	}
	end = size
	lastByte := last[len(last)-1]
	if lastByte != 0 {
		end, last = size-1, last[:len(last)-1]
	}
	if l.padding.searchedAt.size == size && l.padding.ends == end { // it may be nearly used up
		return end, bytes.HasSuffix(last, leastNULs[:1])
	}
	return end, bytes.HasSuffix(last, leastNULs[:]) && (lastByte != '\n' || !l.isEndOfALine(end))
}

var leastNULs [leastHole]byte

// isEndOfALine is for a newline after NULs. A line may end so, and must not wait for the next. If a few NULs are
// taken for a line and then filled, the sample of the place shows that.
func (l *logFile) isEndOfALine(newlineAt int64) bool {
	from := endOfLastText(l.file, max(newlineAt-paddingBlock, 0), newlineAt)
	count := newlineAt - from
	return count < sampleSize || count < paddingBlock && endsWithinALine(l.file, from)
}

// endOfTextAt returns the end of the text that goes on at an offset, or that offset.
func endOfTextAt(f *os.File, offset, limit int64) int64 {
	for {
		end := endOfTextIn(f, offset, min(offset+paddingBlock, limit))
		if end == offset {
			return end
		}
		offset = end
	}
}

// endOfLastText searches backward from end to floor. It passes holes in growing steps, since they can have terabytes.
func endOfLastText(f *os.File, floor, end int64) int64 {
	for step := int64(paddingBlock); end > floor; {
		step = min(step, end-floor)
		from := end - step
		switch {
		case skipHole(f, from) >= end:
			end, step = from, step+min(step, from)
		case step > paddingBlock:
			step /= 2
		default:
			end = endOfTextIn(f, from, end)
			if end > from {
				return end
			}
		}
	}
	return floor
}

// endOfTextIn passes over the lone bytes by which the file was given earlier sizes. It takes a block
// that cannot be read for text, so that the reading of its lines meets the error.
func endOfTextIn(f *os.File, from, to int64) int64 {
	first := max(from-leastHole, 0)
	block := make([]byte, to-first)
	defer clear(block)
	n, err := f.ReadAt(block, first)
	if err != nil && err != io.EOF {
		return to
	}
	text := bytes.TrimRight(block[:n], "\x00")
	for len(text) > 0 && !bytes.HasSuffix(text, newline) && bytes.HasSuffix(text[:len(text)-1], leastNULs[:]) {
		text = bytes.TrimRight(text[:len(text)-1], "\x00")
	}
	return max(from, first+int64(len(text)))
}
