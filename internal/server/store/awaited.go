package store

import (
	"cmp"
	"errors"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/catchup"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server/store/segment"
)

// An Awaited is what one epoch had in objects that are missing, cut short or damaged, and has
// not been repaired. The objects may yet come back with it.
type Awaited struct {
	Epoch uint32
	// Indexes are those that are held nowhere else, by the hash of their checkpoint.
	Indexes map[chain.Hash]catchup.Ranges

	pieces []piece
}

// Numbers returns the first sequence number of the awaited pieces, and the one after their last.
func (a *Awaited) Numbers() (first, next uint64) {
	first = a.pieces[0].Span.FirstSeq
	for _, p := range a.pieces {
		first, next = min(first, p.Span.FirstSeq), max(next, p.Span.NextSeq)
	}
	return first, next
}

// AwaitsObject reports whether something of a stream is awaited.
func (s *Store) AwaitsObject(name chain.Stream) (bool, error) {
	awaited, err := s.FirstAwaited(name, 0)
	return awaited != nil, err
}

// LacksObjects reports whether any object, on a disk or in the remote store, is missing, cut short or damaged.
//
// Every answer asks this. So the segments are looked through only after a loss, and only until none is lacking.
func (s *Store) LacksObjects() bool {
	losses := s.Losses()
	if s.objectsWholeAt.Load() == losses+1 {
		return false
	}
	s.awaitLossUnderWay()
	if slices.ContainsFunc(s.view.Load().segments, (*file).mayBeAwaited) {
		return true
	}
	s.objectsWholeAt.Store(losses + 1)
	return false
}

// FirstAwaited returns what is awaited of the lowest such epoch from a given one on, or nil.
func (s *Store) FirstAwaited(name chain.Stream, from uint32) (*Awaited, error) {
	return s.FirstAwaitedIn(name, chain.Range{First: from, Last: chain.Everything.Last})
}

// FirstAwaitedIn is FirstAwaited for a range of epochs.
func (s *Store) FirstAwaitedIn(name chain.Stream, epochs chain.Range) (*Awaited, error) {
	return s.firstAwaited(name, epochs, (*file).awaits)
}

func (s *Store) firstAwaited(name chain.Stream, epochs chain.Range, isWanted filter) (first *Awaited, err error) {
	err = s.eachAwaited(name, epochs, isWanted, func(awaited *Awaited) error {
		first = awaited
		return errAwaited
	})
	if err == errAwaited {
		return first, nil
	}
	return nil, err
}

// EachAwaited calls each for every epoch of which something is awaited, in their order.
func (s *Store) EachAwaited(name chain.Stream, epochs chain.Range, each func(*Awaited) error) error {
	return s.eachAwaited(name, epochs, (*file).awaits, each)
}

func (s *Store) eachAwaited(name chain.Stream, epochs chain.Range, isWanted filter, each func(*Awaited) error) error {
	if !s.LacksObjects() {
		return nil
	}
	return s.walk(name, epochs, func(parts []part, left *chain.Range) error {
		missing, err := s.piecesOfMissingObjects(parts, *left, isWanted)
		if err != nil || len(missing) == 0 {
			return err
		}
		held, err := s.untidyPieces(name, besideMissing(parts), *left)
		if err != nil {
			return err
		}
		slices.SortFunc(missing, comparePieces)
		for epoch := range byEpoch(missing) {
			awaited := awaitedAmong(epoch, held)
			if awaited == nil {
				continue
			}
			if err := each(awaited); err != nil {
				return err
			}
		}
		return nil
	})
}

// AwaitedStretches returns the stretches that the awaited epochs of a stream would have, if the objects were back.
func (s *Store) AwaitedStretches(name chain.Stream) ([]chain.Stretch, error) {
	s.awaitLossUnderWay()
	var wouldHold chain.Holdings
	edge := chain.Outline{Epoch: s.purges.Load().lastShown(name)} // see StretchesToCompare
	err := s.walk(name, chain.Everything, func(parts []part, left *chain.Range) error {
		missing, err := s.piecesOfMissingObjects(parts, *left, (*file).awaits)
		if err != nil || len(missing) == 0 {
			return err
		}
		held, err := s.untidyPieces(name, besideMissing(parts), *left)
		if err != nil {
			return err
		}
		heldOf := map[uint32][]piece{}
		for epoch := range byEpoch(held) {
			heldOf[epoch[0].Epoch] = epoch
		}
		slices.SortFunc(missing, comparePieces)
		for epoch := range byEpoch(missing) {
			awaited := awaitedAmong(epoch, held)
			if awaited == nil {
				continue
			}
			// Pieces that overlap make the stretch look broken. That only puts more in doubt.
			pieces := slices.Concat(awaited.pieces, heldOf[awaited.Epoch])
			slices.SortFunc(pieces, comparePieces)
			outline := linkedOutline(pieces)
			if outline.Epoch == edge.Epoch {
				edge.Spans = slices.Clone(outline.Spans)
			}
			wouldHold.Put(outline)
		}
		return nil
	})
	return chain.DivideAfter(wouldHold.Stretches(), edge), err
}

// besideMissing returns those of a chapter's parts that may share an epoch with a missing object.
// When one disk of sixty is lost, that is few.
func besideMissing(parts []part) (beside []part) {
	var missing segment.Summary
	for i := range parts {
		if parts[i].file.mayBeAwaited() {
			missing.Join(&parts[i].Summary)
		}
	}
	for _, p := range parts {
		if len(missing.Held(p.Bounds())) > 0 {
			beside = append(beside, p)
		}
	}
	return beside
}

// errAwaited ends the walk of FirstAwaited.
var errAwaited = errors.New("a piece of a missing object is held nowhere else")

// awaitedAmong returns what one epoch's missing pieces had at positions that some sorted pieces lack, or nil.
func awaitedAmong(missing, held []piece) *Awaited {
	awaited := &Awaited{Epoch: missing[0].Epoch, Indexes: map[chain.Hash]catchup.Ranges{}}
	heldUnder := map[chain.Hash]catchup.Ranges{}
	first, _ := slices.BinarySearchFunc(held, awaited.Epoch, func(p piece, epoch uint32) int { return cmp.Compare(p.Epoch, epoch) })
	for i := first; i < len(held) && held[i].Epoch == awaited.Epoch; i++ {
		span := &held[i].Span
		heldUnder[span.Checkpoint] = heldUnder[span.Checkpoint].With(span.Indexes)
	}
	for _, p := range missing {
		checkpoint := p.Span.Checkpoint
		lacking := catchup.Ranges{p.Span.Indexes}.Without(heldUnder[checkpoint])
		if len(lacking) > 0 {
			awaited.Indexes[checkpoint] = awaited.Indexes[checkpoint].With(lacking...)
			awaited.pieces = append(awaited.pieces, p)
		}
	}
	if len(awaited.pieces) == 0 {
		return nil
	}
	return awaited
}

// StopAwaiting is for what the caller has shown never to have been saved.
// It deletes nothing, and lasts until the object is back or the store is closed.
func (s *Store) StopAwaiting(awaited *Awaited) {
	for _, p := range awaited.pieces {
		p.file.stopAwaiting(p.Extents[0].Offset)
	}
}

func (f *file) stopAwaiting(block int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.cut && !f.bad[block|awaitedBit] {
		return // it has come back meanwhile
	}
	if f.neverSaved == nil {
		f.neverSaved = map[int64]bool{}
	}
	f.neverSaved[block] = true
}

func (f *file) wasNeverSaved(block int64) bool {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.neverSaved[block]
}

func (f *file) lacksSomeOfObject() bool {
	return f.isMoved() && f.hurt.Load() && f.objectEnd() < f.RemoteSize
}

// piecesOfMissingObjects reads the indexes that such segments still have on the local disk.
func (s *Store) piecesOfMissingObjects(parts []part, epochs chain.Range, isWanted filter) (missing []piece, err error) {
	for _, p := range parts {
		if !p.file.mayBeAwaited() {
			continue
		}
		encoded, err := s.readExtent(p.file, p.index)
		if err != nil {
			return nil, err
		}
		x, err := s.parsed.index(encoded, p.file, p.index.Offset)
		if err != nil {
			continue // without its index, the object would bring nothing back
		}
		for _, listed := range x.Pieces {
			if epochs.Has(listed.Epoch) && isWanted(p.file, &listed) {
				missing = append(missing, piece{Piece: listed, file: p.file})
			}
		}
	}
	return missing, nil
}
