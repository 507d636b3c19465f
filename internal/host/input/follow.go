package input

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/host/batching"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// A follower keeps these rules (R25):
//
//   - A file is opened as soon as it is seen with the log's name. From then on it has a
//     position of its own, and is read whatever is done to its name, since a daemon writes
//     to the file that it has open.
//   - Files are read in the order in which they had the name.
//   - Whenever the follower sees that a file was cut, or has gone, it seals a note of what it saw before
//     it moves a position. So a crash in between repeats the note, and does not lose it.
//   - A start seals a note unless it can show that it has missed nothing (see continuity.go).
//   - It does not guess what it may have missed between two looks. Each late look is sealed as a gap (R38).
//
// This file has its main loop. rotation.go and moved.go find its files, succession.go decides which
// it opens, and owners.go keeps it from those of other followers. read.go and padding.go read them, copies.go,
// unseen.go and recheck.go deal with truncation, left.go closes them, closed.go and nameless.go watch them after that, and kept.go, resume.go and blocks.go are for a start.
// renamed.go, order.go and surveys.go are for a log whose files are with several followers.

const (
	// followInterval is how often the log's name is looked at.
	followInterval = 50 * time.Millisecond
	// rotationQuiet is how long a file has to stand still to count as finished, and how
	// long half a line in a rotated file may keep the next one waiting.
	rotationQuiet = time.Second
	// lastReadTime bounds the reading of rotated files at a stop.
	lastReadTime = stallTime / 2
	// fileTimeLag is how far the time that a file is given can be behind the clock.
	fileTimeLag = 20 * time.Millisecond
	// changeNotedEvery is how often a file that keeps changing without growth gets a note.
	changeNotedEvery = 10 * time.Second
)

// following is what all of an emitter's followers have in common.
type following struct {
	given    *givenPaths
	private  []string // folders whose files are never opened
	owners   *owners
	folders  *folders
	names    *names
	surveys  *surveys
	visits   *visits
	written  *writtenFiles
	logCount atomic.Int32 // the members whose names are there
}

// A follower takes each line of a file as an entry, through rotations.
type follower struct {
	logName
	private  []string
	owners   *owners
	names    *names
	surveys  *surveys
	visits   *visits
	written  *writtenFiles
	logCount *atomic.Int32
	maxFiles int
	isMember bool // of a pattern
	out      *sink

	lastRound lastRound

	firstSight          *firstSight // its own or its pattern's; nil if no earlier run has followed it
	patternKnowsFolders bool        // from before the stop, and so answers for any file that has come and gone in those

	// files are in the order of their turns. The last is the head: the latest to have had the name.
	files   []*logFile
	taken   []inodeOnDevice // from the owners
	vacated []string        // slots that are still to be emptied
	folder  folder

	lastPassedOn version // to the follower of its new name

	target            target
	hasLinks          bool            // anywhere on its path
	links, savedLinks int64           // its sumOfLinks at the last look, and in the spool; zero if that is not known
	missedByStart     map[fileID]bool // the files of the last run that its search has not found
	foundByStart      []string        // the paths of moved files, until they are open

	nameIsOthers  bool      // at the last listing, another follower had the file with the name
	othersFiles   []version // that were left out of it
	othersRank    rank
	othersBorn    int64
	othersSize    int64
	nameWasOthers bool // at the last look
	isNameless    bool // at the last look the name was another's, or a member's name was free

	hasLog    atomic.Bool // a file had the name at the last listing
	isSurplus atomic.Bool // its pattern has too many members whose logs are gone
	isStalled atomic.Bool // it has sealed that it cannot read, so no other waits for it

	watch       visitWatch
	endedVisits []*visit // that have yet to be accounted for
	lostNotes   int      // so that one loss gets one note
	cutNotes    int

	looker     *batching.Looker
	lastGlance glance
	closed     []*closedFile // that were removed, and that another program still has open

	writeWatch writeWatch

	writtenUnreadAt time.Time // see watchClosedFiles
	leftReadAt      time.Time
	recheckedAt     time.Time
	troubledSince   time.Time
	isNoFile        bool // the name led to a device, a pipe or a folder at the last look
	complaint       string
}

// A logFile is one that a follower has open.
type logFile struct {
	file *os.File // nil in a head that a start has not found
	fileFacts
	device   uint64 // see onDevice
	at       place
	slot     string
	slotSum  uint32         // see bookmarkID
	resumed  *batching.Move // has the bookmark of what a start has found, until that is sealed
	saved    position       // what the slot has
	isStored bool           // the slot has been written to
	isSynced bool           // the follower is stopping, and all that it has read is on the disk

	blockAtStop uint64 // see position.firstBlock

	isDue        bool      // it has yet to be read up to size in this round
	dueAt        time.Time // just before its size was taken
	readAsOf     time.Time // all that it had then has had its turn
	size         int64     // at the start of its last round
	longest      int64     // the greatest size at which its present text has been seen
	searched     int64     // there is no newline from at.offset up to here
	waitingSince time.Time // when its half line began to keep a later file waiting
	isMissed     bool      // a note says that it is no longer in the folder
	openedAt     int64     // zero if an earlier run has opened it
	hasVisit     bool      // it has accounted for one
	blindUntil   int64     // up to this time of the file, it may have been emptied without its text showing that
	seen         stamp
	padding      padding
	paddedSize   int64 // outlasts the padding by one look, which sees the time of the write that has used it up
	check        recheck
	lag          lag
	arrival      arrival
	leftFile

	changeNotedAt time.Time     // see noteChangeWithoutGrowth
	splitNotedAt  place         // see noteRestOfLine
	earlier       *earlierFiles // see awaitEarlierFiles
}

func newFollowing(c *Config) *following {
	all := &following{given: new(givenPaths), private: c.Private, owners: newOwners(len(c.Follow)), folders: new(folders), names: newNames(), surveys: new(surveys)}
	for _, path := range c.Follow {
		path, _ := filepath.Abs(path) // open reports a failure
		all.given.add(path)
	}
	keptFiles() // so that they are let go, even if their logs are no longer followed
	if len(c.Follow) > 0 {
		all.visits = newVisits(all.given)
		all.written = newWrittenFiles()
	}
	return all
}

// open does not look at the file. Whoever can write in its folder could otherwise
// keep the emitter from starting, with all its other inputs.
func (all *following) open(path string) (adapter, string, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, "", err
	}
	if !glob(path).isPattern() {
		f := all.newFollower(path, max(minOpenFiles, min(maxOpenFiles, maxOpenFilesOfAll/len(all.given.files))))
		f.firstSight = new(firstSight)
		return f, path, nil
	}
	if err := glob(path).check(); err != nil {
		return nil, "", err
	}
	return &pattern{following: all, glob: glob(path)}, path, nil
}

func (all *following) newFollower(path string, maxFiles int) *follower {
	name := logName{path: path, given: all.given, folders: all.folders}
	return &follower{
		logName: name, private: all.private, maxFiles: maxFiles,
		owners: all.owners, names: all.names, surveys: all.surveys, visits: all.visits, written: all.written, logCount: &all.logCount,
	}
}

// name is that of the input, which entries and notes have.
func (f *follower) name() string { return "follow " + f.path }

func (f *follower) source() string { return "file:" + f.path }

// head returns the latest file to have had the log's name, or nil if none ever had.
func (f *follower) head() *logFile {
	if len(f.files) == 0 {
		return nil
	}
	return f.files[len(f.files)-1]
}

func (f *follower) run(stop context.Context, out *sink) error {
	f.out = out
	f.looker = (*batching.Host)(out.host).LookerSinceStart(followInterval)
	slots := storedSlots(out.host, func(path string) bool { return path == f.path })
	stored, err := f.decodeSlots(slots[f.path])
	if err != nil {
		return err
	}
	f.owners.seek(f, stored)
	f.reserve(stored)
	f.owners.awaitOthers(stop)
	return f.follow(stop, stored)
}

// follow goes on from the positions of the last run.
func (f *follower) follow(stop context.Context, stored []storedFile) error {
	defer f.looker.End()
	f.loadLinks()
	for {
		trouble := f.resume(stop, stored)
		f.setResumeTrouble(trouble)
		if trouble != errRotating { // until then, a pattern must not take a file that has just moved on for a new log
			f.owners.endSearch(f, stored)
		}
		if trouble == nil {
			break
		}
		running := pause(stop, followInterval)
		f.reportTrouble(trouble, running)
		if !running {
			return nil
		}
		f.searchFor(stored)
	}
	f.foundByStart = nil
	defer f.finish()
	f.beginRound(time.Now()) // or the copies that this start has found would be due before the earlier files
	for {
		trouble, failed := f.step(stop)
		if failed != nil {
			return failed
		}
		f.out.signs.showLife()
		running := stop.Err() == nil
		f.reportTrouble(trouble, running)
		if !running {
			return nil
		}
	}
}

// step looks for new files, and then reads for followInterval. So the name is watched
// also while there is a backlog, or while the emitter has no room.
func (f *follower) step(stop context.Context) (trouble, failed error) {
	interval, cancel := context.WithTimeout(stop, followInterval)
	defer cancel()
	now, before := time.Now(), f.glance()
	f.looker.SetInterval(followInterval)
	f.passOnRenamedFiles(before)
	f.adoptRenamedFiles()
	f.beginLastRound(now)
	lookTrouble := f.lookAndAccount(now)
	lookTrouble = cmp.Or(f.watchClosedFiles(), lookTrouble)
	if f.writeWatch.isDue() {
		f.noteNamelessWrites()
	}
	f.closeSpentFiles(now)
	if lookTrouble == nil && f.retireIfDone() {
		return nil, errRetired
	}
	if !f.isInARound() {
		f.beginRound(now)
	}
	f.passOnRenamedFiles(before) // the round may have found that a left one has grown
	f.watchWaitingFiles()
	handedOver := f.linesRead()
	readTrouble, failed := f.readRound(interval)
	f.endLastRound(lookTrouble)
	f.recheckFiles(time.Now())
	for _, l := range f.files {
		l.lag.update(&f.out.signs, l.searched, l.size, time.Now())
	}
	f.owners.keepOnly(f, f.files)
	if f.linesRead() == handedOver {
		<-interval.Done()
		if cmp.Or(readTrouble, lookTrouble, failed) == nil && f.hasReadAllOf(before) {
			f.awaitChange(stop, before, now.Add(lookEvery))
		}
	}
	return cmp.Or(readTrouble, lookTrouble), failed
}

func (f *follower) linesRead() (lines int64) {
	for _, l := range f.files {
		lines += l.at.lines
	}
	return lines
}

// reportTrouble takes what keeps the follower from reading at present, or nil.
func (f *follower) reportTrouble(trouble error, running bool) {
	// What is logged to a device is lost. A window that ends in that time is open, and any other has one of these notes.
	wasNoFile := f.isNoFile
	f.isNoFile = errors.Is(trouble, errNotRegular)
	if wasNoFile != f.isNoFile || f.isNoFile && !running {
		f.note(emitter.SourceLost, chain.NoCause, "the log's name has led to no regular file, so what was logged there is lost")
	}
	if trouble == nil || trouble == errStopped {
		f.troubledSince, f.complaint = time.Time{}, ""
		f.isStalled.Store(false)
		return
	}
	if f.troubledSince.IsZero() {
		f.troubledSince = time.Now()
	}
	// Files are missing, or change their names, for a moment in every rotation.
	// An intruder can keep that up for ever.
	lasts := time.Since(f.troubledSince) >= rotationQuiet
	f.isStalled.Store(lasts && trouble != errBufferFull)
	isWorthSaying := lasts || trouble != errRotating
	if lasts || !running && isWorthSaying || errors.Is(trouble, errNotRegular) {
		f.out.input.Report(emitter.SourceUnreadable, 0)
	}
	if isWorthSaying && trouble.Error() != f.complaint {
		f.complaint = trouble.Error()
		f.out.log.Warn("waiting until the file can be read", "error", trouble)
	}
}

// note seals what was seen of a file that is cut or lost.
func (f *follower) note(trouble emitter.Trouble, seen chain.Cause, why string) {
	if trouble == emitter.SourceLost {
		f.lostNotes++
	} else {
		f.cutNotes++
	}
	f.out.warn(why)
	f.out.reportSeen(trouble, seen)
}

// finish is for a stop, after its catchUp. It first reads what was added to the left files since their last
// round: one that is removed before the next start cannot be opened again.
func (f *follower) finish() {
	ctx, cancel := context.WithTimeout(f.out.abort, lastReadTime)
	defer cancel()
	for _, l := range f.files {
		l.renewBirth()
		l.isDue = false
		if l.isLeft {
			f.makeDue(l, time.Now())
		}
	}
	f.readRound(ctx)
	for _, l := range slices.Clone(f.files) {
		f.noteOwedChange(l)
		if !f.keepForNextStart(l) && l.isLeft && !l.removedAt.IsZero() {
			f.giveUp(l) // the next start could not tell whether it still had a writer
		}
	}
	f.forgetClosedFiles()
	f.writeWatch.end(f.written, f.out)
	f.syncFiles()
	f.savePositions(true) // if the disk has no room for them, those of the last entries will do
	for _, l := range f.files {
		l.file.Close()
		l.lag.end(&f.out.signs)
	}
}
