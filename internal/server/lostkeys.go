package server

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/store"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file is R52: what a server does with an epoch that is wrapped to a key which it has lost.
//
// A host that could not hear of the new keys has sealed to the old ones, and all its later entries wait
// behind that. So the server takes such an epoch, under three rules:
//
//   - It can check no ticket, so it votes only for what four peers have (see voting.Vouchers).
//   - It can give no key share, so its receipt is a weak one unless seven servers can (see sevenHaveTheirKeys).
//   - It is of no use to a rebuild of that epoch, so it stays out of the margin until the epoch has gone.

var errKeyLost = errors.New("the checkpoint is good, but wrapped to a key that this server has lost")

// errUnvouched is no refusal. It says that a request has to go through awaitVouchers, and can then be tried again.
var errUnvouched = errors.New("four peers have yet to vouch for the record")

var errNotVouched = &wire.Error{Code: wire.CodeLater, Text: "this server has lost the key to this epoch, and fewer than four others have the record"}

// awaitVouchers waits until four peers have a request's record, for as long as an offer may wait (R8).
func (in *intake) awaitVouchers(r *request, bill *budget.Work) error {
	vote := r.vote()
	// What this server has voted for was vouched for then.
	if in.server.holdingOf(&vote, bill).Has() {
		return nil
	}
	ctx, cancel := context.WithTimeout(in.from.meter.Context(), agree.OfferWaits)
	defer cancel()
	if !in.server.vouchers.Await(ctx, vote) {
		return errNotVouched
	}
	return nil
}

// keylessEpochs has the newest epoch of each stream that the server has met without having its key, in this run.
type keylessEpochs struct {
	mu     sync.Mutex
	newest map[chain.Stream]uint32
}

// add comes before the epoch's checkpoint can be stored.
func (k *keylessEpochs) add(stream chain.Stream, epoch uint32) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.newest == nil {
		k.newest = map[chain.Stream]uint32{}
	}
	k.newest[stream] = max(k.newest[stream], epoch)
}

// forgetDeleted forgets the streams that are cut beyond those epochs, or purged whole.
func (k *keylessEpochs) forgetDeleted(keepable func(chain.Stream) chain.Range) {
	k.mu.Lock()
	newest := maps.Clone(k.newest)
	k.mu.Unlock()
	for stream, epoch := range newest {
		if keepable(stream).Overlaps(chain.Range{First: 1, Last: epoch}) {
			continue
		}
		k.mu.Lock()
		if k.newest[stream] == epoch {
			delete(k.newest, stream)
		}
		k.mu.Unlock()
	}
}

func (k *keylessEpochs) isEmpty() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return len(k.newest) == 0
}

func (k *keylessEpochs) streams() []chain.Stream {
	k.mu.Lock()
	defer k.mu.Unlock()
	return slices.Collect(maps.Keys(k.newest))
}

// lacksAKeyFrom reports whether a key that the server has had at some version of the cluster file, or since, is lost.
func (s *Server) lacksAKeyFrom(version uint32) bool {
	return slices.ContainsFunc(s.Cluster().Servers[s.index].From(version), s.hasLost)
}

// lacksTheKeyAt reports whether the key that the server had at some version of the cluster file is lost.
func (s *Server) lacksTheKeyAt(version uint32) bool {
	return s.hasLost(s.Cluster().Servers[s.index].From(version)[0])
}

func (s *Server) hasLost(listed trust.Generation) bool {
	isListed := func(own identity.Generation) bool { return trust.Key(own.Unwrap.PublicKey().Bytes()) == listed.Unwrap }
	return !slices.ContainsFunc(s.config.Identity.Keys, isListed)
}

// mayHoldUnopenable reports whether some epoch in the store may be wrapped to a key that the server has lost.
func (s *Server) mayHoldUnopenable() bool {
	if !s.lacksAKey {
		return false
	}
	losses := s.allOpenableAt.Load()
	return losses == nil || *losses != s.store.Losses() || !s.keyless.isEmpty()
}

// watchLostKeys finds out when the epochs in question have gone. It runs until the server stops,
// and begins anew at each loss, since the store counts a file that is put back as one.
func (s *Server) watchLostKeys() {
	tick := time.NewTicker(housekeepingEvery)
	defer tick.Stop()
	searchedAt := s.store.Losses()
	streams := s.store.Streams("")
	unsearched := streams
	for {
		losses := s.store.Losses()
		if losses != searchedAt {
			searchedAt, streams = losses, s.store.Streams("")
			unsearched = streams
		}
		for len(streams) > 0 && s.ctx.Err() == nil && !s.mayNeedALostKey(streams[0]) {
			streams = streams[1:]
		}
		if len(streams) == 0 {
			s.allOpenableAt.Store(&losses)
		}
		s.keyless.forgetDeleted(s.store.Keepable)
		for len(streams) > 0 && len(unsearched) > 0 && s.ctx.Err() == nil && !s.needsALostKey(unsearched[0]) {
			unsearched = unsearched[1:]
		}
		hasFoundOne := len(streams) > 0 && len(unsearched) > 0
		if !hasFoundOne && len(streams) > 0 {
			hasFoundOne = s.needsALostKey(streams[0]) // it may have been unreadable when it was searched
		}
		s.holdsUnopenable.Store(hasFoundOne || slices.ContainsFunc(s.keyless.streams(), s.needsALostKey))
		select {
		case <-s.ctx.Done():
			return
		case <-tick.C:
		}
	}
}

// mayNeedALostKey goes by the oldest epoch that is held of a stream, since a host never returns to
// an earlier cluster file. What cannot be read may need any key.
func (s *Server) mayNeedALostKey(stream chain.Stream) bool {
	oldest, err := s.oldestCheckpoint(stream)
	return err != nil || oldest != nil && s.lacksAKeyFrom(oldest.ClusterVersion)
}

// needsALostKey reports whether any epoch that is held of a stream is known to be wrapped to a lost key.
func (s *Server) needsALostKey(stream chain.Stream) bool {
	stretches, _ := s.store.Stretches(stream) // what cannot be read is only a doubt
	return slices.ContainsFunc(stretches, func(held chain.Stretch) bool { return s.anyNeedsALostKey(stream, held.Epochs) })
}

// anyNeedsALostKey halves some epochs until both ends have the same key. A host never returns to an earlier
// cluster file, so all between have that key too.
func (s *Server) anyNeedsALostKey(stream chain.Stream, epochs chain.Range) bool {
	ends, err := s.store.Checkpoints([]store.EpochName{{Stream: stream, Epoch: epochs.First}, {Stream: stream, Epoch: epochs.Last}})
	if err != nil {
		return false
	}
	var keys [2]trust.Key // zero for an epoch that is held without its checkpoint
	for i, end := range ends {
		if end == nil {
			continue
		}
		if s.lacksTheKeyAt(end.ClusterVersion) {
			return true
		}
		keys[i] = s.Cluster().Servers[s.index].From(end.ClusterVersion)[0].Unwrap
	}
	if keys[0] == keys[1] || epochs.Last-epochs.First < 2 {
		return false
	}
	middle := epochs.First + (epochs.Last-epochs.First)/2
	return s.anyNeedsALostKey(stream, chain.Range{First: epochs.First, Last: middle}) ||
		s.anyNeedsALostKey(stream, chain.Range{First: middle, Last: epochs.Last})
}

var errNoCheckpoint = errors.New("the oldest epoch is held without its checkpoint")

// oldestCheckpoint returns nil if nothing is held of the stream.
func (s *Server) oldestCheckpoint(stream chain.Stream) (*chain.Checkpoint, error) {
	stretches, err := s.store.Stretches(stream)
	if err != nil || len(stretches) == 0 {
		return nil, err
	}
	oldest, err := s.store.Checkpoints([]store.EpochName{{Stream: stream, Epoch: stretches[0].Epochs.First}})
	if err != nil {
		return nil, err
	}
	if oldest[0] == nil {
		return nil, errNoCheckpoint
	}
	return oldest[0], nil
}
