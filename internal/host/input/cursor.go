package input

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/shardwitness/shardwitness/internal/host/spool"
)

// A cursor is where a record stands in a journal.
type cursor struct {
	text   string // as journalctl takes it, and empty for the start of the journal
	series string // the key of a file, and of those that it was rotated to or from
	number uint64 // rises within the series
	instant
}

// An instant is when journald took a record. A copy of the record has the same, and so
// have records that came in together.
type instant struct {
	boot      string // its key
	monotonic uint64
	realtime  uint64
}

// isBefore reports whether journalctl may pass over a record of i on its way to one of other.
func (i instant) isBefore(other instant) bool {
	if i.boot == other.boot {
		return i.monotonic < other.monotonic
	}
	return i.realtime <= other.realtime
}

func parseCursor(text string) cursor {
	number := func(name string) uint64 {
		n, _ := strconv.ParseUint(cursorField(text, name), 16, 64)
		return n
	}
	return cursor{
		text:    withoutHash(text),
		series:  seriesKey(cursorField(text, "s")),
		number:  number("i"),
		instant: instant{boot: bootKey(cursorField(text, "b")), monotonic: number("m"), realtime: number("t")},
	}
}

// withoutHash returns a journal cursor without its field x, which is a hash of the
// record's text. A cursor goes into the spool, where a thief could test guesses
// against that. journalctl finds the record by the other fields.
func withoutHash(cursor string) string { return withoutField(cursor, "x") }

func withoutField(cursor, name string) string {
	fields := slices.DeleteFunc(strings.Split(cursor, ";"), func(field string) bool { return strings.HasPrefix(field, name+"=") })
	return strings.Join(fields, ";")
}

func cursorField(cursor, name string) string {
	for field := range strings.SplitSeq(cursor, ";") {
		if value, ok := strings.CutPrefix(field, name+"="); ok {
			return value
		}
	}
	return ""
}

// justAfter returns a cursor from which journalctl begins with the record after c,
// without looking into c itself.
func (c cursor) justAfter() string {
	return fmt.Sprintf("s=%s;i=%x;b=%s;m=%x;t=%x",
		cursorField(c.text, "s"), c.number+1, cursorField(c.text, "b"), c.monotonic+1, c.realtime+1)
}

// dateAlone returns a cursor from which journalctl begins with the first record that is dated no earlier than c.
func (c cursor) dateAlone() string { return fmt.Sprintf("t=%x", c.realtime) }

// The ids of series and boots are random, so their ends tell them apart. A position has to hold many.
const keyDigits = 12

func seriesKey(id string) string { return "s" + id[max(len(id)-keyDigits, 0):] }
func bootKey(id string) string   { return "b" + id[max(len(id)-keyDigits, 0):] }

// journalNumbers has the last number that was read in each series, and in each boot.
//
// journald gives a record the number after the higher of two: the last one in the record's
// file, and the last one that it gave out in any file. So the numbers of one series skip
// whenever a user logs, who has a series of their own, and those of one boot skip when
// journald is started again. A record is missing only if both skip. Containers share
// a boot and do not share their numbers, so these methods take cursors from journal.counted.
type journalNumbers map[string]uint64

// gapBefore returns how many records lie between those that were read and c.
func (last journalNumbers) gapBefore(c cursor) uint64 {
	expected := max(last[c.series], last[c.boot]) + 1
	isFirstOfAll := len(last) == 0
	if isFirstOfAll || c.number <= expected {
		return 0
	}
	return c.number - expected
}

// missingBefore is gapBefore, and also takes note that the record at c has been read.
func (last journalNumbers) missingBefore(c cursor) uint64 {
	missing := last.gapBefore(c)
	last.pass(c)
	return missing
}

// pass takes note that the record at c has been read.
func (last journalNumbers) pass(c cursor) {
	if c.number == 0 {
		return
	}
	if _, isKnown := last[c.series]; isKnown {
		last[c.boot] = max(last[c.boot], c.number)
	} else {
		last[c.boot] = c.number // a new journal may count from one again
	}
	last[c.series] = c.number
}

// forgetOld drops the series that no longer have a file, and the boots that no series ends in.
// It keeps a few, since a folder may be away for a moment, and its records would then be read again.
func (last journalNumbers) forgetOld(present map[string]*journalSeries, at cursor) {
	if len(last) <= numbersAlwaysKept {
		return
	}
	endsASeries := map[uint64]bool{}
	for key := range present {
		endsASeries[last[key]] = true
	}
	maps.DeleteFunc(last, func(key string, number uint64) bool {
		isInUse := key == at.series || key == at.boot || present[key] != nil
		isLatestBoot := key[0] == 'b' && endsASeries[number]
		return !isInUse && !isLatestBoot
	})
}

// A journalPosition is all that a later start needs to know of what was read.
type journalPosition struct {
	at       cursor // of the record from which the journal is followed
	together uint64 // how many records of that instant were read
	latest   uint64 // the highest date that was read, which is past the cursor's once a clock was set back
	numbers  journalNumbers
	uploads  uploadDates
}

// moveTo has the journal followed from c, which is being read.
func (p *journalPosition) moveTo(c cursor) {
	if c.instant != p.at.instant {
		p.together = 0
	}
	p.together++
	p.at = c
}

// latestKey stands in a position before that date. No series or boot has such a key.
const latestKey = "t"

// tooManyNumbers stands in a position for numbers that did not fit.
const tooManyNumbers = "?"

// encode appends the cursor, the count and each key with its number, with spaces between them.
func (p *journalPosition) encode(b []byte) []byte {
	b = append(b, p.at.text...)
	b = append(b, ' ')
	b = strconv.AppendUint(b, p.together, 16)
	withoutNumbers := len(b)
	if p.latest > p.at.realtime {
		b = append(b, " "+latestKey+":"...)
		b = strconv.AppendUint(b, p.latest, 16)
	}
	for key, number := range p.numbers {
		b = appendKeyed(b, key, number)
		if len(b) > spool.MaxSource {
			return append(b[:withoutNumbers], " "+tooManyNumbers...)
		}
	}
	// The dates get only the room that is left. Without the numbers, records could stay unread.
	for key, date := range p.uploads {
		longer := appendKeyed(b, key, date)
		if len(longer) > spool.MaxSource {
			break
		}
		b = longer
	}
	return b
}

func appendKeyed(b []byte, key string, number uint64) []byte {
	b = append(b, ' ')
	b = append(b, key...)
	b = append(b, ':')
	return strconv.AppendUint(b, number, 16)
}

// decodeJournalPosition also takes a bare cursor, which is what earlier versions kept.
func decodeJournalPosition(b []byte) (p journalPosition, hadTooMany bool) {
	text, rest, _ := strings.Cut(string(b), " ")
	together, rest, _ := strings.Cut(rest, " ")
	p = journalPosition{at: parseCursor(text), numbers: journalNumbers{}}
	p.together, _ = strconv.ParseUint(together, 16, 64)
	p.together = max(p.together, 1)
	for field := range strings.FieldsSeq(rest) {
		key, digits, _ := strings.Cut(field, ":")
		number, err := strconv.ParseUint(digits, 16, 64)
		if err != nil || key == "" {
			continue
		}
		if strings.HasPrefix(key, machinePrefix) {
			p.setUploadDate(key, number)
		} else {
			p.numbers[key] = number
		}
	}
	p.latest = max(p.numbers[latestKey], p.at.realtime)
	delete(p.numbers, latestKey)
	return p, rest == tooManyNumbers
}
