package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/gate"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/server/store/frame"
)

// smallFiles remembers what the files with fixed names should hold, so that they
// can be written again if someone deletes or changes them.
type smallFiles struct {
	mu     gate.Lock
	byName map[string]*smallFile
}

type smallFile struct {
	encoded []byte
	sound   durable.Info // as it was when it was last found to hold the frame
}

// remember is called with mu held.
func (f *smallFiles) remember(name string, encoded []byte) {
	if f.byName == nil {
		f.byName = map[string]*smallFile{}
	}
	f.byName[name] = &smallFile{encoded: encoded}
}

func (s *Store) writeState(name string, kind byte, fields []byte) error {
	encoded := frame.End(append(frame.Begin(nil, s.opts.Owner.stamp(), kind), fields...), 0)
	s.small.mu.Lock()
	defer s.small.mu.Unlock()
	err := s.replaceSmallFile(filepath.Join(s.dir, name), encoded)
	if err == nil {
		s.small.remember(name, encoded)
	}
	return err
}

// replaceSmallFile is called with the small files' lock held.
func (s *Store) replaceSmallFile(path string, encoded []byte) error {
	_, err := s.setAsideIfForeign(path)
	if err != nil {
		return err
	}
	return durable.WriteFile(s.fs, path, encoded)
}

// readState returns no reader if this store has no such file, and a failed one if
// it is damaged.
func (s *Store) readState(name string, kind byte) (*codec.Reader, error) {
	s.small.mu.Lock()
	defer s.small.mu.Unlock()
	path := filepath.Join(s.dir, name)
	wasForeign, err := s.setAsideIfForeign(path)
	if wasForeign || err != nil {
		return nil, unlessFull(err)
	}
	b, err := durable.ReadFile(s.fs, path)
	if isMissing(err) {
		return nil, nil
	} else if err != nil && !isLoss(err) {
		return nil, err
	}
	if found, _, _ := frame.Parse(b, s.opts.Owner.stamp()); found == frame.FirstCuts {
		return nil, fmt.Errorf("%s: %w", path, errFirstCuts)
	}
	r := frame.Fields(b, s.opts.Owner.stamp(), kind)
	if r.Err() == nil && s.small.byName[name] == nil {
		s.small.remember(name, b)
	}
	return r, nil
}

func (s *Store) checkSmallFiles() (err error) {
	s.small.mu.Lock()
	defer s.small.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(s.small.byName)) {
		err = errors.Join(err, s.checkSmallFile(filepath.Join(s.dir, name), s.small.byName[name]))
	}
	return unlessFull(err)
}

func (s *Store) checkSmallFile(path string, want *smallFile) error {
	found, err := s.fs.Stat(path)
	if err == nil && found == want.sound {
		return nil
	}
	b, err := durable.ReadFile(s.fs, path)
	if err != nil && !isLoss(err) {
		return err
	}
	if bytes.Equal(b, want.encoded) {
		want.sound = found
		return nil
	}
	s.opts.Logger.Warn("a file has been deleted or changed, and is being written again", "file", path)
	return s.replaceSmallFile(path, want.encoded)
}
