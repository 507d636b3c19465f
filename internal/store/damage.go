package store

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"sync"

	"github.com/shardwitness/shardwitness/internal/chain"
	"github.com/shardwitness/shardwitness/internal/codec"
	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/gate"
)

const (
	damageFile = "damage"
	maxDamage  = 1 << 16 // more than this is reported as damage to everything

	// stateID is the id in the frames of the small files that have fixed names.
	stateID = 0x7377_7374_6f72_6531 // "swstore1"
)

// Damage names records that were stored and can no longer be read.
type Damage struct {
	Stream chain.Stream // zero if it is not known: compare every stream
	Epochs chain.Range
	Since  int64 // for an unknown stream: nothing appended before this time is affected
}

type damageList struct {
	mu    sync.Mutex
	known map[Damage]bool // whether Damaged has returned it since it last happened
	dirty bool

	saving gate.Lock
}

func (l *damageList) add(d Damage) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.known == nil {
		l.known = map[Damage]bool{}
	} else if len(l.known) >= maxDamage {
		d = Damage{Epochs: chain.Everything}
	}
	l.known[d], l.dirty = false, true
}

func (l *damageList) count() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.known)
}

// Damaged returns the damage that has been found and not yet Healed.
func (s *Store) Damaged() []Damage {
	l := &s.damage
	l.mu.Lock()
	defer l.mu.Unlock()
	for d := range l.known {
		l.known[d] = true
	}
	return slices.SortedFunc(maps.Keys(l.known), func(a, b Damage) int {
		return cmp.Or(a.Stream.Compare(b.Stream), cmp.Compare(a.Epochs.First, b.Epochs.First), cmp.Compare(a.Since, b.Since))
	})
}

// Healed forgets d, unless it has happened again since Damaged returned it.
func (s *Store) Healed(d Damage) {
	l := &s.damage
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.known[d] {
		delete(l.known, d)
		l.dirty = true
	}
}

// report records that a block or an index of f is damaged.
func (s *Store) report(f *file, mark int64, st chain.Stream, epochs chain.Range) {
	s.reportMark(f, mark, Damage{Stream: st, Epochs: epochs})
}

func (s *Store) reportMark(f *file, mark int64, d Damage) {
	if f.isBad(mark) {
		return
	}
	// A file that was deleted can still be read where it is open. Repair would then
	// find nothing missing, and the rewrite that follows would find nothing at all.
	s.handles.drop(f)
	s.damage.saving.Lock() // a mark must not be saved without its report
	defer s.damage.saving.Unlock()
	if !f.hurt.Load() {
		s.opts.Logger.Warn("stored records are damaged, and will be repaired", "file", f.stem())
	}
	if f.log != nil {
		// No record may join a run between its being marked and being reported.
		f.log.mu.RLock()
		defer f.log.mu.RUnlock()
	}
	s.losses.begin()
	if f.markBad(mark) {
		s.damage.add(d)
	}
	s.losses.add(Loss{Stream: d.Stream, Epochs: d.Epochs})
}

// reportUnknown records that f has lost records that cannot be named.
func (s *Store) reportUnknown(f *file, since int64, why string) {
	s.damage.add(Damage{Epochs: chain.Everything, Since: since})
	s.opts.Logger.Warn(why+": what is lost will be repaired", "file", f.stem())
}

// saveDamage must come before any step that removes the evidence of damage.
// Until then a crash only means that the damage is found again.
func (s *Store) saveDamage() error {
	l := &s.damage
	l.saving.Lock()
	defer l.saving.Unlock()
	l.mu.Lock()
	dirty, list := l.dirty, slices.Collect(maps.Keys(l.known))
	l.dirty = false
	l.mu.Unlock()
	if !dirty {
		return nil
	}
	marks := map[uint64][]int64{}
	for _, f := range s.view.Load().segments {
		if f.hurt.Load() {
			f.mu.RLock()
			marks[f.id] = slices.Collect(maps.Keys(f.bad))
			f.mu.RUnlock()
		}
	}
	err := s.writeState(damageFile, kindDamage, appendDamage(nil, list, marks))
	if err != nil {
		l.mu.Lock()
		l.dirty = true
		l.mu.Unlock()
	}
	return err
}

func appendDamage(b []byte, list []Damage, marks map[uint64][]int64) []byte {
	b = codec.Uvarint(b, len(list))
	for _, d := range list {
		if b = codec.Bool(b, d.Stream != chain.Stream{}); d.Stream != (chain.Stream{}) {
			b = d.Stream.Append(b)
		}
		b = codec.I64(d.Epochs.Append(b), d.Since)
	}
	b = codec.Uvarint(b, len(marks))
	for id, offsets := range marks {
		b = codec.Uvarint(codec.U64(b, id), len(offsets))
		for _, offset := range offsets {
			b = codec.I64(b, offset)
		}
	}
	return b
}

func readDamage(r *codec.Reader) (list []Damage, marks map[uint64][]int64) {
	list, marks = make([]Damage, r.Count(maxFrame, 17)), map[uint64][]int64{}
	for i := range list {
		if r.Bool() {
			list[i].Stream.Read(r)
		}
		list[i].Epochs.Read(r)
		list[i].Since = r.I64()
	}
	for range r.Count(maxFrame, 9) {
		id := r.U64()
		for range r.Count(maxFrame, 8) {
			marks[id] = append(marks[id], r.I64())
		}
	}
	return list, marks
}

func (s *Store) loadDamage() error {
	r, err := s.readState(damageFile, kindDamage)
	if r == nil {
		return err
	}
	list, marks := readDamage(r)
	if r.Done() != nil {
		list, marks = []Damage{{Epochs: chain.Everything}}, nil
	}
	s.damage.known = map[Damage]bool{}
	for _, d := range list {
		s.damage.known[d] = true
	}
	for _, f := range s.view.Load().segments {
		for _, offset := range marks[f.id] {
			f.markBad(offset)
		}
	}
	return nil
}

func (s *Store) writeState(name string, kind byte, fields []byte) error {
	frame := endFrame(append(beginFrame(nil, stateID, kind), fields...), 0)
	return durable.WriteFile(s.fs, filepath.Join(s.dir, name), frame)
}

// readState returns no reader if there is no such file, and a failed one if
// it is damaged.
func (s *Store) readState(name string, kind byte) (*codec.Reader, error) {
	b, err := durable.ReadFile(s.fs, filepath.Join(s.dir, name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil && !isLoss(err) {
		return nil, err
	}
	return frameFields(b, stateID, kind), nil
}
