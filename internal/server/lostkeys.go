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
// It stays out of the margin until no such epoch is left. It cannot come by another, since it takes
// only epochs whose key share it can open (R8, R15).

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

// watchLostKeys clears mayHoldUnopenable once the epochs in question have gone.
func (s *Server) watchLostKeys() {
	tick := time.NewTicker(housekeepingEvery)
	defer tick.Stop()
	streams := s.store.Streams("")
	for {
		for len(streams) > 0 && s.ctx.Err() == nil && !s.mayNeedALostKey(streams[0]) {
			streams = streams[1:]
		}
		if len(streams) == 0 {
			s.mayHoldUnopenable.Store(false)
			return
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
