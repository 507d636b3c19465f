package spool

import (
	"bytes"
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
}

// Open locks dir and recovers the spool in it, or starts one. All that it
// returns is synced. A file of the log ends soon after fileSize bytes.
func Open(fsys durable.FS, dir string, fileSize int64) (*Spool, *Contents, error) {
	if err := fsys.MkdirAll(dir); err != nil {
		return nil, nil, err
	}
	lock, err := fsys.Lock(dir)
	if err != nil {
		return nil, nil, err
	}
	s := &Spool{fs: fsys, dir: dir, fileSize: fileSize, lock: lock,
		states: map[chain.Stream]State{}, readers: map[uint64]durable.File{}}
	found := &Contents{Streams: map[chain.Stream]*Stream{}, Files: map[uint64]int64{}}
	if err := s.recover(found); err != nil {
		s.Close()
		return nil, nil, err
	}
	return s, found, nil
}

func (s *Spool) recover(found *Contents) error {
	err := s.reopen(&s.state, filepath.Join(s.dir, stateFile), func(body []byte, _ int) error {
		st, err := parseState(body)
		if before := s.states[st.Stream]; len(st.Checkpoint) == 0 && before.Epoch == st.Epoch {
			st.Checkpoint = before.Checkpoint
		}
		s.states[st.Stream] = st
		return err
	})
	if errors.Is(err, fs.ErrNotExist) {
		err = s.rewriteState()
	} else if err == nil {
		err = s.fs.SyncDir(s.dir)
		s.stateSize = 0 // unknown, so the first Save past the least size rewrites
	}
	if err != nil {
		return err
	}
	for id, st := range s.states {
		found.Streams[id] = &Stream{Saved: st, Last: st}
	}
	if err := s.recoverLog(found); err != nil {
		return err
	}
	return s.findClosingRoom()
}

func (s *Spool) recoverLog(found *Contents) error {
	numbers, err := s.listLog()
	if err != nil || len(numbers) == 0 {
		return err
	}
	add := func(body []byte, offset int) error {
		return found.add(body, Place{s.number, uint32(offset), uint32(frameHead + len(body))})
	}
	last := len(numbers) - 1
	for _, number := range numbers[:last] {
		s.number = number
		found.Files[number], err = s.replay(s.logName(number), add)
		if err != nil {
			return err
		}
	}
	s.number = numbers[last]
	if err := s.reopen(&s.log, s.logName(s.number), add); err != nil {
		return err
	}
	found.Files[s.number] = s.log.size
	found.Open = s.Room() > 0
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
	} else if err != nil {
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

func (s *Spool) listLog() (numbers []uint64, err error) {
	names, err := s.fs.List(s.dir)
	for _, name := range names {
		digits, ok := strings.CutSuffix(name, logSuffix)
		if n, err := strconv.ParseUint(digits, 16, 64); ok && err == nil && len(digits) == 16 {
			numbers = append(numbers, n)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

// replay passes on the frames of a file that was ended, and returns its size.
func (s *Spool) replay(name string, each func(body []byte, offset int) error) (int64, error) {
	b, err := durable.ReadFile(s.fs, name)
	if err != nil {
		return 0, err
	}
	_, end, err := scan(b, each)
	if err == nil && end < len(b) {
		err = fmt.Errorf("%w at byte %d", ErrDamaged, end)
	}
	if err != nil {
		return 0, fmt.Errorf("%s: %w", name, err)
	}
	return int64(end), nil
}

// reopen passes on the frames of a file that was still being written, and gives
// the file to an appender.
//
// The last group is written again: it may be only in the page cache, even marked
// clean after a failed sync. All behind it is overwritten with zeros. That removes
// a torn end, and keeps the room that the last run had set aside.
func (s *Spool) reopen(a *appender, name string, each func(body []byte, offset int) error) error {
	b, err := durable.ReadFile(s.fs, name)
	if err != nil {
		return err
	}
	group, end, err := scan(b, each)
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	f, err := s.fs.Open(name, durable.Write)
	if err != nil {
		return err
	}
	a.file, a.size, a.padded = f, int64(end), int64(len(b))
	if _, err := f.WriteAt(b[group:end], int64(group)); err != nil {
		return err
	}
	err = orFull(durable.WriteZeros(f, a.size, a.room()))
	if errors.Is(err, ErrFull) {
		a.padded = a.size
	} else if err != nil {
		return err
	}
	// The disk may hold more of the file than the page cache shows.
	if err := f.Truncate(a.padded); err != nil {
		return err
	}
	return f.Sync()
}

// add takes the log's next record. Each that is not saved has to follow the one
// before, which shows that no file is missing.
func (c *Contents) add(body []byte, place Place) error {
	rec, err := parseRecord(body)
	if err != nil {
		return err
	}
	st := c.Streams[rec.Stream]
	if st == nil {
		st = &Stream{Saved: NewLife(rec.Stream), Last: NewLife(rec.Stream)}
		c.Streams[rec.Stream] = st
	}
	if (chain.Position{Epoch: rec.Epoch, Index: rec.Header.Index}).Compare(st.Saved.Position) <= 0 {
		return nil
	}
	p := Pending{place, rec.Epoch, bytes.Clone(rec.Checkpoint), rec.Header, rec.Sources}
	follows := rec.Epoch == st.Last.Epoch && rec.Header.Index == st.Last.Index+1 && rec.Header.Prev == st.Last.Tip.Batch
	if rec.Checkpoint != nil {
		cp, err := chain.ParseCheckpoint(rec.Checkpoint)
		if err != nil {
			return fmt.Errorf("%w: %w", ErrDamaged, err)
		}
		p.Header.Fingerprint, p.Header.FirstSeq = cp.Hash(), cp.FirstSeq
		follows = rec.Epoch == st.Last.Epoch+1 && cp.PrevBatch == st.Last.Tip.Batch
	}
	if !follows {
		return fmt.Errorf("%w: what %s wrote before epoch %d, batch %d is missing", ErrDamaged, rec.Stream, rec.Epoch, rec.Header.Index)
	}
	st.Last.Advance(p.Epoch, p.Checkpoint, &p.Header, p.Sources)
	st.Unsaved = append(st.Unsaved, p)
	return nil
}

// NewLife returns the state of a stream that has written nothing.
func NewLife(stream chain.Stream) State { return State{Stream: stream, Tip: chain.Tip{NextSeq: 1}} }

// Advance moves s past a batch of the given epoch and checkpoint or, if the
// header's index is 0, past that checkpoint.
func (s *State) Advance(epoch uint32, checkpoint []byte, h *chain.SignedHeader, sources []Source) {
	if h.Index == 0 {
		s.Checkpoint, s.Tip.Checkpoint, s.Noted = checkpoint, h.Fingerprint, false
	}
	s.Position = chain.Position{Epoch: epoch, Index: h.Index}
	s.Tip.Batch, s.Tip.NextSeq, s.Sources = h.Fingerprint, h.NextSeq(), Merge(s.Sources, sources)
}
