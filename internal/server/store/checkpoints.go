package store

import (
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// An EpochName names one epoch of one stream.
type EpochName struct {
	Stream chain.Stream
	Epoch  uint32
}

// Checkpoints returns one checkpoint of each of some epochs, or nil where the files have none.
//
// A cut needs one of each life, from a time that has long since moved to the remote store. So it
// waits for many of those at once. The local disk gets one read at a time, as from any reader.
func (s *Store) Checkpoints(epochs []EpochName) (found []*chain.Checkpoint, err error) {
	err = againIfRetired(func() error {
		found = make([]*chain.Checkpoint, len(epochs))
		var remoteReads errgroup.Group
		err := s.beginReadingCheckpoints(epochs, found, &remoteReads)
		return errors.Join(err, remoteReads.Wait())
	})
	return found, err
}

func (s *Store) beginReadingCheckpoints(epochs []EpochName, found []*chain.Checkpoint, remoteReads *errgroup.Group) error {
	for i, name := range epochs {
		pieces, err := s.checkpointsIn(name.Stream, intersect(chain.Only(name.Epoch), s.unexpired(name.Stream)))
		if err != nil {
			return err
		}
		if len(pieces) == 0 {
			continue
		}
		read := func() (err error) {
			found[i], err = s.readCheckpoint(name.Stream, &pieces[0])
			return err
		}
		if !isRemote(pieces[0]) {
			if err := read(); err != nil {
				return err
			}
			continue
		}
		s.bucket.checkpointReads <- struct{}{}
		remoteReads.Go(func() error {
			defer func() { <-s.bucket.checkpointReads }()
			return read()
		})
	}
	return nil
}

// readCheckpoint returns nil if the piece is damaged, which counts as a loss.
func (s *Store) readCheckpoint(name chain.Stream, p *piece) (*chain.Checkpoint, error) {
	d := decoder{store: s, stream: name, source: s.readBlock}
	block, err := d.block(p)
	if block == nil || err != nil {
		return nil, err
	}
	return chain.ParseCheckpoint(block)
}
