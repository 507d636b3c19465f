package server

import (
	"sync"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
)

// This file is the server's part in expiry (R14): it hears what its peers have closed.
// The ledger keeps its own promise, to give no receipt in an epoch that it has closed.

// A closingTable has what each peer last said that it has closed of each stream.
// It is not saved: nothing more is deleted after a start until the peers are heard again.
type closingTable struct {
	mu       sync.Mutex
	byStream map[chain.Stream]expiry.Closings
}

func (t *closingTable) note(id chain.Stream, peer int, closed uint32) {
	t.mu.Lock()
	defer t.mu.Unlock()
	closings := t.byStream[id]
	if closings[peer] == closed {
		return
	}
	closings[peer] = closed
	if t.byStream == nil {
		t.byStream = map[chain.Stream]expiry.Closings{}
	}
	t.byStream[id] = closings
}

func (t *closingTable) of(id chain.Stream) expiry.Closings {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.byStream[id]
}

// NoteClosed passes over streams of which nothing is closed here. The word of peers is
// of no use for those yet, and a liar could make up any number of them.
func (h *holder) NoteClosed(peer int, id chain.Stream, closed uint32) {
	if h.server.store.OpenFrom(id) > 0 {
		h.server.closings.note(id, peer, closed)
	}
}

// highestFloor tells the store how far it may delete a stream that it has closed.
func (s *Server) highestFloor(id chain.Stream, closedHere uint32) uint32 {
	closings := s.closings.of(id)
	closings[s.index] = closedHere
	return closings.HighestFloor()
}
