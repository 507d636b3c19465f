package spool

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// Contents is what Open found.
type Contents struct {
	Streams map[chain.Stream]*Stream
	Files   map[uint64]int64 // the size of each file of the log
	// Open says that the last of the files still has room, and that Append will go on in it.
	Open bool
	// Damage is the first that the log has, or nil. It lies among records that are saved,
	// or at the end of those streams that have MayLackItsEnd.
	Damage error
}

// Open locks dir and recovers the spool in it, or starts one. All that it
// returns is synced. A file of the log ends soon after fileSize bytes.
func Open(fsys durable.FS, dir string, fileSize int64) (*Spool, *Contents, error) {
	err := fsys.MkdirAll(dir)
	if err != nil {
		return nil, nil, err
	}
	lock, err := fsys.Lock(dir)
	if err != nil {
		return nil, nil, err
	}
	s := &Spool{fs: fsys, dir: dir, fileSize: fileSize, lock: lock,
		states: map[chain.Stream]State{}, readers: map[uint64]durable.File{}}
	found := newContents()
	err = s.recover(found)
	if err != nil {
		s.Close()
		return nil, nil, err
	}
	return s, found, nil
}

// Inspect returns what Open would find. It takes no lock, and changes nothing.
// With an error, it returns what it had found by then.
func Inspect(fsys durable.FS, dir string) (*Contents, error) {
	found := newContents()
	if _, err := fsys.List(dir); errors.Is(err, fs.ErrNotExist) {
		return found, nil
	}
	s := &Spool{fs: fsys, dir: dir, isReadOnly: true, states: map[chain.Stream]State{}}
	err := s.recoverStreams(found)
	if err != nil {
		return found, err
	}
	return found, s.checkReaches(found)
}

func newContents() *Contents {
	return &Contents{Streams: map[chain.Stream]*Stream{}, Files: map[uint64]int64{}}
}

func (s *Spool) recover(found *Contents) error {
	err := s.findBallast()
	if err != nil {
		return err
	}
	err = s.recoverStreams(found)
	if err != nil {
		return err
	}
	return s.findClosingRoom()
}

func (s *Spool) recoverStreams(found *Contents) error {
	err := s.recoverStates()
	if err != nil {
		return err
	}
	for name, state := range s.states {
		found.Streams[name] = newStream(state)
	}
	return s.recoverLog(found)
}

// recoverStates reads the state file, or starts one. The last frame of a stream counts.
// It leaves stateSize at zero, so the first Save past the least size rewrites the file.
func (s *Spool) recoverStates() error {
	err := s.reopen(&s.state, filepath.Join(s.dir, stateFile), func(body []byte, _ int) error {
		state, err := parseState(body)
		if err != nil {
			return err
		}
		before := s.states[state.Stream]
		if len(state.Checkpoint) == 0 && before.Epoch == state.Epoch {
			state.Checkpoint = before.Checkpoint // only an epoch's first frame has it
		}
		s.states[state.Stream] = state
		return nil
	}, isFatal)
	isNew := errors.Is(err, fs.ErrNotExist)
	switch {
	case err != nil && !isNew:
		return err
	case s.isReadOnly:
		return nil
	case isNew:
		return s.rewriteState()
	}
	// The last run may have died between renaming a new state file and syncing its name.
	return s.fs.SyncDir(s.dir)
}

func (s *Spool) recoverLog(found *Contents) error {
	numbers, err := s.listLog()
	if err != nil || len(numbers) == 0 {
		return err
	}
	add := func(body []byte, offset int) error {
		return found.add(body, Place{File: s.number, Offset: uint32(offset), Size: uint32(frameHead + len(body))})
	}
	damaged := func(err error) error {
		found.noteDamage(fmt.Errorf("%s: %w", s.logName(s.number), err))
		return nil
	}
	last := len(numbers) - 1
	for _, number := range numbers[:last] {
		s.number = number
		found.Files[number], err = s.replay(s.logName(number), add, damaged)
		if err != nil {
			return err
		}
	}
	s.number = numbers[last]
	err = s.reopen(&s.log, s.logName(s.number), add, damaged)
	if err != nil {
		return err
	}
	found.Files[s.number] = s.log.size
	found.Open = s.log.room() > 0
	if !found.Open {
		return s.log.close()
	}
	return nil
}

// findClosingRoom takes over the closing file of an earlier run. It is written
// once more, because a crash or a copy can leave its size without its blocks.
func (s *Spool) findClosingRoom() error {
	f, err := s.fs.Open(filepath.Join(s.dir, closingFile), durable.Write)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	size, err := f.Size()
	if err == nil {
		err = orFull(durable.Allocate(f, 0, size))
	}
	if err == nil {
		s.closingRoom = size
	} else if errors.Is(err, ErrFull) {
		err = nil
	}
	return errors.Join(err, f.Close())
}

// listLog returns the numbers of the log's files, in order.
func (s *Spool) listLog() (numbers []uint64, err error) {
	names, err := s.fs.List(s.dir)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		digits, isLog := strings.CutSuffix(name, logSuffix)
		if !isLog || len(digits) != 16 {
			continue
		}
		number, err := strconv.ParseUint(digits, 16, 64)
		if err == nil {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers, nil
}

// replay passes on the frames of a file that was ended, and returns its size.
func (s *Spool) replay(name string, each func(body []byte, offset int) error, damaged func(error) error) (int64, error) {
	b, err := durable.ReadFile(s.fs, name)
	if err != nil {
		return 0, err
	}
	_, end, err := scan(b, each, damaged)
	if err == nil && end < len(b) {
		err = damaged(damageAt(end))
	}
	if err != nil {
		return 0, fmt.Errorf("%s: %w", name, err)
	}
	return int64(len(b)), nil
}

// reopen passes on the frames of a file that was still being written, and gives
// the file to an appender.
//
// The last group is written again: it may be only in the page cache, even marked
// clean after a failed sync. All behind it is overwritten with zeros. That removes
// a torn end, and keeps the room that the last run had set aside.
func (s *Spool) reopen(a *appender, name string, each func(body []byte, offset int) error, damaged func(error) error) error {
	b, err := durable.ReadFile(s.fs, name)
	if err != nil {
		return err
	}
	group, end, err := scan(b, each, damaged)
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	if s.isReadOnly {
		return nil
	}
	f, err := s.fs.Open(name, durable.Write)
	if err != nil {
		return err
	}
	a.file = f
	a.size = int64(end)
	a.padded = int64(len(b))
	err = writeAt(f, b[group:end], int64(group), s.ballast)
	if err != nil {
		return err
	}
	err = orFull(durable.WriteZeros(f, a.size, a.room()))
	if errors.Is(err, ErrFull) {
		a.padded = a.size
	} else if err != nil {
		return err
	}
	// The disk may hold more of the file than the page cache shows.
	err = a.truncate(a.padded)
	a.owesCutBack = err != nil
	return err
}

// noteDamage takes some bytes of the log that are no frames. The log keeps records long after they are
// saved, and to lose those costs nothing. A stream's next record shows whether that is all that it has lost.
func (c *Contents) noteDamage(err error) {
	c.Damage = cmp.Or(c.Damage, err)
	for _, stream := range c.Streams {
		stream.MayLackItsEnd = stream.Last.End != chain.Stop
	}
}

// add takes the log's next record. Each that is not saved has to follow the one
// before, which shows that no file is missing.
func (c *Contents) add(body []byte, place Place) error {
	record, err := parseRecord(body)
	if err != nil {
		return ErrOtherFormat // since its checksum is right
	}
	stream := c.Streams[record.Stream]
	if stream == nil {
		stream = newStream(NewLife(record.Stream))
		c.Streams[record.Stream] = stream
	}
	stream.MayLackItsEnd = false
	position := chain.Position{Epoch: record.Epoch, Index: record.Header.Index}
	isPassed := position.Compare(stream.Saved.Position) <= 0
	if isPassed && stream.MayLack(record.Epoch) == 0 {
		return nil
	}

	pending := Pending{Place: place, Epoch: record.Epoch, Checkpoint: bytes.Clone(record.Checkpoint), Header: record.Header, Sources: record.Sources}
	pending.CarriesReceipts = record.CarriesReceipts
	last := &stream.Last
	var follows bool
	if record.Checkpoint != nil {
		checkpoint, err := chain.ParseCheckpoint(record.Checkpoint)
		if err != nil {
			return ErrOtherFormat
		}
		pending.Header.Fingerprint = checkpoint.Hash()
		pending.Header.FirstSeq = checkpoint.FirstSeq
		follows = record.Epoch == last.Epoch+1 && checkpoint.PrevBatch == last.Tip.Batch
	} else {
		next := chain.Position{Epoch: last.Epoch, Index: last.Index + 1}
		follows = position == next && record.Header.Prev == last.Tip.Batch
	}
	if isPassed {
		stream.addPassed(pending)
		return nil
	}
	if !follows {
		return fmt.Errorf("%w: what %s wrote before epoch %d, batch %d is missing", cmp.Or(c.Damage, ErrDamaged), record.Stream, record.Epoch, record.Header.Index)
	}
	last.Advance(pending.Epoch, pending.Checkpoint, &pending.Header, pending.Sources)
	stream.Unsaved = append(stream.Unsaved, pending)
	return nil
}

// NewLife returns the state of a stream that has written nothing.
func NewLife(stream chain.Stream) State { return State{Stream: stream, Tip: chain.Tip{NextSeq: 1}} }

// Advance moves s past a batch of the given epoch and checkpoint or, if the
// header's index is 0, past that checkpoint.
func (s *State) Advance(epoch uint32, checkpoint []byte, h *chain.SignedHeader, sources []Source) {
	if h.Index == 0 {
		s.Checkpoint = checkpoint
		s.Tip.Checkpoint = h.Fingerprint
		s.Noted = false
	}
	s.Position = chain.Position{Epoch: epoch, Index: h.Index}
	s.Tip.Batch = h.Fingerprint
	s.Tip.NextSeq = h.NextSeq()
	s.End = h.End
	s.Time = h.MaxTime
	s.Sources = Merge(s.Sources, sources)
}
