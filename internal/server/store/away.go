package store

import (
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server/store/segment"
)

// Every read leaves out what a missing object has, and a reader may remember the result beyond the
// object's return. This file tells such a reader what it may have missed (R43).

// noteAway must be called before any reader can find that f's object is missing, cut short or damaged.
func (s *Store) noteAway(f *file) {
	if f.isMoved() {
		f.wasAway.Store(true)
		s.absences.Add(1)
	}
}

// Absences returns a number that rises whenever SpansOnceAway may give more than before, and before any
// read leaves that out. It is zero if no object has been missing since the start.
func (s *Store) Absences() uint64 { return s.absences.Load() }

// SpansOnceAway calls each, in the order of their epochs, for the spans in objects that have been missing at
// any time since the start. It leaves out those that were never saved, and reads only the data folder.
func (s *Store) SpansOnceAway(name chain.Stream, epochs chain.Range, each func(epoch uint32, span *chain.Span) error) error {
	wasAlwaysThere := func(p part) bool { return !p.file.wasAway.Load() }
	mayBeSaved := func(f *file, p *segment.Piece) bool { return !f.wasNeverSaved(p.Extents[0].Offset) }
	return s.walk(name, epochs, func(parts []part, left *chain.Range) error {
		onceAway := slices.DeleteFunc(slices.Clone(parts), wasAlwaysThere)
		pieces, err := s.listedPieces(name, onceAway, *left, mayBeSaved)
		if err != nil {
			return err
		}
		for i := range pieces {
			if err := each(pieces[i].Epoch, &pieces[i].Span); err != nil {
				return err
			}
		}
		return nil
	})
}
