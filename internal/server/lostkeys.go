package server

import (
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/store"
)

// A server that lacks an earlier key of its own may still have the disk that it filled under that key.
// Its files then match its peers', but it can open no key share in them, and so is of no use to a rebuild.
// It stays out of the margin until no such epoch is left. It takes only epochs whose key share it can
// open (R8, R15), so it comes by another only if old files are put back.

// lacksAKeyFrom reports whether a key that the server has had at some version of the cluster file, or since, is lost.
func (s *Server) lacksAKeyFrom(version uint32) bool {
	for _, listed := range s.Cluster().Servers[s.index].From(version) {
		isListed := func(own identity.Generation) bool { return trust.Key(own.Unwrap.PublicKey().Bytes()) == listed.Unwrap }
		if !slices.ContainsFunc(s.config.Identity.Keys, isListed) {
			return true
		}
	}
	return false
}

// mayHoldUnopenable reports whether some epoch in the store may be wrapped to a key that the server has lost.
func (s *Server) mayHoldUnopenable() bool {
	if !s.lacksAKey {
		return false
	}
	losses := s.allOpenableAt.Load()
	return losses == nil || *losses != s.store.Losses()
}

// watchLostKeys finds out when the epochs in question have gone. It runs until the server stops,
// and begins anew at each loss, since the store counts a file that is put back as one.
func (s *Server) watchLostKeys() {
	tick := time.NewTicker(housekeepingEvery)
	defer tick.Stop()
	searchedAt := s.store.Losses()
	streams := s.store.Streams("")
	for {
		losses := s.store.Losses()
		if losses != searchedAt {
			searchedAt, streams = losses, s.store.Streams("")
		}
		for len(streams) > 0 && s.ctx.Err() == nil && !s.mayNeedALostKey(streams[0]) {
			streams = streams[1:]
		}
		if len(streams) == 0 {
			s.allOpenableAt.Store(&losses)
		}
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
	stretches, err := s.store.Stretches(stream)
	if err != nil {
		return true
	}
	if len(stretches) == 0 {
		return false
	}
	oldest, err := s.store.Checkpoints([]store.EpochName{{Stream: stream, Epoch: stretches[0].Epochs.First}})
	if err != nil || oldest[0] == nil {
		return true
	}
	return s.lacksAKeyFrom(oldest[0].ClusterVersion)
}
