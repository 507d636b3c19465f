package journald

import (
	"encoding/hex"
	"strconv"
	"strings"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// An earlierPosition is what the first release of format 2 kept for a whole journal: journalctl's cursor,
// and the last number that was read of each numbering and each boot. It stays in the spool, and each series
// that has no position of its own gets one from it.
type earlierPosition struct {
	cursor     stretch
	numbering  string            // the cursor's
	latest     uint64            // the highest date that was read
	numbers    map[string]uint64 // by "s" and a numbering, or by "b", a boot and a machine
	hadTooMany bool              // for there to be room for any
}

// shortID is how its keys give an id.
func shortID(digits string) string { return digits[max(len(digits)-12, 0):] }

// decodeEarlierPosition takes the cursor, how many records of its instant were read, and each key with its number.
func decodeEarlierPosition(b []byte) *earlierPosition {
	text, rest, _ := strings.Cut(string(b), " ")
	together, rest, _ := strings.Cut(rest, " ")
	number := func(digits string) uint64 {
		n, _ := strconv.ParseUint(digits, 16, 64)
		return n
	}
	cursor := map[string]string{}
	for field := range strings.SplitSeq(text, ";") {
		name, value, _ := strings.Cut(field, "=")
		cursor[name] = value
	}
	p := &earlierPosition{numbering: cursor["s"], numbers: map[string]uint64{}, hadTooMany: rest == "?"}
	p.cursor.number, p.cursor.together = number(cursor["i"]), max(number(together), 1)
	p.cursor.monotonic, p.cursor.date = number(cursor["m"]), number(cursor["t"])
	boot, _ := hex.DecodeString(cursor["b"])
	copy(p.cursor.boot[:], boot)
	for field := range strings.FieldsSeq(rest) {
		if key, digits, hasNumber := strings.Cut(field, ":"); hasNumber {
			p.numbers[key] = number(digits)
		}
	}
	p.latest = max(p.numbers["t"], p.cursor.date)
	delete(p.numbers, "t")
	return p
}

// count returns the last number that was read of one boot of a journald.
func (p *earlierPosition) count(boot id, journald string) (_ uint64, isKnown bool) {
	count, isKnown := p.numbers["b"+shortID(hex.EncodeToString(boot[:]))+shortID(journald)]
	return count, isKnown
}

// hasRead reports whether a record of s was read, given the last number that was read of its numbering.
func (p *earlierPosition) hasRead(s *series, r record, through uint64) bool {
	// A file that was put back uses its numbers again, but for later records.
	if r.number <= through && r.date <= p.latest {
		return true
	}
	// A user's series may share the cursor's numbering, which goes back at a boot or a flush.
	_, isOfKnownBoot := p.count(r.boot, s.journald)
	isBeforeCursor := r.boot != p.cursor.boot || r.monotonic < p.cursor.monotonic
	return s.numbering == p.numbering && s.whose != ofSystem && !s.isUpload() && isOfKnownBoot && isBeforeCursor
}

// convert gives a position to a series that has none.
func (r *Reader) convert(s *series) {
	p := r.earlier
	if p == nil || strings.Contains(s.journald, ".") {
		return
	}
	through, isKnown := p.numbers["s"+shortID(s.numbering)]
	if len(p.numbers) == 0 && !r.hasBegun { // all up to the cursor is taken to be read
		through, isKnown = ^uint64(0), true
		if s.numbering == p.numbering {
			through = p.cursor.number
		}
	}
	if !isKnown {
		return
	}
	last, after, isFound := s.lastSuch(func(r record) bool { return p.hasRead(s, r, through) }, anyRecord)
	if !isFound {
		if s.files[0].firstNumber > through {
			s.stretches, s.isClosed = []stretch{{number: through}}, true // the numbers show what was removed since
		}
		return
	}
	count, _ := p.count(last.boot, s.journald)
	s.pass(last, max(count, last.number))
	read := &s.stretches[0]
	for i := after.record - 2; i >= 0; i-- {
		if before, _ := last.file.record(i); before.instant != last.instant {
			break
		}
		read.together++
	}
	// In 256 and later a copy can have a lower number than its original, and so pass for read.
	if last.instant == p.cursor.instant && s.takesFlushes() && len(p.numbers) > 0 && read.together > p.cursor.together {
		copyOfCursor, _ := last.file.record(after.record - 1 - int(read.together-p.cursor.together))
		read.number, read.together = copyOfCursor.number, p.cursor.together
	}
	if first, _ := s.files[0].record(0); first.boot == last.boot {
		read.began = first.monotonic
	}
	s.writer.recallCounts()
}

// convertCursor is for the first start. If no series has the cursor's record, it was in memory and has
// been flushed, or is lost. A series in memory that has no file stands for both, until its copy comes or not.
func (r *Reader) convertCursor() {
	p := r.earlier
	if p == nil {
		return
	}
	if p.hadTooMany {
		r.stream.NoteLoss(chain.Unchecked, "the journal had too many series of files for the last release, so records that came late may stay unread")
	}
	name := seriesName{numbering: "earlier"}
	for _, s := range r.series {
		last := s.last()
		if last.instant == p.cursor.instant && (last.number == p.cursor.number || last.together == p.cursor.together) {
			return
		}
		if count, isOfCursor := p.count(p.cursor.boot, s.journald); isOfCursor && !s.isUpload() {
			p.cursor.count = count
			name.whose, name.isInMemory, name.journald = ofSystem, true, s.journald
		}
	}
	s := r.addSeries(name)
	s.stretches = []stretch{p.cursor}
	s.writer.recallCounts()
}
