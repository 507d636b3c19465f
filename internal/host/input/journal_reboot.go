package input

import (
	"context"
	"errors"
	"strings"
)

// A power cut takes a journal file's end, and the next boot gives those numbers out again. If its
// clock is behind as well, as it is without a battery, its first records have the numbers and the
// dates of some that were read. But a position has a number for each boot of which anything was
// read. If it has none for the present boot, all records of that boot are unread (R25).

// findReusedNumbers is for a start. It has each series go back to before such records.
func (j *journal) findReusedNumbers(stop context.Context) {
	boot := bootID()
	if boot == "" || j.hasReadOfBoot(bootKey(boot)) {
		return
	}
	found, _ := lookAtJournal(j.folders()) // the next look reports any trouble
	for key, series := range found {
		if !series.sharesCount || j.numbers[key] == 0 {
			continue
		}
		first := j.firstOfBoot(stop, series, boot)
		passesForRead := first.series == key && first.number <= j.numbers[key] && first.realtime <= j.latest
		switch {
		case passesForRead:
			j.goBack(key, series, first.number-1)
		case first.text == "" && series.last < j.numbers[key]:
			j.goBack(key, series, series.last) // by a later look, this boot may have used the numbers after it
		}
		j.out.signs.showLife()
	}
}

func (j *journal) hasReadOfBoot(boot string) bool {
	for key := range j.numbers {
		if strings.HasPrefix(key, boot) { // the machine's id follows
			return true
		}
	}
	return j.at.boot == boot
}

var errHasFirst = errors.New("only the first record is wanted")

// firstOfBoot returns an empty cursor if the series has no record of that boot, or journalctl fails.
func (j *journal) firstOfBoot(stop context.Context, series *journalSeries, boot string) (first cursor) {
	args := []string{"_BOOT_ID=" + boot}
	for _, file := range series.files {
		args = append(args, "--file="+file)
	}
	program, err := startJournalctl(stop, j.out, nil, args)
	if err != nil {
		return cursor{}
	}
	program.each(func(r *journalRecord) error {
		first = r.cursor
		return errHasFirst
	})
	return first
}
