package spool

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

const (
	stateFile = "state"
	logSuffix = ".log"
)

// A Spool is an open spool. One goroutine may Append while another calls Save
// and Remove, and any number Read.
type Spool struct {
	fs       durable.FS
	dir      string
	fileSize int64
	lock     io.Closer

	isReadOnly bool // see Inspect

	log         appender
	number      uint64 // of the log's last file
	closingRoom int64  // the size of the closing file

	state     appender
	states    map[chain.Stream]State
	stateSize int64 // of the state file when it was last rewritten
	stateRoom int64 // what a rewritten state file has to have behind its frames

	wantedForState atomic.Int64 // as Reserve last found

	tallies tallies
	ballast *durable.Ballast // see room.go

	mu      sync.Mutex // guards readers
	readers map[uint64]durable.File
}

func (s *Spool) logName(number uint64) string {
	return filepath.Join(s.dir, fmt.Sprintf("%016x%s", number, logSuffix))
}

// Append writes and syncs as many of the records as suit the log's last file, at
// least one, and adds their places to places. Records that fit into Room find the
// disk full only if it has not kept the room that it gave. Any error but ErrFull is final.
func (s *Spool) Append(records []Record, places []Place) ([]Place, error) {
	log := &s.log
	if log.err != nil {
		return nil, log.err
	}
	if log.size >= s.fileSize {
		// On a full disk the old file goes on, in the room that it has.
		err := s.startFile(s.log.room())
		if isFinal(err) {
			return nil, err
		}
	}

	// The first record has to go in, and may move the log on to another file.
	log.group = records[0].append(beginFrame(log.group[:0]))
	if size := int64(len(log.group)); size > s.log.room() {
		err := s.makeRoomFor(size)
		if err != nil {
			return nil, err
		}
	}
	places = append(places, s.endRecord(0))

	// The others go in only as far as that file has room.
	for i := 1; i < len(records); i++ {
		start := len(log.group)
		if log.size+int64(start) >= s.fileSize {
			break
		}
		log.group = records[i].append(beginFrame(log.group))
		if int64(len(log.group)) > s.log.room() {
			log.group = log.group[:start]
			break
		}
		places = append(places, s.endRecord(start))
	}
	return places, log.commit()
}

// endRecord ends the last frame of the log's group, which begins at start, and returns
// the place that it will have.
func (s *Spool) endRecord(start int) Place {
	frame := s.log.group[start:]
	endFrame(frame, s.log.size)
	return Place{File: s.number, Offset: uint32(s.log.size) + uint32(start), Size: uint32(len(frame))}
}

// Read returns the record at a place. It aliases scratch, if that is large enough.
func (s *Spool) Read(scratch []byte, p Place) (*Record, error) {
	f, err := s.reader(p.File)
	if err != nil {
		return nil, err
	}
	frame := slices.Grow(scratch[:0], int(p.Size))[:p.Size]
	n, err := f.ReadAt(frame, int64(p.Offset))
	if n < len(frame) {
		return nil, fmt.Errorf("reading %s: %w", s.logName(p.File), err)
	}
	body, _, ok := parseFrame(frame)
	if !ok {
		return nil, fmt.Errorf("%s: %w at byte %d", s.logName(p.File), ErrDamaged, p.Offset)
	}
	return parseRecord(body)
}

// reader returns a file of the log for reading. It stays open until it is removed.
func (s *Spool) reader(number uint64) (durable.File, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if f := s.readers[number]; f != nil {
		return f, nil
	}
	f, err := s.fs.Open(s.logName(number), durable.Read)
	if err != nil {
		return nil, err
	}
	s.readers[number] = f
	return f, nil
}

// Evict drops a file of the log from the page cache, if it can.
func (s *Spool) Evict(number uint64) {
	f, err := s.reader(number)
	if err == nil {
		durable.Evict(f)
	}
}

// Save records how far some streams are saved. Any error but ErrFull is final.
func (s *Spool) Save(states []State) error {
	if len(states) == 0 {
		return nil
	}
	for _, state := range states {
		isNewEpoch := s.states[state.Stream].Epoch != state.Epoch
		start := len(s.state.group)
		s.state.group = state.append(beginFrame(s.state.group), isNewEpoch)
		endFrame(s.state.group[start:], s.state.size)
	}
	err := s.state.commit()
	if err != nil {
		return err
	}
	for _, state := range states {
		s.states[state.Stream] = state
	}
	if s.state.size < stateGrowth*s.stateSize+min(s.fileSize/16, longState) {
		return nil
	}
	s.state.keepIfFinal(s.rewriteState()) // on a full disk the long file will do
	return s.state.err
}

// rewriteState replaces the state file by one with a single frame for each stream.
//
// It is renamed into place, so a crash leaves the old file or the new, and both say the
// same. Each frame is a group of its own: this file cannot be torn, so a bad frame is damage.
func (s *Spool) rewriteState() error {
	var frames []byte
	for _, state := range s.states {
		start := len(frames)
		frames = state.append(beginFrame(frames), true)
		endFrame(frames[start:], int64(start))
	}
	name := filepath.Join(s.dir, stateFile)
	withRoom := append(frames, make([]byte, s.stateRoom)...)
	writeErr := orFull(durable.WriteFile(s.fs, name, withRoom))
	if isFinal(writeErr) {
		return writeErr
	}
	err := s.state.close()
	if err != nil {
		return err
	}
	if writeErr != nil {
		// The disk is full. Even so the rewrite may have got as far as the rename, so
		// whichever file has the name now is read again.
		err = errors.Join(s.fs.SyncDir(s.dir), s.reopen(&s.state, name, skipFrame, isFatal))
		if err != nil {
			return err
		}
		s.stateSize = s.state.size
		return writeErr
	}
	s.stateSize = int64(len(frames))
	s.state.size = int64(len(frames))
	s.state.padded = int64(len(withRoom))
	s.state.file, err = s.fs.Open(name, durable.Write)
	return err
}

func skipFrame([]byte, int) error { return nil }

// Remove deletes a file of the log. Save must have passed every record in it. If
// a crash brings the file back, the next Open passes over those records.
func (s *Spool) Remove(number uint64) error {
	err := orFull(s.fs.Remove(s.logName(number)))
	s.mu.Lock()
	defer s.mu.Unlock()
	if f := s.readers[number]; f != nil {
		f.Close()
		delete(s.readers, number)
	}
	return err
}

// Close closes the files and unlocks the folder.
func (s *Spool) Close() error {
	for _, f := range s.readers {
		f.Close()
	}
	return errors.Join(s.log.close(), s.state.close(), s.tallies.close(), s.lock.Close())
}
