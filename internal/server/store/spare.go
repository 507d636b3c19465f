package store

import (
	"slices"
	"sync"
	"weak"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server/store/segment"
)

// A thief's chapter has megabytes of pieces, and liars can ask about it many times at once, and as
// fast as the server answers (R26). So a read holds only a section of such a chapter at a time. It
// also uses the memory of earlier reads again, or they could outrun the collector.

const (
	manyPieces    = 2048 // a chapter that may have more is read in sections
	sectionEpochs = 32
)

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

var (
	spareIndexBytes spares[[]byte]
	sparePieces     spares[[]piece]
)

// hasManyPieces reports whether the parts of a chapter may have more than manyPieces.
func hasManyPieces(parts []part) bool {
	var pieces int64
	for _, p := range parts {
		pieces += p.index.Length/segment.LeastPieceSize + int64(p.inLog)
	}
	return pieces > manyPieces
}

// bySection shows use the untidy pieces of one chapter's parts, in order, and some whole epochs at a
// time. It must not keep their list. As with a visitor of walk, left.First moves past what is done.
func (s *Store) bySection(name chain.Stream, parts []part, left *chain.Range, use func([]piece) error) error {
	wanted := intersect(*left, segment.EpochsOf(parts[0].Chapter))
	width := uint32(1 << segment.ChapterBits)
	if hasManyPieces(parts) {
		width = sectionEpochs
	}
	for section := wanted; section.First <= wanted.Last; section.First = section.Last + 1 {
		section.Last = section.First + min(width-1, wanted.Last-section.First)
		left.First = section.First
		if err := s.withPieces(name, parts, section, use); err != nil || section.Last == wanted.Last {
			return err
		}
	}
	return nil
}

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

// appendFromLargeIndex appends the wanted pieces of an index that parsedIndexes would not keep,
// without ever having the others in memory. It appends nothing of a damaged one.
func (s *Store) appendFromLargeIndex(pieces []piece, p *part, isWanted filter) (_ []piece, isSound bool, err error) {
	buffer := spareIndexBytes.take()
	defer spareIndexBytes.giveBack(buffer)
	*buffer = slices.Grow((*buffer)[:0], int(p.index.Length))[:p.index.Length]
	b, err := s.readAt(p.file, *buffer, p.index.Offset, durable.Read)
	if err != nil {
		return nil, false, err
	}
	r, count, damage := new(segment.Index).BeginParsing(b, p.file.id)
	if damage != nil {
		return pieces, false, nil
	}
	before := len(pieces)
	var next segment.Piece
	for range count {
		r.Next(&next)
		if len(next.Extents) > 0 && isWanted(p.file, &next) {
			pieces = append(pieces, piece{Piece: next, file: p.file})
			next.Extents = nil // they now belong to that copy
		}
	}
	if !r.IsSound() {
		return slices.Delete(pieces, before, len(pieces)), false, nil
	}
	return pieces, true, nil
}
