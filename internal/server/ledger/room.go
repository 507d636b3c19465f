package ledger

import (
	"math/bits"
	"slices"
	"sync"

	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file shares out the memory in which offers wait (R26).
//
// Thieves can fill any room with offers that are never agreed, and those look like an honest host's in an outage. So
// the server does not try to tell them apart. When the room is full, the life that holds most gives way to any that
// would hold less. Lives are compared by their class, which grows by one as what they hold doubles.
//
// So a life always has room for as much as half of an equal share, as long as that is leastOccupant or more. And
// it loses room only to a life of a lower class, which means that equals never push each other out.

var errGaveWay = &wire.Error{Code: wire.CodeLater, Text: "this host had the most waiting here, and others needed the room"}

// classOf is zero for a life that holds too little to give way.
func classOf(waitingBytes int64) int { return bits.Len64(uint64(waitingBytes / leastOccupant)) }

// occupants has the lives of each class above zero. Few honest lives are in any.
type occupants struct {
	mu      sync.Mutex
	ofClass [64][]*StreamState
}

func (o *occupants) move(s *StreamState, from, to int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if from > 0 {
		lives := o.ofClass[from]
		last := lives[len(lives)-1]
		last.placeInClass = s.placeInClass
		lives[last.placeInClass] = last
		o.ofClass[from] = slices.Delete(lives, len(lives)-1, len(lives))
	}
	if to > 0 {
		s.placeInClass = len(o.ofClass[to])
		o.ofClass[to] = append(o.ofClass[to], s)
	}
}

// lockLargest locks and returns a life of the highest class above some, or returns nil.
// It passes over those that are locked, since the caller holds the lock of another.
func (o *occupants) lockLargest(above int) *StreamState {
	o.mu.Lock()
	defer o.mu.Unlock()
	for class := len(o.ofClass) - 1; class > above; class-- {
		for _, s := range o.ofClass[class] {
			if s.mu.TryLock() {
				return s
			}
		}
	}
	return nil
}

func (s *StreamState) addWaitingBytes(bytes int64) {
	before := classOf(s.waitingBytes)
	s.waitingBytes += bytes
	s.desk().waitingBytes += bytes
	if after := classOf(s.waitingBytes); after != before {
		s.ledger.occupants.move(s, before, after)
	}
	if bytes < 0 && s.roomFreed != nil {
		close(s.roomFreed)
		s.roomFreed = nil
	}
}

// makeRoomToWait reports whether an offer may be kept in memory, if need be in place of other lives' offers.
func (s *StreamState) makeRoomToWait(offer *Offer) bool {
	if len(s.unsecured) >= maxUnsecured || s.waitingBytes >= maxWaitingOfLife {
		return false
	}
	size := waitingMemory(offer.Record.Checkpoint, len(offer.Record.Share.Data))
	for !s.hasRoomFor(size) {
		largest := s.ledger.occupants.lockLargest(classOf(s.waitingBytes + size))
		if largest == nil {
			return false
		}
		hasGivenWay := largest.giveWay()
		largest.unlock()
		if !hasGivenWay {
			return false
		}
	}
	return true
}

// hasRoomFor lets a life take only a part of what is still free, so that few floods leave the room full.
func (s *StreamState) hasRoomFor(size int64) bool {
	free := s.ledger.waitingRoom - s.ledger.totals.waitingBytes.Load() - s.desk().waitingBytes
	return size <= free && s.waitingBytes < free/waitingPartOfLife
}

// giveWay puts off the last that waits of a life, and reports whether it could. All votes and records stay.
//
// A receipt that waits for this server's own commit stays too. Its ballot would go on waiting for that, so
// a thief could have any number of them while the disk hangs.
func (s *StreamState) giveWay() bool {
	for _, b := range slices.Backward(s.ballots) {
		if b.hasOffer() {
			s.giveUp(b, errGaveWay)
			return true
		}
	}
	for _, b := range slices.Backward(s.unsecured) {
		if b.has(isOnDisk) {
			s.putOffOwed(b, errGaveWay)
			return true
		}
	}
	return false
}

// WaitingBytes returns the memory of the offers that are not agreed yet.
func (l *Ledger) WaitingBytes() int64 { return max(0, l.totals.waitingBytes.Load()) }
