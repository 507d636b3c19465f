package server

import (
	"sync"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file is the server's part in expiry (R14): it hears what its peers have closed,
// and keeps its own promise.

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
func (h holder) NoteClosed(peer int, id chain.Stream, closed uint32) {
	if h.store.OpenFrom(id) > 0 {
		h.closings.note(id, peer, closed)
	}
}

// highestFloor tells the store how far it may delete a stream that it has closed.
func (s *Server) highestFloor(id chain.Stream, closedHere uint32) uint32 {
	closings := s.closings.of(id)
	closings[s.index] = closedHere
	return closings.HighestFloor()
}

// An expiredError refuses an offer for an epoch that is closed. It shows the checkpoint
// at which the stream is open. If a thief signed that one, the host learns from it
// that its keys were stolen, and stops (R7).
type expiredError struct {
	reason error
	shown  wire.Rival
}

func (e expiredError) Error() string { return e.reason.Error() }
func (e expiredError) Unwrap() error { return e.reason }

// checkOpen fails if the server has promised to give no receipt in an epoch. The stream is locked.
func (s *stream) checkOpen(number uint32) error {
	openFrom := s.store.OpenFrom(s.id)
	if number >= openFrom {
		return nil
	}
	refusal := expiredError{reason: refuse(wire.CodeExpired,
		"epochs below %d have expired; if this host has not come that far, its keys were copied and it must be enrolled again", openFrom)}

	// The refusal stands even if the disk cannot show the checkpoint just now.
	first, err := s.peek(openFrom)
	if err != nil || len(first.outline.Spans) == 0 {
		return refusal
	}
	shown, err := s.exhibit(first, first.outline.Spans[0].Checkpoint, nil)
	if err == nil {
		refusal.shown = *shown
	}
	return refusal
}
