package ledger

import (
	"errors"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/server/price"
	"github.com/shardwitness/shardwitness/internal/server/store"
)

// This file reads a stream from the store. Nothing in it needs the stream's lock, and
// nothing in it sees the records that are still on their way to the disk.

// errEnough ends one of the store's walks early.
var errEnough = errors.New("enough")

// lookUpPrice returns what it takes to find one of the stream's epochs on the disk. The
// store reads an index for that, which a thief can make long with fragments.
func (s *StreamState) lookUpPrice() budget.Work { return price.LookUp + s.fragmentsPrice() }

func (s *StreamState) fragmentsPrice() budget.Work {
	fragments := min(s.fragments.Load(), maxFragmentsCharged)
	return price.Fragment * budget.Work(fragments)
}

// readEpoch returns what the disk has of an epoch, which may be nothing.
func (s *StreamState) readEpoch(number uint32) (*EpochState, error) {
	e := emptyEpoch(number)
	err := s.ledger.store.Outlines(s.id, chain.Only(number), func(stored chain.Outline) error {
		e = storedEpoch(stored)
		return nil
	})
	return e, err
}

// readWholeEpoch is readEpoch from the store's memory, and returns nil where that does not
// suffice. It leaves out when the epoch was received, so its result must not be loaded or listed.
func (s *StreamState) readWholeEpoch(number uint32, bill *budget.Work) (*EpochState, error) {
	*bill += s.fragmentsPrice() + price.ComparedStretch
	span, isKnown, err := s.ledger.store.WholeEpoch(s.id, number)
	if !isKnown || err != nil {
		return nil, err
	}
	return storedEpoch(chain.Outline{Epoch: number, Spans: []chain.Span{span}}), nil
}

// readLowestEpoch returns the lowest of some epochs that the disk has, or else the last of them.
func (s *StreamState) readLowestEpoch(epochs chain.Range) (uint32, error) {
	lowest := epochs.Last
	err := s.ledger.store.Outlines(s.id, epochs, func(stored chain.Outline) error {
		lowest = stored.Epoch
		return errEnough
	})
	if err != nil && !errors.Is(err, errEnough) {
		return 0, err
	}
	return lowest, nil
}

// readHeaders passes on an epoch's headers at the given indexes, and others around them.
func (s *StreamState) readHeaders(epoch uint32, indexes chain.Range, bill *budget.Work, each func(*chain.SignedHeader)) error {
	*bill += s.lookUpPrice()
	var shares []chain.Share
	return s.ledger.store.ReadHeaders(s.id, epoch, indexes, func(block store.Block) error {
		var err error
		shares, err = chain.ParseRun(shares[:0], block.Bytes)
		for i := range shares {
			// The store reads the data too, although it passes on only the headers.
			*bill += price.Answer + budget.Work(shares[i].Size/disperse.Needed)
			each(&shares[i].SignedHeader)
		}
		return err
	})
}

// readCheckpoint returns one of an epoch's checkpoints, or nil if the disk does not have it.
func (s *StreamState) readCheckpoint(epoch uint32, hash chain.Hash, bill *budget.Work) (*chain.Checkpoint, error) {
	*bill += s.lookUpPrice()
	var found *chain.Checkpoint
	err := s.ledger.store.Read(s.id, chain.Only(epoch), chain.Only(0), false, func(block store.Block) error {
		if c := checkpointIn(block); c != nil && c.Hash() == hash {
			found = c
		}
		return nil
	})
	return found, err
}

// checkpointIn returns nil if a block is anything but a checkpoint.
func checkpointIn(block store.Block) *chain.Checkpoint {
	if !block.Checkpoint {
		return nil
	}
	c, err := chain.ParseCheckpoint(block.Bytes)
	if err != nil {
		return nil
	}
	return c
}
