package store

import (
	"errors"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardwitness/shardwitness/internal/chain"
	"github.com/shardwitness/shardwitness/internal/codec"
)

const (
	batchSize      = 1 << 20
	checkedAtStart = 1024 // the newest segments' sizes; the scrub comes to the others
)

// openCatalogue brings the catalogue into line with the segments that are there.
func (s *Store) openCatalogue() error {
	listed, err := s.loadCatalogue()
	if err != nil {
		return err
	}
	segments := s.view.Load().segments
	for i, f := range segments {
		var ok bool
		if f.segmentInfo, ok = listed[f.id]; !ok {
			if f.segmentInfo, err = s.list(f); err != nil {
				return err
			}
		} else if i < len(segments)-checkedAtStart {
			continue
		} else if size, err := s.sizeOf(f); err != nil {
			return err
		} else if size != f.size {
			s.reportMark(f, unknownMark, Damage{Epochs: chain.Everything, Since: f.since})
		}
	}
	if len(segments) > 0 {
		s.catalogue.save(s.elapsed())
	}
	return nil
}

// loadCatalogue reopens the catalogue, in place of a damaged one an empty one,
// and returns the segments that it lists.
func (s *Store) loadCatalogue() (listed map[uint64]segmentInfo, err error) {
	c, full := s.catalogue, s.free.Load() < s.reserve()/4
	for range 3 {
		if err = c.reopen(full); err == nil {
			listed, err = s.readCatalogue()
		}
		if err == nil {
			return listed, nil
		} else if errors.Is(err, syscall.ENOSPC) {
			full = true
			continue
		} else if isShortage(err) {
			break
		}
		s.opts.Logger.Warn("the catalogue is damaged, and is being made again", "error", err)
		c.damaged.Store(true)
	}
	return nil, err
}

func (s *Store) readCatalogue() (map[uint64]segmentInfo, error) {
	c, v := s.catalogue, s.view.Load()
	listed, trails := map[uint64]segmentInfo{}, map[chain.Stream]*trail{}
	err := errors.Join(c.scan([]byte{keySegment}, []byte{keySegment + 1}, func(key, value *codec.Reader) bool {
		listed[key.U64()] = readInfo(value)
		return true
	}), c.scan([]byte{keyTrail}, []byte{keyTrail + 1}, func(key, value *codec.Reader) bool {
		var name chain.Stream
		name.Read(key)
		trails[name] = readTrail(value)
		return true
	}))
	if err != nil {
		return nil, err
	}
	for id := range listed {
		if v.byID[id] == nil {
			err = errors.Join(err, c.db.Delete(segmentKey(id), pebble.NoSync))
		}
	}
	for _, name := range s.Streams("") {
		s.streams.find(name).listed = nil
	}
	for name, t := range trails {
		st := s.streams.ensure(name)
		st.trail.CompareAndSwap(nil, t) // one in memory is at least as new
		st.listed = t
		raise(&st.last, t.last)
	}
	return listed, err
}

// tendCatalogue reopens a catalogue that has failed, or that can go back to the disk.
func (s *Store) tendCatalogue() error {
	c := s.catalogue
	if !c.damaged.Load() && !c.stuck.Load() && !(c.overlaid.Load() && s.free.Load() >= s.reserve()) {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return errors.Join(s.measureSpace(), s.reloadCatalogue())
}

// remakeCatalogue replaces the catalogue that failed, unless another caller has.
func (s *Store) remakeCatalogue(made uint64, cause error) error {
	c := s.catalogue
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return ErrClosed
	} else if c.made != made {
		return nil
	}
	s.opts.Logger.Warn("the catalogue is damaged, and is being made again", "error", cause)
	c.damaged.Store(true)
	return s.reloadCatalogue()
}

// reloadCatalogue is openCatalogue for a store that is running. The caller
// holds the catalogue's lock.
func (s *Store) reloadCatalogue() error {
	listed, err := s.loadCatalogue()
	for _, f := range s.view.Load().segments {
		if _, ok := listed[f.id]; !ok && err == nil {
			_, err = s.list(f)
		}
	}
	if err != nil {
		s.catalogue.damaged.Store(true) // it lacks rows, so it must not be read
	}
	return err
}

// enter lists a new segment, and shows it to readers in place of old. Reading
// its indexes back for that also checks that they reached the disk.
func (s *Store) enter(f *file, old []*file) error {
	c := s.catalogue
	c.mu.RLock()
	made, err := c.made, c.usable()
	if err != nil {
		c.mu.RUnlock()
		return errors.Join(err, s.remakeCatalogue(made, err))
	}
	defer c.mu.RUnlock()
	if f.segmentInfo, err = s.list(f); err != nil {
		return err
	} else if f.hurt.Load() {
		return errors.New("a new segment does not read back: check the disk")
	}
	s.publish(f, old)
	c.save(s.elapsed())
	return nil
}

// list writes a segment's rows. The caller holds the catalogue's lock.
func (s *Store) list(f *file) (info segmentInfo, err error) {
	c := s.catalogue
	var key, value []byte
	var changed []*stream
	batch := c.db.NewBatch()
	defer func() { batch.Close() }()
	d, err := s.eachIndex(f, s.unpaced(), func(x *index, at extent) error {
		m, st := summarize(x.pieces, x.written), s.streams.ensure(x.stream)
		info.add(&m, len(x.pieces))
		for {
			old := st.trail.Load()
			if t := old.with(&m); t == old {
				break
			} else if st.trail.CompareAndSwap(old, t) {
				raise(&st.last, t.last)
				break
			}
		}
		changed = append(changed, st)
		key, value = rowKey(key[:0], f, x), appendRow(value[:0], &m, at)
		return errors.Join(batch.Set(key, value, nil), commitIfLarge(batch))
	})
	if err != nil {
		return info, err
	}
	info.size, info.remoteSize, info.since = d.size, d.remoteSize, d.since
	c.listing.Lock()
	defer c.listing.Unlock()
	for _, st := range changed {
		if t := st.trail.Load(); t != st.listed {
			st.listed, err = t, errors.Join(err, batch.Set(trailKey(st.name), t.append(nil), nil))
		}
	}
	return info, errors.Join(err, batch.Set(segmentKey(f.id), info.append(nil), nil), batch.Commit(pebble.NoSync))
}

func commitIfLarge(batch *pebble.Batch) error {
	if batch.Len() < batchSize {
		return nil
	}
	defer batch.Reset()
	return batch.Commit(pebble.NoSync)
}

// unlist removes the rows of a segment that has been replaced. Readers pass
// over such rows, so any that a failure or a crash leaves only take room.
func (s *Store) unlist(f *file) {
	c := s.catalogue
	c.mu.RLock()
	defer c.mu.RUnlock()
	if c.usable() != nil {
		return
	}
	batch := c.db.NewBatch()
	defer batch.Close()
	var key []byte
	err := batch.Delete(segmentKey(f.id), nil)
	if err == nil {
		_, err = s.eachIndex(f, s.unpaced(), func(x *index, _ extent) error {
			key = rowKey(key[:0], f, x)
			return errors.Join(batch.Delete(key, nil), commitIfLarge(batch))
		})
	}
	if err = errors.Join(err, batch.Commit(pebble.NoSync)); err != nil {
		s.opts.Logger.Debug("rows of a replaced segment stay in the catalogue", "file", f.stem(), "error", err)
	}
}

func segmentKey(id uint64) []byte { return codec.U64([]byte{keySegment}, id) }

func trailKey(name chain.Stream) []byte { return name.Append([]byte{keyTrail}) }

func (n *segmentInfo) add(m *summary, pieces int) {
	if n.pieces == 0 {
		n.oldest, n.newest = m.oldest, m.newest
	}
	n.pieces += uint64(pieces)
	n.written, n.oldest, n.newest = max(n.written, m.written), min(n.oldest, m.oldest), max(n.newest, m.newest)
}

func (n *segmentInfo) append(b []byte) []byte {
	b = codec.U64(codec.I64(codec.I64(b, n.size), n.remoteSize), n.pieces)
	return codec.I64(codec.I64(codec.I64(codec.I64(b, n.since), n.written), n.oldest), n.newest)
}

func readInfo(r *codec.Reader) segmentInfo {
	return segmentInfo{r.I64(), r.I64(), r.U64(), r.I64(), r.I64(), r.I64(), r.I64()}
}
