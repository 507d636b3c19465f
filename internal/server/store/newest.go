package store

import "github.com/shardwitness/shardwitness/internal/protocol/chain"

// Newest is all that a server needs of a stream's newest epoch to go on with it after a start.
type Newest struct {
	Outline    chain.Outline
	Size       int64 // as Store.Size gives it
	Checkpoint *chain.Checkpoint
}

// ReadNewest returns a stream's newest epoch, and learns its enrollments on the way. It returns
// nil if the epoch has rivals or copies, or lacks a sound checkpoint on the local disk.
//
// Outlines, Size, Read and Enrollments give the same, but each reads all the epoch's indexes.
// A busy server has dozens of those, and after a start the whole fleet is waiting for them.
func (s *Store) ReadNewest(name chain.Stream) (newest *Newest, err error) {
	err = s.walk(name, chain.Only(s.lastStored(name)), func(parts []part, left *chain.Range) error {
		pieces, err := s.untidyPieces(name, parts, *left)
		if err != nil {
			return err
		}
		newest, err = s.sumUpNewest(name, pieces)
		return err
	})
	if newest == nil || err != nil {
		return nil, err
	}
	digest := newest.Checkpoint.Enrollment.Digest()
	s.learn(name, func(held *heldEnrollments) {
		held.add(digest)
		held.newestRead = true
	})
	return newest, nil
}

// sumUpNewest takes the sorted pieces of one epoch.
func (s *Store) sumUpNewest(name chain.Stream, pieces []piece) (*Newest, error) {
	if len(pieces) == 0 {
		return nil, nil
	}
	beginsWithLocalCheckpoint := pieces[0].IsCheckpoint() && !isRemote(pieces[0])
	if !beginsWithLocalCheckpoint {
		return nil, nil
	}
	hasRivalsOrCopies := overlap(pieces)
	if hasRivalsOrCopies {
		return nil, nil
	}
	d := decoder{store: s, stream: name, source: s.readBlock}
	block, err := d.block(&pieces[0])
	if block == nil || err != nil {
		return nil, err
	}
	checkpoint, err := chain.ParseCheckpoint(block)
	if err != nil || checkpoint.Stream() != name {
		return nil, nil
	}

	newest := &Newest{Outline: outline(pieces), Checkpoint: checkpoint}
	for i := range pieces {
		newest.Size += pieces[i].Size
	}
	return newest, nil
}
