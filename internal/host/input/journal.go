package input

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/bits"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// journal takes each of journald's records, in JSON, as an entry.
//
// One journalctl follows all files from a cursor. It is not trusted to find everything: it
// misses folders that are made later, records that are dated before its cursor, and now and
// then some in a rotation. So the position has the last number read of each series of files,
// and their headers say how far each really goes. Wherever the two stay apart, or the numbers
// skip, the reading begins again. What is still missing after that is sealed as a note (R25).
type journal struct {
	dir string // empty for this machine's journal
	out *sink

	journalPosition
	encoded []byte

	atStart     map[string]*journalSeries // what the files had before this journalctl was started
	writers     map[string]writer         // by series, also of those that are gone
	lastRead    map[recordIdentity]string // the series of the records that were read at the cursor's instant
	arrears     map[string]arrear         // by series
	isTroubled  bool                      // the last look at the files has failed
	doubted     cursor                    // the way to it has had a second reading
	isBehind    bool                      // it counts among the signs of a delay
	unprintable cursor                    // the last record that journalctl has failed over
	unmoved     cursor                    // the end of a series in memory whose removal was awaited in vain
	gone        cursor                    // the last record read, if it was not found by its number
	isAstray    bool                      // see goesAstray
	strayedFrom cursor
}

// An arrear is a series whose files do not end where the reading of it stands.
type arrear struct {
	read    uint64 // the last number that was read
	goal    uint64 // the last one in its files, at an earlier look
	mayMove bool   // journald may copy it to another series, and remove it
	looks   uint   // at which journalctl should have moved on since then
}

var (
	errReadAgain  = errors.New("journalctl may have passed over some records")
	errNotLate    = errors.New("the rest comes after the cursor")
	errUnmoved    = errors.New("the records in memory stay there beside their copies")
	errJournalctl = errors.New("journalctl has failed")
)

const errUnprintable = refusal("journalctl cannot print a record, which is huge or damaged")

func newJournal(dir string) (adapter, string, error) {
	if _, err := exec.LookPath("journalctl"); err != nil {
		return nil, "", err
	}
	if dir == "" {
		return &journal{}, "of this machine", nil
	}
	dir, err := filepath.Abs(dir)
	return &journal{dir: dir}, dir, err
}

func (j *journal) source() string {
	if j.dir == "" {
		return "journal"
	}
	return "journal:" + j.dir
}

func (j *journal) folders() []string {
	if j.dir == "" {
		return machineJournal
	}
	return []string{j.dir}
}

func (j *journal) run(stop context.Context, out *sink) error {
	j.out = out
	j.writers = map[string]writer{}
	j.lastRead = map[recordIdentity]string{}
	j.resume(stop)
	for {
		err := j.readLateRecords(stop)
		if err == nil {
			err = j.follow(stop)
		}
		if err == errUnmoved {
			err = j.readUnmoved(stop)
		}
		switch {
		case stop.Err() != nil:
			if j.isTroubled {
				out.input.Report(emitter.SourceUnreadable, 0)
			}
			return nil
		case errors.Is(err, errJournalctl):
			out.log.Warn("journalctl has ended, and will be started again", "error", err)
			out.input.Report(emitter.SourceUnreadable, 0)
			pause(stop, 2*time.Second)
		case err != errReadAgain:
			return err
		}
	}
}

// resume takes up the position of the last run. If that has no numbers, nothing can tell
// late records from those that were read, and all up to its cursor is taken to be read.
func (j *journal) resume(stop context.Context) {
	var hadTooMany bool
	j.journalPosition, hadTooMany = decodeJournalPosition(j.out.host.Position(j.source()))
	if j.at.text == "" {
		return
	}
	// Earlier versions kept one count for a boot, whoever had written its records.
	if number, hasBareBoot := j.numbers[j.at.boot]; hasBareBoot && !j.writerOf(j.at.series).isUpload {
		delete(j.numbers, j.at.boot)
		j.numbers[j.counted(j.at).boot] = number
	}
	if len(j.numbers) > 0 {
		j.findReusedNumbers(stop)
		return
	}
	if hadTooMany {
		j.out.log.Warn("the journal has too many series of files for a position, so records that came late may stay unread")
		j.out.input.Report(emitter.SourceLost, 0)
	}
	for key, series := range j.lookAtFiles() {
		if series.firstTime <= j.at.realtime {
			j.numbers[key] = series.last
		}
	}
	j.numbers.pass(j.counted(j.at))
}

// lookAtFiles reads the headers. It seals a note if that fails twice running: a file that is
// just being made has none yet.
func (j *journal) lookAtFiles() map[string]*journalSeries {
	found, err := lookAtJournal(j.folders())
	if err != nil && j.isTroubled {
		j.out.input.Report(emitter.SourceUnreadable, 0)
	} else if err != nil {
		j.out.warn("cannot read all of the journal", "error", err)
	}
	j.isTroubled = err != nil
	j.learnWriters(found)
	if err == nil {
		j.numbers.forgetOld(found, j.counted(j.at))
	}
	return found
}

// checkProgress compares the files with what has been read. It returns errReadAgain when a
// series has stood still for two looks, then for four, and so on, since a large journal may
// take journalctl long to open.
func (j *journal) checkProgress(isQuiet bool) error {
	found := j.lookAtFiles()
	arrears := map[string]arrear{}
	var verdict error
	var isBehind bool
	for key, series := range found {
		read := j.numbers[key]
		if read == series.last {
			continue
		}
		a, isKnown := j.arrears[key]
		if isKnown && read < a.goal {
			isBehind = true
		} else {
			a.goal = series.last
		}
		isPassedOver := isQuiet || series.lastTime <= j.at.realtime
		if !isKnown || a.read != read {
			a.read = read
			a.looks = 0
		} else if isPassedOver {
			a.looks++
			if isTimeToRestart(a.looks) {
				verdict = errReadAgain
			}
		}
		a.mayMove = series.sharesCount
		arrears[key] = a
	}
	for key, a := range j.arrears {
		if found[key] == nil && !a.mayMove && j.numbers[key] < a.goal {
			j.out.warn("another machine's journal was removed before it was read")
			j.out.input.Report(emitter.SourceLost, a.goal-j.numbers[key])
		}
	}
	j.arrears = arrears
	j.setBehind(isBehind)
	j.out.signs.showLife()
	return verdict
}

func isTimeToRestart(looks uint) bool {
	return looks >= overdueLooks && (bits.OnesCount(looks) == 1 || looks%mostLooksToARestart == 0)
}

// setBehind marks the input as held back while it has not read what the files had at an earlier look.
func (j *journal) setBehind(isBehind bool) {
	if isBehind && !j.isBehind {
		j.out.signs.blocked.Add(1)
	} else if !isBehind && j.isBehind {
		j.out.signs.blocked.Add(-1)
	}
	j.isBehind = isBehind
}

// follow runs journalctl from the cursor. What it has read but not handed over is no loss,
// since the next run starts from there.
func (j *journal) follow(stop context.Context) error {
	// Without --merge, --follow keeps to the latest boot, even with --boot=all or a cursor.
	what := reading{files: []string{"--merge"}, from: j.at.text, follows: true}
	if j.dir != "" {
		what.files = append(what.files, "--directory="+j.dir)
	}
	from := resumption{at: j.at, isFound: j.at.text == ""}
	if j.atStart[j.at.series] == nil {
		from.copies = j.together
	}
	if j.at.text != "" && j.at == j.unprintable {
		what.from = j.at.justAfter()
		from.isFound = true
	}
	if j.at.text != "" && j.at == j.gone {
		what.from = j.at.dateAlone()
	}
	err := j.read(stop, what, func(r *journalRecord) error { return j.takeNext(stop, r, &from) })
	if err == io.EOF {
		return errJournalctl
	}
	return err
}

// A resumption is the search for the last record read, with which each journalctl begins.
type resumption struct {
	at      cursor
	isFound bool
	// copies is how many records of its instant were read under other numbers. When journald
	// moves its records from memory to the disk, they join another series.
	copies uint64
}

// takeNext deals with one record of the journalctl that follows.
func (j *journal) takeNext(stop context.Context, r *journalRecord, from *resumption) error {
	c := r.cursor
	if c.instant == from.at.instant {
		from.isFound = true
		if from.copies > 0 {
			from.copies--
			j.numbers[c.series] = max(j.numbers[c.series], c.number)
			return nil
		}
	}
	// A file that was put back uses its numbers again, but for later records.
	wasRead := c.number <= j.numbers[c.series] && c.realtime <= j.latest
	if wasRead {
		return nil
	}

	if j.isCopyOfUnmoved(c) {
		j.numbers[c.series] = max(j.numbers[c.series], c.number)
		return nil
	}
	if j.repeatsLastRead(r) {
		if c.number == j.numbers[c.series]+1 { // any before it are left to readLateRecords
			j.numbers[c.series] = c.number
		}
		return nil
	}
	if j.isBeingMovedToDisk(c) && j.at != j.unmoved {
		return j.awaitMove(stop)
	}
	if from.isFound && j.needsSecondReading(c) {
		j.doubted = c
		return errReadAgain
	}
	wasSetBack := min(c.realtime, j.at.realtime) < j.latest
	hasSkipped := !from.isFound || j.numbers.gapBefore(j.counted(c)) > 0
	if wasSetBack && hasSkipped && j.isOwn(c.series) && j.goesAstray() {
		return errReadAgain
	}
	// A power cut takes a file's end, and journald gives those numbers to the next boot's first
	// records. So the cursor's number may have led past some. Its date cannot, while dates rise.
	if !from.isFound && !wasSetBack && j.gone != j.at {
		j.gone = j.at
		return errReadAgain
	}
	missing := j.numbers.missingBefore(j.counted(c))
	if !from.isFound {
		from.isFound = true
		j.out.log.Warn("the last record read is no longer in the journal, so later ones may be gone unread too")
		j.out.input.Report(emitter.SourceLost, missing)
	} else if missing > 0 {
		j.reportMissing(missing)
	}
	j.out.signs.showLife() // a journalctl that is started again and again may never last until a look
	if c.instant != j.at.instant {
		clear(j.lastRead)
	}
	j.lastRead[r.identity()] = c.series
	j.moveTo(c)
	return j.handOver(stop, r)
}

// isBeingMovedToDisk reports whether c may be a copy of a record in memory. A journalctl that has
// seen both files orders the records of one instant by their hashes, and repeats or skips some.
func (j *journal) isBeingMovedToDisk(c cursor) bool {
	series := j.atStart[j.at.series]
	return series != nil && series.isInMemory && j.haveOneCount(c, j.at) && c.series != j.at.series
}

// awaitMove returns errReadAgain if the cursor's series is removed soon. If the move is slow, or
// has failed, it returns errUnmoved.
func (j *journal) awaitMove(stop context.Context) error {
	for began := time.Now(); time.Since(began) < longestMove; {
		found, _ := lookAtJournal(j.folders())
		if found[j.at.series] == nil || !pause(stop, lookEvery/20) {
			return errReadAgain
		}
	}
	return errUnmoved
}

// readUnmoved reads the cursor's series to its end by itself, so that no copy comes between its
// records. All that journald copies from it has then been read.
func (j *journal) readUnmoved(stop context.Context) error {
	j.atStart = j.lookAtFiles()
	key := j.at.series
	if series := j.atStart[key]; series != nil && series.last > j.numbers[key] {
		err := j.readLateRecordsOf(stop, key, series, true)
		if err != io.EOF && !errors.Is(err, errJournalctl) {
			return err
		}
	}
	j.unmoved = j.at
	return errReadAgain
}

// isCopyOfUnmoved reports whether c is a copy of one of the last records that readUnmoved has
// read. Earlier copies are before the cursor, and are known by that.
func (j *journal) isCopyOfUnmoved(c cursor) bool {
	return j.at == j.unmoved && j.isBeingMovedToDisk(c) && c.instant == j.at.instant
}

// needsSecondReading reports whether journalctl may have passed over records on its way to c.
// A gap is believed only from one that found c there at its start, and met no rotation. A new
// series may be all that shows that the old one was wiped before it was read to its end.
func (j *journal) needsSecondReading(c cursor) bool {
	series := j.atStart[c.series]
	cameSinceStart := c != j.doubted && (series == nil || c.number > series.last)
	if j.numbers.gapBefore(j.counted(c)) == 0 {
		return cameSinceStart && j.numbers[c.series] == 0
	}
	if c != j.doubted && c.series != j.at.series && j.mayBeUploadedCopies(c, j.at) {
		return true // journalctl prints only one of two equal records, and the gap may be the others
	}
	now, _ := lookAtJournal(j.folders())
	hasSameFiles := maps.EqualFunc(now, j.atStart, func(a, b *journalSeries) bool { return slices.Equal(a.files, b.files) })
	return cameSinceStart || !hasSameFiles
}

func (j *journal) reportMissing(count uint64) {
	j.out.warn("records are missing from the journal", "count", count)
	j.out.input.Report(emitter.SourceDropped, count)
}

// readLateRecords reads what following from the cursor would pass over: the records of another
// machine whose upload is behind, or of a boot whose clock is.
func (j *journal) readLateRecords(stop context.Context) error {
	j.atStart = j.lookAtFiles()
	oldestFirst := slices.SortedFunc(maps.Keys(j.atStart), func(a, b string) int {
		return cmp.Compare(j.atStart[a].firstTime, j.atStart[b].firstTime)
	})
	for _, key := range oldestFirst {
		series, a := j.atStart[key], j.arrears[key]
		isOverdue := a.looks >= overdueLooks && a.read == j.numbers[key]
		if series.last < j.numbers[key] && isOverdue {
			j.goBack(key, series, series.last)
		}
		mayBeLate := j.at.text != "" && series.firstTime <= j.at.realtime
		if series.last <= j.numbers[key] || !mayBeLate && !isOverdue && !j.isAstray {
			continue
		}
		if isOverdue && j.latest > j.at.realtime && series.sharesCount && j.goesAstray() {
			return errReadAgain
		}
		toTheEnd := j.isAstray && series.sharesCount || isOverdue && j.latest > j.at.realtime
		err := j.readLateRecordsOf(stop, key, series, toTheEnd)
		hasEnded := err == io.EOF || errors.Is(err, errJournalctl) // one bad file must not stop the others
		if !hasEnded && err != errNotLate || stop.Err() != nil {
			return err
		}
		if hasEnded && isOverdue && j.numbers[key] < a.goal {
			j.reportMissing(0) // the header counts them, and journalctl cannot find them
			j.numbers[key] = a.goal
			j.keepPosition()
		}
	}
	j.isAstray = false
	return nil
}

// goesAstray has each of this machine's series read to its end, unless that was tried from this cursor.
//
// journalctl orders the records of two boots by their dates. Once the clock was set back there is
// no such order, and it passes over some or all of what is new. Only a series by itself is safe.
// Read like that, the numbers cannot show that nothing is missing, so a note is sealed first.
func (j *journal) goesAstray() bool {
	if j.isAstray || j.strayedFrom == j.at {
		return false
	}
	j.isAstray = true
	j.strayedFrom = j.at
	j.out.log.Warn("the journal's dates are out of order, so its files are read one series after another")
	j.out.input.Report(emitter.SourceDropped, 0)
	return true
}

// isOwn reports whether a series is this machine's.
func (j *journal) isOwn(key string) bool { return j.atStart[key] != nil && j.atStart[key].sharesCount }

// goBack is for a series that has lost the records after lastKept. Their numbers may be used
// again, so the cursor can go only by its time.
func (j *journal) goBack(key string, series *journalSeries, lastKept uint64) {
	j.out.log.Warn("a journal file has lost records that were read, so later ones may be gone unread too", "file", series.files[0])
	j.out.input.Report(emitter.SourceLost, 0)
	j.numbers[key] = lastKept
	if j.at.series == key {
		j.at = parseCursor(withoutField(withoutField(j.at.text, "s"), "i"))
	}
	j.keepPosition()
}

// readLateRecordsOf returns errNotLate if it has come to the cursor, and io.EOF if the series ends before that.
// With toTheEnd it goes on, and takes the cursor along.
func (j *journal) readLateRecordsOf(stop context.Context, key string, series *journalSeries, toTheEnd bool) error {
	read := j.numbers[key]
	what := reading{from: fmt.Sprintf("s=%s;i=%x", series.id, read+1)}
	for _, file := range series.files {
		what.files = append(what.files, "--file="+file)
	}
	// Numbers that are shared with other series do not show what is missing from this one.
	mayLackStart := series.sharesCount && read > 0 && series.first > read+1
	var originals originals
	return j.read(stop, what, func(r *journalRecord) error {
		c := r.cursor
		if c.series != key || c.number <= j.numbers[key] {
			return nil
		}
		hasOriginal, err := j.hasOriginal(stop, r, &originals)
		if err != nil {
			return err
		}
		isLate := c.isBefore(j.at.instant)
		isOfAnotherContainer := c.boot == j.at.boot && !j.haveOneCount(c, j.at)
		switch {
		case hasOriginal, j.isCopyOfUnmoved(c):
			j.numbers[key] = c.number
			return nil
		case isLate && c.boot == j.at.boot && j.mayBeFlushed(c, series):
			j.numbers[key] = c.number // one boot's records come in order, so this is one
			return nil
		case !isLate && !toTheEnd:
			return errNotLate
		case !isLate:
			j.moveTo(c)
		case series.sharesCount && j.isOwn(j.at.series) && !isOfAnotherContainer && j.goesAstray():
			return errReadAgain
		}
		missing := j.numbers.missingBefore(j.counted(c))
		if mayLackStart {
			mayLackStart = false
			j.out.input.Report(emitter.SourceLost, 0)
		} else if missing > 0 && !series.sharesCount {
			j.reportMissing(missing)
		}
		return j.handOver(stop, r)
	})
}

// mayBeFlushed reports whether c, of the given series, may repeat what was read of the cursor's boot.
// The system's files on the disk can, if the cursor is in a journal that the same journald had in
// memory. If the cursor's series is gone and was not copied, a note says that it is lost.
func (j *journal) mayBeFlushed(c cursor, series *journalSeries) bool {
	if !series.sharesCount || series.isUsers {
		return false
	}
	from := j.atStart[j.at.series]
	return from == nil || from.isInMemory && j.haveOneCount(c, j.at)
}

// A reading says what one journalctl is to print.
type reading struct {
	files   []string // the arguments that choose them
	from    string   // a cursor, or empty for the oldest record
	follows bool
}

// read runs journalctl once, and returns io.EOF if it has printed all that there is.
// A record that it fails over goes to take as refused, so that the next run begins after it.
func (j *journal) read(stop context.Context, what reading, take func(*journalRecord) error) error {
	// Not --after-cursor: if that record is gone, it skips the oldest one left.
	seek := "--cursor=" + cmp.Or(what.from, "t=1")
	args := slices.Clone(what.files)
	if what.from != "" {
		args = append(args, seek)
	}
	var look func(isQuiet bool) error
	if what.follows {
		args = append(args, "--follow", "--no-tail")
		look = j.checkProgress
	}
	program, err := startJournalctl(stop, j.out, look, args)
	if err != nil {
		return fmt.Errorf("%w: %w", errJournalctl, err)
	}
	var last cursor
	err = program.each(func(r *journalRecord) error {
		last = r.cursor
		return take(r)
	})
	if !errors.Is(err, errJournalctl) {
		return err
	}

	if last.text != "" {
		seek = "--after-cursor=" + last.text
	}
	culprit, isFound := findUnprintable(stop, j.out, what.files, seek)
	if !isFound {
		return err
	}
	if err := take(&journalRecord{cursor: culprit, refusal: errUnprintable}); err != nil {
		return err
	}
	if culprit == j.unprintable {
		return err // stepping over it has not helped
	}
	j.unprintable = culprit
	return errReadAgain
}

// handOver seals a record, or its refusal, with the position, which has been moved past it.
func (j *journal) handOver(stop context.Context, r *journalRecord) error {
	j.latest = max(j.latest, r.cursor.realtime)
	j.noteRepeatedUpload(r)
	var entry []byte
	if r.refusal == nil {
		entry = r.json()
		defer clear(entry)
	}
	if r.refusal != nil || len(entry) > chain.MaxEntry {
		j.out.refuse(1, cmp.Or[error](r.refusal, errTooLarge))
		j.keepPosition()
		return nil
	}
	j.encoded = j.encode(j.encoded[:0])
	if err := j.out.putAt(stop, entry, j.source(), j.encoded); err != nil {
		return err
	}
	if j.out.rule.matches(r.priority()) {
		j.out.host.Flush()
	}
	return nil
}

// keepPosition is for a move without an entry. If the disk has no room for it, a later start
// only says the same again.
func (j *journal) keepPosition() {
	j.out.host.SetPosition(j.source(), j.encode(nil))
}
