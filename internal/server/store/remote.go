package store

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
)

// remoteChunk is how much background work asks of the remote store at once.
const remoteChunk = 8 << 20

func (f *file) object() string { return f.stem() + segmentExt }

// moveSegments moves those that are old enough to the remote store.
func (s *Store) moveSegments() error {
	if err := s.removeUnwanted(); err != nil {
		return err
	}
	before := s.opts.Now().Add(-cmp.Or(s.opts.Remote.After, 7*24*time.Hour)).UnixMicro()
	for _, f := range s.view.Load().segments {
		if !f.remote && f.pieces > 0 && f.written < before && !f.hurt.Load() {
			if err := s.withClaim([]*file{f}, func() error { return s.move(f) }); err != nil {
				return err
			}
		}
	}
	return nil
}

// move replaces a segment with a copy in the remote store and a local file of
// its indexes, so that only reading share data ever waits for that store. Until
// that file is safe, a note says that the copy is unwanted: whatever a crash
// leaves in the bucket is then removed.
func (s *Store) move(old *file) error {
	f, pace := s.newFile(old.first, old.last, old.generation+1), s.behindRewriting()
	f.remote, f.remoteSize = true, old.size
	var err error
	if slices.ContainsFunc(s.view.Load().segments, func(g *file) bool { return g.remote }) {
		err = s.bucket.checkLabel(s.ctx)
	} else {
		err = s.bucket.put(s.ctx, labelName, strings.NewReader(labelText), int64(len(labelText)))
	}
	if err != nil {
		return err
	}
	s.unwanted.Store(true)
	if err := durable.WriteFile(s.fs, s.pathOf(f, unwantedExt), nil); err != nil {
		return err
	}
	if err := s.bucket.put(s.ctx, f.object(), &sweepReader{in: s.sweep(old, pace, nil)}, old.size); err != nil {
		return err
	}
	if err := s.verifyCopy(f, old, pace); err != nil {
		return err
	}
	if err := s.replace(f, []*file{old}, pace); err != nil {
		return err
	}
	return s.keepObject(f)
}

// keepObject removes the note on a segment that is in force. The claim keeps
// it from being replaced meanwhile, which would need the note again.
func (s *Store) keepObject(f *file) error {
	return s.withClaim([]*file{f}, func() error { return s.remove(s.pathOf(f, unwantedExt)) })
}

type sweepReader struct {
	in     *sweep
	offset int64
}

func (r *sweepReader) Read(p []byte) (int, error) {
	b, err := r.in.get(extent{r.offset, min(int64(len(p)), sweepSize)})
	if r.offset += int64(len(b)); err == nil && len(b) == 0 && len(p) > 0 {
		err = io.EOF
	}
	return copy(p, b), err
}

// verifyCopy reads all of it back. The remote store's own checksums would only
// show what it received, not what it gives.
func (s *Store) verifyCopy(f, old *file, pace pacer) error {
	local, remote := s.sweep(old, pace, nil), s.sweepBlocks(f, pace)
	for at := int64(0); at < old.size; at += remoteChunk {
		e := extent{at, min(remoteChunk, old.size-at)}
		want, err := local.get(e)
		if err != nil {
			return err
		}
		if got, err := remote.get(e); err != nil {
			return err
		} else if !bytes.Equal(got, want) {
			return remoteError(errors.New("a segment does not read back as it was sent"))
		}
	}
	return nil
}

// copyIndexes writes the local part of a remote segment.
func (s *Store) copyIndexes(w *segmentWriter, old *file) error {
	_, err := s.eachIndex(old, w.pace, func(x *index, _ extent) error {
		w.index = *x
		w.endChapter()
		return w.err
	})
	return err
}

// checkObjects compares the remote segments with the objects that exist. A
// listing may lag behind, so an object that it lacks is asked for by name.
func (s *Store) checkObjects() error {
	unseen := map[string]*file{}
	for _, f := range s.view.Load().segments {
		if f.remote {
			unseen[f.object()] = f
		}
	}
	if len(unseen) == 0 {
		return nil
	}
	err := s.bucket.list(s.ctx, func(name string, size int64) {
		if f := unseen[name]; f != nil && size == f.remoteSize {
			delete(unseen, name)
		}
	})
	if err != nil {
		return err
	}
	for _, f := range slices.SortedFunc(maps.Values(unseen), compareFiles) {
		if f.isCutAt(1) {
			continue
		}
		size, err := s.bucket.size(s.ctx, f.object())
		if err != nil {
			return err
		}
		if size < f.remoteSize {
			s.loseBlocks(f, size)
		} else if size > f.remoteSize {
			s.loseBlocks(f, 0) // it is another object
		}
	}
	return nil
}

// removeUnwanted removes the objects of failed moves and of replaced segments.
func (s *Store) removeUnwanted() error {
	dir := filepath.Join(s.dir, segmentDir)
	if !s.unwanted.Swap(false) {
		return nil
	}
	names, err := s.fs.List(dir)
	for _, name := range names {
		f, ext := s.parseOwnName(name)
		if f == nil || ext != unwantedExt || err != nil {
			continue
		}
		if live := s.view.Load().byID[f.id]; live != nil {
			err = s.keepObject(live)
			continue
		}
		// No crash may bring back a file whose object has gone.
		if err = errors.Join(s.remove(s.pathOf(f, remoteExt)), s.fs.SyncDir(dir)); err == nil {
			err = s.bucket.remove(s.ctx, f.object())
		}
		if err == nil {
			err = s.remove(filepath.Join(dir, name))
		}
	}
	if err != nil {
		s.unwanted.Store(true)
	}
	return err
}
