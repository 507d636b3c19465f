package store

import (
	"slices"
	"sync"
	"weak"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// A thief's chapter has megabytes of pieces, and liars can ask about it as fast as the server
// answers. If each answer left those to the collector, they could outrun it, and take the server
// past its memory (R26). So that memory is used again.

// spares keeps values that are not in use, until the next collection. A sync.Pool would keep
// one for each processor, which on a large machine is more than were ever in use at once.
type spares[T any] struct {
	mu   sync.Mutex
	idle []weak.Pointer[T]
}

func (s *spares[T]) take() *T {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.idle) > 0 {
		last := len(s.idle) - 1
		value := s.idle[last].Value()
		s.idle = s.idle[:last]
		if value != nil {
			return value
		}
	}
	return new(T)
}

func (s *spares[T]) giveBack(value *T) {
	pointer := weak.Make(value)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.idle = append(s.idle, pointer)
}

// A largeIndex is the memory for reading an index that parsedIndexes would not keep.
type largeIndex struct {
	index
	bytes []byte
}

var (
	spareIndexes spares[largeIndex]
	sparePieces  spares[[]piece]
)

// withPieces is untidyPieces for a caller that keeps nothing of the list once use has returned.
func (s *Store) withPieces(name chain.Stream, parts []part, epochs chain.Range, use func([]piece) error) error {
	list := sparePieces.take()
	pieces, err := s.listPiecesIn(*list, name, parts, epochs, isHeld)
	if err != nil {
		return err
	}
	defer func() {
		clear(pieces) // they would keep their files from being collected
		*list = pieces
		sparePieces.giveBack(list)
	}()
	return use(pieces)
}

// withIndex shows use the pieces of a part of a segment. It may keep copies of them, but not the list.
func (s *Store) withIndex(p *part, use func([]piece)) (isSound bool, err error) {
	if p.index.length <= maxParsed {
		b, err := s.readExtent(p.file, p.index)
		if err != nil {
			return false, err
		}
		x, damage := s.parsed.index(b, p.file, p.index.offset)
		if damage == nil {
			use(x.pieces)
		}
		return damage == nil, nil
	}

	large := spareIndexes.take()
	defer func() {
		clear(large.pieces) // or the next to be parsed would overwrite the extents of the copies
		spareIndexes.giveBack(large)
	}()
	large.bytes = slices.Grow(large.bytes[:0], int(p.index.length))[:p.index.length]
	b, err := s.readAt(p.file, large.bytes, p.index.offset, durable.Read)
	if err != nil {
		return false, err
	}
	x, damage := large.parse(b, p.file)
	if damage == nil {
		use(x.pieces)
	}
	return damage == nil, nil
}
