package input

import (
	"bytes"
	"io"
	"io/fs"
	"os"

	"github.com/shardwitness/shardwitness/emitter"
)

// Some writers give their log its size beforehand, and then fill it, perhaps through a mapping. That changes
// neither its size nor, for a while, its time. So the NULs at a file's end are not text yet. A follower
// takes the file to end before them, and looks there in each round (R25).

const (
	// leastHole is how many NULs in a row are no text. Fewer may be, as in UTF-16.
	leastHole = 4
	// paddingBlock is how much is read at once in the search for the end of the text.
	paddingBlock = 16 << 10
	// leastPage divides the size of a new log that is made for a mapping.
	leastPage = 4 << 10
)

// A padding is what the last look has found of a file that ends in NULs. It is zero for any other.
type padding struct {
	begins     int64
	searchedAt stamp // when all of it was last searched for text
}

// textSize takes what l is like now, and returns its size without any padding.
func (l *logFile) textSize(info fs.FileInfo) int64 {
	p, size := &l.padding, info.Size()
	if size <= l.size || !l.endsInPadding(size) {
		*p = padding{}
		return size
	}
	l.paddedSize = size
	known := min(max(p.begins, l.size), size)
	p.begins = known
	if p.searchedAt.size == size {
		p.begins = endOfTextAt(l.file, known, size)
	}
	// A writer that has not gone on where it was may have left a hole.
	if p.begins == known && p.searchedAt != stampOf(info) {
		p.begins, p.searchedAt = endOfLastText(l.file, known, size), stampOf(info)
	}
	return p.begins
}

// A nulRun is where the NULs at a file's end were when its text was last checked.
type nulRun struct{ from, to int64 }

// watchNULs takes l's present sizes, without and with those NULs. A line that was overwritten with NULs looks like
// padding. So they may go without a note only if text has come in their place, or if l has had whole pages from its first text on.
func (f *follower) watchNULs(l *logFile, textSize, size int64) {
	before := l.nuls
	hadNULs := before.from < before.to
	l.nuls, l.endsInNULs = nulRun{textSize, size}, textSize < size

	isFilled := hadNULs && textSize > before.from && size == before.to
	isFirstText := before.from == 0 && l.at.offset == 0 && textSize > 0
	if isFilled || isFirstText && l.endsInNULs && size%leastPage == 0 {
		l.isSizedAhead = true
	}
	if hadNULs && size < before.to {
		f.noteNULsCutOff(l.fileFacts)
	}
}

func (f *follower) noteNULsCutOff(file fileFacts) {
	if !file.isSizedAhead {
		f.note(emitter.SourceCut, "the file no longer ends in the NULs that it had: any lines that they had overwritten are lost")
	}
}

func (l *logFile) isPadded() bool { return l.padding != padding{} }

func (l *logFile) endsInPadding(size int64) bool {
	var buffer [leastHole]byte
	defer clear(buffer[:])
	last := buffer[:]
	if l.padding.searchedAt.size == size { // it may be nearly used up
		last = last[:1]
	}
	_, err := l.file.ReadAt(last, size-int64(len(last)))
	isJustCutOff := err == io.EOF && l.isPadded()
	return isJustCutOff || err == nil && buffer == [leastHole]byte{}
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

// endOfTextIn takes a block that cannot be read for text, so that the reading of its lines meets the error.
func endOfTextIn(f *os.File, from, to int64) int64 {
	block := make([]byte, to-from)
	defer clear(block)
	n, err := f.ReadAt(block, from)
	if err != nil && err != io.EOF {
		return to
	}
	return from + int64(len(bytes.TrimRight(block[:n], "\x00")))
}
