package input

import (
	"slices"
	"strconv"
	"strings"
)

// withoutHash returns a journal cursor without its field x, which is a hash of the
// record's text. A cursor goes into the spool, where a thief could test guesses
// against that. journalctl finds the record by the other fields.
func withoutHash(cursor string) string {
	fields := slices.DeleteFunc(strings.Split(cursor, ";"), func(field string) bool { return strings.HasPrefix(field, "x=") })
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

// maxSeries bounds the journals whose numbers are watched at once.
const maxSeries = 4096

// journalNumbers has the last number seen in each series. During one boot, a
// journald numbers its records one by one, whichever file it puts them in.
type journalNumbers map[string]uint64

// missingBefore returns how many records were passed over on the way to a cursor.
func (last journalNumbers) missingBefore(cursor string) uint64 {
	number, err := strconv.ParseUint(cursorField(cursor, "i"), 16, 64)
	if err != nil {
		return 0
	}
	series := cursorField(cursor, "s") + " " + cursorField(cursor, "b")
	before, known := last[series]
	if !known && len(last) >= maxSeries {
		clear(last)
	}
	last[series] = max(before, number)
	if !known || number <= before {
		return 0
	}
	return number - before - 1
}
