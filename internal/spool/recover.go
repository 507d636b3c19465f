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

	"github.com/shardwitness/shardwitness/internal/chain"
	"github.com/shardwitness/shardwitness/internal/durable"
)

// Contents is what Open found.
type Contents struct {
	Streams map[chain.Stream]*Stream
	Files   map[uint64]int64 // the size of each file of the log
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
	found := &Contents{map[chain.Stream]*Stream{}, map[uint64]int64{}}
	if err := s.recover(found); err != nil {
		s.Close()
		return nil, nil, err
	}
	return s, found, nil
}

func (s *Spool) recover(found *Contents) error {
	_, err := s.replay(filepath.Join(s.dir, stateFile), true, func(body []byte, _ int) error {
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
		err = errors.Join(s.fs.SyncDir(s.dir), s.openState())
		s.stateSize = 0 // unknown, so the first Save past the least size rewrites
	}
	if err != nil {
		return err
	}
	for id, st := range s.states {
		found.Streams[id] = &Stream{Saved: st, Last: st}
	}
	numbers, err := s.listLog()
	for i := 0; i < len(numbers) && err == nil; i++ {
		s.number = numbers[i]
		found.Files[s.number], err = s.replay(s.logName(s.number), i == len(numbers)-1, func(body []byte, offset int) error {
			return found.add(body, Place{s.number, uint32(offset), uint32(frameHead + len(body))})
		})
	}
	return err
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

// replay passes on the frames of a file and returns its size. If the file was
// still being written, a torn end is cut off and the last group is written
// again: it may be only in the page cache, even marked clean after a failed sync.
func (s *Spool) replay(name string, last bool, each func(body []byte, offset int) error) (int64, error) {
	b, err := durable.ReadFile(s.fs, name)
	if err != nil {
		return 0, err
	}
	group, end, err := scan(b, each)
	if err == nil && end < len(b) && !last {
		err = fmt.Errorf("%w at byte %d", ErrDamaged, end)
	}
	if err != nil {
		return 0, fmt.Errorf("%s: %w", name, err)
	}
	if !last {
		return int64(end), nil
	}
	f, err := s.fs.Open(name, durable.Write)
	if err != nil {
		return 0, err
	}
	if _, err = f.WriteAt(b[group:end], int64(group)); err == nil {
		err = errors.Join(f.Truncate(int64(end)), f.Sync())
	}
	return int64(end), errors.Join(err, f.Close())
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
