package journald

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/seal"
)

// A Stream takes what a Reader finds. Its methods wait for room. A crash keeps what they
// were given up to some call, and that call wholly or not at all.
type Stream interface {
	// Append seals an entry, and keeps a position under a key.
	Append(ctx context.Context, entry Entry, key string, position []byte) error
	// Refuse seals that one record cannot be an entry, and keeps a position.
	Refuse(ctx context.Context, why error, key string, position []byte) error
	// SetPosition keeps one without an entry. An empty position forgets the key.
	SetPosition(ctx context.Context, key string, position []byte) error
	// Note seals that records are missing or repeated, and how many if that is known.
	Note(trouble chain.SourceTrouble, count uint64, why string)
	// NoteLoss seals SourceLost, with what was seen.
	NoteLoss(seen chain.Cause, why string)
}

// An Entry is one record.
type Entry struct {
	JSON               []byte // which is wiped after the call
	Facility, Severity int    // syslog's, or -1
	User               int    // who has logged it, as the kernel told journald, or -1
}

// The keys of a journal's positions.
const (
	earlierKey    = "" // see earlier.go
	begunKey      = "begun"
	seriesPrefix  = "series "
	machinePrefix = "machine "
)

// A Reader hands the records of one journal to a Stream. After a call has failed it is of no further use.
type Reader struct {
	stream Stream
	shelf  shelf

	series     []*series // in the order of their keys
	inMemory   []*series // those of them that are or were in memory
	byIdentity map[seriesName]*series
	spareKeys  []string // of second positions of one series, which are to be forgotten
	writers    map[string]*writer
	dates      map[string]uint64 // of the last record of each machine that uploads
	earlier    *earlierPosition
	hasBegun   bool // all that the first start found has a position
	hasUploads bool
	hasClosed  bool // a file since the files were last sorted into series

	fields         fields
	json, position []byte
}

// NewReader takes the positions that a Stream has kept, by their keys. It does not look at the folders yet.
func NewReader(folders Folders, positions map[string][]byte, stream Stream) (*Reader, error) {
	r := &Reader{stream: stream, byIdentity: map[seriesName]*series{}, writers: map[string]*writer{}, dates: map[string]uint64{}}
	r.shelf.Folders, r.shelf.files = folders, map[inode]*file{}
	for _, key := range slices.Sorted(maps.Keys(positions)) {
		encoded := positions[key]
		name, isOfSeries := parseSeriesKey(key)
		switch {
		case isOfSeries:
			p, err := decodePosition(encoded)
			if err != nil {
				return nil, err
			}
			r.resume(name, p)
		case strings.HasPrefix(key, machinePrefix):
			r.dates[key] = codec.NewReader(encoded).U64()
		case key == begunKey:
			r.hasBegun = true
		case key == earlierKey:
			r.earlier = decodeEarlierPosition(encoded)
		}
	}
	for _, w := range r.writers {
		w.recallCounts()
	}
	return r, nil
}

func (r *Reader) addSeries(name seriesName) *series {
	s := &series{seriesName: name, key: name.key()}
	writerKey := cmp.Or(name.journald, s.key)
	if r.writers[writerKey] == nil {
		r.writers[writerKey] = &writer{counts: map[id]uint64{}}
	}
	s.writer = r.writers[writerKey]
	s.writer.series = append(s.writer.series, s)
	i, _ := slices.BinarySearchFunc(r.series, s, func(a, b *series) int { return strings.Compare(a.key, b.key) })
	r.series = slices.Insert(r.series, i, s)
	r.byIdentity[name.identity()] = s
	if name.isInMemory {
		r.inMemory = append(r.inMemory, s)
	}
	r.hasUploads = r.hasUploads || name.isUpload()
	return s
}

// Close closes the journal's files.
func (r *Reader) Close() { r.shelf.closeIf(func(*file) bool { return true }) }

// A Round says how one call of Read went.
type Round struct {
	IsBehind bool  // its time ended before all was read that the journal had at its start
	Trouble  error // why some records may be out of reach at present
}

// Read hands over the records that the journal has now, or as many of them as it can in a given time.
//
// The files cannot all be looked at in one moment. So it looks twice, and reads as far as the first
// look went. The second has then seen all that journald wrote before any of those records, in
// whichever file: the numbers that are missing are truly missing, and an original comes before its copy.
func (r *Reader) Read(ctx context.Context, limit time.Duration) (round Round, err error) {
	defer r.wipe()
	round.Trouble = r.look()
	if round.Trouble != errRotating && slices.ContainsFunc(r.series, func(s *series) bool { return s.hasNext }) {
		round.Trouble = r.look()
	}
	if round.Trouble == errRotating {
		return round, nil
	}
	if err := r.begin(ctx); err != nil {
		return round, err
	}
	r.noteGoneSeries(false)
	for _, s := range r.series {
		r.noteGoneBacklog(s)
	}
	round.IsBehind, err = r.readDue(ctx, time.Now().Add(limit))
	if err != nil {
		return round, err
	}
	for _, s := range r.series {
		round.Trouble = cmp.Or(round.Trouble, s.failure())
		r.endRoundOf(s)
	}
	if !round.IsBehind {
		r.noteGoneSeries(true)
	}
	if err := r.savePositions(ctx); err != nil {
		return round, err
	}
	r.closeSpentFiles()
	if round.Trouble != nil {
		return round, nil
	}
	return round, r.forgetOldSeries(ctx)
}

func (r *Reader) wipe() {
	r.shelf.cache.wipe()
	r.fields = fields{}
	r.json = nil
}

// look reads the headers, and has each series whose files have changed find its place in them.
func (r *Reader) look() error {
	var failed []*series
	for _, s := range r.series {
		if s.failure() != nil {
			failed = append(failed, s)
		}
	}
	trouble := r.shelf.look()
	if trouble == errRotating {
		for _, s := range failed {
			s.files[0].hasChanged = true
		}
		return trouble
	}
	for _, s := range slices.Concat(failed, r.sortFiles()) {
		r.findPlace(s)
	}
	return trouble
}

// begin is for the first start.
func (r *Reader) begin(ctx context.Context) error {
	if r.hasBegun {
		return nil
	}
	r.convertCursor()
	for _, s := range r.series {
		isNewToUs := r.earlier == nil || strings.Contains(s.journald, ".") // that release read no namespace
		if newest, _, isFound := s.lastSuch(anyRecord, anyRecord); isFound && isNewToUs && !s.isSaved {
			s.backlogThrough = newest.number
			s.backlogLeft = s.countBacklog()
		}
	}
	if err := r.savePositions(ctx); err != nil {
		return err
	}
	r.hasBegun = true
	return r.stream.SetPosition(ctx, begunKey, []byte{1})
}

// take deals with the next record of s.
func (r *Reader) take(ctx context.Context, s *series) error {
	if s.isBegunAnew { // any copies of what it had before have come by now
		r.noteGoneUnlessSeamless(s)
	}
	r.noteDamage(s)
	r.noteEndsOfBoots(s)
	r.closeFlushedUnread(s)
	if memory, isLast := r.flushedFrom(s); memory != nil {
		if isLast && !memory.isClosed {
			memory.isClosed, memory.isSaved = true, false
		}
		r.passNext(s)
		return nil
	}
	if r.isUploadedCopy(s) {
		r.noteGap(s)
		r.passNext(s)
		return nil
	}

	next := s.next
	var entry Entry
	var machine uint64
	var namesMachine, isReadable, isJournaldsOwn bool
	var refusal error
	// The runtime keeps track of all that is allocated in here, which is costly. So an ordinary record allocates nothing.
	seal.Erasing(func() {
		defer r.fields.wipe()
		refusal = r.fields.load(next)
		if refusal != nil {
			return
		}
		r.json, isReadable = r.fields.appendEntry(r.json[:0], next)
		entry = Entry{JSON: r.json, Facility: r.fields.number("SYSLOG_FACILITY"), Severity: r.fields.number("PRIORITY"), User: -1}
		isJournaldsOwn = string(r.fields.first("_TRANSPORT")) == fromJournald
		if s.isUpload() {
			machine, namesMachine = r.fields.machine(next)
		} else {
			entry.User = r.fields.number("_UID")
		}
	})
	defer clear(entry.JSON)
	if s.failure() != nil {
		return nil // the next round tries again
	}
	isLoaded := refusal == nil
	if len(entry.JSON) > chain.MaxEntry {
		refusal = errTooLarge
	}

	if refusal == nil && !isReadable {
		r.stream.Note(chain.SourceDropped, 0, "a record has no room for a readable copy of its text, so a search does not find that")
	}
	r.noteGap(s)
	if isJournaldsOwn {
		r.noteUnseenFlush(s)
	}
	// What has changed in other series must be kept first, since a start would not come here again.
	if err := r.saveOthers(ctx, s); err != nil {
		return err
	}
	if isLoaded && s.isUpload() {
		if err := r.noteUpload(ctx, s, machineKey(machine), namesMachine); err != nil {
			return err
		}
	}
	r.passNext(s)
	r.position, s.isSaved = s.position.append(r.position[:0]), true
	if refusal != nil {
		return r.stream.Refuse(ctx, refusal, s.key, r.position)
	}
	return r.stream.Append(ctx, entry, s.key, r.position)
}

// passNext moves s past its next record.
func (r *Reader) passNext(s *series) {
	if s.isBegunAnew {
		s.stretches, s.backlogLeft, s.isBegunAnew = nil, 0, false
	}
	s.keepSkip()
	s.backlogLeft -= min(s.backlogLeft, s.damaged+1)
	count := r.countAfter(s)
	s.writer.counts[s.next.boot] = count
	s.pass(s.next, count)
	s.isSaved = false
	s.moveTo(place{s.nextAt.file, s.nextAt.record + 1})
}

func (r *Reader) endRoundOf(s *series) {
	if s.hasNext {
		return
	}
	r.noteDamage(s)
	// Earlier releases closed an upload that was in use, if it had an @ in its name.
	isInUse := func(f *file) bool { return !f.isGone && !f.isFinished() && !s.isBackup(f) }
	if s.isClosed && s.isUpload() && slices.ContainsFunc(s.files, isInUse) {
		s.isClosed, s.isSaved = false, false
	}
	r.noteRemovalInUse(s)
	// What was in memory is closed only by its copy: a flush leaves out the files that were removed before it.
	if !s.isClosed && !s.isInMemory && s.isReadToItsEnd() {
		s.isClosed, s.isSaved = true, false
	}
}

// saveOthers keeps the positions of the series that are in memory, or have the same writer as s.
func (r *Reader) saveOthers(ctx context.Context, s *series) error {
	for _, others := range [...][]*series{r.inMemory, s.writer.series} {
		for _, other := range others {
			if other == s {
				continue
			}
			if err := r.save(ctx, other); err != nil {
				return err
			}
		}
	}
	return nil
}

// savePositions keeps those of series in memory first, since the others may have moved past what closed them.
func (r *Reader) savePositions(ctx context.Context) error {
	for _, wantsMemory := range []bool{true, false} {
		for _, s := range r.series {
			if s.isInMemory != wantsMemory {
				continue
			}
			if err := r.save(ctx, s); err != nil {
				return err
			}
		}
	}
	for _, key := range r.spareKeys {
		if err := r.stream.SetPosition(ctx, key, nil); err != nil {
			return err
		}
	}
	r.spareKeys = nil
	return nil
}

func (r *Reader) save(ctx context.Context, s *series) error {
	if s.isSaved {
		return nil
	}
	if s.isInMemory && s.hasNext && len(s.stretches) == 0 && s.firstUnread == (instant{}) {
		s.firstUnread = s.next.instant
	}
	s.isSaved = true
	return r.stream.SetPosition(ctx, s.key, s.position.append(nil))
}

// closeSpentFiles closes those that were removed and have nothing left to be read, so that their blocks are freed.
func (r *Reader) closeSpentFiles() {
	var unread []*file
	for _, s := range r.series {
		if s.hasNext && s.failure() == nil {
			unread = append(unread, s.files[s.nextAt.file:]...)
		}
	}
	hasClosed := r.shelf.closeIf(func(f *file) bool { return f.isGone && !slices.Contains(unread, f) })
	r.hasClosed = r.hasClosed || hasClosed
}

// forgetOldSeries keeps the positions of only the newest that have no file.
func (r *Reader) forgetOldSeries(ctx context.Context) error {
	gone := slices.DeleteFunc(slices.Clone(r.series), func(s *series) bool { return len(s.files) > 0 || !s.isClosed })
	slices.SortFunc(gone, func(a, b *series) int { return cmp.Compare(b.last().date, a.last().date) })
	for _, s := range gone[min(len(gone), mostGoneSeries):] {
		if err := r.stream.SetPosition(ctx, s.key, nil); err != nil {
			return err
		}
		isIt := func(other *series) bool { return other == s }
		r.series = slices.DeleteFunc(r.series, isIt)
		r.inMemory = slices.DeleteFunc(r.inMemory, isIt)
		delete(r.byIdentity, s.identity())
		s.writer.series = slices.DeleteFunc(s.writer.series, isIt)
	}
	maps.DeleteFunc(r.writers, func(_ string, w *writer) bool { return len(w.series) == 0 })
	return nil
}
