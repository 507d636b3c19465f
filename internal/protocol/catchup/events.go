package catchup

import (
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// An Event is something that a Tracker has to be told of.
type Event interface{ isEvent() }

// Paused says that the process has not run for a while, and so has missed writes.
type Paused struct{}

// FilesLost says that the server no longer holds something that it held.
type FilesLost struct{}

// ListRead gives all that a peer's latest list has left in doubt. The peer must have
// been asked for that list in the given round.
type ListRead struct {
	Round      uint64
	Peer       int
	AskedAt    time.Duration // on the tracker's clock
	Term       Term          // that the peer had named before then
	Claims     map[chain.Stream]*Claim
	Overflowed bool // the list was not read to its end
	Awaited    Awaited
	// Undecided has the lives of which the peer has listed a vote that this server could neither copy
	// nor rule out, each with the peers that have not answered. See Probation for when votes are read.
	Undecided map[chain.Stream]disperse.Set
}

// TermNamed gives a peer's present term.
type TermNamed struct {
	Round   uint64
	Peer    int
	AskedAt time.Duration
	Term    Term
}

// PeerFailed says that a peer has stopped answering, or answers nonsense.
type PeerFailed struct {
	Round uint64
	Peer  int
}

// VisitEnded hands a visit back. What the visit has found is in its pass.
type VisitEnded struct {
	Visit   *Visit
	Outcome Outcome
}

// An Outcome says how a visit has ended.
type Outcome uint8

const (
	// Continued means that the pass has more pages, or has to try one again.
	Continued Outcome = iota
	// Finished means that the pass has been through all its pages.
	Finished
	// OwnFault means that this server could not read or store.
	OwnFault
	// HeldBack means that the disk is full or nearly so, and this stream may not have more of it.
	HeldBack
)

// Tick says only that time has passed.
type Tick struct{}

func (Paused) isEvent()     {}
func (FilesLost) isEvent()  {}
func (ListRead) isEvent()   {}
func (TermNamed) isEvent()  {}
func (PeerFailed) isEvent() {}
func (VisitEnded) isEvent() {}
func (Tick) isEvent()       {}
