package input

import (
	"context"
	"fmt"
	"strings"
)

// A boot id does not say who wrote a record: containers have the kernel's. Two series of one
// boot may therefore have nothing to do with each other. So the numbers of one hide no gap in the
// other unless one journald wrote both, and a record is passed over as uploaded twice only if
// its original is found among those that were read (R25).

// A writer is the program that has numbered the records of a series.
type writer struct {
	machine  string // empty if the series was gone before its header could be read
	isUpload bool   // systemd-journal-remote, which counts for each series by itself
}

func (j *journal) learnWriters(found map[string]*journalSeries) {
	for key, series := range found {
		j.writers[key] = writer{machine: series.machine, isUpload: !series.sharesCount}
	}
}

func (j *journal) writerOf(series string) writer {
	if _, isKnown := j.writers[series]; !isKnown {
		j.writers[series] = writer{}
		found, _ := lookAtJournal(j.folders()) // the next look reports any trouble
		j.learnWriters(found)
	}
	return j.writers[series]
}

// counted returns c with the key of the count that its number is from in place of its boot.
func (j *journal) counted(c cursor) cursor {
	w := j.writerOf(c.series)
	if w.isUpload {
		c.boot = c.series
	} else {
		c.boot += w.machine
	}
	return c
}

// haveOneCount reports whether one journald wrote both records in one boot, or they are of one upload.
func (j *journal) haveOneCount(a, b cursor) bool { return j.counted(a).boot == j.counted(b).boot }

// mayBeUploadedCopies reports whether the series of two records may have records in common.
func (j *journal) mayBeUploadedCopies(a, b cursor) bool {
	return a.boot == b.boot && (j.writerOf(a.series).isUpload || j.writerOf(b.series).isUpload)
}

// A recordIdentity is what a record and its copies have in common. It is never spooled, because of its hash.
type recordIdentity struct {
	instant
	hash string
}

func (r *journalRecord) identity() recordIdentity {
	var hash string
	if texts := r.values["__CURSOR"]; len(texts) > 0 {
		hash = strings.Clone(cursorField(string(texts[0]), "x"))
	}
	return recordIdentity{r.cursor.instant, hash}
}

// repeatsLastRead reports whether r is an uploaded copy of a record of the cursor's instant, or the original
// of one. journalctl leaves a copy out only if it comes right after its original, and records that came in
// together need not.
func (j *journal) repeatsLastRead(r *journalRecord) bool {
	c := r.cursor
	series, wasRead := j.lastRead[r.identity()]
	return wasRead && series != c.series && (j.writerOf(series).isUpload || j.writerOf(c.series).isUpload)
}

// originals are the records that were read in other series, over a stretch of the cursor's boot.
type originals struct {
	from, through uint64 // monotonic times
	records       map[recordIdentity]bool
}

// hasOriginal reports whether r was read in another series. known is kept from one record of r's series to the next.
func (j *journal) hasOriginal(stop context.Context, r *journalRecord, known *originals) (bool, error) {
	c := r.cursor
	if !j.mayBeUploadedCopies(c, j.at) || c.monotonic > j.at.monotonic {
		return false, nil
	}
	if known.records == nil || c.monotonic < known.from || c.monotonic > known.through {
		*known = j.findOriginals(stop, c)
	}
	return known.records[r.identity()], stop.Err()
}

// findOriginals returns those from c's instant on. If journalctl fails, it returns fewer: it is better
// to repeat a record than to pass one over.
func (j *journal) findOriginals(stop context.Context, c cursor) originals {
	found := originals{from: c.monotonic, through: j.at.monotonic, records: map[recordIdentity]bool{}}
	var args []string
	for key, series := range j.atStart {
		if key == c.series || j.numbers[key] == 0 {
			continue
		}
		for _, file := range series.files {
			args = append(args, "--file="+file)
		}
	}
	if len(args) == 0 {
		return found
	}
	seek := fmt.Sprintf("--cursor=b=%s;m=%x;t=%x", cursorField(c.text, "b"), c.monotonic, c.realtime)
	program, err := startJournalctl(stop, j.out, nil, append(args, seek))
	if err != nil {
		return found
	}
	program.each(func(r *journalRecord) error {
		other := r.cursor
		if other.boot != c.boot {
			return nil
		}
		if other.monotonic > found.through {
			return errNotLate
		}
		if other.number <= j.numbers[other.series] {
			found.records[r.identity()] = true
		}
		if len(found.records) >= mostOriginals {
			found.through = max(other.monotonic, found.from)
		}
		return nil
	})
	return found
}
