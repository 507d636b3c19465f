package journald

import (
	"encoding/binary"
	"fmt"
	"io"
	"os"
)

// An id is one of systemd's: of a file, a machine, a boot, or a run of numbers.
type id [16]byte

// A header is what the start of a file says.
type header struct {
	id, machine, numbering  id
	isCompact               bool
	isArchived              bool
	records                 int
	firstNumber, lastNumber uint64
	firstDate, lastDate     uint64 // in microseconds
	firstArray              uint64
	lacking                 uint64 // how many bytes the file is too short, as while it is being copied
}

// Where a header has its fields. They have never moved.
const (
	signature = "LPKSHHRH"

	atFeatures    = 12
	atState       = 16
	atFileID      = 24
	atMachine     = 40
	atNumbering   = 72
	atHeaderSize  = 88
	atArenaSize   = 96
	atRecords     = 152
	atLastNumber  = 160
	atFirstNumber = 168
	atFirstArray  = 176
	atFirstDate   = 184
	atLastDate    = 192
	headerSize    = 200

	// knownFeatures are three kinds of compression, keyed hashes and compact offsets.
	knownFeatures  = 0b11111
	featureCompact = 0b10000
	stateArchived  = 2
)

// All that follows the header is objects. Each begins with its kind, its flags and its size.
const (
	kindField  = 1
	kindRecord = 3
	kindArray  = 6

	atFlags      = 1
	atObjectSize = 8
	objectHead   = 16
	arrayHead    = 24
	recordHead   = 64

	// largestFile is far more than any file system holds, and keeps sums of offsets from overflowing.
	largestFile = 1 << 60
)

var le = binary.LittleEndian

// A file is one journal file that is open.
type file struct {
	handle *os.File
	cache  *blocks
	path   string // where it was last listed
	header

	due        int     // how many records it had at the look before the last
	hasChanged bool    // since its series last looked for its place
	isGone     bool    // it is in no folder, and stays open until it has been read
	wasRotated bool    // before it was removed
	failure    error   // of a read since the last look. What was read then says nothing.
	arrays     []array // as many as were needed since the header changed
}

// An array lists the offsets of a stretch of a file's records.
type array struct {
	offset, next uint64
	first, end   int // which records
}

// readHeader leaves the old header in place if it fails.
func (f *file) readHeader() error {
	var b [headerSize]byte
	_, err := f.handle.ReadAt(b[:], 0)
	if err != nil && err != io.EOF {
		return err
	}
	if err == io.EOF || string(b[:len(signature)]) != signature {
		return fmt.Errorf("%s is %w", f.path, errNoJournal)
	}
	features := le.Uint32(b[atFeatures:])
	if features&^knownFeatures != 0 {
		return fmt.Errorf("%s has features of a newer systemd (%#x): upgrade shardwitness", f.path, features)
	}
	info, err := f.handle.Stat()
	if err != nil {
		return err
	}
	mostRecords := uint64(info.Size()) / recordHead
	wholeSize := le.Uint64(b[atHeaderSize:]) + le.Uint64(b[atArenaSize:])
	found := header{
		id:          id(b[atFileID:]),
		machine:     id(b[atMachine:]),
		numbering:   id(b[atNumbering:]),
		isCompact:   features&featureCompact != 0,
		isArchived:  b[atState] == stateArchived,
		records:     int(min(le.Uint64(b[atRecords:]), mostRecords)),
		firstNumber: le.Uint64(b[atFirstNumber:]),
		lastNumber:  le.Uint64(b[atLastNumber:]),
		firstDate:   le.Uint64(b[atFirstDate:]),
		lastDate:    le.Uint64(b[atLastDate:]),
		firstArray:  le.Uint64(b[atFirstArray:]),
		lacking:     wholeSize - min(wholeSize, uint64(info.Size())),
	}
	if found != f.header {
		f.header, f.hasChanged, f.arrays = found, true, f.arrays[:0]
	}
	return nil
}

// object fills head with the start of an object, and returns its size if it is of the given kind.
func (f *file) object(offset uint64, kind byte, head []byte) (size uint64, isSound bool) {
	isPossible := offset >= headerSize && offset < largestFile && offset%8 == 0
	if !isPossible || !f.read(head, offset) || head[0] != kind {
		return 0, false
	}
	size = le.Uint64(head[atObjectSize:])
	return size, size >= uint64(len(head)) && size < largestFile
}

// offsetSize is how many bytes the file has for the offset of an object.
func (f *file) offsetSize() uint64 {
	if f.isCompact {
		return 4
	}
	return 8
}

// offsetAt returns the offset that stands at another, or zero.
func (f *file) offsetAt(at uint64) uint64 {
	var b [8]byte
	if !f.read(b[:f.offsetSize()], at) {
		return 0
	}
	return le.Uint64(b[:])
}

// arrayOf returns the array that lists a record. Each is twice as long as the one before, so there are few.
func (f *file) arrayOf(index int) (_ array, isSound bool) {
	last := array{next: f.firstArray}
	for _, last = range f.arrays {
		if index < last.end {
			return last, true
		}
	}
	for index >= last.end {
		var head [arrayHead]byte
		size, isSound := f.object(last.next, kindArray, head[:])
		if !isSound || last.next <= last.offset {
			return array{}, false
		}
		items := int((size - arrayHead) / f.offsetSize())
		last = array{offset: last.next, next: le.Uint64(head[objectHead:]), first: last.end, end: last.end + items}
		f.arrays = append(f.arrays, last)
	}
	return last, true
}

// An instant is when journald took a record. A copy of the record has the same, and so
// have records that came in together.
type instant struct {
	boot      id
	monotonic uint64 // microseconds since the boot
	date      uint64
}

// A record is what is known of one without reading its fields.
type record struct {
	instant
	number uint64
	hash   uint64 // of its fields. A thief could test guesses against it, so it is never spooled.

	file         *file
	offset, size uint64
}

// record returns the one with an index, unless the file is damaged there.
func (f *file) record(index int) (_ record, isSound bool) {
	a, isSound := f.arrayOf(index)
	if !isSound {
		return record{}, false
	}
	offset := f.offsetAt(a.offset + arrayHead + uint64(index-a.first)*f.offsetSize())
	var head [recordHead]byte
	size, isSound := f.object(offset, kindRecord, head[:])
	if isSound && f.lacking > 0 { // the file may end within the record, whose rest may yet come
		var lastByte [1]byte
		isSound = f.read(lastByte[:], offset+size-1)
	}
	r := record{
		number:  le.Uint64(head[16:]),
		instant: instant{date: le.Uint64(head[24:]), monotonic: le.Uint64(head[32:]), boot: id(head[40:])},
		hash:    le.Uint64(head[56:]),
		file:    f, offset: offset, size: size,
	}
	return r, isSound && r.number > 0
}

// search returns the index after the last sound record that isBefore is true of. That must
// be true of the file's first records, and false of the rest.
func (f *file) search(isBefore func(record) bool) int {
	low, high := 0, f.records
	for low < high {
		middle := low + (high-low)/2
		at := middle
		r, isSound := f.record(at)
		for !isSound && at+1 < high {
			at++
			r, isSound = f.record(at)
		}
		if isSound && isBefore(r) {
			low = at + 1
		} else {
			high = middle
		}
	}
	return low
}

// numbered returns the record that has a number, and its index.
func (f *file) numbered(number uint64) (_ record, index int, isFound bool) {
	if f.firstNumber > number {
		return record{}, 0, false
	}
	end := f.search(func(r record) bool { return r.number <= number })
	if end == 0 {
		return record{}, 0, false
	}
	r, _ := f.record(end - 1)
	return r, end - 1, r.number == number
}
