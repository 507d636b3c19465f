package spool

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

const (
	stateFile = "state"
	logSuffix = ".log"

	// reserveStep bounds one write of zeros, which the log's syncs may have to wait for.
	reserveStep = 4 << 20
	// longState bounds what the state grows by between rewrites, or it could fill a small disk.
	longState = 64 << 10
)

// A Spool is an open spool. One goroutine may Append while another calls Save
// and Remove, and any number Read.
type Spool struct {
	fs       durable.FS
	dir      string
	fileSize int64
	lock     io.Closer

	log         appender
	number      uint64 // of the log's last file
	closingRoom int64  // the size of the closing file

	state     appender
	states    map[chain.Stream]State
	stateSize int64 // of the state file when it was last rewritten
	stateRoom int64 // what a rewritten state file has to have behind its frames

	mu      sync.Mutex
	readers map[uint64]durable.File
}

// An appender adds groups of frames to a file, with one sync each.
type appender struct {
	file   durable.File
	size   int64
	padded int64 // zeros follow the frames up to here
	group  []byte
	err    error
}

// commit writes the group. Any error but ErrFull leaves the file in doubt, and
// is returned from then on.
func (a *appender) commit() error {
	if a.err != nil {
		return a.err
	}
	err := a.write()
	if !errors.Is(err, ErrFull) {
		a.err = err
	}
	return err
}

func (a *appender) write() error {
	group := a.group
	if a.group = a.group[:0]; cap(group) > max(16*len(group), 256<<10) {
		a.group = nil // a burst should not make a quiet emitter hold a large buffer
	}
	if _, err := a.file.WriteAt(group, a.size); err != nil {
		if err = orFull(err); !errors.Is(err, ErrFull) {
			return err
		}
		// The next group may be shorter, and must not be followed by frames of this one.
		a.padded = 0
		if err := errors.Join(a.file.Truncate(a.size), a.file.Sync()); err != nil {
			return err
		}
		return err
	}
	a.size += int64(len(group))
	return a.file.Sync()
}

func (a *appender) close() (err error) {
	if a.file != nil {
		err = a.file.Close()
	}
	a.file, a.size, a.padded = nil, 0, 0
	return err
}

func orFull(err error) error {
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	return err
}

func (s *Spool) logName(number uint64) string {
	return filepath.Join(s.dir, fmt.Sprintf("%016x%s", number, logSuffix))
}

// Append writes and syncs as many of the records as suit the log's last file, at
// least one, and adds their places to places. Records that fit into Room find the
// disk full only on a file system that never overwrites in place. Any error but
// ErrFull is final.
func (s *Spool) Append(records []Record, places []Place) ([]Place, error) {
	log := &s.log
	if log.err != nil {
		return nil, log.err
	}
	if log.size >= s.fileSize {
		if err := s.startFile(s.Room()); err != nil && !errors.Is(err, ErrFull) {
			return nil, err
		}
	}
	log.group = records[0].append(beginFrame(log.group[:0]))
	if size := int64(len(log.group)); size > s.Room() {
		if err := s.makeRoomFor(size); err != nil {
			return nil, err
		}
	}
	for i, start := 0, 0; ; {
		endFrame(log.group[start:], log.size)
		places = append(places, Place{s.number, uint32(log.size) + uint32(start), uint32(len(log.group) - start)})
		i, start = i+1, len(log.group)
		if i == len(records) || log.size+int64(start) >= s.fileSize {
			break
		}
		log.group = records[i].append(beginFrame(log.group))
		if int64(len(log.group)) > s.Room() {
			log.group = log.group[:start]
			break
		}
	}
	return places, log.commit()
}

// Read returns the record at a place. It aliases scratch, if that is large enough.
func (s *Spool) Read(scratch []byte, p Place) (*Record, error) {
	f, err := s.reader(p.File)
	if err != nil {
		return nil, err
	}
	frame := slices.Grow(scratch[:0], int(p.Size))[:p.Size]
	if n, err := f.ReadAt(frame, int64(p.Offset)); n < len(frame) {
		return nil, fmt.Errorf("reading %s: %w", s.logName(p.File), err)
	}
	body, _, ok := parseFrame(frame)
	if !ok {
		return nil, fmt.Errorf("%s: %w at byte %d", s.logName(p.File), ErrDamaged, p.Offset)
	}
	return parseRecord(body)
}

func (s *Spool) reader(number uint64) (f durable.File, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if f = s.readers[number]; f == nil {
		if f, err = s.fs.Open(s.logName(number), durable.Read); err == nil {
			s.readers[number] = f
		}
	}
	return f, err
}

// Evict drops a file of the log from the page cache, if it can.
func (s *Spool) Evict(number uint64) {
	if f, err := s.reader(number); err == nil {
		durable.Evict(f)
	}
}

// Save records how far some streams are saved. Any error but ErrFull is final.
func (s *Spool) Save(states []State) error {
	if len(states) == 0 {
		return nil
	}
	for _, st := range states {
		start := len(s.state.group)
		s.state.group = st.append(beginFrame(s.state.group), s.states[st.Stream].Epoch != st.Epoch)
		endFrame(s.state.group[start:], s.state.size)
	}
	if err := s.state.commit(); err != nil {
		return err
	}
	for _, st := range states {
		s.states[st.Stream] = st
	}
	if s.state.size < 4*s.stateSize+min(s.fileSize/16, longState) {
		return nil
	}
	if err := s.rewriteState(); !errors.Is(err, ErrFull) {
		s.state.err = err
	}
	return s.state.err // on a full disk the long file will do
}

// rewriteState replaces the state file by one with a single frame a stream. Each
// is a group of its own: this file cannot be torn, so a bad frame is damage.
func (s *Spool) rewriteState() error {
	var b []byte
	for _, st := range s.states {
		start := len(b)
		b = st.append(beginFrame(b), true)
		endFrame(b[start:], int64(start))
	}
	name := filepath.Join(s.dir, stateFile)
	frames := int64(len(b))
	err := orFull(durable.WriteFile(s.fs, name, append(b, make([]byte, s.stateRoom)...)))
	if err != nil && !errors.Is(err, ErrFull) {
		return err
	}
	if failed := s.state.close(); failed != nil {
		return failed
	}
	s.stateSize = frames
	if err == nil {
		s.state.size, s.state.padded = frames, frames+s.stateRoom
		s.state.file, err = s.fs.Open(name, durable.Write)
		return err
	}
	// Even a rewrite that failed may have got as far as the rename.
	if failed := errors.Join(s.fs.SyncDir(s.dir), s.reopen(&s.state, name, skipFrame)); failed != nil {
		return failed
	}
	s.stateSize = s.state.size
	return err
}

func skipFrame([]byte, int) error { return nil }

// Remove deletes a file of the log. Save must have passed every record in it. If
// a crash brings the file back, the next Open passes over those records.
func (s *Spool) Remove(number uint64) error {
	err := s.fs.Remove(s.logName(number))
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
	return errors.Join(s.log.close(), s.state.close(), s.lock.Close())
}
