package ledger

import (
	"math"

	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server/commit"
	"github.com/shardwitness/shardwitness/internal/tune/prefetch"
)

// This file lets a ballot's memory be used again, without anyone taking the new record for the old.
//
// Whoever does not hold a stream's lock knows a ballot only as a Ballot, which names one use of that memory.
// A use ends only once its record is marked and secured, and nothing can become of a ballot after that. So a
// Ballot of an earlier use gives the answers that it last gave, without the memory, and no decision about it
// has any effect. A ballot that ends in any other way is left to the collector.

// A Ballot stands for a record that the server has been offered or has voted for. It is comparable, and needs no lock.
type Ballot struct {
	memory *ballot
	stream *StreamState
	use    uint32
	lane   commit.Lane // the stream's, whose memory is seldom in the processor's cache
}

// flags are what may be known of a ballot without its stream's lock. They are the lower half of
// its state, and the number of its use is the upper half.
type flags uint32

const (
	// isWaiting says that it has an offer, or that receipts are owed for it. It changes only under the stream's lock.
	isWaiting flags = 1 << iota
	isKnownAsMarked
	// isLoaded says that the vote was in the file at the start. A crash may have kept it from being synced, so it is written again.
	isLoaded
	isFiled
	isSynced
	// hasEnded says that something has taken the vote's place, and isQueued that this is its own record.
	hasEnded
	isQueued
	// isOnDisk says that what has taken its place is durable.
	isOnDisk
	// isKept says that somebody reads the vote without the lock, so that this use never ends.
	isKept
	// isMissed says that it is a checkpoint that an agreed batch has had to wait for (missed.go).
	isMissed

	flagsOfEndedUse = isKnownAsMarked | hasEnded | isQueued | isOnDisk
)

func stateOf(use uint32, f flags) uint64 { return uint64(use)<<32 | uint64(f) }

func useOf(state uint64) uint32 { return uint32(state >> 32) }

// These are for the holder of the stream's lock, who has found the ballot in the stream.
func (b *ballot) has(f flags) bool { return flags(b.state.Load())&f == f }
func (b *ballot) set(f flags)      { b.state.Or(uint64(f)) }
func (b *ballot) unset(f flags)    { b.state.And(^uint64(f)) }

func (s *StreamState) handleOf(b *ballot) Ballot {
	return Ballot{memory: b, stream: s, use: useOf(b.state.Load()), lane: s.lane}
}

// endUse is for a ballot that has just been secured. It reports whether its memory is now free.
func (b *ballot) endUse() bool {
	state := b.state.Load()
	mayEnd := flags(state)&(flagsOfEndedUse|isWaiting|isKept) == flagsOfEndedUse && useOf(state) < math.MaxUint32
	return mayEnd && b.state.CompareAndSwap(state, stateOf(useOf(state)+1, 0))
}

// securedBallot stands for any marked record that is known to be secured.
var securedBallot = Ballot{memory: new(ballot), use: math.MaxUint32}

// noBallot never waits and is never stored, so nothing is said of it.
var noBallot = Ballot{memory: new(ballot)}

func (b Ballot) has(f flags) bool {
	state := b.memory.state.Load()
	if useOf(state) != b.use {
		return flagsOfEndedUse&f == f
	}
	return flags(state)&f == f
}

// set reports whether the use goes on, and if so whether it has had the flag before.
func (b Ballot) set(f flags) (isInUse, hadIt bool) {
	for {
		state := b.memory.state.Load()
		if useOf(state) != b.use {
			return false, false
		}
		if b.memory.state.CompareAndSwap(state, state|uint64(f)) {
			return true, flags(state)&f == f
		}
	}
}

// keep returns the ballot's memory, in which the vote and its origin will never change, or nil if its use has ended.
func (b Ballot) keep() *ballot {
	isInUse, _ := b.set(isKept)
	if !isInUse {
		return nil
	}
	return b.memory
}

// voteOfEndedUse is well formed, and no record has it.
var voteOfEndedUse = agree.Vote{Stream: chain.Stream{Host: "none", Life: 1}, Position: chain.Position{Epoch: 1}}

// Vote returns what the ballot is for, which must not be changed. For one that no longer waits, it may return the vote for nothing.
func (b Ballot) Vote() *agree.Vote {
	if kept := b.keep(); kept != nil {
		return &kept.vote
	}
	return &voteOfEndedUse
}

// IsWaiting reports whether an offer waits for the record to be agreed or secured. None does once the server has a rival.
func (b Ballot) IsWaiting() bool { return b.has(isWaiting) }

// IsVoted reports whether the server has a synced vote for the record. It is only for a ballot that waits.
func (b Ballot) IsVoted() bool { return b.has(isSynced) }

// IsQueued reports whether the record is stored, or on its way to the disk.
func (b Ballot) IsQueued() bool { return b.has(isQueued) }

// IsStored reports whether the record is synced.
func (b Ballot) IsStored() bool { return b.has(isQueued | isOnDisk) }

// IsMissed reports whether TakeMissedCheckpoints has returned the ballot, or is about to.
func (b Ballot) IsMissed() bool { return b.has(isMissed) }

// IsKnownAsMarked reports whether the record was known to be of a marked epoch when the ballot was made.
// That only saves reads of the disk, at the next start and at the peers.
func (b Ballot) IsKnownAsMarked() bool { return b.has(isKnownAsMarked) }

// Stream returns the state of the ballot's life.
func (b Ballot) Stream() *StreamState { return b.stream }

// Seat is for the count of echoes, whose lock the caller holds. No two uses see each other's.
func (b Ballot) Seat() *agree.Seat {
	m := b.memory
	if b.use < m.useOfSeat {
		return new(agree.Seat)
	}
	if b.use > m.useOfSeat {
		m.seat = agree.Seat{}
		m.useOfSeat = b.use
	}
	return &m.seat
}

// warm has the processor begin to load the flags and the seat.
func (b Ballot) warm() { prefetch.Front[uint64](b.memory) }
