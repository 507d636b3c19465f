package server

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file has a server answer for the image of its disks (R1). It reads as any other, but takes
// nothing, repairs nothing, calls no peer, and admits only the process that has opened it.

// An image is what such a server knows in the place of its peers and the authority.
type image struct {
	reader *trust.Grant
	state  chain.State
	// unvouched are the hosts for which it stays starting.
	unvouched []string
}

// OpenImage is Open for an image. The machine's disk has to refuse all changes.
// The server says that it is starting, until CountImage is called.
func OpenImage(c Config, holds expiry.SealedHolds, reader *trust.Grant) (*Server, error) {
	if _, err := c.Machine.Disk().Stat(filepath.Join(c.Data, "store")); err != nil {
		return nil, fmt.Errorf("%s is not a server's data folder: %w", c.Data, err)
	}
	s, err := open(c)
	if err != nil {
		return nil, err
	}
	s.image = &image{reader: reader, state: chain.Starting}
	if !s.store.IsReadOnly() {
		return nil, errors.Join(errors.New("the disk of an image has to be read-only"), s.Close())
	}
	s.orders.ApplyHoldsToImage(holds)
	return s, nil
}

// ImageEndsWithin is how much later than its ImageEnd a server may have run, with nothing to store.
const ImageEndsWithin = 2 * steadyTimeEvery

// ImageEnd returns the last time at which an image shows its server to have run, or else zero.
func (s *Server) ImageEnd() time.Time {
	end := max(s.store.LastWritten(), s.keptSteadyTime())
	if end <= 0 {
		return time.Time{}
	}
	return time.UnixMicro(end)
}

// ImageMayHoldMore reports whether an image has files that its store could not take in. It then denies nothing.
func (s *Server) ImageMayHoldMore() bool { return s.store.MayHoldMore() }

// CountImage has an image's word count as that of a ready server, except on some hosts. It comes before Serve.
func (s *Server) CountImage(except ...string) { s.image.state, s.image.unvouched = chain.Ready, except }

// SignForImage signs the grant of the image's reader with the server's key.
func (s *Server) SignForImage() trust.ImageSignature {
	return s.image.reader.SignForImages(s.index, s.key)
}

// identify needs no credential, since TLS has shown that the caller holds the reader's key.
func (i *image) identify(shown *wire.Caller) (caller, error) {
	if shown.Key != i.reader.Link {
		return caller{}, refusef(wire.CodeDenied, "an image answers only the process that has opened it")
	}
	return caller{key: shown.Key, name: i.reader.Holder, grant: i.reader}, nil
}

// state returns how far the server has caught up, as it tells its readers.
func (s *Server) state() chain.State {
	if s.image != nil {
		return s.image.state
	}
	return s.repairer.State()
}

// stateFor is state for one host.
func (s *Server) stateFor(host string) chain.State {
	if s.image == nil {
		return s.repairer.StateFor(host)
	}
	if slices.Contains(s.image.unvouched, host) {
		return chain.Starting
	}
	return s.image.state
}
