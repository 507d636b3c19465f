package store

import "github.com/shardwitness/shardwitness/internal/chain"

// Stretches sums up all that is committed of a stream, and neither damaged nor
// expired.
func (s *Store) Stretches(name chain.Stream) ([]chain.Stretch, error) {
	var held chain.Holdings
	err := s.walk(name, chain.Everything, func(parts []part, left *chain.Range) error {
		pieces, err := s.pieces(name, parts, *left)
		for epoch := range byEpoch(pieces) {
			held.Put(linkedOutline(epoch))
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return held.Stretches(), nil
}
